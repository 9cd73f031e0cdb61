#pragma once

#include <map>
#include <random>
#include <set>

#include "storage/catalog/memory_catalog_database.h"
#include "storage/memory_key_value_store.h"
#include "storage/memory_segment_disk.h"
#include "storage/spool/memory_spool_disk.h"
#include "storage/storage.h"
#include "storage/test_segments.h"
#include "wire/storage.pb.h"

namespace zephyr {

/// `Storage` instances in virtual time, one per site, joined by a lossy message network. Site `n`
/// is in region `r(n / sites_per_region)`, and a message takes 5 ms per site between its ends.
class StorageCluster {
 public:
  struct Node final : NetworkView, MessageSender, StorageListener {
    Node(StorageCluster& owner, size_t site_index) : cluster(owner), site(site_index) {}

    [[nodiscard]] NodeId get_local_node() const override { return get_node_id(site); }
    [[nodiscard]] const Topology& get_topology() const override {
      return topology ? *topology : cluster.topology;
    }
    [[nodiscard]] uint64_t get_version() const override { return 0; }
    [[nodiscard]] std::optional<NodeStatus> find_node_status(NodeId node) const override;
    [[nodiscard]] std::span<const NodeIndex> get_live_nodes(SiteId id) const override;
    [[nodiscard]] std::optional<NodeId> find_stream_owner(SiteId, StreamId) const override {
      return std::nullopt;
    }
    [[nodiscard]] std::optional<Duration> find_path_delay(SiteId id) const override;
    [[nodiscard]] std::optional<Duration> find_base_link_delay(SiteId, SiteId) const override {
      return std::nullopt;
    }
    void send_message(NodeId destination, Service service, Bytes payload,
                      const SendOptions& options, TimePoint now) override;
    void handle_segment_acknowledged(const SegmentAcknowledged& event) override {
      (event.is_durable ? cluster.acknowledged_ids : cluster.stored_ids).insert(event.id);
      if (event.is_durable) {
        acknowledged_ids.push_back(event.id);
      }
    }
    void handle_segment_outcome(const StreamName&, const Epoch&, uint32_t segment_index,
                                SegmentOutcome outcome) override {
      cluster.outcomes[outcome].push_back(segment_index);
    }
    void handle_segments_listed(SegmentsListed event) override { listing = std::move(event); }
    void handle_segment_fetched(SegmentFetched event) override {
      fetched.push_back(std::move(event.bytes));
    }
    [[nodiscard]] std::optional<uint64_t> find_live_generation(StreamId, std::string_view,
                                                               TimePoint) const override {
      return live_generation;
    }

    StorageCluster& cluster;
    size_t site;
    BootId boot_id{};
    /// Replaces the cluster's configuration at the node's next start.
    std::optional<StorageConfig> config;
    /// Replaces the cluster's topology.
    std::optional<Topology> topology;
    /// What the local registrar reports for every stream.
    std::optional<uint64_t> live_generation;
    bool has_declared_loss = false;
    bool is_isolated = false;
    /// Only nodes with the same index reach each other.
    size_t partition_index = 0;
    /// A site to which only this node has no path.
    std::optional<size_t> unreachable_site;
    /// Runs no timer and sees no change of the view; set it while `is_isolated`.
    bool is_paused = false;
    bool is_disk_stalled = false;
    MemoryKeyValueStore metadata;
    MemoryCatalogDatabase catalog{metadata};
    MemorySegmentDisk disk;
    MemorySpoolDisk spool;
    std::unique_ptr<Storage> storage;
    std::vector<SegmentId> acknowledged_ids;
    std::optional<SegmentsListed> listing;
    std::vector<Result<SharedBytes>> fetched;
  };

  /// Returns after the catalog has recovered.
  explicit StorageCluster(const StorageConfig& config = {}, size_t region_count = 3,
                          size_t sites_per_region = 3, uint64_t seed = 1);

  static NodeId get_node_id(size_t site) { return {static_cast<SiteId>(site), 0}; }

  Node& get_node(size_t site) { return *nodes_[site]; }
  [[nodiscard]] size_t get_site_count() const { return nodes_.size(); }

  void run_for(Duration duration);
  void kill_node(size_t site);
  void start_node(size_t site);
  /// Kills the node and starts it with empty disks.
  void wipe_node(size_t site);
  void set_isolated(size_t site, bool is_isolated);
  void set_full(size_t site, bool is_full);
  void set_hung(size_t site, bool is_hung);
  /// Tells every running node that the view or `topology` has changed.
  void announce_change();

  /// Uploads a segment of `name` through `site`, and remembers its bytes.
  SegmentId upload_segment(size_t site, const StreamName& name, uint32_t index,
                           size_t payload_bytes = 150'000, uint64_t seed = 0);
  SegmentsListed request_listing(size_t site, const ListSegments& request);
  /// Also fails if the listing has missing segments.
  Result<std::vector<SegmentInfo>> list_segments(size_t site, const StreamName& name);
  Result<SharedBytes> fetch_segment(size_t site, const StreamName& name, const SegmentId& id);

  /// Checks that `site` lists every acknowledged segment of `name` and fetches its exact bytes.
  testing::AssertionResult check_replay(size_t site, const StreamName& name);
  /// The sites whose disks have an intact copy, and the number of their regions.
  [[nodiscard]] std::vector<size_t> find_holders(const SegmentId& id) const;
  [[nodiscard]] size_t count_regions(const SegmentId& id) const;
  double get_metric(size_t site, std::string_view name);

  Topology topology;
  TimePoint now{1h};
  /// Applies to `list_segments`, `fetch_segment` and `check_replay`.
  bool allows_partial = false;
  /// For a test that skips indexes: `missing_segments` omits the ids that were never uploaded.
  bool ignores_skipped_indexes = false;
  /// Without the periodic comparison of the event logs.
  uint64_t sent_bytes = 0;
  double loss_ratio = 0;
  double duplicate_ratio = 0;
  /// Returns an extra delay for a message, or nothing to drop it. The view does not notice.
  std::function<std::optional<Duration>(size_t source, size_t destination)> filter;
  /// Changes each message, to model another release.
  std::function<void(proto::storage::Envelope&)> edit_envelope;
  std::set<SegmentId> acknowledged_ids;
  /// Confirmed with one copy.
  std::set<SegmentId> stored_ids;
  /// The segment indexes that each outcome was reported for, in order.
  std::map<SegmentOutcome, std::vector<uint32_t>> outcomes;
  std::mt19937_64 random;

 private:
  struct Message {
    size_t source;
    size_t destination;
    Bytes payload;
  };

  [[nodiscard]] bool can_reach(size_t source, size_t destination) const;
  void run_until(const std::function<bool()>& is_done);

  StorageConfig config_;
  std::vector<std::unique_ptr<Node>> nodes_;
  std::multimap<TimePoint, Message> messages_;
  std::map<SegmentId, SharedBytes> uploaded_bytes_;
};

}  // namespace zephyr
