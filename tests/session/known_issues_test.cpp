// Open bugs of the session protocol, as expected failures.

#include "known_issue.h"
#include "session/session_fixture.h"

namespace zephyr {
namespace {

/// Returns the generation of a broadcast that starts and ends at `edge`.
uint64_t run_broadcast(SessionCluster& cluster, size_t edge, std::string_view name) {
  const PublisherId publisher =
      cluster.claim_stream(edge, name, cluster.obtain_ticket(edge, name), 1);
  EXPECT_TRUE(cluster.run_until_accepted(publisher));
  const uint64_t generation = cluster.get_history(publisher).epoch.value_or(Epoch{}).generation;
  cluster.close_publisher(publisher, /*ends_stream=*/true);
  cluster.run_for(1s);
  return generation;
}

TEST(SessionKnownIssueTest, GenerationRisesWhileTheWallClockIsBehind) {
  constexpr size_t member_count = 3;
  constexpr size_t first_edge = 3;
  constexpr size_t second_edge = 4;
  // Every boot reads this wall time.
  SessionCluster cluster(5, member_count, {.boot_wall_time_ms = 1'800'000'000'000});
  ASSERT_TRUE(cluster.run_until_ready());
  const auto replace_registrar_disks = [&] {
    for (size_t member = 0; member < member_count; ++member) {
      cluster.stop_node(member);
      cluster.get_disk(member).restore_snapshot({{std::string(metadata_loss_key), {}}});
    }
    for (size_t member = 0; member < member_count; ++member) {
      cluster.restart_node(member);
    }
    return cluster.run_until_ready();
  };
  cluster.stop_node(second_edge);
  ASSERT_TRUE(replace_registrar_disks());
  run_broadcast(cluster, first_edge, "show");
  const uint64_t earlier_generation = run_broadcast(cluster, first_edge, "show");

  cluster.stop_node(first_edge);
  ASSERT_TRUE(replace_registrar_disks());
  cluster.restart_node(second_edge);
  const uint64_t generation = run_broadcast(cluster, second_edge, "show");
  expect_known_issue([&] { EXPECT_GT(generation, earlier_generation); });
}

}  // namespace
}  // namespace zephyr
