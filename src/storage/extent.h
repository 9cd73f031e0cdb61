#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <bitset>
#include <optional>

#include "base/ids.h"
#include "base/time.h"
#include "wire/storage.pb.h"

namespace zephyr::storage {

namespace pb = proto::storage;

/// An extent is an aligned range of this many segment indexes: about four minutes of media.
inline constexpr uint32_t segments_per_extent = 128;

/// The unit of repair and retention.
struct ExtentId {
  SegmentId first_segment;

  /// `index` is in this extent.
  [[nodiscard]] SegmentId get_segment_id(uint32_t index) const {
    return {first_segment.stream, first_segment.generation, first_segment.start_nonce, index};
  }

  auto operator<=>(const ExtentId&) const = default;

  template <typename State>
  friend State AbslHashValue(State state, const ExtentId& id) {  // NOLINT(*-identifier-naming)
    const SegmentId& first = id.first_segment;
    return State::combine(std::move(state), first.stream, first.generation, first.start_nonce,
                          first.index);
  }
};

inline ExtentId get_extent_id(SegmentId id) {
  id.index -= id.index % segments_per_extent;
  return {id};
}

/// The stores that may have segments of an extent, ascending. It only grows, so merges commute.
class HolderSet {
 public:
  HolderSet() = default;
  HolderSet(std::initializer_list<NodeId> nodes) { insert_all(nodes); }

  void insert(NodeId node) {
    if (!contains(node)) {
      nodes_.insert(std::ranges::lower_bound(nodes_, node), node);
    }
  }

  template <typename Nodes>
  void insert_all(const Nodes& nodes) {
    for (const NodeId node : nodes) {
      insert(node);
    }
  }

  [[nodiscard]] bool contains(NodeId node) const {
    return std::ranges::binary_search(nodes_, node);
  }
  [[nodiscard]] bool empty() const { return nodes_.empty(); }
  [[nodiscard]] size_t size() const { return nodes_.size(); }
  [[nodiscard]] const NodeId* begin() const { return nodes_.begin(); }
  [[nodiscard]] const NodeId* end() const { return nodes_.end(); }

  bool operator==(const HolderSet&) const = default;

 private:
  absl::InlinedVector<NodeId, 8> nodes_;
};

/// Segments of one extent, by `get_segment_offset`.
using SegmentSet = std::bitset<segments_per_extent>;

inline uint32_t get_segment_offset(uint32_t segment_index) {
  return segment_index % segments_per_extent;
}

/// The digests of an extent's segments add up to that of the extent.
inline uint64_t compute_segment_digest(uint32_t index, uint32_t size_bytes, uint32_t checksum) {
  return mix_bits(mix_bits(uint64_t{index} + 1) + (uint64_t{size_bytes} << 32 | checksum));
}

/// The lowest index among the `segments` of extent `id`.
std::optional<uint32_t> find_first_index(const ExtentId& id, const SegmentSet& segments);
std::optional<uint32_t> find_last_index(const ExtentId& id, const SegmentSet& segments);

using SegmentsByExtent = absl::btree_map<ExtentId, SegmentSet>;

inline void to_proto(const SegmentId& id, pb::SegmentId* output) {
  output->set_stream(std::to_underlying(id.stream));
  output->set_generation(id.generation);
  output->set_start_nonce(id.start_nonce);
  output->set_index(id.index);
}

inline SegmentId from_proto(const pb::SegmentId& id) {
  return {static_cast<StreamId>(id.stream()), id.generation(), id.start_nonce(), id.index()};
}

inline void to_proto(const SegmentSet& segments, pb::SegmentSet* output) {
  output->set_low_bits((segments & SegmentSet(UINT64_MAX)).to_ullong());
  output->set_high_bits((segments >> 64).to_ullong());
}

inline SegmentSet from_proto(const pb::SegmentSet& segments) {
  return SegmentSet(segments.high_bits()) << 64 | SegmentSet(segments.low_bits());
}

/// Metadata keys that end with an extent's id.
std::string format_extent_key(std::string_view prefix, const ExtentId& id);
ExtentId parse_extent_key(std::string_view prefix, std::string_view key);

}  // namespace zephyr::storage
