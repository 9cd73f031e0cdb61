#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <deque>

#include "base/time.h"
#include "net/socket_address.h"
#include "protocols/rtmp/rtmp_messages.h"

namespace zephyr {

struct RtmpStatus {
  std::string code;
  std::string description;
  std::string reconnect_url;
};

/// A blocking RTMP client for tests and benchmarks. Its functions throw on failure.
class RtmpClient {
 public:
  /// Completes the handshake, `connect` and `createStream`.
  RtmpClient(boost::asio::io_context& io_context, const SocketAddress& server,
             const std::string& app, AmfObject connect_properties = {});

  /// These return the first status other than `NetStream.Play.Reset`.
  RtmpStatus start_publishing(const std::string& key);
  RtmpStatus start_playing(const std::string& key);

  void send_command(const std::string& name, const AmfValue& argument = {});
  void send_media(RtmpMessageType type, uint32_t timestamp_ms, ByteSpan body);
  void send_bytes(ByteSpan bytes);

  /// Returns nothing if no message arrives within `timeout`.
  std::optional<RtmpMessage> read_message(Duration timeout);
  /// Discards messages up to the next `onStatus` command.
  RtmpStatus read_status();
  /// Passes what has arrived to `handle_message` without blocking. `buffer` is scratch space.
  void poll_messages(MutableByteSpan buffer, const RtmpChunkReader::MessageHandler& handle_message);

  [[nodiscard]] boost::asio::ip::tcp::socket& get_socket() { return socket_; }

  /// By default the client answers the pings that arrive while it waits for a reply.
  void ignore_pings() { answers_pings_ = false; }

 private:
  std::vector<AmfValue> read_command(std::string_view name);
  void receive_messages(MutableByteSpan buffer,
                        const RtmpChunkReader::MessageHandler& handle_message);

  boost::asio::ip::tcp::socket socket_;
  RtmpChunkReader reader_{0xffffff};
  std::deque<RtmpMessage> messages_;
  bool answers_pings_ = true;
  uint32_t stream_id_ = 0;
};

}  // namespace zephyr
