#include "last_mile/send_queue.h"

#include "base/prefetch.h"

namespace zephyr::last_mile {
namespace {

/// A symbol with less room than this takes no further chunk. It exceeds any chunk header.
constexpr size_t min_chunk_room = 32;
/// Channels that were closed while interrupted are forgotten beyond this count.
constexpr size_t max_interrupted_channel_count = 8192;
/// An empty queue frees more slots than this, which only a fast start or a stall needs.
constexpr size_t max_idle_slot_count = 32;

bool is_dependent_video(MessageKind kind) {
  return kind == MessageKind::reference_video || kind == MessageKind::discardable_video;
}

QueuedMessage create_queued_message(OutgoingMessage&& content, uint64_t index, bool is_notice) {
  const auto size = static_cast<uint32_t>(content.get_size());
  return {std::move(content), index, size, is_notice};
}

/// Writes as much of `message` from `offset` on as fits `room`, and subtracts that from `room`.
/// Returns the number of the message's bytes.
size_t write_chunk(PacketWriter& writer, const QueuedMessage& message, Lane lane, size_t offset,
                   size_t& room) {
  ChunkHeader header{lane, message.is_drop_notice, message.index, message.size, offset};
  room -= get_chunk_header_size(header);
  header.length = std::min(room, message.size - offset);
  room -= header.length;
  write_chunk_header(writer, header);
  const MessageBody& body = *message.content.body;
  size_t remaining_bytes = header.length;
  if (const size_t payload_start = message.size - body.payload.size(); offset >= payload_start) {
    offset -= payload_start;
  } else {
    for (ByteSpan part : {message.content.head.get_span(), ByteSpan(body.prefix)}) {
      offset -= take_front(part, offset).size();
      part = take_front(part, remaining_bytes);
      writer.write_bytes(part);
      remaining_bytes -= part.size();
    }
  }
  ByteSpan payload = body.payload.get_span().subspan(offset);
  writer.write_bytes(take_front(payload, remaining_bytes));
  // The next chunk loads while this one is encrypted.
  if (!payload.empty() && body.is_likely_uncached()) {
    prefetch_buffer(payload.data(), payload.size());
  }
  return header.length;
}

}  // namespace

void SendQueue::add_message(OutgoingMessage&& message) {
  const MessageTraits traits = message.traits;
  const bool is_bulk = traits.kind == MessageKind::bulk;
  RingQueue<QueuedMessage>& messages =
      get_queue(is_bulk ? MessageSource::bulk : MessageSource::live).messages;
  const uint64_t index = messages.get_end();
  messages.push_back(create_queued_message(std::move(message), index, /*is_notice=*/false));
  unsent_bytes_[std::to_underlying(is_bulk ? Lane::bulk : Lane::live)] += messages.back().size;
  if (interrupted_channels_.empty()) {
    return;
  }
  if (traits.kind == MessageKind::keyframe || traits.resumes_video) {
    interrupted_channels_.erase(traits.channel);
  } else if (is_dependent_video(traits.kind) && interrupted_channels_.contains(traits.channel)) {
    replace_by_notice(index);
  }
}

void SendQueue::drop_message(uint64_t index) {
  const RingQueue<QueuedMessage>& messages = get_queue(MessageSource::live).messages;
  if (index < delivered_count_ || messages[index].is_dropped) {
    return;
  }
  const MessageTraits traits = messages[index].content.traits;
  replace_by_notice(index);
  if (traits.kind != MessageKind::keyframe && traits.kind != MessageKind::reference_video) {
    return;
  }
  update_video_index();
  for (auto later = video_index_.upper_bound({traits.channel, index});
       later != video_index_.end() && later->first == traits.channel;) {
    const uint64_t later_index = (later++)->second;
    if (messages[later_index].content.traits.kind == MessageKind::keyframe) {
      return;
    }
    replace_by_notice(later_index);
  }
  if (interrupted_channels_.size() >= max_interrupted_channel_count) {
    interrupted_channels_.clear();
  }
  interrupted_channels_.insert(traits.channel);
}

void SendQueue::update_video_index() {
  const RingQueue<QueuedMessage>& messages = get_queue(MessageSource::live).messages;
  for (video_index_end_ = std::max(video_index_end_, delivered_count_);
       video_index_end_ < messages.get_end(); ++video_index_end_) {
    const QueuedMessage& message = messages[video_index_end_];
    const MessageTraits& traits = message.content.traits;
    if (!message.is_dropped &&
        (traits.kind == MessageKind::keyframe || is_dependent_video(traits.kind))) {
      video_index_.emplace(traits.channel, video_index_end_);
    }
  }
}

void SendQueue::remove_from_video_index(const QueuedMessage& message) {
  if (message.index < video_index_end_) {
    video_index_.erase({message.content.traits.channel, message.index});
  }
}

void SendQueue::drop_expired_messages(TimePoint arrival_time) {
  const Queue& live = get_queue(MessageSource::live);
  for (expiry_cursor_ = std::max(expiry_cursor_, live.cursor);
       expiry_cursor_ < live.messages.get_end(); ++expiry_cursor_) {
    const TimePoint deadline = live.messages[expiry_cursor_].content.traits.deadline;
    if (deadline < arrival_time) {
      drop_message(expiry_cursor_);
    } else if (deadline != never) {
      return;
    }
  }
}

void SendQueue::replace_by_notice(uint64_t index) {
  Queue& live = get_queue(MessageSource::live);
  QueuedMessage& message = live.messages[index];
  QueuedMessage notice = create_queued_message(
      {.body = create_message_body(handle_drop_(message.content))}, index, /*is_notice=*/true);
  remove_from_video_index(message);
  size_t& unsent_bytes = unsent_bytes_[std::to_underlying(Lane::live)];
  unsent_bytes += notice.size;
  if (index > live.cursor || (index == live.cursor && live.offset == 0)) {
    unsent_bytes -= message.size;
    message = std::move(notice);
    return;
  }
  if (index == live.cursor) {
    unsent_bytes -= message.size - std::exchange(live.offset, 0);
    ++live.cursor;
  }
  message.is_dropped = true;
  get_queue(MessageSource::late_notices).messages.push_back(std::move(notice));
}

[[gnu::flatten]] void SendQueue::cut_symbol(Lane lane, SymbolContent& content,
                                            PacketWriter& writer) {
  const MessageSource source = select_source(lane);
  Queue& queue = get_queue(source);
  content = {static_cast<uint32_t>(queue.cursor), queue.offset, 0, source};
  ++queue.symbol_count;
  const size_t end_size = writer.get_size() + max_symbol_bytes;
  size_t room = max_symbol_bytes;
  do {
    const QueuedMessage& message = queue.messages[queue.cursor];
    const size_t length = write_chunk(writer, message, lane, queue.offset, room);
    ++content.chunk_count;
    unsent_bytes_[std::to_underlying(lane)] -= length;
    queue.offset += length;
    if (queue.offset == message.size) {
      ++queue.cursor;
      queue.offset = 0;
    }
  } while (room >= min_chunk_room && queue.has_unsent_message());
  // A shorter packet would end the segmented send. The rest is `room`, and a byte of each chunk
  // whose header is shorter than its bound.
  if (writer.get_size() < end_size && queue.has_unsent_message()) {
    content.padding_bytes = static_cast<uint16_t>(end_size - writer.get_size());
    writer.write_zeros(content.padding_bytes);
  }
}

void SendQueue::write_symbol(const SymbolContent& content, PacketWriter& writer) const {
  size_t room = max_symbol_bytes;
  size_t offset = content.offset;
  for (const QueuedMessage& message : get_messages(content)) {
    write_chunk(writer, message, content.get_lane(), std::exchange(offset, 0), room);
  }
  writer.write_zeros(content.padding_bytes);
}

void SendQueue::set_delivered_count(uint64_t count) {
  const Queue& live = get_queue(MessageSource::live);
  count = std::min(count, live.cursor);
  for (uint64_t index = delivered_count_; index < std::min(count, video_index_end_); ++index) {
    remove_from_video_index(live.messages[index]);
  }
  delivered_count_ = std::max(delivered_count_, count);
}

void SendQueue::discard_finished_messages() {
  for (Queue& queue : queues_) {
    RingQueue<QueuedMessage>& messages = queue.messages;
    const uint64_t end =
        &queue == &get_queue(MessageSource::live) ? delivered_count_ : queue.cursor;
    if (queue.symbol_count == 0) {
      queue.first_referenced_number = static_cast<uint32_t>(queue.cursor);
    }
    for (; messages.get_begin() < end &&
           static_cast<uint32_t>(messages.get_begin()) != queue.first_referenced_number;
         messages.pop_front()) {
      messages.front().content.body.reset();
    }
    messages.free_slots_if_empty(max_idle_slot_count);
  }
}

void SendQueue::prefetch_messages(size_t new_message_count) const {
  const RingQueue<QueuedMessage>& messages = get_queue(MessageSource::live).messages;
  messages.prefetch_slots(messages.get_begin(),
                          std::min(messages.size(), max_idle_slot_count) + new_message_count);
}

}  // namespace zephyr::last_mile
