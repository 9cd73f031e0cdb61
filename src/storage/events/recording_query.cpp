#include "storage/events/recording_query.h"

#include "storage/broadcast_writer.h"
#include "wire/segment_format.h"

namespace zephyr::storage {
namespace {

class RecordingQuery : public std::enable_shared_from_this<RecordingQuery> {
 public:
  using Callback = std::function<void(const RecordingState&, TimePoint)>;

  RecordingQuery(StorageContext& context, StreamName name, uint64_t generation,
                 CatalogRecord record, Callback callback)
      : context_(context),
        name_(std::move(name)),
        first_id_(get_first_id(name_.get_id(), generation)),
        record_(std::move(record)),
        callback_(std::move(callback)) {}

  void start_query(TimePoint now) {
    for (const NodeId node : record_.broadcasts[first_id_.generation].nodes) {
      if (context_.peers.find_absence(node, now)) {
        state_.silent_nodes.insert(node);
      } else {
        // Only a stream's first page has the pending ids. A segment is pending before it is an
        // uncommitted copy, so the later pages follow its reply.
        request_page(node, {first_id_.stream}, now);
      }
    }
    try_finish_query(now);
  }

 private:
  void request_page(NodeId node, const SegmentId& first_id, TimePoint now) {
    pb::Request request;
    pb::ListSegments& list = *request.mutable_list_segments();
    to_proto(first_id, list.mutable_first());
    to_proto(first_id_, list.mutable_summary_end());
    list.set_stream_name(name_.get_text());
    ++pending_call_count_;
    context_.rpc.start_call(node, std::move(request), {}, {},
                            std::bind_front(&RecordingQuery::handle_page, shared_from_this(), node),
                            now);
  }

  void handle_page(NodeId node, const Reply& reply, TimePoint now) {
    --pending_call_count_;
    const pb::Response& page = reply.response;
    if (!reply.is_ok()) {
      state_.silent_nodes.insert(node);
    } else if (page.recording_generation() == first_id_.generation || has_pending_id(page) ||
               has_uncommitted_copy(page)) {
      state_.is_recording = true;
    } else if (const SegmentId next_id = from_proto(page.next());
               page.has_next() && next_id.generation <= first_id_.generation) {
      request_page(node, std::max(next_id, first_id_), now);
    }
    try_finish_query(now);
  }

  [[nodiscard]] bool has_pending_id(const pb::Response& page) const {
    const auto& ids = page.pending_ids();
    // Earlier broadcasts can fill the page.
    return std::ranges::count(ids, first_id_.generation, &pb::SegmentId::generation) != 0 ||
           (ids.size() >= max_listed_pending_count &&
            ids.rbegin()->generation() < first_id_.generation);
  }

  /// Repair commits such a copy, also after the seal.
  [[nodiscard]] bool has_uncommitted_copy(const pb::Response& page) const {
    return std::ranges::any_of(page.segments(), [this](const pb::ListedSegment& segment) {
      const SegmentId id = from_proto(segment.id());
      return id.generation == first_id_.generation && segment.has_checksum() &&
             !segment.is_salvaged() && !record_.has_bytes(id) &&
             !record_.has_bytes(get_complete_id(id)) && !record_.is_trimmed(id);
    });
  }

  void try_finish_query(TimePoint now) {
    if (pending_call_count_ == 0) {
      callback_(state_, now);
    }
  }

  StorageContext& context_;
  StreamName name_;
  SegmentId first_id_;
  CatalogRecord record_;
  Callback callback_;
  RecordingState state_;
  size_t pending_call_count_ = 0;
};

}  // namespace

void query_recording_state(StorageContext& context, const StreamName& name, uint64_t generation,
                           CatalogRecord record,
                           std::function<void(const RecordingState&, TimePoint)> callback,
                           TimePoint now) {
  std::make_shared<RecordingQuery>(context, name, generation, std::move(record),
                                   std::move(callback))
      ->start_query(now);
}

}  // namespace zephyr::storage
