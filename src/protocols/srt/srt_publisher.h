#pragma once

#include "protocols/ingest_session.h"
#include "protocols/srt/srt_receiver.h"
#include "protocols/srt/transport_stream_demuxer.h"
#include "protocols/stream_address.h"

namespace zephyr {

/// Publishes the MPEG-TS of one SRT connection, on its worker's thread.
class SrtPublisher {
 public:
  /// The relay answers the caller's conclusion only once the caller may send media.
  struct Handshake {
    /// Runs again for each conclusion that the caller repeats afterwards.
    std::function<void()> accept_caller;
    std::function<void(SrtRejectCode)> reject_caller;
    /// The caller sent its conclusion after this time.
    TimePoint cookie_time;
  };

  SrtPublisher(Worker& worker, SrtReceiver receiver, Handshake handshake);
  /// Tells a caller that is still connected.
  ~SrtPublisher();
  SrtPublisher(const SrtPublisher&) = delete;
  SrtPublisher& operator=(const SrtPublisher&) = delete;

  void start_publishing(const StreamAddress& address);
  void handle_repeated_conclusion(TimePoint arrival_time);
  void handle_packet(SrtPacket packet, TimePoint arrival_time);
  /// See `SrtReceiver::run_timers`.
  void run_timers(TimePoint now);

  /// The owner then destroys this object.
  [[nodiscard]] bool is_closed() const { return is_closed_; }
  [[nodiscard]] uint64_t get_lost_packet_count() const { return receiver_.get_lost_packet_count(); }

 private:
  /// Runs `task` unless the connection is closed, and closes it if `task` throws.
  void run_task(const auto& task);
  void start_ingest(const StreamAddress& address);
  void accept_caller();
  void handle_session_closed(const PublisherClosed& event);
  /// Then closes the connection if the caller has left.
  void publish_messages(TimePoint now);
  Result<void> publish_frame(DemuxedFrame frame);
  /// Follows each call to `demuxer_`.
  void check_demuxer_result(const Result<void>& result);
  void close_connection(std::string_view reason, bool ends_stream = false);

  Worker& worker_;
  SrtReceiver receiver_;
  Handshake handshake_;
  std::shared_ptr<IngestSession> ingest_;
  TransportStreamDemuxer demuxer_{std::bind_front(&SrtPublisher::publish_frame, this)};
  TimePoint last_conclusion_time_;
  TimePoint last_frame_time_;
  size_t max_message_size_ = 0;
  /// A sender fills each message, except when it flushes its output.
  bool is_last_message_short_ = false;
  bool is_accepted_ = false;
  bool is_closed_ = false;
  std::string stream_name_;
};

}  // namespace zephyr
