#include "client/uplink.h"

namespace zephyr {
namespace {

/// Keeps the stream supplied between two ticks of the client.
constexpr uint64_t max_unsent_bytes = 64 << 10;

}  // namespace

void DatagramUplink::send_frame(UplinkFrame frame, TimePoint /*now*/) {
  Bytes message;
  append_published_frame(message, frame.get_channel(), frame.content);
  stream_.send_frame(std::move(message), frame.traits);
}

size_t DatagramUplink::request_backfill_allowance(TimePoint /*now*/) {
  return max_unsent_bytes -
         std::min(max_unsent_bytes, stream_.get_appended_bytes() - stream_.get_written_bytes());
}

PathEstimate DatagramUplink::estimate_path(TimePoint now) const {
  return stream_.estimate_path(now).value_or(PathEstimate());
}

void DatagramUplink::probe_rate(double bits_per_second, TimePoint /*now*/) {
  stream_.probe_rate(bits_per_second);
}

}  // namespace zephyr
