#include "session/session_cluster.h"

#include <spdlog/spdlog.h>

#include "base/byte_codec.h"
#include "metric_sum.h"

namespace zephyr {
namespace {

constexpr Duration step_duration = 1ms;

size_t to_node_number(NodeId node) {
  return std::to_underlying(node.site) + node.index;
}

}  // namespace

class SessionCluster::Node final : public NetworkView,
                                   public MessageSender,
                                   public SessionListener,
                                   public ConfigurationHost,
                                   public DatagramSink {
 public:
  Node(SessionCluster& cluster, size_t index) : cluster_(cluster), index_(index) {}

  NodeId get_local_node() const override { return cluster_.to_node_id(index_); }
  const Topology& get_topology() const override { return topology; }
  uint64_t get_version() const override { return view_version; }
  std::optional<NodeStatus> find_node_status(NodeId node) const override {
    const size_t other = to_node_number(node);
    const bool is_reachable =
        cluster_.is_running(other) && !cluster_.failed_links_.contains({index_, other});
    const Node& state = *cluster_.nodes_[other];
    return is_reachable && topology.find_node(node) ? std::optional(state.get_status())
                                                    : std::nullopt;
  }
  std::span<const NodeIndex> get_live_nodes(SiteId site) const override {
    return std::to_underlying(site) == cluster_.last_site_ ? std::span(last_site_nodes)
                                                           : std::span<const NodeIndex>();
  }
  std::optional<NodeId> find_stream_owner(SiteId, StreamId) const override { return {}; }
  std::optional<Duration> find_path_delay(SiteId) const override { return cluster_.path_delay_; }
  std::optional<Duration> find_base_link_delay(SiteId, SiteId) const override { return {}; }

  void send_message(NodeId destination_id, Service service, Bytes payload, const SendOptions&,
                    TimePoint) override {
    assert(payload.size() <= max_message_bytes);
    const size_t destination = to_node_number(destination_id);
    ++cluster_.message_count_;
    if (cluster_.failed_links_.contains({index_, destination})) {
      return;
    }
    const bool is_within_site = destination_id.site == get_local_node().site &&
                                get_live_nodes(destination_id.site).size() > 1;
    do {
      const std::optional<Duration> delay =
          cluster_.delay_function_ && service == Service::session
              ? cluster_.delay_function_(index_, destination,
                                         *parse_message<session_proto::Message>(payload))
              : (is_within_site ? 0ms : cluster_.path_delay_);
      if (delay) {
        cluster_.messages_.emplace(cluster_.now_ + *delay,
                                   Message{index_, destination, payload, service});
      }
    } while (cluster_.random_() % 100 < cluster_.duplicate_percent_);
  }

  void handle_ticket_issued(TicketIssued event, TimePoint) override {
    PublisherHistory& history = cluster_.histories_[std::to_underlying(event.publisher)];
    history.ticket = event.ticket;
    history.last_contention_time = event.last_contention_time;
    const uint64_t generation = ByteReader(ByteSpan(event.ticket).subspan(1)).read_uint<8>();
    if (generation <= history.earlier_generation) {
      cluster_.violations_.push_back(fmt::format("ticket generation {} follows generation {}",
                                                 generation, history.earlier_generation));
    }
    uint64_t& highest = cluster_.highest_generations_[history.name.get_text()];
    highest = std::max(highest, generation);
  }
  void handle_epoch_confirmed(PublisherId publisher, TimePoint end_time, bool, TimePoint) override {
    cluster_.histories_[std::to_underlying(publisher)].confirmed_end_time = end_time;
  }
  void handle_claim_accepted(PublisherId publisher, const Epoch& epoch, TimePoint) override {
    PublisherHistory& history = cluster_.histories_[std::to_underlying(publisher)];
    history.epoch = epoch;
    history.accept_time = cluster_.now_;
    Epoch& highest = cluster_.highest_epochs_[history.name.get_text()];
    highest = std::max(highest, epoch);
    cluster_.accepted_publishers_.push_back(publisher);
  }
  FrameSequence get_end_sequence(PublisherId, TimePoint) const override { return end_sequence; }
  uint64_t get_highest_recorded_generation() const override { return 0; }
  void handle_publisher_closed(PublisherClosed event, TimePoint) override {
    PublisherHistory& history = cluster_.histories_[std::to_underlying(event.publisher)];
    if (std::exchange(history.is_gone, true)) {
      cluster_.violations_.emplace_back("a closed publisher received PublisherClosed");
    }
    history.closure = std::move(event);
  }
  void handle_record_change(const StreamName& name, const StreamRecord& record,
                            TimePoint) override {
    if (sessions->find_record(name) != record) {
      cluster_.violations_.emplace_back("find_record differs from the reported record");
    }
  }
  void handle_isolation_change(bool, TimePoint) override {}

  void store_state(Bytes state, KeyValueStore::CommitCallback callback) override {
    disk.commit_writes({{std::string(configuration_file_name), std::move(state)}},
                       std::move(callback));
  }
  void request_restart(const LocalConfiguration& local) override { restart_configuration = local; }
  DatagramSink& get_exchange_sink() override { return *this; }
  MutableByteSpan allocate_datagram(NodeId destination_id, size_t size) override {
    const size_t destination = to_node_number(destination_id);
    const bool is_lost = cluster_.failed_links_.contains({index_, destination});
    Message message{index_, destination, Bytes(size), std::nullopt};
    return cluster_.messages_
        .emplace(is_lost ? never : cluster_.now_ + cluster_.path_delay_, std::move(message))
        ->second.payload;
  }

  [[nodiscard]] NodeStatus get_status() const {
    return {.boot_id = boot_id,
            .is_registrar_recovered = sessions->is_recovered(),
            .configuration_version =
                configuration && !sessions->is_merging() ? configuration->get_stored_version() : 0,
            .founding_digest = configuration ? configuration->get_founding_digest() : 0};
  }
  [[nodiscard]] TopologyFile read_file() const {
    return {"topology.toml", file, cluster_.deployment_id_, {}, compute_content_digest(file)};
  }
  [[nodiscard]] LocalConfiguration read_configuration() const {
    LocalConfiguration local;
    disk.scan_prefix(configuration_file_name, [&](std::string_view, ByteSpan state) {
      local = get_value_or_throw(LocalConfiguration::decode_state(state));
    });
    local.set_file(read_file(), /*has_local_addresses=*/false);
    return local;
  }
  void apply_topology(const Topology& next, TimePoint now) {
    sessions->set_cells(next, now);
    topology = next;
    ++view_version;
    sessions->handle_network_change(now);
  }

  std::optional<ConfigurationService> configuration;
  std::optional<LocalConfiguration> restart_configuration;
  NodeStatus advertised_status;
  Topology file;
  Topology topology;
  uint64_t view_version = 0;
  uint64_t unpacked_entry_count = 0;
  BootId boot_id{};
  MemoryKeyValueStore disk;
  std::optional<Sessions> sessions;
  TimePoint clock;
  double clock_rate = 1;
  /// On the cluster's clock.
  TimePoint pause_end;
  /// The `now` of the messages that the node reads first after its pause.
  std::optional<TimePoint> stale_clock;
  std::vector<Message> inbox;
  /// The live nodes of the last site.
  std::vector<NodeIndex> last_site_nodes;

 private:
  SessionCluster& cluster_;
  size_t index_;
};

SessionCluster::SessionCluster(size_t node_count, size_t member_count, SessionConfig config,
                               bool has_configuration, size_t last_site_size)
    : config_(std::move(config)),
      has_configuration_(has_configuration),
      last_site_(node_count - last_site_size) {
  spdlog::set_level(spdlog::level::off);
  Topology topology{.cells = {{.region = "home"}}};
  for (size_t node = 0; node <= last_site_; ++node) {
    topology.sites.push_back({.id = to_node_id(node).site,
                              .name = fmt::format("site{}", node),
                              .region = "home",
                              .nodes = {{}}});
    for (size_t other = 0; other < node; ++other) {
      topology.links.push_back({to_node_id(other).site, to_node_id(node).site, 100});
    }
  }
  topology.sites.back().nodes.resize(last_site_size);
  for (size_t node = 0; node < member_count; ++node) {
    topology.cells[0].members.push_back(to_node_id(node));
  }
  for (size_t node = 0; node < node_count; ++node) {
    nodes_.push_back(std::make_unique<Node>(*this, node));
    nodes_.back()->file = topology;
  }
  deployment_id_ = compute_founding_digest(topology);
  for (size_t node = 0; node < node_count; ++node) {
    restart_node(node);
  }
}

SessionCluster::~SessionCluster() = default;

NodeId SessionCluster::to_node_id(size_t node) const {
  const size_t site = std::min(node, last_site_);
  return {static_cast<SiteId>(site), static_cast<NodeIndex>(node - site)};
}

void SessionCluster::run_step() {
  now_ += step_duration;
  while (!messages_.empty() && messages_.begin()->first <= now_) {
    Message message = std::move(messages_.extract(messages_.begin()).mapped());
    if (is_running(message.destination)) {
      nodes_[message.destination]->inbox.push_back(std::move(message));
    }
  }
  for (const auto& node : nodes_) {
    node->clock += std::chrono::round<Duration>(step_duration * node->clock_rate);
  }
  for (const auto& node : nodes_) {
    if (!node->sessions || node->pause_end > now_) {
      continue;
    }
    node->disk.complete_operations(node->clock);
    const std::vector<Message> inbox = std::exchange(node->inbox, {});
    const TimePoint read_time = std::exchange(node->stale_clock, {}).value_or(node->clock);
    for (const Message& message : inbox) {
      if (message.service == Service::session) {
        node->sessions->handle_message(to_node_id(message.source), message.payload, read_time);
      }
    }
    if (has_configuration_) {
      run_configuration(*node, inbox);
    }
    if (node->sessions->get_next_wakeup() <= node->clock) {
      node->sessions->advance_time(node->clock);
    }
    const uint64_t entry_count = node->sessions->get_unpacked_entry_count();
    max_step_entry_count_ =
        std::max(max_step_entry_count_,
                 entry_count - std::exchange(node->unpacked_entry_count, entry_count));
  }
  check_leases();
}

void SessionCluster::run_configuration(Node& node, std::span<const Message> inbox) {
  ConfigurationService& service = node.configuration.value();
  for (const Message& message : inbox) {
    if (!message.service) {
      service.handle_datagram(message.payload, node.clock);
    } else if (message.service == Service::configuration) {
      service.handle_message(to_node_id(message.source), message.payload);
    }
  }
  service.advance_time(node.clock);
  if (node.restart_configuration) {
    restart_node(to_node_number(node.get_local_node()));
    return;
  }
  if (std::exchange(node.advertised_status, node.get_status()) == node.get_status()) {
    return;
  }
  notify_network_change();
  const Configuration* document = service.get_local().find_configuration();
  if (document &&
      documents_.try_emplace(document->topology.version, *document).first->second != *document) {
    violations_.push_back(fmt::format("version {} has two documents", document->topology.version));
  }
}

void SessionCluster::check_leases() {
  std::erase_if(accepted_publishers_, [&](PublisherId publisher) {
    const PublisherHistory& history = get_history(publisher);
    const Epoch& highest = highest_epochs_.at(history.name.get_text());
    const auto has_closed_session = [&](const PublisherHistory& other) {
      return other.has_closed_earlier_attempts && other.epoch == highest &&
             highest.generation == history.epoch->generation &&
             highest.start_nonce == history.epoch->start_nonce;
    };
    const bool is_violation = *history.epoch < highest && has_lease(publisher) &&
                              std::ranges::none_of(histories_, has_closed_session);
    if (is_violation) {
      violations_.push_back(fmt::format("node {} holds a superseded lease on {} at {} ms",
                                        history.node, history.name.get_text(),
                                        to_milliseconds(now_.time_since_epoch())));
    }
    return is_violation || history.is_gone;
  });
}

void SessionCluster::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool SessionCluster::run_until(const std::function<bool()>& condition, Duration timeout) {
  for (const TimePoint end = now_ + timeout; now_ < end && !condition();) {
    run_step();
  }
  return condition();
}

bool SessionCluster::run_until_ready() {
  return run_until([&] {
    return std::ranges::all_of(
        nodes_, [](const auto& node) { return !node->sessions || node->sessions->is_ready(); });
  });
}

bool SessionCluster::run_until_accepted(PublisherId publisher, Duration timeout) {
  return run_until([&] { return get_history(publisher).epoch.has_value(); }, timeout);
}

void SessionCluster::stop_node(size_t node) {
  nodes_[node]->disk.simulate_crash();
  nodes_[node]->sessions.reset();
  nodes_[node]->configuration.reset();
  nodes_[node]->inbox.clear();
  nodes_[node]->pause_end = now_;
  nodes_[node]->stale_clock.reset();
  for (PublisherHistory& history : histories_) {
    history.is_gone |= history.node == node;
  }
  notify_network_change();
}

void SessionCluster::restart_node(size_t node, uint64_t declared_incarnation) {
  stop_node(node);
  Node& state = *nodes_[node];
  state.clock = TimePoint(Duration(random_() % 1'000'000'000'000));
  state.boot_id = BootId{random_()};
  LocalConfiguration local;
  state.topology = state.file;
  if (has_configuration_) {
    local = std::exchange(state.restart_configuration, {}).value_or(state.read_configuration());
    state.topology = local.build_topology();
  }
  SessionConfig config = config_;
  config.declared_incarnation = declared_incarnation;
  config.get_receive_time = [&state](TimePoint) { return state.clock; };
  state.sessions.emplace(config, state.boot_id, to_byte_span("secret"), state, state, state.disk,
                         state, state.clock);
  state.unpacked_entry_count = state.sessions->get_unpacked_entry_count();
  if (has_configuration_) {
    state.configuration.emplace(
        ConfigurationService::Config{state.boot_id, to_bytes(to_byte_span("secret")),
                                     config.boot_silence,
                                     std::bind_front(&Node::apply_topology, &state)},
        std::move(local), ConfigurationService::Environment{state, state, state}, state.clock);
  }
  notify_network_change();
}

CellSpec SessionCluster::get_cell(size_t node) const {
  return nodes_[node]->sessions.value().get_cells().front();
}

void SessionCluster::pause_node(size_t node, Duration duration) {
  nodes_[node]->pause_end = now_ + duration;
}

void SessionCluster::pause_node_within_step(size_t node, Duration duration) {
  pause_node(node, duration);
  nodes_[node]->stale_clock = nodes_[node]->clock;
}

void SessionCluster::set_clock_rate(size_t node, double rate) {
  nodes_[node]->clock_rate = rate;
}

bool SessionCluster::reload_members(size_t node, uint32_t version,
                                    const std::vector<size_t>& members) {
  CellSpec& cell = nodes_[node]->file.cells[0];
  cell.version = version;
  cell.members.clear();
  std::ranges::transform(members, std::back_inserter(cell.members),
                         std::bind_front(&SessionCluster::to_node_id, this));
  Node& state = *nodes_[node];
  if (state.configuration) {
    return state.configuration->reload_file(
                                  state.read_file(), [](const auto&) {}, state.clock)
        .has_value();
  }
  if (state.sessions) {
    state.apply_topology(state.file, state.clock);
  }
  notify_network_change();
  return true;
}

Topology& SessionCluster::get_topology(size_t node) {
  return nodes_[node]->file;
}

ConfigurationService& SessionCluster::get_configuration(size_t node) {
  return nodes_[node]->configuration.value();
}

void SessionCluster::notify_network_change() {
  for (const auto& node : nodes_) {
    if (node->sessions) {
      ++node->view_version;
      node->last_site_nodes.clear();
      for (size_t other = last_site_; other < nodes_.size(); ++other) {
        if (node->find_node_status(to_node_id(other))) {
          node->last_site_nodes.push_back(to_node_id(other).index);
        }
      }
      node->sessions->handle_network_change(node->clock);
    }
  }
}

void SessionCluster::set_link(size_t source, size_t destination, bool is_up) {
  if (is_up) {
    failed_links_.erase({source, destination});
  } else if (source != destination) {
    failed_links_.emplace(source, destination);
  }
  notify_network_change();
}

void SessionCluster::disconnect_node(size_t node, const std::vector<size_t>& others) {
  for (const size_t other : others) {
    set_link(node, other, false);
    set_link(other, node, false);
  }
}

void SessionCluster::isolate_node(size_t node) {
  for (size_t other = 0; other < nodes_.size(); ++other) {
    disconnect_node(node, {other});
  }
}

void SessionCluster::set_path_delay(Duration delay) {
  path_delay_ = delay;
  notify_network_change();
}

void SessionCluster::restore_links() {
  failed_links_.clear();
  notify_network_change();
}

PublisherId SessionCluster::add_publisher(size_t node, std::string_view name) {
  PublisherHistory history{.node = node, .name = get_value_or_throw(StreamName::parse(name))};
  history.earlier_generation = highest_generations_[history.name.get_text()];
  histories_.push_back(std::move(history));
  return PublisherId{histories_.size() - 1};
}

PublisherId SessionCluster::request_ticket(size_t node, std::string_view name) {
  const PublisherId publisher = add_publisher(node, name);
  get_sessions(node).request_ticket({publisher, get_history(publisher).name}, nodes_[node]->clock);
  return publisher;
}

PublisherId SessionCluster::claim_stream(size_t node, std::string_view name, Bytes ticket,
                                         uint32_t attempt, bool is_resume_only,
                                         const PublishOptions& options) {
  const PublisherId publisher = add_publisher(node, name);
  get_sessions(node).claim_stream(
      {publisher, get_history(publisher).name, std::move(ticket), attempt, options, is_resume_only},
      nodes_[node]->clock);
  return publisher;
}

PublisherId SessionCluster::claim_after_closing(size_t node, std::string_view name, Bytes ticket,
                                                uint32_t attempt) {
  const PublisherId publisher = add_publisher(node, name);
  histories_[std::to_underlying(publisher)].has_closed_earlier_attempts = true;
  get_sessions(node).claim_stream({publisher,
                                   get_history(publisher).name,
                                   std::move(ticket),
                                   attempt,
                                   {.has_closed_earlier_attempts = true}},
                                  nodes_[node]->clock);
  return publisher;
}

Bytes SessionCluster::obtain_ticket(size_t node, std::string_view name) {
  const PublisherId publisher = request_ticket(node, name);
  if (!run_until([&] { return !get_history(publisher).ticket.empty(); })) {
    throw_error("node {} issued no ticket for {}", node, name);
  }
  return get_history(publisher).ticket;
}

TimePoint SessionCluster::get_node_time(size_t node) const {
  return nodes_[node]->clock;
}

void SessionCluster::query_epoch(PublisherId publisher) {
  PublisherHistory& history = histories_[std::to_underlying(publisher)];
  history.is_gone = false;
  get_sessions(history.node)
      .query_epoch(publisher, history.name, history.epoch.value(), get_node_time(history.node));
}

void SessionCluster::close_publisher(PublisherId publisher, bool ends_stream) {
  PublisherHistory& history = histories_[std::to_underlying(publisher)];
  if (!std::exchange(history.is_gone, true)) {
    get_sessions(history.node)
        .close_publisher({publisher, ends_stream}, nodes_[history.node]->clock);
  }
}

bool SessionCluster::is_running(size_t node) const {
  return nodes_[node]->sessions.has_value();
}

bool SessionCluster::has_lease(PublisherId publisher) const {
  const Node& node = *nodes_[get_history(publisher).node];
  return node.sessions && node.sessions->find_leased_epoch(publisher, node.clock);
}

const PublisherHistory& SessionCluster::get_history(PublisherId publisher) const {
  return histories_[std::to_underlying(publisher)];
}

Sessions& SessionCluster::get_sessions(size_t node) {
  return nodes_[node]->sessions.value();
}

MemoryKeyValueStore& SessionCluster::get_disk(size_t node) {
  return nodes_[node]->disk;
}

StreamState SessionCluster::get_state(size_t node, std::string_view name) {
  const StreamName stream = get_value_or_throw(StreamName::parse(name));
  return get_sessions(node).find_record(stream).value_or(StreamRecord{}).state;
}

double SessionCluster::get_metric(size_t node, std::string_view name) {
  return sum_metric(get_sessions(node), name);
}

}  // namespace zephyr
