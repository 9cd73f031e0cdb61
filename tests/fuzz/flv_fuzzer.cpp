#include "fuzz_input.h"
#include "media/display_orientation.h"
#include "media/metadata_writer.h"
#include "media/parameter_sets.h"
#include "protocols/flv/flv_demuxer.h"
#include "protocols/flv/flv_metadata.h"
#include "protocols/webrtc/h264_payload.h"

namespace zephyr {

/// FLV tags, Enhanced RTMP, the decoder records, timed metadata, and NAL units as WHEP reads them.
void run_fuzz_input(ByteSpan input) {
  for (ByteReader reader(input); !reader.get_remaining().empty();) {
    read_flv_tag(reader);
  }
  FlvDemuxer demuxer;
  IngestChecker checker;
  MetadataWriter metadata_writer;
  MetadataReader metadata_reader;
  for (const Bytes& chunk : split_into_chunks(input)) {
    demuxer.parse_script_tag(chunk);
    // No protocol has a shorter message with an item.
    if (constexpr size_t min_item_bytes = 16; chunk.size() >= min_item_bytes) {
      std::ignore = metadata_writer.add_admitted_item(parse_metadata_tag(chunk).value_or(
          MetadataItem{"onCuePoint", std::string(to_string_view(chunk))}));
    }
    ByteReader reader(chunk);
    const Track track = reader.read_uint<1>() % 2 == 0 ? Track::video : Track::audio;
    const auto timestamp_ms = static_cast<uint32_t>(reader.read_uint<4>());
    const auto result =
        demuxer.parse_tag(track, timestamp_ms, SharedBytes(to_bytes(reader.get_remaining())));
    if (!result || !*result) {
      continue;
    }
    const MediaFrame& frame = **result;
    if (!checker.check_frame(frame)) {
      return;
    }
    MediaFrame carrier = frame;
    metadata_writer.write_items(carrier);
    metadata_reader.read_frame(carrier);
    if (frame.configuration) {
      create_metadata_tags(*frame.configuration, carrier.payload.get_span());
      require_property(read_display_orientation(frame).quarter_turns < 4, "an angle is below 360");
      for (const RtpPayload& payload :
           packetize_h264_units(list_h264_units(frame.configuration->video_record, frame))) {
        require_property(payload.get_size() <= max_h264_payload_size, "a payload fits a datagram");
      }
    }
  }
}

}  // namespace zephyr
