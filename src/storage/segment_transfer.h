#pragma once

#include "base/stream_name.h"
#include "storage/recording_clock.h"
#include "storage/storage_context.h"

/// Moves whole segments to and from stores. Each callback runs once, after its function returns.
namespace zephyr::storage {

/// Segments cross the network in chunks of this size; a lost message costs one chunk.
inline constexpr size_t chunk_bytes = size_t{64} << 10;

/// A buffer for one segment that its chunks are copied into.
class ChunkAssembly {
 public:
  explicit ChunkAssembly(size_t size_bytes);

  /// Returns false if `chunk` is not the whole chunk at `offset`. Ignores a duplicate.
  bool try_add_chunk(size_t offset, ByteSpan chunk);

  [[nodiscard]] bool is_complete() const { return missing_chunk_count_ == 0; }
  [[nodiscard]] SharedBytes get_bytes() const { return {buffer_, {buffer_.get(), size_bytes_}}; }
  [[nodiscard]] size_t get_size() const { return size_bytes_; }

 private:
  size_t size_bytes_;
  std::shared_ptr<uint8_t[]> buffer_;
  std::vector<bool> has_chunk_;
  size_t missing_chunk_count_;
};

struct OutgoingSegment {
  StreamName name;
  SegmentId id;
  SharedBytes bytes;
  /// Zero for a new segment.
  RecordingAge age;
};

/// Reports `STATUS_OK` once `store` has synced the segment. Returns the calls of its chunks, in
/// order.
std::vector<CallId> send_segment(StorageContext& context, NodeId store,
                                 const OutgoingSegment& segment, TransferPriority priority,
                                 std::function<void(pb::Status, TimePoint)> callback,
                                 TimePoint now);

/// Reports `STATUS_OK` with bytes whose checksum and id have been verified.
void download_segment(StorageContext& context, NodeId store, const StreamName& name,
                      const SegmentId& id,
                      std::function<void(pb::Status, const SharedBytes&, TimePoint)> callback,
                      TimePoint now);

/// Reports `STATUS_OK` and `bytes` if `store` still has these bytes under `id`. Transfers only the
/// checksum.
void revalidate_segment(StorageContext& context, NodeId store, const StreamName& name,
                        const SegmentId& id, const SharedBytes& bytes,
                        std::function<void(pb::Status, const SharedBytes&, TimePoint)> callback,
                        TimePoint now);

}  // namespace zephyr::storage
