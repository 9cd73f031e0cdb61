#pragma once

#include <map>
#include <set>

#include "base/message_sender.h"
#include "base/metrics.h"
#include "base/site_set.h"
#include "routing/advertisement.h"
#include "routing/router_config.h"

namespace zephyr {

/// Ranks a stamp below every other one of the same sequence.
inline constexpr BootId provisional_boot_id{};

/// How the database changed, in increasing order of consequence.
enum class DatabaseChange : uint8_t { none, measurements, structure };

/// Holds the newest advertisement of each site and floods it. The node that originates an
/// advertisement, or receives it from another site, passes it to the rest of its own site and to
/// one node of every other linked site. Periodic digests repair what flooding loses.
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

  DatabaseChange handle_message(NodeId source, ByteSpan payload, TimePoint now);
  void advance_time(TimePoint now);
  [[nodiscard]] TimePoint get_next_wakeup() const { return std::min(flood_time_, digest_time_); }

  [[nodiscard]] const AdvertisementMap& get_advertisements() const { return advertisements_; }
  [[nodiscard]] const Advertisement* find_advertisement(SiteId site) const;
  /// The sum over all advertisements. Changes in place.
  [[nodiscard]] const PriorityHistogram& get_priority_histogram() const {
    return priority_histogram_;
  }
  void collect_metrics(MetricsSink& sink) const;

 private:
  /// Stores an advertisement if it is newer and, unless `source` is another node of the local site,
  /// queues it for flooding.
  DatabaseChange install_advertisement(Advertisement advertisement, NodeId source, TimePoint now);
  DatabaseChange store_advertisement(Advertisement advertisement);
  void flood_pending(TimePoint now);
  void answer_digest(NodeId source, const proto::link_state::Digest& digest, TimePoint now);
  void send_digest(NodeId peer, TimePoint now);
  void write_digest(proto::link_state::Digest* digest) const;
  void send_update(NodeId peer, proto::link_state::Update& update, TimePoint now);

  const RouterConfig& config_;
  NodeId local_node_;
  MessageSender& sender_;
  AdvertisementMap advertisements_;
  PriorityHistogram priority_histogram_;
  std::set<NodeId> up_peers_;
  /// For each advertisement that waits to be flooded, the sites known to hold it.
  std::map<SiteId, SiteSet> pending_floods_;
  TimePoint flood_time_ = never;
  TimePoint digest_time_;
  NodeId last_digest_peer_;
  uint64_t originated_count_ = 0;
  uint64_t sent_bytes_ = 0;
  uint64_t invalid_message_count_ = 0;
};

}  // namespace zephyr
