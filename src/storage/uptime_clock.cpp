#include "storage/uptime_clock.h"

#include "base/byte_codec.h"

namespace zephyr::storage {
namespace {

/// Version 1 had no checksum, and a value that is too high would expire every recording. Without a
/// checkpoint, the clock resumes at the newest stored segment.
constexpr std::string_view uptime_key = "storage/2/uptime";
/// A relay that reads only this key would otherwise resume at a stale value after a rollback, and
/// age the newer segments by the difference.
constexpr std::string_view version_1_uptime_key = "storage/1/uptime";
/// The total uptime minus the uptime.
constexpr std::string_view rollback_uptime_key = "storage/2/rollback_uptime";
constexpr Duration checkpoint_interval = 60s;

void ignore_commit_result(const Result<void>&, TimePoint) {}

}  // namespace

UptimeClock::UptimeClock(KeyValueStore& metadata, TimerQueue& timers, TimePoint now)
    : metadata_(metadata), timers_(timers) {
  const std::optional<Duration> checkpoint = load_duration(metadata, uptime_key);
  const std::optional<Duration> version_1_checkpoint =
      load_duration(metadata, version_1_uptime_key);
  origin_ = now - checkpoint.value_or(0s);
  total_origin_ = now - std::max(checkpoint, version_1_checkpoint).value_or(0s) -
                  load_duration(metadata, rollback_uptime_key).value_or(0s);
  // The keys differ if another release has run since the checkpoint.
  has_checkpoint_ = checkpoint && checkpoint == version_1_checkpoint;
  schedule_checkpoint(now);
}

Duration UptimeClock::reconcile_uptime(const SegmentRecord& record, TimePoint now) {
  if (!has_checkpoint_) {
    origin_ = std::min(origin_, now - std::min(record.recorded_uptime, record.last_file_uptime));
  }
  return std::min(record.recorded_uptime, get_uptime(now));
}

void UptimeClock::ensure_checkpoint(TimePoint now) {
  if (!has_checkpoint_) {
    save_checkpoint(now);
  }
}

void UptimeClock::schedule_checkpoint(TimePoint now) {
  timers_.schedule_timer(now + checkpoint_interval, [this](TimePoint time) {
    save_checkpoint(time);
    schedule_checkpoint(time);
  });
}

void UptimeClock::save_checkpoint(TimePoint now) {
  has_checkpoint_ = true;
  metadata_.commit_writes(
      {encode_duration(uptime_key, get_uptime(now)),
       encode_duration(version_1_uptime_key, get_uptime(now)),
       encode_duration(rollback_uptime_key, get_total_uptime(now) - get_uptime(now))},
      ignore_commit_result);
}

std::optional<Duration> load_duration(const KeyValueStore& metadata, std::string_view key) {
  std::optional<Duration> duration;
  metadata.scan_prefix(key, [&](std::string_view, ByteSpan value) {
    duration = Duration(ByteReader(value).read_signed_varint());
  });
  return duration;
}

KeyValueWrite encode_duration(std::string_view key, Duration value) {
  Bytes bytes;
  ByteWriter(bytes).write_signed_varint(value.count());
  return {std::string(key), std::move(bytes)};
}

void save_duration(KeyValueStore& metadata, std::string_view key, Duration value) {
  metadata.commit_writes({encode_duration(key, value)}, ignore_commit_result);
}

}  // namespace zephyr::storage
