#include "relay/simulated_workload.h"

#include <fmt/format.h>

#include <cmath>

#include "testbed/checker/home_load.h"

namespace zephyr {
namespace {

constexpr Duration viewer_deadline = 500ms;
constexpr Duration min_keyframe_request_interval = 500ms;

class MetricAccumulator final : public MetricsSink {
 public:
  explicit MetricAccumulator(std::string_view name) : name_(name) {}

  void add_counter(std::string_view name, std::string_view /*help*/, double value,
                   const MetricLabels& /*labels*/) override {
    sum += name == name_ ? value : 0;
  }
  void add_gauge(std::string_view name, std::string_view help, double value,
                 const MetricLabels& labels) override {
    add_counter(name, help, value, labels);
  }

  double sum = 0;

 private:
  std::string_view name_;
};

uint64_t get_frames_per_keyframe(const PublisherGroup& group) {
  return std::llround(group.fps * to_seconds(group.keyframe_interval));
}

SimulationConfig enable_home_arrival_log(SimulationConfig config) {
  config.node.logs_home_arrivals = true;
  return config;
}

}  // namespace

SimulatedWorkload::SimulatedWorkload(const SimulationConfig& config, Scenario scenario)
    : scenario_(std::move(scenario)),
      simulation_(enable_home_arrival_log(config), scenario_, scenario_.seed, *this),
      random_(scenario_.seed) {
  for (const PublisherGroup& group : scenario_.publishers) {
    add_publishers(group);
  }
  for (const ViewerGroup& group : scenario_.viewers) {
    add_viewers(group);
  }
  for (const ScenarioEvent& event : scenario_.events) {
    if (!event.is_workload_event()) {
      simulation_.schedule_action(start_delay + event.time, [&] { apply_event(event); });
    }
  }
}

void SimulatedWorkload::apply_event(const ScenarioEvent& event) {
  if (event.type != EventType::skew_clock) {
    failed_nodes_.insert(event.nodes.begin(), event.nodes.end());
  }
  simulation_.apply_event(event);
}

void SimulatedWorkload::add_publishers(const PublisherGroup& group) {
  const double frame_count = get_frames_per_keyframe(group);
  for (uint32_t number = 0; number < group.count; ++number) {
    const NodeId node = draw_node(group.sites);
    const double bitrate_kbps =
        std::uniform_real_distribution(group.min_bitrate_kbps, group.max_bitrate_kbps)(random_);
    const StreamIndex index = streams_.size();
    streams_.push_back({.name = *StreamName::parse(fmt::format(
                            "{}.{}-{}", scenario_.get_site(node.site).region, group.name, number)),
                        .group = &group,
                        .node = node,
                        .delta_frame_bytes = static_cast<size_t>(
                            bitrate_kbps * 125 * to_seconds(group.keyframe_interval) /
                            (frame_count - 1 + group.keyframe_ratio))});
    stream_indexes_[get_stream_id(index)] = index;
    simulation_.schedule_action(draw_time(group.start, group.ramp), [this, node, index] {
      simulation_.submit_command(node, RequestTicket{PublisherId{index}, streams_[index].name});
    });
  }
}

void SimulatedWorkload::add_viewers(const ViewerGroup& group) {
  std::vector<double> weights;
  for (uint32_t rank = 1; rank <= scenario_.publishers[group.group_index].count; ++rank) {
    weights.push_back(std::pow(rank, -group.zipf_exponent));
  }
  const auto popularity =
      std::make_shared<std::discrete_distribution<uint32_t>>(weights.begin(), weights.end());
  for (uint32_t count = 0; count < group.count; ++count) {
    const NodeId node = draw_node(group.sites);
    simulation_.schedule_action(draw_time(group.start, group.ramp),
                                [=, this, &group] { watch_stream(node, group, popularity); });
  }
}

void SimulatedWorkload::watch_stream(
    NodeId node, const ViewerGroup& group,
    const std::shared_ptr<std::discrete_distribution<uint32_t>>& popularity) {
  const StreamIndex stream =
      scenario_.publishers[group.group_index].first_stream + (*popularity)(random_);
  change_viewer_count(node, stream, true);
  if (group.mean_watch) {
    const Duration duration =
        from_seconds(std::exponential_distribution(1 / to_seconds(*group.mean_watch))(random_));
    simulation_.schedule_action(simulation_.get_time() + duration, [=, this, &group] {
      change_viewer_count(node, stream, false);
      watch_stream(node, group, popularity);
    });
  }
}

void SimulatedWorkload::change_viewer_count(NodeId node, StreamIndex stream, bool is_join) {
  Subscription& subscription = subscriptions_[{node, stream}];
  subscription.viewer_count += is_join ? 1 : -1;
  simulation_.submit_command(node,
                             SetViewerCount{streams_[stream].name, subscription.viewer_count});
  const Duration now = simulation_.get_time();
  if (subscription.viewer_count == 0) {
    subscriptions_.erase({node, stream});
  } else if (is_join && now - subscription.last_keyframe_send_time < relay_frame_deadline) {
    join_times_.emplace_back();
  } else if (is_join) {
    subscription.join_times.push_back(now);
    simulation_.submit_command(node, RequestKeyframe{get_stream_name(stream)});
  }
}

void SimulatedWorkload::publish_frame(StreamIndex index) {
  Stream& stream = streams_[index];
  const Duration now = simulation_.get_time();
  if (failed_nodes_.contains(stream.node) || now >= start_delay + stream.group->stop) {
    return;
  }
  const bool is_keyframe = std::exchange(stream.needs_keyframe, false) ||
                           stream.sequence.value % get_frames_per_keyframe(*stream.group) == 0;
  const auto size = static_cast<size_t>(static_cast<double>(stream.delta_frame_bytes) *
                                        (is_keyframe ? stream.group->keyframe_ratio : 1));
  // The decode time carries the send time to the viewers.
  simulation_.submit_command(
      stream.node, PublishFrame{.publisher = PublisherId{index},
                                .sequence = stream.sequence,
                                .ingest_time = simulation_.get_node_time(stream.node),
                                .media = {.is_keyframe = is_keyframe,
                                          .decode_time = now,
                                          .payload = payload_.get_slice(payload_.size() - size)}});
  stream.published_bytes += size;
  stream.sequence = stream.sequence + 1;
  simulation_.schedule_action(now + from_seconds(1 / stream.group->fps),
                              [this, index] { publish_frame(index); });
}

void SimulatedWorkload::handle_core_event(NodeId node, const CoreEvent& event) {
  if (event_observer_) {
    event_observer_(event);
  }
  const Duration now = simulation_.get_time();
  if (const auto* delivery = std::get_if<FrameDelivered>(&event)) {
    handle_frame(node, *delivery->frame);
  } else if (const auto* report = std::get_if<GapReported>(&event)) {
    const Gap& gap = report->gap;
    const auto entry = subscriptions_.find({node, stream_indexes_.at(gap.stream)});
    if (entry != subscriptions_.end() && entry->second.next_sequence &&
        is_measured(node, entry->first.second)) {
      Subscription& subscription = entry->second;
      const uint64_t count =
          (gap.last + 1 - *subscription.next_sequence) * subscription.viewer_count;
      record_missed_frames(node, entry->first.second, subscription, gap.last + 1);
      counts_.shed_count += gap.reason == GapReason::overload ? count : 0;
      subscription.next_sequence = gap.last + 1;
      if (gap.reason == GapReason::expired &&
          now - subscription.last_request_time >= min_keyframe_request_interval) {
        subscription.last_request_time = now;
        simulation_.submit_command(node, RequestKeyframe{get_stream_name(entry->first.second)});
      }
    }
  } else if (const auto* issued = std::get_if<TicketIssued>(&event)) {
    const Stream& stream = streams_[std::to_underlying(issued->publisher)];
    const PublishOptions options{
        .record = stream.group->record,
        .accepts_keyframe_requests = stream.group->honors_keyframe_requests,
        .accepts_stored_segments = !stream.recording_regions.empty(),
        .regions = stream.recording_regions};
    simulation_.submit_command(
        node, ClaimStream{issued->publisher, stream.name, issued->ticket, 0, options});
  } else if (const auto* accepted = std::get_if<ClaimAccepted>(&event)) {
    const StreamIndex index = std::to_underlying(accepted->publisher);
    streams_[index].start_time = now;
    publish_frame(index);
  } else if (const auto* request = std::get_if<KeyframeRequested>(&event)) {
    Stream& stream = streams_[std::to_underlying(request->publisher)];
    if (now - stream.last_request_time >= min_keyframe_request_interval) {
      stream.last_request_time = now;
      stream.needs_keyframe = true;
    }
  }
}

void SimulatedWorkload::handle_frame(NodeId node, const Frame& frame) {
  const StreamIndex stream = stream_indexes_.at(frame.stream);
  const auto entry = subscriptions_.find({node, stream});
  if (entry == subscriptions_.end()) {
    return;
  }
  record_required_bytes(node, streams_[stream], frame);
  if (!is_measured(node, stream)) {
    return;
  }
  Subscription& subscription = entry->second;
  const Duration now = simulation_.get_time();
  if (frame.media.is_keyframe) {
    subscription.last_keyframe_send_time = frame.media.decode_time;
    for (const Duration time : std::exchange(subscription.join_times, {})) {
      join_times_.push_back(now - std::max(time, *streams_[stream].start_time));
    }
  } else if (!subscription.next_sequence) {
    return;
  }
  const FrameSequence expected_sequence = subscription.next_sequence.value_or(frame.sequence);
  if (frame.sequence < expected_sequence) {
    // A node replays its recent frames when its viewer count rises from 0.
    return;
  }
  record_missed_frames(node, stream, subscription, frame.sequence);
  subscription.first_frame_time = std::min(subscription.first_frame_time, now);
  if (frame.media.decode_time >= subscription.first_frame_time) {
    latency_by_pair_[{streams_[stream].node.site, node.site}].add_frames(
        now - frame.media.decode_time, frame.media.is_keyframe, subscription.viewer_count);
  }
  const bool is_on_time = now - frame.media.decode_time <= viewer_deadline;
  (is_on_time ? counts_.on_time_count : counts_.missed_count) += subscription.viewer_count;
  const bool is_scheduled_keyframe =
      frame.sequence.value % get_frames_per_keyframe(*streams_[stream].group) == 0;
  if (is_on_time && (is_scheduled_keyframe || !subscription.next_sequence ||
                     frame.sequence == subscription.next_decodable_sequence)) {
    counts_.decodable_count += subscription.viewer_count;
    subscription.next_decodable_sequence = frame.sequence + 1;
  }
  subscription.next_sequence = frame.sequence + 1;
  max_stall_ = std::max(max_stall_, now - subscription.last_frame_time.value_or(now));
  subscription.last_frame_time = now;
}

void SimulatedWorkload::record_missed_frames(NodeId node, StreamIndex stream,
                                             const Subscription& subscription, FrameSequence end) {
  for (FrameSequence sequence = subscription.next_sequence.value_or(end); sequence < end;
       sequence = sequence + 1) {
    counts_.missed_count += subscription.viewer_count;
    latency_by_pair_[{streams_[stream].node.site, node.site}].add_frames(
        PairLatency::missed_latency,
        sequence.value % get_frames_per_keyframe(*streams_[stream].group) == 0,
        subscription.viewer_count);
  }
}

void SimulatedWorkload::record_required_bytes(NodeId node, Stream& stream, const Frame& frame) {
  stream.reached_sites.erase(
      stream.reached_sites.begin(),
      stream.reached_sites.lower_bound(simulation_.get_time() - viewer_deadline));
  required_bytes_.add_delivery(
      scenario_, timeline_.get_phases().front().get_paths(stream.node.site), node.site,
      frame.media.payload.size(), stream.reached_sites[frame.media.decode_time]);
}

nlohmann::ordered_json SimulatedWorkload::describe_cost_and_latency() const {
  RequiredBytes required = required_bytes_;
  for (const Stream& stream : streams_) {
    if (stream.group->record) {
      required.add_recording(scenario_, timeline_.get_phases().front(), stream.node.site,
                             stream.published_bytes);
    }
  }
  LinkTraffic traffic;
  for (const NodeId node : scenario_.list_nodes()) {
    LinkTrafficSink sink(scenario_.get_site(node.site).name, traffic);
    simulation_.collect_metrics(node, sink);
  }
  uint64_t ip_bytes = 0;
  for (const LinkModel& link : simulation_.get_links()) {
    ip_bytes += link.get_counters().ip_bytes;
  }
  nlohmann::ordered_json figures = describe_link_cost(ip_bytes, required, traffic);
  figures["latency_by_pair"] = describe_pair_latencies(scenario_, latency_by_pair_);
  return figures;
}

std::vector<Duration> SimulatedWorkload::list_join_times() const {
  std::vector<Duration> times = join_times_;
  for (const auto& [key, subscription] : subscriptions_) {
    for (const Duration time : subscription.join_times) {
      if (is_measured(key.first, key.second)) {
        times.push_back(simulation_.get_time() -
                        std::max(time, streams_[key.second].start_time.value_or(time)));
      }
    }
  }
  std::ranges::sort(times);
  return times;
}

Duration SimulatedWorkload::get_max_stall() const {
  Duration stall = max_stall_;
  for (const auto& [key, subscription] : subscriptions_) {
    const Duration end =
        std::min(simulation_.get_time(), start_delay + streams_[key.second].group->stop);
    if (subscription.last_frame_time && is_measured(key.first, key.second)) {
      stall = std::max(stall, end - *subscription.last_frame_time);
    }
  }
  return stall;
}

uint32_t SimulatedWorkload::get_home_directory_message_count() const {
  std::vector<NodeHomeLoad> loads;
  for (const NodeId node : scenario_.list_nodes()) {
    const NodeCore* core = simulation_.find_core(node);
    if (core == nullptr) {
      continue;
    }
    const HomeLoadMeter& meter = core->get_directory().get_home_load();
    for (const auto& [stream, peak] : meter.get_peaks()) {
      loads.push_back({node.site, stream, peak});
      for (const Duration age : meter.list_entry_ages(stream, simulation_.get_node_time(node))) {
        loads.back().arrival_times.push_back(simulation_.get_time() - age);
      }
    }
  }
  return compute_site_home_load(loads);
}

double SimulatedWorkload::get_metric(NodeId node, std::string_view name) const {
  MetricAccumulator accumulator(name);
  simulation_.collect_metrics(node, accumulator);
  return accumulator.sum;
}

double SimulatedWorkload::sum_metric(std::string_view name) const {
  double sum = 0;
  for (const NodeId node : scenario_.list_nodes()) {
    sum += get_metric(node, name);
  }
  return sum;
}

bool SimulatedWorkload::is_measured(NodeId node, StreamIndex stream) const {
  return !failed_nodes_.contains(node) && !failed_nodes_.contains(streams_[stream].node);
}

NodeId SimulatedWorkload::draw_node(std::span<const SiteId> sites) {
  const SiteId site = sites[random_() % sites.size()];
  return {site, static_cast<NodeIndex>(random_() % scenario_.get_site(site).node_count)};
}

Duration SimulatedWorkload::draw_time(Duration start, Duration ramp) {
  return start_delay + start + Duration(random_() % (ramp.count() + 1));
}

}  // namespace zephyr
