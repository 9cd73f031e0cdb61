#include "relay/core/publisher_table.h"

#include <algorithm>

namespace zephyr {
namespace {

/// For each publisher; about 3 s of video and audio.
constexpr size_t max_held_bytes = size_t{2} << 20;
/// For a publisher that cannot send its frames again: 100 Mbit/s for the longest lapse that a
/// session survives, while all publishers together hold less than `max_total_held_bytes`.
constexpr size_t max_recording_held_bytes = size_t{256} << 20;
constexpr size_t max_total_held_bytes = size_t{1} << 30;

}  // namespace

void PublisherTable::add_publisher(PublisherId id, PublisherEntry publisher) {
  publishers_.insert_or_assign(id, std::move(publisher));
}

std::optional<PublisherEntry> PublisherTable::remove_publisher(PublisherId id) {
  auto entry = publishers_.extract(id);
  if (!entry) {
    return std::nullopt;
  }
  accepted_publishers_.erase({entry.mapped().name.get_id(), id});
  lapsed_ids_.erase(id);
  closing_ids_.erase(id);
  total_held_bytes_ -= entry.mapped().held_bytes;
  for (const StreamId stream : entry.mapped().list_streams()) {
    if (find_stream_source(stream) == id) {
      stream_sources_.erase(stream);
    }
  }
  return std::move(entry.mapped());
}

PrefetchGroup<const PublisherEntry*> PublisherTable::prefetch_publishers(
    std::span<const PublisherId> ids) const {
  PrefetchGroup<const PublisherEntry*> entries = find_group_values(publishers_, ids);
  for (const PublisherEntry* entry : entries) {
    prefetch_object(*entry);
  }
  return entries;
}

PublisherEntry* PublisherTable::find_publisher(PublisherId id) {
  const auto entry = publishers_.find(id);
  return entry == publishers_.end() ? nullptr : &entry->second;
}

PublisherEntry* PublisherTable::find_accepted_publisher(PublisherId id) {
  PublisherEntry* const publisher = find_publisher(id);
  return publisher != nullptr && publisher->state != PublisherEntryState::claiming ? publisher
                                                                                   : nullptr;
}

std::vector<PublisherId> PublisherTable::list_publishers() const {
  std::vector<PublisherId> ids;
  std::ranges::copy(std::views::keys(publishers_), std::back_inserter(ids));
  std::ranges::sort(ids);
  return ids;
}

PublisherEntry& PublisherTable::accept_publisher(PublisherId id, const Epoch& epoch) {
  PublisherEntry& publisher = get_publisher(id);
  publisher.state = PublisherEntryState::accepted;
  publisher.epoch = epoch;
  accepted_publishers_.emplace(publisher.name.get_id(), id);
  return publisher;
}

bool PublisherTable::try_hold_frame(PublishFrame&& frame) {
  PublisherEntry& publisher = get_publisher(frame.publisher);
  if (!publisher.awaits_lease()) {
    publisher.state =
        publisher.has_left() ? PublisherEntryState::closing : PublisherEntryState::lapsed;
    lapsed_ids_.insert(frame.publisher);
  }
  const size_t size = sizeof(frame) + frame.media.count_payload_bytes();
  const bool is_extended =
      publisher.spools_held_frames() && total_held_bytes_ + size <= max_total_held_bytes;
  if (publisher.held_bytes + size > (is_extended ? max_recording_held_bytes : max_held_bytes)) {
    return false;
  }
  total_held_bytes_ += size;
  publisher.held_bytes += size;
  publisher.held_frames.push_back(std::move(frame));
  return true;
}

std::vector<PublishFrame> PublisherTable::take_held_frames(PublisherId id) {
  PublisherEntry& publisher = get_publisher(id);
  publisher.state =
      publisher.has_left() ? PublisherEntryState::closable : PublisherEntryState::accepted;
  lapsed_ids_.erase(id);
  total_held_bytes_ -= std::exchange(publisher.held_bytes, 0);
  return std::exchange(publisher.held_frames, {});
}

void PublisherTable::defer_close(const ClosePublisher& command, TimePoint deadline) {
  PublisherEntry& publisher = get_publisher(command.publisher);
  publisher.state = PublisherEntryState::closing;
  publisher.close_command = command;
  publisher.close_deadline = deadline;
  closing_ids_.insert(command.publisher);
}

void PublisherTable::end_live_session(PublisherId id) {
  get_publisher(id).state = PublisherEntryState::recording_only;
}

std::optional<PublisherId> PublisherTable::find_stream_source(StreamId stream) const {
  const auto entry = stream_sources_.find(stream);
  return entry == stream_sources_.end() ? std::nullopt : std::optional(entry->second);
}

}  // namespace zephyr
