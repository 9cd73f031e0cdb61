#include "forwarding/backbone.h"

#include "forwarding/media_egress.h"
#include "forwarding/media_ingest.h"
#include "forwarding/message_transport.h"
#include "forwarding/packet_forwarder.h"
#include "forwarding/peer_table.h"
#include "site/lag_monitor.h"

namespace zephyr {

/// Connects the components and defers every call to the listener until `advance_time`.
class Backbone::Implementation final : public PacketHandler {
 public:
  Implementation(const BackboneConfig& config, Topology topology, const BackboneIdentity& identity,
                 DatagramSink& sink, MessageSender& sender, BackboneListener& listener,
                 TimePoint now)
      : router(config.router, std::move(topology), identity.local_node, identity.boot_id,
               identity.seed, sender, now),
        peers(config,
              {.local_node = identity.local_node,
               .local_boot_id = identity.boot_id,
               .link_secret = identity.link_secret},
              router, sink, now),
        forwarder(config.forwarding, router, peers, *this),
        transport(config.forwarding, identity.boot_id, router, forwarder),
        egress(config.forwarding, router, forwarder, sender),
        ingest(config.forwarding, router, forwarder, egress),
        lag_monitor(now),
        listener_(listener) {}

  void handle_datagram(ByteSpan datagram, TimePoint arrival_time, TimePoint now) {
    const std::optional<DatagramHeader> header = parse_datagram_header(datagram);
    if (header && peers.is_late_report(*header, now)) {
      return;
    }
    Channel* const channel = header ? peers.find_or_open_channel(header->sender, now) : nullptr;
    if (channel == nullptr) {
      ++foreign_datagram_count;
      return;
    }
    lag_monitor.record_datagram(arrival_time, now);
    channel->receive_datagram(datagram, arrival_time, now, received_packets_);
    for (const ReceivedPacket& packet : received_packets_) {
      forwarder.handle_packet(header->sender, packet, now);
    }
    received_packets_.clear();
  }

  void handle_local_packet(const Packet& packet, const Arrival& arrival, TimePoint now) override {
    if (packet.prefix.type == BodyType::message_fragment) {
      transport.handle_packet(packet, now);
    } else {
      egress.handle_packet(packet, arrival, now);
    }
  }

  void advance_time(TimePoint now) {
    for (const ReceivedMessage& message : transport.take_messages()) {
      dispatch_message(message, now);
    }
    if (router.get_next_wakeup() <= now) {
      lag_monitor.record_site_round_trip(peers.compute_site_round_trip(now), now);
      router.set_local_health(lag_monitor.get_health(now));
      router.advance_time(now);
    }
    notify_network_change(now);
    ingest.advance_time(now);
    egress.advance_time(now);
    const auto prefetch_stream = [&](StreamId stream) { listener_.prefetch_stream(stream); };
    egress.dispatch_events(prefetch_stream, [&](const MediaEvent& event) {
      if (const auto* const frame = std::get_if<FramePtr>(&event)) {
        listener_.handle_frame(*frame, now);
      } else if (const auto* const gap = std::get_if<Gap>(&event)) {
        listener_.handle_gap(*gap, now);
      } else {
        listener_.handle_watermark(std::get<ReceivedWatermark>(event));
      }
    });
    peers.advance_time(forwarder, now);
  }

  [[nodiscard]] TimePoint get_next_wakeup() const {
    if (transport.has_messages() || router.get_version() != notified_version_) {
      return TimePoint::min();
    }
    return std::min({router.get_next_wakeup(), ingest.get_next_wakeup(), egress.get_next_wakeup(),
                     peers.get_next_wakeup()});
  }

  Router router;
  PeerTable peers;
  PacketForwarder forwarder;
  MessageTransport transport;
  MediaEgress egress;
  MediaIngest ingest;
  LagMonitor lag_monitor;
  uint64_t foreign_datagram_count = 0;

 private:
  void dispatch_message(const ReceivedMessage& message, TimePoint now) {
    const ByteSpan payload = message.payload.get_span();
    if (message.service == Service::link_state || message.service == Service::site) {
      router.handle_message(message.source, message.service, payload, now);
    } else if (message.service == Service::media_repair) {
      ingest.handle_repair_request(message.source, payload, now);
    } else {
      // The listener must know the current view before it acts on a message.
      notify_network_change(now);
      listener_.handle_message(message.source, message.service, payload, now);
    }
  }

  void notify_network_change(TimePoint now) {
    if (const uint64_t version = router.get_version(); version != notified_version_) {
      notified_version_ = version;
      listener_.handle_network_change(now);
    }
  }

  BackboneListener& listener_;
  std::optional<uint64_t> notified_version_;
  /// Reused for each datagram.
  std::vector<ReceivedPacket> received_packets_;
};

Backbone::Backbone(const BackboneConfig& config, Topology topology,
                   const BackboneIdentity& identity, DatagramSink& sink, BackboneListener& listener,
                   TimePoint now)
    : implementation_(std::make_unique<Implementation>(config, std::move(topology), identity, sink,
                                                       *this, listener, now)) {}

Backbone::~Backbone() = default;

void Backbone::handle_datagram(ByteSpan datagram, TimePoint arrival_time, TimePoint now) {
  implementation_->handle_datagram(datagram, arrival_time, now);
}

void Backbone::set_backlog_age(Duration age) {
  implementation_->peers.set_backlog_age(age);
}

void Backbone::advance_time(TimePoint now) {
  implementation_->advance_time(now);
}

TimePoint Backbone::get_next_wakeup() const {
  return implementation_->get_next_wakeup();
}

void Backbone::set_topology(Topology topology, TimePoint now) {
  implementation_->router.set_topology(std::move(topology), now);
  implementation_->peers.apply_topology(implementation_->forwarder, now);
}

void Backbone::set_local_status(const NodeStatus& status, TimePoint now) {
  implementation_->router.set_local_status(status, now);
}

void Backbone::set_core_load(uint8_t load_percent) {
  implementation_->lag_monitor.set_core_load(load_percent);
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
                                TimePoint now) {
  implementation_->ingest.set_destinations(stream, sites, audience, now);
}

bool Backbone::try_admit_keyframe(StreamId stream, TimePoint now) {
  return implementation_->ingest.try_admit_keyframe(stream, now);
}

void Backbone::set_site_receivers(StreamId stream, std::span<const NodeIndex> nodes) {
  implementation_->egress.set_site_receivers(stream, nodes);
}

void Backbone::start_receiving(StreamId stream, TimePoint now) {
  if (implementation_->egress.start_receiving(stream)) {
    implementation_->ingest.send_history_locally(stream, now);
  }
}

void Backbone::stop_receiving(StreamId stream) {
  implementation_->egress.stop_receiving(stream);
}

std::optional<NodeId> Backbone::find_ingest_node(StreamId stream) const {
  return implementation_->egress.find_ingest_node(stream);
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

RouteTree Backbone::get_stream_tree(StreamId stream) const {
  return implementation_->ingest.get_stream_tree(stream);
}

size_t Backbone::get_stream_state_count() const {
  return implementation_->ingest.get_stream_count() + implementation_->egress.get_stream_count();
}

const CoreUsage& Backbone::get_core_usage() const {
  return implementation_->lag_monitor.get_usage();
}

uint64_t Backbone::get_small_flush_count() const {
  return implementation_->peers.get_small_flush_count();
}

void Backbone::collect_metrics(MetricsSink& sink) const {
  sink.add_counter("foreign_datagrams_total",
                   "Datagrams of another version, or from a node that is no neighbor.",
                   implementation_->foreign_datagram_count);
  implementation_->router.collect_metrics(sink);
  implementation_->peers.collect_metrics(sink);
  implementation_->forwarder.collect_metrics(sink);
  implementation_->transport.collect_metrics(sink);
  implementation_->egress.collect_metrics(sink);
  implementation_->ingest.collect_metrics(sink);
}

}  // namespace zephyr
