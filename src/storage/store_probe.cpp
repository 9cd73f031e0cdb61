#include "storage/store_probe.h"

#include "wire/segment_timeline.h"

namespace zephyr::storage {
namespace {

/// A node is read in one more parallel range for each such one-way delay, so the rate of pages does
/// not fall with the distance.
constexpr Duration delay_per_range = 20ms;
constexpr size_t max_ranges_per_node = 8;
/// One page of full extents.
constexpr size_t min_range_extent_count = 16;

void copy_checksums(const ExtentId& id, const pb::Response& inventory, pb::Response& page) {
  const auto& indexes = inventory.segment_indexes();
  for (pb::ListedSegment& segment : *page.mutable_segments()) {
    if (get_extent_id(from_proto(segment.id())) != id) {
      continue;
    }
    if (const auto offset = std::ranges::find(indexes, segment.id().index()) - indexes.begin();
        offset < std::min(indexes.size(), inventory.segment_checksums_size())) {
      segment.set_checksum(inventory.segment_checksums(static_cast<int>(offset)));
    }
  }
}

class StoreProbe : public std::enable_shared_from_this<StoreProbe> {
 public:
  StoreProbe(StorageContext& context, StreamName name, bool needs_checksums,
             std::weak_ptr<const CatalogRecord> record,
             std::function<bool(const StoreAnswers&)> should_continue,
             std::function<void(StoreAnswers, TimePoint)> callback)
      : context_(context),
        name_(std::move(name)),
        needs_checksums_(needs_checksums),
        record_(std::move(record)),
        should_continue_(std::move(should_continue)),
        callback_(std::move(callback)) {}

  void start_nodes(const HolderSet& nodes, TimePoint now) {
    for (const auto& [id, entry] : record_.lock()->entries) {
      if (extent_ids_.empty() || *extent_ids_.rbegin() != get_extent_id(id)) {
        extent_ids_.insert(extent_ids_.end(), get_extent_id(id));
      }
    }
    for (const NodeId node : nodes) {
      start_range({node, {name_.get_id()}}, now);
    }
    if (nodes.empty()) {
      callback_({}, now);
    }
  }

 private:
  /// The segments that one sequence of pages reads from `node`.
  struct Range {
    NodeId node;
    SegmentId first;
    /// Exclusive; empty for the end of the stream.
    std::optional<SegmentId> end;
    /// The page from `first` has each segment, because a summary did not match the catalog.
    bool needs_details = false;
  };

  void start_range(const Range& range, TimePoint now) {
    ++range_counts_[range.node];
    ++total_range_count_;
    request_page(range, now);
  }

  /// Reads `range` as several parallel ones if its node is distant.
  void continue_range(Range range, TimePoint now) {
    const Duration delay = context_.view.find_path_delay(range.node.site).value_or(0ms);
    const size_t max_count = std::min<size_t>(1 + delay / delay_per_range, max_ranges_per_node);
    auto boundary = range.end ? extent_ids_.lower_bound({*range.end}) : extent_ids_.end();
    const size_t extent_count = std::distance(extent_ids_.lower_bound({range.first}), boundary);
    const size_t part_count =
        std::min(1 + max_count - std::min(max_count, range_counts_.at(range.node)),
                 extent_count / min_range_extent_count);
    for (size_t part = 1; part < part_count; ++part) {
      boundary = std::prev(boundary, static_cast<ptrdiff_t>(extent_count / part_count));
      const SegmentId& first = boundary->first_segment;
      start_range({range.node, first, std::exchange(range.end, first), range.needs_details}, now);
    }
    request_page(range, now);
  }

  void request_page(const Range& range, TimePoint now) {
    pb::Request request;
    to_proto(range.first, request.mutable_list_segments()->mutable_first());
    request.mutable_list_segments()->set_stream_name(name_.get_text());
    request.mutable_list_segments()->set_requests_incomplete_segments(true);
    request.mutable_list_segments()->set_requests_ages(true);
    // The last extent may have segments that are not committed yet.
    if (!range.needs_details && !extent_ids_.empty()) {
      to_proto(extent_ids_.rbegin()->first_segment,
               request.mutable_list_segments()->mutable_summary_end());
    }
    context_.rpc.start_call(range.node, std::move(request), {}, {},
                            std::bind_front(&StoreProbe::add_checksums, shared_from_this(), range),
                            now);
  }

  /// Release f418d12 states checksums only in its inventories.
  void add_checksums(const Range& range, const Reply& reply, TimePoint now) {
    const std::shared_ptr<const CatalogRecord> record = record_.lock();
    absl::btree_set<ExtentId> extent_ids;
    for (const pb::ListedSegment& segment : reply.response.segments()) {
      const SegmentId id = from_proto(segment.id());
      if (needs_checksums_ && record && !segment.has_checksum() && !record->has_bytes(id)) {
        extent_ids.insert(get_extent_id(id));
      }
    }
    if (extent_ids.empty()) {
      handle_page(range, reply, now);
      return;
    }
    const auto page = std::make_shared<Reply>(reply.response);
    const auto pending_count = std::make_shared<size_t>(extent_ids.size());
    for (const ExtentId& id : extent_ids) {
      const auto handle_inventory = [self = shared_from_this(), range, id, page, pending_count](
                                        const Reply& inventory, TimePoint time) {
        copy_checksums(id, inventory.response, page->response);
        if (--*pending_count == 0) {
          self->handle_page(range, *page, time);
        }
      };
      pb::Request request;
      to_proto(id.first_segment, request.mutable_list_copies()->mutable_extent());
      context_.rpc.start_call(range.node, std::move(request), {}, {}, handle_inventory, now);
    }
  }

  void handle_page(const Range& range, const Reply& reply, TimePoint now) {
    const std::shared_ptr<const CatalogRecord> record = record_.lock();
    if (!record) {
      return;
    }
    const pb::Response& page = reply.response;
    for (const pb::ListedSegment& segment : page.segments()) {
      add_copy(*record, range.node, segment);
    }
    std::optional<SegmentId> mismatch_id;
    for (const pb::ExtentSummary& summary : page.extent_summaries()) {
      if (!mismatch_id && !try_add_summary(*record, range.node, summary)) {
        mismatch_id = from_proto(summary.id());
      }
    }
    for (const pb::SegmentId& id : page.suspect_ids()) {
      answers_.suspect_ids.insert(from_proto(id));
    }
    answers_.sealed_generations.insert(page.sealed_generations().begin(),
                                       page.sealed_generations().end());
    add_ingest_state(page);
    answers_.deletions.merge_deletions(read_deletions(page));
    if (!should_continue_(answers_)) {
      record_.reset();
      return;
    }
    if (mismatch_id && !range.needs_details && (!range.end || *mismatch_id < *range.end)) {
      ++mismatch_counts_[range.node];
      request_page({range.node, *mismatch_id, range.end, /*needs_details=*/true}, now);
      return;
    }
    if (const SegmentId next = from_proto(page.next());
        page.has_next() && (!range.end || next < *range.end)) {
      // After a second mismatch, more are likely.
      const bool needs_details = mismatch_counts_[range.node] > 1;
      continue_range({range.node, next, range.end, needs_details}, now);
      return;
    }
    if (!reply.is_ok()) {
      answers_.silent_nodes.insert(range.node);
    }
    --range_counts_.at(range.node);
    if (--total_range_count_ == 0) {
      callback_(std::move(answers_), now);
    }
  }

  /// Returns false unless `record` has the same bytes, and a `MediaInfo`, for each segment.
  bool try_add_summary(const CatalogRecord& record, NodeId node, const pb::ExtentSummary& summary) {
    const ExtentId id = get_extent_id(from_proto(summary.id()));
    const SegmentSet segments = from_proto(summary.segments());
    if (record.is_trimmed(id.get_segment_id(id.first_segment.index + segments_per_extent - 1))) {
      return true;
    }
    uint64_t digest = 0;
    SegmentSet retained_segments;
    for (auto entry = record.entries.lower_bound(id.first_segment);
         entry != record.entries.end() && get_extent_id(entry->first) == id; ++entry) {
      const uint32_t index = entry->first.index;
      if (segments.test(get_segment_offset(index)) && entry->second.media_info) {
        digest += compute_segment_digest(index, entry->second.size_bytes, entry->second.checksum);
        retained_segments.set(get_segment_offset(index), !record.is_trimmed(entry->first));
      }
    }
    if (digest != summary.digest()) {
      return false;
    }
    answers_.copies.add_copies(context_, record.get_region_limit(id.first_segment.generation), node,
                               id, retained_segments);
    return true;
  }

  void add_copy(const CatalogRecord& record, NodeId node, const pb::ListedSegment& segment) {
    const SegmentId id = from_proto(segment.id());
    if (record.is_trimmed(id) || id.stream != name_.get_id()) {
      return;
    }
    const CatalogEntry* entry = record.find_entry(id);
    const bool is_committed = entry != nullptr && entry->has_bytes();
    const CatalogEntry copy{
        .size_bytes = segment.size_bytes(),
        .checksum = is_committed && !segment.has_checksum() ? entry->checksum : segment.checksum(),
        .duration = Duration(segment.duration_us()),
        .media_info = is_committed && entry->media_info
                          ? entry->media_info
                          : parse_media_info(to_byte_span(segment.media_info())),
        .holders = {node},
        .age = Duration(segment.age_us())};
    if (is_committed) {
      if (!entry->conflicts_with(copy)) {
        answers_.copies.add_copies(context_, record.get_region_limit(id.generation), node,
                                   get_extent_id(id),
                                   SegmentSet().set(get_segment_offset(id.index)));
        if (!entry->media_info && copy.media_info) {
          answers_.media_infos.emplace(id, *copy.media_info);
        }
      }
      return;
    }
    const bool is_verified = segment.has_checksum() && !segment.is_salvaged();
    const auto [merged, is_first] = answers_.uncommitted_copies.try_emplace(id, copy);
    if (!segment.is_salvaged()) {
      answers_.salvaged_ids.erase(id);
    } else if (is_first) {
      answers_.salvaged_ids.insert(id);
    }
    if (is_first && !is_verified) {
      answers_.unverified_ids.insert(id);
    } else if (is_verified && answers_.unverified_ids.erase(id) != 0 &&
               merged->second.conflicts_with(copy)) {
      merged->second.checksum = copy.checksum;
      merged->second.size_bytes = copy.size_bytes;
    }
    if (!merged->second.conflicts_with(copy) || !segment.has_checksum()) {
      merged->second.is_durable |= context_.are_independent(record.get_region_limit(id.generation),
                                                            node, *merged->second.holders.begin());
      merged->second.merge_entry(copy);
    }
  }

  void add_ingest_state(const pb::Response& page) {
    if (page.has_recording_generation()) {
      answers_.recording_generations.insert(page.recording_generation());
    }
    for (const pb::SegmentId& id : page.uncommitted_gap_ids()) {
      answers_.uncommitted_gap_ids.insert(from_proto(id));
    }
    for (const pb::SegmentId& id : page.pending_ids()) {
      answers_.pending_ids.insert(from_proto(id));
    }
    if (page.has_first_unstored_segment()) {
      answers_.first_unstored_id = std::max(
          answers_.first_unstored_id, std::optional(from_proto(page.first_unstored_segment())));
    }
  }

  StorageContext& context_;
  StreamName name_;
  bool needs_checksums_;
  /// Expires when the probe is cancelled.
  std::weak_ptr<const CatalogRecord> record_;
  std::function<bool(const StoreAnswers&)> should_continue_;
  std::function<void(StoreAnswers, TimePoint)> callback_;
  absl::btree_set<ExtentId> extent_ids_;
  absl::btree_map<NodeId, size_t> range_counts_;
  absl::btree_map<NodeId, size_t> mismatch_counts_;
  size_t total_range_count_ = 0;
  StoreAnswers answers_;
};

}  // namespace

void probe_stores(StorageContext& context, const StreamName& name, const HolderSet& nodes,
                  bool needs_checksums, std::weak_ptr<const CatalogRecord> record,
                  std::function<bool(const StoreAnswers&)> should_continue,
                  std::function<void(StoreAnswers, TimePoint)> callback, TimePoint now) {
  std::make_shared<StoreProbe>(context, name, needs_checksums, std::move(record),
                               std::move(should_continue), std::move(callback))
      ->start_nodes(nodes, now);
}

}  // namespace zephyr::storage
