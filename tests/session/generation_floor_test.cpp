#include "session/session_fixture.h"

namespace zephyr {
namespace {

constexpr uint64_t wall_time_ms = 1'800'000'000'000;

class GenerationFloorTest : public SessionFixture {
 protected:
  GenerationFloorTest() : SessionFixture({.boot_wall_time_ms = wall_time_ms}) {}

  uint64_t start_broadcast(std::string_view name) {
    const PublisherId publisher =
        cluster_.claim_stream(first_edge, name, cluster_.obtain_ticket(first_edge, name), 1);
    EXPECT_TRUE(cluster_.run_until_accepted(publisher));
    return cluster_.get_history(publisher).epoch.value_or(Epoch{}).generation;
  }

  void restart_registrars(std::initializer_list<size_t> registrars) {
    for (const size_t registrar : registrars) {
      cluster_.restart_node(registrar);
    }
    ASSERT_TRUE(cluster_.run_until_ready());
  }

  void damage_disk(size_t registrar) {
    cluster_.get_disk(registrar).restore_snapshot({{std::string(metadata_loss_key), {}}});
  }
};

TEST_F(GenerationFloorTest, StaysWhenOneMemberRecoversFromTheOthers) {
  cluster_.stop_node(third_edge);
  damage_disk(registrar_a);
  restart_registrars({registrar_a});
  EXPECT_EQ(start_broadcast(stream), 2);
  EXPECT_EQ(start_broadcast("other"), 1);
}

TEST_F(GenerationFloorTest, RisesToTheHighestGenerationWhenTheCellRestarts) {
  EXPECT_EQ(start_broadcast(stream), 2);
  restart_registrars({registrar_a, registrar_b, registrar_c});
  EXPECT_EQ(start_broadcast("other"), 3);
  EXPECT_EQ(start_broadcast(stream), 3);
}

TEST_F(GenerationFloorTest, RisesToTheWallClockIfANodeDoesNotAnswer) {
  cluster_.stop_node(third_edge);
  restart_registrars({registrar_a, registrar_b, registrar_c});
  EXPECT_EQ(start_broadcast(stream), wall_time_ms + 1);
  EXPECT_EQ(start_broadcast("other"), wall_time_ms + 1);
}

TEST_F(GenerationFloorTest, OutlastsTheMemberThatRaisedIt) {
  damage_disk(registrar_a);
  damage_disk(registrar_b);
  restart_registrars({registrar_a, registrar_b});
  EXPECT_EQ(start_broadcast(stream), wall_time_ms + 1);
  for (const size_t registrar : {registrar_a, registrar_b, registrar_c}) {
    cluster_.get_disk(registrar).restore_snapshot({});
    restart_registrars({registrar});
  }
  EXPECT_EQ(start_broadcast("other"), wall_time_ms + 1);
}

}  // namespace
}  // namespace zephyr
