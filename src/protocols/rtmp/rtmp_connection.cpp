#include "protocols/rtmp/rtmp_connection.h"

#include <spdlog/spdlog.h>

#include <cmath>

#include "edge/client_log.h"
#include "protocols/flv/flv_demuxer.h"
#include "protocols/flv/flv_metadata.h"
#include "protocols/ingest_session.h"
#include "protocols/ingest_time_estimator.h"
#include "protocols/rtmp/rtmp_handshake.h"
#include "protocols/rtmp/rtmp_messages.h"
#include "protocols/rtmp/rtmp_viewer.h"
#include "protocols/stream_address.h"

namespace zephyr {
namespace {

/// The limit for every message until a publisher is authorized, and for commands afterwards.
constexpr size_t max_command_bytes = 64 << 10;
/// The allowance covers the media header.
constexpr size_t max_media_message_bytes = max_frame_payload_bytes + 1024;
constexpr size_t max_app_bytes = 4096;
/// How long a publisher that ignores pings waits for `NetStream.Publish.Start`.
constexpr Duration ping_timeout = 400ms;

std::string get_close_code(CloseReason reason) {
  switch (reason) {
    case CloseReason::superseded:
      return "NetStream.Publish.Superseded";
    case CloseReason::unavailable:
      return "NetStream.Publish.Unavailable";
    case CloseReason::stopped:
      return "NetStream.Publish.Stopped";
    case CloseReason::rejected:
      break;
  }
  return "NetStream.Publish.Denied";
}

class RtmpConnection final : public ConnectionHandler {
 public:
  explicit RtmpConnection(Connection& connection)
      : connection_(connection), worker_(connection.get_worker()) {}

  void handle_data(ByteSpan data, TimePoint arrival_time) override {
    if (!handshake_.is_complete() && !read_handshake(data)) {
      return;
    }
    arrival_time_ = arrival_time;
    const Result<void> result = reader_.read_messages(
        data, [this](const RtmpMessage& message) { return handle_message(message); });
    if (std::exchange(has_read_frame_, false)) {
      ingest_times_.record_read_end(reader_.has_partial_message() ||
                                    connection_.has_partial_record());
    }
    if (!result) {
      worker_.get_statistics().protocol_errors.add();
      close_with_error("NetStream.Failed", result.error().message);
    } else if (const auto byte_count = reader_.take_acknowledgement()) {
      connection_.send_bytes(serialize_rtmp_control(RtmpMessageType::acknowledgement, *byte_count));
    }
    if (ingest_) {
      connection_.pause_reading(ingest_->get_resume_time());
    }
  }

  [[nodiscard]] size_t count_held_input_bytes() const override {
    return reader_.get_buffered_bytes();
  }

  void handle_timer(TimePoint now) override {
    if (viewer_) {
      viewer_->stop_playback();
      return;
    }
    if (ingest_) {
      ingest_->handle_ping_timeout();
    }
    const Duration timeout = worker_.get_config().unresponsive_peer_timeout;
    if (now - last_media_time_ < timeout) {
      connection_.set_timer(last_media_time_ + timeout - now);
    } else {
      close_with_error("NetStream.Publish.Idle",
                       fmt::format("no media arrived for {} s", to_seconds(timeout)));
    }
  }

  void handle_status_change(const EdgeStatus& status) override {
    if (!supports_reconnect_ || !status.should_clients_move()) {
      return;
    }
    AmfObject request = make_rtmp_status("status", "NetConnection.Connect.ReconnectRequest",
                                         "this edge is draining or isolated");
    if (const auto alternate = worker_.find_alternate_edge(connection_.is_tls());
        !alternate.rtmp_url.empty()) {
      request.push_back({"tcUrl", fmt::format("{}/{}", alternate.rtmp_url, app_)});
    }
    connection_.send_bytes(serialize_rtmp_command(0, {"onStatus", 0.0, std::monostate(), request}));
  }

 private:
  /// Consumes the handshake's part of `data`. Returns true once the handshake is complete.
  bool read_handshake(ByteSpan& data) {
    Result<Bytes> reply = handshake_.read_input(data);
    if (!reply) {
      worker_.get_statistics().protocol_errors.add();
      spdlog::debug("closing the RTMP connection of {}: {}", connection_.get_peer_address(),
                    reply.error().message);
      connection_.close_socket();
    } else if (!reply->empty()) {
      connection_.send_bytes(std::move(*reply));
    }
    return handshake_.is_complete();
  }

  Result<void> handle_message(const RtmpMessage& message) {
    if (!connection_.is_open()) {
      return {};
    }
    const ByteSpan body = message.body.get_span();
    switch (message.header.type) {
      case RtmpMessageType::audio:
      case RtmpMessageType::video:
      case RtmpMessageType::amf0_data:
        return handle_media(static_cast<FlvTagType>(message.header.type),
                            message.header.timestamp_ms, message.body);
      case RtmpMessageType::aggregate:
        return handle_aggregate(message);
      case RtmpMessageType::amf0_command:
        return handle_command(body);
      case RtmpMessageType::amf3_command:
        // The first byte selects the encoding, and clients always choose AMF0.
        return handle_command(body.subspan(body.empty() ? 0 : 1));
      case RtmpMessageType::user_control:
        handle_user_event(body);
        return {};
      default:
        return {};
    }
  }

  void handle_user_event(ByteSpan body) {
    ByteReader reader(body);
    const auto event = static_cast<RtmpUserEvent>(reader.read_uint<2>());
    const auto value = static_cast<uint32_t>(reader.read_uint<4>());
    if (event == RtmpUserEvent::ping_request) {
      connection_.send_bytes(serialize_rtmp_user_event(RtmpUserEvent::ping_response, value));
    } else if (event == RtmpUserEvent::ping_response && ingest_ && value == ping_count_) {
      ingest_->handle_ping_reply();
    }
  }

  Result<void> handle_media(FlvTagType type, uint32_t timestamp_ms, const SharedBytes& body) {
    if (ingest_ && type == FlvTagType::script) {
      demuxer_->parse_script_tag(body.get_span());
      if (const std::optional<MetadataItem> item = parse_metadata_tag(body.get_span())) {
        ingest_->publish_metadata(*item);
      }
    }
    if (!ingest_ || (type != FlvTagType::audio && type != FlvTagType::video)) {
      return {};
    }
    last_media_time_ = arrival_time_;
    auto frame = demuxer_->parse_tag(type == FlvTagType::video ? Track::video : Track::audio,
                                     timestamp_ms, body);
    if (!frame) {
      return std::unexpected(frame.error());
    }
    if (!*frame) {
      worker_.get_statistics().skipped_messages.add(
          static_cast<int64_t>(demuxer_->take_skipped_count()));
      report_codec_problem();
      return {};
    }
    has_read_frame_ = true;
    const TimePoint ingest_time = ingest_times_.estimate_ingest_time(
        arrival_time_, (*frame)->track, (*frame)->decode_time, connection_.get_worker().get_time());
    return ingest_->publish_frame({std::move(**frame)}, ingest_time);
  }

  /// The other track continues, unless the client stops at the error, as ffmpeg does. It would not
  /// show a warning.
  void report_codec_problem() {
    if (const std::optional<std::string> problem = demuxer_->take_codec_problem()) {
      spdlog::log(select_client_log_level(/*is_authorized_publisher=*/true, spdlog::level::warn),
                  "skipping a track of stream {}: {}", ingest_->get_name().get_text(), *problem);
      connection_.send_bytes(serialize_rtmp_status(rtmp_media_stream_id, "error",
                                                   "NetStream.Publish.UnsupportedCodec", *problem));
    }
  }

  /// The tags' timestamps are relative to the first tag's, which the message's replaces.
  Result<void> handle_aggregate(const RtmpMessage& message) {
    ByteReader reader(message.body.get_span());
    std::optional<uint32_t> offset_ms;
    while (!reader.get_remaining().empty() && connection_.is_open()) {
      const FlvTag tag = read_flv_tag(reader);
      if (!reader.is_valid()) {
        return make_error("a {}-byte aggregate message ends within a tag", message.body.size());
      }
      offset_ms = offset_ms.value_or(message.header.timestamp_ms - tag.timestamp_ms);
      if (auto result = handle_media(tag.type, tag.timestamp_ms + *offset_ms,
                                     SharedBytes(to_bytes(tag.body)));
          !result) {
        return result;
      }
    }
    return {};
  }

  Result<void> handle_command(ByteSpan body) {
    if (body.size() > max_command_bytes) {
      return make_error("a command has {} bytes; the limit is {}", body.size(), max_command_bytes);
    }
    Result<std::vector<AmfValue>> values = parse_amf_values(body);
    if (!values) {
      return std::unexpected(values.error());
    }
    // The name, the transaction id, the command object and the first argument.
    values->resize(4);
    const std::string_view name = get_amf_string((*values)[0]);
    const double transaction_id = get_amf_number((*values)[1]);
    if ((name == "connect") == is_connected_) {
      return make_error("connect must be the first command, and occur once");
    }
    if (name == "connect") {
      return handle_connect(transaction_id, (*values)[2]);
    }
    if (name == "publish" || name == "play") {
      if (ingest_ || viewer_) {
        return make_error("a connection publishes or plays one stream at a time");
      }
      const Result<StreamAddress> address =
          parse_stream_address(fmt::format("{}/{}", app_, get_amf_string((*values)[3])));
      if (!address) {
        close_with_error(
            name == "play" ? "NetStream.Play.StreamNotFound" : "NetStream.Publish.BadName",
            address.error().message);
      } else if (name == "play") {
        start_playing(*address);
      } else {
        start_publishing(*address);
      }
    } else if (name == "FCUnpublish" || name == "closeStream" || name == "deleteStream") {
      stop_stream();
    } else if (transaction_id != 0 && name != "_result" && name != "_error") {
      // Clients wait for replies to `releaseStream` and the like, but ignore their content.
      const AmfValue result =
          name == "createStream" ? AmfValue(static_cast<double>(rtmp_media_stream_id)) : AmfValue();
      connection_.send_bytes(
          serialize_rtmp_command(0, {"_result", transaction_id, std::monostate(), result}));
    }
    return {};
  }

  Result<void> handle_connect(double transaction_id, const AmfValue& properties) {
    const std::string_view app = get_amf_string(get_amf_property(properties, "app"));
    if (app.size() > max_app_bytes) {
      return make_error("the app has {} bytes; the limit is {}", app.size(), max_app_bytes);
    }
    app_ = app;
    // Bit 0 of Enhanced RTMP's `capsEx`.
    supports_reconnect_ = std::fmod(get_amf_number(get_amf_property(properties, "capsEx")), 2) == 1;
    // Every version of ffmpeg states this one. ffprobe 5.1 crashes at the tag of a report.
    player_.reads_report_tags =
        get_amf_string(get_amf_property(properties, "flashVer")) != "LNX 9,0,124,2";
    is_connected_ = true;

    AmfObject status = make_rtmp_status("status", "NetConnection.Connect.Success", "connected");
    status.push_back({"objectEncoding", 0.0});
    const AmfObject server = {{"fmsVer", "FMS/3,0,1,123"}, {"capabilities", 31.0}};
    connection_.send_bytes(
        serialize_rtmp_control(RtmpMessageType::window_size, rtmp_default_window_bytes));
    // Some clients make this their acknowledgement window; ffmpeg reads it as a signed number.
    connection_.send_bytes(serialize_rtmp_peer_bandwidth(INT32_MAX));
    connection_.send_bytes(
        serialize_rtmp_control(RtmpMessageType::set_chunk_size, rtmp_output_chunk_size));
    connection_.send_bytes(serialize_rtmp_command(0, {"_result", transaction_id, server, status}));
    return {};
  }

  void start_playing(const StreamAddress& address) {
    if (const auto result = worker_.get_authorizer().authorize_viewer(address.name, address.token);
        !result) {
      close_with_error("NetStream.Play.Failed", result.error().message);
      return;
    }
    auto viewer = RtmpViewer::start_playback(connection_, address.name, address.token, player_);
    if (!viewer) {
      refuse_with_redirect("NetStream.Play.Failed", viewer.error().message);
      return;
    }
    viewer_ = std::move(*viewer);
    revocation_watch_ =
        worker_.get_authorizer().get_revocations().watch_credential(address.token, [this] {
          viewer_.reset();
          close_with_error("NetStream.Play.Failed", std::string(revoked_token_message));
        });
    connection_.cancel_timer();
  }

  void start_publishing(const StreamAddress& address) {
    const auto confirm_start = [this, name = address.name.get_text()] {
      connection_.send_bytes(
          serialize_rtmp_user_event(RtmpUserEvent::stream_begin, rtmp_media_stream_id));
      connection_.send_bytes(serialize_rtmp_status(
          rtmp_media_stream_id, "status", "NetStream.Publish.Start", "publishing " + name));
    };
    const auto close = [this](const PublisherClosed& event) {
      close_with_error(get_close_code(event.reason), event.detail);
    };
    const auto send_ping = [this] {
      connection_.send_bytes(serialize_rtmp_user_event(RtmpUserEvent::ping_request, ++ping_count_));
      connection_.set_timer(ping_timeout);
    };
    auto ingest = IngestSession::start_session(
        worker_, address.name, address.token,
        {.confirm_start = confirm_start, .close = close, .send_ping = send_ping});
    if (!ingest && ingest.error().reason == CloseReason::unavailable) {
      refuse_with_redirect(get_close_code(ingest.error().reason), ingest.error().detail);
      return;
    }
    if (!ingest) {
      close(ingest.error());
      return;
    }
    ingest_ = std::move(*ingest);
    demuxer_ = std::make_unique<FlvDemuxer>();
    connection_.allow_read_coalescing();
    reader_.set_max_message_bytes(max_media_message_bytes);
    last_media_time_ = worker_.get_time();
    connection_.set_timer(worker_.get_config().unresponsive_peer_timeout);
  }

  void stop_stream() {
    if (!ingest_ && !viewer_) {
      return;
    }
    if (ingest_) {
      ingest_->close_session(/*ends_stream=*/true);
    }
    ingest_.reset();
    viewer_.reset();
    revocation_watch_.reset();
    last_media_time_ = worker_.get_time();
    connection_.set_timer(worker_.get_config().unresponsive_peer_timeout);
  }

  /// RTMP has no redirect that common clients follow, so the reason names the alternate edge.
  void refuse_with_redirect(const std::string& code, const std::string& reason) {
    const auto alternate = worker_.find_alternate_edge(connection_.is_tls());
    close_with_error(code, !alternate.rtmp_url.empty()
                               ? fmt::format("{}, such as {}", reason, alternate.rtmp_url)
                               : reason);
  }

  void close_with_error(const std::string& code, const std::string& description) {
    if (!connection_.is_open()) {
      return;
    }
    spdlog::log(select_client_log_level(ingest_ != nullptr),
                "closing the RTMP connection of {}: {}: {}", connection_.get_peer_address(), code,
                description);
    connection_.send_bytes(serialize_rtmp_status(rtmp_media_stream_id, "error", code, description));
    connection_.close_after_sending();
  }

  Connection& connection_;
  Worker& worker_;
  RtmpHandshake handshake_;
  bool is_connected_ = false;
  RtmpChunkReader reader_{max_command_bytes};
  TimePoint arrival_time_;
  /// The current read has completed a frame.
  bool has_read_frame_ = false;
  IngestTimeEstimator ingest_times_;
  std::string app_;
  bool supports_reconnect_ = false;

  std::unique_ptr<RtmpViewer> viewer_;
  RevocationWatch revocation_watch_;
  std::shared_ptr<IngestSession> ingest_;
  std::unique_ptr<FlvDemuxer> demuxer_;
  FlvPlayerCapabilities player_;
  TimePoint last_media_time_;
  /// Also the value of the latest ping.
  uint32_t ping_count_ = 0;
};

}  // namespace

std::unique_ptr<ConnectionHandler> create_rtmp_handler(Connection& connection) {
  return std::make_unique<RtmpConnection>(connection);
}

}  // namespace zephyr
