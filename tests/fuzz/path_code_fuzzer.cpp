#include "forwarding/sliding_window_code.h"
#include "fuzz_input.h"

namespace zephyr {
namespace {

/// Each chunk is a source with its header, a parity body, or a step of the clock.
void decode_arbitrary_packets(const std::vector<Bytes>& chunks) {
  SlidingWindowDecoder decoder;
  TimePoint now;
  std::vector<Bytes> recovered;
  for (const Bytes& chunk : chunks) {
    ByteReader reader(chunk);
    const OverlayHeader header = read_overlay_header(reader);
    if (reader.is_valid() && header.code_tag) {
      Bytes head;
      build_source_head(header.code_tag->deadline_stamp, header.route, head);
      decoder.add_source(header.code_tag->sequence, head, reader.get_remaining(), now + 2ms,
                         recovered);
    } else if (const std::optional<ParityBody> parity = parse_parity_body(SharedBytes(chunk))) {
      decoder.add_parity(parity->window, parity->symbol.get_span(), now + 2ms, recovered);
    } else {
      decoder.remove_expired_symbols(now += 1ms);
    }
  }
  for (Bytes& symbol : recovered) {
    parse_source_symbol(SharedBytes(std::move(symbol)));
  }
  decoder.remove_expired_symbols(never);
  require_property(decoder.is_empty(), "every symbol expires");
}

/// Each chunk is a source, whose first byte says what is lost, delayed and sent after it.
void decode_encoded_packets(const std::vector<Bytes>& chunks) {
  SlidingWindowEncoder encoder;
  SlidingWindowDecoder decoder;
  size_t window_size = 0;
  std::vector<uint64_t> delayed_sequences;
  std::vector<Bytes> delivered;
  const auto deliver_source = [&](uint64_t sequence) {
    if (decoder.add_source(sequence, {}, chunks[sequence], never, delivered)) {
      delivered.push_back(chunks[sequence]);
    }
  };
  for (const Bytes& chunk : chunks) {
    const unsigned actions = chunk.empty() ? 0 : chunk.front();
    for (; window_size > actions / 4; --window_size) {
      encoder.remove_oldest_source();
    }
    ++window_size;
    const uint64_t sequence = encoder.add_source({}, chunk);
    (actions & 1) != 0 ? delayed_sequences.push_back(sequence) : deliver_source(sequence);
    if ((actions & 2) != 0) {
      Bytes parity;
      const ParityWindow window = encoder.encode_parity(parity);
      decoder.add_parity(window, parity, never, delivered);
    }
  }
  std::ranges::for_each(delayed_sequences, deliver_source);
  std::vector<Bytes> expected = chunks;
  std::ranges::sort(expected);
  std::ranges::sort(delivered);
  require_property(delivered == expected, "each source is delivered once and unchanged");
}

}  // namespace

/// The packets of a code across paths, and its decoder.
void run_fuzz_input(ByteSpan input) {
  const std::vector<Bytes> chunks = split_into_chunks(input);
  decode_arbitrary_packets(chunks);
  decode_encoded_packets(chunks);
}

}  // namespace zephyr
