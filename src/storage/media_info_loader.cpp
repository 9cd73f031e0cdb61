#include "storage/media_info_loader.h"

#include "wire/segment_format.h"
#include "wire/segment_timeline.h"

namespace zephyr::storage {
namespace {

constexpr Duration max_wait = CallOptions().timeout / 2;

}  // namespace

void MediaInfoLoader::load_stream(StreamId stream, Callback callback, TimePoint now) {
  const auto first = waiters_.contains(stream) ? std::nullopt : find_next_segment(stream, {});
  if (!first && !waiters_.contains(stream)) {
    callback(now);
    return;
  }
  const auto timer = context_.timers.schedule_timer(now + max_wait, [this, stream](TimePoint time) {
    auto& waiters = waiters_.at(stream);
    const Callback oldest = std::move(waiters.front().second);
    waiters.pop_front();
    oldest(time);
  });
  waiters_[stream].emplace_back(timer, std::move(callback));
  if (first) {
    cursors_.push_back(*first);
    if (cursors_.size() == 1) {
      load_next_segment(now);
    }
  }
}

std::optional<SegmentId> MediaInfoLoader::find_next_segment(
    StreamId stream, const std::optional<SegmentId>& previous) const {
  const auto& extents = store_.get_extents();
  for (auto extent = extents.lower_bound(get_extent_id(previous.value_or(SegmentId{stream})));
       extent != extents.end() && extent->first.first_segment.stream == stream; ++extent) {
    if (extent->second.segments.has_all_media_info()) {
      continue;
    }
    for (const auto& [index, segment] : extent->second.segments.list_segments()) {
      if (!segment.media_info && extent->first.get_segment_id(index) > previous) {
        return extent->first.get_segment_id(index);
      }
    }
  }
  return std::nullopt;
}

void MediaInfoLoader::load_next_segment(TimePoint now) {
  const SegmentId id = cursors_.front();
  const auto advance_cursor = [this, id](TimePoint time) {
    cursors_.pop_front();
    const auto next = find_next_segment(id.stream, id);
    if (next) {
      cursors_.push_back(*next);
    }
    if (!cursors_.empty()) {
      load_next_segment(time);
    }
    if (!next) {
      const auto waiters = waiters_.extract(id.stream);
      for (const auto& [timer, callback] : waiters.mapped()) {
        context_.timers.cancel_timer(timer);
        callback(time);
      }
    }
  };
  const auto record_media_info = [this, id, advance_cursor](pb::Status, const SharedBytes& bytes,
                                                            TimePoint time) {
    if (Result<Segment> segment = parse_segment(bytes)) {
      store_.set_media_info(id, compute_media_info(std::move(segment->frames)));
    }
    // `load_segment` may call back before it returns.
    context_.timers.schedule_timer(time, advance_cursor);
  };
  store_.load_segment(id, record_media_info, now);
}

}  // namespace zephyr::storage
