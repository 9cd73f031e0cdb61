#include "storage/orphan_sweeper.h"

namespace zephyr::storage {
namespace {

constexpr size_t max_probe_count = 16;
constexpr size_t batch_stream_count = 1024;
constexpr Duration batch_interval = 10ms;
/// The members have recovered by then, after a boot or a failed trim.
constexpr Duration sweep_retry_delay = 3s;
/// Within these limits, the pause between two passes is this share of `retention_age`.
constexpr int passes_per_retention_age = 32;
constexpr Duration min_pause = 1s;
constexpr Duration max_pause = 10min;

}  // namespace

OrphanSweeper::OrphanSweeper(StorageContext& context, const CatalogReplica& replica,
                             Trimmer& trimmer, TimePoint now)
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
  size_t stream_count = 0;
  const auto visit = [&](const StreamName& name, const CatalogRecord& record, Duration age_offset) {
    if (++stream_count > batch_stream_count || probe_count_ >= max_probe_count) {
      next_stream_ = name.get_id();
      schedule_sweep(now + batch_interval);
      return false;
    }
    if (auto extent = find_expired_extent(name, record, age_offset)) {
      probe_holders(std::move(*extent), now);
    }
    return true;
  };
  replica_.visit_streams(std::exchange(next_stream_, {}), visit, now);
  schedule_sweep(now + std::clamp(context_.config.retention_age / passes_per_retention_age,
                                  min_pause, max_pause));
}

std::optional<OrphanSweeper::Probe> OrphanSweeper::find_expired_extent(const StreamName& name,
                                                                       const CatalogRecord& record,
                                                                       Duration age_offset) const {
  const auto first =
      std::find_if(record.entries.lower_bound(record.trim_point), record.entries.end(),
                   [&](const auto& entry) { return !record.is_trimmed(entry.first); });
  if (first == record.entries.end()) {
    return std::nullopt;
  }
  Probe probe{{name}};
  for (const auto& [id, stored_entry] : std::ranges::subrange(first, record.entries.end())) {
    if (get_extent_id(id) != get_extent_id(first->first)) {
      break;
    }
    probe.request.last_id = id;
    CatalogEntry entry = stored_entry;
    entry.age += age_offset;
    for (const NodeId holder : entry.holders) {
      if (context_.find_region(holder) && context_.view.find_node_status(holder)) {
        probe.holders.insert(holder);
      }
    }
    if (trimmer_.check_entry(/*is_over_quota=*/false, entry) != TrimResult::trimmed) {
      return std::nullopt;
    }
  }
  return probe;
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
    const auto visit = [&](const StreamName& other, const CatalogRecord& record, Duration offset) {
      if (auto next = other == name ? find_expired_extent(name, record, offset) : std::nullopt) {
        probe_holders(std::move(*next), now);
      }
      return other.get_id() == name.get_id();
    };
    replica_.visit_streams(name.get_id(), visit, now);
  }
}

}  // namespace zephyr::storage
