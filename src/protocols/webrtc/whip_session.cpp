#include "protocols/webrtc/whip_session.h"

#include "protocols/ingest_session.h"
#include "protocols/webrtc/rtp_receiver.h"

namespace zephyr {
namespace {

class WhipSession final : public WebrtcSession {
 public:
  using WebrtcSession::WebrtcSession;

  std::expected<void, PublisherClosed> start_publishing(std::string_view token) {
    // Media can follow only the answer, which makes it the round trip that the claim needs.
    auto ingest = IngestSession::start_session(
        get_worker(), get_request().name, token,
        {.confirm_start = [this] { send_answer(); },
         .close =
             [this](const PublisherClosed& event) {
               close_session(event.detail, event.reason == CloseReason::stopped ||
                                                   event.reason == CloseReason::rejected
                                               ? HttpStatus::forbidden
                                               : HttpStatus::service_unavailable);
             },
         .request_keyframe = [this] { request_keyframe(); },
         // Neither the DELETE request nor the DTLS alert names the last packet.
         .has_unconfirmed_end = true});
    if (!ingest) {
      return std::unexpected(ingest.error());
    }
    ingest_ = std::move(*ingest);
    start_session();
    return {};
  }

 private:
  void close_by_peer() override {
    if (!is_closed() && receiver_) {
      check_result(receiver_->finish_stream());
    }
    if (!is_closed()) {
      close_ingest(/*ends_stream=*/true);
    }
    WebrtcSession::close_by_peer();
  }

  void handle_connected() override {
    receiver_ = std::make_unique<RtpReceiver>(
        get_request().offer.formats,
        RtpReceiver::Callbacks{
            .publish_frame = std::bind_front(&IngestSession::publish_frame, ingest_.get()),
            .send_rtcp = [this](Bytes packet) { send_rtcp(std::move(packet)); }});
  }

  void handle_rtp(ByteSpan packet, TimePoint arrival_time) override {
    last_packet_time_ = arrival_time;
    check_result(receiver_->handle_rtp(packet, arrival_time));
  }

  void handle_rtcp(const RtcpContent& content, TimePoint arrival_time) override {
    for (const SenderReport& report : content.sender_reports) {
      receiver_->handle_sender_report(report, arrival_time);
    }
  }

  Duration handle_timer(TimePoint now) override {
    if (receiver_) {
      check_result(receiver_->handle_timer(now));
    }
    return RtpReceiver::feedback_interval;
  }

  void release_stream() override {
    close_ingest(/*ends_stream=*/false);
    receiver_.reset();
    ingest_.reset();
  }

  [[nodiscard]] std::string describe_media_problems() const override {
    return ingest_ && ingest_->has_lease_lapsed()
               ? "the edge does not reach the stream's registrars, so viewers get no media\n"
               : "";
  }

  void close_ingest(bool ends_stream) {
    if (ingest_) {
      // A silence before the end may have been an outage.
      const bool has_unknown_end =
          last_packet_time_ < get_worker().get_time() - (ends_stream ? relay_frame_deadline : 0ms);
      ingest_->close_session(ends_stream, receiver_ ? receiver_->count_unpublished_frames() : 0,
                             has_unknown_end);
    }
  }

  void request_keyframe() {
    if (receiver_) {
      receiver_->request_keyframe(get_worker().get_time());
    }
  }

  void check_result(const Result<void>& result) {
    EdgeStatistics& statistics = get_worker().get_statistics();
    statistics.skipped_messages.add(static_cast<int64_t>(receiver_->take_skipped_count()));
    ingest_->skip_frames(receiver_->take_lost_frame_count());
    if (!result) {
      statistics.protocol_errors.add();
      close_session(result.error().message);
    }
  }

  std::shared_ptr<IngestSession> ingest_;
  std::unique_ptr<RtpReceiver> receiver_;
  /// `never` until the first RTP packet.
  TimePoint last_packet_time_ = never;
};

}  // namespace

std::expected<void, PublisherClosed> start_whip_session(WebrtcEndpoint& endpoint,
                                                        WebrtcRequest request,
                                                        std::string_view token) {
  return std::make_shared<WhipSession>(endpoint, std::move(request))->start_publishing(token);
}

}  // namespace zephyr
