#include "edge/ingest_budget.h"

namespace zephyr {
namespace {

/// Bounds the memory that one read can fill with records.
constexpr int64_t max_record_credit_bytes = 16 << 20;
/// A segment without a keyframe repeats the records too. Those of real encoders are smaller than
/// this, and at a low frame rate the frames of a still picture would not cover them.
constexpr int64_t free_segment_record_bytes = 4 << 10;
constexpr Duration nominal_segment_duration = 2s;
/// `IngestDebtTable` is behind by at most this, so that ordinary publishers never lock it.
constexpr Duration stored_debt_resolution = 250ms;

int64_t count_record_bytes(const MediaFrame& frame) {
  return frame.configuration ? std::ssize(frame.configuration->video_record) +
                                   std::ssize(frame.configuration->audio_record)
                             : 0;
}

}  // namespace

void IngestDebtTable::store_debt(StreamId stream, Duration debt, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  if (!refill_times_.contains(stream)) {
    absl::erase_if(refill_times_, [now](const auto& entry) { return entry.second <= now; });
  }
  TimePoint& refill_time = refill_times_.try_emplace(stream, now).first->second;
  refill_time = std::max(refill_time, now + debt);
}

Duration IngestDebtTable::get_debt(StreamId stream, TimePoint now) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = refill_times_.find(stream);
  return entry == refill_times_.end() ? Duration::zero() : std::max(entry->second, now) - now;
}

void IngestBudget::inherit_debt(TimePoint now) {
  bucket_.consume_tokens(
      std::max(debts_.get_debt(stream_, now) - bucket_.get_debt(now), Duration::zero()), now);
}

Result<void> IngestBudget::charge_frame(const MediaFrame& frame, size_t input_bytes,
                                        const std::optional<SegmentPosition>& segment,
                                        TimePoint now) {
  if (frame.configuration) {
    record_bytes_ = count_record_bytes(frame);
  }
  int64_t overhead_bytes = frame_overhead_bytes;
  int64_t repeated_bytes = frame.configuration || frame.is_keyframe ? record_bytes_ : 0;
  if (starts_segment(frame, segment)) {
    overhead_bytes += segment_overhead_bytes;
    repeated_bytes = std::max(repeated_bytes, record_bytes_ - free_segment_record_bytes);
  }
  if (frame.lower_renditions) {
    for (const MediaFrame& rendition : *frame.lower_renditions) {
      overhead_bytes += frame_overhead_bytes;
      repeated_bytes += count_record_bytes(rendition);
    }
  }
  record_credit_bytes_ = std::min(record_credit_bytes_ - repeated_bytes +
                                      max_record_amplification * static_cast<int64_t>(input_bytes),
                                  max_record_credit_bytes);
  if (record_credit_bytes_ < 0) {
    return make_error(
        "the decoder configuration records of {} bytes, which every keyframe, segment and change "
        "repeats, exceed {} times the size of the frames; send smaller records or fewer keyframes",
        record_bytes_, max_record_amplification);
  }
  return charge_overhead(overhead_bytes + repeated_bytes, input_bytes, now);
}

Result<void> IngestBudget::charge_overhead(int64_t overhead_bytes, size_t input_bytes,
                                           TimePoint now) {
  const int64_t excess_bytes = overhead_bytes - static_cast<int64_t>(input_bytes);
  bucket_.consume_tokens(Duration(1s) * excess_bytes / overhead_bytes_per_second, now);
  const Duration debt = bucket_.get_debt(now);
  if (now + debt > std::max(stored_refill_time_, now) + stored_debt_resolution) {
    stored_refill_time_ = now + debt;
    debts_.store_debt(stream_, debt, now);
  }
  if (debt > max_debt) {
    return std::unexpected(Error{
        fmt::format("the stream exceeds the limit of {} small frames or {} small segments per "
                    "second by more than {} s; send in real time",
                    overhead_bytes_per_second / frame_overhead_bytes,
                    overhead_bytes_per_second / segment_overhead_bytes, max_debt / 1s),
        /*is_temporary=*/true});
  }
  return {};
}

bool IngestBudget::starts_segment(const MediaFrame& frame,
                                  const std::optional<SegmentPosition>& segment) {
  if (segment) {
    return std::exchange(segment_index_, segment->index) != segment->index ||
           segment->is_first_frame;
  }
  segment_index_.reset();
  const size_t track = std::to_underlying(frame.track);
  const Duration step = frame.decode_time - std::exchange(decode_times_[track], frame.decode_time);
  elapsed_times_[track] += std::max(step, Duration::zero());
  bool is_start = elapsed_times_[track] >= nominal_segment_duration;
  if (frame.configuration && frame.configuration != configuration_) {
    is_start |= frame.is_keyframe && (!configuration_ || *frame.configuration != *configuration_);
    configuration_ = frame.configuration;
  }
  if (frame.configuration && frame.is_keyframe && frame.track == Track::video) {
    const DisplayOrientation orientation = read_display_orientation(frame);
    is_start |= std::exchange(orientation_, orientation) != orientation;
  }
  if (is_start) {
    elapsed_times_ = {};
  }
  return is_start;
}

}  // namespace zephyr
