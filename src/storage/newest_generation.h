#pragma once

#include <algorithm>
#include <iterator>
#include <optional>

#include "wire/segment_format.h"

namespace zephyr::storage {

/// The highest `get_complete_id` of `stream` among the keys of `ids`, an ordered set or map.
template <typename SegmentIds>
std::optional<SegmentId> find_newest_segment(const SegmentIds& ids, StreamId stream) {
  std::optional<SegmentId> newest;
  for (const uint64_t end_generation : {incomplete_generation_bit, UINT64_MAX}) {
    if (const auto next = ids.lower_bound({stream, end_generation}); next != ids.begin()) {
      SegmentId id;
      if constexpr (requires { typename SegmentIds::mapped_type; }) {
        id = std::prev(next)->first;
      } else {
        id = *std::prev(next);
      }
      if (id.stream == stream) {
        newest = std::max(newest, std::optional(get_complete_id(id)));
      }
    }
  }
  return newest;
}

template <typename SegmentIds>
std::optional<uint64_t> find_newest_generation(const SegmentIds& ids, StreamId stream) {
  return find_newest_segment(ids, stream).transform([](const SegmentId& id) {
    return id.generation;
  });
}

}  // namespace zephyr::storage
