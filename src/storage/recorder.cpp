#include "storage/recorder.h"

#include "storage/newest_generation.h"
#include "storage/position_assigner.h"

namespace zephyr::storage {
namespace {

Result<void> check_upload(const StreamName& name, const SegmentId& id, const SharedBytes& bytes) {
  const auto segment = parse_segment(bytes, max_segment_frame_count);
  if (!segment) {
    return make_error("uploaded segment {} is invalid: {}", id.index, segment.error().message);
  }
  if (segment->header.id != id) {
    return make_error("uploaded segment has id {}; expected {} of stream {}",
                      format_segment_id(segment->header.id), format_segment_id(id),
                      name.get_text());
  }
  return {};
}

}  // namespace

Recorder::Recorder(StorageContext& context, Replicator& replicator, BroadcastWriter& broadcasts,
                   PositionAssigner& positions, Spool& spool, StorageListener& listener,
                   TimePoint now)
    : context_(context),
      replicator_(replicator),
      broadcasts_(broadcasts),
      positions_(positions),
      spool_(spool),
      listener_(listener) {
  restore_spooled_files(now);
}

void Recorder::restore_spooled_files(TimePoint now) {
  std::map<std::pair<StreamId, Epoch>, Session> sessions;
  const auto get_session = [&](const SpoolFile& file) -> const Session& {
    // No edge worker has the index `UINT16_MAX`, which the low bits of an id hold.
    const PublisherId publisher{sessions.size() << 16 | UINT16_MAX};
    const auto placement = std::make_shared<SessionPlacement>();
    placement->first_unused_index = UINT64_MAX;
    return sessions
        .try_emplace({file.key.id.stream, file.epoch},
                     Session{publisher, file.name, file.epoch, placement})
        .first->second;
  };
  JournaledSegments journaled_segments = spool_.get_journal().take_restored_segments();
  for (const SpoolFile& file : spool_.get_restored_files()) {
    // A proven file has the whole segment. A held one precedes the proof that the journal follows.
    if (!file.key.is_context && journaled_segments.contains(file.key.id)) {
      if (file.state != SpoolState::proven) {
        continue;
      }
      journaled_segments.erase(file.key.id);
      spool_.get_journal().release_segment(file.key.id);
    }
    if (file.epoch.generation == 0) {
      continue;
    }
    const Session& session = get_session(file);
    if (file.state == SpoolState::proven) {
      submissions_.submit_spooled_segment(file.key.id, std::nullopt, create_submission(session),
                                          now);
      continue;
    }
    if (!recordings_.contains(session.publisher)) {
      add_edge_recording(session, file.key.id);
      restored_sessions_.push_back({session.publisher, session.name, session.epoch});
      schedule_close(session.publisher, now);
    }
    recordings_.at(session.publisher).spooling_segmenter->restore_segment(file.key, now);
  }
  for (const auto& [id, segment] : journaled_segments) {
    if (segment.has_missing_frames()) {
      spool_.abandon_journaled_segment(segment, now);
      continue;
    }
    Session session = get_session(segment.file);
    session.epoch.start_nonce = id.start_nonce;
    schedule_encoding(session, id.index, segment.builder, now);
  }
}

bool Recorder::start_recording(PublisherId publisher, const StreamName& name, const Epoch& epoch,
                               const PublishOptions& options) {
  const RecordingMode mode =
      select_recording_mode(context_.config, context_.view.get_topology(), options);
  if (!mode.is_recorded || recordings_.contains(publisher)) {
    return mode.is_acknowledged;
  }
  context_.region_limits.merge_limit({name.get_id(), epoch.generation}, options.regions);
  const Session session{publisher, name, epoch, std::make_shared<SessionPlacement>(),
                        mode.confirms_stored_segments()};
  session.placement->awaits_broadcast = epoch.attempt > 1;
  context_.timers.schedule_timer(
      TimePoint::min(), std::bind_front(&BroadcastWriter::open_broadcast, &broadcasts_, name, epoch,
                                        session.placement));
  if (mode.has_client_segments) {
    // Clients count attempts from 1. An earlier attempt may have used any index.
    session.placement->first_unused_index = epoch.attempt > 1 ? UINT64_MAX : 0;
    recordings_[publisher] = {
        session, std::make_unique<ClientSegmenter>(
                     std::bind_front(&Recorder::schedule_encoding, this, session), discarded_count_,
                     create_incomplete_sink(session))};
    open_sessions_.insert(session.get_key());
    set_first_unstored_id(recordings_.at(publisher), session.get_segment_id(0));
  } else {
    SegmentId first_id =
        session.get_segment_id(epoch.attempt % attempts_per_nonce * indexes_per_attempt);
    first_id.start_nonce += epoch.attempt / attempts_per_nonce;
    add_edge_recording(session, first_id);
    // The publisher uploads nothing.
    first_id.index = UINT32_MAX;
    set_first_unstored_id(recordings_.at(publisher), first_id);
  }
  return mode.is_acknowledged;
}

void Recorder::add_edge_recording(const Session& session, const SegmentId& first_id) {
  Session edge_session = session;
  edge_session.epoch.start_nonce = first_id.start_nonce;
  const auto submit_proven_segment =
      [this, edge_session](uint32_t index, std::optional<size_t> frame_count, TimePoint now) {
        submissions_.submit_spooled_segment(edge_session.get_segment_id(index), frame_count,
                                            create_submission(edge_session), now);
      };
  auto segmenter = std::make_unique<SpoolingSegmenter>(
      context_.config, context_.timers, spool_, SpoolFile{{first_id}, session.name, session.epoch},
      std::bind_front(&Recorder::schedule_encoding, this, edge_session), submit_proven_segment);
  SpoolingSegmenter* const spooling_segmenter = segmenter.get();
  recordings_[session.publisher] = {session, std::move(segmenter), spooling_segmenter};
  open_sessions_.insert(session.get_key());
}

Segmenter::Sink Recorder::create_incomplete_sink(Session session) {
  session.has_incomplete_segments = true;
  const SessionFence fence{.awaits_broadcast = session.placement->awaits_broadcast};
  session.placement = std::make_shared<SessionPlacement>(fence);
  return [this, session](uint32_t index, const SegmentBuilder& segment, TimePoint now) {
    const std::optional<uint32_t> incomplete_index = find_incomplete_index(index);
    const Recording& recording = recordings_.at(session.publisher);
    if (incomplete_index && recording.stored_index != index &&
        (session.confirms_stored_segments || recording.has_ended_stream)) {
      schedule_encoding(session, *incomplete_index, segment, now);
    }
  };
}

void Recorder::record_frame(const PublishFrame& frame, TimePoint now) {
  const auto entry = recordings_.find(frame.publisher);
  if (entry == recordings_.end()) {
    return;
  }
  Recording& recording = entry->second;
  recording.segmenter->add_frame(frame, now);
  if (frame.segment && !recording.spooling_segmenter) {
    // With two regions, a publisher of release f418d12 omits the index.
    set_first_unstored_id(
        recording, frame.segment->first_unstored_index.transform(
                       [&](uint32_t index) { return recording.session.get_segment_id(index); }));
  }
}

void Recorder::set_first_unstored_id(Recording& recording, const std::optional<SegmentId>& id) {
  if (const auto previous_id = std::exchange(recording.first_unstored_id, id); previous_id != id) {
    if (id) {
      first_unstored_ids_.insert(*id);
    }
    if (previous_id) {
      erase_first_unstored_id(*previous_id);
    }
  }
}

void Recorder::hold_frame(const PublishFrame& frame, TimePoint arrival_time, TimePoint now) {
  if (const auto entry = recordings_.find(frame.publisher); entry != recordings_.end()) {
    entry->second.spooling_segmenter->hold_frame(frame, arrival_time, now);
  }
}

void Recorder::resolve_held_frames(PublisherId publisher, TimePoint end_time, TimePoint now,
                                   bool discards_rest) {
  if (const auto entry = recordings_.find(publisher); entry != recordings_.end()) {
    entry->second.spooling_segmenter->resolve_held_frames(end_time, now, discards_rest);
  }
}

void Recorder::abandon_pending_segments() {
  submissions_.stop_submitting();
  replicator_.abandon_pending_segments();
}

void Recorder::erase_first_unstored_id(const SegmentId& id) {
  first_unstored_ids_.erase(first_unstored_ids_.find(id));
}

std::optional<SegmentId> Recorder::find_first_unstored_id(StreamId stream) const {
  return find_newest_id(first_unstored_ids_, stream);
}

Result<void> Recorder::upload_segment(const UploadSegment& upload, TimePoint now) {
  const auto recording = recordings_.find(upload.publisher);
  if (recording == recordings_.end()) {
    return {};
  }
  const Session& session = recording->second.session;
  const SegmentId id = session.get_segment_id(upload.index);
  const Result<void> result = check_upload(session.name, id, upload.bytes);
  if (result) {
    submissions_.submit_segment(id, upload.bytes, create_submission(session), now);
  }
  return result;
}

Result<void> Recorder::recover_upload(const StreamName& name, const Epoch& epoch,
                                      const UploadSegment& upload) {
  const SegmentId id{name.get_id(), epoch.generation, epoch.start_nonce, upload.index};
  const Result<void> result = check_upload(name, id, upload.bytes);
  if (result) {
    spool_.write_recovered_segment(
        {{id}, name, epoch, SpoolState::recovered}, upload.bytes,
        [this, id, publisher = upload.publisher] {
          listener_.handle_segment_acknowledged({publisher, id, /*is_durable=*/false});
        });
  }
  return result;
}

void Recorder::stop_recording(PublisherId publisher, bool ends_stream, bool has_held_frames,
                              TimePoint now) {
  if (const auto recording = recordings_.find(publisher); recording != recordings_.end()) {
    recording->second.has_ended_stream = ends_stream;
    recording->second.segmenter->finish_session(now);
    const Session& session = recording->second.session;
    if (has_held_frames) {
      // The frames wait for a quorum of the cell, which may never return.
      schedule_close(publisher, now);
      return;
    }
    close_session(publisher);
    if (!recording->second.can_resume()) {
      // Follows the encoding of the last segment.
      context_.timers.schedule_timer(
          now, std::bind_front(&BroadcastWriter::seal_broadcast, &broadcasts_, session.name,
                               session.epoch.generation, session.placement));
    }
    if (const std::optional<SegmentId>& id = recording->second.first_unstored_id) {
      context_.timers.schedule_timer(now + context_.config.replacement_delay,
                                     [this, id = *id](TimePoint) { erase_first_unstored_id(id); });
    }
    recordings_.erase(recording);
  }
}

void Recorder::schedule_close(PublisherId publisher, TimePoint now) {
  context_.timers.schedule_timer(
      now + context_.config.replacement_delay, [this, publisher](TimePoint time) {
        close_session(publisher);
        if (const auto recording = recordings_.find(publisher);
            recording != recordings_.end() && !recording->second.can_resume()) {
          const Session& session = recording->second.session;
          broadcasts_.send_uncommitted_seal(session.name.get_id(), session.epoch.generation,
                                            *session.placement, time);
        }
      });
}

void Recorder::close_session(PublisherId publisher) {
  const auto recording = recordings_.find(publisher);
  if (recording != recordings_.end() && !std::exchange(recording->second.is_closed, true)) {
    open_sessions_.erase(open_sessions_.find(recording->second.session.get_key()));
  }
}

std::optional<uint64_t> Recorder::find_recording_generation(StreamId stream,
                                                            std::string_view name) const {
  std::optional<uint64_t> newest_generation;
  for (auto key = open_sessions_.lower_bound(SessionKey{stream, 0, ""});
       key != open_sessions_.end() && std::get<StreamId>(*key) == stream; ++key) {
    if (name.empty() || std::get<std::string>(*key) == name) {
      newest_generation = std::get<uint64_t>(*key);
    }
  }
  return newest_generation;
}

void Recorder::schedule_encoding(const Session& session, uint32_t index,
                                 const SegmentBuilder& segment, TimePoint now) {
  ++scheduled_encoding_count_;
  open_sessions_.insert(session.get_key());
  // Runs in the same `advance_time` as the local write, so no listing falls between the two.
  context_.timers.schedule_timer(now, [this, session, index, segment](TimePoint time) {
    --scheduled_encoding_count_;
    const SegmentId id = session.get_segment_id(index);
    submissions_.submit_segment(id, segment.encode_segment(id), create_submission(session), time);
    open_sessions_.erase(open_sessions_.find(session.get_key()));
  });
}

SubmissionQueue::Submission Recorder::create_submission(const Session& session) {
  const auto report_outcome = [this, session](uint32_t index, SegmentOutcome outcome) {
    const SegmentId reported_id = session.get_segment_id(index);
    if (session.has_incomplete_segments) {
      return;
    }
    if (outcome == SegmentOutcome::stored) {
      positions_.schedule_extent(session.name, get_extent_id(reported_id));
    }
    // The journal can have had frames before the node learned of the deletion.
    if (outcome == SegmentOutcome::deleted) {
      spool_.get_journal().release_segment(reported_id);
    }
    const auto recording = recordings_.find(session.publisher);
    if (outcome == SegmentOutcome::deleted ||
        (outcome == SegmentOutcome::acknowledged &&
         is_single_region(context_.region_limits.get_limit(reported_id)))) {
      // No upload can make the segment durable, so the publisher may release it.
      if (recording != recordings_.end() && recording->second.spooling_segmenter == nullptr) {
        recording->second.stored_index =
            std::max(recording->second.stored_index.value_or(0), index);
        listener_.handle_segment_acknowledged(
            {session.publisher, reported_id, /*is_durable=*/false});
      }
    } else if (outcome != SegmentOutcome::stored) {
      if (outcome == SegmentOutcome::acknowledged && recording != recordings_.end()) {
        recording->second.stored_index =
            std::max(recording->second.stored_index.value_or(0), index);
        listener_.handle_segment_acknowledged({session.publisher, reported_id});
      }
      listener_.handle_segment_outcome(session.name, session.epoch, index, outcome);
    } else if (session.confirms_stored_segments && recording != recordings_.end()) {
      recording->second.stored_index = std::max(recording->second.stored_index.value_or(0), index);
      listener_.handle_segment_acknowledged({session.publisher, reported_id, /*is_durable=*/false});
    }
  };
  return {session.name, session.epoch, session.placement, report_outcome};
}

void Recorder::collect_metrics(MetricsSink& sink) const {
  sink.add_gauge("storage_recordings", "Publishers that this node records.", recordings_.size());
  sink.add_counter("storage_discarded_segments_total",
                   "Client-chosen segments that were incomplete or too large.", discarded_count_);
}

}  // namespace zephyr::storage
