#pragma once

#include "base/stream_name.h"

namespace zephyr {

struct SpoolKey {
  SegmentId id;
  /// A copy of the last admitted segment before a lapse. The held frames refer to its pictures.
  bool is_context = false;

  auto operator<=>(const SpoolKey&) const = default;
};

enum class SpoolState : uint8_t {
  /// Nothing proves yet that the frames belong to the accepted session.
  held,
  /// The segment belongs to the broadcast, and waits for a store.
  proven,
  /// No proof will follow. The segment is part of a recovered recording.
  recovered,
};

/// Describes one spooled segment. The file's content is the encoded segment.
struct SpoolFile {
  SpoolKey key;
  StreamName name;
  /// Generation 0 for the media of a publisher that was not accepted.
  Epoch epoch;
  SpoolState state = SpoolState::held;

  bool operator==(const SpoolFile&) const = default;
};

/// Returns `STREAM@SEGMENT@NONCE-ATTEMPT-CONNECTION.KIND`. `file.state` must not be `recovered`.
std::string format_spool_file_name(const SpoolFile& file);
/// Accepts exactly the output of `format_spool_file_name`.
Result<SpoolFile> parse_spool_file_name(std::string_view text);

}  // namespace zephyr
