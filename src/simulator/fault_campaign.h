#pragma once

#include <string>

#include "relay/core/node_core.h"

namespace zephyr {

/// What the clients of one or more runs saw. It shows that the checks had something to check.
struct CampaignCounters {
  uint64_t fault_count = 0;
  uint64_t accepted_session_count = 0;
  uint64_t delivered_frame_count = 0;
  uint64_t acknowledged_segment_count = 0;
  uint64_t replayed_segment_count = 0;
  uint64_t listing_count = 0;
  /// Acknowledged segments that a listing has shown as deleted.
  uint64_t deleted_segment_count = 0;
  /// By a code across paths, since each node's last start.
  uint64_t recovered_packet_count = 0;
  uint64_t configuration_commit_count = 0;
  /// Stops, requests for bans, and revocations.
  uint64_t confirmed_moderation_count = 0;
  Duration simulated_time{};

  CampaignCounters& operator+=(const CampaignCounters& other);
};

struct CampaignResult {
  /// The first violation and its time; empty if every check passed.
  std::string violation;
  CampaignCounters counters;
  /// Equal for equal arguments.
  uint64_t trace_hash = 0;
};

/// Runs the deployment, the clients and the faults that `seed` determines, and checks every event.
/// docs/testing/simulator.md lists the faults and the checks. Runs on different threads are
/// independent.
CampaignResult run_fault_campaign(uint64_t seed, const NodeCoreConfig& node_config = {},
                                  bool changes_topology = false);

/// The same with stops, bans and revocations among the faults.
CampaignResult run_moderation_campaign(uint64_t seed, const NodeCoreConfig& node_config = {},
                                       bool changes_topology = false);

/// The same with a retention that is short enough to delete segments during the run.
CampaignResult run_retention_campaign(uint64_t seed);

}  // namespace zephyr
