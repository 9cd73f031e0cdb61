#pragma once

#include <srt/srt.h>

#include "protocols/ingest_session.h"
#include "protocols/srt/srt_packet_filter.h"
#include "protocols/srt/transport_stream_demuxer.h"
#include "protocols/stream_address.h"

namespace zephyr {

/// One SRT connection, on its worker's thread. Destruction closes the socket.
class SrtPublisher {
 public:
  /// `handle_close` runs once and must not destroy this object.
  SrtPublisher(Worker& worker, SRTSOCKET socket, std::shared_ptr<const SrtCaller> caller,
               std::function<void()> handle_close);
  ~SrtPublisher();
  SrtPublisher(const SrtPublisher&) = delete;
  SrtPublisher& operator=(const SrtPublisher&) = delete;

  void start_publishing(const StreamAddress& address);

  /// Publishes a bounded number of messages. Returns true if the socket may hold more.
  bool read_messages();

  /// Closes a connection that has sent no frame within the edge's timeout.
  void check_media_timeout();

 private:
  /// Runs `task`, and closes the connection if it throws.
  void run_task(const auto& task);
  void start_ingest(const StreamAddress& address);
  bool publish_due_messages();
  Result<void> publish_message(ByteSpan message, const SRT_MSGCTRL& control);
  Result<void> publish_frames(Result<std::vector<BuiltFrame>> frames);
  void handle_disconnection();
  [[nodiscard]] std::optional<IngestSession::SenderProgress> read_sender_progress();
  void close_connection(std::string_view reason, bool ends_stream = false);

  Worker& worker_;
  SRTSOCKET socket_;
  std::shared_ptr<const SrtCaller> caller_;
  std::function<void()> handle_close_;
  std::shared_ptr<IngestSession> ingest_;
  TransportStreamDemuxer demuxer_;
  std::optional<int32_t> expected_sequence_;
  int32_t expected_message_number_ = 1;
  /// libsrt has no statistics of a broken socket, so these keep the last values.
  Duration latency_{};
  std::optional<Duration> round_trip_time_;
  TimePoint last_message_time_;
  TimePoint last_frame_time_;
  TimePoint empty_read_time_ = TimePoint::min();
  size_t max_message_size_ = 0;
  /// A sender fills each message, except when it flushes its output.
  bool is_last_message_short_ = false;
  std::string stream_name_;
};

}  // namespace zephyr
