#pragma once

#include "base/group_of_pictures.h"
#include "client/send_policy.h"

namespace zephyr {

/// The frames that a publisher's next picture can reference, from the latest keyframe on. It is
/// empty beyond the limits of the relays' `GroupOfPictures`.
class ReferenceGroup {
 public:
  struct Entry {
    MediaFrame media;
    TimePoint time;
  };

  /// Takes every frame, in order.
  void add_frame(const MediaFrame& frame, TimePoint time) {
    const MessageKind kind = get_message_kind(frame);
    if (kind == MessageKind::keyframe) {
      *this = {};
    } else if (kind != MessageKind::reference_video || entries_.empty()) {
      return;
    }
    entries_.push_back({frame, time});
    payload_bytes_ += frame.count_payload_bytes();
    if (entries_.size() > GroupOfPictures::max_frame_count ||
        payload_bytes_ > GroupOfPictures::max_payload_bytes) {
      *this = {};
    }
  }

  [[nodiscard]] const std::vector<Entry>& get_entries() const { return entries_; }
  [[nodiscard]] size_t get_payload_bytes() const { return payload_bytes_; }

 private:
  std::vector<Entry> entries_;
  size_t payload_bytes_ = 0;
};

}  // namespace zephyr
