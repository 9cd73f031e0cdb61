#pragma once

#include <map>
#include <numeric>
#include <random>

#include "directory/directory.h"

namespace zephyr {

struct TestLink {
  int first = 0;
  int second = 0;
  Duration delay{};
};

/// What all nodes of a `DirectoryCluster` share: an instantly converged view, and the messages.
struct DirectoryNetwork {
  struct Message {
    NodeId source;
    NodeId destination;
    Bytes payload;
  };

  Topology topology;
  std::map<std::pair<SiteId, SiteId>, Duration> link_delays;
  std::vector<NodeIndex> node_indexes;
  SiteSet failed_sites;
  std::optional<StreamRecord> record;
  std::multimap<TimePoint, Message> messages;
  std::mt19937_64 random{1};
  double loss_ratio = 0;
  Duration max_jitter{};
  /// A failure that the view does not show yet.
  bool is_first_path_failed = false;
};

/// A directory with a host that records its outputs for one stream.
class DirectoryNode final : NetworkView, MessageSender, DirectoryHost {
  DirectoryNetwork& network_;
  NodeId node_;

 public:
  DirectoryNode(DirectoryNetwork& network, NodeId node)
      : network_(network), node_(node), directory(BootId{1}, *this, *this, *this) {}

  Directory directory;
  bool is_receiving = false;
  StreamState state = StreamState::unknown;
  bool is_interrupted = false;
  bool has_home_quorum = true;
  std::vector<NodeIndex> receivers;
  SiteSet grafts;
  SiteSet destinations;
  uint32_t audience = 0;
  int destination_change_count = 0;
  bool admits_keyframes = true;
  int keyframe_request_count = 0;
  /// The holder and the requester of each group of pictures that this node has had sent.
  std::vector<std::pair<NodeId, NodeId>> reference_replies;

 private:
  NodeId get_local_node() const override { return node_; }
  const Topology& get_topology() const override { return network_.topology; }
  uint64_t get_version() const override { return network_.failed_sites.size(); }
  std::optional<NodeStatus> find_node_status(NodeId node) const override {
    return network_.failed_sites.contains(node.site)
               ? std::nullopt
               : std::optional(NodeStatus{.boot_id = BootId{1}, .is_registrar_recovered = true});
  }
  std::span<const NodeIndex> get_live_nodes(SiteId /*site*/) const override {
    return network_.node_indexes;
  }
  std::optional<NodeId> find_stream_owner(SiteId site, StreamId /*stream*/) const override {
    return NodeId{site, network_.node_indexes.back()};
  }
  std::optional<Duration> find_path_delay(SiteId site) const override {
    return site == node_.site ? 0ms : find_base_link_delay(node_.site, site).value_or(20ms);
  }
  std::optional<Duration> find_base_link_delay(SiteId first, SiteId second) const override {
    const auto link = network_.link_delays.find(std::minmax(first, second));
    return link == network_.link_delays.end() || network_.failed_sites.contains(first) ||
                   network_.failed_sites.contains(second)
               ? std::nullopt
               : std::optional(link->second);
  }

  void send_message(NodeId destination, Service /*service*/, Bytes payload,
                    const SendOptions& options, TimePoint now) override {
    Duration delay = *find_path_delay(destination.site);
    if (network_.is_first_path_failed && !options.use_two_paths && destination.site != node_.site) {
      return;
    }
    if (destination != node_) {
      if (std::bernoulli_distribution(network_.loss_ratio)(network_.random)) {
        return;
      }
      delay += Duration(network_.random() % (network_.max_jitter.count() + 1));
    }
    network_.messages.emplace(now + delay,
                              DirectoryNetwork::Message{node_, destination, std::move(payload)});
  }

  std::optional<StreamRecord> find_registrar_record(const StreamName& /*name*/) const override {
    return network_.record;
  }
  void set_receiving(const StreamName& /*name*/, bool value, TimePoint /*now*/) override {
    is_receiving = value;
  }
  void handle_stream_record(const StreamName& /*name*/, const StreamRecord& value) override {
    state = value.state;
    is_interrupted = value.is_interrupted;
  }
  void handle_home_quorum_change(const StreamName& /*name*/, bool has_quorum) override {
    has_home_quorum = has_quorum;
  }
  void set_site_receivers(StreamId /*stream*/, std::span<const NodeIndex> nodes) override {
    receivers.assign(nodes.begin(), nodes.end());
  }
  bool try_add_graft(StreamId /*stream*/, SiteId site, TimePoint /*now*/) override {
    if (!receivers.empty()) {
      grafts.insert(site);
    }
    return !receivers.empty();
  }
  void remove_graft(StreamId /*stream*/, SiteId site) override { grafts.erase(site); }
  void set_destinations(StreamId /*stream*/, const SiteSet& sites, uint32_t viewer_count,
                        const SiteSet& /*fetching_sites*/, TimePoint /*now*/) override {
    destination_change_count += sites != destinations ? 1 : 0;
    destinations = sites;
    audience = viewer_count;
  }
  void delegate_reference_request(StreamId /*stream*/, NodeId holder, NodeId requester,
                                  TimePoint /*now*/) override {
    reference_replies.emplace_back(holder, requester);
  }
  bool try_send_reference_frames(StreamId /*stream*/, NodeId requester,
                                 TimePoint /*now*/) override {
    reference_replies.emplace_back(node_, requester);
    return true;
  }
  bool try_request_publisher_keyframe(StreamId /*stream*/, TimePoint /*now*/) override {
    keyframe_request_count += admits_keyframes ? 1 : 0;
    return admits_keyframes;
  }
};

/// Directories in virtual time. Node 0 of site 0 is the only registrar, and the last node of each
/// site is the stream's owner.
class DirectoryCluster {
 public:
  DirectoryCluster(int site_count, int node_count, const std::vector<TestLink>& links) {
    network_.node_indexes.resize(node_count);
    std::iota(network_.node_indexes.begin(), network_.node_indexes.end(), 0);
    for (int site = 0; site < site_count; ++site) {
      network_.topology.sites.push_back({.id = static_cast<SiteId>(site),
                                         .name = std::to_string(site),
                                         .region = "home",
                                         .nodes = std::vector<NodeSpec>(node_count)});
    }
    network_.topology.cells = {{.region = "home", .members = {NodeId{}}}};
    for (const TestLink& link : links) {
      const auto first = static_cast<SiteId>(link.first);
      const auto second = static_cast<SiteId>(link.second);
      network_.topology.links.push_back({first, second, 1000});
      network_.link_delays[std::minmax(first, second)] = link.delay;
    }
    for (const SiteSpec& site : network_.topology.sites) {
      for (const NodeIndex index : network_.node_indexes) {
        nodes_.try_emplace({site.id, index}, network_, NodeId{site.id, index});
      }
    }
  }

  [[nodiscard]] const StreamName& get_name() const { return name_; }
  DirectoryNode& get_node(int site, int index = 0) {
    return nodes_.at({static_cast<SiteId>(site), static_cast<NodeIndex>(index)});
  }
  DirectoryNode& get_owner(int site) { return get_node(site, network_.node_indexes.back()); }

  size_t count_entries(int site) {
    size_t count = 0;
    for (const NodeIndex index : network_.node_indexes) {
      count += get_node(site, index).directory.get_entry_count();
    }
    return count;
  }

  void set_viewer_count(int site, int index, uint32_t viewer_count) {
    get_node(site, index).directory.set_viewer_count(name_, viewer_count, now_);
  }
  void request_keyframe(int site, int index) {
    get_node(site, index).directory.request_keyframe(name_, now_);
  }
  void request_reference_frames(int site, int index) {
    get_node(site, index).directory.request_reference_frames(name_, now_);
  }
  void expedite_watch(int site, int index) {
    get_node(site, index).directory.expedite_watch(name_, now_);
  }
  void publish_stream(int site, uint64_t generation) {
    network_.record = {{generation}, StreamState::live, {static_cast<SiteId>(site), 0}};
    get_node(0).directory.handle_registrar_record(name_, *network_.record, now_);
  }
  void end_interrupted_session() {
    StreamRecord& record = network_.record.value();
    record.state = StreamState::ended;
    record.end_sequence = {1};
    record.is_interrupted = true;
    get_node(0).directory.handle_registrar_record(name_, record, now_);
  }
  void fail_site(int site) {
    network_.failed_sites.insert(static_cast<SiteId>(site));
    notify_network_change();
  }
  /// The nodes of `site` continue with the entries that they had.
  void restore_site(int site) {
    network_.failed_sites.erase(static_cast<SiteId>(site));
    notify_network_change();
  }
  void fail_first_paths() { network_.is_first_path_failed = true; }
  void set_message_faults(double loss_ratio, Duration max_jitter) {
    network_.loss_ratio = loss_ratio;
    network_.max_jitter = max_jitter;
  }

  void run_for(Duration duration) {
    for (const TimePoint end = now_ + duration; now_ < end; now_ += 1ms) {
      while (!network_.messages.empty() && network_.messages.begin()->first <= now_) {
        const auto message = network_.messages.extract(network_.messages.begin());
        const auto& [source, destination, payload] = message.mapped();
        nodes_.at(destination).directory.handle_message(source, payload, now_);
      }
      for (auto& [id, node] : nodes_) {
        if (!network_.failed_sites.contains(id.site) && node.directory.get_next_wakeup() <= now_) {
          node.directory.advance_time(now_);
        }
      }
    }
  }

 private:
  void notify_network_change() {
    for (auto& [id, node] : nodes_) {
      node.directory.handle_network_change();
    }
  }

  StreamName name_ = *StreamName::parse("home.stream");
  DirectoryNetwork network_;
  std::map<NodeId, DirectoryNode> nodes_;
  TimePoint now_{100s};
};

}  // namespace zephyr
