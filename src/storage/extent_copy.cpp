#include "storage/extent_copy.h"

#include <absl/algorithm/container.h>

#include "storage/segment_transfer.h"

namespace zephyr::storage {
namespace {

constexpr size_t max_parallel_segments = 4;

class ExtentCopy : public std::enable_shared_from_this<ExtentCopy> {
 public:
  using Callback = std::function<void(const CopyResult&, TimePoint)>;

  ExtentCopy(StorageContext& context, SegmentStore& store, StoreSelector& selector,
             CopyRequest request, Callback callback)
      : context_(context),
        store_(store),
        selector_(selector),
        request_(std::move(request)),
        callback_(std::move(callback)),
        result_{.failed_stores = request_.failed_stores} {
    for (const HolderCopies& copies : request_.holders) {
      preferred_stores_.push_back(copies.holder);
      (copies.is_evicting ? refusing_stores_ : accepting_stores_).insert(copies.holder);
    }
    // A holder that has restarted is the one that has lost the copies.
    std::ranges::sort(preferred_stores_, std::greater(), [&](NodeId node) {
      return std::pair(context_.peers.get_restart_time(node), node);
    });
  }

  void select_target(TimePoint now) {
    HolderSet excluded = refusing_stores_;
    excluded.insert_all(result_.failed_stores);
    const bool is_first_choice = excluded.empty();
    excluded.insert(context_.view.get_local_node());
    const auto target = selector_.select_store(request_.id.first_segment, request_.other_copy,
                                               preferred_stores_, now, excluded);
    if (!target) {
      const bool is_refused =
          result_.failed_stores.empty() && std::ranges::any_of(refusing_stores_, [&](NodeId node) {
            return !request_.other_copy ||
                   context_.are_independent(request_.id.first_segment, node, *request_.other_copy);
          });
      if (is_refused && request_.can_reset_age && !std::exchange(is_age_reset_, true)) {
        refusing_stores_ = {};
        select_target(now);
        return;
      }
      result_.outcome = is_refused ? CopyOutcome::refused : CopyOutcome::no_store;
      callback_(result_, now);
    } else if (accepting_stores_.contains(*target)) {
      result_.target = target;
      commit_holder(now);
    } else {
      // After one refusal more are likely, so the remaining stores are asked in one round.
      std::vector<NodeId> stores =
          is_first_choice ? std::vector{*target} : context_.view.get_topology().list_nodes();
      std::erase_if(stores, [&](NodeId node) {
        return excluded.contains(node) || accepting_stores_.contains(node) ||
               !selector_.is_eligible(request_.id.first_segment, node, request_.other_copy);
      });
      if (!absl::c_linear_search(stores, *target)) {
        stores.push_back(*target);
      }
      probe_stores(stores, now);
    }
  }

 private:
  /// Asks `stores` whether their retention admits the extent.
  void probe_stores(const std::vector<NodeId>& stores, TimePoint now) {
    pb::Request request = create_inventory_request(store_, request_.id, now);
    pb::GetInventory& inventory = *request.mutable_get_inventory();
    inventory.set_estimated_age_us(static_cast<int64_t>(
        static_cast<double>(inventory.estimated_age_us()) * request_.age_factor));
    if (is_age_reset_) {
      inventory.clear_age_us();
    }
    pending_count_ = stores.size();
    for (const NodeId store : stores) {
      const auto handle_reply = [this, self = shared_from_this(), store](const Reply& reply,
                                                                         TimePoint time) {
        if (reply.is_ok()) {
          accepting_stores_.insert(store);
        } else if (reply.response.status() == pb::STATUS_EXPIRED) {
          refusing_stores_.insert(store);
        } else {
          result_.failed_stores.insert(store);
        }
        if (--pending_count_ == 0) {
          select_target(time);
        }
      };
      context_.rpc.start_call(store, request, {}, {}, handle_reply, now);
    }
  }

  void commit_holder(TimePoint now) {
    CatalogEntries entries;
    for (auto& [id, entry] : request_.entries) {
      if (request_.segments.test(get_segment_offset(id.index)) &&
          !entry.holders.contains(*result_.target)) {
        entry.holders.insert(*result_.target);
        entries[id] = std::move(entry);
      }
    }
    const StoredExtent* extent = store_.find_extent(request_.id);
    if (entries.empty() || extent == nullptr) {
      send_segments(now);
      return;
    }
    // The copies do not depend on a quorum: a later verification commits their holder.
    context_.catalog.merge_entries(
        extent->name, std::move(entries),
        [self = shared_from_this()](bool /*is_visible*/, TimePoint time) {
          self->send_segments(time);
        },
        now);
  }

  void send_segments(TimePoint now) {
    while (pending_count_ < max_parallel_segments && request_.segments.any()) {
      const uint32_t index = *find_first_index(request_.id, request_.segments);
      request_.segments.reset(get_segment_offset(index));
      ++pending_count_;
      const SegmentId id = request_.id.get_segment_id(index);
      store_.load_segment(id, std::bind_front(&ExtentCopy::send_copy, shared_from_this(), id), now);
    }
    if (pending_count_ == 0) {
      callback_(result_, now);
    }
  }

  void send_copy(const SegmentId& id, pb::Status status, const SharedBytes& bytes, TimePoint now) {
    const auto finish = std::bind_front(&ExtentCopy::finish_copy, shared_from_this());
    const StoredExtent* extent = store_.find_extent(request_.id);
    if (status == pb::STATUS_OK && extent != nullptr) {
      RecordingAge age = store_.get_age(*extent, now);
      age.minimum = is_age_reset_ ? 0s : age.minimum;
      send_segment(context_, *result_.target, {extent->name, id, bytes, age},
                   TransferPriority::repair, finish, now);
    } else {
      context_.timers.schedule_timer(
          now, std::bind_front(finish, extent != nullptr ? status : pb::STATUS_NOT_FOUND));
    }
  }

  void finish_copy(pb::Status status, TimePoint now) {
    --pending_count_;
    if (status == pb::STATUS_OK) {
      ++result_.copied_count;
    } else if (status != pb::STATUS_NOT_FOUND) {
      // `STATUS_NOT_FOUND` is the result of the local read, and says nothing about the target.
      if (status == pb::STATUS_UNAVAILABLE || status == pb::STATUS_INVALID) {
        selector_.record_failure(*result_.target, now);
      }
      result_.failed_stores.insert(*result_.target);
      result_.outcome = CopyOutcome::failed;
      request_.segments.reset();
    }
    send_segments(now);
  }

  StorageContext& context_;
  SegmentStore& store_;
  StoreSelector& selector_;
  /// Its `segments` are those that have not been started.
  CopyRequest request_;
  const Callback callback_;
  CopyResult result_;
  std::vector<NodeId> preferred_stores_;
  HolderSet accepting_stores_;
  HolderSet refusing_stores_;
  /// Probes, and later segments, that are in progress.
  size_t pending_count_ = 0;
  /// See `CopyRequest::can_reset_age`.
  bool is_age_reset_ = false;
};

}  // namespace

void copy_extent(StorageContext& context, SegmentStore& store, StoreSelector& selector,
                 CopyRequest request, std::function<void(const CopyResult&, TimePoint)> callback,
                 TimePoint now) {
  std::make_shared<ExtentCopy>(context, store, selector, std::move(request), std::move(callback))
      ->select_target(now);
}

}  // namespace zephyr::storage
