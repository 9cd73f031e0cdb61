#include "last_mile/media_sender.h"

#include <absl/container/inlined_vector.h>

#include "last_mile/erasure_code.h"
#include "last_mile/feedback_writer.h"

namespace zephyr::last_mile {
namespace {

/// Covers the lateness of timers, the transmission of the parity, and the receiver's processing.
constexpr Duration parity_margin = 22ms;
/// A block also takes the symbols whose parity would be due within this time.
constexpr Duration parity_lookahead = 30ms;
/// Each source packet permits this much parity, which bounds the overhead on a congested path.
constexpr double parity_per_source = 0.4;
constexpr double max_parity_budget = 64;

/// A loss among packets that queued for this long is taken for an overflow.
constexpr Duration min_overflow_delay = 150ms;
constexpr Duration max_reordering_window = 60ms;
/// The window shrinks by this fraction at each feedback.
constexpr int reordering_decay_divisor = 256;
/// The keepalive interval grows to this fraction of the time without feedback.
constexpr int keepalive_backoff_divisor = 8;
/// Without such a standing queue, a tunnel's delay is TCP's slow start or repair, not the link's
/// rate.
constexpr Duration min_tunnel_queue = 100ms;
constexpr Duration probe_duration = 80ms;
/// At the estimated rate.
constexpr Duration max_padding_time = 160ms;
constexpr double repair_ratio_weight = 1.0 / 1000;
/// The message bytes of a full source packet over its size on the network.
constexpr double packet_efficiency = 0.93;

/// Fits `SentPacket::predicted_delay`.
constexpr Duration max_predicted_delay = 1000s;

/// An edge's sessions do not fit its cache. These are about a write of 100 ms.
constexpr size_t prefetched_packet_count = 36;
constexpr size_t prefetched_message_count = 9;

}  // namespace

bool MediaSender::is_useful(const Symbol& symbol, TimePoint arrival_time) const {
  return std::ranges::any_of(queue_.get_messages(symbol.content),
                             [&](const QueuedMessage& message) {
                               return !queue_.is_finished(message, symbol.content.get_lane()) &&
                                      message.content.traits.deadline >= arrival_time;
                             });
}

void MediaSender::prefetch_for_sending() const {
  queue_.prefetch_messages(prefetched_message_count);
  packets_.prefetch_slots(packets_.get_end(), prefetched_packet_count);
  symbols_.prefetch_slots(symbols_.get_end(), prefetched_packet_count);
}

void MediaSender::prefetch_for_feedback() const {
  queue_.prefetch_messages(0);
  controller_.capacity.prefetch_checkpoints();
  packets_.prefetch_slots(packets_.get_begin(), std::min(packets_.size(), prefetched_packet_count));
  symbols_.prefetch_slots(symbols_.get_begin(), std::min(symbols_.size(), prefetched_packet_count));
}

void MediaSender::add_message(OutgoingMessage&& message, TimePoint now) {
  if (message.traits.deadline != never) {
    keepalive_end_time_ = now + keepalive_duration;
    is_overloaded_ = message.traits.is_overloaded;
  }
  queue_.add_message(std::move(message));
}

void MediaSender::probe_rate(double bits_per_second) {
  const double bytes_per_second = bits_per_second / 8 / packet_efficiency;
  if (bytes_per_second > controller_.get_available_bytes_per_second()) {
    add_padding(static_cast<size_t>(bytes_per_second * to_seconds(probe_duration)));
  }
}

void MediaSender::add_padding(size_t byte_count) {
  const double limit = controller_.capacity.get_bytes_per_second() * to_seconds(max_padding_time);
  probe_bytes_ = std::min(probe_bytes_ + byte_count, static_cast<size_t>(limit));
}

void MediaSender::reset_path(bool is_reliable) {
  is_path_reliable_ = is_reliable;

  discard_resolved_state(packets_.get_end());
  controller_.reset_path();
}

bool MediaSender::handle_feedback(const Feedback& feedback, TimePoint now) {
  if (feedback.first_packet_number > packets_.get_end() ||
      feedback.arrival_times.size() > packets_.get_end() - feedback.first_packet_number) {
    return false;
  }
  if (feedback.receiver_time < feedback_time_) {
    return true;
  }
  feedback_time_ = feedback.receiver_time;
  queue_.set_delivered_count(feedback.delivered_message_count);
  record_deliveries(feedback, now);
  detect_losses(feedback);
  discard_resolved_state(feedback.first_packet_number);
  controller_.capacity.evaluate_loss(controller_.delays.get_smoothed_round_trip(), now);
  unanswered_time_ =
      !packets_.empty() && packets_.back().state == PacketState::unreported ? now : never;
  return true;
}

void MediaSender::record_deliveries(const Feedback& feedback, TimePoint now) {
  const uint64_t end = feedback.first_packet_number + feedback.arrival_times.size();
  const auto is_new_arrival = [&](uint64_t number, TimePoint send_time, TimePoint arrival_time) {
    return feedback.arrival_times[number - feedback.first_packet_number] == arrival_time &&
           packets_[number].send_time == send_time &&
           packets_[number].state != PacketState::received;
  };
  uint64_t next = std::max(feedback.first_packet_number, packets_.get_begin());
  while (next < end) {
    const uint64_t first = next++;
    const TimePoint arrival_time = feedback.arrival_times[first - feedback.first_packet_number];
    const TimePoint send_time = packets_[first].send_time;
    if (arrival_time == never || packets_[first].state == PacketState::received) {
      continue;
    }
    // The first packet is a sample of its own, so that the others show the rate of their burst.
    const Duration delay = record_arrival(first, next, arrival_time, now);
    while (next < end && is_new_arrival(next, send_time, arrival_time)) {
      ++next;
    }
    if (next > first + 1) {
      record_arrival(first + 1, next, arrival_time, now);
    }
    if (next == end) {
      DelayModel& delays = controller_.delays;
      const Duration hold_time = feedback.receiver_time - arrival_time;
      delays.record_round_trip(std::max(now - send_time - hold_time, Duration::zero()), now);
      delays.set_drain_time(send_time + delay);
      for (uint64_t later = end; later < packets_.get_end(); ++later) {
        delays.add_packet(packets_[later].send_time,
                          controller_.capacity.get_transmission_time(packets_[later].size));
      }
    }
  }
}

Duration MediaSender::record_arrival(uint64_t first_number, uint64_t end_number,
                                     TimePoint arrival_time, TimePoint now) {
  const size_t count = end_number - first_number;
  size_t size = 0;
  for (uint64_t number = first_number; number < end_number; ++number) {
    size += packets_[number].size;
    resolve_packet(number, PacketState::received);
  }
  DelayModel& delays = controller_.delays;
  const SentPacket& middle = packets_[first_number + count / 2];
  const Duration delay =
      delays.record_delivery(arrival_time - middle.send_time, middle.predicted_delay, now, count);
  const bool is_transient = is_path_reliable_ && delays.get_standing_delay() < min_tunnel_queue;
  controller_.capacity.record_delivery(
      {middle.send_time, arrival_time, delay, size, is_transient, count}, delays, now);
  controller_.losses.record_delivery(count);
  return delay;
}

void MediaSender::detect_losses(const Feedback& feedback) {
  reordering_window_ -= reordering_window_ / reordering_decay_divisor;
  // The earliest arrival among the later packets, and the transit time of that packet.
  TimePoint later_arrival_time = never;
  Duration later_transit_time{};
  absl::InlinedVector<uint64_t, 16> lost_numbers;
  const uint64_t begin = std::max(feedback.first_packet_number, packets_.get_begin());
  for (uint64_t number = feedback.first_packet_number + feedback.arrival_times.size();
       number-- > begin;) {
    const TimePoint arrival_time = feedback.arrival_times[number - feedback.first_packet_number];
    SentPacket& packet = packets_[number];
    const Duration excess_time =
        std::min(arrival_time, feedback.receiver_time) - packet.send_time - later_transit_time;
    if (arrival_time != never && arrival_time <= later_arrival_time) {
      later_arrival_time = arrival_time;
      later_transit_time = arrival_time - packet.send_time;
    } else if (arrival_time != never) {
      reordering_window_ = std::clamp(excess_time, reordering_window_, max_reordering_window);
    } else if (packet.state <= PacketState::missing && later_arrival_time != never) {
      packet.state = PacketState::missing;
      if (excess_time >= reordering_window_) {
        lost_numbers.push_back(number);
      }
    }
  }
  for (size_t index = lost_numbers.size(); index-- > 0;) {
    resolve_packet(lost_numbers[index], PacketState::lost);
  }
}

void MediaSender::resolve_packet(uint64_t number, PacketState state) {
  SentPacket& packet = packets_[number];
  const PacketState previous_state = std::exchange(packet.state, state);
  if (previous_state <= PacketState::missing) {
    controller_.remove_from_flight(packet.size);
  }
  if (previous_state == PacketState::missing && state == PacketState::lost) {
    // Parity cannot help against an overflowing queue, and would only fill it further.
    if (controller_.delays.get_latest_delay() - controller_.delays.get_standing_delay() <
        min_overflow_delay) {
      controller_.losses.record_loss(number);
    }
    controller_.capacity.record_loss();
    ++counters_.lost_packets;
  }
  // Parity has succeeded if the messages are delivered; `select_lane` checks that.
  for (uint32_t offset = 0; offset < packet.symbol_count; ++offset) {
    const uint32_t id = packet.first_symbol_id + offset;
    Symbol* symbol = find_symbol(id);
    if (symbol == nullptr || symbol->state == SymbolState::done) {
      continue;
    }
    if (packet.type == PacketType::source && state == PacketState::received) {
      symbol->state = SymbolState::done;
    } else if (symbol->last_packet_number == static_cast<uint32_t>(number) &&
               symbol->state != SymbolState::lost) {
      symbol->state = SymbolState::lost;
      lost_symbol_ids_.push_back(id);
    }
  }
}

void MediaSender::discard_resolved_state(uint64_t first_reported_number) {
  for (; packets_.get_begin() < first_reported_number; packets_.pop_front()) {
    if (packets_.front().state <= PacketState::missing) {
      resolve_packet(packets_.get_begin(), PacketState::lost);
    }
  }
  // Later feedback repeats these, and has nothing to add.
  while (!packets_.empty() && packets_.front().state == PacketState::received) {
    packets_.pop_front();
  }
  for (; !symbols_.empty() && symbols_.front().state == SymbolState::done; symbols_.pop_front()) {
    queue_.release_symbol(symbols_.front().content);
  }
  queue_.discard_finished_messages();
}

TimePoint MediaSender::send_packets(PacketSink send_packet, TimePoint now) {
  queue_.drop_expired_messages(controller_.estimate_earliest_arrival(0, now));
  TimePoint wakeup_time = never;
  TimePoint parity_time = send_due_parity(send_packet, now);
  const uint64_t first_number = packets_.get_end();
  for (std::optional<Lane> lane = select_lane(now); lane && controller_.has_window(*lane);
       lane = select_lane(now)) {
    if (!controller_.has_pacing_budget(now)) {
      wakeup_time = controller_.get_pacing_time();
      break;
    }
    send_next_packets(*lane, send_packet, now);
  }
  if (packets_.get_end() != first_number) {
    parity_time = send_due_parity(send_packet, now);
  }
  if (get_keepalive_time(now) <= now) {
    send_padding(0, send_packet, now);
    record_sends(packets_.get_end() - 1, now);
  }
  const TimePoint keepalive_time = get_keepalive_time(now);
  // Nothing would follow a lost keepalive to obtain its answer.
  unanswered_time_ = keepalive_time == never ? never : unanswered_time_;
  return std::min({wakeup_time, parity_time, keepalive_time});
}

std::optional<Lane> MediaSender::select_lane(TimePoint now) {
  for (; !lost_symbol_ids_.empty(); lost_symbol_ids_.pop_front()) {
    Symbol* symbol = find_symbol(lost_symbol_ids_.front());
    if (symbol != nullptr && symbol->state == SymbolState::lost) {
      if (is_useful(*symbol, controller_.estimate_earliest_arrival(0, now))) {
        return Lane::live;
      }
      symbol->state = is_useful(*symbol, TimePoint::min()) ? SymbolState::late : SymbolState::done;
      has_late_symbols_ = has_late_symbols_ || symbol->state == SymbolState::late;
    }
  }
  if (has_late_symbols_) {
    drop_late_messages();
  }
  if (QueuedMessage* message = queue_.find_next_message(Lane::live)) {
    const size_t unsent_bytes = message->size - queue_.get_next_offset(Lane::live);
    if (message->content.traits.deadline <
        controller_.estimate_earliest_arrival(unsent_bytes, now)) {
      queue_.drop_message(message->index);
    } else if (controller_.has_window(Lane::live) && controller_.has_pacing_budget(now)) {
      MessageTraits& traits = message->content.traits;
      traits.deadline += std::exchange(traits.repair_allowance, {});
    }
    return Lane::live;
  }
  if (probe_bytes_ > 0) {
    return Lane::live;
  }
  return queue_.find_next_message(Lane::bulk) != nullptr ? std::optional(Lane::bulk) : std::nullopt;
}

void MediaSender::drop_late_messages() {
  // A message's delivery shows only after all its symbols and those of earlier messages.
  TimePoint undecided_deadline = never;
  for (uint64_t id = symbols_.get_begin(); id < symbols_.get_end(); ++id) {
    const Symbol& symbol = symbols_[id];
    if (symbol.state <= SymbolState::lost) {
      undecided_deadline = std::min(undecided_deadline, symbol.deadline);
    }
  }
  has_late_symbols_ = false;
  for (uint64_t id = symbols_.get_begin(); id < symbols_.get_end(); ++id) {
    Symbol& symbol = symbols_[id];
    if (symbol.state == SymbolState::late && is_useful(symbol, undecided_deadline)) {
      has_late_symbols_ = true;
    } else if (symbol.state == SymbolState::late) {
      symbol.state = SymbolState::done;
      for (const QueuedMessage& message : queue_.get_messages(symbol.content)) {
        queue_.drop_message(message.index);
      }
    }
  }
}

void MediaSender::send_next_packets(Lane lane, PacketSink send_packet, TimePoint now) {
  const uint64_t first_number = packets_.get_end();
  const bool is_retransmission = !lost_symbol_ids_.empty();
  if (is_retransmission) {
    send_retransmission(lost_symbol_ids_.front(), send_packet, now);
    lost_symbol_ids_.pop_front();
  } else if (queue_.find_next_message(lane) != nullptr) {
    send_new_symbols(lane, send_packet, now);
  } else {
    send_padding(max_symbol_bytes, send_packet, now);
    probe_bytes_ -= std::min(probe_bytes_, max_symbol_bytes);
  }
  record_sends(first_number, now);
  repair_ratio_.add_sample(
      is_retransmission ? 1 : 0,
      repair_ratio_weight * static_cast<double>(packets_.get_end() - first_number));
}

void MediaSender::send_new_symbols(Lane lane, PacketSink send_packet, TimePoint now) {
  const QueuedMessage* const message = queue_.find_next_message(lane);
  const size_t budget = controller_.compute_send_budget(lane, now);
  size_t byte_count = 0;
  do {
    const auto id = static_cast<uint32_t>(symbols_.get_end());
    PacketWriter writer;
    write_source_header(writer, id);
    Symbol& symbol = symbols_.append_slot();
    queue_.cut_symbol(lane, symbol.content, writer);
    mark_in_flight(symbol);
    transmit_packet(writer, PacketType::source, id, 1, send_packet, now);
    byte_count += packets_.back().size;
  } while (queue_.find_next_message(lane) == message && byte_count < budget);
}

void MediaSender::send_retransmission(uint32_t symbol_id, PacketSink send_packet, TimePoint now) {
  PacketWriter writer;
  write_source_header(writer, symbol_id);
  queue_.write_symbol(symbols_[symbol_id].content, writer);
  mark_in_flight(symbols_[symbol_id]);
  transmit_packet(writer, PacketType::source, symbol_id, 1, send_packet, now);
  ++counters_.retransmitted_packets;
}

void MediaSender::write_source_header(PacketWriter& writer, uint32_t symbol_id) const {
  write_data_header(writer, PacketType::source, uses_long_interval_, packets_.get_end(), symbol_id);
}

inline void MediaSender::mark_in_flight(Symbol& symbol) {
  symbol.state = SymbolState::in_flight;
  symbol.last_packet_number = static_cast<uint32_t>(packets_.get_end());
  symbol.deadline = never;
  for (const QueuedMessage& message : queue_.get_messages(symbol.content)) {
    if (!queue_.is_finished(message, symbol.content.get_lane())) {
      symbol.deadline = std::min(symbol.deadline, message.content.traits.deadline);
    }
  }
  parity_budget_ = std::min(parity_budget_ + parity_per_source, max_parity_budget);
}

void MediaSender::send_padding(size_t byte_count, PacketSink send_packet, TimePoint now) {
  PacketWriter writer;
  write_data_packet(writer, {.number = static_cast<uint32_t>(packets_.get_end())});
  writer.write_zeros(byte_count);
  transmit_packet(writer, PacketType::padding, 0, 0, send_packet, now);
}

inline void MediaSender::transmit_packet(const PacketWriter& writer, PacketType type,
                                         uint32_t first_symbol_id, uint8_t symbol_count,
                                         PacketSink send_packet, TimePoint now) {
  // A copy of a temporary would stall on the stores of its fields.
  SentPacket& packet = packets_.append_slot();
  packet.send_time = now;
  packet.first_symbol_id = first_symbol_id;
  packet.symbol_count = symbol_count;
  packet.state = PacketState::unreported;
  packet.size =
      static_cast<uint16_t>(writer.get_size() + CongestionController::packet_overhead_bytes);
  packet.type = type;
  send_packet(writer.get_span());
}

void MediaSender::record_sends(uint64_t first_number, TimePoint now) {
  const Duration queue_delay = controller_.delays.get_queue_delay(now);
  size_t byte_count = 0;
  for (uint64_t number = first_number; number < packets_.get_end(); ++number) {
    byte_count += packets_[number].size;
    packets_[number].predicted_delay = std::min<Duration>(
        queue_delay + controller_.capacity.get_transmission_time(byte_count), max_predicted_delay);
  }
  const PacketType type = packets_.back().type;
  controller_.record_send(byte_count, now, type == PacketType::padding);
  last_send_time_ = now;
  is_long_interval_announced_ = uses_long_interval_ && type == PacketType::source;
  unanswered_time_ = std::min(unanswered_time_, now);
  counters_.sent_packets += packets_.get_end() - first_number;
}

TimePoint MediaSender::send_due_parity(PacketSink send_packet, TimePoint now) {
  if (is_path_reliable_) {
    return never;
  }
  // The frame in transmission gets its parity after its last symbol.
  const QueuedMessage* next = queue_.find_next_message(Lane::live);
  const TimePoint excluded_deadline = next != nullptr && queue_.get_next_offset(Lane::live) > 0
                                          ? next->content.traits.deadline
                                          : never;
  const auto is_uncovered = [&](const Symbol& symbol) {
    return symbol.state == SymbolState::in_flight && symbol.content.get_lane() == Lane::live &&
           (symbol.deadline != excluded_deadline || symbol.deadline == never);
  };
  TimePoint deadline = never;
  for (uint64_t id = symbols_.get_begin(); id < symbols_.get_end(); ++id) {
    const Symbol& symbol = symbols_[id];
    if (is_uncovered(symbol)) {
      deadline = std::min(deadline, symbol.deadline);
    }
  }
  if (deadline == never) {
    return never;
  }
  const DelayModel& delays = controller_.delays;
  const Duration min_lead_time = delays.get_min_round_trip() / 2 + parity_margin;
  const Duration lead_time = min_lead_time + delays.get_residual_jitter(now);
  const TimePoint idle_due_time =
      deadline - min_lead_time - delays.get_jitter_bound() - delays.get_standing_delay();
  if (now + delays.get_queue_delay(now) + lead_time < deadline && now < idle_due_time) {
    return idle_due_time;
  }
  // A symbol delays all later ones, so it has the earliest of their deadlines.
  const Duration feedback_delay = delays.get_smoothed_round_trip() + FeedbackWriter::max_delay;
  const TimePoint due_time = now + delays.get_queue_delay(now) + parity_lookahead;
  std::vector<uint64_t> ids;
  deadline = never;
  for (uint64_t id = symbols_.get_end(); id-- > symbols_.get_begin();) {
    const Symbol& symbol = symbols_[id];
    if (is_uncovered(symbol)) {
      deadline = std::min(deadline, symbol.deadline);
      if (deadline - lead_time <=
          std::max(packets_[symbol.last_packet_number].send_time + feedback_delay, due_time)) {
        ids.push_back(id);
      }
    }
  }
  std::ranges::reverse(ids);
  for (auto first = ids.begin(); first != ids.end();) {
    const auto last = std::lower_bound(first, ids.end(), *first + max_block_span);
    send_parity_block({first, last}, send_packet, now);
    first = last;
  }
  return send_due_parity(send_packet, now);
}

void MediaSender::send_parity_block(std::span<const uint64_t> symbol_ids, PacketSink send_packet,
                                    TimePoint now) {
  const TimePoint arrival_time = controller_.estimate_earliest_arrival(0, now);
  absl::InlinedVector<uint64_t, max_block_span> ids;
  for (const uint64_t id : symbol_ids) {
    Symbol& symbol = symbols_[id];
    symbol.state = SymbolState::covered_by_parity;
    if (is_useful(symbol, arrival_time)) {
      ids.push_back(id);
    }
  }
  const size_t count =
      ids.empty() ? 0
                  : std::min(controller_.losses.compute_parity_count(ids.size(), is_overloaded_),
                             static_cast<size_t>(parity_budget_));
  if (count == 0) {
    return;
  }
  parity_budget_ -= static_cast<double>(count);
  DataPacket packet{.type = PacketType::parity, .symbol_id = static_cast<uint32_t>(ids.front())};
  std::vector<std::array<uint8_t, max_symbol_bytes>> parity(count);
  size_t symbol_size = 0;
  for (const uint64_t id : ids) {
    Symbol& symbol = symbols_[id];
    symbol.last_packet_number = static_cast<uint32_t>(packets_.get_end() + count - 1);
    packet.mask.set(id - ids.front());
    PacketWriter source;
    queue_.write_symbol(symbol.content, source);
    symbol_size = std::max(symbol_size, source.get_size());
    for (size_t index = 0; index < count; ++index) {
      add_parity_term(parity[index], index, source.get_span(), id - ids.front());
    }
  }
  for (size_t index = 0; index < count; ++index) {
    packet.number = packets_.get_end();
    packet.parity_index = index;
    packet.symbol = ByteSpan(parity[index]).first(symbol_size);
    PacketWriter writer;
    write_data_packet(writer, packet);
    transmit_packet(writer, PacketType::parity, packet.symbol_id,
                    static_cast<uint8_t>(index + 1 == count ? max_block_span : 0), send_packet,
                    now);
    repair_ratio_.add_sample(1, repair_ratio_weight);
  }
  record_sends(packets_.get_end() - count, now);
  counters_.parity_packets += count;
}

TimePoint MediaSender::get_keepalive_time(TimePoint now) const {
  if (symbols_.empty() && now >= keepalive_end_time_ && controller_.has_window(Lane::bulk)) {
    return never;
  }
  // Its feedback also reveals the loss of the packets before it.
  const Duration silence = last_send_time_ - std::min(unanswered_time_, last_send_time_);
  return last_send_time_ +
         std::max(is_long_interval_announced_ ? long_keepalive_interval : keepalive_interval,
                  silence / keepalive_backoff_divisor);
}

PathEstimate MediaSender::estimate_path(TimePoint now) const {
  const double bytes_per_second = controller_.get_available_bytes_per_second() * packet_efficiency *
                                  (1 - repair_ratio_.get_mean());
  const DelayModel& delays = controller_.delays;
  return {.bits_per_second = bytes_per_second * 8,
          .is_rate_limited = controller_.capacity.is_measured(now),
          .queue_delay = delays.get_queue_delay(now) +
                         from_seconds(static_cast<double>(queue_.get_unsent_bytes(Lane::live)) /
                                      bytes_per_second),
          .round_trip_time = delays.get_min_round_trip(),
          .loss_ratio = controller_.losses.get_loss_ratio()};
}

MediaSender::Symbol* MediaSender::find_symbol(uint32_t id) {
  return id - static_cast<uint32_t>(symbols_.get_begin()) < symbols_.size() ? &symbols_[id]
                                                                            : nullptr;
}

}  // namespace zephyr::last_mile
