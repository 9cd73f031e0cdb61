#include "storage/scrubber.h"

namespace zephyr::storage {
namespace {

constexpr Duration first_scrub_delay = 10s;
/// A disk read costs at least as much as this many bytes.
constexpr uint64_t min_scrub_cost_bytes = uint64_t{64} << 10;

}  // namespace

Scrubber::Scrubber(StorageContext& context, SegmentStore& store, TimePoint now)
    : context_(context), store_(store) {
  if (context_.config.scrub_bytes_per_second != 0) {
    context_.timers.schedule_timer(now + first_scrub_delay,
                                   [this](TimePoint time) { scrub_segment({}, time); });
  }
}

void Scrubber::scrub_segment(const SegmentId& first, TimePoint now) {
  const auto& extents = store_.get_extents();
  const ExtentId first_extent = get_extent_id(first);
  for (auto extent = extents.lower_bound(first_extent); extent != extents.end(); ++extent) {
    const PackedSegments::SegmentList segments = extent->second.segments.list_segments();
    const auto segment =
        std::ranges::lower_bound(segments, extent->first == first_extent ? first.index : 0, {},
                                 &PackedSegments::SegmentList::value_type::first);
    if (segment == segments.end()) {
      continue;
    }
    const SegmentId id = extent->first.get_segment_id(segment->first);
    SegmentId next = id;
    next.start_nonce += ++next.index == 0 ? 1 : 0;
    const Duration delay =
        from_seconds(static_cast<double>(std::max<uint64_t>(segment->second.range.size_bytes,
                                                            min_scrub_cost_bytes)) /
                     context_.config.scrub_bytes_per_second);
    const auto schedule_next = [this, next, delay](pb::Status, const SharedBytes&, TimePoint end) {
      context_.timers.schedule_timer(end + delay,
                                     [this, next](TimePoint time) { scrub_segment(next, time); });
    };
    store_.load_segment(id, schedule_next, now);
    return;
  }
  context_.timers.schedule_timer(now + context_.config.scrub_pause,
                                 [this](TimePoint time) { scrub_segment({}, time); });
}

}  // namespace zephyr::storage
