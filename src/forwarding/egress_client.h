#pragma once

#include <absl/container/flat_hash_map.h>

#include "forwarding/forwarding_context.h"
#include "wire/media_repair.pb.h"

namespace zephyr {

/// The control part's access to the `MediaEgress` of each stream's shard. `Backbone` documents the
/// functions of the same names.
class EgressClient {
 public:
  /// `context` must outlive the client.
  explicit EgressClient(ForwardingContext& context) : context_(context) {}

  void set_site_receivers(StreamId stream, std::span<const NodeIndex> nodes);
  /// Passes `request.replicas()` to the `ReceiverReplicas` of their streams' shards.
  void store_replicas(const proto::media_repair::RepairRequest& request);
  /// Returns false if the node was already receiving the stream.
  bool start_receiving(StreamId stream, const StreamName& name);
  void stop_receiving(StreamId stream, const StreamName& name);
  void end_join(StreamId stream);
  bool try_add_graft(StreamId stream, SiteId child, TimePoint now);
  void remove_graft(StreamId stream, SiteId child);
  [[nodiscard]] std::optional<NodeId> find_ingest_node(StreamId stream) const;

  /// These take what is ingested at this node, without encoding it.
  void handle_local_frame(const FramePtr& frame);
  void handle_local_watermark(StreamId stream, const Watermark& watermark);

  void prefetch_streams(std::span<const StreamId> streams) const;
  void handle_source_change(const StreamSourceChange& change);
  void confirm_stop(StreamId stream);
  /// False for an event that the shard had emitted before it learned of `stop_receiving`.
  [[nodiscard]] bool accepts_event(const MediaEvent& event) const;

  [[nodiscard]] size_t get_stream_count() const { return streams_.size(); }

 private:
  struct Stream {
    /// Those that the node receives.
    std::vector<StreamName> names;
    std::optional<StreamSource> source;
  };
  using StreamMap = absl::flat_hash_map<StreamId, Stream>;

  void post_command(StreamId stream, decltype(EgressCommand::execute) execute) {
    context_.outbox.post_to_stream(stream, EgressCommand{std::move(execute)});
  }
  [[nodiscard]] bool is_receiving(StreamId stream) const;
  [[nodiscard]] const StreamSource* find_source(StreamId stream) const;
  void erase_if_unused(StreamMap::iterator entry);

  ForwardingContext& context_;
  StreamMap streams_;
  /// Oldest first, as the shard confirms them.
  absl::flat_hash_map<StreamId, std::vector<StreamName>> pending_stops_;
};

}  // namespace zephyr
