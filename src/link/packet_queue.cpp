#include "link/packet_queue.h"

#include <algorithm>
#include <ranges>

#include "base/prefetch.h"

namespace zephyr {
namespace {

/// The release of a retained packet prefetches the one that is this many entries later.
constexpr size_t retention_prefetch_distance = 8;

PendingPacketPtr take_front(std::deque<PendingPacketPtr>& queue) {
  PendingPacketPtr pending = std::move(queue.front());
  queue.pop_front();
  return pending;
}

}  // namespace

bool PacketQueue::push_packet(OutgoingPacket packet, TimePoint now) {
  if (get_queued_bytes(packet.traffic_class) + packet.get_size() > max_bytes_per_class_) {
    ++counters_.overflowed_packets;
    return false;
  }
  PendingPacketPtr pending(new PendingPacket(std::move(packet)));
  pending_.push_back(*pending);
  retain_packet(pending, now);
  enqueue_packet(std::move(pending));
  return true;
}

void PacketQueue::retain_packet(const PendingPacketPtr& pending, TimePoint now) {
  if (const OutgoingPacket& packet = pending->packet; packet.retention > Duration::zero()) {
    ++pending->retention_count;
    retained_.push_back({now, std::min(now + packet.retention, packet.deadline), pending});
  }
}

void PacketQueue::renew_retention(const Symbol& symbol, TimePoint now) {
  for (const Symbol::Slice& slice : symbol.slices) {
    retain_packet(slice.pending, now);
  }
}

void PacketQueue::enqueue_packet(PendingPacketPtr pending) {
  const OutgoingPacket& packet = pending->packet;
  queued_bytes_[std::to_underlying(packet.traffic_class)] += packet.get_size();
  if (packet.path_coding == PathCoding::parity) {
    late_media_.push_back(std::move(pending));
  } else if (packet.traffic_class == TrafficClass::media) {
    media_heap_.push_back({is_overloaded_ ? packet.shed_priority : 0,
                           packet.deadline - packet.downstream_delay, media_count_++,
                           std::move(pending)});
    std::push_heap(media_heap_.begin(), media_heap_.end());
  } else if (packet.traffic_class == TrafficClass::control) {
    control_.push_back(std::move(pending));
  } else {
    (packet.is_expedited ? expedited_storage_ : storage_).push_back(std::move(pending));
  }
}

PendingPacketPtr PacketQueue::pop_media_heap() {
  std::pop_heap(media_heap_.begin(), media_heap_.end());
  PendingPacketPtr pending = std::move(media_heap_.back().pending);
  media_heap_.pop_back();
  // The next two packets are among the root and its children.
  for (const MediaEntry& entry : media_heap_ | std::views::take(3)) {
    prefetch_object(*entry.pending);
  }
  return pending;
}

// A packet that is late for its farthest destination can still serve nearer ones, but must not
// delay packets that can serve all of theirs.
void PacketQueue::demote_late_media(TimePoint arrival_time) {
  while (!media_heap_.empty() && media_heap_.front().due_time < arrival_time) {
    PendingPacketPtr pending = pop_media_heap();
    if (is_overloaded_ && pending->packet.shed_priority < max_shed_priority) {
      shed_queued_packet(*pending);
    } else {
      late_media_.push_back(std::move(pending));
    }
  }
}

void PacketQueue::set_overloaded(bool is_overloaded) {
  if (std::exchange(is_overloaded_, is_overloaded) != is_overloaded) {
    for (MediaEntry& entry : media_heap_) {
      entry.shed_priority = is_overloaded ? entry.pending->packet.shed_priority : 0;
    }
    std::make_heap(media_heap_.begin(), media_heap_.end());
  }
}

void PacketQueue::shed_starved_media(TimePoint due_time, std::deque<Symbol>& lost_symbols) {
  const float min_priority = std::exchange(min_sent_priority_, max_shed_priority);
  std::erase_if(lost_symbols, [&](const Symbol& symbol) {
    if (symbol.shed_priority >= min_priority || symbol.due_time >= due_time ||
        !symbol.has_only_media()) {
      return false;
    }
    for (const Symbol::Slice& slice : symbol.slices) {
      record_shed_packet(*slice.pending);
    }
    return true;
  });
  // A range in descending order is a heap.
  std::sort(media_heap_.rbegin(), media_heap_.rend());
  size_t kept_bytes = 0;
  std::erase_if(media_heap_, [&](const MediaEntry& entry) {
    if ((entry.shed_priority < min_priority && entry.due_time < due_time) ||
        (entry.shed_priority < max_shed_priority && kept_bytes > max_bytes_per_class_ / 2)) {
      shed_queued_packet(*entry.pending);
      return true;
    }
    kept_bytes += entry.pending->packet.get_size();
    return false;
  });
}

void PacketQueue::shed_queued_packet(PendingPacket& pending) {
  queued_bytes_[std::to_underlying(TrafficClass::media)] -= pending.packet.get_size();
  record_shed_packet(pending);
}

void PacketQueue::record_shed_packet(PendingPacket& pending) {
  if (std::exchange(pending.is_shed, true)) {
    return;
  }
  ++counters_.shed_packets;
  // Another copy may still arrive.
  if (!pending.packet.is_duplicate && !pending.is_replayed) {
    shed_packets_.push_back(pending.packet);
  }
}

PendingPacketPtr PacketQueue::dequeue_packet(TimePoint arrival_time) {
  if (!control_.empty()) {
    return take_front(control_);
  }
  demote_late_media(arrival_time);
  if (!media_heap_.empty()) {
    min_sent_priority_ = std::min(min_sent_priority_, media_heap_.front().shed_priority);
    return pop_media_heap();
  }
  if (!late_media_.empty()) {
    return take_front(late_media_);
  }
  if (!expedited_storage_.empty()) {
    return take_front(expedited_storage_);
  }
  shorten_storage_queue(arrival_time);
  return storage_.empty() ? nullptr : take_front(storage_);
}

// If only late packets were dropped, the first one would always be about to expire, and the
// capacity would go to messages whose other fragments are dropped. The fragments of a message have
// one deadline, so they are dropped together.
void PacketQueue::shorten_storage_queue(TimePoint arrival_time) {
  const auto get_slack = [&](const PendingPacketPtr& pending) {
    return pending->packet.deadline - pending->packet.downstream_delay - arrival_time;
  };
  if (storage_.empty() || storage_.front()->packet.is_replay ||
      get_slack(storage_.front()) >= 0us) {
    return;
  }
  const Duration min_slack = std::max(get_slack(storage_.back()) / 2, Duration::zero());
  std::erase_if(storage_, [&](const PendingPacketPtr& pending) {
    const OutgoingPacket& packet = pending->packet;
    return !packet.is_replay &&
           discard_if_expired(*pending, packet.get_size(),
                              arrival_time + packet.downstream_delay + min_slack);
  });
}

bool PacketQueue::discard_if_expired(const PendingPacket& pending, size_t unsent_bytes,
                                     TimePoint time) {
  if (pending.packet.deadline >= time) {
    return false;
  }
  ++counters_.expired_packets;
  queued_bytes_[std::to_underlying(pending.packet.traffic_class)] -= unsent_bytes;
  return true;
}

std::optional<Symbol> PacketQueue::pop_symbol(TimePoint arrival_time) {
  std::optional<Symbol> symbol(std::in_place);
  if (!current_ || current_->packet.get_size() <= max_base_packet_bytes) {
    symbol->capacity = symbol_capacity_;
  }
  while (symbol->has_room()) {
    if (!current_) {
      current_ = dequeue_packet(arrival_time);
      current_offset_ = 0;
      if (!current_) {
        break;
      }
    }
    const OutgoingPacket& packet = current_->packet;
    if (discard_if_expired(*current_, packet.get_size() - current_offset_, arrival_time)) {
      current_.reset();
      continue;
    }
    if (current_offset_ == 0 && !symbol->can_start_packet(packet.get_size())) {
      symbol->size = symbol->capacity;
      break;
    }
    const size_t slice_size = symbol->append_slice(current_, current_offset_);
    queued_bytes_[std::to_underlying(packet.traffic_class)] -= slice_size;
    (packet.path_coding == PathCoding::parity ? counters_.parity_bytes : counters_.media_bytes) +=
        packet.traffic_class == TrafficClass::media ? slice_size : 0;
    counters_.storage_bytes += packet.traffic_class == TrafficClass::storage ? slice_size : 0;
    current_offset_ += slice_size;
    if (current_offset_ == packet.get_size()) {
      current_.reset();
    }
  }
  if (symbol->slices.empty()) {
    symbol.reset();
  } else {
    symbol->id = next_symbol_id_++;
    prefetch_next_symbol();
  }
  return symbol;
}

void PacketQueue::set_symbol_capacity(size_t capacity, TimePoint now) {
  if (std::exchange(symbol_capacity_, capacity) > capacity && current_) {
    const OutgoingPacket& packet = current_->packet;
    queued_bytes_[std::to_underlying(packet.traffic_class)] -= packet.get_size() - current_offset_;
    requeue_packet(*current_, now);
    current_.reset();
  }
}

void PacketQueue::requeue_packets(const Symbol& symbol, TimePoint now) {
  for (const Symbol::Slice& slice : symbol.slices) {
    requeue_packet(*slice.pending, now);
  }
}

void PacketQueue::requeue_packet(PendingPacket& pending, TimePoint now) {
  if (!std::exchange(pending.is_requeued, true)) {
    push_packet(pending.packet, now);
  }
}

// The loads overlap with the encryption of the current symbol.
void PacketQueue::prefetch_next_symbol() const {
  size_t byte_count = max_symbol_bytes;
  if (current_) {
    const ByteSpan payload = current_->packet.payload.get_span();
    const size_t unsent_bytes =
        std::min(current_->packet.get_size() - current_offset_, payload.size());
    prefetch_bytes(payload.last(unsent_bytes).data(), std::min(unsent_bytes, byte_count));
    byte_count -= std::min(unsent_bytes, byte_count);
  }
  if (byte_count > 0 && !media_heap_.empty()) {
    const SharedBytes& payload = media_heap_.front().pending->packet.payload;
    prefetch_bytes(payload.data(), std::min(payload.size(), byte_count));
  }
}

void PacketQueue::drop_expired_packets(TimePoint arrival_time) {
  while (!retained_.empty() && retained_.front().end_time < arrival_time) {
    if (retained_.size() > retention_prefetch_distance) {
      prefetch_object(*retained_[retention_prefetch_distance].pending);
    }
    --retained_.front().pending->retention_count;
    retained_.pop_front();
  }
  demote_late_media(arrival_time);
  shorten_storage_queue(arrival_time);
  for (auto* queue : {&control_, &late_media_, &expedited_storage_, &storage_}) {
    while (!queue->empty() &&
           discard_if_expired(*queue->front(), queue->front()->packet.get_size(), arrival_time)) {
      queue->pop_front();
    }
  }
}

void PacketQueue::requeue_pending_packets() {
  std::vector<PendingPacketPtr> packets;
  for (PendingPacket& pending : pending_) {
    if (!pending.is_settled() && !pending.is_requeued && !pending.is_shed) {
      packets.emplace_back(&pending);
    }
  }
  control_.clear();
  media_heap_.clear();
  late_media_.clear();
  expedited_storage_.clear();
  storage_.clear();
  current_.reset();
  queued_bytes_ = {};
  next_symbol_id_ = 0;
  for (PendingPacketPtr& pending : packets) {
    enqueue_packet(std::move(pending));
  }
}

void PacketQueue::request_second_path(const Symbol& symbol) {
  for (const Symbol::Slice& slice : symbol.slices) {
    PendingPacket& pending = *slice.pending;
    if (pending.packet.traffic_class == TrafficClass::media && !pending.packet.is_duplicate &&
        pending.packet.path_coding == PathCoding::none &&
        !std::exchange(pending.has_second_path, true)) {
      second_path_packets_.push_back(pending.packet);
      ++counters_.second_path_packets;
    }
  }
}

std::vector<RetainedPacket> PacketQueue::take_retained_packets(TimePoint now) {
  std::vector<RetainedPacket> packets;
  for (auto& [start_time, end_time, pending] : std::exchange(retained_, {})) {
    if (end_time >= now && pending->is_settled() && pending->retention_count == 1 &&
        !pending->is_shed) {
      packets.push_back({pending->packet, now - start_time});
    }
    --pending->retention_count;
    pending.reset();
  }
  return packets;
}

std::vector<OutgoingPacket> PacketQueue::copy_pending_packets(TimePoint now) {
  std::vector<OutgoingPacket> packets;
  for (PendingPacket& pending : pending_) {
    if (pending.packet.deadline >= now && !pending.is_settled() && !pending.packet.is_duplicate &&
        pending.packet.path_coding != PathCoding::parity &&
        !std::exchange(pending.is_replayed, true)) {
      pending.has_second_path = true;
      packets.push_back(pending.packet);
    }
  }
  return packets;
}

}  // namespace zephyr
