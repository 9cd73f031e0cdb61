#include "fuzz_input.h"
#include "protocols/srt/transport_stream_demuxer.h"

namespace zephyr {

/// MPEG-TS, Annex B, ADTS and Opus control headers.
void run_fuzz_input(ByteSpan input) {
  // Not a multiple of the packet size, so that packets span reads.
  constexpr size_t read_size = 1000;
  IngestChecker checker;
  TransportStreamDemuxer demuxer(
      [&](const DemuxedFrame& frame) { return checker.check_frame(frame.built.media); });
  while (!input.empty() && demuxer.parse_data(take_front(input, read_size), {})) {
  }
}

}  // namespace zephyr
