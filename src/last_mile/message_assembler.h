#pragma once

#include <absl/functional/function_ref.h>

#include <map>

#include "base/error.h"
#include "last_mile/packet_format.h"

namespace zephyr::last_mile {

/// `message` is valid during the call.
using MessageSink = absl::FunctionRef<void(ByteSpan message)>;

struct ReceiverLimits {
  size_t max_message_bytes = 0;
  /// For the messages that wait for an earlier one.
  size_t max_buffered_bytes = 0;
};

/// Reassembles messages from the chunks of symbols, and delivers each lane's in order.
class MessageAssembler {
 public:
  explicit MessageAssembler(ReceiverLimits limits) : limits_(limits) {}

  void set_limits(ReceiverLimits limits) { limits_ = limits; }

  /// Returns false if a chunk did not fit `max_buffered_bytes`; the symbol must then come again.
  /// Duplicates are ignored.
  Result<bool> add_symbol(ByteSpan symbol, MessageSink deliver_message);

  [[nodiscard]] uint64_t get_delivered_count() const { return lanes_.front().next_index; }

 private:
  struct PartialMessage {
    size_t size = 0;
    /// The start of the message, up to the first missing chunk.
    Bytes bytes;
    /// The chunks after that, by offset.
    std::map<size_t, Bytes> later_chunks;
    size_t received_bytes = 0;
  };

  struct LaneState {
    uint64_t next_index = 0;
    /// By index and then `is_drop_notice`, so an original precedes its notice.
    std::map<std::pair<uint64_t, bool>, PartialMessage> messages;
  };

  Result<bool> store_chunk(LaneState& lane, const ChunkHeader& header, ByteSpan bytes);
  void deliver_complete_messages(LaneState& lane, MessageSink deliver_message);

  ReceiverLimits limits_;
  std::array<LaneState, 2> lanes_;
  size_t buffered_bytes_ = 0;
};

}  // namespace zephyr::last_mile
