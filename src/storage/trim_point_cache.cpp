#include "storage/trim_point_cache.h"

#include "wire/segment_format.h"

namespace zephyr::storage {
namespace {

StreamId compute_name_id(std::string_view name) {
  return StreamName::parse(name).value_or(StreamName()).get_id();
}

}  // namespace

TrimPointCache::TrimPointCache(KeyValueStore& metadata, size_t max_stream_count,
                               std::string key_prefix)
    : metadata_(metadata), max_stream_count_(max_stream_count), key_prefix_(std::move(key_prefix)) {
  metadata_.scan_prefix(key_prefix_, [this](std::string_view key, ByteSpan value) {
    ByteReader reader(value);
    Entry entry{reader.read_uint<8>(), {read_segment_id(reader)}};
    while (!reader.get_remaining().empty()) {
      entry.deletions.generations.insert(reader.read_varint());
    }
    if (const std::string name(key.substr(key_prefix_.size()));
        reader.is_valid() && names_.try_emplace(entry.serial_number, name).second) {
      entries_[name] = entry;
      streams_.emplace(compute_name_id(name), name);
      highest_generation_ = std::max(highest_generation_, entry.deletions.get_highest_generation());
    }
  });
}

void TrimPointCache::record_deletions(const StreamName& name, const Deletions& deletions) {
  const uint64_t serial_number = names_.empty() ? 1 : names_.rbegin()->first + 1;
  Entry& entry = entries_[name.get_text()];
  names_.erase(std::exchange(entry.serial_number, serial_number));
  names_[serial_number] = name.get_text();
  streams_.emplace(name.get_id(), name.get_text());
  entry.deletions.merge_deletions(deletions);
  highest_generation_ = std::max(highest_generation_, deletions.get_highest_generation());
  Bytes value;
  ByteWriter writer(value);
  writer.write_uint<8>(serial_number);
  write_segment_id(writer, entry.deletions.trim_point);
  for (const uint64_t generation : entry.deletions.generations) {
    writer.write_varint(generation);
  }
  metadata_.commit_writes({{key_prefix_ + name.get_text(), std::move(value)}},
                          [](const Result<void>&, TimePoint) {});
}

std::vector<TrimPointCache::NamedEntry> TrimPointCache::list_excess_entries(
    size_t max_count) const {
  std::vector<NamedEntry> entries;
  for (const auto& [serial_number, name] : names_) {
    if (entries.size() == max_count || names_.size() - entries.size() <= max_stream_count_) {
      break;
    }
    entries.push_back({StreamName::parse(name).value_or(StreamName()), serial_number,
                       entries_.at(name).deletions});
  }
  return entries;
}

void TrimPointCache::erase_entries(std::span<const NamedEntry> entries) {
  std::vector<KeyValueWrite> writes;
  for (const NamedEntry& entry : entries) {
    if (const auto name = names_.extract(entry.serial_number)) {
      entries_.erase(name.mapped());
      streams_.erase({entry.name.get_id(), name.mapped()});
      writes.push_back({key_prefix_ + name.mapped(), std::nullopt});
    }
  }
  if (!writes.empty()) {
    metadata_.commit_writes(std::move(writes), [](const Result<void>&, TimePoint) {});
  }
}

const Deletions* TrimPointCache::find_deletions(const std::string& name) const {
  const auto entry = entries_.find(name);
  return entry == entries_.end() ? nullptr : &entry->second.deletions;
}

}  // namespace zephyr::storage
