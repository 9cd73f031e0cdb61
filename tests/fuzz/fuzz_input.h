#pragma once

#include <cstdio>
#include <cstdlib>
#include <vector>

#include "base/byte_codec.h"
#include "edge/ingest_budget.h"
#include "wire/media_codec.h"

namespace zephyr {

/// Each fuzzer defines this; fuzzer_entry.cpp calls it.
void run_fuzz_input(ByteSpan input);

/// Splits `input` into the reads or datagrams of one connection, each after a varint length. Each
/// has its own allocation, so that AddressSanitizer sees a read past its end.
inline std::vector<Bytes> split_into_chunks(ByteSpan input) {
  std::vector<Bytes> chunks;
  for (ByteReader reader(input); !reader.get_remaining().empty();) {
    const uint64_t size = reader.read_varint();
    chunks.push_back(to_bytes(reader.read_bytes(std::min(size, reader.get_remaining().size()))));
  }
  return chunks;
}

inline void require_property(bool holds, const char* description) {
  if (!holds) {
    std::fprintf(stderr, "violated property: %s\n", description);
    std::abort();
  }
}

/// Every frame that an ingest parser accepts must pass the backbone's codec.
inline void check_ingested_frame(const MediaFrame& frame) {
  Bytes bytes;
  ByteWriter writer(bytes);
  write_media_header(writer, frame);
  writer.write_bytes(frame.payload.get_span());
  const Result<MediaFrame> parsed = parse_media_frame(SharedBytes(std::move(bytes)));
  require_property(parsed && parsed->payload == frame.payload, "the backbone accepts the frame");
  require_property(!frame.is_keyframe || frame.configuration, "a keyframe has a configuration");
}

/// Takes a parser's frames as an edge does: an error closes the publisher.
class IngestChecker {
 public:
  Result<void> check_frame(const MediaFrame& frame) {
    check_ingested_frame(frame);
    return budget_.charge_frame(frame, frame.count_payload_bytes(), std::nullopt, TimePoint());
  }

 private:
  IngestDebtTable debts_;
  IngestBudget budget_{debts_, StreamId()};
};

}  // namespace zephyr
