#include "last_mile/send_queue.h"

#include "base/prefetch.h"

namespace zephyr::last_mile {
namespace {

/// A symbol with less room than this takes no further chunk. It exceeds any chunk header.
constexpr size_t min_chunk_room = 32;
/// Channels that were closed while interrupted are forgotten beyond this count.
constexpr size_t max_interrupted_channel_count = 8192;

bool is_dependent_video(MessageKind kind) {
  return kind == MessageKind::reference_video || kind == MessageKind::discardable_video;
}

ChunkHeader make_chunk_header(const QueuedMessage& message, size_t offset, size_t length) {
  return {message.lane, message.is_drop_notice, message.index, message.content.get_size(), offset,
          length};
}

}  // namespace

void write_chunk(PacketWriter& writer, const Chunk& chunk) {
  write_chunk_header(writer, make_chunk_header(*chunk.message, chunk.offset, chunk.length));
  const OutgoingMessage& content = chunk.message->content;
  ByteSpan head = content.head;
  const size_t payload_offset = chunk.offset - take_front(head, chunk.offset).size();
  head = take_front(head, chunk.length);
  if (!head.empty()) {
    writer.write_bytes(head);
  }
  ByteSpan payload = content.payload.get_span().subspan(payload_offset);
  writer.write_bytes(take_front(payload, chunk.length - head.size()));
  // The next chunk loads while this one is encrypted.
  if (!payload.empty()) {
    prefetch_buffer(payload.data(), payload.size());
  }
}

void SendQueue::add_message(OutgoingMessage&& message) {
  const MessageTraits traits = message.traits;
  const Lane lane = traits.kind == MessageKind::bulk ? Lane::bulk : Lane::live;
  unsent_bytes_[std::to_underlying(lane)] += message.get_size();
  RingQueue<MessagePtr>& messages = lane == Lane::bulk ? bulk_ : live_;
  const uint64_t index = messages.get_end();
  messages.push_back(new QueuedMessage(std::move(message), index, /*is_notice=*/false));
  if (interrupted_channels_.empty()) {
    return;
  }
  if (traits.kind == MessageKind::keyframe || traits.resumes_video) {
    interrupted_channels_.erase(traits.channel);
  } else if (is_dependent_video(traits.kind) && interrupted_channels_.contains(traits.channel)) {
    replace_by_notice(index);
  }
}

void SendQueue::drop_message(QueuedMessage& message) {
  if (message.is_finished) {
    return;
  }
  const MessageTraits traits = message.content.traits;
  const uint64_t first_index = message.index;
  replace_by_notice(first_index);
  if (traits.kind != MessageKind::keyframe && traits.kind != MessageKind::reference_video) {
    return;
  }
  update_video_index();
  for (auto later = video_index_.upper_bound({traits.channel, first_index});
       later != video_index_.end() && later->first == traits.channel;) {
    const uint64_t index = (later++)->second;
    if (live_[index]->content.traits.kind == MessageKind::keyframe) {
      return;
    }
    replace_by_notice(index);
  }
  if (interrupted_channels_.size() >= max_interrupted_channel_count) {
    interrupted_channels_.clear();
  }
  interrupted_channels_.insert(traits.channel);
}

void SendQueue::update_video_index() {
  for (video_index_end_ = std::max(video_index_end_, live_.get_begin());
       video_index_end_ < live_.get_end(); ++video_index_end_) {
    const MessageTraits& traits = live_[video_index_end_]->content.traits;
    if (traits.kind == MessageKind::keyframe || is_dependent_video(traits.kind)) {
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
  for (expiry_cursor_ = std::max(expiry_cursor_, live_cursor_); expiry_cursor_ < live_.get_end();
       ++expiry_cursor_) {
    QueuedMessage& message = *live_[expiry_cursor_];
    if (message.content.traits.deadline < arrival_time) {
      drop_message(message);
    } else if (message.content.traits.deadline != never) {
      return;
    }
  }
}

void SendQueue::replace_by_notice(uint64_t index) {
  MessagePtr& entry = live_[index];
  size_t& unsent_bytes = unsent_bytes_[std::to_underlying(Lane::live)];
  unsent_bytes -= entry->content.get_size() - entry->sent_bytes;
  entry->is_finished = true;
  remove_from_video_index(*entry);
  entry = new QueuedMessage({.payload = SharedBytes(handle_drop_(entry->content))}, index,
                            /*is_notice=*/true);
  unsent_bytes += entry->content.get_size();
  if (index < live_cursor_) {
    late_notices_.push_back(entry);
  }
}

const MessagePtr* SendQueue::find_next_entry(Lane lane) const {
  if (lane == Lane::bulk) {
    return bulk_.empty() ? nullptr : &bulk_[bulk_.get_begin()];
  }
  if (!late_notices_.empty()) {
    return &late_notices_.back();
  }
  return live_cursor_ < live_.get_end() ? &live_[live_cursor_] : nullptr;
}

QueuedMessage* SendQueue::find_next_message(Lane lane) const {
  const MessagePtr* entry = find_next_entry(lane);
  return entry == nullptr ? nullptr : entry->get();
}

[[gnu::flatten]] void SendQueue::cut_symbol(Lane lane, RingQueue<Chunk>& chunks,
                                            PacketWriter& writer) {
  size_t room = max_symbol_bytes;
  for (const MessagePtr* entry = find_next_entry(lane); entry != nullptr && room >= min_chunk_room;
       entry = find_next_entry(lane)) {
    QueuedMessage& message = **entry;
    room -= get_chunk_header_size(make_chunk_header(message, message.sent_bytes, 0));
    const size_t length = std::min(room, message.content.get_size() - message.sent_bytes);
    chunks.push_back(
        {*entry, static_cast<uint32_t>(message.sent_bytes), static_cast<uint32_t>(length)});
    write_chunk(writer, chunks.back());
    room -= length;
    message.sent_bytes += length;
    unsent_bytes_[std::to_underlying(lane)] -= length;
    if (message.sent_bytes < message.content.get_size()) {
      break;
    }
    if (lane == Lane::bulk) {
      bulk_.front().reset();
      bulk_.pop_front();
    } else if (!late_notices_.empty()) {
      late_notices_.pop_back();
    } else {
      ++live_cursor_;
    }
  }
}

void SendQueue::set_delivered_count(uint64_t count) {
  for (uint64_t index = live_.get_begin(); index < std::min(count, live_cursor_); ++index) {
    prefetch_object(*live_[index]);
  }
  for (; live_.get_begin() < std::min(count, live_cursor_); live_.pop_front()) {
    remove_from_video_index(*live_.front());
    std::exchange(live_.front(), nullptr)->is_finished = true;
  }
}

}  // namespace zephyr::last_mile
