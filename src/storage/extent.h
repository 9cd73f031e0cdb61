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

/// The unit of indexing, repair and retention.
struct ExtentId {
  SegmentId first_segment;

  /// `index` is in this extent.
  [[nodiscard]] SegmentId get_segment_id(uint32_t index) const {
    return {first_segment.stream, first_segment.generation, first_segment.start_nonce, index};
  }

  auto operator<=>(const ExtentId&) const = default;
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

using SegmentsByExtent = absl::btree_map<ExtentId, SegmentSet>;

/// What the index knows about an extent. Every field only grows, `retained_segments` within one
/// `expiry_count`, so merges commute.
struct ExtentRecord {
  HolderSet holders;
  /// Segments that have been seen in two regions. Empty in an entry of an older relay, for which
  /// any segment may be durable.
  std::optional<SegmentSet> durable_segments;
  /// A holder's retention has deleted the extent.
  bool is_expired = false;
  /// A node that has marked the newest segment. Replicas may name different ones.
  NodeId marking_node;
  /// The deletions that holders have reported while `retained_segments` was not empty.
  uint32_t expiry_count = 0;
  /// The segments that holders have reported since the last deletion, or that the deleting holder
  /// has reported for an absent one.
  SegmentSet retained_segments;
  /// The longest `retention_age` of the nodes that have registered the extent.
  Duration retention_age{};
  /// The total uptime of `marking_node` at that mark; 0 if unknown.
  Duration marking_uptime{};
  /// Segments that a holder has synced while the deployment had one region.
  SegmentSet stored_segments;

  /// False if retention may have deleted every copy.
  [[nodiscard]] bool is_retained() const { return !is_expired || retained_segments.any(); }
  /// The durable segments that retention has not deleted.
  [[nodiscard]] SegmentSet get_expected_segments() const;
  /// Those of `segments` that retention has not deleted.
  [[nodiscard]] SegmentSet filter_retained_segments(const SegmentSet& segments) const;

  /// Returns whether this record changed.
  bool merge_record(const ExtentRecord& other);

  bool operator==(const ExtentRecord&) const = default;
};

inline void to_proto(const SegmentId& id, pb::SegmentId* output) {
  output->set_stream(std::to_underlying(id.stream));
  output->set_generation(id.generation);
  output->set_start_nonce(id.start_nonce);
  output->set_index(id.index);
}

inline SegmentId from_proto(const pb::SegmentId& id) {
  return {static_cast<StreamId>(id.stream()), id.generation(), id.start_nonce(), id.index()};
}

/// Metadata keys that end with an extent's id.
std::string format_extent_key(std::string_view prefix, const ExtentId& id);
ExtentId parse_extent_key(std::string_view prefix, std::string_view key);

void to_proto(const ExtentId& id, const ExtentRecord& record, pb::Extent* output);
ExtentRecord from_proto(const pb::Extent& extent);

}  // namespace zephyr::storage
