#include "forwarding/message_transport.h"

#include <array>
#include <cassert>

namespace zephyr {
namespace {

constexpr size_t max_partial_bytes = size_t{256} << 20;
constexpr size_t max_partial_count = 65'536;

}  // namespace

MessageTransport::MessageTransport(const ForwardingContext& context, BootId boot_id,
                                   DetourPlanner& planner, PacketForwarder& forwarder,
                                   uint64_t id_flag)
    : config_(context.config.forwarding),
      local_node_(context.local_node),
      planner_(planner),
      forwarder_(forwarder),
      id_flag_(id_flag),
      next_message_number_(
          mix_bits(mix_bits(std::to_underlying(boot_id)) + pack_node_id(local_node_))) {}

void MessageTransport::send_message(NodeId destination, Service service, Bytes payload,
                                    const SendOptions& options, TimePoint now) {
  assert(payload.size() <= max_message_bytes);
  ++sent_count_;
  if (destination == local_node_) {
    messages_.push_back({local_node_, service, SharedBytes(std::move(payload))});
    return;
  }

  // A viewer waits for such a message. The flag for parity has no other meaning for its class.
  const bool is_expedited =
      options.traffic_class == TrafficClass::storage && service == Service::reference_frames;
  Packet packet{
      .traffic_class = options.traffic_class,
      .deadline = now + options.lifetime,
      .prefix = {.type = BodyType::message_fragment,
                 .prefers_parity = is_expedited,
                 .source = local_node_,
                 .flow_id = (mix_bits(next_message_number_++) & ~storage_port_id_flag) | id_flag_,
                 .destination = destination}};
  Bytes body_head;
  ByteWriter writer(body_head);
  write_body_prefix(writer, packet.prefix);
  const std::array<uint8_t, 1> service_byte{std::to_underlying(service)};
  const BodyList bodies =
      build_fragment_bodies(body_head, service_byte, payload, config_.max_fragment_bytes);

  // The router's own messages must not depend on routes.
  if (destination.site == local_node_.site || service == Service::link_state ||
      service == Service::site) {
    for (const SharedBytes& body : bodies) {
      packet.body = body;
      forwarder_.send_to_neighbor(destination, packet);
    }
    return;
  }
  for (size_t path_index = 0; path_index < (options.use_two_paths ? 2 : 1); ++path_index) {
    const RouteSpan cached_path =
        options.traffic_class == TrafficClass::storage && !options.use_two_paths && !is_expedited
            ? planner_.find_storage_path(destination.site, payload.size(), storage_backlogs_, now)
            : planner_.find_path(destination.site, path_index);
    if (cached_path.empty() && path_index > 0) {
      break;
    }
    const RouteTree path(cached_path.begin(), cached_path.end());
    for (const SharedBytes& body : bodies) {
      packet.body = body;
      forwarder_.send_along_route(path, packet, now);
    }
  }
}

void MessageTransport::handle_packet(const Packet& packet, TimePoint now) {
  evict_partial_messages(now);
  ByteReader reader(packet.body.get_span());
  read_body_prefix(reader);
  Fragment fragment = read_fragment(reader, packet.body);
  if (!reader.is_valid() || packet.prefix.destination != local_node_) {
    ++malformed_count_;
    return;
  }
  const uint64_t id = packet.prefix.flow_id;
  if (completed_ids_.contains_id(id)) {
    return;
  }
  if (fragment.count == 1) {
    complete_message(packet.prefix, fragment.data);
    return;
  }
  const auto [position, is_new] = partial_messages_.try_emplace(id);
  if (is_new) {
    partial_deadlines_.emplace_back(packet.deadline, id);
  }
  PartialMessage& partial = position->second;
  const size_t fragment_size = fragment.data.size();
  if (!partial.buffer.add_fragment(std::move(fragment))) {
    return;
  }
  partial.size_bytes += fragment_size;
  partial_bytes_ += fragment_size;
  if (partial.buffer.is_complete()) {
    complete_message(packet.prefix, partial.buffer.take_content());
    partial_bytes_ -= partial.size_bytes;
    partial_messages_.erase(position);
  }
}

void MessageTransport::collect_metrics(MetricsSink& sink) const {
  sink.add_counter("messages_sent_total", "Node-to-node messages sent.", sent_count_);
  sink.add_counter("messages_received_total", "Messages received from other nodes.",
                   received_count_);
  for (const auto& [reason, count] :
       {std::pair{"incomplete", incomplete_count_}, {"malformed", malformed_count_}}) {
    sink.add_counter("messages_dropped_total", "Messages discarded at their destination.", count,
                     {{"reason", reason}});
  }
}

void MessageTransport::evict_partial_messages(TimePoint now) {
  for (; !partial_deadlines_.empty(); partial_deadlines_.pop_front()) {
    const auto [deadline, id] = partial_deadlines_.front();
    const auto position = partial_messages_.find(id);
    if (position == partial_messages_.end()) {
      continue;
    }
    if (deadline >= now && partial_bytes_ <= max_partial_bytes &&
        partial_deadlines_.size() <= max_partial_count) {
      return;
    }
    ++incomplete_count_;
    partial_bytes_ -= position->second.size_bytes;
    partial_messages_.erase(position);
  }
}

void MessageTransport::complete_message(const BodyPrefix& prefix, const SharedBytes& content) {
  if (content.empty() || content.size() > 1 + max_message_bytes ||
      content.data()[0] > std::to_underlying(Service::last)) {
    ++malformed_count_;
    return;
  }
  completed_ids_.insert_id(prefix.flow_id);
  ++received_count_;
  messages_.push_back(
      {prefix.source, static_cast<Service>(content.data()[0]), content.get_slice(1)});
}

}  // namespace zephyr
