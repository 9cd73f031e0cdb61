#include "storage/extent_locator.h"

namespace zephyr::storage {
namespace {

/// Further requests wait for one lookup to end, and share the next.
constexpr size_t max_lookups_per_stream = 4;
/// Further lookups are not cached.
constexpr size_t max_cached_streams = 4096;
constexpr Duration cache_lifetime = 30s;

}  // namespace

void ExtentLocator::look_up_locations(const StreamName& name, Callback callback, TimePoint now) {
  StreamLookups& lookups = lookups_[name.get_id()];
  lookups.waiting_callbacks.push_back(std::move(callback));
  if (lookups.active_count < max_lookups_per_stream) {
    start_lookup(name, now);
  }
}

Locations ExtentLocator::find_cached_locations(StreamId stream) const {
  const auto entry = cache_.find(stream);
  return entry == cache_.end() ? nullptr : entry->second;
}

void ExtentLocator::start_lookup(const StreamName& name, TimePoint now) {
  StreamLookups& lookups = lookups_.at(name.get_id());
  ++lookups.active_count;
  auto handle_result = [this, name, callbacks = std::exchange(lookups.waiting_callbacks, {})](
                           const ExtentLookup& lookup, TimePoint time) {
    const auto locations = std::make_shared<const ExtentLookup>(lookup);
    missing_quorum_count_ += lookup.has_quorum ? 0 : 1;
    cache_locations(name.get_id(), locations, time);
    for (const Callback& callback : callbacks) {
      callback(locations, time);
    }
    StreamLookups& current = lookups_.at(name.get_id());
    --current.active_count;
    if (!current.waiting_callbacks.empty()) {
      start_lookup(name, time);
    } else if (current.active_count == 0) {
      lookups_.erase(name.get_id());
    }
  };
  look_up_extents(context_, name, std::move(handle_result), now);
}

void ExtentLocator::cache_locations(StreamId stream, const Locations& locations, TimePoint now) {
  if (locations->has_quorum && cache_.size() < max_cached_streams &&
      cache_.insert_or_assign(stream, locations).second) {
    context_.timers.schedule_timer(now + cache_lifetime,
                                   [this, stream](TimePoint) { cache_.erase(stream); });
  }
}

}  // namespace zephyr::storage
