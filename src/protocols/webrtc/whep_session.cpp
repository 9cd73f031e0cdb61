#include "protocols/webrtc/whep_session.h"

#include "base/stop_epoch.h"
#include "protocols/webrtc/h264_profile.h"
#include "protocols/webrtc/rtp_sender.h"

namespace zephyr {
namespace {

constexpr std::string_view stop_notice = "a moderator has stopped the broadcast";
constexpr Duration probe_interval = 10ms;
/// The offer is answered unchecked after this long without any frame, or without a keyframe.
constexpr Duration offline_probe_timeout = 1s;
constexpr Duration keyframe_probe_timeout = 4s;
constexpr Duration report_interval = 1s;

/// A first subscription shows the stream's codecs before the answer, and is never read. A second
/// one replaces it on connection, and so starts at a keyframe that is still within the deadline.
class WhepSession final : public WebrtcSession, private WriteTarget {
 public:
  WhepSession(WebrtcEndpoint& endpoint, WebrtcRequest request)
      : WebrtcSession(endpoint, std::move(request)),
        WriteTarget(get_worker().get_write_scheduler()),
        start_time_(get_worker().get_time()),
        transmitter_(
            get_request().offer.formats,
            [this](const RtpHeader& header, const RtpPayload& payload) {
              send_rtp(header, payload);
            },
            get_request().prefers_low_delay),
        sender_(transmitter_, get_request().prefers_low_delay),
        pacing_timer_(get_worker().get_io_context()) {}

  [[nodiscard]] double get_viewer_cost() const override {
    return has_connected_ ? viewer_cost::webrtc : 0;
  }

  Result<void> subscribe_to_stream() {
    auto subscription = get_worker().open_subscription(*this, get_request().name, sender_);
    if (!subscription) {
      return std::unexpected(subscription.error());
    }
    subscription_ = std::move(*subscription);
    revocation_watch_ = get_worker().get_authorizer().get_revocations().watch_credential(
        get_request().viewer_credential,
        [this] { close_session(std::string(revoked_token_message), HttpStatus::forbidden); });
    return {};
  }

 private:
  void handle_connected() override {
    has_connected_ = true;
    get_worker().restart_subscription(subscription_, *this, sender_,
                                      {.prefers_low_delay = get_request().prefers_low_delay});
    get_worker().record_view(*subscription_, "whep", get_request().viewer_credential);
  }

  void close_target(const std::string& reason) override { close_session(reason); }
  [[nodiscard]] ClientKey get_client_key() override { return get_request().client_key; }

  void flush_output(TimePoint now) override {
    prefetch_object(*this);
    if (is_connected() && !is_closed()) {
      prefetch_subscription();
      transmitter_.prefetch_for_sending();
      prefetch_rtp_key();
      OutputBatch unused_output;
      sender_.set_write_time(now);
      collect_output(unused_output, SIZE_MAX, transmitter_.estimate_downlink(now), now);
      send_due_packets(now);
      check_stop();
    }
  }

  /// RTP cannot carry a reason, so the close tells the peer to ask for it.
  void check_stop() {
    const StreamStateChanged& state = subscription_->get_stream().get_state();
    if (state.state == StreamState::live) {
      first_generation_ = std::min(first_generation_, state.epoch.generation);
    }
    if (state.stop_generation >= first_generation_) {
      close_session(std::string(stop_notice));
    }
  }

  void send_due_packets(TimePoint now) {
    const TimePoint time = transmitter_.send_due_packets(now);
    if (time >= pacing_time_) {
      return;
    }
    pacing_time_ = time;
    pacing_timer_.expires_after(time - now);
    pacing_timer_.async_wait(
        [this, weak_session = weak_from_this()](boost::system::error_code error) {
          if (const auto session = weak_session.lock(); session && !error && !is_closed()) {
            pacing_time_ = never;
            send_due_packets(get_worker().get_time());
          }
        });
  }

  void handle_rtcp(const RtcpContent& content, TimePoint /*arrival_time*/) override {
    prefetch_object(transmitter_);
    const TimePoint now = get_worker().get_time();
    for (const TransportReport& report : content.transport_reports) {
      transmitter_.handle_report(report, now);
    }
    for (const uint16_t sequence : content.missing_sequences) {
      transmitter_.handle_nack(sequence, now);
    }
    send_due_packets(now);
    publish_repair_counters();
    if (content.requests_keyframe) {
      subscription_->request_keyframe(now);
    }
  }

  void publish_repair_counters() {
    const RtpTransmitter::RepairCounters counters = transmitter_.take_repair_counters();
    WebrtcStatistics& statistics = get_endpoint().get_statistics();
    statistics.retransmitted_packets.add(counters.retransmitted_packets);
    statistics.unrepaired_packets.add(counters.unrepaired_packets);
    statistics.parity_packets.add(counters.parity_packets);
  }

  Duration handle_timer(TimePoint now) override {
    if (!is_answered()) {
      probe_stream(now);
      return probe_interval;
    }
    transmitter_.evict_expired_frames(now);
    for (const Track track : {Track::video, Track::audio}) {
      if (auto report =
              sender_.create_sender_report(track, now, get_worker().get_clock().get_wall_time())) {
        send_rtcp(std::move(*report));
      }
    }
    return report_interval;
  }

  void probe_stream(TimePoint now) {
    const LiveStream& stream = subscription_->get_stream();
    for (probe_index_ = std::max(probe_index_, stream.get_begin_index());
         probe_index_ < stream.get_end_index(); ++probe_index_) {
      if (const auto* frame = std::get_if<StreamFrame>(&stream.get_entry(probe_index_))) {
        probe_.inspect_frame(*frame);
        probe_timeout_ = keyframe_probe_timeout;
      }
    }
    if (!probe_.is_conclusive() && now - start_time_ < probe_timeout_) {
      return;
    }
    // Video without its audio is worth playing, but not the reverse.
    const std::string problems = describe_problems(probe_);
    if (!problems.empty() && !(is_offered(Track::video) && probe_.can_play(Track::video))) {
      close_session(problems.substr(0, problems.size() - 1), HttpStatus::unprocessable_entity);
      return;
    }
    if (is_offered(Track::video)) {
      RtpFormat format =
          select_h264_format(get_request().offer.video_formats, probe_.get_video_record());
      transmitter_.set_video_format(format);
      set_video_format(std::move(format));
    }
    send_answer();
  }

  void release_stream() override {
    subscription_.reset();
    transmitter_.evict_expired_frames(get_worker().get_time() + frame_deadline);
  }

  [[nodiscard]] std::string describe_media_problems() const override {
    if (subscription_ && subscription_->get_stream().get_state().state == StreamState::ended) {
      return is_stop_epoch(subscription_->get_stream().get_state().epoch)
                 ? fmt::format("{}\n", stop_notice)
                 : "the broadcast has ended\n";
    }
    return describe_problems(sender_.get_checker().is_conclusive() ? sender_.get_checker()
                                                                   : probe_);
  }

  /// Returns one line for each offered track that cannot be played.
  [[nodiscard]] std::string describe_problems(const PlaybackChecker& checker) const {
    std::string text;
    for (const Track track : {Track::video, Track::audio}) {
      if (const std::string problem = checker.describe_problem(track);
          is_offered(track) && !problem.empty()) {
        text += problem + "\n";
      }
    }
    return text;
  }

  [[nodiscard]] bool is_offered(Track track) const {
    return get_request().offer.formats[std::to_underlying(track)].has_value();
  }

  TimePoint start_time_;
  PlaybackChecker probe_;
  uint64_t probe_index_ = 0;
  /// Of the broadcasts that were live during the session.
  uint64_t first_generation_ = UINT64_MAX;
  Duration probe_timeout_ = offline_probe_timeout;
  RtpTransmitter transmitter_;
  RtpSender sender_;
  boost::asio::steady_timer pacing_timer_;
  TimePoint pacing_time_ = never;
  bool has_connected_ = false;
  std::unique_ptr<Subscription> subscription_;
  RevocationWatch revocation_watch_;
};

}  // namespace

Result<void> start_whep_session(WebrtcEndpoint& endpoint, WebrtcRequest request) {
  const auto session = std::make_shared<WhepSession>(endpoint, std::move(request));
  Result<void> result = session->subscribe_to_stream();
  if (result) {
    session->start_session();
  }
  return result;
}

}  // namespace zephyr
