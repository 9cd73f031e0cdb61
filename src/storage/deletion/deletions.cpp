#include "storage/deletion/deletions.h"

#include "wire/segment_format.h"

namespace zephyr::storage {
namespace {

constexpr size_t max_deleted_generation_count = 1024;
constexpr size_t max_fenced_stream_count = 65'536;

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

void DeletionFence::add_deletions(const StreamName& name, const Deletions& deletions) {
  const auto [entry, is_new] = deletions_.try_emplace(name.get_text());
  entry->second.merge_deletions(deletions);
  if (is_new) {
    names_.push_back(name.get_text());
  }
  if (names_.size() > max_fenced_stream_count) {
    deletions_.erase(names_.front());
    names_.pop_front();
  }
}

bool DeletionFence::contains(std::string_view name, const SegmentId& id) const {
  const auto entry = deletions_.find(absl::string_view(name.data(), name.size()));
  return entry != deletions_.end() && id.generation != 0 && entry->second.contains(id);
}

}  // namespace zephyr::storage
