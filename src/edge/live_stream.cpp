#include "edge/live_stream.h"

#include <algorithm>
#include <cassert>

#include "base/name_checksum.h"
#include "base/prefetch_group.h"
#include "edge/watch_pacer.h"

namespace zephyr {
namespace {

/// Publishers honor at most one request in this interval.
constexpr Duration keyframe_request_interval = 500ms;

/// When an overload interrupts thousands of streams, their keyframes and directory messages would
/// sustain it. A worker therefore makes 1,000 recovery requests at once, and then 100 per second.
constexpr Duration recovery_request_interval = 10ms;
constexpr int recovery_request_burst_count = 1000;

/// Coalesces the viewers that wait for reference frames.
constexpr Duration fetch_command_interval = 100ms;

/// Covers the next poll of the previews that wait for it.
constexpr Duration fetched_keyframe_lifetime = 500ms;

constexpr size_t initial_entry_capacity = 8;
/// A new entry usually evicts the oldest one, and reads the ingest time of the second.
constexpr size_t examined_entry_count = 2;
/// The frames of one coalesced write.
constexpr size_t max_prefetched_entry_count = 10;
/// With more viewers, most writes find the frames in the cache.
constexpr uint32_t max_prefetching_viewer_count = 16;

/// Bounds the entries of a stream that delivers only gaps.
constexpr size_t max_leading_gap_count = 16;

}  // namespace

FramePosition get_last_position(const LiveStream::Entry& entry) {
  if (const auto* frame = std::get_if<StreamFrame>(&entry)) {
    return {frame->frame->epoch, frame->frame->sequence};
  }
  return {std::get<Gap>(entry).epoch, std::get<Gap>(entry).last};
}

LiveStream::LiveStream(StreamTable& table, StreamName name)
    : table_(table),
      name_(std::move(name)),
      entries_(initial_entry_capacity),
      flow_deadline_(table.flow_deadlines_, *this) {
  while (get_rendition_id(name_.get_main_id(), rendition_) != name_.get_id()) {
    ++rendition_;
  }
}

void LiveStream::append_frame(FramePtr frame, TimePoint now) {
  // After a quick resubscription, the core's replay can overlap frames that were still queued.
  if (newest_position_ >= FramePosition{frame->epoch, frame->sequence}) {
    return;
  }
  if (frame->media.is_keyframe) {
    fetched_keyframe_.reset();
    if (!keeps_groups_) {
      group_of_pictures_.reset();
    }
  }
  if (group_of_pictures_) {
    group_of_pictures_->append_frame(frame);
  }
  if (!newest_position_ || newest_position_->epoch != frame->epoch) {
    for (RenditionIndex rendition = 0; rendition < max_rendition_count; ++rendition) {
      if (const LiveStream* other = find_rendition(rendition)) {
        frame_builder_.adopt_timeline(other->frame_builder_, frame->epoch);
      }
    }
  }
  newest_position_ = {frame->epoch, frame->sequence};
  rendition_count_ = frame->media.rendition_count;
  rate_meter_.record_frame(*frame, now);
  const TimePoint ingest_time = frame->ingest_time;
  flow_.record_frame(*frame);
  append_entry(frame_builder_.build_frame(std::move(frame)), ingest_time, now);
  update_flow(now);
}

void LiveStream::append_gap(const Gap& gap, TimePoint now) {
  fetched_keyframe_.reset();
  append_entry(gap, now, now);
}

void LiveStream::set_watermark(const ReceivedWatermark& received, TimePoint now) {
  flow_.record_watermark(received, now);
  update_flow(now);
}

LiveStream::~LiveStream() {
  get_statistics().overdue_streams.add(flow_.get_state() == FlowState::overdue ? -1 : 0);
}

void LiveStream::update_flow(TimePoint now) {
  const bool was_overdue = flow_.get_state() == FlowState::overdue;
  if (flow_.update_state(now)) {
    const bool is_overdue = flow_.get_state() == FlowState::overdue;
    get_statistics().overdue_streams.add(int{is_overdue} - int{was_overdue});
    // The report is as urgent as a frame at its deadline, so its write is not coalesced.
    wake_idle_subscriptions(now - relay_frame_deadline, now);
  }
  flow_deadline_.set_time(flow_.get_next_wakeup());
}

void LiveStream::visit_prefetched_entries(uint64_t index, const auto& visit_entry) const {
  if (viewer_count_ > max_prefetching_viewer_count) {
    return;
  }
  index = std::max(index, begin_index_);
  for (const uint64_t end = std::min(index + max_prefetched_entry_count, get_end_index());
       index < end; ++index) {
    visit_entry(get_entry(index));
  }
}

void LiveStream::prefetch_pending_entries(uint64_t index) const {
  visit_prefetched_entries(index, [](const Entry& entry) { prefetch_object(entry); });
}

void LiveStream::prefetch_pending_frames(uint64_t index) const {
  visit_prefetched_entries(index, [](const Entry& entry) {
    if (const auto* frame = std::get_if<StreamFrame>(&entry)) {
      prefetch_object(*frame->frame);
    }
  });
}

void LiveStream::prefetch_pending_payloads(uint64_t index) const {
  visit_prefetched_entries(index, [](const Entry& entry) {
    if (const auto* frame = std::get_if<StreamFrame>(&entry)) {
      prefetch_buffer(frame->frame->media.payload.data(), frame->frame->media.payload.size());
    }
  });
}

void LiveStream::prefetch_entries() const {
  flow_deadline_.prefetch_time();
  if (group_of_pictures_) {
    group_of_pictures_->prefetch_end();
  }
  frame_builder_.prefetch_configuration();
  for (size_t index = 0; index < std::min(entries_.size(), examined_entry_count); ++index) {
    prefetch_object(entries_[index]);
  }
  if (!entries_.empty()) {
    // Unless the newest entry is at the end of the buffer, the next one follows it.
    prefetch_bytes(&entries_.back() + 1, sizeof(Entry));
  }
  if (!idle_.empty()) {
    prefetch_object(idle_.front());
    prefetch_object(idle_.back());
  }
}

void LiveStream::prefetch_oldest_frames() const {
  for (size_t index = 0; index < std::min(entries_.size(), examined_entry_count); ++index) {
    if (const auto* entry = std::get_if<StreamFrame>(&entries_[index])) {
      prefetch_shared_object(*entry->frame);
    }
  }
}

void LiveStream::append_entry(Entry entry, TimePoint ingest_time, TimePoint now) {
  evict_expired_entries(now);
  if (entries_.size() == max_entry_count) {
    evict_oldest_entry();
  } else if (entries_.full()) {
    entries_.set_capacity(entries_.capacity() * 2);
  }
  entries_.push_back(std::move(entry));
  wake_idle_subscriptions(ingest_time, now);
  for (RenditionSwitcher& switcher : switchers_) {
    switcher.handle_candidate_entry(ingest_time, now);
  }
}

void LiveStream::set_state(const StreamStateChanged& state, TimePoint now) {
  if (state.epoch != state_.epoch || state.state != state_.state ||
      state.stop_generation != state_.stop_generation) {
    ++state_version_;
  }
  // The core learns the ingest node together with the state, and decides again.
  if (has_speculative_request_ && !newest_position_ && !has_publisher(state_.state) &&
      has_publisher(state.state)) {
    table_.requests_.emplace_back(name_,
                                  FetchReferenceFrames{.name = name_, .is_speculative = true});
  }
  state_ = state;
  flow_.record_stream_state(state, now);
  wake_idle_subscriptions(now, now);
  update_flow(now);
}

void LiveStream::wake_idle_subscriptions(TimePoint ingest_time, TimePoint now) {
  while (!idle_.empty()) {
    Subscription& subscription = idle_.front();
    idle_.pop_front();
    subscription.schedule_write(ingest_time, now);
  }
}

void LiveStream::evict_expired_entries(TimePoint now) {
  // A gap has no time of its own, so it stays until the frame after it expires.
  size_t expired_count = 0;
  for (size_t index = 0; index < entries_.size(); ++index) {
    if (const auto* entry = std::get_if<StreamFrame>(&entries_[index])) {
      if (now - entry->frame->ingest_time <= relay_frame_deadline) {
        break;
      }
      expired_count = index + 1;
    } else if (index >= max_leading_gap_count) {
      expired_count = index + 1 - max_leading_gap_count;
    }
  }
  for (; expired_count > 0; --expired_count) {
    evict_oldest_entry();
  }
}

void LiveStream::evict_oldest_entry() {
  evicted_position_ = get_last_position(entries_.front());
  entries_.pop_front();
  ++begin_index_;
}

uint64_t LiveStream::find_entry_index(const FramePosition& position) const {
  size_t index = entries_.size();
  while (index > 0 && get_last_position(entries_[index - 1]) >= position) {
    --index;
  }
  return begin_index_ + index;
}

LiveStream& LiveStream::open_rendition(RenditionIndex rendition) {
  return table_.open_stream(name_.derive_rendition_name(rendition));
}

const LiveStream* LiveStream::find_rendition(RenditionIndex rendition) const {
  return table_.find_stream(name_.derive_rendition_name(rendition));
}

std::optional<uint64_t> LiveStream::find_start_index(TimePoint now) const {
  for (size_t index = entries_.size(); index-- > 0;) {
    const auto* entry = std::get_if<StreamFrame>(&entries_[index]);
    if (entry == nullptr || entry->frame->epoch != newest_position_->epoch ||
        now - entry->frame->ingest_time > DownlinkBudget::max_start_age) {
      break;
    }
    if (entry->frame->media.is_keyframe) {
      return begin_index_ + index;
    }
  }
  return std::nullopt;
}

void LiveStream::keep_groups() {
  keeps_groups_ = true;
  if (!group_of_pictures_) {
    group_of_pictures_.emplace();
  }
}

std::span<const FramePtr> LiveStream::request_fast_start(TimePoint now) {
  keep_groups();
  if (get_group().empty()) {
    fetch_reference_frames(/*is_urgent=*/false, now);
  }
  return get_group();
}

void LiveStream::request_recovery_group(TimePoint now) {
  if (now >= next_recovery_fetch_time_) {
    next_recovery_fetch_time_ = now + keyframe_request_interval;
    if (table_.try_charge_recovery_request(1.0 / viewer_count_, now)) {
      fetch_reference_frames(/*is_urgent=*/false, now);
    }
  }
}

void LiveStream::request_group_speculatively(TimePoint now) {
  if (!std::exchange(has_speculative_request_, true) &&
      table_.try_charge_recovery_request(1, now)) {
    table_.requests_.emplace_back(name_,
                                  FetchReferenceFrames{.name = name_, .is_speculative = true});
  }
}

std::span<const FramePtr> LiveStream::request_reference_frames(const Frame& frame, TimePoint now) {
  const auto frames = group_of_pictures_
                          ? group_of_pictures_->find_frames_through(frame.epoch, frame.sequence)
                          : std::span<const FramePtr>();
  if (frames.empty()) {
    fetch_reference_frames(/*is_urgent=*/true, now);
  }
  return frames;
}

void LiveStream::fetch_reference_frames(bool is_urgent, TimePoint now) {
  if (now >= next_fetch_time_) {
    next_fetch_time_ = now + fetch_command_interval;
    table_.requests_.emplace_back(name_, FetchReferenceFrames{name_, is_urgent});
  }
}

void LiveStream::set_group_of_pictures(std::span<const FramePtr> frames, TimePoint now) {
  // A stream that is new to this worker lacks the picture at which a fast start can end.
  if (!newest_position_) {
    size_t first = frames.size() - 1;
    while (first > 0 && frames[first]->media.track != Track::video) {
      --first;
    }
    for (const FramePtr& frame : frames.subspan(first)) {
      if (!frame->may_be_older && now - frame->ingest_time <= DownlinkBudget::max_start_age) {
        append_frame(frame, now);
      }
    }
  }
  group_of_pictures_.emplace();
  for (const FramePtr& frame : frames) {
    group_of_pictures_->append_frame(frame);
  }
  rate_meter_.record_group(frames, now);
  wake_idle_subscriptions(now - relay_frame_deadline, now);
}

FramePtr LiveStream::request_latest_keyframe(TimePoint now) {
  // The group is no source: until a later frame arrives, it outlasts the loss of the next keyframe.
  if (fetched_keyframe_ && fetched_keyframe_->epoch >= state_.epoch &&
      now < next_keyframe_fetch_time_ + fetched_keyframe_lifetime) {
    return fetched_keyframe_;
  }
  fetched_keyframe_.reset();
  if (now >= next_keyframe_fetch_time_) {
    next_keyframe_fetch_time_ = now + fetch_command_interval;
    table_.requests_.emplace_back(name_,
                                  FetchReferenceFrames{.name = name_, .is_keyframe_only = true});
  }
  return nullptr;
}

void LiveStream::set_latest_keyframe(FramePtr keyframe) {
  fetched_keyframe_ = std::move(keyframe);
}

void LiveStream::add_viewer(bool is_resuming, TimePoint now) {
  if (viewer_count_ == 0 && reported_viewer_count_ == 0) {
    flow_.start_monitoring(now);
    update_flow(now);
  }
  has_resumed_viewer_ |= is_resuming;
  ++viewer_count_;
  table_.mark_changed(*this);
}

void LiveStream::remove_viewer() {
  assert(viewer_count_ > 0);
  --viewer_count_;
  table_.mark_changed(*this);
}

void LiveStream::change_watching_count(int32_t change) {
  std::vector<ChangeWatchingCount>& changes = table_.watching_changes_;
  const uint32_t checksum = compute_name_checksum(name_);
  if (changes.empty() || changes.back().stream != name_.get_main_id() ||
      changes.back().name_checksum != checksum) {
    changes.push_back({name_.get_main_id(), checksum});
  }
  changes.back().change += change;
}

void LiveStream::request_keyframe(TimePoint now) {
  if (now >= next_keyframe_request_time_) {
    next_keyframe_request_time_ = now + keyframe_request_interval;
    table_.requests_.emplace_back(name_, RequestKeyframe{name_});
  }
}

void LiveStream::request_recovery_keyframe(TimePoint now) {
  // A larger audience costs less, so it is served first when the budget is exhausted.
  if (now >= next_keyframe_request_time_ &&
      table_.try_charge_recovery_request(1.0 / viewer_count_, now)) {
    request_keyframe(now);
  }
}

EdgeStatistics& LiveStream::get_statistics() const {
  return table_.statistics_;
}

StreamTable::StreamTable(EdgeStatistics& statistics, std::function<void(EdgeCommand)> send_command)
    : statistics_(statistics), send_command_(std::move(send_command)) {}

LiveStream& StreamTable::open_stream(const StreamName& name) {
  LiveStream* stream = find_stream(name);
  if (stream == nullptr) {
    stream = &streams_.add_value(*this, name);
    statistics_.streams.add();
    mark_changed(*stream);
  }
  return *stream;
}

void StreamTable::prefetch_streams(std::span<const CoreEvent> events) const {
  PrefetchGroup<const Frame*> frames;
  PrefetchGroup<StreamId> ids;
  for (const CoreEvent& event : events) {
    if (const auto* delivery = std::get_if<FrameDelivered>(&event)) {
      prefetch_shared_object(*frames.emplace_back(delivery->frame.get()));
    } else if (const auto* watermark = std::get_if<WatermarkReached>(&event)) {
      ids.push_back(watermark->received.stream);
    }
  }
  for (const Frame* frame : frames) {
    ids.push_back(frame->stream);
  }
  const PrefetchGroup<const LiveStream*> streams = streams_.prefetch_values(ids);
  std::ranges::for_each(streams, &LiveStream::prefetch_entries);
  std::ranges::for_each(streams, &LiveStream::prefetch_oldest_frames);
}

void StreamTable::mark_changed(LiveStream& stream) {
  if (!std::exchange(stream.is_report_pending_, true)) {
    changed_streams_.push_back(&stream);
  }
}

bool StreamTable::try_charge_recovery_request(double cost, TimePoint now) {
  const Duration refill_duration = std::chrono::ceil<Duration>(cost * recovery_request_interval);
  if (recovery_request_budget_.get_debt(now) + refill_duration >
      recovery_request_burst_count * recovery_request_interval) {
    statistics_.refused_keyframe_requests.add();
    return false;
  }
  recovery_request_budget_.consume_tokens(refill_duration, now);
  return true;
}

void StreamTable::report_changes() {
  for (LiveStream* stream : changed_streams_) {
    stream->is_report_pending_ = false;
    if (stream->viewer_count_ != stream->reported_viewer_count_) {
      stream->reported_viewer_count_ = stream->viewer_count_;
      send_command_(SetViewerCount{stream->name_, stream->viewer_count_,
                                   std::exchange(stream->has_resumed_viewer_, false)});
    }
    if (stream->viewer_count_ == 0) {
      streams_.erase_value(stream->name_);
      statistics_.streams.add(-1);
    }
  }
  changed_streams_.clear();
  for (auto& [name, command] : requests_) {
    if (find_stream(name) != nullptr) {
      send_command_(std::move(command));
    }
  }
  requests_.clear();
  std::ranges::for_each(watching_changes_, std::ref(send_command_));
  watching_changes_.clear();
}

void StreamTable::advance_time(TimePoint now) {
  flow_deadlines_.handle_due_deadlines(now, [now](LiveStream& stream) { stream.update_flow(now); });
}

TimePoint StreamTable::get_next_wakeup() const {
  return flow_deadlines_.get_next_wakeup();
}

void StreamTable::evict_expired_entries(TimePoint now) {
  streams_.visit_values([now](LiveStream& stream) { stream.evict_expired_entries(now); });
}

}  // namespace zephyr
