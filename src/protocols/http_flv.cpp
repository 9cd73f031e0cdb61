#include "protocols/http_flv.h"

#include "edge/worker.h"
#include "protocols/flv_viewer_encoder.h"

namespace zephyr {
namespace {

class HttpFlvViewer final : public FlvViewerEncoder {
 public:
  Result<void> subscribe(Connection& connection, const StreamName& name) {
    auto subscription = connection.get_worker().subscribe(connection, name, *this);
    if (!subscription) {
      return std::unexpected(subscription.error());
    }
    subscription_ = std::move(*subscription);
    return {};
  }

 private:
  void write_start(bool has_video, bool has_audio, OutputBatch& output) override {
    Bytes header;
    ByteWriter writer(header);
    write_flv_file_header(writer, has_video, has_audio);
    output.append_copy(header);
  }

  void write_tag(FlvTagType type, uint32_t timestamp_ms, ByteSpan body,
                 OutputBatch& output) override {
    Bytes tag;
    ByteWriter writer(tag);
    write_flv_tag_header(writer, type, timestamp_ms, body.size());
    writer.write_bytes(body);
    writer.write_uint<size_field_size>(tag.size());
    output.append_copy(tag);
  }

  void write_media_tag(const StreamFrame& frame, uint32_t timestamp_ms,
                       OutputBatch& output) override {
    const MediaFrame& media = frame.frame->media;
    // The shared header ends with the size field, which follows the payload.
    const ByteSpan framing = frame.get_header(WireFormat::flv, [&](Bytes& header) {
      const Bytes media_header = serialize_media_header(frame);
      const size_t body_size = media_header.size() + media.payload.size();
      ByteWriter writer(header);
      write_flv_tag_header(writer, to_flv_tag_type(media.track), timestamp_ms, body_size);
      writer.write_bytes(media_header);
      writer.write_uint<size_field_size>(flv_tag_header_size + body_size);
    });
    output.append_copy(framing.first(framing.size() - size_field_size));
    output.append_shared(media.payload);
    output.append_copy(framing.last(size_field_size));
  }

  static constexpr size_t size_field_size = 4;

  std::unique_ptr<Subscription> subscription_;
};

void start_playback(HttpExchange& exchange, const std::vector<std::string>& captures) {
  const std::optional<StreamName> name = authorize_http_viewer(exchange, captures[0]);
  if (!name) {
    return;
  }
  const auto viewer = std::make_shared<HttpFlvViewer>();
  if (const auto result = viewer->subscribe(exchange.get_connection(), *name); !result) {
    HttpResponse response =
        make_text_response(HttpStatus::service_unavailable, result.error().message);
    const auto alternate =
        exchange.get_connection().get_worker().get_config().find_alternate_edge();
    if (alternate && !alternate->http_url.empty()) {
      response.status = HttpStatus::temporary_redirect;
      response.headers = {
          {"Location", alternate->http_url + std::string(exchange.get_request().target())}};
    }
    exchange.respond(response);
    return;
  }
  exchange.retain(viewer);
  exchange.start_streaming("video/x-flv");
}

}  // namespace

void add_http_flv_route(HttpRouter& router) {
  router.add_route(HttpMethod::get, "/live/*.flv", start_playback);
}

}  // namespace zephyr
