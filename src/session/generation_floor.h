#pragma once

#include "base/key_value_store.h"
#include "session/session_context.h"

namespace zephyr {

/// Maintains and stores the bounds that every session message carries: `generation_floor`,
/// `deleted_generation` and `void_generations` of the `SessionContext`. They only rise.
class GenerationFloor {
 public:
  /// Loads the stored bounds.
  GenerationFloor(SessionContext& context, KeyValueStore& store);

  void raise_floor(uint64_t floor, uint64_t deleted_generation = 0);
  /// Invalidates the tickets of the cell of `region` up to `generation`.
  void raise_void_generation(const std::string& region, uint64_t generation);
  /// Raises `SessionContext::deleted_generation`, and returns whether `generation` is on disk.
  bool try_store_deleted_generation(uint64_t generation);

  /// Of the floor, the local entries and the local recordings.
  [[nodiscard]] uint64_t get_highest_generation() const;
  [[nodiscard]] bool is_stored() const { return stored_change_count_ == change_count_; }

  /// Repeats a failed commit.
  void advance_time(TimePoint now);
  [[nodiscard]] TimePoint get_next_wakeup() const { return retry_time_; }

 private:
  void save_state();

  SessionContext& context_;
  KeyValueStore& store_;
  uint64_t stored_deleted_generation_ = 0;
  uint64_t change_count_ = 0;
  uint64_t stored_change_count_ = 0;
  TimePoint retry_time_ = never;
};

}  // namespace zephyr
