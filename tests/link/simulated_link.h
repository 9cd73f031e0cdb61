#pragma once

#include <array>
#include <functional>
#include <map>
#include <optional>

#include "base/loop_monitor.h"
#include "link/channel.h"
#include "testbed/emulator/link_model.h"

namespace zephyr {

/// Two channels joined by a `LinkModel` in each direction, in virtual time. Each end has its own
/// clock; every time in this interface is on the simulation's clock.
class SimulatedLink {
 public:
  struct End final : DatagramSink {
    End(const LinkConditions& conditions, uint64_t seed) : outgoing_model(conditions, seed) {}

    MutableByteSpan allocate_datagram(NodeId /*destination*/, size_t size) override {
      return emitted.emplace_back(size);
    }

    [[nodiscard]] TimePoint to_local_time(TimePoint time) const {
      return time + clock_offset + from_seconds(to_seconds(time - TimePoint()) * drift_ppm * 1e-6);
    }

    [[nodiscard]] TimePoint to_simulation_time(TimePoint time) const {
      return TimePoint(
          from_seconds(to_seconds(time - clock_offset - TimePoint()) / (1 + drift_ppm * 1e-6)));
    }

    LinkModel outgoing_model;
    ChannelIdentity identity;
    std::optional<Channel> channel;
    Duration clock_offset{};
    double drift_ppm = 0;
    /// The end does not run before this time; its datagrams wait as in a socket buffer.
    TimePoint resume_time;
    /// The end reads each datagram this long after its arrival.
    Duration backlog_age{};
    std::unique_ptr<LoopMonitor> monitor = std::make_unique<LoopMonitor>(TimePoint{});
    /// Larger outgoing datagrams are dropped.
    size_t path_datagram_bytes = max_datagram_bytes;
    /// The datagram that follows such a one in the same step is dropped too, as in a GSO batch.
    bool drops_whole_trains = false;
    std::function<void(ReceivedPacket)> handle_packet = [](const ReceivedPacket&) {};
    /// Sees each datagram that this end emits.
    std::function<void(const Bytes&)> observe_datagram = [](const Bytes&) {};
    std::vector<Bytes> emitted;
    std::multimap<TimePoint, Bytes> incoming;
  };

  explicit SimulatedLink(const LinkConditions& conditions, const ChannelConfig& config = {},
                         uint64_t seed = 1)
      : ends{End(conditions, 2 * seed), End(conditions, 2 * seed + 1)},
        config_(config),
        capacity_bps_(conditions.capacity_mbps * 1e6) {
    for (size_t index = 0; index < 2; ++index) {
      ends[index].identity = {.local_node = {static_cast<SiteId>(index), 0},
                              .neighbor = {static_cast<SiteId>(1 - index), 0},
                              .link_secret = compute_sha256(to_byte_span("test secret"))};
      ends[index].clock_offset = index == 0 ? 1000s : -77'777s;
      ends[index].drift_ppm = index == 0 ? 80 : -80;
      restart_end(index);
    }
  }

  void restart_end(size_t index) {
    End& end = ends[index];
    end.identity.local_boot_id = static_cast<BootId>(++boot_count_);
    recreate_channel(index);
  }

  void recreate_channel(size_t index) {
    End& end = ends[index];
    end.channel.emplace(config_, end.identity, capacity_bps_, end, end.to_local_time(now_));
  }

  bool send_packet(size_t index, OutgoingPacket packet) {
    End& end = ends[index];
    packet.deadline = end.to_local_time(packet.deadline);
    return end.channel->send_packet(std::move(packet), end.to_local_time(now_));
  }

  [[nodiscard]] TimePoint get_time() const { return now_; }

  /// One event-loop iteration of both ends.
  void run_step(TimePoint now) {
    now_ = now;
    for (size_t index = 0; index < 2; ++index) {
      if (now >= ends[index].resume_time) {
        receive_datagrams(ends[index]);
        send_datagrams(ends[index], ends[1 - index]);
      }
    }
  }

  /// Calls `before_step`, if set, before each step.
  void run_for(Duration duration, const std::function<void()>& before_step = {}) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      if (before_step) {
        before_step();
      }
      run_step(now_ + step_interval);
    }
  }

  static constexpr Duration step_interval = 250us;

  std::array<End, 2> ends;

 private:
  void receive_datagrams(End& end) {
    std::vector<ReceivedPacket> packets;
    while (!end.incoming.empty() && end.incoming.begin()->first + end.backlog_age <= now_) {
      const auto entry = end.incoming.extract(end.incoming.begin());
      end.monitor->record_input(entry.key(), now_);
      end.channel->receive_datagram(entry.mapped(), end.to_local_time(entry.key()),
                                    end.to_local_time(now_), packets);
    }
    for (ReceivedPacket& packet : packets) {
      packet.deadline = end.to_simulation_time(packet.deadline);
      end.handle_packet(std::move(packet));
    }
  }

  void send_datagrams(End& end, End& neighbor) {
    if (end.monitor->is_sample_due(now_)) {
      end.monitor->take_sample({}, now_);
    }
    if (end.channel->get_next_wakeup() <= end.to_local_time(now_)) {
      end.channel->advance_time(end.to_local_time(now_),
                                {end.backlog_age, end.monitor->get_smoothed_delay()});
    }
    bool is_oversized = false;
    for (Bytes& datagram : end.emitted) {
      end.observe_datagram(datagram);
      const bool follows_oversized =
          std::exchange(is_oversized, datagram.size() > end.path_datagram_bytes);
      if (is_oversized || (follows_oversized && end.drops_whole_trains)) {
        continue;
      }
      if (const auto arrival_time = end.outgoing_model.transmit_packet(datagram.size(), now_)) {
        neighbor.incoming.emplace(*arrival_time, std::move(datagram));
      }
    }
    end.emitted.clear();
  }

  ChannelConfig config_;
  double capacity_bps_;
  TimePoint now_;
  uint64_t boot_count_ = 0;
};

}  // namespace zephyr
