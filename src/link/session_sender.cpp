#include "link/session_sender.h"

#include <boost/endian/conversion.hpp>

namespace zephyr {
namespace {

/// With less slack than this beyond one round trip, local repair would be too late for a symbol.
constexpr Duration second_path_margin = 70ms;
/// A retransmission that reaches a failed node stalls viewers for two round trips and 120 ms.
constexpr Duration long_round_trip_time = 120ms;
/// A second path carries a whole packet of about six datagrams for each short burst. Up to this
/// many bursts per datagram, that adds at most 3% of traffic.
constexpr double max_second_path_burst_ratio = 0.005;

/// An overload can start above the first backlog of media, and ends below the second.
constexpr Duration min_overload_backlog = 40ms;
constexpr Duration drained_backlog = 10ms;
/// The order of due times has failed once it leaves a packet less slack than this.
constexpr Duration min_ordered_slack = 30ms;
constexpr Duration shedding_interval = 20ms;
/// Starved media is shed with this much slack, so that its watermark precedes its expiry at the
/// egress nodes.
constexpr Duration shedding_slack = 50ms;

/// The room for a report beside a symbol. Reports must arrive at any path MTU.
size_t get_report_capacity(size_t symbol_size) {
  constexpr size_t capacity = get_symbol_capacity(base_datagram_bytes);
  return std::min(capacity - std::min(symbol_size, capacity), max_embedded_report_bytes);
}

void write_block_header(const BlockHeader& header, uint8_t* output) {
  boost::endian::store_big_u24(output, header.block_id);
  output[3] = header.index;
  output[4] = header.source_count;
}

}  // namespace

SessionSender::SessionSender(const Dependencies& dependencies, KeySchedule keys, TimePoint now)
    : dependencies_(dependencies),
      keys_(std::move(keys)),
      pacer_(now),
      storage_throttle_(now),
      policy_(dependencies.config, now) {}

template <typename Function>
void SessionSender::send_datagram(DatagramType type, size_t plaintext_size, TimePoint now,
                                  Function write_plaintext) {
  const uint64_t sequence = history_.get_next_sequence();
  const size_t wire_size = get_wire_size(plaintext_size);
  const MutableByteSpan datagram = dependencies_.sink.allocate_datagram(
      dependencies_.identity.neighbor, wire_size - ip_udp_header_bytes);
  write_datagram_header({type, dependencies_.identity.local_node, static_cast<uint32_t>(sequence),
                         dependencies_.identity.lane},
                        datagram);
  write_plaintext(&datagram[datagram_header_bytes], history_.add_datagram(wire_size, now));
  keys_.get_cipher(sequence).seal_datagram(sequence, datagram, datagram_header_bytes);
  pacer_.consume_tokens(wire_size);
  dependencies_.counters.sent_bytes += wire_size;
}

void SessionSender::send_report(ByteSpan report, bool requests_report, TimePoint now) {
  dependencies_.counters.report_bytes += get_wire_size(report.size());
  send_datagram(DatagramType::report, report.size(), now, [&](uint8_t* output, SentDatagram& sent) {
    std::copy_n(report.data(), report.size(), output);
    sent.requests_report = requests_report;
  });
}

void SessionSender::send_mtu_probe(TimePoint now) {
  history_.get_path_mtu().record_probe(now);
  dependencies_.counters.report_bytes += get_wire_size(max_plaintext_bytes);
  // Parity of block 0, which does not exist.
  send_datagram(DatagramType::parity, max_plaintext_bytes, now,
                [](uint8_t* output, SentDatagram& sent) {
                  std::fill_n(output, max_plaintext_bytes, 0);
                  sent.requests_report = false;
                  sent.is_mtu_probe = true;
                });
}

void SessionSender::send_padding(CapacityProbe& probe, TimePoint now) {
  const size_t plaintext_size =
      block_header_bytes + get_symbol_capacity(history_.get_path_mtu().get_datagram_bytes());
  const size_t wire_size = get_wire_size(plaintext_size);
  const auto send_padding_datagram = [&] {
    // Parity of block 0, like an MTU probe.
    send_datagram(DatagramType::parity, plaintext_size, now,
                  [&](uint8_t* output, SentDatagram&) { std::fill_n(output, plaintext_size, 0); });
    // Padding must exceed the pacing rate, and must not delay the packets within it.
    pacer_.refund_tokens(wire_size);
    dependencies_.counters.padding_bytes += wire_size;
  };
  while (probe.can_send()) {
    const uint64_t initial_bytes = dependencies_.counters.sent_bytes;
    if (dependencies_.queue.get_queued_bytes(TrafficClass::media) > 0 &&
        send_next_symbol([](size_t /*max_bytes*/) { return ByteSpan(); }, now)) {
      pacer_.refund_tokens(dependencies_.counters.sent_bytes - initial_bytes);
    } else {
      send_padding_datagram();
    }
    probe.record_padding(dependencies_.counters.sent_bytes - initial_bytes);
  }
  if (const size_t due_bytes = probe.get_train().get_due_bytes(); due_bytes > 0) {
    size_t sent_bytes = 0;
    for (; sent_bytes < due_bytes; sent_bytes += wire_size) {
      send_padding_datagram();
    }
    probe.get_train().record_train(sent_bytes, history_.get_next_sequence(), now);
    // A report dates only the newest datagram, which must be the train's last.
    pacer_.pause_sending(probe.get_train().get_duration());
  }
}

void SessionSender::send_symbols(const ChannelMeasurements& measurements,
                                 LinkConditionSample condition, ReportSource write_report,
                                 TimePoint now) {
  dependencies_.queue.set_symbol_capacity(
      get_symbol_capacity(history_.get_path_mtu().get_datagram_bytes()), now);
  pacer_.refill_tokens(measurements.capacity_bps, now);
  policy_.update_conditions(measurements, history_.get_loss_estimator(), condition, now);
  update_overload(measurements, now);
  update_storage_throttle(measurements.capacity_bps, now);
  while (pacer_.can_send() && send_next_symbol(write_report, now)) {
  }
  if (dependencies_.queue.is_overloaded() && now >= next_shedding_time_) {
    next_shedding_time_ = now + shedding_interval;
    dependencies_.queue.shed_starved_media(now + dependencies_.delay.get_delay() + shedding_slack,
                                           history_.get_lost_symbols(TrafficClass::media));
  }
}

void SessionSender::update_storage_throttle(double capacity_bps, TimePoint now) {
  const ChannelIdentity& identity = dependencies_.identity;
  // Between sites, the excess alone may be a longer route, or a full link, which routing handles.
  const bool is_host_suspected =
      has_host_queue_ || identity.neighbor.site == identity.local_node.site;
  storage_throttle_.update_rate(is_host_suspected && dependencies_.delay.get_excess_delay() >
                                                         StorageThrottle::max_excess_delay,
                                capacity_bps, now);
}

bool SessionSender::has_sendable_packet() const {
  const PacketQueue& queue = dependencies_.queue;
  return storage_throttle_.can_send() ? !queue.is_empty()
                                      : queue.get_queued_bytes(TrafficClass::control) > 0 ||
                                            queue.get_queued_bytes(TrafficClass::media) > 0;
}

bool SessionSender::has_sendable_retransmission() const {
  return is_retransmitting_ &&
         (history_.has_lost_symbols(TrafficClass::control) ||
          history_.has_lost_symbols(TrafficClass::media) ||
          (history_.has_lost_symbols(TrafficClass::storage) && storage_throttle_.can_send()));
}

void SessionSender::update_overload(const ChannelMeasurements& measurements, TimePoint now) {
  PacketQueue& queue = dependencies_.queue;
  std::deque<Symbol>& lost_symbols = history_.get_lost_symbols(TrafficClass::media);
  const Duration backlog =
      measurements.queue_delay +
      from_seconds(8.0 * max_datagram_bytes * static_cast<double>(lost_symbols.size()) /
                   measurements.capacity_bps);
  // The excess of a reroute ends when the sources hear of it, and until then the order of due times
  // loses the least. That of a degraded link lasts.
  if (backlog > min_overload_backlog && measurements.offered_bps > measurements.capacity_bps &&
      (measurements.is_degraded ||
       queue.has_urgent_original(now + dependencies_.delay.get_delay() + min_ordered_slack))) {
    queue.set_overloaded(true);
  } else if (backlog < drained_backlog ||
             (!measurements.is_degraded && measurements.offered_bps < measurements.capacity_bps)) {
    // The order of due times drains the backlog, of which the order of priorities would shed most.
    queue.set_overloaded(false);
  }
  if (queue.is_overloaded() &&
      !std::ranges::is_sorted(lost_symbols, std::greater(), &Symbol::shed_priority)) {
    std::ranges::stable_sort(lost_symbols, std::greater(), &Symbol::shed_priority);
  }
}

bool SessionSender::send_next_symbol(ReportSource write_report, TimePoint now) {
  PacketQueue& queue = dependencies_.queue;
  if (retransmit_next_symbol(TrafficClass::control, now)) {
    return true;
  }
  if (queue.get_queued_bytes(TrafficClass::control) == 0 &&
      (retransmit_next_symbol(TrafficClass::media, now) || send_next_parity(now) ||
       (queue.get_queued_bytes(TrafficClass::media) == 0 && storage_throttle_.can_send() &&
        retransmit_next_symbol(TrafficClass::storage, now)))) {
    return true;
  }
  if (!has_sendable_packet()) {
    return false;
  }
  if (auto symbol = queue.pop_symbol(now + dependencies_.delay.get_minimum_delay())) {
    const ByteSpan report = write_report(get_report_capacity(symbol->size));
    send_data(std::move(*symbol), report, now);
    last_data_time_ = now;
  }
  return true;
}

bool SessionSender::send_next_parity(TimePoint now) {
  std::optional<ParitySymbol> parity = encoder_.pop_parity(history_.get_next_sequence(), now);
  if (!parity) {
    return false;
  }
  if (now > parity->expiry_time) {
    history_.record_unsent_parity(*parity->outcome);
    return true;
  }
  const size_t plaintext_size = block_header_bytes + parity->bytes.size();
  dependencies_.counters.parity_bytes += get_wire_size(plaintext_size);
  send_datagram(
      DatagramType::parity, plaintext_size, now, [&](uint8_t* output, SentDatagram& sent) {
        write_block_header(parity->header, output);
        std::copy_n(parity->bytes.data(), parity->bytes.size(), output + block_header_bytes);
        sent.block = std::move(parity->outcome);
      });
  return true;
}

bool SessionSender::retransmit_next_symbol(TrafficClass traffic_class, TimePoint now) {
  std::deque<Symbol>& symbols = history_.get_lost_symbols(traffic_class);
  if (symbols.empty() || !is_retransmitting_ ||
      (traffic_class == TrafficClass::media &&
       symbols.front().shed_priority < dependencies_.queue.get_next_shed_priority())) {
    return false;
  }
  Symbol symbol = std::move(symbols.front());
  symbols.pop_front();
  // A retransmission that the link's queue would make late only displaces the originals of others.
  const Duration delay = dependencies_.queue.is_overloaded()
                             ? dependencies_.delay.get_delay()
                             : dependencies_.delay.get_minimum_delay();
  if (symbol.deadline < now + delay ||
      (dependencies_.config.recovery_mode == RecoveryMode::fec && symbol.has_only_media())) {
    ++dependencies_.counters.expired_symbols;
    return true;
  }
  if (symbol.size > dependencies_.queue.get_symbol_capacity()) {
    dependencies_.queue.requeue_packets(symbol, now);
    return true;
  }
  symbol.loss_count += symbol.loss_count < UINT8_MAX ? 1 : 0;
  dependencies_.queue.renew_retention(symbol, now);
  if (needs_second_path(symbol, now)) {
    dependencies_.queue.request_second_path(symbol);
  }
  dependencies_.counters.retransmitted_bytes += get_wire_size(block_header_bytes + symbol.size);
  send_data(std::move(symbol), {}, now);
  return true;
}

Duration SessionSender::get_slack(TimePoint time, TimePoint now) const {
  return time - (now + dependencies_.delay.get_delay() + 2 * dependencies_.delay.get_jitter());
}

bool SessionSender::needs_second_path(const Symbol& symbol, TimePoint now) const {
  const LossModel loss = history_.get_loss_estimator().get_estimate();
  const bool is_loss_rare = loss.loss_ratio < max_second_path_burst_ratio * loss.burst_length;
  const Duration round_trip_time = dependencies_.delay.get_round_trip_time();
  if (symbol.due_time == never || (!symbol.is_burst_loss && !is_loss_rare)) {
    return false;
  }
  return get_slack(symbol.due_time, now) < round_trip_time + second_path_margin ||
         (is_loss_rare && round_trip_time > long_round_trip_time);
}

std::optional<ProtectionRequest> SessionSender::request_protection(const Symbol& symbol,
                                                                   TimePoint now) {
  if (symbol.path_coding != PathCoding::none ||
      symbol.due_time < now + dependencies_.delay.get_minimum_delay()) {
    return std::nullopt;
  }
  return policy_.request_protection(symbol, get_slack(symbol.due_time, now));
}

void SessionSender::send_data(Symbol symbol, ByteSpan report, TimePoint now) {
  storage_throttle_.record_bytes(symbol.traffic_class == TrafficClass::storage ? symbol.size : 0);
  const std::optional<ProtectionRequest> request = request_protection(symbol, now);
  const uint64_t sequence = history_.get_next_sequence();
  dependencies_.counters.report_bytes += report.size();
  send_datagram(DatagramType::data, block_header_bytes + symbol.size + report.size(), now,
                [&](uint8_t* output, SentDatagram& sent) {
                  const MutableByteSpan bytes(output + block_header_bytes, symbol.size);
                  symbol.write_bytes(bytes.data());
                  ParityEncoder::Placement placement;
                  if (request) {
                    encoder_.set_source_capacity(symbol.capacity, sequence + 1, now);
                    placement = encoder_.add_source(*request, bytes, sequence, now);
                  }
                  write_block_header(placement.header, output);
                  output[embedded_report_size_offset] = static_cast<uint8_t>(report.size());
                  std::ranges::copy(report, bytes.data() + bytes.size());
                  sent.block = std::move(placement.outcome);
                  if (symbol.path_coding != PathCoding::parity) {
                    sent.symbol = std::move(symbol);
                  }
                });
}

TimePoint SessionSender::get_next_wakeup() const {
  if (has_sendable_packet() || has_sendable_retransmission()) {
    return pacer_.get_next_send_time();
  }
  const TimePoint storage_time =
      storage_throttle_.can_send() ? never : storage_throttle_.get_next_send_time();
  return std::max(pacer_.get_next_send_time(), std::min(storage_time, encoder_.get_next_wakeup()));
}

}  // namespace zephyr
