#pragma once

#include <google/protobuf/message_lite.h>

#include <optional>

#include "base/frame.h"
#include "wire/common.pb.h"

/// Conversions between the shared Protocol Buffers messages and their C++ types.
namespace zephyr {

inline Bytes serialize_message(const google::protobuf::MessageLite& message) {
  Bytes bytes(message.ByteSizeLong());
  message.SerializeWithCachedSizesToArray(bytes.data());
  return bytes;
}

template <typename Message>
std::optional<Message> parse_message(ByteSpan bytes) {
  Message message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return std::nullopt;
  }
  return message;
}

inline void to_proto(const Epoch& epoch, proto::Epoch* output) {
  output->set_generation(epoch.generation);
  output->set_start_nonce(epoch.start_nonce);
  output->set_attempt(epoch.attempt);
  output->set_connection_id(epoch.connection_id);
}

inline Epoch from_proto(const proto::Epoch& epoch) {
  return {epoch.generation(), epoch.start_nonce(), epoch.attempt(), epoch.connection_id()};
}

inline void to_proto(const StreamRecord& record, proto::StreamRecord* output) {
  to_proto(record.epoch, output->mutable_epoch());
  output->set_state(std::to_underlying(record.state));
  output->set_ingest_node(pack_node_id(record.ingest_node));
  output->set_end_sequence(record.end_sequence.value);
  output->set_stop_generation(record.stop_generation);
  output->set_is_interrupted(record.is_interrupted);
}

inline StreamRecord from_proto(const proto::StreamRecord& record) {
  const bool is_known_state = record.state() <= std::to_underlying(StreamState::ended);
  return {from_proto(record.epoch()),
          is_known_state ? static_cast<StreamState>(record.state()) : StreamState::unknown,
          unpack_node_id(record.ingest_node()),
          FrameSequence{record.end_sequence()},
          record.stop_generation(),
          record.is_interrupted()};
}

}  // namespace zephyr
