#include "storage/uptime_clock.h"

#include "base/byte_codec.h"

namespace zephyr::storage {
namespace {

/// Version 1 had no checksum, and a value that is too high would expire every recording. Without a
/// checkpoint, the clock resumes at the newest stored segment.
constexpr std::string_view uptime_key = "storage/2/uptime";
constexpr Duration checkpoint_interval = 60s;

void ignore_commit_result(const Result<void>&, TimePoint) {}

}  // namespace

UptimeClock::UptimeClock(KeyValueStore& metadata, TimerQueue& timers, TimePoint now)
    : metadata_(metadata), timers_(timers) {
  const std::optional<Duration> checkpoint = load_duration(metadata, uptime_key);
  origin_ = now - checkpoint.value_or(0s);
  has_checkpoint_ = checkpoint.has_value();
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
  save_duration(metadata_, uptime_key, get_uptime(now));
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
