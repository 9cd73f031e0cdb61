#include "forwarding/test_overlay.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <ranges>

namespace zephyr {
namespace {

constexpr Duration in_site_delay = 200us;
constexpr Duration min_time_step = 100us;
constexpr Duration convergence_time = 3s;
constexpr uint64_t keyframe_interval = 60;

Duration get_clock_offset(NodeId node) {
  return pack_node_id(node) * 1237ms;
}

struct MetricSum final : MetricsSink {
  explicit MetricSum(std::string_view metric_name) : metric_name(metric_name) {}

  void add_counter(std::string_view name, std::string_view /*help*/, double value,
                   const MetricLabels& /*labels*/) override {
    if (name == metric_name) {
      sum = sum.value_or(0) + value;
    }
  }
  void add_gauge(std::string_view name, std::string_view help, double value,
                 const MetricLabels& labels) override {
    add_counter(name, help, value, labels);
  }

  std::string_view metric_name;
  std::optional<double> sum;
};

}  // namespace

struct TestOverlay::Node final : DatagramSink, ShardHost, BackboneListener {
  Node(TestOverlay& overlay, NodeId id, const BackboneConfig& config, const Topology& topology)
      : overlay(overlay),
        id(id),
        backbone(config, topology,
                 {.local_node = id,
                  .boot_id = static_cast<BootId>(mix_bits(pack_node_id(id) + 1)),
                  .seed = pack_node_id(id)},
                 *this, *this, overlay.get_node_time(id)) {}

  MutableByteSpan allocate_datagram(NodeId destination, size_t size) override {
    return outgoing.emplace_back(Datagram{destination, Bytes(size)}).bytes;
  }

  DatagramSink& get_sink(ShardIndex /*shard*/, LaneIndex /*lane*/) override { return *this; }

  [[nodiscard]] auto list_shards() const {
    return std::views::iota(0UZ, backbone.get_shard_count()) |
           std::views::transform([this](size_t index) { return &backbone.get_shard(index); });
  }

  [[nodiscard]] TimePoint get_next_wakeup() const {
    TimePoint wakeup = backbone.get_next_wakeup();
    for (const Shard* const shard : list_shards()) {
      wakeup = std::min(wakeup, shard->get_next_wakeup());
    }
    return wakeup;
  }

  void advance_time(TimePoint now) {
    for (Shard* const shard : list_shards()) {
      shard->exchange_messages(now);
    }
    backbone.advance_time(now);
    for (Shard* const shard : list_shards()) {
      shard->advance_time(now);
    }
  }

  void handle_message(NodeId source, Service service, ByteSpan payload,
                      TimePoint /*now*/) override {
    messages.push_back({source, service, to_bytes(payload), overlay.now_});
  }

  void handle_frame(const FramePtr& frame, TimePoint /*now*/) override {
    StreamLog& log = record_range(frame->stream, frame->sequence, frame->sequence);
    const Publisher& publisher = overlay.publishers_.at(frame->stream);
    const TimePoint ingest_time = publisher.ingest_times.at(frame->sequence.value);
    EXPECT_LT(overlay.now_ - ingest_time, frame_deadline);
    EXPECT_TRUE(frame->media.payload ==
                SharedBytes(make_test_bytes(frame->sequence.value, publisher.frame_bytes)));
    log.sequences.push_back(frame->sequence.value);
    log.max_stall =
        std::max(log.max_stall, overlay.now_ - log.last_frame_time.value_or(overlay.now_));
    log.max_ingest_time_error =
        std::max(log.max_ingest_time_error,
                 std::chrono::abs(frame->ingest_time - get_clock_offset(id) - ingest_time));
    log.last_frame_time = overlay.now_;
  }

  void handle_gap(const Gap& gap, TimePoint /*now*/) override {
    record_range(gap.stream, gap.first, gap.last).gaps.push_back(gap);
  }

  void handle_watermark(const ReceivedWatermark& received) override {
    logs[received.stream].watermarks.push_back(received);
  }

  void handle_network_change(TimePoint /*now*/) override {}

  StreamLog& record_range(StreamId stream, FrameSequence first, FrameSequence last) {
    StreamLog& log = logs[stream];
    EXPECT_EQ(first.value, log.next_sequence.value_or(first).value);
    log.next_sequence = last + 1;
    return log;
  }

  TestOverlay& overlay;
  NodeId id;
  /// `never` for a dead node.
  TimePoint resume_time;
  std::vector<Datagram> outgoing;
  std::vector<TestMessage> messages;
  std::map<StreamId, StreamLog> logs;
  Backbone backbone;
};

TestOverlay::TestOverlay(const std::vector<int>& node_counts, const std::vector<TestLink>& links,
                         const BackboneConfig& config) {
  Topology topology;
  for (size_t site = 0; site < node_counts.size(); ++site) {
    topology.sites.push_back({.id = static_cast<SiteId>(site),
                              .name = fmt::format("site{}", site),
                              .region = "region",
                              .nodes = std::vector<NodeSpec>(node_counts[site])});
  }
  for (const TestLink& link : links) {
    const auto first = static_cast<SiteId>(link.first);
    const auto second = static_cast<SiteId>(link.second);
    topology.links.push_back({first, second, link.conditions.capacity_mbps});
    links_.try_emplace({first, second}, link.conditions, links_.size() + 1);
    links_.try_emplace({second, first}, link.conditions, links_.size() + 1);
  }
  for (const SiteSpec& site : topology.sites) {
    for (size_t index = 0; index < site.nodes.size(); ++index) {
      const NodeId id{site.id, static_cast<NodeIndex>(index)};
      nodes_[id] = std::make_unique<Node>(*this, id, config, topology);
    }
  }
  run_for(convergence_time);
}

TestOverlay::~TestOverlay() = default;

void TestOverlay::start_stream(StreamId stream, NodeId ingest_node,
                               const std::vector<NodeId>& viewers, size_t frame_bytes) {
  const Duration phase(mix_bits(std::to_underlying(stream)) % frame_interval.count());
  publishers_[stream] = {ingest_node, frame_bytes, now_ + phase, {}};
  set_viewers(stream, viewers);
}

void TestOverlay::set_viewers(StreamId stream, const std::vector<NodeId>& viewers) {
  std::map<SiteId, std::vector<NodeIndex>> receivers;
  for (const NodeId viewer : viewers) {
    receivers[viewer.site].push_back(viewer.index);
    get_backbone(viewer).start_receiving(stream, get_node_time(viewer));
  }
  SiteSet sites;
  for (const auto& [site, indexes] : receivers) {
    sites.insert(site);
    const NetworkView& view = get_backbone({site, indexes.front()}).get_network_view();
    get_backbone(view.find_stream_owner(site, stream).value()).set_site_receivers(stream, indexes);
  }
  const NodeId ingest_node = publishers_.at(stream).node;
  get_backbone(ingest_node)
      .set_destinations(stream, sites, viewers.size(), get_node_time(ingest_node));
}

void TestOverlay::stop_frames(StreamId stream) {
  publishers_.at(stream).next_frame_time = never;
}

void TestOverlay::finish_streams() {
  for (auto& [stream, publisher] : publishers_) {
    stop_frames(stream);
    get_backbone(publisher.node)
        .finish_sending(stream, {first_epoch, {publisher.ingest_times.size()}},
                        get_node_time(publisher.node));
  }
  run_for(2 * frame_deadline);
}

void TestOverlay::run_for(Duration duration) {
  for (const TimePoint end = now_ + duration; now_ < end;) {
    while (!in_flight_.empty() && in_flight_.begin()->first <= now_) {
      auto entry = in_flight_.extract(in_flight_.begin());
      const Datagram& datagram = entry.mapped();
      Node& node = *nodes_.at(datagram.destination);
      if (node.resume_time <= now_) {
        node.backbone
            .get_shard(select_datagram_shard(datagram.bytes, node.backbone.get_shard_count()))
            .handle_datagram(datagram.bytes, datagram.arrival_time + get_clock_offset(node.id),
                             get_node_time(node.id));
      } else if (node.resume_time != never) {
        entry.key() = node.resume_time;
        in_flight_.insert(std::move(entry));
      }
    }
    send_due_frames();
    TimePoint next = end;
    for (const auto& [id, node] : nodes_) {
      if (node->resume_time > now_) {
        next = std::min(next, node->resume_time);
        continue;
      }
      const TimePoint node_time = get_node_time(id);
      if (node->get_next_wakeup() <= node_time) {
        node->advance_time(node_time);
        transmit_datagrams(*node);
      }
      next = std::min(next, std::max(node->get_next_wakeup(), node_time) - get_clock_offset(id));
    }
    for (const auto& [stream, publisher] : publishers_) {
      next = std::min(next, publisher.next_frame_time);
    }
    next = in_flight_.empty() ? next : std::min(next, in_flight_.begin()->first);
    now_ = std::max(next, now_ + min_time_step);
  }
}

void TestOverlay::kill_node(NodeId node) {
  nodes_.at(node)->resume_time = never;
}

void TestOverlay::pause_node(NodeId node, Duration duration) {
  nodes_.at(node)->resume_time = now_ + duration;
}

void TestOverlay::set_link_failed(int first, int second, bool is_failed) {
  get_link(first, second).set_failed(is_failed);
  get_link(second, first).set_failed(is_failed);
}

LinkModel& TestOverlay::get_link(int from, int to) {
  return links_.at({static_cast<SiteId>(from), static_cast<SiteId>(to)});
}

Backbone& TestOverlay::get_backbone(NodeId node) {
  return nodes_.at(node)->backbone;
}

TimePoint TestOverlay::get_node_time(NodeId node) const {
  return now_ + get_clock_offset(node);
}

StreamLog& TestOverlay::get_log(NodeId node, StreamId stream) {
  return nodes_.at(node)->logs[stream];
}

const std::vector<TestMessage>& TestOverlay::get_messages(NodeId node) {
  return nodes_.at(node)->messages;
}

uint64_t TestOverlay::get_sent_frame_count(StreamId stream) const {
  return publishers_.at(stream).ingest_times.size();
}

double TestOverlay::read_metric(NodeId node, std::string_view name) {
  MetricSum sink(name);
  get_backbone(node).collect_metrics(sink);
  for (const Shard* const shard : nodes_.at(node)->list_shards()) {
    shard->collect_metrics(sink);
  }
  return sink.sum.value();
}

void TestOverlay::send_due_frames() {
  for (auto& [stream, publisher] : publishers_) {
    if (publisher.next_frame_time > now_) {
      continue;
    }
    const uint64_t sequence = publisher.ingest_times.size();
    publisher.ingest_times.push_back(now_);
    publisher.next_frame_time += frame_interval;
    const TimePoint node_time = get_node_time(publisher.node);
    get_backbone(publisher.node)
        .send_frame(make_test_frame(sequence, node_time,
                                    {.stream = stream,
                                     .size_bytes = publisher.frame_bytes,
                                     .is_keyframe = sequence % keyframe_interval == 0}),
                    false, node_time);
  }
}

void TestOverlay::transmit_datagrams(Node& node) {
  for (Datagram& datagram : std::exchange(node.outgoing, {})) {
    const std::optional<TimePoint> arrival_time =
        datagram.destination.site == node.id.site
            ? now_ + in_site_delay
            : links_.at({node.id.site, datagram.destination.site})
                  .transmit_packet(datagram.bytes.size(), now_);
    if (arrival_time && parse_datagram_header(datagram.bytes).value().lane != failed_lane_) {
      datagram.arrival_time = *arrival_time;
      in_flight_.emplace(*arrival_time, std::move(datagram));
    }
  }
}

}  // namespace zephyr
