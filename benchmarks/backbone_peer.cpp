// A neighbor of the relay that hub_transit.py measures. It runs the backbone alone, with synthetic
// streams to and from every other neighbor, and so costs a fraction of a relay with clients.

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <queue>

#include "auth/secret_file.h"
#include "forwarding/test_frames.h"
#include "relay/shard_pool.h"
#include "routing/path_split.h"
#include "topology/topology_file.h"

namespace zephyr {
namespace {

constexpr Duration frame_interval = 33'333us;
constexpr uint64_t keyframe_interval = 60;
constexpr uint64_t keyframe_ratio = 8;
/// Site 0 is the hub.
constexpr size_t first_peer_site = 1;

struct PeerOptions {
  std::filesystem::path topology_file;
  std::filesystem::path secret_file;
  uint8_t site = first_peer_site;
  uint32_t stream_count = 100;
  size_t shard_count = 1;
  /// On `CLOCK_BOOTTIME`. The streams start over `ramp_s`, and are measured after twice that.
  double start_time_s = 0;
  double ramp_s = 2;
  double duration_s = 6;
};

StreamId make_stream_id(size_t site, uint32_t index) {
  return StreamId{site << 32 | index};
}

/// The streams have 2 to 4 Mbit/s.
size_t get_frame_size(StreamId stream, uint64_t sequence) {
  const size_t delta_bytes = 7460 + mix_bits(std::to_underlying(stream)) % 7460;
  return sequence % keyframe_interval == 0 ? keyframe_ratio * delta_bytes : delta_bytes;
}

class BackbonePeer final : BackboneListener {
 public:
  BackbonePeer(const PeerOptions& options, const Topology& topology)
      : options_(options),
        peer_count_(topology.sites.size() - first_peer_site),
        pool_({resolve_site(topology, options.site), options.shard_count, 500us}, clock_),
        backbone_({.shards = {.shard_count = options.shard_count}}, topology,
                  {.local_node = {SiteId{options.site}},
                   .boot_id = BootId{generate_random_uint64()},
                   .link_secret = derive_key(read_secret_file(options.secret_file), "link")},
                  pool_, *this, clock_.get_time()) {
    pool_.set_peer_addresses({{NodeId{}, resolve_site(topology, 0)}});
    pool_.attach_backbone(backbone_);
    for (size_t site = first_peer_site; site < topology.sites.size(); ++site) {
      for (uint32_t index = 0; index < options.stream_count; ++index) {
        add_stream(site, make_stream_id(site, index));
      }
    }
  }
  ~BackbonePeer() override { pool_.stop_threads(); }

  void run_streams() {
    ShardLoop& loop = pool_.get_control_loop();
    while (clock_.get_time() < measurement_end_ + 2 * frame_deadline) {
      loop.start_iteration();
      send_due_frames(clock_.get_time());
      loop.run_shards([this](TimePoint now) { backbone_.advance_time(now); });
      pool_.supervise_threads(clock_.get_time());
      loop.wait_for_work(std::min(backbone_.get_next_wakeup(), schedule_.top().time));
    }
    std::ranges::sort(delays_);
    const auto get_delay_ms = [&](double quantile) {
      return delays_.empty() ? 0 : to_milliseconds(delays_[quantile * (delays_.size() - 1)]);
    };
    fmt::print(R"({{"sent_frames": {}, "frames": {}, "bytes": {}, "p50_ms": {}, "p99_ms": {}}})",
               sent_count_, delays_.size(), received_bytes_, get_delay_ms(0.5), get_delay_ms(0.99));
  }

 private:
  struct ScheduledFrame {
    TimePoint time;
    StreamId stream{};
    uint64_t sequence = 0;

    auto operator<=>(const ScheduledFrame&) const = default;
  };

  static SocketAddress resolve_site(const Topology& topology, size_t site) {
    return SocketAddress::resolve(topology.sites.at(site).nodes[0].backbone_address).value();
  }

  void add_stream(size_t source, StreamId stream) {
    const uint64_t random = mix_bits(~std::to_underlying(stream));
    const size_t destination =
        first_peer_site + (source - first_peer_site + 1 + random % (peer_count_ - 1)) % peer_count_;
    if (destination == options_.site) {
      backbone_.start_receiving(stream, clock_.get_time());
    } else if (source == options_.site) {
      backbone_.set_destinations(stream, {static_cast<SiteId>(destination)}, 1, clock_.get_time());
      schedule_.push(
          {start_time_ + from_seconds(options_.ramp_s * to_unit_interval(random)), stream});
    }
  }

  /// A frame's time is its scheduled one, so a sender that falls behind counts as delay.
  void send_due_frames(TimePoint now) {
    while (schedule_.top().time <= now) {
      const auto [time, stream, sequence] = schedule_.top();
      schedule_.pop();
      schedule_.push({time + frame_interval, stream, sequence + 1});
      sent_count_ += is_measured(time) ? 1 : 0;
      const MediaFrame media{.is_keyframe = sequence % keyframe_interval == 0,
                             .decode_time = time.time_since_epoch(),
                             .payload = get_payload(stream, sequence)};
      backbone_.send_frame(
          std::make_shared<Frame>(Frame{stream, first_epoch, {sequence}, time, media}), false, now);
    }
    backbone_.flush_packets(now);
  }

  void handle_frame(const FramePtr& frame, TimePoint /*now*/) override {
    const TimePoint send_time(frame->media.decode_time);
    const Duration delay = clock_.get_time() - send_time;
    if (is_measured(send_time) && delay <= frame_deadline &&
        frame->media.payload == get_payload(frame->stream, frame->sequence.value)) {
      delays_.push_back(delay);
      received_bytes_ += frame->media.payload.size();
    }
  }
  void handle_message(NodeId /*source*/, Service /*service*/, ByteSpan /*payload*/,
                      TimePoint /*now*/) override {}
  void handle_gap(const Gap& /*gap*/, TimePoint /*now*/) override {}
  void handle_watermark(const ReceivedWatermark& /*received*/) override {}
  void handle_network_change(TimePoint /*now*/) override {}

  [[nodiscard]] bool is_measured(TimePoint time) const {
    return time >= measurement_start_ && time < measurement_end_;
  }

  [[nodiscard]] SharedBytes get_payload(StreamId stream, uint64_t sequence) const {
    return content_.get_slice(mix_bits(std::to_underlying(stream) + sequence) % 4096,
                              get_frame_size(stream, sequence));
  }

  const PeerOptions& options_;
  size_t peer_count_;
  TimePoint start_time_{from_seconds(options_.start_time_s)};
  TimePoint measurement_start_ = start_time_ + from_seconds(2 * options_.ramp_s);
  TimePoint measurement_end_ = measurement_start_ + from_seconds(options_.duration_s);
  SharedBytes content_{make_test_bytes(1, size_t{128} << 10)};
  Clock clock_;
  ShardPool pool_;
  Backbone backbone_;
  std::priority_queue<ScheduledFrame, std::vector<ScheduledFrame>, std::greater<>> schedule_;
  uint64_t sent_count_ = 0;
  uint64_t received_bytes_ = 0;
  std::vector<Duration> delays_;
};

}  // namespace
}  // namespace zephyr

int main(int argc, char** argv) try {
  zephyr::PeerOptions options;
  CLI::App app("Sends and receives synthetic streams through the first site of a topology");
  app.add_option("--topology", options.topology_file)->required();
  app.add_option("--secret-file", options.secret_file)->required();
  app.add_option("--site", options.site, "This peer's index in the topology")->required();
  app.add_option("--streams", options.stream_count, "From each peer")->check(CLI::PositiveNumber);
  app.add_option("--threads", options.shard_count);
  app.add_option("--start-time", options.start_time_s, "Seconds since boot")->required();
  app.add_option("--ramp-s", options.ramp_s);
  app.add_option("--duration-s", options.duration_s);
  CLI11_PARSE(app, argc, argv);
  zephyr::BackbonePeer(options, zephyr::read_topology_file(options.topology_file).topology)
      .run_streams();
} catch (const std::exception& error) {
  fmt::print(stderr, "backbone_peer: {}\n", error.what());
  return 1;
}
