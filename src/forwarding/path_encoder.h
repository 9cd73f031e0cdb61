#pragma once

#include <map>

#include "forwarding/interleaved_encoder.h"
#include "forwarding/packet_forwarder.h"

namespace zephyr {

/// The start of one shard's codes across paths. For each decoder it spreads the packets of all
/// streams over the planner's paths and adds parity, as far as those paths have spare capacity.
class PathEncoder {
 public:
  /// No other encoder has had `seed`. The references must outlive the encoder.
  PathEncoder(uint64_t seed, ForwardingContext& context, PacketForwarder& forwarder)
      : seed_(seed), context_(context), forwarder_(forwarder) {}

  void handle_packet(const CodingRequest& request, TimePoint now);

  void advance_time(TimePoint now);
  [[nodiscard]] TimePoint get_next_wakeup() const { return next_wakeup_; }
  void collect_metrics(MetricsSink& sink) const;

 private:
  /// The traffic to one decoder.
  struct Flow {
    Flow(uint64_t first_code_id, TimePoint now) : encoder(first_code_id, now), update_time(now) {}

    InterleavedEncoder encoder;
    PerPath<CodePath> paths;
    PathAllocation allocation;
    /// What coding may still add to each path until the next update.
    PerPath<double> available_bytes;
    TimePoint update_time;
    uint64_t routes_version = 0;
    /// The mean time within which a packet must reach the decoder.
    Duration time_left{};
    double offered_bps = 0;
    /// Since `update_time`. The routed bytes are by the bursty link that their packets would cross.
    size_t packet_count = 0;
    Duration time_left_sum{};
    size_t offered_bytes = 0;
    std::map<DirectedLink, double> routed_bytes;
  };

  Flow& find_or_add_flow(const CodingRequest& request, TimePoint now);
  /// Returns false if the packet is to keep its route.
  bool try_send_source(const CodingRequest& request, Flow& flow, TimePoint now);
  void send_parity(NodeId decoder, const CodePath& path, const InterleavedEncoder::Parity& parity,
                   TimePoint now);
  void update_allocation(SiteId decoder, Flow& flow, TimePoint now);
  [[nodiscard]] PerPath<PathCapacity> compute_capacities(std::span<const CodePath> paths,
                                                         const Flow& flow) const;

  uint64_t seed_;
  ForwardingContext& context_;
  PacketForwarder& forwarder_;
  /// By decoder.
  std::map<NodeId, Flow> flows_;
  TimePoint next_wakeup_ = never;
  /// Reused for each packet.
  Bytes head_;

  uint64_t source_bytes_ = 0;
  uint64_t parity_bytes_ = 0;
  uint64_t uncoded_bytes_ = 0;
};

}  // namespace zephyr
