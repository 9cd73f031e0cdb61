#pragma once

#include "storage/segment_cache.h"
#include "storage/segment_store.h"
#include "storage/segment_transfer.h"

namespace zephyr::storage {

/// Answers the requests that other nodes, and this one, send to the local store.
class StoreService {
 public:
  StoreService(StorageContext& context, SegmentStore& store, TimePoint now);

  void handle_write(const Caller& caller, const pb::WriteChunk& request, const SharedBytes& chunk,
                    TimePoint now);
  void handle_read(const Caller& caller, const pb::ReadChunk& request, TimePoint now);
  /// Adds one page to `response`, and sends it.
  void handle_list(const Caller& caller, const pb::ListSegments& request,
                   std::optional<uint64_t> recording_generation, pb::Response response,
                   TimePoint now) const;
  void handle_inventory(const Caller& caller, const pb::GetInventory& request, TimePoint now) const;
  void handle_seal(const Caller& caller, const pb::ApplySeal& request, TimePoint now);
  /// Forgets the seal of a broadcast whose last extent has left the store.
  void handle_extent_change(const ExtentId& id);
  [[nodiscard]] bool has_broadcast(const SegmentId& id) const;
  void collect_metrics(MetricsSink& sink) const;

 private:
  /// The sender, the id, the size and the checksum.
  using UploadKey = std::tuple<NodeId, SegmentId, uint32_t, uint32_t>;

  struct Upload {
    ChunkAssembly assembly;
    TimerQueue::TimerId expiry_timer;
  };

  struct IngestNode {
    NodeId node;
    TimerQueue::TimerId expiry_timer;
  };

  using Reader = std::pair<Caller, pb::ReadChunk>;

  /// Returns the segment if `chunk` completes it, and otherwise the status to respond with.
  std::expected<SharedBytes, pb::Status> assemble_segment(const UploadKey& key, size_t offset,
                                                          ByteSpan chunk, TimePoint now);
  void record_ingest_node(StreamId stream, NodeId node, TimePoint now);
  void add_seal(const ExtentId& id, pb::Response& response) const;
  void add_suspect_ids(const ExtentId& id, pb::Response& page) const;
  void erase_upload(const UploadKey& key);
  void finish_load(const SegmentId& id, pb::Status status, const SharedBytes& bytes, TimePoint now);
  void send_chunk(const Reader& reader, const SharedBytes& bytes, TimePoint now) const;

  StorageContext& context_;
  SegmentStore& store_;
  Duration boot_uptime_;
  std::map<UploadKey, Upload> uploads_;
  uint64_t upload_bytes_ = 0;
  std::map<SegmentId, std::vector<Reader>> loads_;
  /// Keeps a segment in memory while its chunks are requested one by one.
  SegmentCache cache_;
  /// For the listings of release f418d12, which would not otherwise ask a node without a copy
  /// whether it is still recording.
  absl::btree_map<StreamId, IngestNode> ingest_nodes_;
  uint64_t overflow_count_ = 0;
};

}  // namespace zephyr::storage
