// Links that degrade without failing, in the simulator.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "relay/simulated_workload.h"

namespace zephyr {
namespace {

/// The streams go from `src` to `dst`, on a direct link or through `via`.
std::string format_triangle_scenario(int stream_count, int bitrate_kbps) {
  return fmt::format(R"(
sites = [
  {{name = "src", region = "r", latitude = 0, longitude = 0}},
  {{name = "via", region = "r", latitude = 0, longitude = 1}},
  {{name = "dst", region = "r", latitude = 1, longitude = 0}},
]
links = [
  {{sites = ["src", "dst"], delay_ms = 13, capacity_mbps = 1000}},
  {{sites = ["src", "via"], delay_ms = 18, capacity_mbps = 1000}},
  {{sites = ["via", "dst"], delay_ms = 8, capacity_mbps = 1000}},
]
publishers = [{{group = "s", count = {}, sites = ["src"], bitrate_kbps = {}, ramp_s = 2, record = false}}]
viewers = [{{group = "s", count = 120, sites = ["dst"], zipf_exponent = 0, start_s = 2, ramp_s = 0.2}}]
)",
                     stream_count, bitrate_kbps);
}

class DegradedLinkTest : public testing::Test {
 protected:
  /// Returns at scenario time 5 s.
  void start_workload(std::string_view scenario_text) {
    workload_.reset();
    workload_ = std::make_unique<SimulatedWorkload>(
        SimulationConfig{.step_interval = 1ms},
        parse_scenario(fmt::format("name = \"degraded\"\nduration_s = 200\n{}", scenario_text),
                       "degraded"));
    workload_->set_event_observer([this](const CoreEvent& event) {
      if (const auto* change = std::get_if<ConnectivityChanged>(&event)) {
        has_moved_clients_ |= change->is_isolated;
        move_count_ += change->is_isolated ? 1 : 0;
      } else if (const auto* delivery = std::get_if<FrameDelivered>(&event)) {
        const Frame& frame = *delivery->frame;
        latencies_[frame.stream] = workload_->get_simulation().get_time() - frame.media.decode_time;
      } else if (const auto* report = std::get_if<GapReported>(&event)) {
        damaged_streams_.insert(report->gap.stream);
      }
    });
    workload_->run_until(5s);
    has_moved_clients_ = false;
    move_count_ = 0;
  }

  void run_for(Duration duration) { workload_->get_simulation().run_for(duration); }

  /// Changes only the direction from `from` to `to`.
  void set_link(std::string_view from, std::string_view to, std::string_view key, double value) {
    workload_->apply_event(parse_json_event(
        fmt::format(R"({{"type": "set_link", "sites": ["{}", "{}"], "one_way": true, "{}": {}}})",
                    from, to, key, value),
        workload_->get_scenario()));
  }

  /// Raises the delay from each of `sources` to `dst` for 2 s; a step would take the links down.
  void grow_queues(std::initializer_list<std::string_view> sources, double final_delay_ms) {
    constexpr int step_count = 80;
    for (int step = 1; step <= step_count; ++step) {
      for (const std::string_view source : sources) {
        set_link(source, "dst", "delay_ms", 13 + (final_delay_ms - 13) * step / step_count);
      }
      run_for(25ms);
    }
  }

  double measure_on_time_ratio(Duration duration) {
    const DeliveryCounts initial = workload_->get_counts();
    run_for(duration);
    const DeliveryCounts& counts = workload_->get_counts();
    return DeliveryCounts{.on_time_count = counts.on_time_count - initial.on_time_count,
                          .missed_count = counts.missed_count - initial.missed_count}
        .get_on_time_ratio();
  }

  std::unique_ptr<SimulatedWorkload> workload_;
  bool has_moved_clients_ = false;
  int move_count_ = 0;
  /// Of each stream's latest frame.
  std::map<StreamId, Duration> latencies_;
  std::set<StreamId> damaged_streams_;
};

TEST_F(DegradedLinkTest, StreamsLeaveADelayedLinkWithinOneSecond) {
  start_workload(format_triangle_scenario(12, 300));
  const auto count_delayed_streams = [&] {
    return std::ranges::count_if(latencies_, [](const auto& item) { return item.second > 300ms; });
  };
  grow_queues({"src"}, 400);
  run_for(1s);
  const auto delayed_count = count_delayed_streams();
  run_for(15s);
  ASSERT_EQ(latencies_.size(), 12);
  ASSERT_EQ(count_delayed_streams(), 0);
  EXPECT_EQ(delayed_count, 0);
}

TEST_F(DegradedLinkTest, StreamsDoNotReturnToALinkThatIsTooSlow) {
  uint64_t missed_count = 0;
  for (const int bitrate_kbps : {2500, 3300, 4000, 6000}) {
    start_workload(format_triangle_scenario(1, bitrate_kbps));
    set_link("src", "dst", "capacity_mbps", 2);
    // The losses until the link is first avoided are another issue.
    run_for(12s);
    const uint64_t initial_count = workload_->get_counts().missed_count;
    run_for(100s);
    missed_count += workload_->get_counts().missed_count - initial_count;
  }
  EXPECT_EQ(missed_count, 0);
}

TEST_F(DegradedLinkTest, SiteWithHeavyLossDeliversOrMovesItsClients) {
  start_workload(format_triangle_scenario(3, 2000));
  for (const std::string_view neighbor : {"via", "dst"}) {
    set_link("src", neighbor, "loss_percent", 90);
  }
  run_for(5s);
  const double on_time_ratio = measure_on_time_ratio(5s);
  EXPECT_TRUE(has_moved_clients_ || on_time_ratio > 0.99) << on_time_ratio;
}

TEST_F(DegradedLinkTest, NoSteadyLossMakesASiteOscillate) {
  for (int loss_percent = 34; loss_percent <= 62; loss_percent += 2) {
    start_workload(R"(
sites = [
  {name = "src", region = "r", latitude = 0, longitude = 0},
  {name = "a", region = "r", latitude = 0, longitude = 10},
  {name = "b", region = "r", latitude = 0, longitude = 20},
  {name = "dst", region = "r", latitude = 0, longitude = 30},
]
links = [
  {sites = ["src", "a"], delay_ms = 30, jitter_ms = 1, capacity_mbps = 200},
  {sites = ["a", "b"], delay_ms = 10, capacity_mbps = 200},
  {sites = ["b", "dst"], delay_ms = 30, capacity_mbps = 200},
  {sites = ["a", "dst"], delay_ms = 35, capacity_mbps = 200},
]
publishers = [{group = "s", count = 1, sites = ["src"], bitrate_kbps = 300, ramp_s = 1, record = false}]
viewers = [{group = "s", count = 1, sites = ["dst"], start_s = 2}]
)");
    set_link("src", "a", "loss_percent", loss_percent);
    set_link("a", "src", "loss_percent", loss_percent);
    run_for(40s);
    EXPECT_LE(move_count_, 2) << loss_percent << "% loss";
  }
}

TEST_F(DegradedLinkTest, SiteBehindAQueueDeliversOrMovesItsClients) {
  start_workload(R"(
sites = [
  {name = "src", region = "r", latitude = 50, longitude = 0},
  {name = "a", region = "r", latitude = 0, longitude = 0},
  {name = "b", region = "r", latitude = 0, longitude = 1},
  {name = "dst", region = "r", latitude = 1, longitude = 0},
]
links = [
  {sites = ["src", "a"], delay_ms = 90, capacity_mbps = 1000},
  {sites = ["src", "b"], delay_ms = 100, capacity_mbps = 1000},
  {sites = ["a", "b"], delay_ms = 18, capacity_mbps = 1000},
  {sites = ["a", "dst"], delay_ms = 13, capacity_mbps = 1000},
  {sites = ["b", "dst"], delay_ms = 13, capacity_mbps = 1000},
]
publishers = [{group = "s", count = 4, sites = ["src"], bitrate_kbps = 200, ramp_s = 1, record = false}]
viewers = [{group = "s", count = 40, sites = ["dst"], zipf_exponent = 0, start_s = 2, ramp_s = 0.2}]
)");
  ASSERT_EQ(measure_on_time_ratio(1s), 1);
  grow_queues({"a", "b"}, 403);
  run_for(5s);
  const double on_time_ratio = measure_on_time_ratio(5s);
  EXPECT_TRUE(has_moved_clients_ || on_time_ratio > 0.99) << on_time_ratio;
}

TEST_F(DegradedLinkTest, DelayedRootDelaysNoJoinBetweenOtherSites) {
  start_workload(R"(
sites = [
  {name = "root", region = "r", latitude = 0, longitude = 0},
  {name = "src", region = "r", latitude = 0, longitude = 1},
  {name = "via", region = "r", latitude = 1, longitude = 0},
  {name = "dst", region = "r", latitude = 40, longitude = 0},
]
links = [
  {sites = ["root", "src"], delay_ms = 18, capacity_mbps = 1000},
  {sites = ["root", "via"], delay_ms = 8, capacity_mbps = 1000},
  {sites = ["src", "via"], delay_ms = 13, capacity_mbps = 1000},
  {sites = ["dst", "via"], delay_ms = 20, capacity_mbps = 1000},
  {sites = ["dst", "src"], delay_ms = 15, capacity_mbps = 1000},
]
publishers = [{group = "s", count = 12, sites = ["src"], bitrate_kbps = 100, ramp_s = 1, record = false}]
viewers = [{group = "s", count = 120, sites = ["dst"], zipf_exponent = 0, start_s = 13, ramp_s = 0.1}]
)");
  for (const std::string_view neighbor : {"src", "via"}) {
    set_link("root", neighbor, "delay_ms", 1200);
    set_link(neighbor, "root", "delay_ms", 1200);
  }
  workload_->run_until(14500ms);
  const size_t timely_count = latencies_.size();
  run_for(5s);
  ASSERT_EQ(latencies_.size(), 12);
  EXPECT_EQ(timely_count, 12);
}

}  // namespace
}  // namespace zephyr
