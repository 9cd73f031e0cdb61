#include "storage/segment_lister.h"

#include <fmt/format.h>

#include "wire/segment_timeline.h"

namespace zephyr::storage {
namespace {

/// Further requests fail at once.
constexpr size_t max_active_listings = 1024;
/// A holder is read in one more parallel range for each such one-way delay, so the rate of pages
/// does not fall with the distance.
constexpr Duration delay_per_range = 20ms;
constexpr size_t max_ranges_per_holder = 8;
/// One page of full extents.
constexpr size_t min_range_extent_count = 16;

void mark_successor_of_awaited_upload(SegmentInfo& info) {
  info.follows_awaited_upload |= !std::exchange(info.is_incomplete, true);
}

/// Positions the segments of `event` in id order.
void fill_timeline(SegmentsListed& event, bool is_running) {
  auto& timeline = event.timeline;
  for (const SegmentInfo& info : *event.segments) {
    if (event.broadcasts.empty() || event.broadcasts.back().generation != info.id.generation) {
      event.broadcasts.push_back(
          {.generation = info.id.generation, .is_finished = info.is_generation_finished});
    }
    if (info.is_incomplete && info.is_stream_recording) {
      break;
    }
    timeline.push_back(
        {.state = info.is_incomplete ? SegmentState::truncated : SegmentState::complete,
         .info = info});
  }
  for (const SegmentId& id : event.missing_segments) {
    timeline.push_back({.state = SegmentState::lost, .info = {id}});
  }
  std::ranges::stable_sort(timeline, {}, [](const TimelineEntry& entry) { return entry.info.id; });
  for (size_t position = 0; position < timeline.size(); ++position) {
    timeline[position].position = position;
  }
  event.is_finished = !is_running;
}

}  // namespace

void SegmentLister::list_segments(const ListSegments& request, TimePoint now) {
  if (listings_.size() >= max_active_listings) {
    ++overflow_count_;
    listener_.handle_segments_listed(
        {request.request,
         make_error("this edge is serving its limit of {} segment listings; retry later",
                    max_active_listings)});
    return;
  }
  const std::weak_ptr weak = listings_[request.request] = std::make_shared<Listing>(request);
  locator_.look_up_locations(
      request.name,
      [this, weak](const Locations& locations, TimePoint time) {
        if (const ListingPtr listing = weak.lock()) {
          listing->locations = locations;
          listing->answers.stream = listing->request.name.get_id();
          query_holders(listing, time);
        }
      },
      now);
}

void SegmentLister::query_holders(const ListingPtr& listing, TimePoint now) {
  HolderSet holders;
  for (const auto& [id, record] : listing->locations->value) {
    holders.insert_all(record.holders);
  }
  if (!listing->locations->has_quorum) {
    holders.insert_all(context_.view.get_topology().list_nodes());
  }
  for (const NodeId holder : holders) {
    start_range(listing, {holder, {.stream = listing->request.name.get_id()}}, now);
  }
  if (holders.empty()) {
    finish_listing(*listing, now);
  }
}

void SegmentLister::start_range(const ListingPtr& listing, const Range& range, TimePoint now) {
  ++listing->range_counts[range.holder];
  ++listing->total_range_count;
  request_page(listing, range, now);
}

void SegmentLister::continue_range(const ListingPtr& listing, Range range, TimePoint now) {
  const Duration delay = context_.view.find_path_delay(range.holder.site).value_or(0ms);
  const size_t max_count = std::min<size_t>(1 + delay / delay_per_range, max_ranges_per_holder);
  const auto& extents = listing->locations->value;
  auto boundary = range.end ? extents.lower_bound({*range.end}) : extents.end();
  const size_t extent_count = std::distance(extents.lower_bound({range.first}), boundary);
  const size_t part_count =
      std::min(1 + max_count - std::min(max_count, listing->range_counts.at(range.holder)),
               extent_count / min_range_extent_count);
  for (size_t part = 1; part < part_count; ++part) {
    boundary = std::prev(boundary, static_cast<ptrdiff_t>(extent_count / part_count));
    const SegmentId& first = boundary->first.first_segment;
    start_range(listing, {range.holder, first, std::exchange(range.end, first)}, now);
  }
  request_page(listing, range, now);
}

void SegmentLister::request_page(const ListingPtr& listing, const Range& range, TimePoint now) {
  pb::Request request;
  to_proto(range.first, request.mutable_list_segments()->mutable_first());
  request.mutable_list_segments()->set_stream_name(listing->request.name.get_text());
  request.mutable_list_segments()->set_requests_departed_nodes(!listing->locations->has_quorum);
  request.mutable_list_segments()->set_requests_incomplete_segments(true);
  context_.rpc.start_call(
      range.holder, std::move(request), {}, {},
      [this, weak = std::weak_ptr(listing), range](const Reply& reply, TimePoint time) {
        if (const ListingPtr current = weak.lock()) {
          handle_page(current, range, reply, time);
        }
      },
      now);
}

void SegmentLister::handle_page(const ListingPtr& listing, const Range& range, const Reply& reply,
                                TimePoint now) {
  const pb::Response& page = reply.response;
  merge_page(*listing, range.holder, page);
  if (try_refuse_size(*listing, listing->segments.size())) {
    return;
  }
  if (const NodeId node = unpack_node_id(page.ingest_node());
      page.has_ingest_node() && !listing->range_counts.contains(node)) {
    start_range(listing, {node, {.stream = listing->request.name.get_id()}}, now);
  }
  if (const SegmentId next = from_proto(page.next());
      page.has_next() && (!range.end || next < *range.end)) {
    continue_range(listing, {range.holder, next, range.end}, now);
    return;
  }
  if (!reply.is_ok()) {
    listing->answers.silent_stores.insert(range.holder);
  }
  --listing->range_counts.at(range.holder);
  if (--listing->total_range_count == 0) {
    finish_listing(*listing, now);
  }
}

void SegmentLister::merge_page(Listing& listing, NodeId holder, const pb::Response& page) const {
  for (const pb::ListedSegment& segment : page.segments()) {
    const SegmentInfo info{from_proto(segment.id()), Duration(segment.duration_us()),
                           segment.size_bytes()};
    ListedSegment& listed =
        listing.segments.try_emplace(info.id, ListedSegment{info, holder}).first->second;
    listed.info.is_durable |= context_.are_in_different_regions(holder, listed.first_holder);
    listed.age =
        std::max(listed.age, segment.has_age_us() ? Duration(segment.age_us()) : Duration::max());
    listing.answers.listed_segments[get_extent_id(info.id)].set(get_segment_offset(info.id.index));
    if (const auto media_info = parse_media_info(to_byte_span(segment.media_info()))) {
      listed.info.media_info = media_info;
      listed.info.duration = correct_segment_duration(info.duration, *media_info);
    }
  }
  for (const pb::Extent& extent : page.extents()) {
    listing.answers.deleted_extents.insert(get_extent_id(from_proto(extent.id())));
  }
  for (const uint32_t node : page.departed_nodes()) {
    listing.answers.departed_nodes.insert(unpack_node_id(node));
  }
  for (const uint32_t store : page.single_region_stores()) {
    listing.answers.single_region_stores.insert(unpack_node_id(store));
  }
  for (const uint32_t store : page.unconfirmed_stores()) {
    listing.answers.unconfirmed_stores[holder].insert(unpack_node_id(store));
  }
  for (const pb::RepairReports::Report& report : page.refill_dependencies()) {
    SegmentsByExtent& segments =
        listing.answers.dependent_segments[{holder, unpack_node_id(report.reporter())}];
    for (const pb::Extent& extent : report.dependent_extents()) {
      segments[get_extent_id(from_proto(extent.id()))] = from_proto(extent).get_expected_segments();
    }
  }
  for (const pb::Extent& extent : page.suspect_extents()) {
    listing.answers.suspect_segments[holder][get_extent_id(from_proto(extent.id()))] =
        from_proto(extent).get_expected_segments();
  }
  listing.answers.total_uptimes[holder] = Duration(page.total_uptime_us());
  if (!page.segments().empty() && !page.has_unchanged_node_id()) {
    HolderSet& removed_peers = listing.answers.renumbered_stores[holder];
    for (const uint32_t peer : page.removed_peers()) {
      removed_peers.insert(unpack_node_id(peer));
    }
  }
  for (const pb::ListedSegment& segment : page.unsynced_segments()) {
    listing.unsynced_ages[from_proto(segment.id())] = Duration(segment.age_us());
  }
  listing.has_other_name |= page.has_other_name();
  // A store's ages exclude its downtime, during which a restored generation may have ended.
  if (page.has_newest_age_us() && !page.is_generation_restored()) {
    listing.newest_age = std::min(listing.newest_age, Duration(page.newest_age_us()));
  }
  if (page.has_recording_generation()) {
    (page.is_generation_restored() ? listing.restored_generations : listing.recording_generations)
        .insert(page.recording_generation());
  }
  if (page.has_ended_generation()) {
    listing.ended_generations.insert(page.ended_generation());
  }
  if (page.has_pending_segment()) {
    listing.pending_segments.insert(from_proto(page.pending_segment()));
  }
  if (page.has_first_unstored_segment()) {
    listing.first_unstored_id = std::max(listing.first_unstored_id,
                                         std::optional(from_proto(page.first_unstored_segment())));
  }
}

bool SegmentLister::try_refuse_size(const Listing& listing, size_t segment_count) {
  if (segment_count <= listing.request.max_segment_count) {
    return false;
  }
  // Doubling bounds the number of attempts if the lookup lacks extents.
  const size_t estimate =
      std::max(listing.locations->value.size() * segments_per_extent, 2 * segment_count);
  send_result(
      {.request = listing.request.request,
       .segments = make_error("stream {} has more than {} segments",
                              listing.request.name.get_text(), listing.request.max_segment_count),
       .required_segment_count = estimate});
  return true;
}

void SegmentLister::merge_incomplete_segments(Listing& listing) {
  auto& segments = listing.segments;
  std::vector<ListedSegment> unreplaced_segments;
  for (auto entry = segments.begin(); entry != segments.end();) {
    if (!is_incomplete_id(entry->first)) {
      ++entry;
      continue;
    }
    if (const SegmentId id = get_complete_id(entry->first); !segments.contains(id)) {
      unreplaced_segments.emplace_back(entry->second).info.id = id;
    }
    entry = segments.erase(entry);
  }
  for (ListedSegment& listed : unreplaced_segments) {
    const SegmentId& id = listed.info.id;
    listed.info.is_durable = false;
    listed.info.is_incomplete = true;
    // The publisher of an open session will upload the segment.
    if (!listing.recording_generations.contains(id.generation)) {
      segments.emplace(id, listed);
    }
  }
}

std::optional<SegmentId> SegmentLister::find_awaited_upload(const Listing& listing) {
  const auto& segments = listing.segments;
  if (segments.empty()) {
    return std::nullopt;
  }
  SegmentId start_id = segments.rbegin()->first;
  start_id.index = 0;
  if (std::optional<SegmentId> id = listing.first_unstored_id; id && *id >= start_id) {
    while (segments.contains(*id)) {
      ++id->index;
    }
    return id;
  }
  // The publisher's edge has restarted or is down.
  start_id.index = incomplete_index_bits;
  for (auto entry = segments.lower_bound(start_id); entry != segments.end(); ++entry) {
    const SegmentId id = get_complete_id(entry->first);
    const auto extent = listing.locations->value.find(get_extent_id(id));
    const bool has_silent_holder = extent != listing.locations->value.end() &&
                                   std::ranges::any_of(extent->second.holders, [&](NodeId holder) {
                                     return listing.answers.silent_stores.contains(holder);
                                   });
    // Each store has its own uptime, so the upload can expire before the incomplete segment.
    const bool is_expired = listing.answers.deleted_extents.contains(get_extent_id(id)) ||
                            (extent != listing.locations->value.end() && extent->second.is_expired);
    if (!segments.contains(id) && !has_silent_holder && !is_expired) {
      return id;
    }
  }
  return std::nullopt;
}

void SegmentLister::mark_successors_of_unsynced_segments(Listing& listing) {
  for (const auto& [unsynced_id, age] : listing.unsynced_ages) {
    if (listing.segments.contains(unsynced_id)) {
      continue;
    }
    for (auto entry = listing.segments.rbegin();
         entry != listing.segments.rend() && entry->first > unsynced_id && entry->second.age < age;
         ++entry) {
      mark_successor_of_awaited_upload(entry->second.info);
      listing.recording_generations.insert({unsynced_id.generation, entry->first.generation});
    }
  }
}

void SegmentLister::finish_listing(Listing& listing, TimePoint now) {
  for (const uint64_t generation : listing.restored_generations) {
    if (!listing.ended_generations.contains(generation)) {
      listing.recording_generations.insert(generation);
    }
  }
  const std::optional<SegmentId> awaited_id = find_awaited_upload(listing);
  merge_incomplete_segments(listing);
  mark_successors_of_unsynced_segments(listing);
  // The index then describes the other name's recording, of which nothing is missing.
  if (listing.has_other_name && listing.segments.empty()) {
    send_result(
        {.request = listing.request.request, .has_index_quorum = listing.locations->has_quorum});
    return;
  }
  ListingCheck check = check_listing(context_, reports_, *listing.locations, listing.answers, now);
  if (!check.hiding_stores.empty()) {
    ++failed_count_;
    send_result({listing.request.request,
                 std::unexpected(describe_hiding_stores(listing, check.hiding_stores))});
    return;
  }
  if (try_refuse_size(listing, listing.segments.size() + check.missing_segments.size())) {
    return;
  }
  absl::btree_set<uint64_t> generations = listing.recording_generations;
  if (listing.locations->live_generation != 0) {
    generations.insert(listing.locations->live_generation);
  }
  // Only a quorum of the registrars knows that no session runs or can resume. One that stays
  // silent is taken as lost, or no playlist would end after the loss of a cell.
  const StorageConfig& config = context_.config;
  if (!listing.locations->has_quorum && !listing.segments.empty() &&
      context_.cells.get_home_cell(listing.request.name).members.size() >= min_trusted_cell_size &&
      listing.newest_age < std::max(config.replacement_delay, config.max_segment_duration)) {
    generations.insert(listing.segments.rbegin()->first.generation);
  }
  for (const SegmentId& id : listing.pending_segments) {
    // A hung disk never finishes its copy of a segment that other stores have.
    if (!listing.segments.contains(get_complete_id(id))) {
      generations.insert(id.generation);
    }
  }
  SegmentsListed event{.request = listing.request.request,
                       .missing_segments = std::move(check.missing_segments),
                       .has_index_quorum = listing.locations->has_quorum,
                       .is_partial = check.is_partial};
  if (!check.awaited_stores.empty()) {
    event.unavailability = describe_hiding_stores(listing, check.awaited_stores);
  }
  event.segments->reserve(listing.segments.size());
  for (const auto& [id, listed] : listing.segments) {
    SegmentInfo& info = event.segments->emplace_back(listed.info);
    const auto generation = generations.lower_bound(id.generation);
    info.is_stream_recording = generation != generations.end();
    info.is_generation_finished = !info.is_stream_recording || *generation != id.generation;
    // An edge of version 0.3.0 cuts segments in a later range, and reports no unstored one.
    if (!info.is_generation_finished && awaited_id && id > *awaited_id &&
        id.index / indexes_per_attempt == awaited_id->index / indexes_per_attempt) {
      mark_successor_of_awaited_upload(info);
    }
  }
  fill_timeline(event, !event.segments->empty() && event.segments->back().is_stream_recording);
  send_result(std::move(event));
}

Error SegmentLister::describe_hiding_stores(const Listing& listing, const HolderSet& stores) const {
  std::vector<std::string> names;
  for (const NodeId store : stores) {
    names.push_back(context_.view.get_topology().format_node(store));
  }
  return {fmt::format(
      "the segment list of stream {} could be incomplete because {} did not answer; retry later",
      listing.request.name.get_text(), fmt::join(names, " and "))};
}

void SegmentLister::send_result(SegmentsListed event) {
  listings_.erase(event.request);
  listener_.handle_segments_listed(std::move(event));
}

}  // namespace zephyr::storage
