#include "client/uplink.h"

namespace zephyr {
namespace {

/// Keeps the stream supplied between two ticks of the client. More would outlast a pause of the
/// backfill.
constexpr Duration max_unsent_time = 30ms;
constexpr double min_unsent_bytes = 4000;

}  // namespace

void DatagramUplink::send_frame(UplinkFrame frame, TimePoint /*now*/) {
  Bytes message;
  append_published_frame(message, frame.get_channel(), frame.content);
  stream_.send_frame(std::move(message), frame.traits);
}

size_t DatagramUplink::request_backfill_allowance(TimePoint now) {
  const auto limit = static_cast<uint64_t>(std::max(
      min_unsent_bytes, estimate_path(now).bits_per_second / 8 * to_seconds(max_unsent_time)));
  return limit - std::min(limit, stream_.get_appended_bytes() - stream_.get_written_bytes());
}

PathEstimate DatagramUplink::estimate_path(TimePoint now) const {
  return stream_.estimate_path(now).value_or(PathEstimate());
}

void DatagramUplink::probe_rate(double bits_per_second, TimePoint /*now*/) {
  stream_.probe_rate(bits_per_second);
}

}  // namespace zephyr
