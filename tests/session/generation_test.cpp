// A generation names one broadcast, also if several publishers start together.

#include "base/byte_codec.h"
#include "session/session_fixture.h"

namespace zephyr {
namespace {

class GenerationTest : public SessionFixture {
 protected:
  /// Starts `publisher_count` ticket requests within a round trip, on paths with random delays.
  void expect_distinct_generations(size_t publisher_count) {
    cluster_.set_delay_function([this](size_t, size_t, const session_proto::Message&) {
      return std::optional<Duration>(1ms * (5 + random_() % 20));
    });
    std::vector<PublisherId> publishers;
    for (size_t index = 0; index < publisher_count; ++index) {
      publishers.push_back(cluster_.request_ticket(first_edge + index % 3, stream));
      cluster_.run_for(1ms * (random_() % 3));
    }
    for (const PublisherId publisher : publishers) {
      const Bytes& ticket = cluster_.get_history(publisher).ticket;
      ASSERT_TRUE(cluster_.run_until([&] { return !ticket.empty(); }));
      const uint64_t generation = ByteReader(ByteSpan(ticket).subspan(1)).read_uint<8>();
      ASSERT_TRUE(generations_.insert(generation).second) << "generation " << generation;
    }
  }

  std::mt19937_64 random_{1};
  std::set<uint64_t> generations_;
};

TEST_F(GenerationTest, SimultaneousTicketsHaveDistinctGenerations) {
  for (int round = 0; round < 100 && !HasFailure(); ++round) {
    expect_distinct_generations(2 + round % 2);
  }
}

TEST_F(GenerationTest, ManySimultaneousRequestsGetTicketsFromABareQuorum) {
  cluster_.stop_node(registrar_c);
  cluster_.set_duplicate_percent(20);
  for (int round = 0; round < 10 && !HasFailure(); ++round) {
    expect_distinct_generations(20);
  }
}

}  // namespace
}  // namespace zephyr
