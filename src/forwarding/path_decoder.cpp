#include "forwarding/path_decoder.h"

namespace zephyr {
namespace {

constexpr Duration expiry_interval = 20ms;

}  // namespace

void PathDecoder::handle_source(const CodedSource& source, TimePoint now) {
  const Packet& packet = source.packet;
  build_source_head(source.tag.deadline_stamp, source.route, head_);
  if (codes_[source.tag.code_id].add_source(source.tag.sequence, head_, packet.body.get_span(),
                                            schedule_expiry(packet.deadline, now),
                                            recovered_symbols_)) {
    forwarder_.forward_route(source.route, {}, packet, context_.local_node, now);
    forward_recovered_packets(source.tag.deadline_stamp, packet.deadline, now);
  }
}

void PathDecoder::handle_parity(const Packet& packet, TimePoint now) {
  const std::optional<ParityBody> parity = parse_parity_body(packet.body);
  if (!parity) {
    ++malformed_count_;
    return;
  }
  codes_[packet.prefix.flow_id].add_parity(parity->window, parity->symbol.get_span(),
                                           schedule_expiry(packet.deadline, now),
                                           recovered_symbols_);
  forward_recovered_packets(parity->deadline_stamp, packet.deadline, now);
}

TimePoint PathDecoder::schedule_expiry(TimePoint deadline, TimePoint now) {
  next_expiry_time_ = std::min(next_expiry_time_, now + expiry_interval);
  return std::min(deadline, now + relay_frame_deadline);
}

void PathDecoder::forward_recovered_packets(uint32_t deadline_stamp, TimePoint deadline,
                                            TimePoint now) {
  for (Bytes& symbol : recovered_symbols_) {
    const std::optional<SourceSymbol> source = parse_source_symbol(SharedBytes(std::move(symbol)));
    const std::optional<Packet> packet =
        source && source->route.front().site == context_.local_node.site
            ? Packet::parse(
                  TrafficClass::media,
                  deadline + compute_stamp_distance(deadline_stamp, source->deadline_stamp),
                  source->body)
            : std::nullopt;
    if (packet) {
      ++recovered_count_;
      forwarder_.forward_route(source->route, {}, *packet, context_.local_node, now);
    } else {
      ++malformed_count_;
    }
  }
  recovered_symbols_.clear();
}

void PathDecoder::advance_time(TimePoint now) {
  if (now < next_expiry_time_) {
    return;
  }
  for (auto& [id, code] : codes_) {
    code.remove_expired_symbols(now);
  }
  absl::erase_if(codes_, [](const auto& entry) { return entry.second.is_empty(); });
  next_expiry_time_ = codes_.empty() ? never : now + expiry_interval;
}

void PathDecoder::collect_metrics(MetricsSink& sink) const {
  sink.add_counter("path_code_recovered_packets_total",
                   "Packets that parity from other paths delivered first.", recovered_count_);
  sink.add_counter("path_code_malformed_packets_total",
                   "Parity packets and recovered packets that could not be parsed.",
                   malformed_count_);
}

}  // namespace zephyr
