#pragma once

#include "storage/timer_queue.h"

namespace zephyr::storage {

/// About a millisecond of work.
inline constexpr size_t max_slice_entry_count = 512;
inline constexpr Duration slice_interval = 1ms;

/// Calls `visit(key, value, now)` for each entry of the ordered `table` from `first_key` on, in
/// slices, so that the storage thread runs its other work in between. The first slice runs during
/// this call, and `finish(now)` follows the last. Only `visit` must not insert or erase entries.
template <typename Table, typename Visitor, typename Callback>
void sweep_table(TimerQueue& timers, Table& table, Visitor visit, Callback finish, TimePoint now,
                 const typename Table::key_type& first_key = {}) {
  auto entry = table.lower_bound(first_key);
  for (size_t count = 0; entry != table.end() && count < max_slice_entry_count; ++entry, ++count) {
    visit(entry->first, entry->second, now);
  }
  if (entry == table.end()) {
    finish(now);
    return;
  }
  timers.schedule_timer(
      now + slice_interval,
      [&timers, &table, visit = std::move(visit), finish = std::move(finish), key = entry->first](
          TimePoint time) { sweep_table(timers, table, visit, finish, time, key); });
}

}  // namespace zephyr::storage
