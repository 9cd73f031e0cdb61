#pragma once

#include <cstring>

#include "base/frame.h"

namespace zephyr {

inline constexpr StreamId test_stream{0x1234'5678'9abc'def0};
inline constexpr Epoch first_epoch{.generation = 1, .start_nonce = 7};
inline constexpr Epoch second_epoch{.generation = 1, .start_nonce = 7, .attempt = 1};

/// Returns bytes that depend on `seed` and on their offset.
inline Bytes make_test_bytes(uint64_t seed, size_t size) {
  Bytes bytes(size + sizeof(uint64_t));
  for (size_t offset = 0; offset < size; offset += sizeof(uint64_t)) {
    const uint64_t word = mix_bits(seed << 32 | offset);
    std::memcpy(&bytes[offset], &word, sizeof(word));
  }
  bytes.resize(size);
  return bytes;
}

struct TestFrameOptions {
  StreamId stream = test_stream;
  Epoch epoch = first_epoch;
  size_t size_bytes = 100;
  bool is_keyframe = false;
};

inline FramePtr make_test_frame(uint64_t sequence, TimePoint ingest_time,
                                const TestFrameOptions& options = {}) {
  return std::make_shared<const Frame>(
      Frame{options.stream,
            options.epoch,
            {sequence},
            ingest_time,
            {.is_keyframe = options.is_keyframe,
             .payload = SharedBytes(make_test_bytes(sequence, options.size_bytes))}});
}

}  // namespace zephyr
