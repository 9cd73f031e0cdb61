#include "storage/deletion/deletions.h"

#include "wire/segment_format.h"

namespace zephyr::storage {
namespace {

constexpr size_t max_deleted_generation_count = 1024;

}  // namespace

bool Deletions::contains(const SegmentId& id) const {
  return get_complete_id(id) < trim_point || generations.contains(id.generation);
}

void Deletions::merge_deletions(const Deletions& other) {
  trim_point = std::max(trim_point, other.trim_point);
  generations.insert(other.generations.begin(), other.generations.end());
  generations.erase(generations.begin(), generations.lower_bound(trim_point.generation));
  while (generations.size() > max_deleted_generation_count) {
    generations.erase(generations.begin());
  }
}

Deletions create_deletions(StreamId stream, uint64_t first_generation, uint64_t last_generation) {
  if (last_generation == 0) {
    return {};
  }
  return first_generation == 0 ? Deletions{.trim_point = {stream, last_generation + 1}}
                               : Deletions{.generations = {last_generation}};
}

void to_proto(const Deletions& deletions, pb::Response* output) {
  if (deletions.trim_point != SegmentId{}) {
    to_proto(deletions.trim_point, output->mutable_trim_point());
  }
  output->mutable_deleted_generations()->Add(deletions.generations.begin(),
                                             deletions.generations.end());
}

Deletions read_deletions(const pb::Response& response) {
  return {from_proto(response.trim_point()),
          {response.deleted_generations().begin(), response.deleted_generations().end()}};
}

}  // namespace zephyr::storage
