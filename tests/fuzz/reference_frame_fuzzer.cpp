#include "base/group_of_pictures.h"
#include "forwarding/reference_frame_fetch.h"
#include "fuzz_input.h"
#include "wire/common_codec.h"

namespace zephyr {
namespace {

using ReferenceMessage = proto::reference_frames::Message;

/// The low bits of a chunk's first byte.
enum class FetchAction : uint8_t { live_frame, message, frame_list, request };

FramePtr create_frame(uint64_t sequence) {
  return std::make_shared<const Frame>(
      Frame{.sequence = {sequence},
            .ingest_time = TimePoint(1000s),
            .media = {.is_keyframe = sequence == 0, .payload = SharedBytes(Bytes{1})}});
}

void add_reply(ReferenceFrameFetch& fetch, ByteSpan bytes) {
  if (const auto message = parse_message<ReferenceMessage>(bytes)) {
    fetch.add_reply_fragment({}, *message);
  }
}

void check_group(std::span<const FramePtr> group) {
  require_property(group.empty() || group.front()->media.is_keyframe, "a group has a keyframe");
  for (size_t index = 1; index < group.size(); ++index) {
    require_property(is_next_frame(group.first(index), *group[index]), "a group has no hole");
  }
}

}  // namespace

/// The requests and replies of a fetch of reference frames, between live frames.
void run_fuzz_input(ByteSpan input) {
  std::vector<FramePtr> holder_group;
  while (holder_group.size() < 8) {
    holder_group.push_back(create_frame(holder_group.size()));
  }
  ReferenceFrameFetch fetch;
  for (const Bytes& chunk : split_into_chunks(input)) {
    if (chunk.empty()) {
      continue;
    }
    const uint64_t sequence = chunk.front() / 4;
    const ByteSpan body = ByteSpan(chunk).subspan(1);
    switch (static_cast<FetchAction>(chunk.front() % 4)) {
      case FetchAction::live_frame:
        fetch.add_live_frame(create_frame(sequence));
        break;
      case FetchAction::message:
        add_reply(fetch, body);
        break;
      case FetchAction::frame_list: {
        ReferenceMessage reply;
        reply.set_end(sequence);
        reply.mutable_fragment()->set_count(1);
        reply.mutable_fragment()->set_data(body.data(), body.size());
        fetch.add_reply_fragment({}, reply);
        break;
      }
      case FetchAction::request:
        if (const auto request = parse_message<ReferenceMessage>(body)) {
          for (const Bytes& reply : create_reference_frame_reply(holder_group, *request)) {
            add_reply(fetch, reply);
          }
        }
        break;
    }
    check_group(fetch.take_group());
    if (fetch.take_holder_of_missing_frames()) {
      const ReferenceMessage request = fetch.create_request();
      require_property(request.first() < request.end(), "a request names a frame");
    }
  }
}

}  // namespace zephyr
