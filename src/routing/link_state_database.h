#pragma once

#include <map>
#include <set>

#include "base/message_sender.h"
#include "base/metrics.h"
#include "base/site_set.h"
#include "base/token_bucket.h"
#include "routing/advertisement.h"
#include "routing/router_config.h"

namespace zephyr {

/// How the database changed, in increasing order of consequence.
enum class DatabaseChange : uint8_t {
  none,
  /// No difference is likely to change a placement or the choice of an edge.
  routine,
  measurements,
  /// The status of a live node, or a base delay. Overload changes both repeatedly.
  status,
  /// The live nodes, or a link's up/down state.
  structure,
};

/// Holds the newest advertisement of each site and floods it. The node that originates an
/// advertisement, or receives it from another site, passes it to the rest of its own site and to
/// one live node of every other linked site; a gateway serves each site to which it has no channel.
/// A node that its site's advertisement omits gets its own copy. Periodic digests repair what
/// flooding loses.
class LinkStateDatabase {
 public:
  LinkStateDatabase(const RouterConfig& config, NodeId local_node, MessageSender& sender,
                    TimePoint first_digest_time);

  /// Sets the stamp's sequence above the stored one, then stores and floods `advertisement`.
  DatabaseChange originate_advertisement(Advertisement advertisement, TimePoint now);
  /// Stores `advertisement` without flooding it, under the stored sequence and
  /// `provisional_boot_id`.
  DatabaseChange store_provisional_advertisement(Advertisement advertisement);

  /// For monitored peers. A peer that comes up is sent a digest.
  void handle_peer_state(NodeId peer, bool is_up, TimePoint now);
  /// For the other peers, which are flooded to only if no monitored one of their site is up.
  void handle_unmonitored_peer_state(NodeId peer, bool is_up, TimePoint now);
  void set_gateways(GatewayMap gateways, TimePoint now);
  /// See `NodeHealth::shortage`. It lengthens the batches of advertisements.
  void set_shortage(double shortage) { shortage_ = shortage; }

  DatabaseChange handle_message(NodeId source, ByteSpan payload, TimePoint now);
  void advance_time(TimePoint now);
  [[nodiscard]] TimePoint get_next_wakeup() const { return std::min(flood_time_, digest_time_); }

  [[nodiscard]] const AdvertisementMap& get_advertisements() const { return advertisements_; }
  [[nodiscard]] const Advertisement* find_advertisement(SiteId site) const {
    return advertisements_.find_advertisement(site);
  }
  /// The sites whose advertisement has changed since the previous call.
  SiteSet take_changed_sites() { return std::exchange(changed_sites_, {}); }
  /// The newest flooded advertisement of `site`, also while a provisional one replaces it.
  [[nodiscard]] const Advertisement* find_flooded_advertisement(SiteId site) const;
  /// The advertisement of the site of `node` names it as live, or there is none yet.
  [[nodiscard]] bool is_listed(NodeId node) const;
  /// The advertisements that have been newer than the stored one of their site.
  [[nodiscard]] uint64_t get_installed_count() const { return installed_count_; }
  /// The sum over all advertisements. Changes in place.
  [[nodiscard]] const PriorityHistogram& get_priority_histogram() const {
    return priority_histogram_;
  }
  void collect_metrics(MetricsSink& sink) const;

 private:
  /// Stores an advertisement if it is newer, and queues it for the peers that `source` has not
  /// sent it to.
  DatabaseChange install_advertisement(Advertisement advertisement, NodeId source, TimePoint now);
  DatabaseChange store_advertisement(Advertisement advertisement);
  /// The linked sites to which `source`, of the local site, has no channel, and whose first gateway
  /// is the local node.
  [[nodiscard]] SiteSet collect_delegated_sites(NodeIndex source) const;
  [[nodiscard]] bool is_first_gateway(const NodeSet& gateways) const;
  /// Queues the local site's advertisement for `site` again, since a failed channel may have lost
  /// it.
  void repeat_flood(SiteId site, TimePoint now);
  [[nodiscard]] std::vector<NodeId> select_flood_peers() const;
  void flood_pending(TimePoint now);
  void answer_digest(NodeId source, const proto::link_state::Digest& digest, TimePoint now);
  void send_digest(NodeId peer, TimePoint now);
  /// The `encode` functions return an `Update` with one field. Such parts merge by concatenation.
  [[nodiscard]] Bytes encode_digest(bool is_reply) const;
  /// Requires `find_flooded_advertisement(site)`. Valid until that advertisement changes.
  ByteSpan encode_flooded_advertisement(SiteId site);
  /// Sends the flooded advertisements of `sites`, followed by `encoded_digest`.
  void send_update(NodeId peer, const SiteSet& sites, ByteSpan encoded_digest, TimePoint now);

  const RouterConfig& config_;
  NodeId local_node_;
  MessageSender& sender_;
  AdvertisementMap advertisements_;
  SiteSet changed_sites_;
  /// By site id: the result of `encode_flooded_advertisement`, or empty.
  std::array<Bytes, max_site_count + 1> encodings_;
  /// The last flooded advertisement that a provisional one replaced.
  std::optional<Advertisement> replaced_advertisement_;
  PriorityHistogram priority_histogram_;
  std::set<NodeId> up_peers_;
  std::set<NodeId> unmonitored_up_peers_;
  GatewayMap gateways_;
  /// For each advertisement that waits to be flooded, the sites that need it.
  std::map<SiteId, SiteSet> pending_floods_;
  TimePoint flood_time_ = never;
  TimePoint digest_time_;
  NodeId last_digest_peer_;
  TokenBucket answer_budget_;
  double shortage_ = 0;
  uint64_t installed_count_ = 0;
  uint64_t originated_count_ = 0;
  uint64_t sent_bytes_ = 0;
  uint64_t invalid_message_count_ = 0;
};

}  // namespace zephyr
