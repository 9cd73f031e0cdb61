#include "forwarding/shard.h"

#include "base/prefetch_group.h"
#include "forwarding/lane_table.h"
#include "forwarding/media_egress.h"
#include "forwarding/path_decoder.h"
#include "forwarding/path_encoder.h"

namespace zephyr {

class Shard::Implementation {
 public:
  Implementation(ShardIndex index, const BackboneConfig& config, const ChannelIdentity& identity,
                 ShardExchange& exchange, TimePoint now)
      : index_(index),
        context_(config, exchange),
        mailbox_(exchange.shard_mailboxes[index]),
        lanes_(index, identity, context_, forwarder_, now),
        path_encoder_(mix_bits(mix_bits(std::to_underlying(identity.local_boot_id)) +
                               (pack_node_id(identity.local_node) << 8 | index)),
                      context_, forwarder_) {}

 private:
  friend class Shard;

  void handle_datagram(ByteSpan datagram, TimePoint arrival_time, TimePoint now) {
    const std::optional<DatagramHeader> header = parse_datagram_header(datagram);
    if (!header) {
      ++foreign_datagram_count_;
      return;
    }
    if (const LaneId lane{header->sender, header->lane};
        select_lane_shard(lane, context_.outbox.get_shard_count()) != index_) {
      ++misdirected_datagram_count_;
      context_.outbox.post_to_lane(
          lane, MisdirectedDatagram{SharedBytes(to_bytes(datagram)), arrival_time});
      return;
    }
    context_.routes.update_snapshot();
    Channel* const channel = lanes_.find_receiving_channel(*header, now);
    if (channel == nullptr) {
      foreign_datagram_count_ += context_.routes->is_neighbor(header->sender) ? 0 : 1;
      return;
    }
    channel->receive_datagram(datagram, arrival_time, now, received_packets_);
    lanes_.update_wakeup(*channel);
    for (const ReceivedPacket& packet : received_packets_) {
      forwarder_.handle_packet(header->sender, packet, now);
    }
    received_packets_.clear();
  }

  void handle_messages(TimePoint now) {
    forwarder_.flush_packets(now);
    mailbox_.pop_all(messages_);
    // After the messages, so that the routes are no older than any of them.
    context_.routes.update_snapshot();
    egress_.update_view(now);
    visit_prefetch_groups(std::span(messages_), [&](std::span<ShardMessage> messages) {
      PrefetchGroup<StreamId> streams;
      for (const ShardMessage& message : messages) {
        if (const auto* const incoming = std::get_if<EgressPacket>(&message)) {
          streams.push_back(incoming->packet.get_stream());
        } else if (const auto* const local = std::get_if<LocalFrame>(&message)) {
          streams.push_back(local->frame->stream);
        }
      }
      egress_.prefetch_streams(streams);
      for (ShardMessage& message : messages) {
        std::visit([&](auto& content) { handle_message(content, now); }, message);
      }
    });
    messages_.clear();
    egress_.advance_time(now);
    path_encoder_.advance_time(now);
    path_decoder_.advance_time(now);
  }

  void handle_message(LanePacket& outgoing, TimePoint now) {
    lanes_.send_packet(std::move(outgoing), now);
  }
  void handle_message(LaneOpening opening, TimePoint now) { lanes_.open_lane(opening.lane, now); }
  void handle_message(const EgressPacket& incoming, TimePoint now) {
    egress_.handle_packet(incoming.packet, incoming.arrival, now);
  }
  void handle_message(const CodingRequest& request, TimePoint now) {
    path_encoder_.handle_packet(request, now);
  }
  void handle_message(const CodedSource& source, TimePoint now) {
    path_decoder_.handle_source(source, now);
  }
  void handle_message(const CodedParity& parity, TimePoint now) {
    path_decoder_.handle_parity(parity.packet, now);
  }
  void handle_message(const MisdirectedDatagram& datagram, TimePoint now) {
    handle_datagram(datagram.bytes.get_span(), std::min(datagram.arrival_time, now), now);
  }
  void handle_message(const LaneStatusChange& change, TimePoint /*now*/) {
    context_.neighbors.apply_change(change);
  }
  void handle_message(const NeighborSettings& settings, TimePoint now) {
    context_.neighbors.apply_settings(settings);
    lanes_.apply_settings(settings, now);
  }
  void handle_message(const LaneCapacity& capacity, TimePoint /*now*/) {
    lanes_.set_capacity(capacity);
  }
  void handle_message(NodeConditions& conditions, TimePoint /*now*/) {
    lanes_.set_conditions(std::move(conditions));
  }
  void handle_message(RoutesChanged /*change*/, TimePoint /*now*/) { lanes_.request_review(); }
  void handle_message(const EgressCommand& command, TimePoint now) {
    command.execute(egress_, now);
  }
  void handle_message(const LocalFrame& local, TimePoint now) {
    egress_.handle_local_frame(local.frame, now);
  }
  void handle_message(const ReceivingStop& stop, TimePoint /*now*/) {
    egress_.stop_receiving(stop.stream, stop.name);
    context_.outbox.post_to_control(stop, Urgency::deferred);
  }

  ShardIndex index_;
  ForwardingContext context_;
  Mailbox<ShardMessage>& mailbox_;
  PacketForwarder forwarder_{context_};
  LaneTable lanes_;
  MediaEgress egress_{context_, forwarder_};
  PathEncoder path_encoder_;
  PathDecoder path_decoder_{context_, forwarder_};
  /// Reused for each datagram, and for each batch of messages.
  std::vector<ReceivedPacket> received_packets_;
  std::vector<ShardMessage> messages_;
  uint64_t foreign_datagram_count_ = 0;
  uint64_t misdirected_datagram_count_ = 0;
};

Shard::Shard(ShardIndex index, const BackboneConfig& config, const ChannelIdentity& identity,
             ShardExchange& exchange, TimePoint now)
    : implementation_(std::make_unique<Implementation>(index, config, identity, exchange, now)) {}

Shard::~Shard() = default;

void Shard::handle_datagram(ByteSpan datagram, TimePoint arrival_time, TimePoint now) {
  implementation_->handle_datagram(datagram, arrival_time, now);
}

void Shard::exchange_messages(TimePoint now) {
  implementation_->handle_messages(now);
  implementation_->forwarder_.flush_packets(now);
}

bool Shard::has_messages() const {
  return implementation_->mailbox_.is_urgent() || !implementation_->context_.outbox.is_empty();
}

const std::atomic<bool>& Shard::get_urgent_flag() const {
  return implementation_->mailbox_.get_urgent_flag();
}

void Shard::advance_time(TimePoint now, LocalDelay local_delay) {
  Implementation& self = *implementation_;
  self.handle_messages(now);
  if (self.lanes_.get_next_wakeup() <= now) {
    self.lanes_.advance_time(now, local_delay);
  }
  self.forwarder_.flush_packets(now);
}

TimePoint Shard::get_next_wakeup() const {
  return has_messages() ? TimePoint::min()
                        : std::min({implementation_->lanes_.get_next_wakeup(),
                                    implementation_->egress_.get_next_wakeup(),
                                    implementation_->path_encoder_.get_next_wakeup(),
                                    implementation_->path_decoder_.get_next_wakeup()});
}

uint64_t Shard::get_small_flush_count() const {
  return implementation_->lanes_.get_small_flush_count();
}

void Shard::collect_metrics(MetricsSink& sink) const {
  const Implementation& self = *implementation_;
  sink.add_counter("foreign_datagrams_total",
                   "Datagrams of another version, or from a node that is no neighbor.",
                   self.foreign_datagram_count_);
  sink.add_counter("shard_misdirected_datagrams_total",
                   "Datagrams that arrived at the socket of another shard.",
                   self.misdirected_datagram_count_);
  self.context_.outbox.collect_metrics(sink);
  self.lanes_.collect_metrics(sink);
  self.forwarder_.collect_metrics(sink);
  self.egress_.collect_metrics(sink);
  self.path_encoder_.collect_metrics(sink);
  self.path_decoder_.collect_metrics(sink);
}

}  // namespace zephyr
