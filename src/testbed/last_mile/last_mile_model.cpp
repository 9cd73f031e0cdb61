#include "testbed/last_mile/last_mile_model.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "base/error.h"

namespace zephyr {
namespace {

LastMileProfile make_symmetric_profile(std::string name, double round_trip_ms, double jitter_ms,
                                       double loss_percent, double rate_mbps) {
  return {.name = std::move(name),
          .conditions = {.round_trip_ms = round_trip_ms,
                         .jitter_ms = jitter_ms,
                         .loss_percent = loss_percent,
                         .downlink_mbps = rate_mbps,
                         .uplink_mbps = rate_mbps}};
}

LinkConditions to_link_conditions(const LastMileConditions& conditions) {
  return {.delay_ms = conditions.round_trip_ms / 2,
          .jitter_ms = conditions.jitter_ms,
          .reorder_percent = conditions.reorder_percent,
          .loss_percent = conditions.loss_percent,
          .loss_burst_packets = conditions.loss_burst_packets,
          .loss_burst_ms = conditions.loss_burst_ms,
          .capacity_mbps = std::numeric_limits<double>::infinity()};
}

}  // namespace

const std::vector<LastMileProfile>& get_builtin_profiles() {
  static const std::vector profiles{make_symmetric_profile("wifi", 20, 3, 0.1, 30),
                                    make_symmetric_profile("4g", 60, 10, 1, 12),
                                    make_symmetric_profile("weak-4g", 100, 20, 3, 6)};
  return profiles;
}

const LastMileProfile& get_builtin_profile(std::string_view name) {
  const auto profile = std::ranges::find(get_builtin_profiles(), name, &LastMileProfile::name);
  if (profile == get_builtin_profiles().end()) {
    throw_error(R"(there is no built-in profile "{}")", name);
  }
  return *profile;
}

LastMileModel::LastMileModel(LastMileProfile profile, uint64_t seed, TimePoint start_time)
    : profile_(std::move(profile)),
      seed_(mix_bits(seed)),
      start_time_(start_time),
      paths_{Path{&LastMileConditions::downlink_mbps, LinkModel({}, seed_ + 1)},
             Path{&LastMileConditions::uplink_mbps, LinkModel({}, seed_ + 2)}} {}

std::optional<TimePoint> LastMileModel::transmit_packet(LastMileDirection direction,
                                                        size_t ip_bytes, TimePoint now,
                                                        bool is_udp) {
  Path& path = paths_[std::to_underlying(direction)];
  ++path.counters.packet_count;
  path.counters.ip_bytes += ip_bytes;
  const auto now_us = static_cast<double>((now - start_time_).count());
  const LastMileConditions& current = get_conditions(count_changes(now_us));
  if (is_udp && current.blocks_udp) {
    ++path.counters.failure_drop_count;
    return std::nullopt;
  }
  while (!path.queue.empty() && path.queue.front().departure_us <= now_us) {
    path.queued_bytes -= path.queue.front().ip_bytes;
    path.queue.pop_front();
  }
  if (static_cast<double>(path.queued_bytes) > current.queue_ms * current.*path.rate_mbps * 125) {
    ++path.counters.queue_drop_count;
    return std::nullopt;
  }

  const double start_us = skip_stall(path.queue.empty() ? now_us : path.queue.back().departure_us);
  const size_t change_count = count_changes(start_us);
  const LastMileConditions& conditions = get_conditions(change_count);
  const double departure_us =
      start_us + static_cast<double>(ip_bytes * 8) / conditions.*path.rate_mbps;
  path.queue.push_back({departure_us, ip_bytes});
  path.queued_bytes += ip_bytes;
  if (std::exchange(path.applied_change_count, change_count) != change_count) {
    path.link.set_conditions(to_link_conditions(conditions));
  }
  const std::optional<TimePoint> arrival =
      path.link.transmit_packet(0, start_time_ + Duration(std::llround(departure_us)));
  path.counters.loss_drop_count += arrival ? 0 : 1;
  return arrival;
}

size_t LastMileModel::get_address_index(TimePoint now) const {
  return std::ranges::upper_bound(profile_.address_change_times, now - start_time_) -
         profile_.address_change_times.begin();
}

size_t LastMileModel::count_changes(double time_us) const {
  return std::ranges::upper_bound(profile_.changes, Duration(std::llround(time_us)), {},
                                  &LastMileChange::time) -
         profile_.changes.begin();
}

const LastMileConditions& LastMileModel::get_conditions(size_t change_count) const {
  return change_count == 0 ? profile_.conditions : profile_.changes[change_count - 1].conditions;
}

double LastMileModel::skip_stall(double time_us) const {
  const Duration time(std::llround(time_us));
  const int64_t interval_index = time / profile_.stall_interval;
  if (profile_.stall_duration == Duration::zero() || interval_index < 1) {
    return time_us;
  }
  // The stalls of adjacent intervals stay apart, so that each has the stated duration.
  const Duration max_offset = (profile_.stall_interval - profile_.stall_duration) / 2;
  const Duration begin = interval_index * profile_.stall_interval +
                         SplitMix64(seed_ ^ mix_bits(interval_index)).draw_duration(max_offset);
  const Duration end = begin + profile_.stall_duration;
  return begin <= time && time < end ? static_cast<double>(end.count()) : time_us;
}

}  // namespace zephyr
