#pragma once

#include <cstddef>

#include "base/time.h"
#include "link/channel_config.h"
#include "routing/router_config.h"

namespace zephyr {

struct ForwardingConfig {
  /// Detours packets around a suspect channel and replays its unacknowledged ones.
  bool enable_local_repair = true;
  /// Local repair also replays what a failed site had acknowledged but may not have passed on.
  bool enable_retained_replay = true;
  /// Local repair sends a copy of a packet's last possible retransmission on a detour.
  bool enable_second_path = true;
  /// Spreads media over disjoint paths, with parity, where a link loses in long bursts. Without it,
  /// such a link has only its own parity and the second path; see journal/path-coding.md.
  bool enable_path_coding = true;
  /// The share of packets that this code is sized to leave late. Each costs the rest of a group of
  /// pictures.
  double path_code_residual_loss = 8e-6;
  /// Every link counts as having bursts of at least this duration. The fault campaign sets it,
  /// because its streams are too thin to measure bursts.
  Duration min_burst_duration{};
  /// Lets an egress node request missing frames from the ingest node.
  bool enable_source_repair = true;

  /// When a channel's loss rises above this ratio, local repair avoids the channel for
  /// `loss_bypass_duration`, in which the sources hear of the loss. A ratio of 1 disables that.
  double loss_bypass_ratio = 0.10;
  Duration loss_bypass_duration = 600ms;

  /// Frames and messages are split into fragments of at most this size.
  size_t max_fragment_bytes = 8000;
  /// In a larger site the ingest node hands each packet to the stream's owner. That costs one
  /// in-site hop, and saves a channel to every node of every linked site.
  size_t max_direct_ingest_site_size = 4;
  /// The most nodes of its own site that a node sends one packet to.
  size_t site_fan_out = 8;

  /// A new destination gets the recent frames that can arrive with this much time left.
  Duration history_slack = 25ms;
};

struct ShardConfig {
  /// 1 to `max_shard_count`. Each shard can run on a thread of its own.
  size_t shard_count = 1;
  /// A neighbor gets twice as many lanes when its traffic exceeds this for each.
  double max_lane_bps = 1e9;
  /// See `ShardOutbox`.
  size_t max_mailbox_size = 65'536;
};

struct BackboneConfig {
  ShardConfig shards;
  ForwardingConfig forwarding;
  ChannelConfig channel;
  RouterConfig router;
};

}  // namespace zephyr
