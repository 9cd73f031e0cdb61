#include "relay/core/node_core.h"

namespace zephyr {

std::expected<void, MetadataRefusal> NodeCore::submit_metadata(const StreamName& name,
                                                               MetadataItem item, TimePoint now) {
  using enum MetadataRefusal::Cause;
  const auto refuse_item = [](MetadataRefusal::Cause cause, std::string message) {
    return std::unexpected(MetadataRefusal{cause, std::move(message)});
  };
  const PublisherId id = publishers_.find_stream_source(name.get_id()).value_or(PublisherId{});
  PublisherEntry* const publisher = publishers_.find_accepted_publisher(id);
  if (publisher == nullptr || publisher->name != name || publisher->has_left() ||
      !sessions_.find_leased_epoch(id, now)) {
    return refuse_item(no_session, "the stream's publisher is not connected");
  }
  if (!publisher->options.accepts_metadata) {
    return refuse_item(unsupported, "the publisher's client library is older than release 0.4");
  }
  if (!publisher->meter.knows_codecs()) {
    return refuse_item(no_session,
                       "the publisher's session has had no keyframe yet; repeat the request");
  }
  if (!VideoUnitFormat{publisher->meter.get_video_codec()}.carries_metadata()) {
    return refuse_item(unsupported, "the stream has no H.264, HEVC or AV1 video to carry metadata");
  }
  if (const uint64_t count = publisher->meter.get_reference_picture_count();
      std::exchange(publisher->metadata_picture_count, count) != count) {
    publisher->pending_metadata_bytes = 0;
  }
  const size_t pending_bytes =
      publisher->pending_metadata_bytes + MetadataWriter::compute_item_bytes(item);
  if (pending_bytes > MetadataWriter::max_pending_bytes) {
    return refuse_item(excess_rate,
                       fmt::format("{} bytes of items wait for the stream's next picture",
                                   publisher->pending_metadata_bytes));
  }
  if (const Result<void> result = publisher->metadata_rate.admit_item(now); !result) {
    return refuse_item(excess_rate, result.error().message);
  }
  publisher->pending_metadata_bytes = pending_bytes;
  post_publisher_event(id, MetadataSubmitted{id, std::move(item)});
  return {};
}

}  // namespace zephyr
