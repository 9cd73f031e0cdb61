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

  /// Calls `callback` once, with the record of the stream's latest session, or null. Fails unless
  /// a quorum of its registrars answers.
  using RecordCallback = std::function<void(const Result<nlohmann::json>&, TimePoint now)>;
  void find_record(const StreamName& name, RecordCallback callback, TimePoint now);
  /// The ingest node of a result of `find_record`, unless the session has ended.
  [[nodiscard]] Result<NodeId> get_ingest_node(const nlohmann::json& record) const;

  /// `reply` is null after a timeout.
  using ReplyHandler = std::function<void(nlohmann::json reply, TimePoint now)>;
  /// The reply describes the stream at `node` or, with `item`, is that of `apply_metadata`.
  void query_node(NodeId node, const StreamName& name, ReplyHandler handler, TimePoint now,
                  const MetadataItem* item = nullptr);

  void handle_message(NodeId source, ByteSpan payload, TimePoint now);
  /// Fails the queries that have timed out.
  void advance_time(TimePoint now);

 private:
  struct Trace;
  using TracePtr = std::shared_ptr<Trace>;

  struct Query {
    TimePoint deadline;
    ReplyHandler handler;
  };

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
