#include "storage/replayer.h"

#include "storage/segment_transfer.h"
#include "wire/segment_format.h"

namespace zephyr::storage {
namespace {

/// Further requests fail at once.
constexpr size_t max_fetch_requests = 16384;
/// Further fetches wait, which bounds the buffers.
constexpr size_t max_active_rounds = 128;
constexpr Duration segment_cache_lifetime = 2min;
constexpr Duration fetch_timeout = 10s;
constexpr Duration fetch_retry_delay = 250ms;
/// Far above the timeout of a download, which each further attempt at a hung disk costs.
constexpr Duration avoidance_duration = 1min;

/// Retention puts the trim point after a segment, and a request at the start of a generation.
bool has_requested_deletion(const CatalogRecord& record, const SegmentId& id) {
  return record.is_broadcast_deleted(id.generation) ||
         (record.is_trimmed(id) &&
          record.trim_point == get_first_id(id.stream, record.trim_point.generation));
}

/// Returns the segment with the id that clients know.
Result<SharedBytes> assign_complete_id(const SharedBytes& bytes) {
  const Result<Segment> segment = parse_segment(bytes);
  if (!segment) {
    return std::unexpected(segment.error());
  }
  SegmentBuilder builder;
  for (const MediaFrame& frame : segment->frames) {
    // A builder has accepted these frames before.
    std::ignore = builder.try_add_frame(frame);
  }
  return builder.encode_segment(get_complete_id(segment->header.id));
}

}  // namespace

Replayer::Replayer(StorageContext& context, StorageListener& listener)
    : context_(context),
      listener_(listener),
      extent_cache_(context),
      lister_(context, std::bind_front(&StorageListener::handle_segments_listed, &listener),
              /*serves_clients=*/true),
      segment_cache_(context.timers, segment_cache_lifetime) {}

void Replayer::fetch_segment(const FetchSegment& request, TimePoint now) {
  if (requested_ids_.size() >= max_fetch_requests) {
    ++overflow_count_;
    listener_.handle_segment_fetched(
        {request.request,
         make_error("this edge has its limit of {} waiting segment requests; retry later",
                    max_fetch_requests)});
    return;
  }
  SegmentId id = request.id;
  // The name decides which stream a client may read.
  id.stream = request.name.get_id();
  const FetchKey key{id,
                     request.name.get_text(),
                     request.accepts_incomplete,
                     request.allows_partial,
                     request.requires_deletion_check,
                     request.omits_bytes};
  requested_ids_.emplace(request.request, key);
  FetchPtr& fetch = fetches_[key];
  if (!fetch) {
    fetch = std::make_shared<Fetch>(request.name, id, request.accepts_incomplete,
                                    request.allows_partial, request.requires_deletion_check,
                                    request.omits_bytes);
    enqueue_fetch(fetch);
  }
  (fetch->deadline ? fetch->late_requests : fetch->requests).push_back(request.request);
  start_waiting_fetches(now);
}

void Replayer::cancel_request(RequestId request) {
  lister_.cancel_request(request);
  const auto entry = requested_ids_.extract(request);
  if (entry.empty()) {
    return;
  }
  Fetch& fetch = *fetches_.at(entry.mapped());
  std::erase(fetch.requests, request);
  std::erase(fetch.late_requests, request);
  if (!fetch.has_requests() && !fetch.is_round_active) {
    waiting_fetches_.erase(fetch.queue_position);
    fetches_.erase(entry.mapped());
  }
}

void Replayer::enqueue_fetch(const FetchPtr& fetch) {
  fetch->queue_position = ++last_queue_position_;
  waiting_fetches_.emplace(fetch->queue_position, fetch);
}

void Replayer::start_waiting_fetches(TimePoint now) {
  while (active_round_count_ < max_active_rounds && !waiting_fetches_.empty()) {
    ++active_round_count_;
    const FetchPtr fetch = std::move(waiting_fetches_.extract(waiting_fetches_.begin()).mapped());
    fetch->is_round_active = true;
    fetch->is_proof_of_absence = false;
    fetch->is_absent_from_live_stores = false;
    const ExtentRead cached =
        fetch->deadline ? nullptr : extent_cache_.find_entry(fetch->name, fetch->id);
    fetch->deadline = fetch->deadline.value_or(now + fetch_timeout);
    if (cached) {
      start_round(fetch, cached, now);
    } else {
      fetch->is_proof_of_absence = true;
      fetch->is_absent_from_live_stores = true;
      read_entry(fetch, now);
    }
  }
}

void Replayer::read_entry(const FetchPtr& fetch, TimePoint now) {
  extent_cache_.read_extent(fetch->name, get_extent_id(fetch->id),
                            std::bind_front(&Replayer::start_round, this, fetch), now);
}

void Replayer::start_round(const FetchPtr& fetch, const ExtentRead& read, TimePoint now) {
  const NetworkView& view = context_.view;
  const CatalogEntry* entry = read->record.find_entry(fetch->id);
  fetch->entry = entry != nullptr ? *entry : CatalogEntry();
  if (fetch->id == fetch->requested_id) {
    fetch->is_expected = entry != nullptr;
  }
  const bool allows_partial =
      fetch->allows_partial && (read->has_deletions || !fetch->requires_deletion_check);
  if ((fetch->omits_bytes ? has_requested_deletion(read->record, fetch->id)
                          : read->record.is_trimmed(fetch->id)) ||
      context_.deletion_fence.contains(fetch->name.get_text(), fetch->id)) {
    fetch->holders.clear();
    fetch->is_expected = false;
    fetch->is_proof_of_absence = true;
  } else if (fetch->omits_bytes &&
             (read->has_quorum || read->has_older_release || allows_partial)) {
    finish_round(fetch, SharedBytes(), now);
    return;
  } else if (read->has_older_release ||
             (allows_partial && (!read->has_quorum || entry == nullptr))) {
    fetch->holders = view.get_topology().list_nodes();
  } else if (!read->has_quorum) {
    fetch->is_proof_of_absence = false;
    fetch->is_absent_from_live_stores = false;
  } else if (fetch->entry.has_bytes()) {
    fetch->holders.assign(fetch->entry.holders.begin(), fetch->entry.holders.end());
  }
  if (std::erase_if(fetch->holders, [&](NodeId node) { return !context_.find_region(node); }) > 0) {
    fetch->is_proof_of_absence = false;
  }
  std::ranges::sort(fetch->holders, std::greater(), [&](NodeId node) {
    const auto end_time = avoidance_end_times_.find(node);
    return std::tuple(end_time != avoidance_end_times_.end() && now < end_time->second,
                      node != view.get_local_node(),
                      view.find_path_delay(node.site).value_or(Duration::max()), node);
  });
  try_next_holder(fetch, now);
}

void Replayer::try_next_holder(const FetchPtr& fetch, TimePoint now) {
  if (!fetch->has_requests()) {
    finish_round(fetch, std::nullopt, now);
    return;
  }
  if (!fetch->holders.empty()) {
    const NodeId holder = fetch->holders.back();
    fetch->holders.pop_back();
    const auto handle_result = std::bind_front(&Replayer::handle_download, this, fetch, holder);
    if (const SharedBytes* cached = segment_cache_.find_segment(fetch->id)) {
      revalidate_segment(context_, holder, fetch->name, fetch->id, *cached, handle_result, now);
    } else {
      download_segment(context_, holder, fetch->name, fetch->id, handle_result, now);
    }
  } else if (const auto index = find_incomplete_index(fetch->id.index);
             index && fetch->accepts_incomplete && fetch->is_absent_from_live_stores &&
             !fetch->entry.is_durable &&
             (fetch->is_proof_of_absence || !context_.has_two_regions())) {
    fetch->id.index = *index;
    read_entry(fetch, now);
  } else if (fetch->is_proof_of_absence) {
    finish_round(fetch,
                 make_error("stream {} has no segment {}{}", fetch->name.get_text(),
                            format_segment_id(get_complete_id(fetch->id)),
                            fetch->is_expected ? ": every copy has been lost" : ""),
                 now);
  } else if (now >= fetch->deadline) {
    finish_round(fetch,
                 make_error("no reachable store has segment {} of stream {}; retry later",
                            format_segment_id(get_complete_id(fetch->id)), fetch->name.get_text()),
                 now);
  } else {
    finish_round(fetch, std::nullopt, now);
  }
}

void Replayer::handle_download(const FetchPtr& fetch, NodeId holder, pb::Status status,
                               const SharedBytes& bytes, TimePoint now) {
  if (status == pb::STATUS_OK &&
      fetch->entry.conflicts_with({.size_bytes = static_cast<uint32_t>(bytes.size()),
                                   .checksum = read_segment_checksum(bytes.get_span())})) {
    status = pb::STATUS_NOT_FOUND;
  }
  if (status == pb::STATUS_OK) {
    if (holder != context_.view.get_local_node() &&
        segment_cache_.find_segment(fetch->id) == nullptr) {
      segment_cache_.insert_segment(fetch->id, bytes, now);
    }
    finish_round(fetch, is_incomplete_id(fetch->id) ? assign_complete_id(bytes) : bytes, now);
    return;
  }
  if (status == pb::STATUS_UNAVAILABLE) {
    avoidance_end_times_[holder] = now + avoidance_duration;
  }
  fetch->is_proof_of_absence &= status == pb::STATUS_NOT_FOUND;
  fetch->is_absent_from_live_stores &=
      status == pb::STATUS_NOT_FOUND || !context_.view.find_node_status(holder);
  try_next_holder(fetch, now);
}

void Replayer::finish_round(const FetchPtr& fetch, const std::optional<Result<SharedBytes>>& result,
                            TimePoint now) {
  --active_round_count_;
  fetch->is_round_active = false;
  fetch->holders.clear();
  fetch->id = fetch->requested_id;
  if (result) {
    answer_requests(std::exchange(fetch->requests, std::exchange(fetch->late_requests, {})),
                    *result);
    if (*result) {
      answer_requests(std::exchange(fetch->requests, {}), *result);
    }
    fetch->deadline.reset();
  }
  if (!fetch->has_requests()) {
    fetches_.erase(fetch->get_key());
  } else if (result) {
    enqueue_fetch(fetch);
  } else {
    context_.timers.schedule_timer(
        now + fetch_retry_delay, [this, weak = std::weak_ptr(fetch)](TimePoint time) {
          if (const FetchPtr current = weak.lock(); current && current->has_requests()) {
            enqueue_fetch(current);
            start_waiting_fetches(time);
          }
        });
  }
  // Deferred, because a round can end within `start_waiting_fetches`.
  context_.timers.schedule_timer(now, [this](TimePoint time) { start_waiting_fetches(time); });
}

void Replayer::answer_requests(std::span<const RequestId> requests,
                               const Result<SharedBytes>& bytes) {
  // An answer without bytes is no replayed segment.
  if (!bytes || !bytes->empty()) {
    (bytes ? fetched_count_ : failed_count_) += requests.size();
  }
  for (const RequestId request : requests) {
    requested_ids_.erase(requested_ids_.find(request));
    listener_.handle_segment_fetched({request, bytes});
  }
}

void Replayer::collect_metrics(MetricsSink& sink) const {
  sink.add_counter("storage_replayed_segments_total", "Segments fetched for this node's clients.",
                   fetched_count_);
  sink.add_counter("storage_failed_replay_requests_total", "Listings and fetches that failed.",
                   failed_count_ + lister_.get_failed_count());
  sink.add_counter("storage_refused_replay_requests_total",
                   "Listings and fetches refused at the concurrency limit.",
                   overflow_count_ + lister_.get_overflow_count());
  sink.add_counter("storage_uncommitted_orders_total",
                   "Listings whose positions were not committed.",
                   lister_.get_uncommitted_order_count());
  sink.add_counter("storage_lookups_without_quorum_total",
                   "Listings for which the catalog had no quorum.",
                   lister_.get_missing_quorum_count());
}

}  // namespace zephyr::storage
