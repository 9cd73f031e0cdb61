#include "protocols/rtmp/rtmp_viewer.h"

#include "edge/worker.h"
#include "protocols/rtmp/rtmp_messages.h"

namespace zephyr {
namespace {

RtmpMessageHeader make_header(FlvTagType type, uint32_t timestamp_ms) {
  return {static_cast<RtmpMessageType>(type), rtmp_media_stream_id, timestamp_ms};
}

}  // namespace

Result<std::unique_ptr<RtmpViewer>> RtmpViewer::start_playback(Connection& connection,
                                                               const StreamName& name,
                                                               std::string_view token,
                                                               FlvPlayerCapabilities player) {
  auto viewer = std::make_unique<RtmpViewer>(&connection, player);
  auto subscription = connection.get_worker().open_subscription(connection, name, *viewer);
  if (!subscription) {
    return std::unexpected(subscription.error());
  }
  viewer->subscription_ = std::move(*subscription);
  connection.get_worker().record_view(*viewer->subscription_, "rtmp", token);
  connection.send_bytes(
      serialize_rtmp_user_event(RtmpUserEvent::stream_begin, rtmp_media_stream_id));
  connection.send_bytes(serialize_rtmp_status(
      rtmp_media_stream_id, "status", "NetStream.Play.Start", "playing " + name.get_text()));
  return viewer;
}

void RtmpViewer::stop_playback() {
  Connection& connection = get_connection();
  connection.send_bytes(serialize_rtmp_user_event(RtmpUserEvent::stream_end, rtmp_media_stream_id));
  connection.send_bytes(serialize_rtmp_status(rtmp_media_stream_id, "status", "NetStream.Play.Stop",
                                              "the broadcast has ended"));
  connection.close_after_sending();
}

void RtmpViewer::write_tag(FlvTagType type, uint32_t timestamp_ms, ByteSpan body,
                           OutputBatch& output) {
  output.append_copy(serialize_rtmp_message(make_header(type, timestamp_ms), body));
}

void RtmpViewer::write_media_tag(const StreamFrame& frame, uint32_t timestamp_ms,
                                 OutputBatch& output) {
  const MediaFrame& media = frame.frame->media;
  const RtmpMessageHeader message_header = make_header(to_flv_tag_type(media.track), timestamp_ms);
  // The shared header starts with one byte that is not sent: the size of the media header.
  const ByteSpan framing = frame.get_header(WireFormat::rtmp, [&](Bytes& header) {
    const Bytes media_header = serialize_media_header(frame);
    ByteWriter writer(header);
    writer.write_uint<1>(media_header.size());
    write_rtmp_first_header(writer, message_header, media_header.size() + media.payload.size());
    writer.write_bytes(media_header);
  });
  output.append_copy(framing.subspan(1));

  size_t offset = rtmp_output_chunk_size - framing.front();
  output.append_shared(media.payload, 0, offset);
  for (; offset < media.payload.size(); offset += rtmp_output_chunk_size) {
    Bytes continuation_header;
    ByteWriter writer(continuation_header);
    write_rtmp_continuation_header(writer, message_header);
    output.append_copy(continuation_header);
    output.append_shared(media.payload, offset, rtmp_output_chunk_size);
  }
}

}  // namespace zephyr
