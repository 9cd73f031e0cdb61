#pragma once

#include <atomic>
#include <functional>

#include "edge/fair_share_index.h"
#include "edge/live_stream.h"
#include "edge/write_scheduler.h"

namespace zephyr {

/// Ends an evicted viewer and tells its client the reason. May destroy the subscription.
using EvictionHandler = std::function<void(const std::string& reason)>;

/// Shares a worker's limits on viewers and on waiting streams among its clients. Below a limit no
/// client is restricted, so that any number of users may share an address. At a limit, a new viewer
/// evicts from the client that holds the most. Sans-I/O; see docs/limits.md.
class ViewerQuota {
 public:
  /// A player needs no more subscriptions per connection. Further ones are *bulk* subscriptions.
  static constexpr size_t max_player_subscription_count = 4;
  /// A waiting stream with this many viewers is charged to no client, and is never evicted.
  static constexpr size_t min_audience_size = 8;
  /// This many take a tenth of a core, so their eviction would end no overload.
  static constexpr size_t min_udp_viewer_count = 128;

  /// `edge_waiting_count` is shared by the workers. The references outlive this object.
  ViewerQuota(const EdgeConfig& config, EdgeStatistics& statistics,
              std::atomic<size_t>& edge_waiting_count);

  /// Without `evict`, an eviction calls `WriteTarget::close_target`.
  std::unique_ptr<Subscription> create_subscription(LiveStream& stream, WriteTarget& target,
                                                    ViewerEncoder& encoder,
                                                    const SubscriptionOptions& options,
                                                    EvictionHandler evict, TimePoint now);

  /// Call before `target` subscribes to a stream that has no viewer at this worker. Fails if the
  /// limit is reached and no other client holds more waiting streams.
  Result<void> reserve_waiting_stream(WriteTarget& target);
  /// Call at the limit of viewers. Returns true if a viewer was evicted in favor of `target`.
  bool try_reserve_viewer(const WriteTarget& target);
  [[nodiscard]] bool has_evictable_viewer() { return find_evictable_viewer() != nullptr; }

  /// Evicts a tenth of the native viewers on UDP beyond `min_udp_viewer_count`. They resume at
  /// another edge, and unlike viewers on TCP they cost no less when the worker is late.
  void evict_newest_udp_viewers(const std::string& reason);

  /// The viewers of `name` no longer wait.
  void handle_stream_start(const StreamName& name);
  /// True if a viewer that is not a bulk subscription waits for `name`.
  [[nodiscard]] bool has_waiting_player(const StreamName& name) const;

 private:
  template <typename Tag>
  using Hook = boost::intrusive::list_base_hook<boost::intrusive::tag<Tag>>;
  using AudienceHook = Hook<struct AudienceTag>;
  using WaitingHook = Hook<struct WaitingTag>;
  using BulkHook = Hook<struct BulkTag>;
  using UdpHook = Hook<struct UdpTag>;

  class Viewer final : public Subscription,
                       public AudienceHook,
                       public WaitingHook,
                       public BulkHook,
                       public UdpHook {
   public:
    Viewer(ViewerQuota& owner, LiveStream& stream, WriteTarget& write_target,
           ViewerEncoder& encoder, const SubscriptionOptions& options, EvictionHandler handler,
           TimePoint now);
    ~Viewer() override;

    ViewerQuota& quota;
    WriteTarget& target;
    EvictionHandler evict;
  };

  /// The viewers of a waiting stream, players first. The stream is charged to the first one.
  using Audience = boost::intrusive::list<Viewer, boost::intrusive::base_hook<AudienceHook>>;

  void update_audience(const std::string& name, const auto& change_audience);
  void remove_viewer(Viewer& viewer);
  void evict_viewer(Viewer& viewer, const std::string& reason);
  Viewer* find_evictable_viewer();

  const EdgeConfig& config_;
  EdgeStatistics& statistics_;
  std::atomic<size_t>& edge_waiting_count_;
  /// By the name of the main rendition.
  absl::node_hash_map<std::string, Audience> audiences_;
  /// One viewer for each waiting stream that is charged to a client.
  FairShareIndex<Viewer, WaitingHook> waiting_streams_;
  FairShareIndex<Viewer, BulkHook> bulk_viewers_;
  /// Oldest first.
  boost::intrusive::list<Viewer, boost::intrusive::base_hook<UdpHook>> udp_viewers_;
};

}  // namespace zephyr
