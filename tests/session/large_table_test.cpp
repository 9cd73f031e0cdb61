// The work of one iteration does not grow with a registrar's table.

#include "session/entry_table.h"
#include "session/session_fixture.h"

namespace zephyr {
namespace {

constexpr size_t large_table_size = 30'000;
/// One commit and a few pages.
constexpr uint64_t max_iteration_entry_count = 16'000;

class LargeTableTest : public SessionFixture {
 protected:
  /// Restarts `registrars` with `large_table_size` further names of ended broadcasts.
  void restart_with_large_table(const std::vector<size_t>& registrars) {
    for (const size_t registrar : registrars) {
      cluster_.stop_node(registrar);
    }
    for (size_t index = 0; index < large_table_size; ++index) {
      const StreamName name = StreamName::parse(fmt::format("home.user{}", index)).value();
      session_proto::Entry entry;
      to_proto({.name = name, .record = {{1, 1}, StreamState::ended}, .reserved_generation = 1},
               &entry);
      const std::string key = fmt::format("{}{:016x}", format_entry_key_prefix("home"),
                                          std::to_underlying(name.get_id()));
      for (const size_t registrar : registrars) {
        cluster_.get_disk(registrar).apply_write({key, serialize_message(entry)});
      }
    }
    for (const size_t registrar : registrars) {
      cluster_.restart_node(registrar);
    }
  }

  void TearDown() override {
    EXPECT_LE(cluster_.get_max_step_entry_count(), max_iteration_entry_count);
    SessionFixture::TearDown();
  }
};

TEST_F(LargeTableTest, StartsAndReplacesAMemberInBoundedSteps) {
  restart_with_large_table({registrar_a, registrar_b, registrar_c});
  ASSERT_TRUE(cluster_.run_until_ready());
  const PublisherId publisher = establish_session(first_edge, 0);
  for (size_t node = 0; node <= third_edge; ++node) {
    cluster_.reload_members(node, 2, {registrar_a, registrar_b, third_edge});
  }
  ASSERT_TRUE(cluster_.run_until_ready());
  EXPECT_EQ(cluster_.get_metric(third_edge, "registrar_entries"), large_table_size + 1);
  EXPECT_TRUE(cluster_.run_until([&] { return cluster_.has_lease(publisher); }));
}

TEST_F(LargeTableTest, SlowBootWaitsForItsLinksBeforeItCountsAsIsolated) {
  cluster_.isolate_node(registrar_a);
  cluster_.restart_node(registrar_a);
  cluster_.pause_node(registrar_a, 60s);
  cluster_.run_for(61s);
  EXPECT_FALSE(cluster_.get_sessions(registrar_a).is_isolated());
  cluster_.run_for(2s);
  EXPECT_TRUE(cluster_.get_sessions(registrar_a).is_isolated());
}

TEST_F(LargeTableTest, EdgeClosesTheRequestsOfAnUnreachableCellInBoundedSteps) {
  constexpr size_t request_count = 5000;
  cluster_.isolate_node(first_edge);
  const PublisherId first_publisher = cluster_.request_ticket(first_edge, stream);
  for (size_t index = 1; index < request_count; ++index) {
    cluster_.request_ticket(first_edge, stream);
  }
  ASSERT_TRUE(cluster_.run_until([&] { return find_close_reason(first_publisher).has_value(); }));
  EXPECT_GT(cluster_.get_metric(first_edge, "session_requests"), request_count / 2);
  cluster_.run_for(10ms);
  EXPECT_EQ(cluster_.get_metric(first_edge, "session_requests"), 0);
}

TEST_F(LargeTableTest, RestoredMemberForgetsDeletedNamesInBoundedSteps) {
  const PublisherId publisher = establish_session(first_edge, 0);
  session_proto::FloorState floor;
  floor.set_floor(1);
  floor.set_deleted_generation(1);
  cluster_.get_disk(registrar_c)
      .apply_write({std::string(generation_floor_key), serialize_message(floor)});
  restart_with_large_table({registrar_c});
  ASSERT_TRUE(cluster_.run_until_ready());
  EXPECT_EQ(cluster_.get_metric(registrar_c, "registrar_entries"), 1);
  EXPECT_TRUE(keeps_lease_for(publisher, 1s));
}

}  // namespace
}  // namespace zephyr
