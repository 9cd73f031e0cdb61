#pragma once

#include <map>
#include <random>

#include "base/message_sender.h"
#include "session/message_bundler.h"
#include "session/moderation.h"
#include "session/session_config.h"
#include "session/session_listener.h"
#include "topology/cell_map.h"
#include "topology/network_view.h"
#include "wire/cell_codec.h"
#include "wire/common_codec.h"
#include "wire/session.pb.h"

namespace zephyr {

namespace session_proto = proto::session;

inline constexpr uint32_t session_protocol_version = 1;

/// The wake-up time of a component that has output to flush.
inline constexpr TimePoint immediately = TimePoint::min();

struct SessionCounters {
  uint64_t issued_tickets = 0;
  uint64_t accepted_claims = 0;
  uint64_t superseded_publishers = 0;
  uint64_t unavailable_publishers = 0;
  uint64_t rejected_publishers = 0;
  uint64_t stopped_publishers = 0;
  uint64_t failed_lease_checks = 0;
  uint64_t retransmitted_requests = 0;
  uint64_t revocations = 0;
  uint64_t expired_revocations = 0;
  uint64_t ended_orphans = 0;
  uint64_t deleted_entries = 0;
  uint64_t overflows = 0;
  uint64_t failed_commits = 0;
  uint64_t invalid_entries = 0;
  uint64_t invalid_messages = 0;
};

/// What the parts of one `Sessions` object share.
struct SessionContext {
  SessionConfig config;
  BootId boot_id{};
  const NetworkView& view;
  MessageSender& sender;
  SessionListener& listener;
  /// The cells in use; see `CellTable`.
  const CellMap& cell_map;
  std::mt19937_64 random{std::to_underlying(boot_id)};
  /// Numbers the grants of this boot.
  uint64_t grant_count = 0;
  SessionCounters counters;
  /// Every new generation exceeds it; see `GenerationFloor`.
  uint64_t generation_floor = 0;
  /// No deleted entry had a higher generation; at most `generation_floor`. See `EntryDeleter`.
  uint64_t deleted_generation = 0;
  /// By region: the cell has lost its quorum, and refuses every ticket up to this generation.
  std::map<std::string, uint64_t> void_generations;
  /// Of the entries on the local disk.
  uint64_t highest_generation = 0;
  /// The local metadata was damaged before this boot, and a local registrar has not recovered
  /// since.
  bool has_lost_metadata = false;
  /// The version of `view` and the result of the last `has_older_release`.
  mutable std::optional<std::pair<uint64_t, bool>> older_release_cache;
  MessageBundler bundler{config, view, sender};

  /// Seconds since 1970.
  [[nodiscard]] uint64_t get_time_s(TimePoint now) const {
    return std::max<int64_t>(config.get_wall_time(now).time_since_epoch() / 1s, 0);
  }
  [[nodiscard]] uint64_t get_void_generation(const std::string& region) const;
  /// A reachable node runs release 0.3.1.
  [[nodiscard]] bool has_older_release() const;
  /// A majority of the members is in the network view; they may not be voting yet.
  [[nodiscard]] bool can_reach_quorum(const CellSpec& cell) const;

  /// Adds the protocol version, the generation floor and the membership of `cell`.
  void send_message(NodeId destination, const CellSpec& cell, session_proto::Message& message,
                    TimePoint now) const;
  /// The same for a heartbeat or renewal that can wait for a bundle; see `MessageBundler`.
  void send_bundled_message(NodeId destination, const CellSpec& cell,
                            session_proto::Message& message, TimePoint now);
  /// Serializes `message` with the fields that `send_message` adds.
  Bytes serialize_with_header(const CellSpec& cell, session_proto::Message& message) const;
};

/// How a message has reached the local node.
struct MessageArrival {
  /// On the local clock; not earlier than the moment at which the source sent the message.
  TimePoint time;
  bool is_bundled = false;
};

inline Ban from_proto(const session_proto::Ban& ban) {
  return {ban.generation(), ban.end_time_s()};
}

/// Sets the field `ban` of `message`, or clears it if the name has never had one.
void write_ban(const Ban& ban, auto& message) {
  message.clear_ban();
  if (ban.generation != 0) {
    message.mutable_ban()->set_generation(ban.generation);
    message.mutable_ban()->set_end_time_s(ban.end_time_s);
  }
}

inline bool is_same_grant(const session_proto::Grant& left, const session_proto::Grant& right) {
  return left.registrar_boot_id() == right.registrar_boot_id() && left.number() == right.number();
}

}  // namespace zephyr
