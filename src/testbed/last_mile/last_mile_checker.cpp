#include "testbed/last_mile/last_mile_checker.h"

#include <algorithm>
#include <set>

#include "testbed/checker/stream_evidence.h"
#include "testbed/element_sums.h"

namespace zephyr {
namespace {

/// Identifies a captured frame in every session that carried it.
using FrameKey = std::pair<Duration, Track>;

FrameKey get_frame_key(const SentFrame& frame) {
  return {frame.get_send_time(), frame.get_track()};
}

struct StreamSource {
  const CaptureHistory* capture = nullptr;
  std::map<Epoch, const SessionHistory*> sessions;
};

/// What one subscription received.
struct Reception {
  /// Of the intact frames.
  std::map<FrameKey, Duration> latencies;
  /// The frames that the viewer decodes but does not present.
  std::set<FrameKey> decode_only_frames;
  /// The presented frames that the library has marked as undecodable.
  std::set<FrameKey> undecodable_frames;
  uint64_t media_bytes = 0;
  uint64_t session_count = 0;
  std::array<uint64_t, max_rendition_count> rendition_frame_counts{};
};

Reception read_reception(const ViewerHistory& viewer, const StreamSource& source,
                         const PublisherGroup& group) {
  std::vector<ViewerEvent> events;
  viewer.log.decode_events(events);
  Reception reception;
  for (const ViewerEvent& event : events) {
    reception.session_count += event.type == ViewerEvent::Type::edge ? 1 : 0;
    const bool is_presented = event.type == ViewerEvent::Type::frame;
    const auto session = source.sessions.find(event.epoch);
    if ((!is_presented && event.type != ViewerEvent::Type::decode_only_frame) || !event.is_intact ||
        session == source.sessions.end() || event.first.value >= session->second->frames.size()) {
      continue;
    }
    const SentFrame& frame = session->second->frames[event.first.value];
    reception.media_bytes += compute_payload_bytes(group, frame, event.rendition);
    reception.rendition_frame_counts[event.rendition] += frame.kind == FrameKind::audio ? 0 : 1;
    if (is_presented) {
      reception.latencies.emplace(get_frame_key(frame), event.time - frame.get_send_time());
      if (event.is_decodable == false) {
        reception.undecodable_frames.insert(get_frame_key(frame));
      }
    } else {
      reception.decode_only_frames.insert(get_frame_key(frame));
    }
  }
  return reception;
}

/// Fills the frame counts and the latency.
LastMileFigures count_frames(const ViewerHistory& viewer, const Reception& reception,
                             const std::vector<SentFrame>& frames, Duration keyframe_interval) {
  LastMileFigures figures;
  std::array<bool, 2> has_started{};
  bool has_picture = false;
  for (const SentFrame& frame : frames) {
    const Duration time = frame.get_send_time();
    const size_t track = std::to_underlying(frame.get_track());
    const auto latency = reception.latencies.find(get_frame_key(frame));
    const bool is_delivered = latency != reception.latencies.end();
    const bool is_on_time = is_delivered && latency->second <= frame_deadline;
    has_started[track] |=
        is_delivered || time >= std::max(viewer.subscribe_time, frames.front().get_send_time()) +
                                    keyframe_interval + join_allowance;
    if (frame.kind != FrameKind::audio && !frame.is_disposable) {
      has_picture = (is_on_time || reception.decode_only_frames.contains(get_frame_key(frame))) &&
                    (has_picture || frame.is_keyframe());
    }
    if (!has_started[track] || time + frame_deadline > viewer.leave_time) {
      continue;
    }
    // A catch-up has repeated such a frame after its time.
    const bool is_repeated = reception.undecodable_frames.contains(get_frame_key(frame)) &&
                             reception.decode_only_frames.contains(get_frame_key(frame));
    const TrackCounts counts{
        1, is_on_time,
        is_on_time && ((has_picture && !is_repeated) || frame.kind == FrameKind::audio),
        is_delivered && !is_on_time};
    figures.tracks[track] += counts;
    figures.tracks_by_second[track].resize(time / 1s + 1);
    figures.tracks_by_second[track].back() += counts;
    if (is_delivered && time >= viewer.subscribe_time) {
      figures.latency.add_sample(latency->second);
    }
  }
  return figures;
}

}  // namespace

TrackCounts& TrackCounts::operator+=(const TrackCounts& other) {
  expected += other.expected;
  on_time += other.on_time;
  decodable += other.decodable;
  late += other.late;
  return *this;
}

LastMileFigures& LastMileFigures::operator+=(const LastMileFigures& other) {
  client_count += other.client_count;
  session_count += other.session_count;
  for (size_t track = 0; track < tracks.size(); ++track) {
    tracks[track] += other.tracks[track];
    add_elements(tracks_by_second[track], other.tracks_by_second[track]);
  }
  for (size_t index = 0; index < rendition_frame_counts.size(); ++index) {
    rendition_frame_counts[index] += other.rendition_frame_counts[index];
  }
  latency.merge_histogram(other.latency);
  media_bytes += other.media_bytes;
  counters += other.counters;
  return *this;
}

LastMileFindings check_last_mile(const Scenario& scenario, const History& history) {
  LastMileFindings findings;
  std::map<std::pair<ClientRole, uint32_t>, LastMileFigures*> figures_by_client;
  for (const LastMileHistory& link : history.last_miles) {
    if (link.profile_index >= scenario.profiles.size() ||
        std::to_underlying(link.site) >= scenario.sites.size()) {
      throw_error("the history names profile {} at site {}, which the scenario lacks",
                  link.profile_index, std::to_underlying(link.site));
    }
    LastMileFigures& figures = findings[{link.role, link.profile_index, link.site}];
    ++figures.client_count;
    figures.counters += link.counters;
    figures_by_client[{link.role, link.client_id}] = &figures;
  }
  const auto find_figures = [&](ClientRole role, uint32_t client_id) {
    const auto entry = figures_by_client.find({role, client_id});
    return entry == figures_by_client.end() ? nullptr : entry->second;
  };

  std::map<StreamIndex, StreamSource> sources;
  for (const CaptureHistory& capture : history.captures) {
    sources[capture.stream].capture = &capture;
  }
  for (const SessionHistory& session : history.sessions) {
    const auto source = sources.find(session.stream);
    if (source == sources.end() || !session.accept_time) {
      continue;
    }
    source->second.sessions[session.epoch] = &session;
    if (LastMileFigures* figures = find_figures(ClientRole::publisher, session.stream)) {
      ++figures->session_count;
      for (const SentFrame& frame : session.frames) {
        figures->media_bytes += frame.payload_bytes;
      }
    }
  }

  for (const ViewerHistory& viewer : history.viewers) {
    LastMileFigures* viewer_figures = find_figures(ClientRole::viewer, viewer.viewer_id);
    LastMileFigures* publisher_figures = find_figures(ClientRole::publisher, viewer.stream);
    const auto source = sources.find(viewer.stream);
    if ((viewer_figures == nullptr && publisher_figures == nullptr) || source == sources.end()) {
      continue;
    }
    const Reception reception =
        read_reception(viewer, source->second, scenario.get_stream_group(viewer.stream));
    LastMileFigures figures =
        count_frames(viewer, reception, source->second.capture->frames,
                     scenario.get_stream_group(viewer.stream).keyframe_interval);
    if (publisher_figures != nullptr) {
      *publisher_figures += figures;
    }
    if (viewer_figures != nullptr) {
      figures.media_bytes = reception.media_bytes;
      figures.rendition_frame_counts = reception.rendition_frame_counts;
      figures.session_count = reception.session_count;
      *viewer_figures += figures;
    }
  }
  return findings;
}

}  // namespace zephyr
