#include "last_mile/message_assembler.h"

namespace zephyr::last_mile {
namespace {

/// Counts toward `max_buffered_bytes` for each message.
constexpr size_t message_overhead_bytes = 256;
/// Only the first and the last chunk of a message may be smaller.
constexpr size_t min_chunk_bytes = 256;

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
    entry->second.bytes.reserve(header.message_size);
  }
  PartialMessage& message = entry->second;
  std::vector<uint32_t>& offsets = message.chunk_offsets;
  const auto position = std::ranges::lower_bound(offsets, header.offset);
  if (position != offsets.end() && *position == header.offset) {
    return true;
  }
  if (header.message_size != message.size || bytes.size() > message.size - message.received_bytes ||
      offsets.size() > message.size / min_chunk_bytes + 2) {
    return make_error("the chunks of message {} contradict each other", header.message_index);
  }
  offsets.insert(position, header.offset);
  message.received_bytes += bytes.size();
  if (header.offset == message.bytes.size()) {
    message.bytes.insert(message.bytes.end(), bytes.begin(), bytes.end());
  } else {
    message.bytes.resize(std::max(message.bytes.size(), header.offset + bytes.size()));
    std::copy_n(bytes.data(), bytes.size(), message.bytes.data() + header.offset);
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
    } else if (message.received_bytes < message.size) {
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
