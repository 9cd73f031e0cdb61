#pragma once

#include <absl/container/node_hash_map.h>

#include "forwarding/packet_forwarder.h"
#include "forwarding/sliding_window_code.h"

namespace zephyr {

/// The end of the codes across paths that hash to one shard. Forwards each source packet once,
/// when it arrives or when parity recovers it. It keeps a symbol only until its deadline.
class PathDecoder {
 public:
  /// The references must outlive the decoder.
  PathDecoder(const ForwardingContext& context, PacketForwarder& forwarder)
      : context_(context), forwarder_(forwarder) {}

  void handle_source(const CodedSource& source, TimePoint now);
  void handle_parity(const Packet& packet, TimePoint now);

  void advance_time(TimePoint now);
  [[nodiscard]] TimePoint get_next_wakeup() const { return next_expiry_time_; }
  void collect_metrics(MetricsSink& sink) const;

 private:
  /// Returns when the symbol of a packet with `deadline` is released.
  TimePoint schedule_expiry(TimePoint deadline, TimePoint now);
  /// `deadline` is the local time of `deadline_stamp`.
  void forward_recovered_packets(uint32_t deadline_stamp, TimePoint deadline, TimePoint now);

  const ForwardingContext& context_;
  PacketForwarder& forwarder_;
  /// By code id.
  absl::node_hash_map<uint64_t, SlidingWindowDecoder> codes_;
  TimePoint next_expiry_time_ = never;
  /// Reused for each packet.
  Bytes head_;
  std::vector<Bytes> recovered_symbols_;

  uint64_t recovered_count_ = 0;
  uint64_t malformed_count_ = 0;
};

}  // namespace zephyr
