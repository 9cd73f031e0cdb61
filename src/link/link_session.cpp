#include "link/link_session.h"

#include <boost/endian/conversion.hpp>

#include "base/overload_thresholds.h"
#include "base/unit_interval.h"

namespace zephyr {
namespace {

/// An idle link with more loss than this reports faster, to notice soon when the loss ends.
constexpr double elevated_loss_ratio = 0.015;
constexpr Duration elevated_loss_report_interval = 10ms;
/// Keeps a change of the clock offset from repeating an aligned report.
constexpr Duration alignment_tolerance = 5ms;
/// Added to the retransmission timeout for the neighbor's scheduling delay.
constexpr Duration timeout_margin = 4ms;
/// Added to the suspect timeout on a link with frequent long bursts, where replays for false
/// suspicions would lose more frames than the bursts.
constexpr Duration burst_margin = 70ms;
/// A timer that is later than this plus the scheduling margin means that the process was paused.
constexpr Duration local_pause_threshold = 10ms;
/// A late event loop sends the probes that it has missed, up to this many in one iteration.
constexpr int64_t max_probes_per_iteration = 8;
/// With a longer queue on the link or in the channel, loss and lateness are due to overload.
constexpr Duration max_queue_delay = 40ms;
/// Hold time of the overload state, since the queues of a saturated host are intermittent.
constexpr Duration overload_hold_time = 2s;
/// Below this rate most prompt reports would acknowledge only one or two datagrams.
constexpr double thin_channel_bps = 6e6;
/// A media packet with less slack than this beyond one round trip needs prompt feedback.
constexpr Duration urgent_slack = 100ms;
constexpr Duration urgency_duration = 1s;
/// After this time without data, a channel's reports share a wake-up with those of the others.
constexpr Duration report_realignment_delay = 500ms;

double compute_train_phase(const ChannelIdentity& identity) {
  return to_unit_interval(uint64_t{pack_node_id(identity.local_node)} << 32 |
                          uint64_t{pack_node_id(identity.neighbor)} << 8 | identity.lane);
}

/// Of the report at the end of `plaintext`; 0 without one.
size_t get_report_size(DatagramType type, ByteSpan plaintext) {
  if (type == DatagramType::report) {
    return plaintext.size();
  }
  return type == DatagramType::data ? plaintext[embedded_report_size_offset] : 0;
}

Duration get_report_interval(const ChannelConfig& config, ProbeMode mode) {
  if (mode == ProbeMode::standby) {
    return config.standby_report_interval;
  }
  return mode == ProbeMode::dormant ? config.dormant_report_interval : config.idle_report_interval;
}

}  // namespace

LinkSession::LinkSession(const ChannelConfig& config, const ChannelIdentity& identity,
                         DatagramSink& sink, PacketQueue& queue, ChannelCounters& counters,
                         const SessionParameters& parameters, TimePoint now)
    : config_(config),
      counters_(counters),
      accepts_embedded_reports_(parameters.neighbor_version >= ProtocolVersion::release_0_5),
      receive_keys_(parameters.receive_key, config.key_lifetime_bits),
      delay_(config.max_clock_drift_ppm, parameters.first_sample, parameters.known_base_delay,
             parameters.known_asymmetry, now),
      queue_sample_{.delay = delay_.get_queue_delay(parameters.first_sample),
                    .send_time = now - delay_.get_round_trip_time(),
                    .delayed_send_time = now - delay_.get_round_trip_time()},
      capacity_probe_(compute_train_phase(identity), now),
      sender_({config, identity, sink, queue, counters, delay_},
              {parameters.send_key, config.key_lifetime_bits}, now),
      failure_detector_(config, now),
      report_writer_(config),
      decoder_(counters),
      assembler_(counters),
      last_report_time_(now - config.idle_report_interval),
      sample_arrival_time_(now),
      timer_time_(now) {}

bool LinkSession::receive_datagram(const DatagramHeader& header, ByteSpan datagram,
                                   TimePoint arrival_time, TimePoint now,
                                   std::vector<ReceivedPacket>& packets) {
  if (datagram.size() <= datagram_header_bytes + aead_tag_bytes ||
      datagram.size() > max_datagram_bytes) {
    return false;
  }
  const uint64_t sequence =
      expand_truncated_value(header.truncated_sequence, 32, report_writer_.get_end_sequence());
  alignas(64) std::array<uint8_t, max_plaintext_bytes> buffer;
  const MutableByteSpan plaintext(buffer.data(),
                                  datagram.size() - datagram_header_bytes - aead_tag_bytes);
  if (!receive_keys_.get_cipher(sequence).open_datagram(sequence, datagram, datagram_header_bytes,
                                                        plaintext)) {
    return false;
  }
  has_incoming_loss_ |= sequence > report_writer_.get_end_sequence();
  const bool has_symbol = header.type != DatagramType::report;
  if (has_symbol && plaintext.size() < block_header_bytes) {
    return false;
  }
  const size_t report_size = get_report_size(header.type, plaintext);
  std::optional<Report> report;
  if (report_size > 0) {
    if (has_symbol && report_size > plaintext.size() - block_header_bytes) {
      return false;
    }
    report = parse_report(plaintext.last(report_size));
    if (!report || report->end_sequence > sender_.get_history().get_next_sequence()) {
      return false;
    }
  }
  FeedbackRequest request = FeedbackRequest::none;
  if (report && report->flags.requests_report) {
    request = FeedbackRequest::prompt;
  } else if (has_symbol) {
    request = select_data_feedback(report ? report->flags : received_flags_, arrival_time);
  }
  if (!report_writer_.record_datagram(sequence, request, arrival_time)) {
    return false;
  }
  bool is_valid = true;
  if (has_symbol) {
    data_arrival_time_ = arrival_time;
    is_valid = handle_symbol(header.type, plaintext.first(plaintext.size() - report_size),
                             arrival_time, packets);
  }
  if (report) {
    handle_report(*report, arrival_time, now);
  }
  return is_valid;
}

FeedbackRequest LinkSession::select_data_feedback(const ReportFlags& flags,
                                                  TimePoint arrival_time) const {
  if (!flags.allows_delayed_feedback) {
    return FeedbackRequest::prompt;
  }
  return accepts_embedded_reports_ &&
                 sender_.get_last_data_time() > arrival_time - config_.idle_report_interval
             ? FeedbackRequest::embedded
             : FeedbackRequest::delayed;
}

void LinkSession::handle_report(const Report& report, TimePoint arrival_time, TimePoint now) {
  timer_time_ = std::min(timer_time_, now);
  received_flags_ = report.flags;
  const HistoryUpdate update = sender_.get_history().handle_report(report);
  if (update.is_progress) {
    const uint64_t first_sequence = std::exchange(acknowledged_end_, report.end_sequence);
    const Duration progress_age = has_incoming_loss_ ? report.feedback_delay : 0us;
    const bool follows_loss = std::exchange(has_incoming_loss_, false) ||
                              first_sequence < report.get_first_sequence() ||
                              !report.is_received(first_sequence);
    failure_detector_.record_progress(arrival_time, follows_loss, progress_age, now);
    update_neighbor_backlog(report, arrival_time);
  }
  if (const auto& sample = update.sample) {
    const DelaySample delays{sample->arrival_time - sample->send_time,
                             arrival_time - report.send_time};
    delay_.add_sample(delays, now);
    sample_arrival_time_ = arrival_time;
    queue_sample_ = {.delay = delay_.get_queue_delay(delays),
                     .send_time = sample->send_time,
                     .delayed_send_time = arrival_time - delays.get_round_trip_time()};
    delivery_.add_sample(*sample, get_scheduling_margin(), now);
    capacity_probe_.add_sample(*sample, report.end_sequence, delivery_.get_queue_delay());
  } else {
    delay_.add_incoming_sample(arrival_time - report.send_time,
                               arrival_time - sample_arrival_time_);
  }
}

void LinkSession::update_neighbor_backlog(const Report& report, TimePoint arrival_time) {
  // Datagrams sent before this time had arrived when the report left.
  const TimePoint reported_time = arrival_time - delay_.get_round_trip_time();
  const TimePoint unread_time =
      std::min(sender_.get_history().get_oldest_unanswered_time(), reported_time);
  const Duration sample = std::clamp(report.feedback_delay, 0us,
                                     std::min(reported_time - unread_time, relay_frame_deadline));
  // A loss or a pause affects one sample.
  const Duration backlog = std::min(sample, std::exchange(last_backlog_sample_, sample));
  neighbor_backlog_ = backlog > overload::lag_delay ? backlog : 0us;
}

bool LinkSession::handle_symbol(DatagramType type, ByteSpan plaintext, TimePoint arrival_time,
                                std::vector<ReceivedPacket>& packets) {
  const BlockHeader header{boost::endian::load_big_u24(plaintext.data()), plaintext[3],
                           type == DatagramType::parity ? plaintext[4] : uint8_t{0}};
  const ByteSpan symbol = plaintext.subspan(block_header_bytes);
  bool is_valid = true;
  const auto assemble_symbol = [&](ByteSpan source) {
    is_valid &= assembler_.add_symbol(source, delay_.get_clock_offset().get_max_offset(),
                                      arrival_time, packets);
  };
  if (type == DatagramType::data) {
    assemble_symbol(symbol);
  }
  if (header.block_id != 0 && !decoder_.add_symbol(header, symbol, arrival_time, assemble_symbol)) {
    return false;
  }
  return is_valid;
}

TimePoint LinkSession::update_state(TimePoint now) {
  const ChannelState previous_state = get_state();
  const bool is_bursty = get_loss().loss_ratio > elevated_loss_ratio &&
                         sender_.get_history().get_loss_estimator().has_long_bursts();
  const TimePoint next_time = failure_detector_.update_state(
      sender_.get_history(),
      {.round_trip_time = delay_.get_round_trip_time() + delay_.get_round_trip_deviation() +
                          get_scheduling_margin(),
       .extra_feedback_delay = get_extra_feedback_delay(now) + (is_bursty ? burst_margin : 0ms),
       .report_interval = get_report_interval(config_, received_flags_.applied_mode),
       .probe_backoff = probe_backoff_},
      now);
  if (get_state() != previous_state) {
    ++(get_state() == ChannelState::down ? counters_.failures : counters_.suspicions);
  }
  return next_time;
}

Duration LinkSession::get_scheduling_margin() const {
  // An iteration takes about twice the mean lag, and those of a congested host vary as much again.
  return 4 * local_delay_.smoothed_delay + local_delay_.backlog_age + 2 * neighbor_backlog_;
}

Duration LinkSession::get_extra_feedback_delay(TimePoint now) const {
  return sent_flags_.allows_delayed_feedback || now < delayed_feedback_end_
             ? std::max(config_.delayed_feedback_interval - config_.feedback_interval, 0us)
             : 0us;
}

TimePoint LinkSession::get_report_time() const {
  const ProbeMode mode =
      std::min({sent_flags_.applied_mode, usage_.probe_mode, received_flags_.requested_mode});
  const bool is_up = get_state() == ChannelState::up;
  // Data causes reports between the multiples of the interval, each of which replaces an idle one.
  const Duration interval = config_.idle_report_interval;
  const bool has_recent_data = std::max(data_arrival_time_, sender_.get_last_data_time()) >
                               last_report_time_ - report_realignment_delay;
  TimePoint time = has_recent_data
                       ? get_next_multiple(last_report_time_ + interval / 2, interval / 2)
                       : get_next_multiple(last_report_time_, interval);
  if (failure_detector_.is_probing()) {
    time = last_report_time_ + probe_backoff_ * probe_interval;
  } else if (is_up && mode == ProbeMode::dormant && usage_.aligns_reports) {
    const Duration shift = delay_.get_clock_offset().get_min_offset() + delay_.get_minimum_delay();
    time = get_next_multiple(last_report_time_ + shift + alignment_tolerance,
                             config_.dormant_report_interval) -
           shift;
  } else if (is_up && mode != ProbeMode::active) {
    time = get_next_multiple(last_report_time_, get_report_interval(config_, mode));
  } else if (is_up && get_loss().loss_ratio > elevated_loss_ratio &&
             last_report_time_ >= overload_end_) {
    time = last_report_time_ + elevated_loss_report_interval;
  }
  return std::min({time, report_writer_.get_due_time(), get_mtu_probe_time()});
}

TimePoint LinkSession::get_mtu_probe_time() const {
  // Before its first report the neighbor may not have the session's keys.
  return get_state() == ChannelState::up && acknowledged_end_ > 0
             ? sender_.get_history().get_path_mtu().get_probe_time()
             : never;
}

void LinkSession::record_packet(const OutgoingPacket& packet, TimePoint now) {
  const Duration slack = packet.deadline - packet.downstream_delay - now - delay_.get_delay();
  if (packet.traffic_class == TrafficClass::media &&
      (packet.prefers_parity || slack < delay_.get_round_trip_time() + urgent_slack)) {
    urgency_end_ = now + urgency_duration;
  }
}

bool LinkSession::can_embed_report() const {
  // An overloaded neighbor discards large datagrams, and then requests reports.
  return accepts_embedded_reports_ && !failure_detector_.is_probing() &&
         !received_flags_.requests_report && neighbor_backlog_ == 0us;
}

void LinkSession::send_report(bool allows_delayed_feedback, TimePoint now) {
  const ByteSpan report = write_report(allows_delayed_feedback, now);
  sender_.send_report(report, sent_flags_.requests_report, now);
}

ByteSpan LinkSession::write_report(bool allows_delayed_feedback, TimePoint now) {
  if (sent_flags_.allows_delayed_feedback) {
    delayed_feedback_end_ = now + delay_.get_round_trip_time() + 2 * config_.idle_report_interval;
  }
  const ProbeMode mode = std::min(usage_.probe_mode, received_flags_.requested_mode);
  // The neighbor may have failed seconds ago.
  const bool leaves_standby =
      sent_flags_.applied_mode == ProbeMode::standby && mode != ProbeMode::standby;
  sent_flags_ = {.requests_report = failure_detector_.is_probing() ||
                                    get_state() != ChannelState::up || leaves_standby,
                 .requested_mode = usage_.probe_mode,
                 .applied_mode = mode,
                 .allows_delayed_feedback = allows_delayed_feedback,
                 .is_unused = usage_.is_unused};
  last_report_time_ = now;
  if (failure_detector_.is_probing()) {
    failure_detector_.record_probe(now);
  }
  decoder_.expire_blocks(now - block_retention);
  assembler_.expire_packets(now);
  return report_writer_.write_report(sent_flags_, now);
}

void LinkSession::advance_time(const ChannelMeasurements& measurements, ChannelUsage usage,
                               TimePoint now) {
  const bool has_new_usage = std::exchange(usage_, usage) != usage;
  const bool was_probing = failure_detector_.is_probing();
  if (now - timer_time_ > local_pause_threshold + get_scheduling_margin()) {
    failure_detector_.discount_local_pause(now - timer_time_, now);
  }
  SendHistory& history = sender_.get_history();
  const Duration timeout = delay_.get_round_trip_time() + 4 * delay_.get_round_trip_deviation() +
                           config_.feedback_interval + get_extra_feedback_delay(now) +
                           timeout_margin + get_scheduling_margin();
  // Local repair has taken over the urgent packets of a channel that is not up.
  const TimePoint urgent_due_time = get_state() == ChannelState::up
                                        ? now + delay_.get_delay() + config_.suspect_timeout
                                        : TimePoint::min();
  history.detect_timeouts(timeout, urgent_due_time, now);
  update_state(now);
  if (get_state() != ChannelState::up) {
    history.get_path_mtu().record_suspicion();
  }
  const bool is_host_late =
      local_delay_.smoothed_delay > overload::parity_delay || neighbor_backlog_ > 0us;
  const bool has_overflow_loss = delivery_.has_overflow_loss();
  if (is_host_late || has_overflow_loss || delay_.get_excess_delay() > max_queue_delay ||
      (probed_capacity_bps_ > 0 && delivery_.has_standing_queue())) {
    overload_end_ = now + overload_hold_time;
  }
  const bool is_overloaded = now < overload_end_ || measurements.queue_delay > max_queue_delay;
  // An overloaded host causes loss and lateness itself, and more reports would add to both.
  const bool needs_prompt_repair =
      now >= overload_end_ && (now < urgency_end_ || measurements.loss_ratio > elevated_loss_ratio);
  const bool allows_delayed_feedback =
      !needs_prompt_repair && probed_capacity_bps_ == 0 && measurements.sent_bps < thin_channel_bps;
  const TimePoint report_time = get_report_time();
  bool is_report_due = now >= report_time || has_new_usage ||
                       (sent_flags_.allows_delayed_feedback && !allows_delayed_feedback);
  const bool is_mtu_probe_due = now >= get_mtu_probe_time();
  // A report after the symbols ends their train, which saves a train but shares their fate at a
  // router with a smaller MTU.
  const bool is_report_first = is_mtu_probe_due || get_state() != ChannelState::up;
  if (was_probing && failure_detector_.is_probing()) {
    const int64_t due_count = (now - last_report_time_) / (probe_backoff_ * probe_interval);
    for (int64_t count = 1; count < std::min(due_count, max_probes_per_iteration); ++count) {
      send_report(allows_delayed_feedback, now);
    }
  }
  if (is_report_due && is_report_first) {
    send_report(allows_delayed_feedback, now);
  }
  if (is_mtu_probe_due) {
    sender_.send_mtu_probe(now);
  }
  // The loss of the last datagrams of a frame shows only at the timeout.
  const Duration retransmission_delay =
      std::max(timeout, delay_.get_round_trip_time() + config_.retransmission_margin);
  sender_.set_host_queue(local_delay_.has_host_queue);
  sender_.set_retransmitting(get_state() == ChannelState::up);
  // A report that will soon be due leaves early if that saves it a datagram.
  const bool is_report_near = report_time <= now + config_.delayed_feedback_interval &&
                              last_report_time_ <= now - 2 * config_.feedback_interval;
  bool should_embed = (is_report_due || is_report_near) && !is_report_first && can_embed_report();
  const auto embed_report = [&](size_t max_bytes) {
    if (!should_embed || report_writer_.get_max_report_bytes() > max_bytes) {
      return ByteSpan();
    }
    should_embed = is_report_due = false;
    return write_report(allows_delayed_feedback, now);
  };
  sender_.send_symbols(measurements,
                       {retransmission_delay, is_overloaded, has_overflow_loss,
                        is_overloaded && now >= overload_end_},
                       embed_report, now);
  // The few datagrams of an idle link can all be delayed by its jitter, which a train outlasts.
  const bool has_queue_beyond_jitter =
      delivery_.has_standing_queue() &&
      delivery_.get_queue_delay() > capacity_probe_.get_train().get_duration();
  capacity_probe_.update_conditions(
      {.is_needed = probed_capacity_bps_ > 0 && get_state() == ChannelState::up && !is_host_late,
       .is_withholding_traffic = is_withholding_traffic_,
       .has_backlog = sender_.is_queue_overloaded(),
       .has_standing_queue = has_queue_beyond_jitter,
       .link_bps = probed_capacity_bps_,
       .capacity_bps = measurements.capacity_bps,
       .round_trip_time = delay_.get_round_trip_time()},
      now);
  sender_.send_padding(capacity_probe_, now);
  if (is_report_due && !is_report_first) {
    send_report(allows_delayed_feedback, now);
  }
  const TimePoint state_time = update_state(now);
  timer_time_ = std::min(
      {history.detect_timeouts(timeout, urgent_due_time, now), state_time, get_report_time()});
}

TimePoint LinkSession::get_next_wakeup() const {
  return std::min({timer_time_, report_writer_.get_due_time(), sender_.get_next_wakeup(),
                   capacity_probe_.get_next_send_time()});
}

}  // namespace zephyr
