#pragma once

#include <compare>
#include <cstdint>
#include <tuple>
#include <utility>

namespace zephyr {

inline constexpr size_t max_site_count = 255;
inline constexpr size_t max_nodes_per_site = 128;

/// Stable while the topology changes; the ids in use may have gaps.
enum class SiteId : uint8_t {};
using NodeIndex = uint8_t;

struct NodeId {
  SiteId site{};
  NodeIndex index = 0;

  auto operator<=>(const NodeId&) const = default;

  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const NodeId& node) {
    return Hash::combine(std::move(hash), node.site, node.index);
  }
};

constexpr uint16_t pack_node_id(NodeId node) {
  return static_cast<uint16_t>(std::to_underlying(node.site) << 8 | node.index);
}

constexpr NodeId unpack_node_id(uint64_t packed) {
  return {static_cast<SiteId>(packed >> 8 & 0xff), static_cast<NodeIndex>(packed)};
}

/// Random for each start of a relay process; not ordered.
enum class BootId : uint64_t {};

/// The first 64 bits of the SHA-256 digest of a stream's name.
enum class StreamId : uint64_t {};

/// Identifies one publisher session of a stream. The highest epoch wins.
struct Epoch {
  uint64_t generation = 0;
  uint64_t start_nonce = 0;
  uint32_t attempt = 0;
  uint64_t connection_id = 0;

  auto operator<=>(const Epoch&) const = default;

  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const Epoch& epoch) {
    return Hash::combine(std::move(hash), epoch.generation, epoch.start_nonce, epoch.attempt,
                         epoch.connection_id);
  }
};

/// Position of a frame in its session. Each epoch counts from 0, over all tracks, without holes.
struct FrameSequence {
  uint64_t value = 0;

  auto operator<=>(const FrameSequence&) const = default;
  FrameSequence operator+(uint64_t count) const { return {value + count}; }
  FrameSequence operator-(uint64_t count) const { return {value - count}; }
  uint64_t operator-(FrameSequence other) const { return value - other.value; }
};

/// Identifies a recorded segment. Reconnects of one publisher start share the index space.
struct SegmentId {
  StreamId stream{};
  uint64_t generation = 0;
  uint64_t start_nonce = 0;
  uint32_t index = 0;

  auto operator<=>(const SegmentId&) const = default;

  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const SegmentId& id) {
    return Hash::combine(std::move(hash), id.stream, id.generation, id.start_nonce, id.index);
  }
};

/// One publication on a client connection; unique within a relay process.
enum class PublisherId : uint64_t {};

/// Matches a reply to its request; unique within a relay process.
enum class RequestId : uint64_t {};

/// Hashes 64 bits identically on every host (the SplitMix64 finalizer), unlike `absl::Hash`.
constexpr uint64_t mix_bits(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

/// The inverse of `mix_bits`.
constexpr uint64_t unmix_bits(uint64_t value) {
  value = (value ^ (value >> 31) ^ (value >> 62)) * 0x319642b2d24d8ec3;
  value = (value ^ (value >> 27) ^ (value >> 54)) * 0x96de1b173f119089;
  return value ^ (value >> 30) ^ (value >> 60);
}
static_assert(unmix_bits(mix_bits(UINT64_MAX)) == UINT64_MAX);

/// The id in the handshake of a channel that a node opens after closing `generation` others.
constexpr BootId derive_session_boot_id(BootId boot_id, uint64_t generation) {
  return BootId{std::to_underlying(boot_id) ^ mix_bits(generation)};
}

/// Wrong for one pair of different boots in 2^32.
constexpr bool is_session_of_boot(BootId session_boot_id, BootId boot_id) {
  return unmix_bits(std::to_underlying(session_boot_id) ^ std::to_underlying(boot_id)) <=
         UINT32_MAX;
}

}  // namespace zephyr
