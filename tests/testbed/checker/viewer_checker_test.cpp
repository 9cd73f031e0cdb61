#include <gmock/gmock.h>

#include "testbed/history_fixture.h"

namespace zephyr {
namespace {

using testing::Contains;
using testing::ContainsRegex;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::StartsWith;

using ViewerCheckerTest = HistoryFixture;

TEST_F(ViewerCheckerTest, AcceptsCompleteDelivery) {
  deliver_frames(0);
  const Findings findings = run_checker();
  EXPECT_THAT(list_violations(findings), IsEmpty());
  EXPECT_EQ(findings.frames.expected, frame_count);
  EXPECT_EQ(findings.frames.decodable, frame_count);
  EXPECT_EQ(findings.latency.get_maximum(), normal_latency);
  EXPECT_EQ(findings.stall.length, frame_interval);
  EXPECT_EQ(findings.join.get_maximum(), normal_latency);
}

TEST_F(ViewerCheckerTest, JoinsAtDeltaFrameOnlyAfterCompleteFastStart) {
  const auto measure_join = [&](std::initializer_list<uint64_t> decode_only_sequences) {
    get_log() = {};
    for (const uint64_t sequence : decode_only_sequences) {
      get_log().record_decode_only_frame(history.sessions[0].epoch, {sequence}, 200ms, true);
    }
    deliver_frames(3);
    return run_checker().join.get_maximum();
  };
  EXPECT_EQ(measure_join({0, 1, 2}), 3 * frame_interval + normal_latency);
  EXPECT_EQ(measure_join({0, 2}), 1s + normal_latency);
  EXPECT_EQ(measure_join({1, 2}), 1s + normal_latency);
}

TEST_F(ViewerCheckerTest, FastStartCanEndAtDisposablePicture) {
  history.sessions[0].frames[1].is_disposable = true;
  get_log().record_decode_only_frame(history.sessions[0].epoch, {0}, 100ms, true);
  deliver_frames(1);
  EXPECT_EQ(run_checker().frames.decodable, frame_count - 1);
}

TEST_F(ViewerCheckerTest, AcceptsDecodeOnlyFramesOnlyBeforeFirstFrameOfTheirSession) {
  add_session(dxb, SessionCause::network_switch, 4800ms, 5s);
  const Epoch epoch = history.sessions[1].epoch;
  const auto has_decode_only_violation = Contains(ContainsRegex("^order: .* is decode-only"));
  deliver_frames(0, 125);
  get_log().record_gap({.epoch = epoch, .first = {0}, .last = {0}}, 5100ms);
  get_log().record_decode_only_frame(epoch, {0}, 5100ms, true);
  deliver_frames(1, frame_count, 1);
  EXPECT_THAT(list_violations(run_checker()), Not(has_decode_only_violation));
  get_log().record_decode_only_frame(epoch, {0}, 10100ms, true);
  EXPECT_THAT(list_violations(run_checker()), has_decode_only_violation);
}

TEST_F(ViewerCheckerTest, AcceptsDecodeOnlyVideoAfterPresentedAudioButNotAfterPresentedVideo) {
  add_session(dxb, SessionCause::network_switch, 4800ms, 5s);
  SessionHistory& session = history.sessions[1];
  deliver_frames(0, 125);
  get_log().record_gap({.epoch = session.epoch, .first = {0}, .last = {0}}, 5100ms);
  deliver_frame(1, normal_latency, 1);
  get_log().record_decode_only_frame(session.epoch, {0}, 5150ms, true);
  deliver_frames(2, frame_count, 1);
  EXPECT_THAT(list_violations(run_checker()),
              Contains(ContainsRegex("^order: .* follows presented video of its session")));
  session.frames[1].kind = FrameKind::audio;
  EXPECT_THAT(list_violations(run_checker()), Not(Contains(StartsWith("order:"))));
}

TEST_F(ViewerCheckerTest, RejectsDecodeOnlyVideoAfterPresentedAudioOfNewerSession) {
  add_session(dxb, SessionCause::network_switch, 4800ms, 5s);
  history.sessions[1].frames[0].kind = FrameKind::audio;
  deliver_frame(0, normal_latency, 1);
  get_log().record_decode_only_frame(history.sessions[0].epoch, {0}, 5150ms, true);
  EXPECT_THAT(list_violations(run_checker()),
              Contains(ContainsRegex("^order: .* follows a presented frame of a newer session")));
}

TEST_F(ViewerCheckerTest, RejectsDecodeOnlyFramesOutOfOrder) {
  add_session(dxb, SessionCause::network_switch, 4800ms, 5s);
  deliver_frames(0, 100);
  get_log().record_decode_only_frame(history.sessions[1].epoch, {2}, 4s + normal_latency, true);
  deliver_frames(100, 101);
  const auto violations = list_violations(run_checker());
  EXPECT_THAT(violations, Contains(ContainsRegex("^order: .* does not follow its predecessor")));
  EXPECT_THAT(violations, Contains(ContainsRegex("^order: .* follows a decode-only frame")));
}

TEST_F(ViewerCheckerTest, DecodeOnlyFramesDoNotHideLossFromDecodableRatio) {
  add_session(dxb, SessionCause::network_switch, 4800ms, 5s);
  const Epoch epoch = history.sessions[1].epoch;
  const auto count_decodable_frames = [&](uint64_t decode_only_count) {
    get_log() = {};
    deliver_frames(0, 125);
    get_log().record_gap({.epoch = epoch, .first = {0}, .last = {2}}, 5200ms);
    for (uint64_t sequence = 0; sequence < decode_only_count; ++sequence) {
      get_log().record_decode_only_frame(epoch, {sequence}, 5200ms, true);
    }
    deliver_frames(3, frame_count, 1);
    return run_checker(R"(
        {at_s = 4.9, type = "partition", sides = [["sin", "dxb"], ["fra"]]},
        {at_s = 5.1, type = "heal", sides = [["sin", "dxb"], ["fra"]]})")
        .frames.decodable;
  };
  EXPECT_EQ(count_decodable_frames(3), count_decodable_frames(0));
}

TEST_F(ViewerCheckerTest, AcceptsCatchUpOnlyIfItContinuesTheDecoder) {
  const Epoch epoch = history.sessions[0].epoch;
  const auto check_catch_up = [&](std::initializer_list<uint64_t> sequences) {
    get_log() = {};
    get_log().set_decodable(true);
    deliver_frames(0, 102);
    get_log().record_gap({.epoch = epoch, .first = {102}, .last = {102}}, 4200ms);
    get_log().set_decodable(false);
    deliver_frames(103, 104);
    for (const uint64_t sequence : sequences) {
      get_log().record_decode_only_frame(epoch, {sequence}, 4240ms, true);
    }
    get_log().set_decodable(true);
    deliver_frames(104);
    return run_checker();
  };
  const Findings findings = check_catch_up({102, 103});
  EXPECT_THAT(list_violations(findings), Not(Contains(StartsWith("order:"))));
  EXPECT_EQ(findings.picture_freeze.length, 3 * frame_interval);
  EXPECT_EQ(findings.frames.presentable, frame_count - 2);
  EXPECT_LT(findings.frames.decodable, frame_count - 2);
  EXPECT_THAT(list_violations(check_catch_up({102})),
              Contains(ContainsRegex("^order: .*frame 104 .* lacks a reference")));
  EXPECT_THAT(list_violations(check_catch_up({103})),
              Contains(ContainsRegex("^order: .* does not follow its predecessor")));
  EXPECT_THAT(list_violations(check_catch_up({100, 101, 102, 103})),
              Contains(ContainsRegex("^order: .* follows presented video of its session")));
}

TEST_F(ViewerCheckerTest, FrameThatTheLibraryMarksUndecodableIsNotDecodable) {
  deliver_frames(0, 102);
  get_log().set_decodable(false);
  deliver_frames(102, 125);
  get_log().set_decodable(true);
  deliver_frames(125);
  const FrameCounts frames = run_checker().frames;
  EXPECT_EQ(frames.on_time, frame_count);
  EXPECT_EQ(frames.decodable, frame_count - 23);
  EXPECT_EQ(frames.presentable, frame_count - 23);
}

TEST_F(ViewerCheckerTest, RejectsDuplicate) {
  deliver_frames(0, 100);
  deliver_frames(99);
  EXPECT_THAT(list_violations(run_checker()),
              ElementsAre(ContainsRegex("^order: frame 99 .* arrived after frame 99 ")));
}

TEST_F(ViewerCheckerTest, RejectsReordering) {
  deliver_frames(0, 100);
  deliver_frame(101);
  deliver_frame(100, normal_latency + frame_interval);
  deliver_frames(102);
  EXPECT_THAT(list_violations(run_checker()),
              ElementsAre(ContainsRegex("^order: frame 100 .* arrived after frame 101 ")));
}

TEST_F(ViewerCheckerTest, RejectsLateFrame) {
  deliver_frames(0, frame_count - 2);
  deliver_frame(frame_count - 2, frame_deadline);
  deliver_frame(frame_count - 1, frame_deadline + 1ms);
  const Findings findings = run_checker();
  EXPECT_THAT(list_violations(findings),
              ElementsAre(ContainsRegex("^deadline: frame 249 .* delivered 501.0 ms after")));
  EXPECT_EQ(findings.frames.on_time, frame_count - 1);
}

TEST_F(ViewerCheckerTest, RejectsUnreportedGap) {
  deliver_frames(0, 110);
  deliver_frames(112);
  EXPECT_THAT(list_violations(run_checker()),
              ElementsAre(ContainsRegex("^deadline: frames 110 to 111 .* nor reported")));
}

TEST_F(ViewerCheckerTest, RejectsCorruptFrame) {
  deliver_frames(0, 100);
  deliver_frame(100, normal_latency, 0, false);
  deliver_frames(101);
  const Findings findings = run_checker();
  EXPECT_THAT(list_violations(findings),
              ElementsAre(ContainsRegex("^order: frame 100 .* differs")));
  EXPECT_EQ(findings.frames.on_time, frame_count - 1);
}

TEST_F(ViewerCheckerTest, RejectsFrameThatWasNeverSent) {
  deliver_frames(0);
  get_log().record_frame(history.sessions[0].epoch, {frame_count}, 10500ms, true);
  EXPECT_THAT(list_violations(run_checker()), ElementsAre(ContainsRegex("^order: .* never sent")));
}

TEST_F(ViewerCheckerTest, RejectsOldSessionFrameAfterNewSession) {
  add_session(dxb, SessionCause::network_switch, 4800ms, 5s);
  deliver_frames(0, 124);
  deliver_frame(0, normal_latency, 1);
  deliver_frame(124, 150ms);
  deliver_frames(1, frame_count, 1);
  EXPECT_THAT(list_violations(run_checker()),
              ElementsAre(ContainsRegex(R"(^order: frame 124 of session \(1.* of session \(2)")));
}

TEST_F(ViewerCheckerTest, RejectsFrameSentAfterTakeover) {
  add_session(dxb, SessionCause::network_switch, 4800ms, 5s);
  deliver_frames(0, 127);
  deliver_frames(2, frame_count, 1);
  EXPECT_THAT(list_violations(run_checker()),
              Contains(ContainsRegex("^single_publisher: frame 126 .* sent 40.0 ms after")));
}

TEST_F(ViewerCheckerTest, RejectsStall) {
  deliver_frames_with_gap(100, 125);
  const Findings findings = run_checker();
  EXPECT_THAT(list_violations(findings), Contains("stall: no frame arrived for 1040 ms"));
  EXPECT_EQ(findings.stall.length, 1040ms);
}

TEST_F(ViewerCheckerTest, RejectsViewerThatReceivesNothing) {
  const Findings findings = run_checker();
  EXPECT_EQ(findings.frames.expected, frame_count - 2 * frames_per_second);
  EXPECT_THAT(list_violations(findings), Contains("stall: no frame arrived for 8000 ms"));
}

TEST_F(ViewerCheckerTest, CountsFramesUntilNextScheduledKeyframeAsUndecodable) {
  history.sessions[0].frames[115].kind = FrameKind::requested_keyframe;
  deliver_frames_with_gap(110, 111);
  const Findings findings = run_checker();
  EXPECT_THAT(list_violations(findings), IsEmpty());
  EXPECT_EQ(findings.frames.on_time, frame_count - 1);
  EXPECT_EQ(findings.frames.decodable, frame_count - 15);
  EXPECT_EQ(findings.freeze.length, 16 * frame_interval);
  EXPECT_EQ(findings.picture_freeze.length, 6 * frame_interval);
  EXPECT_DOUBLE_EQ(findings.compute_worst_second_ratio(), 24.0 / 25);
}

TEST_F(ViewerCheckerTest, RejectsReportedLossAboveOnePercent) {
  deliver_frames_with_gap(110, 113);
  EXPECT_THAT(list_violations(run_checker()),
              testing::UnorderedElementsAre(ContainsRegex("^deadline: 247 of 250 .* overall"),
                                            ContainsRegex("^deadline: 247 of 250 .* site fra")));
}

TEST_F(ViewerCheckerTest, ExcusesOnlyTimeWithoutHealthyPath) {
  deliver_frames_with_gap(100, 150);
  EXPECT_THAT(list_violations(run_checker(R"(
      {at_s = 4, type = "partition", sides = [["sin", "dxb"], ["fra"]]},
      {at_s = 6, type = "heal", sides = [["sin", "dxb"], ["fra"]]})")),
              IsEmpty());
  EXPECT_THAT(
      list_violations(run_checker(R"({at_s = 4, type = "fail_link", sites = ["sin", "fra"]})")),
      Contains(StartsWith("stall:")));
}

TEST_F(ViewerCheckerTest, ExpectsFramesOverLossyLinksUpToMaxHealthyLoss) {
  deliver_frames_with_gap(100, 150);
  Scenario scenario = make_scenario(R"(
      {at_s = 1, type = "set_link", sites = ["sin", "fra"], loss_percent = 20},
      {at_s = 1, type = "set_link", sites = ["dxb", "fra"], loss_percent = 20})");
  EXPECT_LT(check_history(scenario, history).frames.expected, 100);
  scenario.max_healthy_loss_percent = 20;
  EXPECT_EQ(check_history(scenario, history).frames.expected, frame_count);
}

TEST_F(ViewerCheckerTest, CountsLossOfOwnEdgeAsFailoverStall) {
  deliver_frames(0, 100);
  get_log().record_edge(dxb, 4300ms);
  get_log().record_gap({.epoch = history.sessions[0].epoch, .first = {100}, .last = {109}}, 4400ms);
  deliver_frames(110);
  const Findings findings = run_checker(R"({at_s = 4.1, type = "kill_site", site = "fra"})");
  EXPECT_EQ(findings.edge_failover_stall.length, 11 * frame_interval);
  EXPECT_EQ(findings.stall.length, frame_interval);
  EXPECT_EQ(findings.frames.on_time, frame_count - 10);
}

TEST_F(ViewerCheckerTest, MeasuresReconnectFromNewConnection) {
  add_session(dxb, SessionCause::network_switch, 4s, 5500ms);
  deliver_frames(0, 100);
  deliver_frames(0, frame_count, 1);
  const Findings findings = run_checker();
  EXPECT_THAT(list_violations(findings), IsEmpty());
  EXPECT_EQ(findings.reconnect.get_maximum(), 1600ms);
}

TEST_F(ViewerCheckerTest, RejectsSlowReconnect) {
  add_session(dxb, SessionCause::network_switch, 4s, 6s);
  deliver_frames(0, 100);
  deliver_frames(0, frame_count, 1);
  EXPECT_THAT(list_violations(run_checker()),
              ElementsAre(ContainsRegex("^single_publisher: .* for 2100 ms")));
}

}  // namespace
}  // namespace zephyr
