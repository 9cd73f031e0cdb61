#pragma once

#include <optional>

#include "testbed/history.h"

namespace zephyr {

/// Follows the frames that a viewer gives its decoder, by what the publisher has sent. It shares
/// no code with the client library, whose decisions it checks.
class DecoderModel {
 public:
  /// True if `sequence` of `session` is a keyframe, or the decoder's last frame is its predecessor
  /// in an unbroken chain from one.
  [[nodiscard]] bool can_decode(const SessionHistory& session, FrameSequence sequence) const;
  /// True if the decoder's last frame was decode-only.
  [[nodiscard]] bool is_catching_up() const { return is_catching_up_; }
  /// True if this or a later picture of `session` was decoded for presentation.
  [[nodiscard]] bool has_presented(const SessionHistory& session, FrameSequence sequence) const {
    return last_presented_ && last_presented_->session == &session &&
           last_presented_->sequence >= sequence;
  }

  /// Ignores audio, unless that is decode-only: a fast start includes it.
  void add_frame(const SessionHistory& session, FrameSequence sequence, bool is_decode_only);

 private:
  struct Position {
    const SessionHistory* session = nullptr;
    FrameSequence sequence;
  };

  /// Empty while the chain is broken.
  std::optional<Position> last_decoded_;
  std::optional<Position> last_presented_;
  bool is_catching_up_ = false;
};

}  // namespace zephyr
