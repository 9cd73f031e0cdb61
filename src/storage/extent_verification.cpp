#include "storage/extent_verification.h"

#include <absl/algorithm/container.h>

#include "storage/deletion/recording_deleter.h"
#include "storage/node_loss.h"
#include "wire/segment_format.h"

namespace zephyr::storage {
namespace {

bool is_match(const CatalogEntry& entry, const StoredSegment& segment) {
  return entry.size_bytes == segment.range.size_bytes && entry.checksum == segment.checksum;
}

/// The private functions are its steps, in order.
class Verification : public std::enable_shared_from_this<Verification> {
 public:
  using Callback = std::function<void(const ExtentStatus&, TimePoint)>;

  Verification(StorageContext& context, SegmentStore& store, VerificationRequest request,
               Callback callback)
      : context_(context),
        store_(store),
        request_(std::move(request)),
        name_(store.find_extent(request_.id)->name),
        callback_(std::move(callback)) {}

  void read_catalog(TimePoint now) {
    context_.catalog.read_range(name_, get_extent_range(request_.id),
                                std::bind_front(&Verification::query_holders, shared_from_this()),
                                now);
  }

 private:
  struct Inventory {
    HolderCopies copies;
    /// By segment index.
    absl::btree_map<uint32_t, uint32_t> checksums;
  };

  void query_holders(CatalogRead read, TimePoint now) {
    record_ = std::move(read.record);
    status_.has_quorum = read.has_quorum;
    const SegmentId& first_id = request_.id.first_segment;
    if (const auto broadcast = record_.broadcasts.find(first_id.generation);
        broadcast != record_.broadcasts.end() && broadcast->second.is_sealed &&
        store_.find_extent(request_.id) != nullptr) {
      context_.seals.insert_seal(first_id);
    }
    // The local metadata may have been lost.
    context_.region_limits.merge_limit(first_id, record_.get_region_limit(first_id.generation));
    status_.holders = request_.holders;
    for (const auto& [id, entry] : record_.entries) {
      status_.holders.insert_all(entry.holders);
    }
    pb::Request request = create_inventory_request(store_, request_.id, now);
    request.mutable_get_inventory()->set_has_lost_segments(request_.has_lost_segments);
    request.mutable_get_inventory()->set_is_sealed(context_.seals.has_seal(first_id));
    for (const NodeId holder : status_.holders) {
      if (holder == context_.view.get_local_node() || !context_.find_region(holder) ||
          store_.find_extent(request_.id) == nullptr) {
        continue;
      }
      if (context_.peers.find_absence(holder, now)) {
        record_missing_answer(holder, now);
        continue;
      }
      ++pending_count_;
      context_.rpc.start_call(
          holder, request, {}, {},
          std::bind_front(&Verification::record_inventory, shared_from_this(), holder), now);
    }
    if (pending_count_ == 0) {
      apply_trim_point(now);
    }
  }

  void record_missing_answer(NodeId holder, TimePoint now) {
    if (context_.are_independent(request_.id.first_segment, holder,
                                 context_.view.get_local_node())) {
      (is_node_lost(context_, holder, now) ? status_.has_absent_holder
                                           : status_.has_unanswered_holder) = true;
    }
  }

  void record_inventory(NodeId holder, const Reply& reply, TimePoint now) {
    const pb::Response& response = reply.response;
    // Most hangs end, so only a store that is about to leave replaces such a copy at once.
    const bool is_replaced =
        response.is_disk_hung() && context_.is_leaving(context_.view.get_local_node());
    if (!is_replaced && (reply.is_ok() || response.status() == pb::STATUS_EXPIRED)) {
      Inventory& inventory = inventories_.emplace_back(
          HolderCopies{.holder = holder, .boot_id = reply.boot_id, .is_evicting = !reply.is_ok()});
      for (int position = 0;
           position < std::min(response.segment_indexes_size(), response.segment_checksums_size());
           ++position) {
        inventory.checksums[response.segment_indexes(position)] =
            response.segment_checksums(position);
      }
      record_.merge_deletions(read_deletions(response));
      if (response.has_estimated_age_us()) {
        store_.lower_estimated_age(request_.id, Duration(response.estimated_age_us()), now);
      }
    } else {
      record_missing_answer(holder, now);
    }
    if (--pending_count_ == 0) {
      apply_trim_point(now);
    }
  }

  void apply_trim_point(TimePoint now) {
    const std::optional<uint32_t> first_index = find_first_index(
        request_.id, store_.get_segments(request_.id) | store_.get_suspect_segments(request_.id));
    if (!first_index || !record_.is_trimmed(request_.id.get_segment_id(*first_index))) {
      compare_copies(now);
      return;
    }
    const uint64_t generation = request_.id.first_segment.generation;
    const Deletions deletions = record_.is_broadcast_deleted(generation)
                                    ? Deletions{.generations = {generation}}
                                    : Deletions{record_.trim_point};
    const auto erase_segments = [this, deletions, self = shared_from_this()](
                                    const CatalogWrite& write, TimePoint time) {
      if (write.has_quorum) {
        store_.erase_deleted_segments(name_, deletions, time);
      }
      status_.has_quorum &= write.has_quorum;
      compare_copies(time);
    };
    // Only a minority of the members may have the deletion, or after a restore only a holder.
    commit_deletions(context_, name_, deletions, erase_segments, now);
  }

  void compare_copies(TimePoint now) {
    if (const StoredExtent* extent = store_.find_extent(request_.id)) {
      // A segment without an entry is newer than the others, or its age is unknown.
      Duration committed_age = Duration::max();
      for (const auto& [index, segment] : extent->segments.list_segments()) {
        const CatalogEntry* entry = record_.find_entry(request_.id.get_segment_id(index));
        committed_age = std::min(committed_age, entry != nullptr ? entry->age : 0s);
        compare_segment(index, segment, entry, now);
      }
      if (!extent->segments.empty()) {
        store_.raise_estimated_age(request_.id, committed_age, now);
      }
    }
    for (const Inventory& inventory : inventories_) {
      status_.copies.push_back(inventory.copies);
    }
    find_sole_suspects();
    if (superseded_segments_.any()) {
      store_.erase_segments(request_.id, superseded_segments_, now);
      // The holders of the durable bytes may now copy them to this store.
      status_.rejected_segments &= ~superseded_segments_;
    }
    commit_changes(now);
  }

  void find_sole_suspects() {
    const SegmentSet suspects = store_.get_suspect_segments(request_.id) & ~status_.segments;
    for (const auto& [id, entry] : record_.entries) {
      const uint32_t offset = get_segment_offset(id.index);
      if (get_extent_id(id) == request_.id && suspects.test(offset) && !record_.is_trimmed(id)) {
        status_.sole_suspect_segments.set(
            offset, std::ranges::none_of(inventories_, [&](const Inventory& inventory) {
              return !inventory.copies.is_evicting && inventory.checksums.contains(id.index);
            }));
      }
    }
  }

  void compare_segment(uint32_t index, const StoredSegment& segment, const CatalogEntry* entry,
                       TimePoint now) {
    const SegmentId id = request_.id.get_segment_id(index);
    const uint32_t offset = get_segment_offset(index);
    CatalogEntry local{.size_bytes = segment.range.size_bytes,
                       .checksum = segment.checksum,
                       .duration = segment.duration,
                       .media_info = segment.media_info,
                       .holders = {context_.view.get_local_node()},
                       .age = context_.uptime.get_uptime(now) - segment.recorded_uptime};
    bool has_other_bytes = false;
    bool has_committed_bytes = false;
    for (Inventory& inventory : inventories_) {
      const auto checksum = inventory.checksums.find(index);
      if (checksum == inventory.checksums.end()) {
        continue;
      }
      if (checksum->second == segment.checksum) {
        inventory.copies.segments.set(offset);
        local.holders.insert(inventory.copies.holder);
        local.is_durable |=
            store_.is_readable() &&
            context_.are_independent(request_.id.first_segment, inventory.copies.holder,
                                     context_.view.get_local_node());
      } else {
        has_other_bytes = true;
        has_committed_bytes |= entry != nullptr && checksum->second == entry->checksum;
      }
    }
    const bool is_committed = entry != nullptr && is_match(*entry, segment);
    const bool is_conflict = entry != nullptr && entry->conflicts_with(local);
    if (record_.is_trimmed(id) || is_conflict ||
        (!is_committed && (segment.is_salvaged || name_ == StreamName() ||
                           (has_other_bytes && !local.is_durable)))) {
      status_.rejected_segments.set(offset);
      superseded_segments_.set(offset, is_conflict && status_.has_quorum && entry->is_durable &&
                                           has_committed_bytes && !local.is_durable);
      return;
    }
    status_.segments.set(offset);
    if (is_committed) {
      status_.entries[id] = *entry;
    }
    // An incomplete segment is never acknowledged.
    local.is_durable &= !is_incomplete_id(id);
    const bool is_known = is_committed && std::ranges::includes(entry->holders, local.holders) &&
                          (entry->is_durable || !local.is_durable);
    if (!request_.forced_segments.test(offset) && (is_known || local.age < min_repair_age)) {
      status_.has_recent_segments |= !is_known;
      return;
    }
    local.ballot = is_committed ? entry->ballot : Ballot::none;
    changes_[id] = std::move(local);
  }

  void commit_changes(TimePoint now) {
    if (changes_.empty()) {
      callback_(status_, now);
      return;
    }
    const auto finish = [this, self = shared_from_this()](const CatalogWrite& write,
                                                          TimePoint time) {
      status_.has_quorum &= write.has_quorum;
      for (const auto& [id, entry] : changes_) {
        const uint32_t offset = get_segment_offset(id.index);
        if (absl::c_linear_search(write.conflicting_ids, id) || write.record.is_trimmed(id)) {
          status_.segments.reset(offset);
          status_.rejected_segments.set(offset);
        } else if (write.has_quorum) {
          status_.durable_segments.set(offset, entry.is_durable);
          status_.entries[id] = entry;
        }
      }
      callback_(status_, time);
    };
    context_.catalog.commit_entries(name_, changes_, finish, now);
  }

  StorageContext& context_;
  SegmentStore& store_;
  const VerificationRequest request_;
  const StreamName name_;
  const Callback callback_;
  CatalogRecord record_;
  std::vector<Inventory> inventories_;
  size_t pending_count_ = 0;
  /// Their ids have other bytes that are durable, and a holder has those.
  SegmentSet superseded_segments_;
  CatalogEntries changes_;
  ExtentStatus status_;
};

}  // namespace

void verify_extent(StorageContext& context, SegmentStore& store, VerificationRequest request,
                   std::function<void(const ExtentStatus&, TimePoint)> callback, TimePoint now) {
  std::make_shared<Verification>(context, store, std::move(request), std::move(callback))
      ->read_catalog(now);
}

pb::Request create_inventory_request(const SegmentStore& store, const ExtentId& id, TimePoint now) {
  pb::Request request;
  pb::GetInventory& inventory = *request.mutable_get_inventory();
  to_proto(id.first_segment, inventory.mutable_extent());
  if (const StoredExtent* extent = store.find_extent(id)) {
    const RecordingAge age = store.get_age(*extent, now);
    inventory.set_age_us(age.minimum.count());
    inventory.set_estimated_age_us(age.estimate.count());
    inventory.set_size_bytes(extent->size_bytes);
    inventory.set_stream_name(extent->name.get_text());
  }
  return request;
}

}  // namespace zephyr::storage
