#include "storage/catalog/sorted_store.h"

#include <utility>

namespace zephyr::storage {
namespace {

absl::string_view to_lookup_key(std::string_view key) {
  return {key.data(), key.size()};
}

}  // namespace

std::optional<Bytes> WriteBuffer::find_value(std::string_view key) {
  const auto write = writes_.find(to_lookup_key(key));
  if (write == writes_.end()) {
    return base_.find_value(key);
  }
  ++hit_count_;
  return write->second;
}

void WriteBuffer::scan_range(std::string_view first, std::string_view end, Visitor visitor) {
  auto write = writes_.lower_bound(to_lookup_key(first));
  bool should_continue = true;
  const auto visit_write = [&] {
    ++hit_count_;
    should_continue = !write->second || visitor(write->first, *write->second);
    ++write;
  };
  const auto visit_writes_below = [&](std::string_view key) {
    while (should_continue && write != writes_.end() && write->first < key) {
      visit_write();
    }
  };
  base_.scan_range(first, end, [&](std::string_view key, ByteSpan value) {
    visit_writes_below(key);
    if (should_continue && write != writes_.end() && write->first == key) {
      visit_write();
    } else if (should_continue) {
      should_continue = visitor(key, value);
    }
    return should_continue;
  });
  visit_writes_below(end);
}

void WriteBuffer::write_value(const std::string& key, std::optional<Bytes> value) {
  const auto [write, is_new] = writes_.try_emplace(key);
  size_bytes_ += (is_new ? write->first.size() : 0) + (value ? value->size() : 0);
  size_bytes_ -= write->second ? write->second->size() : 0;
  write->second = std::move(value);
}

SortedWrites WriteBuffer::take_writes() {
  size_bytes_ = 0;
  return std::exchange(writes_, {});
}

}  // namespace zephyr::storage
