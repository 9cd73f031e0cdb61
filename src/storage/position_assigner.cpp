#include "storage/position_assigner.h"

namespace zephyr::storage {
namespace {

/// Further streams get their positions at the next verification of their extents.
constexpr size_t max_assigned_stream_count = 65'536;
/// Bound the memory of the listings. Each start and end of a broadcast takes one, for several round
/// trips, so this many short records are listed at once, but only 16 long ones.
constexpr size_t max_assigning_listing_count = 512;
constexpr size_t long_record_listing_weight = max_assigning_listing_count / 16;
constexpr size_t entries_per_listing_weight = 256;
/// More waiting extents of one stream share a listing.
constexpr size_t max_separate_extent_count = 16;
/// A listing reads the whole record, and each segment behind a hole would start one.
constexpr Duration assigning_listing_interval = 1s;
constexpr Duration assignment_retry_delay = 2s;
/// The streams beyond these limits read their order for each segment.
constexpr size_t max_cached_order_count = 16'384;
constexpr size_t max_cached_run_count = 32;

void run_callbacks(std::vector<PositionAssigner::Callback>& callbacks, bool is_confirmed,
                   TimePoint now) {
  for (const PositionAssigner::Callback& callback : std::exchange(callbacks, {})) {
    callback(is_confirmed, now);
  }
}

}  // namespace

void PositionAssigner::confirm_extent(const StreamName& name, const ExtentId& id, Callback callback,
                                      TimePoint now) {
  if (name.get_id() != id.first_segment.stream || get_members(name).size() != 2) {
    callback(/*is_confirmed=*/true, now);
  } else if (std::vector<Callback>* callbacks = insert_extent(name, id)) {
    callbacks->push_back(std::move(callback));
  } else {
    callback(/*is_confirmed=*/false, now);
  }
}

void PositionAssigner::confirm_entry(const StreamName& name, const SegmentId& id,
                                     const CatalogWrite& commit, Callback callback, TimePoint now) {
  const auto cached = cached_orders_.extract(name.get_text());
  const auto broadcast = commit.record.broadcasts.find(id.generation);
  // Only a read finds the later entries that have waited for this one.
  if (cached && cached.mapped().next_id == id && broadcast != commit.record.broadcasts.end() &&
      broadcast->second.last_id == id && get_members(name).size() == 2 &&
      commit.voters == get_members(name) && !streams_.contains(name.get_text())) {
    CatalogRecord record = commit.record;
    record.order = cached.mapped();
    if (const std::optional<SegmentOrder> order = continue_order(record);
        order && *order != record.order) {
      const auto stream = std::make_shared<Stream>(Stream{
          .name = name, .active_id = get_extent_id(id), .active_callbacks = {std::move(callback)}});
      streams_.emplace(name.get_text(), stream);
      propose_order(stream, record.order, *order, commit.voters, now);
      return;
    }
  }
  confirm_extent(name, get_extent_id(id), std::move(callback), now);
}

void PositionAssigner::schedule_extent(const StreamName& name, const ExtentId& id) {
  // A salvaged extent can lack its name.
  if (name.get_id() == id.first_segment.stream && get_members(name).size() == 2) {
    insert_extent(name, id);
  }
}

void PositionAssigner::schedule_seal(const StreamName& name, uint64_t generation) {
  cached_orders_.erase(name.get_text());
  if (get_members(name).size() <= 2) {
    insert_extent(name, {get_first_id(name.get_id(), generation)});
  }
}

std::vector<PositionAssigner::Callback>* PositionAssigner::insert_extent(const StreamName& name,
                                                                         const ExtentId& id) {
  auto stream = streams_.find(name.get_text());
  if (stream == streams_.end()) {
    if (streams_.size() >= max_assigned_stream_count) {
      ++overflow_count_;
      return nullptr;
    }
    stream = streams_.emplace(name.get_text(), std::make_shared<Stream>(Stream{name})).first;
    context_.timers.schedule_timer(
        TimePoint::min(),
        std::bind_front(&PositionAssigner::read_next_extent, this, stream->second));
  }
  return &stream->second->waiting_extents[id];
}

void PositionAssigner::read_next_extent(const StreamPtr& stream, TimePoint now) {
  if (stream->waiting_extents.empty() || get_members(stream->name).size() > 2) {
    streams_.erase(stream->name.get_text());
    for (auto& [id, callbacks] : stream->waiting_extents) {
      run_callbacks(callbacks, /*is_confirmed=*/true, now);
    }
    return;
  }
  auto extent = stream->waiting_extents.extract(stream->waiting_extents.begin());
  stream->active_id = extent.key();
  stream->active_callbacks = std::move(extent.mapped());
  const auto is_reachable = [this](NodeId member) {
    return context_.view.find_node_status(member).has_value();
  };
  if (!std::ranges::all_of(get_members(stream->name), is_reachable)) {
    finish_extent(stream, /*is_committed=*/false, 0s, now);
    return;
  }
  if (stream->waiting_extents.size() > max_separate_extent_count) {
    queue_listing(stream, long_record_listing_weight, now);
    return;
  }
  CatalogRange range = get_extent_range(stream->active_id);
  range.includes_order = true;
  context_.catalog.read_range(stream->name, std::move(range),
                              std::bind_front(&PositionAssigner::spread_entries, this, stream),
                              now);
}

void PositionAssigner::spread_entries(const StreamPtr& stream, CatalogRead read, TimePoint now) {
  if (!read.has_quorum || read.voters != get_members(stream->name)) {
    finish_extent(stream, /*is_committed=*/false, 0s, now);
  } else if (read.are_entries_committed) {
    commit_positions(stream, read, now);
  } else {
    CatalogEntries entries = read.record.entries;
    auto handle_result = [this, stream, read = std::move(read)](bool is_visible, TimePoint time) {
      if (is_visible) {
        commit_positions(stream, read, time);
      } else {
        finish_extent(stream, /*is_committed=*/false, 0s, time);
      }
    };
    context_.catalog.merge_entries(stream->name, std::move(entries), std::move(handle_result), now);
  }
}

void PositionAssigner::commit_positions(const StreamPtr& stream, const CatalogRead& read,
                                        TimePoint now) {
  const std::optional<SegmentOrder> order = continue_order(read.record);
  if (!order) {
    queue_listing(
        stream,
        std::min(1 + read.entry_count / entries_per_listing_weight, long_record_listing_weight),
        now);
  } else if (*order == read.record.order && (read.is_order_committed || *order == SegmentOrder())) {
    finish_extent(stream, /*is_committed=*/true, 0s, now);
  } else {
    propose_order(stream, read.record.order, *order, read.voters, now);
  }
}

void PositionAssigner::propose_order(const StreamPtr& stream, const SegmentOrder& base,
                                     const SegmentOrder& order, const HolderSet& voters,
                                     TimePoint now) {
  const auto handle_order = [this, stream, order](const std::optional<SegmentOrder>& committed,
                                                  bool has_quorum, TimePoint time) {
    // Another proposal has preceded this one, and may lack its entries.
    if (committed && committed != order) {
      std::ranges::move(std::exchange(stream->active_callbacks, {}),
                        std::back_inserter(stream->waiting_extents[stream->active_id]));
    }
    if (committed == order && has_quorum) {
      cache_order(stream->name, order);
      finish_extent(stream, /*is_committed=*/true, 0s, time);
    } else if (committed) {
      verify_order(stream, 0s, time);
    } else {
      finish_extent(stream, /*is_committed=*/false, 0s, time);
    }
  };
  context_.catalog.propose_order(stream->name, base, order, voters, handle_order, now);
}

void PositionAssigner::cache_order(const StreamName& name, const SegmentOrder& order) {
  // A broadcast that ends without a seal of this node leaves its order here.
  if (cached_orders_.size() >= max_cached_order_count) {
    cached_orders_.clear();
  }
  if (order.runs.size() <= max_cached_run_count) {
    cached_orders_[name.get_text()] = order;
  }
}

void PositionAssigner::queue_listing(const StreamPtr& stream, size_t weight, TimePoint now) {
  stream->listing_weight = weight;
  waiting_listings_.push_back(stream);
  start_listings(now);
}

void PositionAssigner::start_listings(TimePoint now) {
  while (!waiting_listings_.empty() && active_listing_weight_ < max_assigning_listing_count) {
    const RequestId request{++listing_count_};
    const StreamPtr stream = active_listings_[request] = std::move(waiting_listings_.front());
    waiting_listings_.pop_front();
    active_listing_weight_ += stream->listing_weight;
    stream->covered_extents = std::exchange(stream->waiting_extents, {});
    lister_.list_segments({request, stream->name}, now);
  }
}

void PositionAssigner::handle_listing(const SegmentsListed& listing) {
  const bool is_committed =
      listing.segments && !listing.is_order_provisional && !listing.is_order_stale;
  // The entries of an order at its limit can get no positions, so nothing waits for those.
  const bool is_full = listing.is_order_provisional && !listing.unavailability.value().is_temporary;
  // The timer supplies the current time.
  context_.timers.schedule_timer(
      TimePoint::min(), [this, request = listing.request, is_committed, is_full](TimePoint now) {
        const StreamPtr stream = active_listings_.extract(request).mapped();
        active_listing_weight_ -= stream->listing_weight;
        if (is_committed) {
          verify_order(stream, assigning_listing_interval, now);
        } else {
          finish_extent(stream, /*is_committed=*/is_full, assigning_listing_interval, now);
        }
        start_listings(now);
      });
}

void PositionAssigner::verify_order(const StreamPtr& stream, Duration delay, TimePoint now) {
  if (stream->active_callbacks.empty() && stream->covered_extents.empty()) {
    finish_extent(stream, /*is_committed=*/true, delay, now);
    return;
  }
  const auto handle_read = [this, stream, delay](const CatalogRead& read, TimePoint time) {
    finish_extent(stream, read.is_order_committed, delay, time);
  };
  const SegmentId& id = stream->active_id.first_segment;
  context_.catalog.read_range(stream->name, {id, id, /*includes_order=*/true}, handle_read, now);
}

void PositionAssigner::finish_extent(const StreamPtr& stream, bool is_committed, Duration delay,
                                     TimePoint now) {
  if (!is_committed) {
    stream->waiting_extents.try_emplace(stream->active_id);
  }
  for (auto& [id, callbacks] : std::exchange(stream->covered_extents, {})) {
    std::ranges::move(callbacks, std::back_inserter(is_committed ? stream->active_callbacks
                                                                 : stream->waiting_extents[id]));
  }
  run_callbacks(stream->active_callbacks, is_committed, now);
  context_.timers.schedule_timer(
      now + (is_committed ? delay : assignment_retry_delay),
      std::bind_front(&PositionAssigner::read_next_extent, this, stream));
}

void PositionAssigner::collect_metrics(MetricsSink& sink) const {
  sink.add_counter("storage_deferred_positions_total",
                   "Extents whose positions were left to a later verification, at the limit of "
                   "waiting streams.",
                   overflow_count_);
}

}  // namespace zephyr::storage
