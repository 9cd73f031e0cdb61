#include "fuzz_input.h"
#include "routing/advertisement.h"
#include "wire/common_codec.h"
#include "wire/media_packet.h"

namespace zephyr {

/// What channels carry: overlay headers, routes, fragments, frames, watermarks and advertisements.
void run_fuzz_input(ByteSpan input) {
  const SharedBytes body(to_bytes(input));
  ByteReader reader(input);
  const OverlayHeader header = read_overlay_header(reader);
  if (reader.is_valid() && header.mode == ForwardingMode::route) {
    Bytes encoded;
    ByteWriter writer(encoded);
    write_route(writer, header.route);
    ByteReader encoded_reader(encoded);
    require_property(read_route(encoded_reader) == header.route, "a route round-trips");
    prune_route(header.route, collect_destinations(header.route));
  }
  parse_watermark(body);
  std::ignore = parse_media_frame(body);
  if (const auto message = parse_message<proto::link_state::Advertisement>(input)) {
    from_proto(*message);
  }
  for (Bytes& chunk : split_into_chunks(input)) {
    if (const auto parsed = parse_frame_fragment(SharedBytes(std::move(chunk)))) {
      require_property(parsed->fragment.index < parsed->fragment.count, "an index is in range");
    }
  }
}

}  // namespace zephyr
