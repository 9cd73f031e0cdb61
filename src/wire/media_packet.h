#pragma once

#include <optional>

#include "base/frame.h"
#include "wire/overlay_packet.h"

/// The bodies of the overlay packets that belong to a stream. The ingest time is not in the body:
/// it is the packet's deadline minus `relay_frame_deadline`.
namespace zephyr {

/// A piece of one frame's media header and payload.
struct FrameFragment {
  Epoch epoch;
  FrameSequence sequence;
  Fragment fragment;
};

/// States that `count` frames from `first` will not be sent, and that all earlier frames exist.
struct GapNotice {
  Epoch epoch;
  FrameSequence first;
  uint64_t count = 0;
  GapReason reason = GapReason::expired;
  /// The publisher closed the session, which has no frame from `first + count` on.
  bool is_final = false;

  bool operator==(const GapNotice&) const = default;
};

/// `prefix.type` must match the kind of body.
BodyList build_frame_bodies(const BodyPrefix& prefix, const Frame& frame,
                            size_t max_fragment_bytes);
SharedBytes build_gap_notice_body(const BodyPrefix& prefix, const GapNotice& notice);

/// These return nothing for a malformed body.
std::optional<FrameFragment> parse_frame_fragment(const SharedBytes& body);
std::optional<GapNotice> parse_gap_notice(const SharedBytes& body);

}  // namespace zephyr
