#include "storage/seal_cache.h"

#include "storage/extent.h"

namespace zephyr::storage {
namespace {

/// The first id of the generation follows. The values are empty.
constexpr std::string_view seal_key_prefix = "storage/1/seal/";

std::string format_seal_key(const SegmentId& id) {
  return format_extent_key(seal_key_prefix, {{id.stream, id.generation}});
}

}  // namespace

SealCache::SealCache(KeyValueStore& metadata) : metadata_(metadata) {
  metadata_.scan_prefix(seal_key_prefix, [this](std::string_view key, ByteSpan) {
    const SegmentId id = parse_extent_key(seal_key_prefix, key).first_segment;
    seals_.emplace(id.stream, id.generation);
  });
}

void SealCache::insert_seal(const SegmentId& id) {
  if (seals_.emplace(id.stream, id.generation).second) {
    metadata_.commit_writes({{format_seal_key(id), Bytes()}},
                            [](const Result<void>&, TimePoint) {});
  }
}

void SealCache::erase_seal(const SegmentId& id) {
  if (seals_.erase({id.stream, id.generation}) != 0) {
    metadata_.commit_writes({{format_seal_key(id), std::nullopt}},
                            [](const Result<void>&, TimePoint) {});
  }
}

}  // namespace zephyr::storage
