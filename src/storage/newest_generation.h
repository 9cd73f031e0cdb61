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

}  // namespace zephyr::storage
