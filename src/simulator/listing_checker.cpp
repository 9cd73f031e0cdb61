#include "simulator/listing_checker.h"

#include <algorithm>

#include "wire/segment_format.h"

namespace zephyr {
namespace {

/// A node measures ages with its own clock, which may run this much too fast.
constexpr double max_clock_rate = 1.05;

}  // namespace

void ListingChecker::record_acknowledgement(const SegmentId& id, size_t size_bytes,
                                            Duration send_time, Duration time) {
  acknowledgements_.try_emplace(id, Acknowledgement{size_bytes, send_time, time});
}

bool ListingChecker::may_have_expired(Duration send_time, Duration time) const {
  return retention_age_ != 0s && (time - send_time) * max_clock_rate >= retention_age_;
}

bool ListingChecker::may_be_deleted(const SegmentId& id, Duration time) const {
  return may_have_expired(acknowledgements_.at(id).send_time, time);
}

void ListingChecker::check_listing(const SegmentsListed& listing, Duration request_time,
                                   Duration time, bool allows_missing) {
  check_acknowledged_segments(listing, request_time, time, allows_missing);
  if (!listing.is_order_provisional) {
    check_positions(listing.timeline, request_time, time);
    check_seals(listing, request_time, time);
  }
}

void ListingChecker::check_acknowledged_segments(const SegmentsListed& listing,
                                                 Duration request_time, Duration time,
                                                 bool allows_missing) {
  const std::vector<SegmentInfo>& segments = listing.segments.value();
  std::set<SegmentId> positioned_ids;
  for (const TimelineEntry& entry : listing.timeline) {
    positioned_ids.insert(entry.info.id);
  }
  for (const TimelineEntry& entry : listing.waiting_entries) {
    const auto broadcast =
        std::ranges::find(listing.broadcasts, entry.info.id.generation, &BroadcastInfo::generation);
    if (broadcast != listing.broadcasts.end() && broadcast->is_awaiting_seal) {
      positioned_ids.insert(entry.info.id);
    }
  }
  for (const auto& [id, acknowledgement] : acknowledgements_) {
    if (acknowledgement.time >= request_time) {
      continue;
    }
    const auto throw_violation = [&](std::string_view promise, std::string_view problem) {
      throw_error("{}: a listing requested at {} s {} segment {}, acknowledged at {} s", promise,
                  to_seconds(request_time), problem, format_segment_id(id),
                  to_seconds(acknowledgement.time));
    };
    const auto segment = std::ranges::lower_bound(segments, id, {}, &SegmentInfo::id);
    const bool is_listed = segment != segments.end() && segment->id == id;
    if (!is_listed && !std::ranges::binary_search(listing.missing_segments, id)) {
      if (!may_be_deleted(id, time)) {
        throw_violation("durability", "lacks");
      }
      deletion_times_.try_emplace(id, time);
    } else if (const auto deletion = deletion_times_.find(id);
               deletion != deletion_times_.end() && deletion->second < request_time) {
      throw_violation("retention", "brings back the deleted");
    } else if (!is_listed && !allows_missing && !may_be_deleted(id, time)) {
      throw_violation("durability", "has no copy of");
    } else if (is_listed && acknowledgement.size_bytes != 0 &&
               segment->size_bytes != acknowledgement.size_bytes) {
      throw_violation("durability", "has a wrong size of");
    } else if (listing.is_finished && !listing.is_order_provisional &&
               !positioned_ids.contains(id) && !may_be_deleted(id, time)) {
      throw_violation("seal", "is finished without a position for");
    }
  }
}

void ListingChecker::check_positions(std::span<const TimelineEntry> timeline, Duration request_time,
                                     Duration time) {
  for (size_t index = 0; index < timeline.size(); ++index) {
    const TimelineEntry& entry = timeline[index];
    const TimelineEntry& known = entries_.try_emplace(entry.position, entry).first->second;
    if (entry.position != timeline.front().position + index) {
      throw_error("append_only: position {} follows position {}", entry.position,
                  timeline[index - 1].position);
    }
    // The duration of a hole is unknown until its segment arrives.
    if (entry.info.id != known.info.id || entry.is_late != known.is_late ||
        (entry.info.duration != known.info.duration && known.info.media_info &&
         entry.info.media_info)) {
      throw_error("append_only: position {} had segment {}, and now has another entry of {}",
                  entry.position, format_segment_id(known.info.id),
                  format_segment_id(entry.info.id));
    }
  }
  for (const Observation& earlier : observations_) {
    if (earlier.time >= request_time) {
      break;
    }
    // An empty timeline has no position; its acknowledged segments must have expired.
    if (timeline.empty() ? retention_age_ == 0s
                         : timeline.back().position + 1 < earlier.end_position) {
      throw_error("append_only: a listing requested at {} s lacks position {}, listed at {} s",
                  to_seconds(request_time), earlier.end_position - 1, to_seconds(earlier.time));
    }
    if (!timeline.empty() && timeline.front().position < earlier.first_position) {
      throw_error("retention: a listing requested at {} s has position {}, deleted by {} s",
                  to_seconds(request_time), timeline.front().position, to_seconds(earlier.time));
    }
  }
  if (!timeline.empty()) {
    observations_.push_back({time, timeline.front().position, timeline.back().position + 1});
  }
}

void ListingChecker::check_seals(const SegmentsListed& listing, Duration request_time,
                                 Duration time) {
  // By generation: the position of the last late entry, which can reopen a broadcast.
  std::map<uint64_t, uint64_t> late_positions;
  for (const auto& [position, entry] : entries_) {
    if (entry.is_late) {
      late_positions[entry.info.id.generation] = position;
    }
  }
  for (const BroadcastInfo& broadcast : listing.broadcasts) {
    std::map<uint64_t, Duration>& seals = seal_times_[broadcast.generation];
    const auto late = late_positions.find(broadcast.generation);
    if (broadcast.is_closed() && !listing.timeline.empty()) {
      const uint64_t end_position = listing.timeline.back().position + 1;
      // An earlier seal implies this one unless a late entry lies between them.
      if (seals.empty() || end_position < seals.rbegin()->first ||
          (late != late_positions.end() && late->second >= seals.rbegin()->first)) {
        seals.try_emplace(end_position, time);
      }
    }
    for (const auto& [end_position, seal_time] : seals) {
      if (!broadcast.is_closed() && seal_time < request_time &&
          (late == late_positions.end() || late->second < end_position)) {
        throw_error("seal: broadcast {}, finished at {} s, runs in a listing requested at {} s",
                    broadcast.generation, to_seconds(seal_time), to_seconds(request_time));
      }
    }
  }
  for (const auto& [generation, seals] : seal_times_) {
    for (const auto& [end_position, seal_time] : seals) {
      const auto next = std::find_if(
          entries_.lower_bound(end_position), entries_.end(),
          [&](const auto& entry) { return entry.second.info.id.generation == generation; });
      if (next != entries_.end() && !next->second.is_late) {
        throw_error(
            "seal: segment {} at position {} extends a broadcast that was finished at {} s with {} "
            "positions",
            format_segment_id(next->second.info.id), next->first, to_seconds(seal_time),
            end_position);
      }
    }
  }
}

}  // namespace zephyr
