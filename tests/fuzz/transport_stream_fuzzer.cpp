#include "fuzz_input.h"
#include "protocols/srt/transport_stream_demuxer.h"

namespace zephyr {

/// MPEG-TS, Annex B, ADTS and Opus control headers.
void run_fuzz_input(ByteSpan input) {
  // Not a multiple of the packet size, so that packets span reads.
  constexpr size_t read_size = 1000;
  TransportStreamDemuxer demuxer;
  for (size_t offset = 0; offset < input.size(); offset += read_size) {
    const auto frames =
        demuxer.parse_data(input.subspan(offset, std::min(read_size, input.size() - offset)), {});
    if (!frames) {
      return;
    }
    for (const DemuxedFrame& frame : *frames) {
      check_ingested_frame(frame.built.media);
    }
  }
}

}  // namespace zephyr
