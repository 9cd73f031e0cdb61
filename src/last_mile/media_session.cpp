#include "last_mile/media_session.h"

namespace zephyr::last_mile {
namespace {

/// The sessions of a thread share its memory.
Feedback& get_feedback_buffer() {
  thread_local Feedback feedback;
  return feedback;
}

}  // namespace

Result<void> MediaSession::handle_packet(ByteSpan packet, TimePoint arrival_time,
                                         MessageSink deliver_message) {
  if (is_feedback_packet(packet)) {
    Feedback& feedback = get_feedback_buffer();
    if (!parse_feedback(packet, feedback) || !sender_.handle_feedback(feedback, arrival_time)) {
      return make_error("feedback of {} bytes is truncated or names unsent packets", packet.size());
    }
    return {};
  }
  const std::optional<DataPacket> data = parse_data_packet(packet);
  if (!data) {
    return make_error("packet of {} bytes is malformed", packet.size());
  }
  return handle_data_packet(*data, arrival_time, deliver_message);
}

Result<void> MediaSession::handle_data_packet(const DataPacket& packet, TimePoint arrival_time,
                                              MessageSink deliver_message) {
  if (packet.type == PacketType::source) {
    const Result<bool> is_stored = assembler_.add_symbol(packet.symbol, deliver_message);
    if (!is_stored || !*is_stored) {
      return is_stored ? Result<void>() : std::unexpected(is_stored.error());
    }
  }
  feedback_writer_.record_packet(packet.number, arrival_time);
  if (packet.type == PacketType::padding) {
    return {};
  }
  std::vector<Bytes> recovered;
  parity_decoder_.add_packet(packet, recovered);
  for (const Bytes& symbol : recovered) {
    if (const Result<bool> result = assembler_.add_symbol(symbol, deliver_message); !result) {
      return std::unexpected(result.error());
    }
  }
  return {};
}

TimePoint MediaSession::send_packets(PacketSink send_packet, TimePoint now) {
  const uint64_t sent_count = sender_.get_counters().sent_packets;
  const TimePoint wakeup_time = sender_.send_packets(send_packet, now);
  // Feedback that accompanies other packets saves a wake-up at both ends.
  const bool has_sent = sender_.get_counters().sent_packets != sent_count;
  if (const TimePoint due_time = feedback_writer_.get_due_time();
      due_time <= now || (has_sent && due_time != never)) {
    Feedback& feedback = get_feedback_buffer();
    feedback_writer_.fill_feedback(feedback, now);
    feedback.delivered_message_count = assembler_.get_delivered_count();
    PacketWriter writer;
    write_feedback(writer, feedback);
    send_packet(writer.get_span());
  }
  return std::min(wakeup_time, feedback_writer_.get_due_time());
}

}  // namespace zephyr::last_mile
