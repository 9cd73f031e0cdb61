#pragma once

#include <functional>
#include <map>
#include <nlohmann/json.hpp>

#include "relay/core/node_core.h"

namespace zephyr {

/// Follows a stream through the overlay: asks its root where it is published, its ingest node for
/// the tree, and each destination site what it has delivered.
class StreamTracer {
 public:
  using Callback = std::function<void(const Result<nlohmann::json>&)>;

  explicit StreamTracer(NodeCore& core) : core_(core) {}

  /// Calls `callback` once, with the document of `GET /v1/streams/STREAM/trace`.
  void trace_stream(const StreamName& name, Callback callback, TimePoint now);

  void handle_message(NodeId source, ByteSpan payload, TimePoint now);
  /// Fails the queries that have timed out.
  void advance_time(TimePoint now);

 private:
  struct Trace;
  using TracePtr = std::shared_ptr<Trace>;
  /// `reply` is null after a timeout.
  using ReplyHandler = std::function<void(nlohmann::json reply, TimePoint now)>;

  struct Query {
    TimePoint deadline;
    ReplyHandler handler;
  };

  void query_node(NodeId node, const StreamName& name, ReplyHandler handler, TimePoint now);
  void query_ingest(const TracePtr& trace, NodeId ingest_node, TimePoint now);
  void query_destination(const TracePtr& trace, NodeId node, bool is_owner, TimePoint now);
  [[nodiscard]] const NetworkView& get_view() const {
    return core_.get_backbone().get_network_view();
  }

  NodeCore& core_;
  /// In order of deadline.
  std::map<uint64_t, Query> queries_;
  uint64_t next_query_id_ = 1;
};

}  // namespace zephyr
