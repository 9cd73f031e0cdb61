// Many takeovers from one edge leave the lease of its other sessions intact.

#include "session/session_fixture.h"

namespace zephyr {
namespace {

/// The batches are 32 times smaller than by default, so these sessions stand for 20,000.
constexpr size_t takeover_count = 625;

class MassTakeoverTest : public SessionFixture, public testing::WithParamInterface<uint64_t> {
 protected:
  MassTakeoverTest() : SessionFixture({.max_batch_size = 16}) {}

  std::mt19937_64 random_{1};
};

TEST_P(MassTakeoverTest, KeepsTheLeaseOfTheOtherSessions) {
  cluster_.set_path_delay(125ms);
  const PublisherId bystander = establish_session(first_edge, 0);
  std::vector<PublisherId> requests;
  requests.reserve(takeover_count);
  for (size_t index = 0; index < takeover_count; ++index) {
    requests.push_back(cluster_.request_ticket(first_edge, fmt::format("home.user{}", index)));
  }
  cluster_.run_for(1s);
  const auto claim_stream = [&](size_t edge, PublisherId request, uint32_t attempt) {
    const PublisherHistory history = cluster_.get_history(request);
    return cluster_.claim_stream(edge, history.name.get_text(), history.ticket, attempt);
  };
  for (const PublisherId request : requests) {
    claim_stream(first_edge, request, 0);
  }
  cluster_.run_for(1s);

  cluster_.set_delay_function([this](size_t, size_t, const session_proto::Message&) {
    return random_() % 100 < GetParam() ? std::nullopt : std::optional<Duration>(125ms);
  });
  std::vector<PublisherId> successors;
  for (const PublisherId request : requests) {
    successors.push_back(claim_stream(second_edge, request, 1));
    ASSERT_TRUE(keeps_lease_for(bystander, 1ms * (1 + successors.size() % 2)));
  }
  EXPECT_TRUE(keeps_lease_for(bystander, 2s));
  for (const PublisherId successor : successors) {
    ASSERT_TRUE(cluster_.has_lease(successor));
  }
}

INSTANTIATE_TEST_SUITE_P(LossPercents, MassTakeoverTest, testing::Values(0, 1));

}  // namespace
}  // namespace zephyr
