#include "simulator/simulation.h"

#include <fmt/format.h>
#include <unistd.h>

#include <cassert>
#include <csignal>

#include "base/byte_codec.h"
#include "base/loop_monitor.h"
#include "routing/path_split.h"
#include "storage/catalog/memory_catalog_database.h"

namespace zephyr {
namespace {

/// Like a socket's receive buffer, this bounds what a paused node finds when it resumes.
constexpr size_t max_paused_inbox_size = 20000;

/// With several shards, each of them and the storage actor miss this share of their node's steps,
/// and this share of the datagrams arrives at any shard's socket.
constexpr double late_shard_ratio = 0.25;
constexpr double misdirected_ratio = 0.02;

constexpr Duration max_clock_offset = 1000h;

/// The simulation that runs on this thread, for the abort handler.
thread_local const Simulation* current_simulation = nullptr;

void print_seed_on_abort(int /*signal*/) {
  if (current_simulation != nullptr) {
    std::array<char, 96> text{};
    const char* end =
        fmt::format_to_n(text.data(), text.size(), "simulation failed: seed {}, time {} us\n",
                         current_simulation->get_seed(), current_simulation->get_time().count())
            .out;
    [[maybe_unused]] const ssize_t size = write(STDERR_FILENO, text.data(), end - text.data());
  }
}

struct InFlightDatagram {
  Duration arrival_time{};
  uint64_t sequence = 0;
  Bytes bytes;

  bool operator>(const InFlightDatagram& other) const {
    return std::pair(arrival_time, sequence) > std::pair(other.arrival_time, other.sequence);
  }
};

struct SimulatedShard {
  Duration resume_time{};
  /// The datagrams that have arrived at its socket, oldest first.
  std::vector<InFlightDatagram> socket;
};

TopologyFile create_topology_file(const Topology& topology, uint64_t deployment_id) {
  return {.name = "topology.toml",
          .topology = topology,
          .deployment_id = deployment_id,
          .digest = compute_content_digest(topology)};
}

struct DiskSnapshot {
  MemoryKeyValueStore::Entries metadata;
  MemorySegmentDisk::Entries segments;
  MemorySpoolDisk::Snapshot spool;
};

}  // namespace

/// A machine: its disks and address outlive the process, which is `core`.
class Simulation::Node final : public DatagramSink,
                               public ShardHost,
                               public CoreEventSink,
                               public ConfigurationHost {
 public:
  Node(Simulation& simulation, NodeId node_id, TopologyFile initial_file)
      : id(node_id), file(std::move(initial_file)), simulation_(simulation) {}

  MutableByteSpan allocate_datagram(NodeId destination, size_t size) override {
    return simulation_.transmit_datagram(*this, destination, size);
  }
  DatagramSink& get_sink(ShardIndex /*shard*/, LaneIndex /*lane*/) override { return *this; }
  void post_event(WorkerIndex /*worker*/, CoreEvent event) override {
    events.push_back(std::move(event));
  }
  void broadcast_event(const CoreEvent& event) override { events.push_back(event); }

  void store_state(Bytes state, KeyValueStore::CommitCallback callback) override {
    metadata.commit_writes({{std::string(configuration_file_name), std::move(state)}},
                           std::move(callback));
  }
  void request_restart(const LocalConfiguration& local) override {
    simulation_.schedule_action(simulation_.time_, [this, local] {
      if (core) {
        simulation_.kill_node(id);
        simulation_.boot_node(*this, local);
      }
    });
  }
  DatagramSink& get_exchange_sink() override { return *this; }

  [[nodiscard]] LocalConfiguration read_configuration() const {
    LocalConfiguration local;
    metadata.scan_prefix(configuration_file_name, [&](std::string_view, ByteSpan state) {
      local = LocalConfiguration::decode_state(state).value_or(local);
    });
    local.set_file(file, /*has_local_addresses=*/false);
    return local;
  }

  InFlightDatagram pop_datagram() {
    std::ranges::pop_heap(inbox, std::greater<>{});
    InFlightDatagram datagram = std::move(inbox.back());
    inbox.pop_back();
    return datagram;
  }

  NodeId id;
  TopologyFile file;
  std::optional<Topology> topology_override;
  MemoryKeyValueStore metadata;
  MemoryCatalogDatabase catalog{metadata};
  MemorySegmentDisk segments;
  MemorySpoolDisk spool;
  DiskSnapshot older_snapshot;
  DiskSnapshot newer_snapshot;
  SimulatedClock clock;
  bool is_isolated = false;
  std::set<NodeId> unreachable_nodes;
  std::map<NodeId, Duration> path_delays;
  std::map<NodeId, double> path_loss_ratios;
  Duration send_delay{};
  Duration receive_delay{};
  double loss_ratio = 0;
  HostNetwork* host_network = nullptr;
  /// A min-heap by arrival.
  std::vector<InFlightDatagram> inbox;
  std::vector<SimulatedShard> shards;
  Duration control_resume_time{};
  Duration storage_resume_time{};
  std::vector<EdgeCommand> commands;
  std::vector<CoreTask> tasks;
  std::vector<Bytes> exchange_datagrams;
  std::vector<CoreEvent> events;
  Duration boot_time{};
  Duration resume_time{};
  Duration earliest_step{};
  std::optional<Duration> next_step;
  std::optional<Duration> metadata_completion_time;
  std::optional<Duration> segment_completion_time;
  std::unique_ptr<NodeCore> core;
  /// One for all simulated threads, which use no CPU time.
  std::optional<LoopMonitor> monitor;

 private:
  Simulation& simulation_;
};

Simulation::Simulation(const SimulationConfig& config, const Scenario& scenario, uint64_t seed,
                       SimulationListener& listener)
    : config_(config),
      seed_(seed),
      listener_(listener),
      random_(seed),
      nodes_(scenario.sites.size()) {
  current_simulation = this;
  std::signal(SIGABRT, print_seed_on_abort);
  for (DirectionIndex direction = 0; direction < scenario.get_direction_count(); ++direction) {
    links_.emplace_back(scenario.links[direction / 2].conditions, random_());
    link_indexes_[{scenario.get_source_site(direction), scenario.get_destination_site(direction)}] =
        direction;
  }
  const Topology topology = config.initial_topology.value_or(scenario.make_topology());
  const TopologyFile file = create_topology_file(topology, compute_founding_digest(topology));
  LocalConfiguration founded;
  founded.set_file(file, /*has_local_addresses=*/false);
  founded.set_configuration(create_configuration(topology, file.deployment_id));
  for (const NodeId node : scenario.list_nodes()) {
    nodes_[std::to_underlying(node.site)].push_back(std::make_unique<Node>(*this, node, file));
  }
  for (const NodeId node : topology.list_nodes()) {
    get_node(node).metadata.restore_snapshot(
        {{std::string(configuration_file_name), founded.encode_state({})}});
    boot_node(get_node(node), founded);
  }
  take_disk_snapshots();
}

Simulation::~Simulation() {
  if (current_simulation == this) {
    current_simulation = nullptr;
  }
}

void Simulation::run_until(Duration time) {
  current_simulation = this;
  while (true) {
    const Duration action_time = actions_.empty() ? Duration::max() : actions_.begin()->first;
    const Duration step_time = steps_.empty() ? Duration::max() : steps_.begin()->first;
    if (std::min(action_time, step_time) > time) {
      break;
    }
    time_ = std::min(action_time, step_time);
    if (action_time <= step_time) {
      actions_.extract(actions_.begin()).mapped()();
    } else {
      step_node(get_node(steps_.extract(steps_.begin()).value().second));
    }
  }
  time_ = std::max(time_, time);
}

void Simulation::schedule_action(Duration time, std::function<void()> action) {
  actions_.emplace(std::max(time, time_), std::move(action));
}

void Simulation::submit_command(NodeId node_id, EdgeCommand command) {
  if (Node& node = get_node(node_id); node.core) {
    node.commands.push_back(std::move(command));
    request_step(node, time_);
  }
}

void Simulation::run_core_task(NodeId node_id, CoreTask task) {
  if (Node& node = get_node(node_id); node.core) {
    node.tasks.push_back(std::move(task));
    request_step(node, time_);
  }
}

TimePoint Simulation::get_node_time(NodeId node) const {
  return get_node(node).clock.get_reading(time_);
}

SimulatedClock& Simulation::get_clock(NodeId node) {
  return get_node(node).clock;
}

void Simulation::kill_node(NodeId node_id) {
  Node& node = get_node(node_id);
  if (node.next_step) {
    steps_.erase({*std::exchange(node.next_step, std::nullopt), node_id});
  }
  node.metadata.simulate_crash();
  node.catalog.simulate_crash();
  node.segments.simulate_crash();
  node.spool.simulate_crash();
  node.core.reset();
  node.commands.clear();
  node.tasks.clear();
  node.exchange_datagrams.clear();
  node.events.clear();
  node.metadata_completion_time.reset();
  node.segment_completion_time.reset();
  node.resume_time = time_;
  listener_.handle_node_exit(node_id);
}

void Simulation::restart_node(NodeId node_id, DiskState disk) {
  kill_node(node_id);
  Node& node = get_node(node_id);
  if (disk != DiskState::kept) {
    if (disk == DiskState::empty) {
      node.older_snapshot = {};
    }
    node.newer_snapshot = node.older_snapshot;
    node.metadata.restore_snapshot(node.older_snapshot.metadata);
    node.segments.restore_snapshot(node.older_snapshot.segments);
    node.spool.restore_snapshot(node.older_snapshot.spool);
  }
  boot_node(node, node.read_configuration());
}

void Simulation::pause_node(NodeId node_id, Duration duration) {
  Node& node = get_node(node_id);
  if (!node.core) {
    return;
  }
  node.resume_time = std::max(node.resume_time, time_ + duration);
  if (node.next_step) {
    steps_.erase({*std::exchange(node.next_step, std::nullopt), node_id});
  }
  request_step(node, node.resume_time);
}

void Simulation::pause_shard(NodeId node_id, ShardIndex shard, Duration duration) {
  if (Node& node = get_node(node_id); node.core) {
    node.shards[shard].resume_time = std::max(node.shards[shard].resume_time, time_ + duration);
  }
}

void Simulation::pause_control(NodeId node_id, Duration duration) {
  Node& node = get_node(node_id);
  node.control_resume_time = std::max(node.control_resume_time, time_ + duration);
}

void Simulation::pause_storage(NodeId node_id, Duration duration) {
  Node& node = get_node(node_id);
  node.storage_resume_time = std::max(node.storage_resume_time, time_ + duration);
}

void Simulation::set_node_isolated(NodeId node, bool is_isolated) {
  get_node(node).is_isolated = is_isolated;
}

void Simulation::set_accepting_clients(NodeId node, bool is_accepting) {
  get_node(node).core->set_edge_status(is_accepting, 0);
}

void Simulation::set_path_loss(NodeId source, NodeId destination, double loss_ratio) {
  get_node(source).path_loss_ratios[destination] = loss_ratio;
}

void Simulation::set_path_delay(NodeId source, NodeId destination, Duration delay) {
  get_node(source).path_delays[destination] = delay;
}

void Simulation::set_path_failed(NodeId source, NodeId destination, bool is_failed) {
  if (is_failed) {
    get_node(source).unreachable_nodes.insert(destination);
  } else {
    get_node(source).unreachable_nodes.erase(destination);
  }
}

void Simulation::set_node_loss(NodeId node, double loss_ratio) {
  get_node(node).loss_ratio = loss_ratio;
}

void Simulation::set_node_delay(NodeId node, Duration send_delay, Duration receive_delay) {
  get_node(node).send_delay = send_delay;
  get_node(node).receive_delay = receive_delay;
}

void Simulation::set_host_network(NodeId node, HostNetwork& network) {
  get_node(node).host_network = &network;
}

void Simulation::apply_event(const ScenarioEvent& event) {
  assert(!event.is_workload_event());
  for (const DirectionIndex direction : event.directions) {
    apply_link_event(event, links_[direction]);
  }
  for (const NodeId node : event.nodes) {
    if (event.type == EventType::kill_site || event.type == EventType::kill_node) {
      kill_node(node);
    } else if (event.type == EventType::pause_site || event.type == EventType::pause_node) {
      pause_node(node, event.duration);
    } else if (event.type == EventType::restart_site || event.type == EventType::restart_node) {
      restart_node(node, event.disk);
    }
  }
}

Result<void> Simulation::reload_topology(NodeId node_id, const Topology& topology) {
  Node& node = get_node(node_id);
  node.file = create_topology_file(topology, node.file.deployment_id);
  request_step(node, time_);
  return node.core ? node.core->get_configuration().reload_file(
                         node.file, [](const auto&) {}, get_node_time(node_id))
                   : Result<void>();
}

void Simulation::apply_topology(NodeId node_id, const Topology& topology, bool is_forced,
                                ConfigurationService::ChangeCallback callback) {
  Node& node = get_node(node_id);
  node.core->get_configuration().apply_file(create_topology_file(topology, 0), is_forced,
                                            std::move(callback), get_node_time(node_id));
  request_step(node, time_);
}

void Simulation::override_topology(NodeId node_id, const Topology& topology) {
  Node& node = get_node(node_id);
  node.topology_override = topology;
  if (node.core) {
    node.core->set_topology(topology, get_node_time(node_id));
    request_step(node, time_);
  }
}

LinkModel& Simulation::get_link(SiteId from, SiteId to) {
  return links_[link_indexes_.at({from, to})];
}

MemoryKeyValueStore& Simulation::get_metadata_store(NodeId node) {
  return get_node(node).metadata;
}

MemorySpoolDisk& Simulation::get_spool_disk(NodeId node) {
  return get_node(node).spool;
}

MemorySegmentDisk& Simulation::get_segment_disk(NodeId node) {
  return get_node(node).segments;
}

const NodeCore* Simulation::find_core(NodeId node) const {
  return get_node(node).core.get();
}

void Simulation::collect_metrics(NodeId node, MetricsSink& sink) const {
  if (const NodeCore* const core = find_core(node)) {
    core->collect_metrics(sink);
    core->get_storage().get_actor().collect_metrics(sink);
    for (size_t shard = 0; shard < core->get_backbone().get_shard_count(); ++shard) {
      core->get_backbone().get_shard(shard).collect_metrics(sink);
    }
  }
}

bool Simulation::is_paused(NodeId node_id) const {
  const Node& node = get_node(node_id);
  return time_ < std::max({node.resume_time, node.control_resume_time, node.storage_resume_time}) ||
         std::ranges::any_of(
             node.shards, [&](const SimulatedShard& shard) { return time_ < shard.resume_time; });
}

Simulation::Node& Simulation::get_node(NodeId node) const {
  return *nodes_.at(std::to_underlying(node.site)).at(node.index);
}

void Simulation::boot_node(Node& node, LocalConfiguration local) {
  const TimePoint reading{1h + Duration{random_() % max_clock_offset.count()}};
  const double drift_ppm = config_.max_clock_drift_ppm * (2 * to_unit_interval(random_()) - 1);
  node.clock = {reading, drift_ppm, time_};
  node.boot_time = time_;
  node.shards.assign(config_.node.backbone.shards.shard_count, {});
  node.control_resume_time = {};
  node.storage_resume_time = {};
  node.monitor.emplace(node.clock.get_reading(time_));
  NodeCoreConfig node_config = config_.node;
  node_config.session.get_wall_time = [this](TimePoint) { return WallTime(time_); };
  node.core = std::make_unique<NodeCore>(
      node_config, std::move(local),
      NodeIdentity{node.id, BootId{random_()},
                   to_bytes(compute_sha256(to_byte_span("simulation")))},
      NodeDevices{node, node, node.metadata, node.catalog, node.segments, node.spool, node},
      reading);
  if (node.topology_override) {
    node.core->set_topology(*node.topology_override, reading);
  }
  request_step(node, time_);
}

void Simulation::step_node(Node& node) {
  node.next_step.reset();
  node.earliest_step = time_ + config_.step_interval;
  const TimePoint now = node.clock.get_reading(time_);
  const Backbone& backbone = node.core->get_backbone();
  const std::vector<ShardIndex> running_shards = draw_running_shards(node);
  deliver_datagrams(node, running_shards, now);
  for (const ShardIndex shard : running_shards) {
    backbone.get_shard(shard).exchange_messages(now);
  }
  const bool is_storage_first = node.shards.size() > 1 && random_() % 2 == 0;
  if (is_storage_first) {
    step_storage(node, now);
  }
  if (time_ >= node.control_resume_time) {
    step_control(node, now);
  }
  if (!is_storage_first) {
    step_storage(node, now);
  }
  schedule_disk_completions(node);
  for (const ShardIndex shard : running_shards) {
    backbone.get_shard(shard).advance_time(now,
                                           {.smoothed_delay = node.monitor->get_smoothed_delay()});
  }

  const auto convert_wakeup = [&](TimePoint wakeup) {
    return node.clock.to_simulation_time(std::clamp(wakeup, now, now + 1h));
  };
  Duration next_time = std::max(
      node.control_resume_time,
      std::min({node.commands.empty() && node.tasks.empty() && node.exchange_datagrams.empty()
                    ? Duration::max()
                    : time_,
                convert_wakeup(node.core->get_next_wakeup()),
                node.metadata_completion_time.value_or(Duration::max())}));
  const Duration storage_time =
      std::min(convert_wakeup(node.core->get_storage().get_actor().get_next_wakeup()),
               node.segment_completion_time.value_or(Duration::max()));
  next_time = std::min(next_time, std::max(node.storage_resume_time, storage_time));
  for (size_t index = 0; index < node.shards.size(); ++index) {
    const SimulatedShard& shard = node.shards[index];
    const TimePoint wakeup =
        shard.socket.empty() ? backbone.get_shard(index).get_next_wakeup() : now;
    next_time = std::min(next_time, std::max(shard.resume_time, convert_wakeup(wakeup)));
  }
  request_step(
      node, node.inbox.empty() ? next_time : std::min(next_time, node.inbox.front().arrival_time));
  // A listener that kills the node empties the list.
  for (size_t index = 0; index < node.events.size(); ++index) {  // NOLINT(modernize-loop-convert)
    const CoreEvent event = std::move(node.events[index]);
    listener_.handle_core_event(node.id, event);
  }
  node.events.clear();
}

std::vector<ShardIndex> Simulation::draw_running_shards(const Node& node) {
  if (node.shards.size() == 1) {
    return time_ >= node.shards[0].resume_time ? std::vector<ShardIndex>{0}
                                               : std::vector<ShardIndex>{};
  }
  std::vector<ShardIndex> shards;
  for (size_t index = 0; index < node.shards.size(); ++index) {
    if (time_ >= node.shards[index].resume_time &&
        to_unit_interval(random_()) >= late_shard_ratio) {
      shards.push_back(index);
      std::swap(shards.back(), shards[random_() % shards.size()]);
    }
  }
  return shards;
}

void Simulation::deliver_datagrams(Node& node, std::span<const ShardIndex> running_shards,
                                   TimePoint now) {
  const size_t shard_count = node.shards.size();
  while (!node.inbox.empty() && node.inbox.front().arrival_time <= time_) {
    InFlightDatagram datagram = node.pop_datagram();
    if (DocumentExchange::is_exchange_datagram(datagram.bytes)) {
      if (datagram.arrival_time >= node.boot_time && !node.is_isolated &&
          node.exchange_datagrams.size() < max_paused_inbox_size) {
        node.exchange_datagrams.push_back(std::move(datagram.bytes));
      }
      continue;
    }
    const bool is_misdirected = shard_count > 1 && to_unit_interval(random_()) < misdirected_ratio;
    std::vector<InFlightDatagram>& socket =
        node.shards[is_misdirected ? random_() % shard_count
                                   : select_datagram_shard(datagram.bytes, shard_count)]
            .socket;
    if (datagram.arrival_time >= node.boot_time && !node.is_isolated &&
        socket.size() < max_paused_inbox_size) {
      socket.push_back(std::move(datagram));
    }
  }
  for (const ShardIndex index : running_shards) {
    Shard& shard = node.core->get_backbone().get_shard(index);
    for (const InFlightDatagram& datagram : node.shards[index].socket) {
      // The authentication tag at the end stands for all of the bytes.
      ByteReader tag(ByteSpan(datagram.bytes).last(sizeof(uint64_t)));
      trace_hash_ = mix_bits(trace_hash_ + tag.read_uint<8>() + pack_node_id(node.id)) ^
                    datagram.arrival_time.count();
      const TimePoint arrival_time = std::min(node.clock.get_reading(datagram.arrival_time), now);
      node.monitor->record_input(arrival_time, now);
      shard.handle_datagram(datagram.bytes, arrival_time, now);
    }
    node.shards[index].socket.clear();
  }
}

void Simulation::step_control(Node& node, TimePoint now) {
  if (node.metadata_completion_time && *node.metadata_completion_time <= time_) {
    node.metadata_completion_time.reset();
    node.metadata.complete_operations(now);
  }
  for (const Bytes& datagram : std::exchange(node.exchange_datagrams, {})) {
    node.core->get_configuration().handle_datagram(datagram, now);
  }
  for (EdgeCommand& command : node.commands) {
    node.core->handle_command(0, std::move(command), now);
  }
  node.commands.clear();
  for (const CoreTask& task : std::exchange(node.tasks, {})) {
    task(*node.core, now);
  }
  if (node.monitor->is_sample_due(now)) {
    node.monitor->take_sample({}, now);
    node.core->record_load({.core = node.monitor->get_load()}, now);
  }
  node.core->advance_time(now);
}

void Simulation::step_storage(Node& node, TimePoint now) {
  StorageActor& actor = node.core->get_storage().get_actor();
  const bool has_completions =
      node.segment_completion_time && *node.segment_completion_time <= time_;
  // Like its thread, the actor runs only when it has been woken.
  if (time_ < node.storage_resume_time || (!has_completions && actor.get_next_wakeup() > now) ||
      (node.shards.size() > 1 && to_unit_interval(random_()) < late_shard_ratio)) {
    return;
  }
  if (has_completions) {
    node.segment_completion_time.reset();
    node.catalog.complete_operations(now);
    node.segments.complete_operations(now);
    node.spool.complete_operations(now);
  }
  actor.run_iteration([now] { return now; });
}

void Simulation::schedule_disk_completions(Node& node) {
  const auto draw_time = [this] {
    const Duration range = config_.max_disk_latency - config_.min_disk_latency;
    return time_ + config_.min_disk_latency + Duration{random_() % (range.count() + 1)};
  };
  if (!node.metadata_completion_time && node.metadata.has_pending_operations()) {
    node.metadata_completion_time = draw_time();
  }
  if (!node.segment_completion_time &&
      (node.catalog.has_pending_operations() || node.segments.has_pending_operations() ||
       node.spool.has_pending_operations())) {
    node.segment_completion_time = draw_time();
  }
}

void Simulation::request_step(Node& node, Duration time) {
  time = std::max({time, time_, node.earliest_step, node.resume_time});
  if (!node.core || (node.next_step && *node.next_step <= time)) {
    return;
  }
  if (node.next_step) {
    steps_.erase({*node.next_step, node.id});
  }
  node.next_step = time;
  steps_.emplace(time, node.id);
}

MutableByteSpan Simulation::transmit_datagram(const Node& source, NodeId destination, size_t size) {
  std::optional<Duration> arrival_time;
  if (!source.is_isolated && source.id.site == destination.site) {
    arrival_time = time_ + config_.in_site_delay;
  } else if (!source.is_isolated) {
    LinkModel& link = get_link(source.id.site, destination.site);
    if (const std::optional<TimePoint> arrival = link.transmit_packet(size, TimePoint{time_})) {
      arrival_time = arrival->time_since_epoch();
    }
  }
  if (source.host_network != nullptr) {
    const std::optional<Duration> wait = source.host_network->enqueue_datagram(size, time_);
    arrival_time = arrival_time && wait ? std::optional(*arrival_time + *wait) : std::nullopt;
  }
  Node& target = get_node(destination);
  // Datagrams that reached a dead node are gone; those in flight may find it restarted.
  while (!target.core && !target.inbox.empty() && target.inbox.front().arrival_time <= time_) {
    target.pop_datagram();
  }
  double loss_ratio = std::max(source.loss_ratio, target.loss_ratio);
  if (const auto path = source.path_loss_ratios.find(destination);
      path != source.path_loss_ratios.end()) {
    loss_ratio = std::max(loss_ratio, path->second);
  }
  if (loss_ratio > 0 && to_unit_interval(random_()) < loss_ratio) {
    arrival_time.reset();
  }
  if (!arrival_time || source.unreachable_nodes.contains(destination) ||
      (time_ < target.resume_time && target.inbox.size() >= max_paused_inbox_size)) {
    discard_buffer_.resize(size);
    return discard_buffer_;
  }
  *arrival_time += source.send_delay + target.receive_delay;
  if (const auto path = source.path_delays.find(destination); path != source.path_delays.end()) {
    *arrival_time += path->second;
  }
  target.inbox.push_back({*arrival_time, ++datagram_count_, Bytes(size)});
  const MutableByteSpan bytes = target.inbox.back().bytes;
  std::ranges::push_heap(target.inbox, std::greater<>{});
  request_step(target, *arrival_time);
  return bytes;
}

void Simulation::take_disk_snapshots() {
  for (const auto& site_nodes : nodes_) {
    for (const std::unique_ptr<Node>& node : site_nodes) {
      if (node->core) {
        node->older_snapshot = std::exchange(
            node->newer_snapshot, {node->metadata.get_snapshot(), node->segments.get_snapshot(),
                                   node->spool.get_snapshot()});
      }
    }
  }
  schedule_action(time_ + config_.snapshot_interval, [this] { take_disk_snapshots(); });
}

}  // namespace zephyr
