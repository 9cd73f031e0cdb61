#include "storage/segment_transfer.h"

#include "base/arithmetic.h"
#include "wire/segment_format.h"

namespace zephyr::storage {
namespace {

/// Includes the store's disk access.
constexpr Duration chunk_timeout = 5s;

/// The chunk calls of one segment, which end together.
struct ChunkCalls {
  std::vector<CallId> ids;
  size_t answered_count = 0;

  void cancel_calls(RpcEndpoint& rpc, TimePoint now) const {
    for (const CallId id : ids) {
      rpc.cancel_call(id, now);
    }
  }
};

class Download : public std::enable_shared_from_this<Download> {
 public:
  using Callback = std::function<void(pb::Status, const SharedBytes&, TimePoint)>;

  Download(StorageContext& context, NodeId store, StreamName name, const SegmentId& id,
           Callback callback)
      : context_(context),
        store_(store),
        name_(std::move(name)),
        id_(id),
        callback_(std::move(callback)) {}

  void request_chunk(size_t offset, TimePoint now) {
    pb::Request request;
    pb::ReadChunk& chunk = *request.mutable_read_chunk();
    to_proto(id_, chunk.mutable_id());
    chunk.set_stream_name(name_.get_text());
    chunk.set_offset(offset);
    calls_.ids.push_back(context_.rpc.start_call(
        store_, std::move(request), {}, {chunk_timeout, chunk_bytes, TransferPriority::replay},
        [self = shared_from_this(), offset](const Reply& reply, TimePoint time) {
          self->handle_chunk(offset, reply, time);
        },
        now));
  }

 private:
  [[nodiscard]] bool is_local() const { return store_ == context_.view.get_local_node(); }

  void handle_chunk(size_t offset, const Reply& reply, TimePoint now) {
    if (!reply.is_ok() || is_local()) {
      finish_download(reply.response.status(), is_local() ? reply.attachment : SharedBytes(), now);
      return;
    }
    if (!assembly_) {
      assembly_.emplace(std::min<size_t>(reply.response.size_bytes(), max_segment_bytes));
      for (size_t next = chunk_bytes; next < assembly_->get_size(); next += chunk_bytes) {
        request_chunk(next, now);
      }
    }
    if (!assembly_->try_add_chunk(offset, reply.attachment.get_span())) {
      finish_download(pb::STATUS_INVALID, {}, now);
    } else if (assembly_->is_complete()) {
      const SharedBytes bytes = assembly_->get_bytes();
      const auto header = verify_segment(bytes.get_span());
      finish_download(header && header->id == id_ ? pb::STATUS_OK : pb::STATUS_INVALID, bytes, now);
    }
  }

  void finish_download(pb::Status status, const SharedBytes& bytes, TimePoint now) {
    calls_.cancel_calls(context_.rpc, now);
    callback_(status, bytes, now);
  }

  StorageContext& context_;
  NodeId store_;
  StreamName name_;
  SegmentId id_;
  Callback callback_;
  ChunkCalls calls_;
  std::optional<ChunkAssembly> assembly_;
};

}  // namespace

ChunkAssembly::ChunkAssembly(size_t size_bytes)
    : size_bytes_(size_bytes),
      buffer_(std::make_unique_for_overwrite<uint8_t[]>(size_bytes)),
      has_chunk_(divide_rounding_up(size_bytes, chunk_bytes)),
      missing_chunk_count_(has_chunk_.size()) {}

bool ChunkAssembly::try_add_chunk(size_t offset, ByteSpan chunk) {
  if (offset % chunk_bytes != 0 || offset >= size_bytes_ ||
      chunk.size() != std::min(chunk_bytes, size_bytes_ - offset)) {
    return false;
  }
  if (!has_chunk_[offset / chunk_bytes]) {
    has_chunk_[offset / chunk_bytes] = true;
    --missing_chunk_count_;
    std::copy_n(chunk.data(), chunk.size(), buffer_.get() + offset);
  }
  return true;
}

std::vector<CallId> send_segment(StorageContext& context, NodeId store,
                                 const OutgoingSegment& segment, TransferPriority priority,
                                 std::function<void(pb::Status, TimePoint)> callback,
                                 TimePoint now) {
  // The local store answers for a deleted segment without writing it; another may lack the fence.
  if (context.deletion_fence.contains(segment.name.get_text(), segment.id)) {
    store = context.view.get_local_node();
  }
  const auto calls = std::make_shared<ChunkCalls>();
  const auto handle_reply = [&context, calls, callback = std::move(callback)](const Reply& reply,
                                                                              TimePoint time) {
    const bool is_incomplete = reply.response.status() == pb::STATUS_INCOMPLETE;
    if (is_incomplete && ++calls->answered_count < calls->ids.size()) {
      return;
    }
    calls->cancel_calls(context.rpc, time);
    // A segment that is incomplete after every chunk was lost from the store's memory.
    callback(is_incomplete ? pb::STATUS_UNAVAILABLE : reply.response.status(), time);
  };
  const size_t size = segment.bytes.size();
  pb::Request request;
  pb::WriteChunk& chunk = *request.mutable_write_chunk();
  to_proto(segment.id, chunk.mutable_id());
  chunk.set_stream_name(segment.name.get_text());
  chunk.set_size_bytes(size);
  chunk.set_checksum(read_segment_checksum(segment.bytes.get_span()));
  chunk.set_age_us(segment.age.minimum.count());
  chunk.set_estimated_age_us(segment.age.estimate.count());
  const RegionLimit& regions = context.region_limits.get_limit(segment.id);
  chunk.mutable_regions()->Add(regions.begin(), regions.end());
  const size_t step = store == context.view.get_local_node() ? size : chunk_bytes;
  for (size_t offset = 0; offset < size; offset += step) {
    const size_t count = std::min(step, size - offset);
    chunk.set_offset(offset);
    calls->ids.push_back(
        context.rpc.start_call(store, request, segment.bytes.get_slice(offset, count),
                               {chunk_timeout, count, priority}, handle_reply, now));
  }
  return calls->ids;
}

void download_segment(StorageContext& context, NodeId store, const StreamName& name,
                      const SegmentId& id,
                      std::function<void(pb::Status, const SharedBytes&, TimePoint)> callback,
                      TimePoint now) {
  std::make_shared<Download>(context, store, name, id, std::move(callback))->request_chunk(0, now);
}

void revalidate_segment(StorageContext& context, NodeId store, const StreamName& name,
                        const SegmentId& id, const SharedBytes& bytes,
                        std::function<void(pb::Status, const SharedBytes&, TimePoint)> callback,
                        TimePoint now) {
  const ByteSpan checksum = bytes.get_span().last(sizeof(SegmentHeader::checksum));
  pb::Request request;
  to_proto(id, request.mutable_read_chunk()->mutable_id());
  request.mutable_read_chunk()->set_stream_name(name.get_text());
  request.mutable_read_chunk()->set_offset(bytes.size() - checksum.size());
  const auto handle_reply = [bytes, checksum, callback = std::move(callback)](const Reply& reply,
                                                                              TimePoint time) {
    const bool has_other_bytes =
        reply.is_ok() && !std::ranges::equal(reply.attachment.get_span(), checksum);
    callback(has_other_bytes ? pb::STATUS_CONFLICT : reply.response.status(), bytes, time);
  };
  context.rpc.start_call(store, std::move(request), {},
                         {chunk_timeout, checksum.size(), TransferPriority::replay}, handle_reply,
                         now);
}

}  // namespace zephyr::storage
