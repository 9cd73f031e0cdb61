#include "protocols/srt/srt_publisher.h"

#include <spdlog/spdlog.h>

#include "edge/client_log.h"
#include "edge/exception_guard.h"

namespace zephyr {
namespace {

/// A caller that waits repeats its conclusion every 250 ms; this allows for two losses.
constexpr Duration max_conclusion_interval = 800ms;
/// libsrt gives up 3 s after its first packet.
constexpr Duration max_handshake_duration = 2500ms;

SrtRejectCode to_reject_code(CloseReason reason) {
  switch (reason) {
    case CloseReason::superseded:
      return SrtRejectCode::superseded;
    case CloseReason::unavailable:
      return SrtRejectCode::unavailable;
    case CloseReason::stopped:
      return SrtRejectCode::forbidden;
    case CloseReason::rejected:
      break;
  }
  return SrtRejectCode::unauthorized;
}

}  // namespace

SrtPublisher::SrtPublisher(Worker& worker, SrtReceiver receiver, Handshake handshake)
    : worker_(worker),
      receiver_(std::move(receiver)),
      handshake_(std::move(handshake)),
      last_conclusion_time_(worker.get_time()) {}

SrtPublisher::~SrtPublisher() {
  if (is_accepted_) {
    receiver_.send_shutdown(worker_.get_time());
  }
}

void SrtPublisher::run_task(const auto& task) {
  if (const Result<void> result = is_closed_ ? Result<void>() : run_client_task(task); !result) {
    worker_.get_statistics().protocol_errors.add();
    close_connection(result.error().message);
  }
}

void SrtPublisher::start_publishing(const StreamAddress& address) {
  run_task([&] { start_ingest(address); });
}

void SrtPublisher::start_ingest(const StreamAddress& address) {
  stream_name_ = address.name.get_text();
  const auto get_connection_time = [this] {
    return worker_.get_time() - last_conclusion_time_ <= max_conclusion_interval
               ? std::optional(handshake_.cookie_time)
               : std::nullopt;
  };
  auto ingest = IngestSession::start_session(
      worker_, address.name, address.token,
      {.confirm_start = std::bind_front(&SrtPublisher::accept_caller, this),
       .close = std::bind_front(&SrtPublisher::handle_session_closed, this),
       .get_connection_time = get_connection_time,
       // The shutdown message names no last packet.
       .has_unconfirmed_end = true});
  if (ingest) {
    ingest_ = std::move(*ingest);
  } else {
    handle_session_closed(ingest.error());
  }
}

void SrtPublisher::accept_caller() {
  is_accepted_ = true;
  last_frame_time_ = worker_.get_time();
  handshake_.accept_caller();
}

void SrtPublisher::handle_session_closed(const PublisherClosed& event) {
  if (!is_accepted_) {
    handshake_.reject_caller(to_reject_code(event.reason));
  }
  close_connection(event.detail);
}

void SrtPublisher::handle_repeated_conclusion(TimePoint arrival_time) {
  last_conclusion_time_ = arrival_time;
  receiver_.record_arrival(arrival_time);
  if (is_accepted_ && !is_closed_) {
    handshake_.accept_caller();
  }
}

void SrtPublisher::handle_packet(SrtPacket packet, TimePoint arrival_time) {
  run_task([&] {
    if (is_accepted_) {
      receiver_.handle_packet(std::move(packet), arrival_time, worker_.get_time());
      // The socket may hold a retransmission that arrived in time.
      publish_messages(arrival_time);
    }
  });
}

void SrtPublisher::run_timers(TimePoint now) {
  run_task([&] {
    if (!is_accepted_) {
      if (now - last_conclusion_time_ > SrtReceiver::idle_timeout) {
        close_connection("the publisher left before the registrars answered");
      } else if (now - handshake_.cookie_time >= max_handshake_duration) {
        ingest_->start_without_registrars();
      }
      return;
    }
    receiver_.run_timers(now);
    publish_messages(now);
    if (!receiver_.has_missing_packets()) {
      check_demuxer_result(demuxer_.complete_idle_video(now));
    }
    const auto timeout = worker_.get_config().unresponsive_peer_timeout;
    if (now - last_frame_time_ > timeout) {
      close_connection(
          fmt::format("no H.264, HEVC, AAC or Opus frame arrived for {} s", timeout.count()));
    }
  });
}

void SrtPublisher::publish_messages(TimePoint now) {
  while (const std::optional<SrtMessage> message =
             is_closed_ ? std::nullopt : receiver_.take_message(now)) {
    const size_t size = message->payload.size();
    max_message_size_ = std::max(max_message_size_, size);
    is_last_message_short_ = size < max_message_size_;
    if (message->follows_loss) {
      demuxer_.handle_loss();
    }
    worker_.get_statistics().received_bytes.add(static_cast<int64_t>(size));
    check_demuxer_result(demuxer_.parse_data(message->payload, message->arrival_time));
    if (is_last_message_short_) {
      demuxer_.record_flush();
    }
  }
  if (receiver_.get_state() != SrtReceiver::State::connected) {
    const bool is_shutdown = receiver_.get_state() == SrtReceiver::State::shut_down;
    check_demuxer_result(demuxer_.finish_stream(is_shutdown && is_last_message_short_));
    close_connection(is_shutdown ? "the publisher disconnected" : "the publisher timed out",
                     is_shutdown);
  }
}

Result<void> SrtPublisher::publish_frame(DemuxedFrame frame) {
  last_frame_time_ = std::max(last_frame_time_, frame.arrival_time);
  return is_closed_ ? Result<void>()
                    : ingest_->publish_frame(std::move(frame.built), frame.arrival_time);
}

void SrtPublisher::check_demuxer_result(const Result<void>& result) {
  if (is_closed_) {
    return;
  }
  worker_.get_statistics().skipped_messages.add(
      static_cast<int64_t>(demuxer_.take_skipped_count()));
  if (result) {
    ingest_->skip_frames(demuxer_.take_lost_frame_count());
  } else {
    worker_.get_statistics().protocol_errors.add();
    close_connection(result.error().message);
  }
}

void SrtPublisher::close_connection(std::string_view reason, bool ends_stream) {
  if (std::exchange(is_closed_, true)) {
    return;
  }
  if (ingest_) {
    ingest_->close_session(ends_stream, demuxer_.count_unpublished_frames(),
                           /*has_unknown_end=*/!ends_stream);
  }
  // SRT's shutdown message has no field for a reason.
  spdlog::log(select_client_log_level(/*is_authorized_publisher=*/true),
              "closing the SRT connection of stream {}: {}", stream_name_, reason);
}

}  // namespace zephyr
