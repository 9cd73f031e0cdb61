#pragma once

#include "base/edge_messages.h"
#include "topology/topology.h"

namespace zephyr {

enum class PublicationEventType : uint8_t {
  started,
  /// The publisher ended the broadcast, or its registrars did for lack of a session.
  ended,
  /// The publisher's connection was lost.
  disconnected,
  superseded,
  /// The edge closed the session: it lost its quorum, or the publisher sent invalid data.
  closed,
  /// The values of `SegmentOutcome`. They can follow the end of the session.
  segment_acknowledged,
  segment_store_failed,
  segment_lost,
  /// By the control API. The registrars report the end of the broadcast.
  stopped,
};

struct PublicationEvent {
  PublicationEventType type = PublicationEventType::started;
  StreamName name;
  Epoch epoch;
  std::optional<uint32_t> segment_index;
};

/// Receives the core's events. It may call only the core's const functions and
/// `send_admin_message`.
class CoreEventSink {
 public:
  virtual ~CoreEventSink() = default;

  virtual void post_event(WorkerIndex worker, CoreEvent event) = 0;
  virtual void broadcast_event(const CoreEvent& event) = 0;

  /// For a driver that serves operators.
  virtual void handle_publication_event(const PublicationEvent& /*event*/) {}
  virtual void handle_topology_change(const Topology& /*topology*/) {}
  virtual void handle_live_page(ByteSpan /*payload*/) {}
  virtual void handle_admin_message(NodeId /*source*/, ByteSpan /*payload*/, TimePoint /*now*/) {}
};

}  // namespace zephyr
