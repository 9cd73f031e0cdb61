#include "storage/deletion/deletion_spiller.h"

#include "storage/table_sweep.h"

namespace zephyr::storage {
namespace {

constexpr Duration spill_check_interval = 10s;

}  // namespace

DeletionSpiller::DeletionSpiller(StorageContext& context, TrimPointCache& trim_points,
                                 CatalogTable& table, const Recorder& recorder, TimePoint now)
    : context_(context), trim_points_(trim_points), table_(table), recorder_(recorder) {
  schedule_batch(/*has_excess=*/false, now);
}

void DeletionSpiller::schedule_batch(bool has_excess, TimePoint now) {
  context_.timers.schedule_timer(now + (has_excess ? slice_interval : spill_check_interval),
                                 std::bind_front(&DeletionSpiller::start_batch, this));
}

void DeletionSpiller::start_batch(TimePoint now) {
  const bool had_excess_fence = erase_excess_fences();
  const auto entries = trim_points_.list_excess_entries(max_slice_entry_count);
  if (entries.empty()) {
    schedule_batch(had_excess_fence, now);
    return;
  }
  const auto merge_entries = [entries](RecordStore& records) {
    for (const TrimPointCache::NamedEntry& entry : entries) {
      CatalogRecord delta;
      delta.merge_deletions(entry.deletions);
      records.merge_record(get_record_key(entry.name), delta);
    }
    return true;
  };
  const auto erase_entries = [this, entries](std::optional<bool>, bool is_synced, TimePoint time) {
    if (is_synced) {
      trim_points_.erase_entries(entries);
    }
    schedule_batch(is_synced, time);
  };
  table_.start_transaction(merge_entries, erase_entries, now, SyncMode::await);
}

bool DeletionSpiller::erase_excess_fences() {
  TrimPointCache& fences = context_.deletion_fence.get_deletions();
  auto entries = fences.list_excess_entries(max_slice_entry_count);
  const bool has_excess = !entries.empty();
  std::erase_if(entries, [&](const TrimPointCache::NamedEntry& entry) {
    const bool is_recorded =
        recorder_.find_recording_generation(entry.name.get_id(), entry.name.get_text()).has_value();
    if (is_recorded) {
      fences.record_deletions(entry.name, entry.deletions);
    }
    return is_recorded;
  });
  fences.erase_entries(entries);
  return has_excess;
}

}  // namespace zephyr::storage
