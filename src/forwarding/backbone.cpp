#include "forwarding/backbone.h"

#include "base/prefetch_group.h"
#include "forwarding/lane_coordinator.h"
#include "forwarding/media_ingest.h"
#include "forwarding/message_transport.h"
#include "forwarding/storage_port.h"
#include "wire/common_codec.h"

namespace zephyr {

/// Connects the components and defers every call to the listener until `advance_time`.
class Backbone::Implementation {
 public:
  Implementation(const BackboneConfig& backbone_config, Topology topology,
                 const BackboneIdentity& identity, ShardHost& host, MessageSender& sender,
                 BackboneListener& listener, TimePoint now)
      : config(backbone_config),
        router(config.router, std::move(topology), identity.local_node, identity.boot_id,
               identity.seed, sender, now),
        exchange(config.shards.shard_count, host, router.get_routes()),
        coordinator(router, context, now),
        transport(context, identity.boot_id, router.get_planner(), forwarder),
        storage_port(config, identity.boot_id, exchange),
        listener_(listener) {
    const ChannelIdentity channel_identity{.local_node = identity.local_node,
                                           .local_boot_id = identity.boot_id,
                                           .link_secret = identity.link_secret};
    for (size_t index = 0; index < config.shards.shard_count; ++index) {
      shards.push_back(std::make_unique<Shard>(index, config, channel_identity, exchange, now));
    }
  }

  void advance_time(TimePoint now) {
    handle_shard_messages(now);
    for (const ReceivedMessage& message : transport.take_messages()) {
      dispatch_message(message, now);
    }
    if (router.get_next_wakeup() <= now) {
      router.advance_time(now);
    }
    notify_network_change(now);
    publish_routes();
    coordinator.advance_time(now);
    ingest.advance_time(now);
    forwarder.flush_packets(now);
  }

  [[nodiscard]] TimePoint get_next_wakeup() const {
    if (exchange.control_mailbox.is_urgent() || !context.outbox.is_empty() ||
        transport.has_messages() || router.get_version() != notified_version_) {
      return TimePoint::min();
    }
    return std::min(router.get_next_wakeup(), ingest.get_next_wakeup());
  }

  void publish_routes() {
    const RouteSnapshot& routes = router.get_routes();
    const bool is_structural = routes.get_version() != context.routes->get_version() ||
                               routes.find_advertiser() != context.routes->find_advertiser();
    if (is_structural || &routes.get_gateways() != &context.routes->get_gateways() ||
        routes.get_graph().get_version() != context.routes->get_graph().get_version()) {
      exchange.routes.publish_routes(routes);
      context.routes.update_snapshot();
    }
    if (is_structural) {
      context.outbox.post_to_all_shards(RoutesChanged{});
    }
  }

  const BackboneConfig config;
  Router router;
  ShardExchange exchange;
  ForwardingContext context{config, exchange};
  PacketForwarder forwarder{context};
  LaneCoordinator coordinator;
  MessageTransport transport;
  StoragePort storage_port;
  EgressClient egress{context};
  MediaIngest ingest{config.forwarding, router, forwarder, egress};
  OverloadController overload{config.router, router.get_node_histogram()};
  std::vector<std::unique_ptr<Shard>> shards;

 private:
  void handle_shard_messages(TimePoint now) {
    exchange.control_mailbox.pop_all(messages_);
    visit_prefetch_groups(std::span(messages_), [&](std::span<ControlMessage> messages) {
      prefetch_streams(messages);
      for (ControlMessage& message : messages) {
        std::visit([&](auto& content) { handle_message(content, now); }, message);
      }
    });
    messages_.clear();
  }

  void prefetch_streams(std::span<const ControlMessage> messages) const {
    PrefetchGroup<StreamId> event_streams;
    PrefetchGroup<StreamId> source_streams;
    for (const ControlMessage& message : messages) {
      if (const auto* const event = std::get_if<MediaEvent>(&message)) {
        event_streams.push_back(get_event_stream(*event));
      } else if (const auto* const change = std::get_if<StreamSourceChange>(&message)) {
        source_streams.push_back(change->stream);
      }
    }
    egress.prefetch_streams(source_streams);
    listener_.prefetch_streams(event_streams);
  }

  void handle_message(const MediaEvent& event, TimePoint now) {
    if (!egress.accepts_event(event)) {
      return;
    }
    if (const auto* const frame = std::get_if<FramePtr>(&event)) {
      if (now > (*frame)->ingest_time + relay_frame_deadline) {
        listener_.handle_gap(make_frame_gap(**frame, GapReason::expired), now);
      } else {
        listener_.handle_frame(*frame, now);
      }
    } else if (const auto* const gap = std::get_if<Gap>(&event)) {
      listener_.handle_gap(*gap, now);
    } else {
      listener_.handle_watermark(std::get<ReceivedWatermark>(event));
    }
  }
  void handle_message(const Packet& packet, TimePoint now) { transport.handle_packet(packet, now); }
  void handle_message(const LaneStatusChange& change, TimePoint now) {
    coordinator.handle_status_change(change, now);
  }
  void handle_message(const LaneReport& report, TimePoint now) {
    coordinator.handle_report(report, now);
  }
  void handle_message(const TrafficNotice& notice, TimePoint now) {
    coordinator.record_traffic(now);
    router.record_traffic(notice.sample, now);
  }
  void handle_message(const StreamSourceChange& change, TimePoint /*now*/) {
    egress.handle_source_change(change);
  }
  void handle_message(const ReceivingStop& stop, TimePoint /*now*/) {
    egress.confirm_stop(stop.stream);
  }
  void handle_message(OutgoingMessage& message, TimePoint now) {
    transport.send_message(message.destination, message.service, std::move(message.payload),
                           message.options, now);
  }
  void handle_message(const ReceivedMessage& message, TimePoint now) {
    dispatch_message(message, now);
  }

  void dispatch_message(const ReceivedMessage& message, TimePoint now) {
    const ByteSpan payload = message.payload.get_span();
    if (message.service == Service::link_state || message.service == Service::site) {
      router.handle_message(message.source, message.service, payload, now);
    } else if (message.service == Service::media_repair) {
      if (const auto request = parse_message<proto::media_repair::RepairRequest>(payload)) {
        egress.store_replicas(*request);
        ingest.handle_repair_request(message.source, *request, now);
      }
    } else {
      // The listener must know the current view before it acts on a message.
      notify_network_change(now);
      listener_.handle_message(message.source, message.service, payload, now);
    }
  }

  void notify_network_change(TimePoint now) {
    if (const uint64_t version = router.get_version(); version != notified_version_) {
      notified_version_ = version;
      publish_routes();
      listener_.handle_network_change(now);
    }
  }

  BackboneListener& listener_;
  std::optional<uint64_t> notified_version_;
  /// Reused for each batch.
  std::vector<ControlMessage> messages_;
};

Backbone::Backbone(const BackboneConfig& config, Topology topology,
                   const BackboneIdentity& identity, ShardHost& host, BackboneListener& listener,
                   TimePoint now)
    : implementation_(std::make_unique<Implementation>(config, std::move(topology), identity, host,
                                                       *this, listener, now)) {}

Backbone::~Backbone() = default;

Shard& Backbone::get_shard(ShardIndex index) const {
  return *implementation_->shards[index];
}

size_t Backbone::get_shard_count() const {
  return implementation_->shards.size();
}

StoragePort& Backbone::get_storage_port() const {
  return implementation_->storage_port;
}

void Backbone::flush_packets(TimePoint now) {
  implementation_->forwarder.flush_packets(now);
}

void Backbone::advance_time(TimePoint now) {
  implementation_->advance_time(now);
}

TimePoint Backbone::get_next_wakeup() const {
  return implementation_->get_next_wakeup();
}

void Backbone::set_topology(Topology topology, TimePoint now) {
  implementation_->router.set_topology(std::move(topology), now);
  implementation_->publish_routes();
}

void Backbone::set_local_status(const NodeStatus& status, TimePoint now) {
  implementation_->router.set_local_status(status, now);
}

void Backbone::record_load(const NodeLoad& load, TimePoint now) {
  Implementation& self = *implementation_;
  self.overload.record_load(load, self.coordinator.estimate_host_queue(now), now);
  const NodeHealth health = self.overload.get_health();
  self.coordinator.set_host_queue(health.has_host_queue);
  self.router.set_local_health(health);
}

void Backbone::send_message(NodeId destination, Service service, Bytes payload,
                            const SendOptions& options, TimePoint now) {
  implementation_->transport.send_message(destination, service, std::move(payload), options, now);
}

void Backbone::start_sending(StreamId stream, const Epoch& epoch, TimePoint now) {
  implementation_->ingest.start_sending(stream, epoch, now);
}

void Backbone::record_held_frame(StreamId stream, const Epoch& epoch) {
  implementation_->ingest.record_held_frame(stream, epoch);
}

void Backbone::skip_frames(StreamId stream, const Epoch& epoch, FrameSequence end, TimePoint now) {
  implementation_->ingest.skip_frames(stream, epoch, end, now);
}

void Backbone::set_input_delayed(bool is_delayed) {
  implementation_->ingest.set_input_delayed(is_delayed);
}

void Backbone::send_frame(const FramePtr& frame, bool prefers_low_delay, TimePoint now) {
  implementation_->ingest.send_frame(frame, prefers_low_delay, now);
}

void Backbone::prefetch_ingest_streams(std::span<const StreamId> streams) const {
  implementation_->ingest.prefetch_ingest_streams(streams);
}

void Backbone::finish_sending(StreamId stream, const SessionEnd& end, TimePoint now) {
  implementation_->ingest.finish_sending(stream, end, now);
}

void Backbone::set_destinations(StreamId stream, const SiteSet& sites, uint32_t audience,
                                TimePoint now, const SiteSet& fetching_sites) {
  implementation_->ingest.set_destinations(stream, sites, audience, now, fetching_sites);
}

bool Backbone::try_admit_keyframe(StreamId stream, TimePoint now) {
  Implementation& self = *implementation_;
  return self.ingest.try_admit_keyframe(stream, self.overload.get_health().has_host_queue, now);
}

void Backbone::set_site_receivers(StreamId stream, std::span<const NodeIndex> nodes) {
  implementation_->egress.set_site_receivers(stream, nodes);
}

void Backbone::start_receiving(StreamId stream, TimePoint now, const StreamName& name) {
  if (implementation_->egress.start_receiving(stream, name)) {
    implementation_->ingest.send_history_locally(stream, now);
  }
}

void Backbone::stop_receiving(StreamId stream, const StreamName& name) {
  implementation_->egress.stop_receiving(stream, name);
}

std::optional<NodeId> Backbone::find_ingest_node(StreamId stream) const {
  return implementation_->egress.find_ingest_node(stream);
}

void Backbone::end_join(StreamId stream) {
  implementation_->egress.end_join(stream);
}

bool Backbone::try_add_graft(StreamId stream, SiteId child, TimePoint now) {
  return implementation_->egress.try_add_graft(stream, child, now);
}

void Backbone::remove_graft(StreamId stream, SiteId child) {
  implementation_->egress.remove_graft(stream, child);
}

const NetworkView& Backbone::get_network_view() const {
  return implementation_->router;
}

const Router& Backbone::get_router() const {
  return implementation_->router;
}

std::optional<ChannelState> Backbone::find_channel_state(NodeId node) const {
  const std::optional<Hop> hop = implementation_->context.neighbors.select_hop(node, 0);
  return hop && hop->status.is_open ? std::optional(hop->status.state) : std::nullopt;
}

RouteTree Backbone::get_stream_tree(StreamId stream) const {
  return implementation_->ingest.get_stream_tree(stream);
}

size_t Backbone::get_stream_state_count() const {
  return implementation_->ingest.get_stream_count() + implementation_->egress.get_stream_count();
}

const OverloadController& Backbone::get_overload() const {
  return implementation_->overload;
}

void Backbone::collect_metrics(MetricsSink& sink) const {
  implementation_->router.collect_metrics(sink);
  implementation_->coordinator.collect_metrics(sink);
  implementation_->context.outbox.collect_metrics(sink);
  implementation_->forwarder.collect_metrics(sink);
  implementation_->transport.collect_metrics(sink);
  implementation_->ingest.collect_metrics(sink);
}

}  // namespace zephyr
