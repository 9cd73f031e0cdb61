#pragma once

#include <optional>

#include "base/watermark.h"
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

/// `prefix.type` must match the kind of body.
BodyList build_frame_bodies(const BodyPrefix& prefix, const Frame& frame,
                            size_t max_fragment_bytes);
SharedBytes build_watermark_body(const BodyPrefix& prefix, const Watermark& watermark);

/// These return nothing for a malformed body.
std::optional<FrameFragment> parse_frame_fragment(const SharedBytes& body);
std::optional<Watermark> parse_watermark(const SharedBytes& body);

}  // namespace zephyr
