#pragma once

#include <optional>

#include "base/time.h"
#include "wire/overlay_packet.h"

/// What a code across paths adds to the overlay's packets; docs/internals/path-coding.md gives the
/// layout.
namespace zephyr {

/// Names the sources of a parity symbol and determines their coefficients.
struct ParityWindow {
  uint64_t first_sequence = 0;
  uint8_t source_count = 0;
  /// Differs between parity symbols whose windows overlap.
  uint16_t seed = 0;

  bool operator==(const ParityWindow&) const = default;
};

/// The body of type `parity`. The flow id of its prefix is the code's id.
struct ParityBody {
  ParityWindow window;
  /// That of the parity packet itself; see `CodeTag`.
  uint32_t deadline_stamp = 0;
  SharedBytes symbol;
};

SharedBytes build_parity_body(const BodyPrefix& prefix, const ParityWindow& window,
                              uint32_t deadline_stamp, ByteSpan symbol);
std::optional<ParityBody> parse_parity_body(const SharedBytes& body);

/// A source symbol: all that the decoder needs to forward a packet that it has not received.
struct SourceSymbol {
  uint32_t deadline_stamp = 0;
  /// Rooted at the decoder's site.
  RouteTree route;
  SharedBytes body;
};

/// Replaces `head` with what precedes the packet's body in its source symbol.
void build_source_head(uint32_t deadline_stamp, RouteSpan route, Bytes& head);
std::optional<SourceSymbol> parse_source_symbol(const SharedBytes& symbol);

inline uint32_t to_deadline_stamp(TimePoint deadline) {
  return static_cast<uint32_t>(deadline.time_since_epoch().count());
}

/// The time from the deadline of `first` to that of `second`.
inline Duration compute_stamp_distance(uint32_t first, uint32_t second) {
  return Duration(static_cast<int32_t>(second - first));
}

}  // namespace zephyr
