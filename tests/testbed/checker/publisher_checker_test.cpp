#include <gmock/gmock.h>

#include "testbed/history_fixture.h"

namespace zephyr {
namespace {

using testing::ContainsRegex;
using testing::ElementsAre;
using testing::IsEmpty;

class PublisherCheckerTest : public HistoryFixture {
 protected:
  static constexpr std::string_view replay_event = R"({at_s = 9, type = "replay", group = "live"})";
  static constexpr SegmentId segment{.generation = 1};
  static constexpr uint64_t checksum = 77;

  PublisherCheckerTest() {
    history.viewers.clear();
    history.sessions[0].segments.push_back({segment, checksum, 2s, 2300ms});
  }

  void add_replay(std::vector<ReplayedSegment> segments) {
    history.replays.push_back({0, fra.site, 9s, 10s, std::move(segments)});
  }
};

TEST_F(PublisherCheckerTest, AcceptsReplayOfAcknowledgedSegments) {
  history.sessions[0].segments.push_back({{.generation = 1, .index = 1}, checksum, 4s});
  add_replay({{0, segment, checksum}});
  const Findings findings = run_checker(replay_event);
  EXPECT_THAT(list_violations(findings), IsEmpty());
  EXPECT_EQ(findings.replayed_segment_count, 1);
  EXPECT_EQ(findings.unacknowledged_segment_count, 1);
  EXPECT_EQ(findings.acknowledgement.get_maximum(), 300ms);
}

TEST_F(PublisherCheckerTest, RejectsMissingSegment) {
  add_replay({});
  const Findings findings = run_checker(replay_event);
  EXPECT_THAT(list_violations(findings),
              ElementsAre(ContainsRegex("^durability: .* not replayed")));
  EXPECT_EQ(findings.missing_segment_count, 1);
}

TEST_F(PublisherCheckerTest, RejectsAlteredSegment) {
  add_replay({{0, segment, checksum + 1}});
  EXPECT_THAT(list_violations(run_checker(replay_event)),
              testing::Contains(ContainsRegex("^durability: .* different content")));
}

TEST_F(PublisherCheckerTest, RejectsReplayThatDidNotRun) {
  EXPECT_THAT(list_violations(run_checker(replay_event)),
              ElementsAre(ContainsRegex("^durability: .* did not run")));
}

TEST_F(PublisherCheckerTest, RejectsAcknowledgementAfterTakeover) {
  add_session(dxb, SessionCause::network_switch, 1s, 1500ms);
  EXPECT_THAT(list_violations(run_checker()),
              ElementsAre(ContainsRegex("^single_publisher: segment 0 .* 500.0 ms after")));
}

TEST_F(PublisherCheckerTest, RejectsLaterSessionWithLowerEpoch) {
  add_session(dxb, SessionCause::network_switch, 5s, 5200ms);
  history.sessions[1].epoch.generation = 0;
  EXPECT_THAT(list_violations(run_checker()),
              ElementsAre(ContainsRegex("^single_publisher: .* started after a higher epoch")));
}

TEST_F(PublisherCheckerTest, RejectsOneEpochOnTwoConnections) {
  add_session(dxb, SessionCause::failover, 5s, 5200ms);
  history.sessions[1].epoch = history.sessions[0].epoch;
  EXPECT_THAT(list_violations(run_checker()),
              ElementsAre(ContainsRegex("^single_publisher: .* two connections")));
}

TEST_F(PublisherCheckerTest, RejectsStreamThatIsNeverAccepted) {
  history.sessions[0].accept_time.reset();
  EXPECT_THAT(list_violations(run_checker()),
              ElementsAre(ContainsRegex("^single_publisher: none of the stream's 1 attempts")));
}

}  // namespace
}  // namespace zephyr
