#include "storage/extent_cache.h"

namespace zephyr::storage {
namespace {

/// About 80 MB. Further reads are not cached.
constexpr size_t max_cached_extent_count = 4096;
constexpr Duration extent_cache_lifetime = 30s;

}  // namespace

void ExtentCache::read_extent(const StreamName& name, const ExtentId& id, Callback callback,
                              TimePoint now) {
  auto handle_read = [this, key = Key{id, name.get_text()}, callback = std::move(callback)](
                         CatalogRead result, TimePoint time) {
    const auto read = std::make_shared<const CatalogRead>(std::move(result));
    if (read->has_quorum && reads_.size() < max_cached_extent_count &&
        reads_.insert_or_assign(key, read).second) {
      context_.timers.schedule_timer(time + extent_cache_lifetime,
                                     [this, key](TimePoint) { reads_.erase(key); });
    }
    callback(read, time);
  };
  context_.catalog.read_range(name, get_extent_range(id), std::move(handle_read), now);
}

ExtentRead ExtentCache::find_entry(const StreamName& name, const SegmentId& id) const {
  const auto read = reads_.find({get_extent_id(id), name.get_text()});
  const CatalogEntry* entry = read == reads_.end() ? nullptr : read->second->record.find_entry(id);
  return entry != nullptr && entry->has_bytes() ? read->second : nullptr;
}

}  // namespace zephyr::storage
