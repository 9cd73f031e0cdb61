#include "testbed/report.h"

#include <absl/cleanup/cleanup.h>
#include <gmock/gmock.h>
#include <unistd.h>

#include "base/file_io.h"
#include "testbed/history_fixture.h"
#include "testbed/load/workload.h"

namespace zephyr {
namespace {

using testing::HasSubstr;

class ReportTest : public HistoryFixture {
 protected:
  [[nodiscard]] RunRecord make_record() const {
    return {.scenario_text = std::string(triangle_scenario),
            .nodes = {sin, dxb, fra},
            .history = history};
  }

  static Report make_report(const RunRecord& record) {
    return create_report(make_scenario(), record);
  }
};

TEST_F(ReportTest, FailsOnViolationAndNamesViewerStreamAndTime) {
  deliver_frames(0, 100);
  deliver_frames(99);
  const Report report = make_report(make_record());
  EXPECT_EQ(get_verdict(report), Verdict::failed);
  EXPECT_EQ(report["promises"]["order"], false);
  EXPECT_EQ(report["promises"]["deadline"], true);
  EXPECT_THAT(format_summary(report), HasSubstr("4.060 s, asia.live-0, viewer 0: frame 99"));
}

TEST_F(ReportTest, PassesOnlyWithoutCrashOrSaturation) {
  deliver_frames(0);
  RunRecord record = make_record();
  EXPECT_EQ(get_verdict(make_report(record)), Verdict::passed);
  record.measurements.emulator = {.directions = {{.packet_count = 100}}, .lagging_packet_count = 1};
  EXPECT_EQ(get_verdict(make_report(record)), Verdict::inconclusive);
  record.measurements.relay_crashes.emplace_back("relay sin-0 exited");
  EXPECT_EQ(get_verdict(make_report(record)), Verdict::failed);
}

TEST_F(ReportTest, IsInconclusiveWithoutExpectedFrames) {
  history.viewers.clear();
  EXPECT_EQ(get_verdict(make_report(make_record())), Verdict::inconclusive);
}

TEST_F(ReportTest, ComputesOverheadFromBothDirectionsOfBusiestLink) {
  deliver_frames(0);
  RunRecord record = make_record();
  record.measurements.emulator.directions = {
      {}, {}, {}, {}, {.ip_bytes = frame_count * 1100}, {.ip_bytes = frame_count * 150}};
  const Report report = make_report(record);
  EXPECT_EQ(report["busiest_link"], "sin-fra");
  EXPECT_EQ(report["overhead_ratio"], 0.25);
}

TEST_F(ReportTest, ComputesLinkCostFromDeliveriesAndRecordings) {
  deliver_frames(0);
  history.viewers.push_back(history.viewers.front());
  history.sessions[0].is_recording = true;
  RunRecord record = make_record();
  EXPECT_EQ(make_report(record)["link_cost_ratio"], nullptr);

  // Each frame needs sin-fra once for both viewers, and sin-dxb for its recording.
  record.measurements.emulator.directions = {{.ip_bytes = frame_count * frame_bytes * 4}};
  EXPECT_EQ(make_report(record)["link_cost_ratio"], 2);
  EXPECT_EQ(make_report(record)["link_cost_parts"], nullptr);
  EXPECT_THAT(format_summary(make_report(record)), HasSubstr("link cost         2.000\n"));

  LinkTrafficSink("sin", record.measurements.link_traffic).add_prometheus_text(R"(
# TYPE zephyr_channel_sent_bytes_total counter
zephyr_channel_sent_bytes_total{neighbor="fra/0"} 1e+03
zephyr_channel_sent_bytes_total{neighbor="sin-east/0",lane="1"} 1000
zephyr_channel_sent_bytes_total{neighbor="sin/1"} 5000
zephyr_channel_media_bytes_total{neighbor="fra/0"} 700
zephyr_channel_storage_bytes_total{neighbor="fra/0"} 550
zephyr_channel_report_bytes_total{neighbor="fra/0"} 50
zephyr_channel_retransmitted_bytes_total{neighbor="fra/0"} 150
zephyr_channel_parity_bytes_total{neighbor="fra/0"} 300
zephyr_egress_watched_bytes_total 400
zephyr_egress_lingering_bytes_total 70
zephyr_egress_unsubscribed_bytes_total 50
)");
  EXPECT_THAT(format_summary(make_report(record)),
              HasSubstr("2.000: media 0.500, recording 0.550, lingering 0.150, detours 0.050, "
                        "headers 0.250, feedback 0.050, retransmission 0.150, parity 0.300"));
}

TEST_F(ReportTest, OmitsJoinFromPairLatency) {
  deliver_frame(0, 120ms);
  deliver_frames(1, 249);
  deliver_frame(249, 300ms);
  EXPECT_EQ(make_report(make_record())["latency_by_pair"], Report::parse(R"([
      {"from": "sin", "to": "fra", "frames": 247, "p50_ms": 100, "p99_ms": 100, "p999_ms": 300,
       "keyframes": 9, "keyframe_p99_ms": 100}])"));
}

TEST_F(ReportTest, CountsLostFramesInPairLatency) {
  deliver_frames_with_gap(100, 101);
  const Report row = make_report(make_record())["latency_by_pair"].at(0);
  EXPECT_EQ(row["p99_ms"], 100);
  EXPECT_EQ(row["p999_ms"], nullptr);
  EXPECT_EQ(row["keyframe_p99_ms"], nullptr);
}

TEST_F(ReportTest, SecondVerdictExemptsOnlyTheStallOfTheClientsOwnMachine) {
  deliver_frames_with_gap(100, 135);
  EXPECT_EQ(make_report(make_record())["without_client_stalls"], nullptr);
  const std::pair<StalledClients, bool> cases[] = {
      {{.stalls = {{4s, 5400ms}}, .viewer_ids = {0}}, true},
      {{.stalls = {{4s, 5400ms}}, .streams = {0}}, true},
      {{.stalls = {{4s, 5400ms}}, .viewer_ids = {1}, .streams = {1}}, false},
      {{.stalls = {{8s, 9400ms}}, .viewer_ids = {0}}, false}};
  for (const auto& [clients, is_exempt] : cases) {
    history.stalled_clients = {clients};
    const Report report = make_report(make_record());
    EXPECT_EQ(get_verdict(report), Verdict::failed);
    EXPECT_EQ(report["without_client_stalls"]["promises"]["stall"], is_exempt);
    EXPECT_EQ(report["without_client_stalls"]["promises"]["deadline"], is_exempt);
  }
}

TEST_F(ReportTest, SecondVerdictExemptsLateFramesButNoDuplicate) {
  deliver_frames(0, 100);
  deliver_frame(100, 600ms);
  deliver_frame(100, 600ms);
  history.stalled_clients = {{.stalls = {{4100ms, 4600ms}}, .viewer_ids = {0}}};
  const Report report = make_report(make_record());
  EXPECT_EQ(report["frames"]["late"], 2);
  EXPECT_EQ(report["without_client_stalls"]["frames"]["late"], 0);
  EXPECT_EQ(report["without_client_stalls"]["promises"]["order"], false);
}

TEST_F(ReportTest, DividesRelayCpuTimeByDeliveredPayload) {
  deliver_frames(0);
  RunRecord record = make_record();
  record.measurements.relay_cpu_s_by_second = {0.01, 0.01};
  const Report report = make_report(record);
  EXPECT_NEAR(report["relay_cpu_s_per_gbit"].get<double>(), 10, 1e-9);
  EXPECT_EQ(report["frames_by_group"]["live"]["decodable"], frame_count);
}

TEST_F(ReportTest, BoundsTheClockErrorByTheMachinesWithClients) {
  RunRecord record = make_record();
  record.measurements.clock_error_bounds_ms = {1, 40, 2};
  record.measurements.hosts = {
      {.has_clients = true}, {.index = 1}, {.index = 2, .has_clients = true}};
  EXPECT_EQ(make_report(record)["clock_error_bound_ms"], 3.0);
}

TEST_F(ReportTest, MergesMachinesOfOneRunOnly) {
  deliver_frames(0);
  RunRecord first = make_record();
  RunRecord second = first;
  EXPECT_FALSE(merge_run_record(first, second));

  first.nodes = {sin, dxb};
  first.history.viewers.clear();
  first.measurements = {.home_loads = {{sin.site, StreamId{1}, 5}}, .clock_error_bounds_ms = {0.5}};
  second.nodes = {fra};
  second.history.sessions.clear();
  second.measurements = first.measurements;
  EXPECT_EQ(make_report(first)["missing_sites"], Report({"fra"}));
  RunRecord other_run = second;
  other_run.start_time_s += 1;
  EXPECT_FALSE(merge_run_record(first, other_run));

  ASSERT_TRUE(merge_run_record(first, second));
  const Report report = make_report(first);
  EXPECT_EQ(report["frames"]["on_time"], frame_count);
  EXPECT_EQ(report["home_directory_messages"], 10);
  EXPECT_EQ(report["clock_error_bound_ms"], 1.0);
}

TEST_F(ReportTest, HistoryFilePreservesReportAndDetectsTruncation) {
  const std::filesystem::path path = fmt::format("{}/{}.history", testing::TempDir(), getpid());
  const absl::Cleanup remove_file = [&] { std::filesystem::remove(path); };
  deliver_frames_with_gap(100, 125);
  history.sessions[0].segments.push_back({{}, 7, 2s, 2300ms});
  RunRecord record = make_record();
  record.measurements.emulator.directions = {{.ip_bytes = 1'000'000}};
  record.measurements.link_traffic = {100, 50, 20, 10, 5, 2};
  record.measurements.hosts = {{.address = "a", .network_stalls = {{1s, 2s}}, .sent_mbps = {7}}};
  record.history.stalled_clients = {{.stalls = {{4s, 5s}}, .viewer_ids = {0}}};
  write_run_record(path, record);
  RunRecord copy = read_run_record(path);
  copy.history.streams = history.streams;
  EXPECT_EQ(make_report(copy), make_report(record));

  std::filesystem::resize_file(path, std::filesystem::file_size(path) - 1);
  EXPECT_THAT([&] { read_run_record(path); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("truncated or corrupt")));
}

// The file is a run of scenarios/small.toml; the expected values are from that run's report.
TEST(HistoryFileTest, ReadsVersion2) {
  RunRecord record = read_run_record(ZEPHYR_SOURCE_DIR "/tests/testbed/data/version-2.history");
  const Scenario scenario = parse_scenario(record.scenario_text, record.scenario_name);
  record.history.streams = Workload(scenario).list_streams();
  const Report report = create_report(scenario, record);
  EXPECT_EQ(report["on_time_ratio"], 1);
  EXPECT_EQ(report["segments"]["acknowledged"], 30);
  EXPECT_EQ(report["home_directory_messages"], 8);
  EXPECT_NEAR(report["relay_cpu_s"].get<double>(), 3.16, 0.05);
}

TEST(HistoryFileTest, ReadsVersion3) {
  RunRecord record = read_run_record(ZEPHYR_SOURCE_DIR "/tests/testbed/data/version-3.history");
  const Scenario scenario = parse_scenario(record.scenario_text, record.scenario_name);
  record.history.streams = Workload(scenario).list_streams();
  const Report report = create_report(scenario, record);
  EXPECT_EQ(report["on_time_ratio"], 1);
  EXPECT_GT(report["link_cost_ratio"], 1);
  EXPECT_EQ(report["link_cost_parts"], nullptr);
}

}  // namespace
}  // namespace zephyr
