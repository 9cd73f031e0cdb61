#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/frame.h"
#include "forwarding/fragment_buffer.h"
#include "wire/reference_frames.pb.h"

namespace zephyr {

/// Returns the messages that carry the frames of `group` that `request` names; none if it has none
/// of them. A `request` without an epoch names all.
std::vector<Bytes> create_reference_frame_reply(std::span<const FramePtr> group,
                                                const proto::reference_frames::Message& request);

/// Joins the frames of replies and the live frames of one stream into a group of pictures. Either
/// may arrive first.
class ReferenceFrameFetch {
 public:
  /// Takes the stream's frames in delivery order.
  void add_live_frame(const FramePtr& frame);
  /// A fragment of another reply discards an incomplete one.
  void add_reply_fragment(NodeId source, const proto::reference_frames::Message& message);

  [[nodiscard]] bool has_live_frame() const { return !live_frames_.empty(); }
  /// Returns the keyframe of the replies so far, whose ingest time is unknown, or null.
  [[nodiscard]] FramePtr find_fetched_keyframe() const;
  /// Returns the frames from a keyframe through the last live frame, or none if one is missing.
  std::vector<FramePtr> take_group();
  /// Returns the source of the last reply, once, if frames are missing between that reply and the
  /// live frames.
  std::optional<NodeId> take_holder_of_missing_frames();
  /// Names the missing frames. Needs `has_live_frame`.
  [[nodiscard]] proto::reference_frames::Message create_request() const;

 private:
  /// The source, the epoch, and the `first` and `end` of a reply.
  using ReplyKey = std::tuple<NodeId, Epoch, uint64_t, uint64_t>;

  void add_reply(std::vector<Frame> frames);
  /// True if the fetched frames are of the session of the live frames, and begin before them.
  [[nodiscard]] bool precedes_live_frames() const;

  /// The delivered frames since the last missing one.
  std::vector<FramePtr> live_frames_;
  /// Consecutive from a keyframe. Their ingest times are relative to that of the next frame.
  std::vector<Frame> fetched_frames_;
  std::optional<NodeId> holder_;
  ReplyKey reply_key_;
  FragmentBuffer reply_;
};

}  // namespace zephyr
