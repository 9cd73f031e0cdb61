#include "testbed/checker/view_figures.h"

#include "testbed/history_fixture.h"

namespace zephyr {
namespace {

class ViewFiguresTest : public HistoryFixture {
 protected:
  [[nodiscard]] nlohmann::ordered_json describe_history() const {
    return describe_views(make_scenario(), history, run_checker().views);
  }

  /// The viewer subscribes 10 ms before the arrival of keyframe `first_sequence`.
  void add_viewer(SiteId site, uint64_t first_sequence) {
    const SessionHistory& session = history.sessions[0];
    ViewerHistory& viewer = history.viewers.emplace_back(
        ViewerHistory{.viewer_id = static_cast<uint32_t>(history.viewers.size()),
                      .site = site,
                      .subscribe_time = frame_interval * first_sequence + normal_latency - 10ms,
                      .leave_time = 10s + viewer_drain_time});
    for (uint64_t sequence = first_sequence; sequence < frame_count; ++sequence) {
      viewer.log.record_frame(session.epoch, {sequence}, frame_interval * sequence + normal_latency,
                              true);
    }
  }
};

TEST_F(ViewFiguresTest, JoinIsWarmOnlyIfAnotherViewerAtItsSiteHasAPicture) {
  deliver_frames(0);
  add_viewer(fra.site, 25);
  add_viewer(dxb.site, 50);
  const nlohmann::ordered_json views = describe_history()["views_by_profile"]["none"];
  EXPECT_EQ(views["views"], 3);
  EXPECT_EQ(views["cold_join_ms"]["count"], 2);
  EXPECT_EQ(views["warm_join_ms"]["count"], 1);
  EXPECT_EQ(views["warm_join_ms"]["max"], 10);
}

TEST_F(ViewFiguresTest, CountsOnlyLossesOfOver200MillisecondsAsFreezes) {
  // The keyframe with sequence number 100 ends each loss.
  for (const auto& [first_lost, expected_ratio] : {std::pair{96, 1.0}, {95, 0.0}}) {
    get_log() = {};
    deliver_frames_with_gap(first_lost, 100);
    EXPECT_EQ(describe_history()["freeze_free_view_ratio"], expected_ratio);
  }
}

}  // namespace
}  // namespace zephyr
