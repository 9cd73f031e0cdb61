#pragma once

#include "relay/admin/admin_server.h"
#include "relay/admin/segment_list_responder.h"
#include "relay/admin/stream_tracer.h"
#include "relay/core/node_core.h"
#include "relay/peer_resolver.h"
#include "storage/damage_report.h"
#include "storage/spool/spool_directory.h"

namespace zephyr {

/// Answers the admin requests of docs/configuration.md, on the control thread.
class AdminApi {
 public:
  /// The worker index under which this object sends commands to the core.
  static constexpr WorkerIndex worker_index = UINT16_MAX;

  AdminApi(NodeCore& core, const PeerResolver& peer_resolver, const DamageReport& damage_report,
           const SpoolDirectory& spool, std::function<void(MetricsSink&)> collect_metrics)
      : core_(core),
        peer_resolver_(peer_resolver),
        damage_report_(damage_report),
        spool_(spool),
        tracer_(core),
        collect_metrics_(std::move(collect_metrics)) {}

  void handle_request(const AdminRequest& request, const AdminResponder& respond, TimePoint now);
  /// Moves from `event`.
  void handle_segments_listed(SegmentsListed& event) {
    segment_lists_.handle_listing(std::move(event));
  }

  StreamTracer& get_tracer() { return tracer_; }

 private:
  void handle_stream_request(std::string_view path, std::string_view target,
                             const AdminResponder& respond, TimePoint now);

  NodeCore& core_;
  const PeerResolver& peer_resolver_;
  const DamageReport& damage_report_;
  const SpoolDirectory& spool_;
  StreamTracer tracer_;
  std::function<void(MetricsSink&)> collect_metrics_;
  SegmentListResponder segment_lists_{RequestId{uint64_t{worker_index} << 48},
                                      [this](const ListSegments& command, TimePoint now) {
                                        core_.handle_command(worker_index, command, now);
                                      }};
};

}  // namespace zephyr
