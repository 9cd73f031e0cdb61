#include "storage/uptime_clock.h"

#include "base/byte_codec.h"

namespace zephyr::storage {
namespace {

/// Version 1 had no checksum, and a value that is too high would expire every recording. Without a
/// checkpoint, the clock resumes at the newest stored segment.
constexpr std::string_view uptime_key = "storage/2/uptime";
constexpr Duration checkpoint_interval = 60s;

}  // namespace

UptimeClock::UptimeClock(KeyValueStore& metadata, TimerQueue& timers, TimePoint now)
    : metadata_(metadata),
      timers_(timers),
      origin_(now - load_duration(metadata, uptime_key).value_or(0s)) {
  schedule_checkpoint(now);
}

void UptimeClock::schedule_checkpoint(TimePoint now) {
  timers_.schedule_timer(now + checkpoint_interval, [this](TimePoint time) {
    save_duration(metadata_, uptime_key, get_uptime(time));
    schedule_checkpoint(time);
  });
}

std::optional<Duration> load_duration(const KeyValueStore& metadata, std::string_view key) {
  std::optional<Duration> duration;
  metadata.scan_prefix(key, [&](std::string_view, ByteSpan value) {
    duration = Duration(ByteReader(value).read_signed_varint());
  });
  return duration;
}

void save_duration(KeyValueStore& metadata, std::string_view key, Duration value) {
  Bytes bytes;
  ByteWriter(bytes).write_signed_varint(value.count());
  metadata.commit_writes({{std::string(key), std::move(bytes)}},
                         [](const Result<void>&, TimePoint) {});
}

}  // namespace zephyr::storage
