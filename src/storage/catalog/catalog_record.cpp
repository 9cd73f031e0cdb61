#include "storage/catalog/catalog_record.h"

#include "wire/segment_format.h"

namespace zephyr::storage {
namespace {

template <typename Map>
void copy_value(const Map& source, const typename Map::key_type& key, Map& destination) {
  if (const auto value = source.find(key); value != source.end()) {
    destination.insert(*value);
  }
}

/// Incomplete ids follow the other ids of their start, so they are a second range.
template <typename Map>
void erase_ids_below(Map& values, const SegmentId& point) {
  SegmentId incomplete_start = point;
  incomplete_start.index = incomplete_index_bits;
  values.erase(values.begin(), values.lower_bound(std::min(point, incomplete_start)));
  for (auto value = values.lower_bound(incomplete_start);
       value != values.end() && get_complete_id(value->first) < point;) {
    value = values.erase(value);
  }
}

}  // namespace

void CatalogEntry::merge_entry(const CatalogEntry& other) {
  if (conflicts_with(other)) {
    if (other.ballot > ballot) {
      *this = other;
    }
    return;
  }
  if (!has_bytes()) {
    size_bytes = other.size_bytes;
    checksum = other.checksum;
    duration = other.has_bytes() ? other.duration : std::max(duration, other.duration);
  }
  ballot = std::max(ballot, other.ballot);
  if (!media_info) {
    media_info = other.media_info;
  }
  holders.insert_all(other.holders);
  is_durable |= other.is_durable;
  age = std::max(age, other.age);
}

void Broadcast::merge_broadcast(const Broadcast& other) {
  if (other.start_time != 0s && (start_time == 0s || other.start_time < start_time)) {
    start_time = other.start_time;
  }
  end_time = std::max(end_time, other.end_time);
  nodes.insert_all(other.nodes);
  merge_region_limit(regions, other.regions);
  unverified_holders.insert_all(other.unverified_holders);
  fence = std::max(fence, other.fence);
  is_sealed |= other.is_sealed;
  is_deleted |= other.is_deleted;
  last_id = std::max(last_id, other.last_id);
  sealed_id = std::max(sealed_id, other.sealed_id);
  sealed_resumption = std::max(sealed_resumption, other.sealed_resumption);
}

void CatalogHead::merge_head(const CatalogHead& other) {
  deleted_generation_end = std::max(deleted_generation_end, other.deleted_generation_end);
  if (const Deletions replaced{std::min(trim_point, other.trim_point)};
      trim_point != other.trim_point && replaced.is_requested()) {
    deleted_generation_end = std::max(deleted_generation_end, replaced.trim_point.generation);
  }
  trim_point = std::max(trim_point, other.trim_point);
  compaction_point = std::max(compaction_point, other.compaction_point);
  order_promise = std::max({order_promise, other.order_promise, other.order_ballot});
  if (other.order_ballot > order_ballot) {
    order_ballot = other.order_ballot;
    order = other.order;
  }
}

void CatalogRecord::merge_record(const CatalogRecord& other) {
  const bool raises_compaction_point = other.compaction_point > compaction_point;
  merge_head(other);
  if (raises_compaction_point) {
    erase_compacted_values();
  }
  for (const auto& [generation, broadcast] : other.broadcasts) {
    if (generation >= compaction_point.generation) {
      broadcasts[generation].merge_broadcast(broadcast);
    } else if (broadcast.is_deleted) {
      broadcasts[generation].is_deleted = true;
    }
  }
  auto hint = entries.end();
  for (const auto& [id, entry] : other.entries) {
    if (get_complete_id(id) < compaction_point) {
      continue;
    }
    const size_t entry_count = entries.size();
    const auto merged = entries.try_emplace(hint, id, entry);
    hint = std::next(merged);
    if (entries.size() == entry_count) {
      merged->second.merge_entry(entry);
    }
    if (const auto promise = promises.find(id);
        promise != promises.end() && promise->second <= merged->second.ballot) {
      promises.erase(promise);
    }
    SegmentId& last_id = broadcasts[id.generation].last_id;
    last_id = is_incomplete_id(id) ? last_id : std::max(last_id, id);
  }
  for (const auto& [id, ballot] : other.promises) {
    const auto entry = entries.find(id);
    if (get_complete_id(id) >= compaction_point &&
        (entry == entries.end() || entry->second.ballot < ballot)) {
      promises[id] = std::max(promises[id], ballot);
    }
  }
}

void CatalogRecord::erase_compacted_values() {
  erase_ids_below(entries, compaction_point);
  erase_ids_below(promises, compaction_point);
  for (auto broadcast = broadcasts.begin();
       broadcast != broadcasts.end() && broadcast->first < compaction_point.generation;) {
    if (broadcast->second.is_deleted) {
      (broadcast++)->second = {.is_deleted = true};
    } else {
      broadcast = broadcasts.erase(broadcast);
    }
  }
}

void CatalogRecord::merge_deletions(const Deletions& deletions) {
  trim_point = std::max(trim_point, deletions.trim_point);
  for (const uint64_t generation : deletions.generations) {
    if (generation >= trim_point.generation) {
      broadcasts[generation].is_deleted = true;
    }
  }
}

void CatalogRecord::erase_index_only_broadcasts() {
  absl::erase_if(broadcasts, [this](const auto& item) {
    const auto& [generation, broadcast] = item;
    if (broadcast.unverified_holders.empty() ||
        broadcast != Broadcast{.unverified_holders = broadcast.unverified_holders}) {
      return false;
    }
    // `Broadcast::last_id` omits incomplete ids.
    const StreamId stream = entries.empty() ? StreamId() : entries.begin()->first.stream;
    const auto entry = entries.lower_bound(get_first_id(stream, generation));
    return entry == entries.end() || entry->first.generation != generation;
  });
}

const RegionLimit& CatalogRecord::get_region_limit(uint64_t generation) const {
  const auto broadcast = broadcasts.find(generation);
  return broadcast == broadcasts.end() ? no_region_limit : broadcast->second.regions;
}

bool CatalogRecord::is_broadcast_deleted(uint64_t generation) const {
  const auto broadcast = broadcasts.find(generation);
  return broadcast != broadcasts.end() && broadcast->second.is_deleted;
}

bool CatalogRecord::is_trimmed(const SegmentId& id) const {
  return get_complete_id(id) < trim_point || is_broadcast_deleted(id.generation);
}

const CatalogEntry* CatalogRecord::find_entry(const SegmentId& id) const {
  const auto entry = entries.find(id);
  return entry == entries.end() || is_trimmed(id) ? nullptr : &entry->second;
}

Ballot CatalogRecord::get_promise(const SegmentId& id) const {
  const auto entry = entries.find(id);
  const auto promise = promises.find(id);
  const auto broadcast = broadcasts.find(id.generation);
  return std::max({entry == entries.end() ? Ballot::none : entry->second.ballot,
                   promise == promises.end() ? Ballot::none : promise->second,
                   broadcast == broadcasts.end() ? Ballot::none : broadcast->second.fence});
}

bool CatalogRecord::accepts_delta(const CatalogRecord& delta) const {
  const auto is_current = [](Ballot ballot, Ballot promise) {
    return ballot == Ballot::none || ballot >= promise;
  };
  const auto accepts_entry = [&](const auto& proposal) {
    const auto& [id, entry] = proposal;
    const auto merged = entries.find(id);
    return is_current(entry.ballot, get_promise(id)) &&
           (merged == entries.end() || !merged->second.conflicts_with(entry));
  };
  const auto accepts_promise = [&](const auto& promise) {
    return is_current(promise.second, get_promise(promise.first));
  };
  const auto accepts_fence = [&](const auto& proposal) {
    const auto merged = broadcasts.find(proposal.first);
    return merged == broadcasts.end() || is_current(proposal.second.fence, merged->second.fence);
  };
  return is_current(delta.order_promise, order_promise) &&
         std::ranges::all_of(delta.entries, accepts_entry) &&
         std::ranges::all_of(delta.promises, accepts_promise) &&
         std::ranges::all_of(delta.broadcasts, accepts_fence);
}

Ballot CatalogRecord::find_highest_ballot() const {
  Ballot highest = order_promise;
  for (const auto& [id, entry] : entries) {
    highest = std::max(highest, entry.ballot);
  }
  for (const auto& [id, ballot] : promises) {
    highest = std::max(highest, ballot);
  }
  for (const auto& [generation, broadcast] : broadcasts) {
    highest = std::max(highest, broadcast.fence);
  }
  return highest;
}

CatalogRecord CatalogRecord::select_values(const CatalogRecord& delta) const {
  CatalogRecord selection;
  selection.trim_point = trim_point;
  selection.compaction_point = compaction_point;
  if (delta.order_promise != Ballot::none) {
    selection.merge_head(*this);
  }
  const auto select_id = [&](const SegmentId& id) {
    copy_value(entries, id, selection.entries);
    copy_value(promises, id, selection.promises);
    copy_value(broadcasts, id.generation, selection.broadcasts);
  };
  for (const auto& [id, entry] : delta.entries) {
    select_id(id);
  }
  for (const auto& [id, ballot] : delta.promises) {
    select_id(id);
  }
  for (const auto& [generation, broadcast] : delta.broadcasts) {
    copy_value(broadcasts, generation, selection.broadcasts);
  }
  return selection;
}

}  // namespace zephyr::storage
