#include "link/channel.h"

#include <cassert>
#include <cmath>

#include "base/ewma.h"
#include "link/channel_metrics.h"
#include "link/link_session.h"

namespace zephyr {
namespace {

constexpr Duration rate_update_interval = 20ms;
constexpr Duration rate_time_constant = 150ms;
/// Keeps reports and control packets flowing whatever the share.
constexpr double min_capacity_bps = 100e3;
/// Replays that take less time than this are single packets on a second path.
constexpr Duration min_replay_backlog = 5ms;

/// The IP bytes that a packet occupies in full datagrams.
size_t estimate_wire_bytes(size_t packet_size) {
  return (packet_size + start_header_bytes) * get_wire_size(max_plaintext_bytes) /
         max_continuation_bytes;
}

}  // namespace

class Channel::Implementation {
 public:
  Implementation(const ChannelConfig& config, const ChannelIdentity& identity, DatagramSink& sink,
                 TimePoint now)
      : config_(config),
        identity_(identity),
        sink_(sink),
        handshake_(identity, sink, now, config.secondary_link_secret),
        queue_(config.max_queue_bytes, counters_),
        rate_update_time_(now),
        next_wakeup_(now) {}

 private:
  friend class Channel;

  void receive_hello(ByteSpan datagram, TimePoint arrival_time, TimePoint now) {
    if (session_) {
      handshake_.set_known_base_delay(session_->get_known_base_delay(),
                                      session_->get_known_asymmetry());
    }
    const auto result = handshake_.receive_hello(datagram, arrival_time);
    if (!result) {
      ++counters_.rejected_datagrams;
      return;
    }
    if (const std::optional<SessionParameters>& parameters = *result) {
      end_session();
      session_.emplace(config_, identity_, sink_, queue_, counters_, *parameters, now);
      neighbor_boot_id_ = parameters->neighbor_boot_id;
      neighbor_version_ = parameters->neighbor_version;
      ++counters_.sessions;
    }
    next_wakeup_ = std::min(next_wakeup_, handshake_.get_next_wakeup());
  }

  void end_session() {
    queue_.requeue_pending_packets();
    session_.reset();
  }

  void record_replay(size_t packet_size, TimePoint now) {
    const Duration duration =
        from_seconds(8.0 * static_cast<double>(packet_size) / exclusive_capacity_bps_);
    replay_end_time_ =
        std::min(std::max(replay_end_time_, now) + duration, now + relay_frame_deadline);
    has_replay_backlog_ |= replay_end_time_ > now + min_replay_backlog;
  }

  void update_rates(TimePoint now) {
    has_replay_backlog_ &= replay_end_time_ > now;
    const double elapsed_seconds = to_seconds(now - rate_update_time_);
    const double weight = Ewma::compute_weight(now - rate_update_time_, rate_time_constant);
    const auto update_rate = [&](Ewma& rate_bps, uint64_t bytes) {
      rate_bps.add_sample(8 * static_cast<double>(bytes) / elapsed_seconds, weight);
    };
    const ChannelCounters& previous = counters_at_rate_update_;
    update_rate(sent_bps_, counters_.sent_bytes - previous.sent_bytes -
                               (counters_.padding_bytes - previous.padding_bytes));
    update_rate(offered_bps_, counters_.offered_bytes - previous.offered_bytes);
    update_rate(report_bps_, counters_.report_bytes - previous.report_bytes);
    update_rate(storage_bps_, counters_.storage_bytes - previous.storage_bytes);
    update_rate(repair_bps_, counters_.retransmitted_bytes - previous.retransmitted_bytes +
                                 counters_.parity_bytes - previous.parity_bytes);
    counters_at_rate_update_ = counters_;
    rate_update_time_ = now;
    if (session_) {
      const bool is_withholding_traffic =
          is_link_shedding_ || queue_.get_queued_bytes(TrafficClass::storage) > 0;
      session_->set_probed_capacity(degraded_link_bps_.value_or(0), is_withholding_traffic);
    }
  }

  ChannelConfig config_;
  ChannelIdentity identity_;
  DatagramSink& sink_;
  ChannelCounters counters_;
  Handshake handshake_;
  PacketQueue queue_;
  std::optional<LinkSession> session_;
  std::optional<BootId> neighbor_boot_id_;
  ProtocolVersion neighbor_version_ = ProtocolVersion::oldest_supported;
  ChannelUsage usage_;
  double configured_capacity_bps_ = 0;
  double exclusive_capacity_bps_ = HUGE_VAL;
  /// When the replayed media would have left at `exclusive_capacity_bps_`.
  TimePoint replay_end_time_ = TimePoint::min();
  bool has_replay_backlog_ = false;
  std::optional<double> degraded_link_bps_;
  bool is_link_shedding_ = false;
  Ewma sent_bps_;
  Ewma offered_bps_;
  Ewma repair_bps_;
  Ewma report_bps_;
  Ewma storage_bps_;
  ChannelCounters counters_at_rate_update_;
  TimePoint rate_update_time_;
  TimePoint next_wakeup_;
};

Channel::Channel(const ChannelConfig& config, const ChannelIdentity& identity, double capacity_bps,
                 DatagramSink& sink, TimePoint now)
    : implementation_(std::make_unique<Implementation>(config, identity, sink, now)) {
  set_capacity(capacity_bps);
}

Channel::~Channel() = default;

bool Channel::send_packet(OutgoingPacket packet, TimePoint now) {
  Implementation& self = *implementation_;
  assert(packet.get_size() > 0 && packet.get_size() <= max_packet_bytes);
  if (packet.deadline < now) {
    ++self.counters_.expired_packets;
    return false;
  }
  if (packet.is_control_message && self.session_) {
    const Duration delay = self.session_->get_delay_estimator().get_minimum_delay();
    packet.deadline += std::max(delay - relay_frame_deadline, Duration::zero());
  }
  packet.deadline = std::min(packet.deadline, now + max_packet_lifetime);
  if (!packet.is_replay && packet.traffic_class != TrafficClass::storage &&
      packet.path_coding != PathCoding::parity) {
    self.counters_.offered_bytes += estimate_wire_bytes(packet.get_size());
  }
  if (packet.is_replay && packet.traffic_class == TrafficClass::media) {
    self.record_replay(packet.get_size(), now);
  }
  if (self.session_) {
    self.session_->record_packet(packet, now);
    self.next_wakeup_ = std::min(self.next_wakeup_, self.session_->get_next_send_time());
  }
  return self.queue_.push_packet(std::move(packet), now);
}

void Channel::receive_datagram(ByteSpan datagram, TimePoint arrival_time, TimePoint now,
                               std::vector<ReceivedPacket>& packets) {
  Implementation& self = *implementation_;
  self.counters_.received_bytes += ip_udp_header_bytes + datagram.size();
  const std::optional<DatagramHeader> header = parse_datagram_header(datagram);
  const bool is_from_neighbor = header && header->sender == self.identity_.neighbor;
  if (is_from_neighbor && header->type == DatagramType::hello) {
    self.receive_hello(datagram, arrival_time, now);
  } else if (is_from_neighbor && self.session_ &&
             self.session_->receive_datagram(*header, datagram, arrival_time, now, packets)) {
    self.handshake_.confirm_session();
    self.next_wakeup_ = std::min(self.next_wakeup_, self.session_->get_next_wakeup());
  } else {
    ++self.counters_.rejected_datagrams;
  }
}

void Channel::advance_time(TimePoint now, LocalDelay local_delay) {
  Implementation& self = *implementation_;
  self.handshake_.advance_time(now);
  if (self.session_ && !self.handshake_.has_session()) {
    self.end_session();
  }
  if (now - self.rate_update_time_ >= rate_update_interval) {
    self.update_rates(now);
    self.queue_.drop_expired_packets(now);
  }
  self.next_wakeup_ = self.handshake_.get_next_wakeup();
  if (self.session_) {
    self.session_->set_local_delay(local_delay);
    self.session_->advance_time(get_measurements(), self.usage_, now);
    self.next_wakeup_ = std::min(self.next_wakeup_, self.session_->get_next_wakeup());
  }
}

TimePoint Channel::get_next_wakeup() const {
  return implementation_->next_wakeup_;
}

std::vector<OutgoingPacket> Channel::copy_pending_packets(TimePoint now) {
  return implementation_->queue_.copy_pending_packets(now);
}

std::vector<RetainedPacket> Channel::take_retained_packets(TimePoint now) {
  return implementation_->queue_.take_retained_packets(now);
}

std::vector<OutgoingPacket> Channel::take_second_path_packets() {
  return implementation_->queue_.take_second_path_packets();
}

std::vector<OutgoingPacket> Channel::take_shed_packets() {
  return implementation_->queue_.take_shed_packets();
}

void Channel::set_capacity(double capacity_bps, std::optional<double> degraded_link_bps,
                           bool is_link_shedding) {
  implementation_->is_link_shedding_ = is_link_shedding;
  implementation_->degraded_link_bps_ = degraded_link_bps;
  implementation_->configured_capacity_bps_ = std::max(capacity_bps, min_capacity_bps);
}

void Channel::set_exclusive_capacity(double capacity_bps) {
  implementation_->exclusive_capacity_bps_ = std::max(capacity_bps, min_capacity_bps);
}

void Channel::set_known_base_delay(Duration delay, Duration asymmetry) {
  implementation_->handshake_.set_known_base_delay(delay, {asymmetry});
}

std::optional<Duration> Channel::find_known_base_delay() const {
  const std::optional<LinkSession>& session = implementation_->session_;
  return session ? std::optional(session->get_known_base_delay()) : std::nullopt;
}

Duration Channel::get_asymmetry() const {
  return implementation_->session_ ? implementation_->session_->get_known_asymmetry().asymmetry
                                   : 0us;
}

void Channel::set_link_asymmetry(Duration asymmetry) {
  if (implementation_->session_) {
    implementation_->session_->set_link_asymmetry(asymmetry);
  }
}

void Channel::set_usage(ChannelUsage usage) {
  implementation_->usage_ = usage;
  implementation_->next_wakeup_ = TimePoint::min();
}

void Channel::set_probe_backoff(int factor) {
  if (implementation_->session_) {
    implementation_->session_->set_probe_backoff(factor);
  }
}

bool Channel::is_probing() const {
  return implementation_->session_ && implementation_->session_->is_probing();
}

bool Channel::can_close() const {
  return implementation_->usage_.is_unused &&
         (get_state() == ChannelState::down || implementation_->session_->is_unused_at_both_ends());
}

ChannelState Channel::get_state() const {
  return implementation_->session_ ? implementation_->session_->get_state() : ChannelState::down;
}

ChannelMeasurements Channel::get_measurements() const {
  const Implementation& self = *implementation_;
  ChannelMeasurements measurements{.sent_bps = self.sent_bps_.get_mean(),
                                   .offered_bps = self.offered_bps_.get_mean(),
                                   .repair_bps = self.repair_bps_.get_mean(),
                                   .report_bps = self.report_bps_.get_mean(),
                                   .storage_bps = self.storage_bps_.get_mean()};
  if (self.session_) {
    const DelayEstimator& delay = self.session_->get_delay_estimator();
    measurements.round_trip_time = delay.get_recent_round_trip_time();
    measurements.base_delay = delay.get_base_delay();
    measurements.delay = delay.get_recent_delay();
    measurements.datagram_bytes = self.session_->get_datagram_bytes();
    measurements.delivery = self.session_->get_delivery_rates();
    measurements.jitter = delay.get_jitter();
    measurements.queue_peak = delay.get_queue_peak();
    const LossModel loss = self.session_->get_routing_loss();
    measurements.loss_ratio = loss.loss_ratio;
    measurements.incoming_loss_ratio = self.session_->get_incoming_loss_ratio();
    measurements.burst_length = loss.burst_length;
    measurements.burst_duration = loss.likely_bursts.duration;
    measurements.burst_loss_ratio = loss.likely_bursts.loss_ratio;
  }
  measurements.capacity_bps =
      std::min(self.configured_capacity_bps_,
               self.has_replay_backlog_ ? self.exclusive_capacity_bps_ : HUGE_VAL);
  measurements.has_replay_backlog = self.has_replay_backlog_;
  measurements.is_degraded = self.degraded_link_bps_.has_value();
  measurements.spare_capacity_bps =
      std::max(measurements.capacity_bps - measurements.offered_bps - measurements.repair_bps, 0.0);
  const size_t queued_bytes = self.queue_.get_queued_bytes(TrafficClass::control) +
                              self.queue_.get_queued_bytes(TrafficClass::media);
  measurements.queue_delay =
      from_seconds(8 * static_cast<double>(queued_bytes) / measurements.capacity_bps);
  return measurements;
}

QueueSample Channel::get_queue_sample() const {
  return implementation_->session_ ? implementation_->session_->get_queue_sample() : QueueSample{};
}

NodeId Channel::get_neighbor() const {
  return implementation_->identity_.neighbor;
}

std::optional<BootId> Channel::find_neighbor_boot_id() const {
  return implementation_->neighbor_boot_id_;
}

ProtocolVersion Channel::get_neighbor_version() const {
  return implementation_->neighbor_version_;
}

const ChannelCounters& Channel::get_counters() const {
  return implementation_->counters_;
}

void Channel::collect_metrics(MetricsSink& sink, const MetricLabels& labels) const {
  collect_channel_metrics(get_state(), get_measurements(), get_counters(), sink, labels);
}

}  // namespace zephyr
