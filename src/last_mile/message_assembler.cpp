#include "last_mile/message_assembler.h"

namespace zephyr::last_mile {
namespace {

/// Counts toward `max_buffered_bytes` for each message.
constexpr size_t message_overhead_bytes = 256;
/// Only the first and the last chunk of a message may be smaller.
constexpr size_t min_chunk_bytes = 256;
/// A buffer grows by this factor, so most frames are copied once or twice.
constexpr size_t buffer_growth_factor = 8;

/// The capacity of `message` follows the bytes that have arrived, up to the declared
/// `message_size`.
void append_chunk(Bytes& message, ByteSpan chunk, size_t message_size) {
  if (const size_t size = message.size() + chunk.size(); size > message.capacity()) {
    message.reserve(std::min(buffer_growth_factor * size, message_size));
  }
  message.insert(message.end(), chunk.begin(), chunk.end());
}

}  // namespace

Result<bool> MessageAssembler::add_symbol(ByteSpan symbol, MessageSink deliver_message) {
  bool is_stored = true;
  while (!symbol.empty() && symbol.front() != 0) {
    const std::optional<ChunkHeader> header = read_chunk_header(symbol);
    if (!header) {
      return make_error("a chunk exceeds its symbol or its message");
    }
    if (header->message_size > limits_.max_message_bytes) {
      return make_error("a message has {} bytes; the limit is {}", header->message_size,
                        limits_.max_message_bytes);
    }
    const ByteSpan bytes = take_front(symbol, header->length);
    LaneState& lane = lanes_[std::to_underlying(header->lane)];
    if (header->message_index < lane.next_index) {
      continue;
    }
    if (header->message_index == lane.next_index && bytes.size() == header->message_size) {
      ++lane.next_index;
      if (!bytes.empty()) {
        deliver_message(bytes);
      }
    } else if (const Result<bool> result = store_chunk(lane, *header, bytes)) {
      is_stored = is_stored && *result;
    } else {
      return result;
    }
    deliver_complete_messages(lane, deliver_message);
  }
  return is_stored;
}

Result<bool> MessageAssembler::store_chunk(LaneState& lane, const ChunkHeader& header,
                                           ByteSpan bytes) {
  const std::pair key(header.message_index, header.is_drop_notice);
  auto entry = lane.messages.find(key);
  if (entry == lane.messages.end()) {
    const size_t cost = header.message_size + message_overhead_bytes;
    if (header.message_index != lane.next_index &&
        buffered_bytes_ + cost > limits_.max_buffered_bytes) {
      return false;
    }
    buffered_bytes_ += cost;
    entry = lane.messages.emplace(key, PartialMessage{.size = header.message_size}).first;
  }
  PartialMessage& message = entry->second;
  std::map<size_t, Bytes>& later_chunks = message.later_chunks;
  if (header.offset < message.bytes.size() || later_chunks.contains(header.offset)) {
    return true;
  }
  const auto make_contradiction_error = [&] {
    return make_error("the chunks of message {} contradict each other", header.message_index);
  };
  if (header.message_size != message.size || bytes.size() > message.size - message.received_bytes ||
      later_chunks.size() > message.size / min_chunk_bytes + 2) {
    return make_contradiction_error();
  }
  message.received_bytes += bytes.size();
  if (header.offset > message.bytes.size()) {
    later_chunks.emplace(header.offset, to_bytes(bytes));
    return true;
  }
  append_chunk(message.bytes, bytes, message.size);
  for (auto chunk = later_chunks.begin();
       chunk != later_chunks.end() && chunk->first <= message.bytes.size();
       chunk = later_chunks.erase(chunk)) {
    if (chunk->first < message.bytes.size()) {
      return make_contradiction_error();
    }
    append_chunk(message.bytes, chunk->second, message.size);
  }
  return true;
}

void MessageAssembler::deliver_complete_messages(LaneState& lane, MessageSink deliver_message) {
  for (auto entry = lane.messages.begin();
       entry != lane.messages.end() && entry->first.first <= lane.next_index;) {
    const PartialMessage& message = entry->second;
    if (entry->first.first < lane.next_index) {
      buffered_bytes_ -= message.size + message_overhead_bytes;
      entry = lane.messages.erase(entry);
    } else if (message.bytes.size() < message.size) {
      ++entry;
    } else {
      ++lane.next_index;
      if (!message.bytes.empty()) {
        deliver_message(message.bytes);
      }
      entry = lane.messages.begin();
    }
  }
}

}  // namespace zephyr::last_mile
