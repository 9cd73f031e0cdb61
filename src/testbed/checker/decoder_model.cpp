#include "testbed/checker/decoder_model.h"

#include <algorithm>

namespace zephyr {

bool DecoderModel::can_decode(const SessionHistory& session, FrameSequence sequence) const {
  if (session.frames[sequence.value].is_keyframe()) {
    return true;
  }
  if (!last_decoded_ || last_decoded_->session != &session || last_decoded_->sequence >= sequence) {
    return false;
  }
  const FrameSequence first = last_decoded_->sequence + 1;
  return std::ranges::all_of(
      std::span(session.frames).subspan(first.value, sequence - first),
      [](const SentFrame& frame) { return frame.kind == FrameKind::audio || frame.is_disposable; });
}

void DecoderModel::add_frame(const SessionHistory& session, FrameSequence sequence,
                             bool is_decode_only) {
  if (session.frames[sequence.value].kind == FrameKind::audio && !is_decode_only) {
    return;
  }
  const Position position{&session, sequence};
  last_decoded_ = can_decode(session, sequence) ? std::optional(position) : std::nullopt;
  is_catching_up_ = is_decode_only;
  if (!is_decode_only) {
    last_presented_ = position;
  }
}

}  // namespace zephyr
