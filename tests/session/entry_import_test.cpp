// The names of an added region move from the cell that they hashed to.

#include "session/configured_fixture.h"

namespace zephyr {
namespace {

/// The parameter is the members of the new cell.
class EntryImportTest : public ConfiguredFixture,
                        public testing::WithParamInterface<std::vector<size_t>> {
 protected:
  static constexpr std::string_view moved_name = "away.phone";

  EntryImportTest() : ConfiguredFixture({.max_page_bytes = 100}) {}

  PublisherId claim_name(size_t edge, const Bytes& ticket, uint32_t attempt) {
    return cluster_.claim_stream(edge, moved_name, ticket, attempt);
  }

  void add_region() {
    Topology topology = get_document(first_edge).target;
    topology.sites[first_edge].region = "away";
    topology.cells.push_back({"away", 1, {}});
    std::ranges::transform(GetParam(), std::back_inserter(topology.cells.back().members),
                           get_node_id);
    ASSERT_EQ(apply_topology(first_edge, topology), "");
    ASSERT_TRUE(cluster_.run_until(
        [&] { return cluster_.get_sessions(first_edge).get_cells().size() == 2; }));
  }
};

TEST_P(EntryImportTest, ResumesOnlyTheNewestTicket) {
  const PublisherId other_publisher = establish_session(second_edge, 1);
  for (int index = 0; index < 30; ++index) {
    cluster_.request_ticket(first_edge, fmt::format("away.{}", index));
  }
  const Bytes old_ticket = cluster_.obtain_ticket(first_edge, moved_name);
  // Only the other members know the newest ticket.
  cluster_.disconnect_node(first_edge, {registrar_a});
  const Bytes ticket = cluster_.obtain_ticket(first_edge, moved_name);
  const PublisherId publisher = claim_name(first_edge, ticket, 1);
  ASSERT_TRUE(cluster_.run_until_accepted(publisher));
  cluster_.restore_links();
  add_region();
  ASSERT_TRUE(cluster_.run_until_ready());
  EXPECT_EQ(find_close_reason(publisher), CloseReason::unavailable);
  EXPECT_TRUE(cluster_.has_lease(other_publisher));

  const PublisherId superseded_publisher = claim_name(second_edge, old_ticket, 1);
  EXPECT_FALSE(cluster_.run_until_accepted(superseded_publisher, 2s));
  EXPECT_EQ(find_close_reason(superseded_publisher), CloseReason::superseded);
  EXPECT_TRUE(cluster_.run_until_accepted(claim_name(second_edge, ticket, 2)));
  cluster_.obtain_ticket(second_edge, "away.7");
}

TEST_P(EntryImportTest, WaitsForTheLeaseOfAHolderThatGetsNoRevocation) {
  const Bytes ticket = cluster_.obtain_ticket(third_edge, moved_name);
  const PublisherId publisher = claim_name(third_edge, ticket, 1);
  ASSERT_TRUE(cluster_.run_until_accepted(publisher));
  cluster_.set_delay_function(
      [](size_t, size_t destination, const session_proto::Message& message) {
        return destination == third_edge && message.renewal().revocation_count() > 0
                   ? std::nullopt
                   : std::optional<Duration>(10ms);
      });
  add_region();
  EXPECT_TRUE(cluster_.run_until_accepted(claim_name(first_edge, ticket, 2)));
  EXPECT_FALSE(cluster_.has_lease(publisher));
}

TEST_P(EntryImportTest, WaitsForARecoveryQuorumOfTheFormerHome) {
  const Bytes ticket = cluster_.obtain_ticket(first_edge, moved_name);
  add_region();
  cluster_.stop_node(registrar_b);
  cluster_.stop_node(registrar_c);
  EXPECT_FALSE(
      cluster_.run_until([&] { return cluster_.get_sessions(first_edge).is_recovered(); }));
  cluster_.restart_node(registrar_b);
  cluster_.restart_node(registrar_c);
  ASSERT_TRUE(cluster_.run_until_ready());
  EXPECT_TRUE(cluster_.run_until_accepted(claim_name(first_edge, ticket, 1)));
}

TEST_P(EntryImportTest, RefusesAVoidTicketOfTheFormerHome) {
  const Bytes ticket = cluster_.obtain_ticket(first_edge, moved_name);
  ASSERT_TRUE(cluster_.run_until_accepted(claim_name(first_edge, ticket, 1)));
  cluster_.restart_node(registrar_a, /*declared_incarnation=*/1);
  cluster_.restart_node(registrar_b);
  ASSERT_TRUE(cluster_.run_until_ready());
  cluster_.run_for(2s);
  add_region();
  cluster_.obtain_ticket(first_edge, moved_name);
  const PublisherId publisher = claim_name(first_edge, ticket, 2);
  EXPECT_FALSE(cluster_.run_until_accepted(publisher, 2s));
  EXPECT_EQ(find_close_reason(publisher), CloseReason::rejected);
}

INSTANTIATE_TEST_SUITE_P(NewCells, EntryImportTest,
                         testing::Values(std::vector<size_t>{3}, std::vector<size_t>{0, 3, 4}));

}  // namespace
}  // namespace zephyr
