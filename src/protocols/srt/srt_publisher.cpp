#include "protocols/srt/srt_publisher.h"

#include <spdlog/spdlog.h>

#include <array>

#include "edge/client_log.h"
#include "edge/exception_guard.h"

namespace zephyr {
namespace {

constexpr int max_messages_per_read = 256;
constexpr int32_t max_sequence_number = 0x7fffffff;
/// Message numbers have 26 bits, and restart at 1.
constexpr int32_t max_message_number = 0x3ffffff;

SRT_TRACEBSTATS get_socket_statistics(SRTSOCKET socket) {
  SRT_TRACEBSTATS statistics{};
  srt_bstats(socket, &statistics, 0);
  return statistics;
}

bool has_buffered_messages(SRTSOCKET socket) {
  int32_t packet_count = 0;
  int size = sizeof(packet_count);
  return srt_getsockflag(socket, SRTO_RCVDATA, &packet_count, &size) == 0 && packet_count > 0;
}

}  // namespace

SrtPublisher::SrtPublisher(Worker& worker, SRTSOCKET socket,
                           std::shared_ptr<const SrtCaller> caller,
                           std::function<void()> handle_close)
    : worker_(worker),
      socket_(socket),
      caller_(std::move(caller)),
      handle_close_(std::move(handle_close)),
      last_message_time_(worker.get_time()),
      last_frame_time_(last_message_time_) {}

SrtPublisher::~SrtPublisher() {
  srt_close(socket_);
}

void SrtPublisher::run_task(const auto& task) {
  if (const Result<void> result = run_client_task(task); !result) {
    worker_.get_statistics().protocol_errors.add();
    close_connection(result.error().message);
  }
}

void SrtPublisher::start_publishing(const StreamAddress& address) {
  run_task([&] { start_ingest(address); });
}

void SrtPublisher::start_ingest(const StreamAddress& address) {
  stream_name_ = address.name.get_text();
  latency_ = std::chrono::milliseconds(get_socket_statistics(socket_).msRcvTsbPdDelay);
  if (latency_ == 0s) {
    close_connection("the publisher sends no timestamps (tsbpdmode is off), which deadlines need");
    return;
  }
  auto ingest = IngestSession::start_session(
      worker_, address.name, address.token,
      {.close = [this](const PublisherClosed& event) { close_connection(event.detail); },
       .read_sender_progress = [this] { return read_sender_progress(); }});
  if (ingest) {
    ingest_ = std::move(*ingest);
  } else {
    close_connection(ingest.error().detail);
  }
}

std::optional<IngestSession::SenderProgress> SrtPublisher::read_sender_progress() {
  const Duration last_packet_time(caller_->last_packet_time_us.load());
  if (last_packet_time == 0s) {
    return std::nullopt;
  }
  if (const SRT_TRACEBSTATS statistics = get_socket_statistics(socket_); statistics.msRTT > 0) {
    round_trip_time_ = from_milliseconds(statistics.msRTT);
  }
  // The first data packet answers the reply to the handshake, so it also bounds the round trip.
  const Duration first_data_time(caller_->first_data_time_us.load());
  const Duration max_path_delay =
      std::min(first_data_time - Duration(caller_->handshake_time_us.load()),
               round_trip_time_.value_or(Duration::max()));
  const TimePoint now = worker_.get_time();
  const TimePoint srt_origin = now - Duration(srt_time_now());
  return IngestSession::SenderProgress{
      .last_send_time = srt_origin + last_packet_time - max_path_delay,
      .first_release_time = srt_origin + first_data_time + latency_};
}

bool SrtPublisher::read_messages() {
  bool has_more_messages = false;
  run_task([&] { has_more_messages = publish_due_messages(); });
  return has_more_messages;
}

bool SrtPublisher::publish_due_messages() {
  const bool is_connected = srt_getsockstate(socket_) == SRTS_CONNECTED;
  std::array<char, SRT_LIVE_MAX_PLSIZE> buffer;
  for (int count = 0; handle_close_ && count < max_messages_per_read; ++count) {
    const TimePoint read_time = worker_.get_time();
    SRT_MSGCTRL control = srt_msgctrl_default;
    const int size = srt_recvmsg2(socket_, buffer.data(), buffer.size(), &control);
    // After a shutdown, libsrt reports a lost connection whenever no buffered message is due.
    if (size == SRT_ERROR &&
        (srt_getlasterror(nullptr) == SRT_EASYNCRCV || has_buffered_messages(socket_))) {
      // Before the break, libsrt's thread may have yet to read old packets from the UDP socket.
      empty_read_time_ = is_connected ? TimePoint::min() : read_time;
      return false;
    }
    if (size <= 0) {
      handle_disconnection();
    } else if (const auto result = publish_message(
                   to_byte_span({buffer.data(), static_cast<size_t>(size)}), control);
               !result) {
      worker_.get_statistics().protocol_errors.add();
      close_connection(result.error().message);
    }
  }
  return handle_close_ != nullptr;
}

void SrtPublisher::handle_disconnection() {
  const bool is_shutdown = caller_->has_shut_down;
  const std::string_view reason =
      is_shutdown ? "the publisher disconnected" : "the publisher timed out";
  const Result<void> result =
      publish_frames(demuxer_.finish_stream(is_shutdown && is_last_message_short_));
  close_connection(result ? reason : std::string_view(result.error().message), is_shutdown);
}

Result<void> SrtPublisher::publish_message(ByteSpan message, const SRT_MSGCTRL& control) {
  // `srctime` is the scheduled delivery time, so a backlog from a pause of the relay keeps its age.
  // It is 0 once the connection is broken; the message then became due after the last empty read.
  if (control.srctime != 0) {
    const Duration age(std::max<int64_t>(srt_time_now() - control.srctime, 0));
    last_message_time_ = std::max(last_message_time_, worker_.get_time() - age);
  } else {
    last_message_time_ = std::max(last_message_time_, empty_read_time_);
  }
  max_message_size_ = std::max(max_message_size_, message.size());
  is_last_message_short_ = message.size() < max_message_size_;
  // Packet numbers skip if a small MSS splits messages, and a packet that libsrt's FEC filter has
  // rebuilt lacks its message number. Only a loss interrupts both.
  if (control.pktseq != expected_sequence_ && control.msgno != expected_message_number_) {
    demuxer_.handle_loss();
  }
  expected_sequence_ = control.pktseq == max_sequence_number ? 0 : control.pktseq + 1;
  expected_message_number_ = control.msgno % max_message_number + 1;

  worker_.get_statistics().received_bytes.add(static_cast<int64_t>(message.size()));
  return publish_frames(demuxer_.parse_data(message));
}

Result<void> SrtPublisher::publish_frames(Result<std::vector<BuiltFrame>> frames) {
  worker_.get_statistics().skipped_messages.add(
      static_cast<int64_t>(demuxer_.take_skipped_count()));
  if (!frames) {
    return std::unexpected(frames.error());
  }
  for (BuiltFrame& frame : *frames) {
    last_frame_time_ = last_message_time_;
    if (auto result = ingest_->publish_frame(std::move(frame), last_message_time_); !result) {
      return result;
    }
  }
  ingest_->skip_frames(demuxer_.take_lost_frame_count());
  return {};
}

void SrtPublisher::check_media_timeout() {
  const auto timeout = worker_.get_config().unresponsive_peer_timeout;
  if (worker_.get_time() - last_frame_time_ > timeout) {
    close_connection(
        fmt::format("no H.264, HEVC, AAC or Opus frame arrived for {} s", timeout.count()));
  }
}

void SrtPublisher::close_connection(std::string_view reason, bool ends_stream) {
  if (ingest_) {
    ingest_->close_session(ends_stream, demuxer_.count_unpublished_frames());
  }
  if (handle_close_) {
    // SRT's shutdown message has no field for a reason.
    spdlog::log(select_client_log_level(/*is_authorized_publisher=*/true),
                "closing the SRT connection of stream {}: {}", stream_name_, reason);
    std::exchange(handle_close_, nullptr)();
  }
}

}  // namespace zephyr
