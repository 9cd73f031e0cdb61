#include "storage/replayer.h"

#include <fmt/format.h>

#include "storage/segment_transfer.h"
#include "wire/segment_format.h"
#include "wire/segment_timeline.h"

namespace zephyr::storage {
namespace {

/// Requests beyond these limits fail at once.
constexpr size_t max_active_listings = 1024;
constexpr size_t max_fetch_requests = 16384;
/// Further fetches wait, which bounds the buffers.
constexpr size_t max_active_fetches = 128;
/// Further lookups are not cached.
constexpr size_t max_cached_streams = 4096;
constexpr Duration cache_lifetime = 30s;
constexpr Duration segment_cache_lifetime = 2min;
constexpr Duration fetch_timeout = 10s;
constexpr Duration fetch_retry_delay = 250ms;

}  // namespace

Replayer::Replayer(StorageContext& context, StorageListener& listener)
    : context_(context),
      listener_(listener),
      segment_cache_(context.timers, segment_cache_lifetime) {}

void Replayer::look_up_locations(const StreamName& name,
                                 std::function<void(const Locations&, TimePoint)> callback,
                                 TimePoint now) {
  const auto handle_result = [this, stream = name.get_id(), callback = std::move(callback)](
                                 const ExtentLookup& lookup, TimePoint time) {
    const auto locations = std::make_shared<const ExtentLookup>(lookup);
    missing_quorum_count_ += lookup.has_quorum ? 0 : 1;
    if (lookup.has_quorum && location_cache_.size() < max_cached_streams &&
        location_cache_.insert_or_assign(stream, locations).second) {
      context_.timers.schedule_timer(time + cache_lifetime,
                                     [this, stream](TimePoint) { location_cache_.erase(stream); });
    }
    callback(locations, time);
  };
  look_up_extents(context_, name, handle_result, now);
}

void Replayer::list_segments(const ListSegments& request, TimePoint now) {
  if (active_listing_count_ >= max_active_listings) {
    ++overflow_count_;
    listener_.handle_segments_listed(
        {request.request,
         make_error("this edge is serving its limit of {} segment listings; retry later",
                    max_active_listings)});
    return;
  }
  ++active_listing_count_;
  look_up_locations(
      request.name,
      [this, request](const Locations& locations, TimePoint time) {
        query_holders(std::make_shared<Listing>(Listing{request, locations}), time);
      },
      now);
}

void Replayer::query_holders(const std::shared_ptr<Listing>& listing, TimePoint now) {
  HolderSet holders;
  if (listing->locations->has_quorum) {
    for (const auto& [id, record] : listing->locations->value) {
      holders.insert_all(record.holders);
    }
  } else {
    holders.insert_all(context_.view.get_topology().list_nodes());
  }
  listing->pending_count = holders.size();
  listing->asked_nodes = holders;
  for (const NodeId holder : holders) {
    request_page(listing, holder, {.stream = listing->request.name.get_id()}, now);
  }
  if (holders.empty()) {
    finish_listing(*listing, now);
  }
}

void Replayer::request_page(const std::shared_ptr<Listing>& listing, NodeId holder,
                            const SegmentId& first, TimePoint now) {
  const auto handle_reply = [this, listing, holder](const Reply& reply, TimePoint time) {
    for (const pb::ListedSegment& segment : reply.response.segments()) {
      const SegmentInfo info{from_proto(segment.id()), Duration(segment.duration_us()),
                             segment.size_bytes()};
      ListedSegment& listed =
          listing->segments.try_emplace(info.id, ListedSegment{info, holder}).first->second;
      listed.info.is_durable |= context_.are_in_different_regions(holder, listed.first_holder);
      listing->answers.listed_segments[get_extent_id(info.id)].set(
          get_segment_offset(info.id.index));
      if (const auto media_info = parse_media_info(to_byte_span(segment.media_info()))) {
        listed.info.media_info = media_info;
        listed.info.duration = correct_segment_duration(info.duration, *media_info);
      }
    }
    for (const uint32_t node : reply.response.departed_pair()) {
      listing->answers.departed_stores.insert(unpack_node_id(node));
    }
    if (reply.response.has_recording_generation()) {
      listing->recording_generation = std::max(
          listing->recording_generation, std::optional(reply.response.recording_generation()));
    }
    if (const NodeId node = unpack_node_id(reply.response.ingest_node());
        reply.response.has_ingest_node() && !listing->asked_nodes.contains(node)) {
      listing->asked_nodes.insert(node);
      ++listing->pending_count;
      request_page(listing, node, {.stream = listing->request.name.get_id()}, time);
    }
    if (reply.response.has_next()) {
      request_page(listing, holder, from_proto(reply.response.next()), time);
      return;
    }
    if (!reply.is_ok()) {
      listing->answers.silent_stores.insert(holder);
    }
    if (--listing->pending_count == 0) {
      finish_listing(*listing, time);
    }
  };
  pb::Request request;
  to_proto(first, request.mutable_list_segments()->mutable_first());
  request.mutable_list_segments()->set_requests_departed_pair(!listing->locations->has_quorum);
  context_.rpc.start_call(holder, std::move(request), {}, {}, handle_reply, now);
}

void Replayer::finish_listing(const Listing& listing, TimePoint now) {
  --active_listing_count_;
  std::vector<std::string> hiding_stores;
  for (const NodeId store :
       find_hiding_stores(context_, *listing.locations, listing.answers, now)) {
    hiding_stores.push_back(context_.view.get_topology().format_node(store));
  }
  if (!hiding_stores.empty()) {
    ++failed_count_;
    listener_.handle_segments_listed(
        {listing.request.request,
         make_error("the segment list of stream {} could be incomplete because {} did not answer; "
                    "retry later",
                    listing.request.name.get_text(), fmt::join(hiding_stores, " and "))});
    return;
  }
  std::vector<SegmentInfo> segments;
  segments.reserve(listing.segments.size());
  for (const auto& [id, listed] : listing.segments) {
    segments.push_back(listed.info);
    segments.back().is_stream_recording = listing.recording_generation >= id.generation ||
                                          listing.locations->live_generation == id.generation;
  }
  listener_.handle_segments_listed({listing.request.request, std::move(segments)});
}

void Replayer::fetch_segment(const FetchSegment& request, TimePoint now) {
  if (fetch_request_count_ >= max_fetch_requests) {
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
  std::vector<RequestId>& requests = fetch_requests_[id];
  requests.push_back(request.request);
  ++fetch_request_count_;
  if (requests.size() == 1) {
    waiting_fetches_.push_back({request.name, id});
    start_waiting_fetches(now);
  }
}

void Replayer::start_waiting_fetches(TimePoint now) {
  while (active_fetch_count_ < max_active_fetches && !waiting_fetches_.empty()) {
    ++active_fetch_count_;
    const auto fetch = std::make_shared<Fetch>(std::move(waiting_fetches_.front()));
    waiting_fetches_.pop_front();
    fetch->initial_request_count = fetch_requests_.at(fetch->id).size();
    fetch->deadline = now + fetch_timeout;
    const auto cached = location_cache_.find(fetch->id.stream);
    if (cached != location_cache_.end() &&
        cached->second->value.contains(get_extent_id(fetch->id))) {
      start_round(fetch, cached->second, now);
    } else {
      start_round_with_lookup(fetch, now);
    }
  }
}

void Replayer::start_round_with_lookup(const std::shared_ptr<Fetch>& fetch, TimePoint now) {
  look_up_locations(
      fetch->name,
      [this, fetch](const Locations& locations, TimePoint time) {
        fetch->is_proof_of_absence = true;
        start_round(fetch, locations, time);
      },
      now);
}

void Replayer::start_round(const std::shared_ptr<Fetch>& fetch, const Locations& locations,
                           TimePoint now) {
  const NetworkView& view = context_.view;
  if (!locations->has_quorum) {
    fetch->holders = view.get_topology().list_nodes();
  } else if (const auto extent = locations->value.find(get_extent_id(fetch->id));
             extent != locations->value.end()) {
    fetch->holders.assign(extent->second.holders.begin(), extent->second.holders.end());
  }
  std::erase_if(fetch->holders, [&](NodeId node) { return !context_.find_region(node); });
  std::ranges::sort(fetch->holders, std::greater(), [&](NodeId node) {
    return std::tuple(node != view.get_local_node(),
                      view.find_path_delay(node.site).value_or(Duration::max()), node);
  });
  try_next_holder(fetch, now);
}

void Replayer::try_next_holder(const std::shared_ptr<Fetch>& fetch, TimePoint now) {
  if (!fetch->holders.empty()) {
    const NodeId holder = fetch->holders.back();
    fetch->holders.pop_back();
    const auto handle_result = [this, fetch, holder](pb::Status status, const SharedBytes& bytes,
                                                     TimePoint time) {
      if (status == pb::STATUS_OK) {
        if (holder != context_.view.get_local_node() &&
            segment_cache_.find_segment(fetch->id) == nullptr) {
          segment_cache_.insert_segment(fetch->id, bytes, time);
        }
        finish_fetch(*fetch, bytes, time);
        return;
      }
      fetch->is_proof_of_absence &= status == pb::STATUS_NOT_FOUND;
      try_next_holder(fetch, time);
    };
    if (const SharedBytes* cached = segment_cache_.find_segment(fetch->id)) {
      revalidate_segment(context_, holder, fetch->id, *cached, handle_result, now);
    } else {
      download_segment(context_, holder, fetch->id, handle_result, now);
    }
  } else if (fetch->is_proof_of_absence) {
    finish_fetch(*fetch,
                 make_error("stream {} has no segment {}", fetch->name.get_text(),
                            format_segment_id(fetch->id)),
                 now);
  } else if (now >= fetch->deadline) {
    finish_fetch(*fetch,
                 make_error("no reachable store has segment {} of stream {}; retry later",
                            format_segment_id(fetch->id), fetch->name.get_text()),
                 now);
  } else {
    context_.timers.schedule_timer(now + fetch_retry_delay, [this, fetch](TimePoint time) {
      start_round_with_lookup(fetch, time);
    });
  }
}

void Replayer::finish_fetch(const Fetch& fetch, const Result<SharedBytes>& bytes, TimePoint now) {
  --active_fetch_count_;
  std::vector<RequestId> requests = std::move(fetch_requests_.extract(fetch.id).mapped());
  if (!bytes && requests.size() > fetch.initial_request_count) {
    fetch_requests_[fetch.id].assign(requests.begin() + fetch.initial_request_count,
                                     requests.end());
    waiting_fetches_.push_back({fetch.name, fetch.id});
    requests.resize(fetch.initial_request_count);
  }
  fetch_request_count_ -= requests.size();
  (bytes ? fetched_count_ : failed_count_) += requests.size();
  for (const RequestId request : requests) {
    listener_.handle_segment_fetched({request, bytes});
  }
  start_waiting_fetches(now);
}

void Replayer::collect_metrics(MetricsSink& sink) const {
  sink.add_counter("storage_replayed_segments_total", "Segments fetched for this node's clients.",
                   fetched_count_);
  sink.add_counter("storage_failed_replay_requests_total", "Listings and fetches that failed.",
                   failed_count_);
  sink.add_counter("storage_refused_replay_requests_total",
                   "Listings and fetches refused at the concurrency limit.", overflow_count_);
  sink.add_counter("storage_lookups_without_quorum_total", "Lookups that had to ask every store.",
                   missing_quorum_count_);
}

}  // namespace zephyr::storage
