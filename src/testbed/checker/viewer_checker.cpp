#include "testbed/checker/viewer_checker.h"

#include <fmt/core.h>

#include <algorithm>

#include "testbed/checker/decoder_model.h"
#include "testbed/checker/viewer_reports.h"
#include "testbed/checker/wait_checker.h"

namespace zephyr {
namespace {

/// What one viewer got of one frame.
struct FrameOutcome {
  enum class Status : uint8_t { absent, reported, unusable, on_time };

  Status status = Status::absent;
  GapReason gap_reason = GapReason::expired;
  /// When it was presented, decode-only frames had just completed its references.
  bool follows_decode_only_frames = false;
  /// The library has marked this picture as undecodable, so no application shows it.
  bool is_marked_undecodable = false;
  /// Of the frame or its report.
  Duration receive_time{};
};

/// Whether a viewer can decode the next frame if it arrives.
struct DecoderState {
  /// By the rule of `decodable_ratio`: only a scheduled keyframe ends the effect of a loss.
  bool is_decodable = false;
  /// As in a real decoder: any keyframe does.
  bool has_picture = false;
  bool has_unrepaired_loss = false;

  void add_frame(const SentFrame& frame, bool is_on_time, bool is_expected) {
    const FrameKind kind = frame.kind;
    if (kind == FrameKind::audio || frame.is_disposable) {
      return;
    }
    has_unrepaired_loss &= kind != FrameKind::scheduled_keyframe;
    has_unrepaired_loss |= is_expected && !is_on_time;
    has_picture = is_on_time && (has_picture || kind != FrameKind::delta);
    is_decodable = has_picture && !has_unrepaired_loss;
  }
};

class ViewerChecker {
 public:
  ViewerChecker(const Scenario& scenario, const FaultTimeline& timeline,
                const StreamEvidence& stream, Findings& findings)
      : scenario_(scenario), timeline_(timeline), stream_(stream), findings_(findings) {
    for (const AcceptedSession& session : stream.accepted_sessions) {
      outcomes_.emplace_back(session.history->frames.size());
      receiving_sites_.emplace_back(session.history->frames.size());
    }
  }

  FrameCounts check_viewer(const ViewerHistory& viewer) {
    viewer_ = &viewer;
    viewer.log.decode_events(events_);
    const ViewerExceptions exceptions(scenario_, timeline_, stream_, viewer, events_);
    arrivals_.frames.clear();
    arrivals_.decodable_times.clear();
    arrivals_.picture_times.clear();
    arrivals_.has_freeze = false;
    last_picture_send_time_.reset();
    arrivals_.latest_start = std::max(viewer.subscribe_time, stream_.live_time) +
                             stream_.group->keyframe_interval + join_allowance;
    expected_begin_ = arrivals_.latest_start;
    read_events(exceptions);
    const ViewerReports reports(stream_, events_);

    FrameCounts counts;
    for (size_t session = 0; session < outcomes_.size(); ++session) {
      counts += count_frames(session, exceptions, reports);
    }
    check_waits(stream_, viewer, exceptions, arrivals_, findings_);
    return counts;
  }

  /// Charges each delivered frame once to each link of the initial minimum-delay tree.
  void count_media_bytes() {
    for (size_t session = 0; session < outcomes_.size(); ++session) {
      const SessionHistory& history = *stream_.accepted_sessions[session].history;
      std::map<SiteSet, uint64_t> bytes_by_sites;
      for (size_t sequence = 0; sequence < history.frames.size(); ++sequence) {
        bytes_by_sites[receiving_sites_[session][sequence]] +=
            history.frames[sequence].payload_bytes;
      }
      const PathTree& tree = timeline_.get_phases().front().get_paths(history.edge.site);
      for (const auto& [sites, bytes] : bytes_by_sites) {
        SiteSet reached_sites;
        for (const SiteId site : sites) {
          findings_.required_bytes.add_delivery(scenario_, tree, site, bytes, reached_sites);
        }
      }
    }
  }

 private:
  void report_violation(Promise promise, Duration time, std::string detail) {
    findings_.add_violation(promise, {time, stream_.index, viewer_->viewer_id, std::move(detail)});
  }

  void report_frame(Promise promise, const ViewerEvent& event, std::string_view problem) {
    report_violation(promise, event.time,
                     fmt::format("frame {} of session {} {}", event.first.value,
                                 format_epoch(event.epoch), problem));
  }

  /// Fills `outcomes_` and `arrivals_.frames`.
  void read_events(const ViewerExceptions& exceptions) {
    for (std::vector<FrameOutcome>& outcomes : outcomes_) {
      std::ranges::fill(outcomes, FrameOutcome{});
    }
    keyframe_rendition_.reset();
    const ViewerEvent* newest_frame = nullptr;
    decoder_ = {};
    const ViewerEvent* last_decode_only_frame = nullptr;
    SiteId edge_site = viewer_->site;
    for (const ViewerEvent& event : events_) {
      if (event.type == ViewerEvent::Type::edge) {
        edge_site = event.edge.site;
        continue;
      }
      if (event.type == ViewerEvent::Type::flow_state ||
          event.type == ViewerEvent::Type::unknown_gap) {
        continue;
      }
      const std::optional<size_t> session = stream_.find_session(event.epoch);
      if (event.type == ViewerEvent::Type::gap) {
        mark_gap(event, session ? outcomes_[*session] : std::span<FrameOutcome>());
      } else if (!session) {
        report_frame(Promise::single_publisher, event, "belongs to no accepted session");
      } else if (event.first.value >= outcomes_[*session].size()) {
        report_frame(Promise::order, event, "was never sent");
      } else if (last_decode_only_frame != nullptr && event.epoch < last_decode_only_frame->epoch) {
        report_frame(Promise::order, event, "follows a decode-only frame of a newer session");
      } else if (event.type == ViewerEvent::Type::decode_only_frame) {
        if (newest_frame != nullptr && newest_frame->epoch > event.epoch) {
          report_frame(Promise::order, event,
                       "is decode-only, and follows a presented frame of a newer session");
        } else if (decoder_.has_presented(*stream_.accepted_sessions[*session].history,
                                          event.first)) {
          report_frame(Promise::order, event,
                       "is decode-only, and follows presented video of its session");
        }
        mark_decode_only_frame(event, *session);
        last_decode_only_frame = &event;
      } else {
        if (newest_frame == nullptr || std::tie(event.epoch, event.first) >
                                           std::tie(newest_frame->epoch, newest_frame->first)) {
          newest_frame = &event;
        } else {
          report_frame(Promise::order, event,
                       fmt::format("arrived after frame {} of session {}",
                                   newest_frame->first.value, format_epoch(newest_frame->epoch)));
        }
        decode_presented_frame(event, *session);
        mark_frame(event, *session, exceptions);
        receiving_sites_[*session][event.first.value].insert(edge_site);
      }
    }
  }

  void check_rendition(const ViewerEvent& event, const SentFrame& sent) {
    if (sent.is_keyframe()) {
      keyframe_rendition_ = event.rendition;
    } else if (sent.kind == FrameKind::delta &&
               event.rendition != keyframe_rendition_.value_or(event.rendition)) {
      report_frame(Promise::order, event, "belongs to another rendition than the last keyframe");
    }
  }

  void mark_gap(const ViewerEvent& gap, std::span<FrameOutcome> outcomes) {
    if (gap.last.value >= outcomes.size()) {
      report_violation(
          Promise::order, gap.time,
          fmt::format("a gap names frames {} to {} of session {}, which sent only {} frames",
                      gap.first.value, gap.last.value, format_epoch(gap.epoch), outcomes.size()));
    }
    for (size_t index = gap.first.value; index <= gap.last.value && index < outcomes.size();
         ++index) {
      if (outcomes[index].status == FrameOutcome::Status::absent) {
        outcomes[index].status = FrameOutcome::Status::reported;
        outcomes[index].gap_reason = gap.gap_reason;
        outcomes[index].receive_time = gap.time;
      }
    }
  }

  void mark_decode_only_frame(const ViewerEvent& event, size_t session_index) {
    const AcceptedSession& session = stream_.accepted_sessions[session_index];
    const SentFrame& sent = session.history->frames[event.first.value];
    if (!event.is_intact || sent.get_send_time() > session.fence_time) {
      report_frame(Promise::order, event, "is decode-only, and is corrupt or fenced");
    }
    if (!decoder_.can_decode(*session.history, event.first)) {
      report_frame(Promise::order, event, "is decode-only, and does not follow its predecessor");
    }
    check_rendition(event, sent);
    findings_.delivered_bytes += compute_payload_bytes(*stream_.group, sent, event.rendition);
    decoder_.add_frame(*session.history, event.first, /*is_decode_only=*/true);
  }

  /// An application gives its decoder no frame that the library marks as undecodable.
  void decode_presented_frame(const ViewerEvent& event, size_t session_index) {
    const SessionHistory& session = *stream_.accepted_sessions[session_index].history;
    const SentFrame& sent = session.frames[event.first.value];
    if (sent.get_track() != Track::video) {
      return;
    }
    FrameOutcome& outcome = outcomes_[session_index][event.first.value];
    if (event.is_decodable == false) {
      outcome.is_marked_undecodable = true;
      return;
    }
    const bool can_decode = decoder_.can_decode(session, event.first);
    if (event.is_decodable == true && !can_decode) {
      report_frame(Promise::order, event, "is marked as decodable, and lacks a reference");
    }
    outcome.follows_decode_only_frames =
        can_decode && decoder_.is_catching_up() && !sent.is_keyframe();
    decoder_.add_frame(session, event.first, /*is_decode_only=*/false);
  }

  void mark_frame(const ViewerEvent& event, size_t session_index,
                  const ViewerExceptions& exceptions) {
    const AcceptedSession& session = stream_.accepted_sessions[session_index];
    const SentFrame& sent = session.history->frames[event.first.value];
    const Duration latency = event.time - sent.get_send_time();
    findings_.latency.add_sample(latency);
    check_rendition(event, sent);
    findings_.delivered_bytes += compute_payload_bytes(*stream_.group, sent, event.rendition);
    if (arrivals_.frames.empty()) {
      expected_begin_ = std::min(expected_begin_, sent.get_send_time());
    }
    arrivals_.frames.push_back({event.time, session.history->connect_time});

    if (sent.get_send_time() > session.fence_time) {
      report_frame(Promise::single_publisher, event,
                   fmt::format("was sent {:.1f} ms after a higher epoch had been accepted",
                               to_milliseconds(sent.get_send_time() - session.fence_time)));
    }
    if (!event.is_intact) {
      report_frame(Promise::order, event, "differs from the frame that was sent");
    }
    if (latency > frame_deadline &&
        !exceptions.overlaps_host_stall({sent.get_send_time(), event.time})) {
      ++findings_.late_frame_count;
      report_frame(
          Promise::deadline, event,
          fmt::format("was delivered {:.1f} ms after it was sent", to_milliseconds(latency)));
    }
    FrameOutcome& outcome = outcomes_[session_index][event.first.value];
    if (outcome.status == FrameOutcome::Status::reported) {
      report_frame(Promise::order, event, "was delivered after it had been reported as a gap");
    }
    if (outcome.status != FrameOutcome::Status::on_time) {
      const bool is_on_time = event.is_intact && latency <= frame_deadline;
      outcome.status = is_on_time ? FrameOutcome::Status::on_time : FrameOutcome::Status::unusable;
      outcome.receive_time = event.time;
    }
  }

  /// Judges each frame of a session that the viewer expects, and fills the rest of `arrivals_`.
  FrameCounts count_frames(size_t session_index, const ViewerExceptions& exceptions,
                           const ViewerReports& reports) {
    const AcceptedSession& session = stream_.accepted_sessions[session_index];
    const std::vector<SentFrame>& frames = session.history->frames;
    const std::vector<TimeRange> excused_ranges = exceptions.list_excused_send_times(session);
    auto excused_range = excused_ranges.begin();
    FrameCounts counts;
    DecoderState decoder;
    PairLatency& pair_latency =
        findings_.latency_by_pair[{session.history->edge.site, viewer_->site}];
    // Frames that were sent before the first one arrived come from caches, and belong to the join.
    const Duration join_end =
        std::min(arrivals_.latest_start,
                 arrivals_.frames.empty() ? Duration::max() : arrivals_.frames.front().time);
    std::vector<size_t> unreported_sequences;
    // Why the next picture does not directly follow the last one.
    std::optional cause = Interruption::Cause::new_session;
    for (size_t sequence =
             std::ranges::lower_bound(frames, expected_begin_, {}, &SentFrame::get_send_time) -
             frames.begin();
         sequence < frames.size(); ++sequence) {
      const Duration send_time = frames[sequence].get_send_time();
      if (send_time > viewer_->leave_time) {
        break;
      }
      while (excused_range->end <= send_time) {
        ++excused_range;
      }
      const bool is_due = send_time + frame_deadline <= viewer_->leave_time;
      const bool is_expected = is_due && send_time < excused_range->begin;
      FrameOutcome& outcome = outcomes_[session_index][sequence];
      if (outcome.status == FrameOutcome::Status::absent) {
        apply_report(reports.find_covering_report(session_index, {sequence}), outcome);
      }
      // A fault excuses the loss of a frame, but not the lack of a report to a viewer that has
      // started.
      const bool needs_report =
          is_expected || (!arrivals_.frames.empty() && arrivals_.frames.front().time <= send_time &&
                          !exceptions.is_report_excused(session, send_time));
      if (needs_report && is_unreported(outcome, send_time, is_expected, reports)) {
        unreported_sequences.push_back(sequence);
      }
      const bool is_on_time = outcome.status == FrameOutcome::Status::on_time;
      if (outcome.follows_decode_only_frames) {
        decoder.has_picture = true;
        decoder.has_unrepaired_loss |=
            outcomes_[session_index][sequence - 1].status == FrameOutcome::Status::reported;
        decoder.is_decodable = !decoder.has_unrepaired_loss;
      }
      decoder.add_frame(frames[sequence], is_on_time, is_expected);
      const bool is_video = frames[sequence].get_track() == Track::video;
      const bool is_usable = is_on_time && !outcome.is_marked_undecodable;
      if (is_video && is_usable && decoder.is_decodable) {
        arrivals_.decodable_times.push_back(outcome.receive_time);
      }
      if (is_video && is_usable && decoder.has_picture) {
        record_picture(outcome.receive_time, std::exchange(cause, std::nullopt), exceptions);
        last_picture_send_time_ = send_time;
      } else if (is_video) {
        cause = cause.value_or(Interruption::Cause::loss);
        arrivals_.has_freeze |= is_expected && last_picture_send_time_ &&
                                send_time - *last_picture_send_time_ >= max_picture_interval;
      }
      if (!is_expected) {
        findings_.excused_frame_count += is_due ? 1 : 0;
        continue;
      }
      const bool is_shed = outcome.status == FrameOutcome::Status::reported &&
                           outcome.gap_reason == GapReason::overload;
      const FrameCounts frame_counts{1, is_on_time,
                                     is_usable && (!is_video || decoder.is_decodable), is_shed,
                                     is_usable && (!is_video || decoder.has_picture)};
      counts += frame_counts;
      if (send_time >= join_end) {
        pair_latency.add_frames(
            is_on_time ? outcome.receive_time - send_time : PairLatency::missed_latency,
            frames[sequence].is_keyframe());
      }
      const size_t step = send_time / Findings::timeline_step;
      findings_.frames_by_time.resize(std::max(findings_.frames_by_time.size(), step + 1));
      findings_.frames_by_time[step] += frame_counts;
      if (outcome.status == FrameOutcome::Status::reported) {
        ++findings_.gap_frame_counts.at(std::to_underlying(outcome.gap_reason));
      }
    }
    report_unreported_frames(*session.history, unreported_sequences);
    return counts;
  }

  void record_picture(Duration time, std::optional<Interruption::Cause> cause,
                      const ViewerExceptions& exceptions) {
    if (!arrivals_.picture_times.empty()) {
      const TimeRange wait{arrivals_.picture_times.back(), time};
      if (exceptions.get_viewer_edge(wait.begin) != exceptions.get_viewer_edge(wait.end)) {
        cause = Interruption::Cause::viewer_failover;
      }
      if (cause) {
        findings_.interruptions.push_back({viewer_, wait, *cause});
      }
    }
    arrivals_.picture_times.push_back(time);
  }

  static void apply_report(const ViewerEvent* report, FrameOutcome& outcome) {
    if (report != nullptr) {
      outcome.status = FrameOutcome::Status::reported;
      outcome.gap_reason = report->gap_reason;
      outcome.receive_time = report->time;
    }
  }

  /// True if a lost frame had neither a gap nor the overdue state by `max_report_delay`, or if it
  /// `is_expected` and no report covers it in the end.
  [[nodiscard]] bool is_unreported(const FrameOutcome& outcome, Duration send_time,
                                   bool is_expected, const ViewerReports& reports) const {
    const bool is_absent = outcome.status == FrameOutcome::Status::absent;
    const Duration report_time = send_time + max_report_delay;
    const bool is_report_late =
        outcome.status == FrameOutcome::Status::reported && outcome.receive_time > report_time;
    return (is_absent || is_report_late) && send_time + viewer_drain_time <= viewer_->leave_time &&
           ((is_absent && is_expected) || !reports.was_overdue({send_time, report_time}));
  }

  /// Adds one violation for each run of consecutive `sequences`.
  void report_unreported_frames(const SessionHistory& session,
                                const std::vector<size_t>& sequences) {
    findings_.unreported_frame_count += sequences.size();
    for (size_t first = 0, last = 0; first < sequences.size(); first = ++last) {
      while (last + 1 < sequences.size() && sequences[last + 1] == sequences[last] + 1) {
        ++last;
      }
      report_violation(
          Promise::deadline, session.frames[sequences[first]].get_send_time(),
          fmt::format("frames {} to {} of session {} were neither delivered nor reported in time",
                      sequences[first], sequences[last], format_epoch(session.epoch)));
    }
  }

  const Scenario& scenario_;
  const FaultTimeline& timeline_;
  const StreamEvidence& stream_;
  Findings& findings_;
  /// By accepted session and sequence, over all viewers.
  std::vector<std::vector<SiteSet>> receiving_sites_;

  // The current viewer; the buffers are reused.
  const ViewerHistory* viewer_ = nullptr;
  std::vector<ViewerEvent> events_;
  std::vector<std::vector<FrameOutcome>> outcomes_;
  ViewerArrivals arrivals_;
  DecoderModel decoder_;
  std::optional<RenditionIndex> keyframe_rendition_;
  std::optional<Duration> last_picture_send_time_;
  /// The send time of the first expected frame.
  Duration expected_begin_{};
};

}  // namespace

void check_viewers(const Scenario& scenario, const FaultTimeline& timeline,
                   const StreamEvidence& stream, Findings& findings) {
  if (stream.viewers.empty()) {
    return;
  }
  ViewerChecker checker(scenario, timeline, stream, findings);
  FrameCounts stream_counts;
  for (const ViewerHistory* viewer : stream.viewers) {
    const FrameCounts counts = checker.check_viewer(*viewer);
    stream_counts += counts;
    findings.frames_by_site[viewer->site] += counts;
  }
  checker.count_media_bytes();
  findings.frames += stream_counts;
  findings.frames_by_group[stream.group->name] += stream_counts;
  if (stream_counts.expected >= min_judged_stream_frames) {
    check_on_time_ratio(stream_counts, "of the stream", {scenario.duration, stream.index},
                        findings);
  }
}

void check_on_time_ratio(const FrameCounts& frames, std::string_view scope, Violation violation,
                         Findings& findings) {
  if (frames.get_on_time_ratio() < min_on_time_ratio) {
    violation.detail =
        fmt::format("{} of {} expected frames {} were on time, a ratio of {:.5f}", frames.on_time,
                    frames.expected, scope, frames.get_on_time_ratio());
    findings.add_violation(Promise::deadline, std::move(violation));
  }
}

}  // namespace zephyr
