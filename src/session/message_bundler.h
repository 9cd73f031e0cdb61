#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <map>

#include "base/message_sender.h"
#include "session/session_config.h"
#include "topology/network_view.h"
#include "wire/session.pb.h"

namespace zephyr {

/// Combines the periodic heartbeats of neighboring edges, and their renewals, into one message per
/// registrar. Each message passes through a primary and a backup aggregator in the edge's site.
/// Those keep no lease state: like the network, they can only delay, duplicate or lose a message.
class MessageBundler {
 public:
  /// `hold_time` is a lower bound of the time at the aggregator, on its clock.
  using MessageHandler =
      absl::FunctionRef<void(NodeId source, ByteSpan payload, Duration hold_time)>;

  MessageBundler(const SessionConfig& config, const NetworkView& view, MessageSender& sender)
      : heartbeat_interval_(config.heartbeat_interval),
        lifetime_(config.max_lease),
        view_(view),
        sender_(sender) {}

  /// Queues `payload` at the aggregators of `edge`, which is `destination` or the local node.
  /// Returns false if `edge` has none, or if `destination` is local or cannot read bundles.
  bool try_add_message(NodeId edge, NodeId destination, ByteSpan payload, TimePoint now);

  /// Passes the items for the local node to `handle_message`, and queues the others.
  /// `receive_time` is not earlier than the arrival of `bundle`.
  void handle_bundle(NodeId sender, const proto::session::Bundle& bundle, TimePoint receive_time,
                     MessageHandler handle_message);

  /// About `heartbeat_interval` after `now`, in phase with the other edges of the aggregators.
  [[nodiscard]] TimePoint get_next_heartbeat_time(TimePoint now);

  void advance_time(TimePoint now);
  [[nodiscard]] TimePoint get_next_wakeup() const;

 private:
  /// The primary and the backup.
  using Aggregators = std::array<NodeId, 2>;

  /// Where a queue's bundles go.
  enum class Stage : uint8_t { to_aggregator, to_registrar, to_edge };

  struct QueuedItem {
    proto::session::Bundle::Item item;
    TimePoint arrival_time;
  };

  struct Queue {
    std::map<NodeId, std::vector<QueuedItem>> items_by_receiver;
    TimePoint flush_time = never;
  };

  const std::optional<Aggregators>& find_aggregators(NodeId edge);
  void add_item(Stage stage, bool is_backup, NodeId receiver, proto::session::Bundle::Item item,
                TimePoint now);
  void send_bundle(NodeId receiver, bool is_backup, std::span<QueuedItem> items, TimePoint now);
  void update_heartbeat_phase(Duration aggregator_phase, TimePoint now);

  Duration heartbeat_interval_;
  Duration lifetime_;
  const NetworkView& view_;
  MessageSender& sender_;
  /// By the first node of a group, as of `view_version_`.
  std::map<NodeId, std::optional<Aggregators>> aggregators_;
  uint64_t view_version_ = 0;
  /// By stage, and whether the items take the backup.
  std::map<std::pair<Stage, bool>, Queue> queues_;
  /// The local clock minus that of the primary aggregator, modulo `heartbeat_interval_`.
  Duration heartbeat_phase_{};
};

}  // namespace zephyr
