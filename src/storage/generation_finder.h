#pragma once

#include <deque>

#include "storage/storage_context.h"

namespace zephyr::storage {

/// Asks every reachable store whether it has a later broadcast of a stream.
class GenerationFinder {
 public:
  /// Gets a recorded generation above the requested one, or else the requested one.
  using Callback = std::function<void(uint64_t generation)>;

  explicit GenerationFinder(StorageContext& context) : context_(context) {}

  void find_later_generation(const StreamName& name, uint64_t generation, Callback callback,
                             TimePoint now);

 private:
  struct Lookup {
    StreamName name;
    uint64_t generation = 0;
    Callback callback;
    size_t pending_count = 0;
  };

  void start_lookups(TimePoint now);

  StorageContext& context_;
  std::deque<Lookup> queued_lookups_;
  size_t call_count_ = 0;
};

}  // namespace zephyr::storage
