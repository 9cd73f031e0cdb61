#include "testbed/phase_report.h"

#include "testbed/history_fixture.h"

namespace zephyr {
namespace {

class PhaseReportTest : public HistoryFixture {
 protected:
  /// Returns the phase whose name ends with `suffix`, or null.
  [[nodiscard]] Report find_phase(std::string_view suffix, std::string_view events = "") const {
    for (const Report& phase :
         describe_phases(make_scenario(events), history, run_checker(events))) {
      if (phase["name"].get<std::string>().ends_with(suffix)) {
        return phase;
      }
    }
    return {};
  }
};

TEST_F(PhaseReportTest, MeasuresFirstPictureFromGroupStartAndFromSubscription) {
  history.viewers[0].subscribe_time = 900ms;
  deliver_frames(25);
  const Report phase = find_phase("viewers of live");
  EXPECT_EQ(phase["finish_ms"]["max"], 1100);
  EXPECT_EQ(phase["wait_ms"]["max"], 200);
  EXPECT_EQ(phase["unfinished"], 0);
}

TEST_F(PhaseReportTest, CountsViewerWithoutPictureAsUnfinished) {
  EXPECT_EQ(find_phase("viewers of live")["unfinished"], 1);
}

TEST_F(PhaseReportTest, AttributesLossOnlyToRecentEvent) {
  // The pictures before and after the gap arrive at 3.66 s and 4.1 s.
  deliver_frames_with_gap(90, 100);
  const Report phase = find_phase("viewers that lost frames",
                                  R"({at_s = 3.5, type = "fail_link", sites = ["sin", "fra"]})");
  EXPECT_EQ(phase["finish_ms"]["max"], 600);
  EXPECT_EQ(phase["wait_ms"]["max"], 440);
  EXPECT_EQ(phase["slowest"][0]["stream"], "asia.live-0");
  for (const int time_s : {1, 5}) {
    const std::string event =
        fmt::format(R"({{at_s = {}, type = "fail_link", sites = ["sin", "fra"]}})", time_s);
    EXPECT_TRUE(find_phase("viewers that lost frames", event).is_null());
  }
}

TEST_F(PhaseReportTest, MeasuresFailoverFromFirstAttemptToAcceptance) {
  history.sessions[0].frames.resize(100);
  history.sessions.push_back(
      {.edge = sin, .cause = SessionCause::failover, .connect_time = 4200ms});
  add_session(dxb, SessionCause::failover, 4300ms, 4600ms);
  deliver_frames(0);
  deliver_frames(0, frame_count, 2);
  constexpr std::string_view event = R"({at_s = 4, type = "kill_site", site = "sin"})";
  const Report publishers = find_phase(": publishers", event);
  EXPECT_EQ(publishers["wait_ms"]["count"], 1);
  EXPECT_EQ(publishers["wait_ms"]["max"], 400);
  EXPECT_EQ(publishers["finish_ms"]["max"], 600);
  EXPECT_EQ(find_phase("viewers of a new session", event)["finish_ms"]["max"], 700);
}

}  // namespace
}  // namespace zephyr
