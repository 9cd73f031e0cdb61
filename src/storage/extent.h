#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "base/ids.h"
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

 private:
  absl::InlinedVector<NodeId, 8> nodes_;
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

inline void to_proto(const ExtentId& id, const HolderSet& holders, pb::Extent* output) {
  to_proto(id.first_segment, output->mutable_id());
  for (const NodeId node : holders) {
    output->add_holders(pack_node_id(node));
  }
}

inline HolderSet get_holders(const pb::Extent& extent) {
  HolderSet holders;
  for (const uint32_t packed : extent.holders()) {
    holders.insert(unpack_node_id(packed));
  }
  return holders;
}

}  // namespace zephyr::storage
