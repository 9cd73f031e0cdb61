#pragma once

#include "relay/admin/admin_router.h"
#include "relay/admin/segment_list_responder.h"
#include "relay/admin/stream_tracer.h"
#include "relay/core/node_core.h"
#include "relay/core_task_queue.h"
#include "relay/peer_resolver.h"
#include "storage/damage_report.h"
#include "storage/spool/spool_directory.h"

namespace zephyr {

/// Answers the admin requests that need the core, on the control thread.
class AdminApi {
 public:
  /// The worker index under which this object sends commands to the core.
  static constexpr WorkerIndex worker_index = UINT16_MAX;

  AdminApi(NodeCore& core, CoreTaskQueue& tasks, const PeerResolver& peer_resolver,
           const DamageReport& damage_report, const SpoolDirectory& spool)
      : core_(core),
        tasks_(tasks),
        peer_resolver_(peer_resolver),
        damage_report_(damage_report),
        spool_(spool),
        tracer_(core) {}

  using CoreHandler = std::function<void(const AdminRequest&, const AdminResponder&, TimePoint)>;

  /// This object outlives the requests of `router`.
  void set_handlers(AdminRouter& router);
  /// Returns a handler, for any thread, that runs `handler` on the control thread.
  [[nodiscard]] AdminHandler create_core_handler(CoreHandler handler) const;

  /// Moves from `event`.
  void handle_segments_listed(SegmentsListed& event) {
    segment_lists_.handle_listing(std::move(event));
  }

  StreamTracer& get_tracer() { return tracer_; }

 private:
  [[nodiscard]] nlohmann::json describe_node() const;

  NodeCore& core_;
  CoreTaskQueue& tasks_;
  const PeerResolver& peer_resolver_;
  const DamageReport& damage_report_;
  const SpoolDirectory& spool_;
  StreamTracer tracer_;
  SegmentListResponder segment_lists_{RequestId{uint64_t{worker_index} << 48},
                                      [this](const ListSegments& command, TimePoint now) {
                                        core_.handle_command(worker_index, command, now);
                                      }};
};

}  // namespace zephyr
