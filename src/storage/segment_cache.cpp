#include "storage/segment_cache.h"

namespace zephyr::storage {
namespace {

constexpr uint64_t max_size_bytes = uint64_t{128} << 20;

}  // namespace

const SharedBytes* SegmentCache::find_segment(const SegmentId& id) const {
  const auto entry = entries_.find(id);
  return entry == entries_.end() ? nullptr : &entry->second.bytes;
}

void SegmentCache::insert_segment(const SegmentId& id, const SharedBytes& bytes, TimePoint now) {
  const auto timer =
      timers_.schedule_timer(now + lifetime_, [this, id](TimePoint) { evict_segment(id); });
  entries_[id] = {bytes, timer};
  ids_by_expiry_[timer] = id;
  size_bytes_ += bytes.size();
  while (size_bytes_ > max_size_bytes) {
    evict_segment(ids_by_expiry_.begin()->second);
  }
}

void SegmentCache::evict_deleted_segments(StreamId stream, const Deletions& deletions) {
  std::vector<SegmentId> ids;
  for (auto entry = entries_.lower_bound({stream});
       entry != entries_.end() && entry->first.stream == stream; ++entry) {
    if (deletions.contains(entry->first)) {
      ids.push_back(entry->first);
    }
  }
  std::ranges::for_each(ids, std::bind_front(&SegmentCache::evict_segment, this));
}

void SegmentCache::evict_segment(SegmentId id) {
  const auto entry = entries_.extract(id);
  timers_.cancel_timer(entry.mapped().expiry_timer);
  ids_by_expiry_.erase(entry.mapped().expiry_timer);
  size_bytes_ -= entry.mapped().bytes.size();
}

}  // namespace zephyr::storage
