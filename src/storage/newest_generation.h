#pragma once

#include <iterator>
#include <optional>

#include "base/ids.h"

namespace zephyr::storage {

/// The highest id of `stream` in `ids`, an ordered set of `SegmentId`s.
template <typename SegmentIds>
std::optional<SegmentId> find_newest_id(const SegmentIds& ids, StreamId stream) {
  const auto next = ids.lower_bound({stream, UINT64_MAX});
  if (next == ids.begin() || std::prev(next)->stream != stream) {
    return std::nullopt;
  }
  return *std::prev(next);
}

template <typename SegmentIds>
std::optional<uint64_t> find_newest_generation(const SegmentIds& ids, StreamId stream) {
  const std::optional<SegmentId> id = find_newest_id(ids, stream);
  return id ? std::optional(id->generation) : std::nullopt;
}

}  // namespace zephyr::storage
