#include "storage/orphan_sweeper.h"

namespace zephyr::storage {
namespace {

constexpr size_t max_probe_count = 16;
constexpr Duration batch_interval = 10ms;
/// The members have recovered by then, after a boot or a failed trim.
constexpr Duration sweep_retry_delay = 3s;
/// Within these limits, the pause between two passes is this share of `retention_age`.
constexpr int passes_per_retention_age = 32;
constexpr Duration min_pause = 1s;
constexpr Duration max_pause = 10min;

}  // namespace

OrphanSweeper::OrphanSweeper(StorageContext& context, CatalogReplica& replica, Trimmer& trimmer,
                             TimePoint now)
    : context_(context), replica_(replica), trimmer_(trimmer) {
  schedule_sweep(now + sweep_retry_delay);
}

void OrphanSweeper::schedule_sweep(TimePoint time) {
  if (timer_) {
    time = std::min(time, timer_->first);
    context_.timers.cancel_timer(*timer_);
  }
  timer_ =
      context_.timers.schedule_timer(time, std::bind_front(&OrphanSweeper::sweep_streams, this));
}

void OrphanSweeper::sweep_streams(TimePoint now) {
  timer_.reset();
  if (std::exchange(is_scanning_, true)) {
    return;
  }
  const auto read_batch = [first = cursor_](RecordStore& records, const ShardFilter& filter) {
    return scan_first_extents(records, filter, first);
  };
  const auto handle_batch = [this](std::optional<ExtentBatch> batch, bool, TimePoint time) {
    is_scanning_ = false;
    probe_batch(std::move(batch).value_or(ExtentBatch()), time);
  };
  replica_.start_scan(read_batch, handle_batch, now);
}

void OrphanSweeper::probe_batch(const ExtentBatch& batch, TimePoint now) {
  std::optional<ScanCursor> next = batch.next;
  for (const ScannedExtent& extent : batch.extents) {
    if (probe_count_ >= max_probe_count) {
      next = {get_record_key(extent.name)};
      break;
    }
    probe_if_expired(extent, now);
  }
  cursor_ = next.value_or(ScanCursor());
  const Duration pause =
      std::clamp(context_.config.retention_age / passes_per_retention_age, min_pause, max_pause);
  schedule_sweep(now + (next ? batch_interval : pause));
}

void OrphanSweeper::probe_if_expired(const ScannedExtent& extent, TimePoint now) {
  Probe probe{{extent.name}};
  for (const auto& [id, entry] : extent.record.entries) {
    probe.request.last_id = id;
    for (const NodeId holder : entry.holders) {
      if (context_.find_region(holder) && context_.view.find_node_status(holder)) {
        probe.holders.insert(holder);
      }
    }
    if (trimmer_.check_entry(/*is_over_quota=*/false, entry) != TrimResult::trimmed) {
      return;
    }
  }
  probe_holders(std::move(probe), now);
}

void OrphanSweeper::probe_holders(Probe extent, TimePoint now) {
  ++probe_count_;
  const auto probe = std::make_shared<Probe>(std::move(extent));
  probe->pending_count = probe->holders.size();
  const auto handle_reply = [this, probe](const Reply& reply, TimePoint time) {
    probe->may_have_copy |= !reply.is_ok() || !reply.response.segment_indexes().empty() ||
                            reply.response.has_unreadable_copies();
    if (--probe->pending_count == 0) {
      trim_extent(*probe, time);
    }
  };
  pb::Request call;
  to_proto(get_extent_id(probe->request.last_id).first_segment,
           call.mutable_list_copies()->mutable_extent());
  for (const NodeId holder : probe->holders) {
    context_.rpc.start_call(holder, call, {}, {}, handle_reply, now);
  }
  if (probe->pending_count == 0) {
    trim_extent(*probe, now);
  }
}

void OrphanSweeper::trim_extent(const Probe& probe, TimePoint now) {
  if (probe.may_have_copy) {
    finish_probe(probe.request.name, TrimResult::retained, now);
    return;
  }
  trimmer_.trim_stream(
      probe.request, std::bind_front(&OrphanSweeper::finish_probe, this, probe.request.name), now);
}

void OrphanSweeper::finish_probe(const StreamName& name, TrimResult result, TimePoint now) {
  --probe_count_;
  if (result == TrimResult::unavailable) {
    schedule_sweep(now + sweep_retry_delay);
  } else if (result == TrimResult::trimmed) {
    const auto read_next = [name](RecordStore& records, const ShardFilter&) {
      return read_first_extent(records, name);
    };
    const auto probe_next = [this](const std::optional<std::optional<ScannedExtent>>& extent, bool,
                                   TimePoint time) {
      --probe_count_;
      if (extent && *extent) {
        probe_if_expired(**extent, time);
      }
    };
    ++probe_count_;
    replica_.start_scan(read_next, probe_next, now);
  }
}

}  // namespace zephyr::storage
