#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <optional>

#include "base/byte_codec.h"
#include "base/error.h"

/// The RTMP chunk stream, which carries messages after the handshake. Sans-I/O.
namespace zephyr {

enum class RtmpMessageType : uint8_t {
  set_chunk_size = 1,
  abort = 2,
  acknowledgement = 3,
  user_control = 4,
  window_size = 5,
  peer_bandwidth = 6,
  audio = 8,
  video = 9,
  amf3_command = 17,
  amf0_data = 18,
  amf0_command = 20,
  aggregate = 22,
};

struct RtmpMessageHeader {
  RtmpMessageType type{};
  uint32_t stream_id = 0;
  uint32_t timestamp_ms = 0;
};

struct RtmpMessage {
  RtmpMessageHeader header;
  SharedBytes body;
};

inline constexpr uint8_t rtmp_version = 3;
inline constexpr size_t rtmp_handshake_size = 1536;
/// The size of the chunks that this module writes. Its peer needs `set_chunk_size` first.
inline constexpr size_t rtmp_output_chunk_size = 65536;
/// The acknowledgement window that the edge asks of its peers.
inline constexpr uint32_t rtmp_default_window_bytes = 2'500'000;

/// The first chunk's header always has the full form, so it does not depend on earlier messages
/// and all viewers can share it.
void write_rtmp_first_header(ByteWriter& writer, const RtmpMessageHeader& header, size_t body_size);
void write_rtmp_continuation_header(ByteWriter& writer, const RtmpMessageHeader& header);
Bytes serialize_rtmp_message(const RtmpMessageHeader& header, ByteSpan body);

/// Reassembles messages. It applies the `set_chunk_size`, `abort` and `window_size` messages
/// itself. Memory grows with the bytes received, not with the declared lengths.
class RtmpChunkReader {
 public:
  static constexpr size_t max_chunk_stream_count = 64;

  using MessageHandler = std::function<Result<void>(const RtmpMessage&)>;

  explicit RtmpChunkReader(size_t max_message_bytes) : max_message_bytes_(max_message_bytes) {}

  /// All incomplete messages together may hold twice this size.
  void set_max_message_bytes(size_t byte_count) { max_message_bytes_ = byte_count; }
  /// Of incomplete messages.
  [[nodiscard]] size_t get_buffered_bytes() const { return buffered_bytes_; }

  /// Passes each message that `data` completes to `handle_message`. Stops at the first error,
  /// after which the reader is unusable.
  Result<void> read_messages(ByteSpan data, const MessageHandler& handle_message);

  /// Returns the received byte count modulo 2^32 if the peer is due an acknowledgement. A peer
  /// that has set no window gets none: data for a closed socket would reset the connection, and
  /// destroy the media that an encoder has left in its send queue.
  std::optional<uint32_t> take_acknowledgement();

  /// True if the bytes so far end inside a message.
  [[nodiscard]] bool has_partial_message() const {
    return current_stream_ != nullptr || !partial_header_.empty() || buffered_bytes_ > 0;
  }

 private:
  struct ChunkStreamHeader {
    RtmpMessageHeader message;
    uint32_t length = 0;
    /// The last timestamp or delta field, which a type-3 chunk reuses.
    uint32_t timestamp_field = 0;
    bool has_extended_timestamp = false;
  };

  struct ChunkStream {
    ChunkStreamHeader header;
    Bytes body;
  };

  /// Consumes a chunk header from `data` and returns true, or returns false if it is incomplete.
  Result<bool> read_header(ByteSpan& data);
  Result<void> read_payload(ByteSpan& data, const MessageHandler& handle_message);
  Result<void> handle_complete_message(const RtmpMessage& message,
                                       const MessageHandler& handle_message);

  size_t max_message_bytes_;
  size_t chunk_size_ = 128;
  absl::flat_hash_map<uint32_t, ChunkStream> streams_;
  Bytes partial_header_;
  /// The chunk stream whose payload is next; null between chunks.
  ChunkStream* current_stream_ = nullptr;
  size_t remaining_chunk_bytes_ = 0;
  size_t buffered_bytes_ = 0;

  uint64_t window_bytes_ = UINT64_MAX;
  uint64_t received_bytes_ = 1 + 2 * rtmp_handshake_size;
  uint64_t acknowledged_bytes_ = 0;
};

}  // namespace zephyr
