#include "session/entry_table.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

namespace zephyr {
namespace {

constexpr Duration commit_retry_delay = 250ms;
/// Bounds the time that the control thread spends serializing one commit.
constexpr size_t max_commit_size = 8192;
/// Exceeds the commits that an unreachable node may have witnessed beyond the reachable ones.
constexpr uint64_t recovery_counter_step = uint64_t{1} << 32;

std::string format_entry_key(std::string_view prefix, EntryKey key) {
  const uint64_t id = std::to_underlying(key.stream);
  return key.collision_index == 0 ? fmt::format("{}{:016x}", prefix, id)
                                  : fmt::format("{}{:016x}+{}", prefix, id, key.collision_index);
}

}  // namespace

void to_proto(const RegistrarEntry& entry, session_proto::Entry* output) {
  output->set_stream_name(entry.name.get_text());
  to_proto(entry.record, output->mutable_record());
  output->set_reserved_generation(entry.reserved_generation);
  write_ban(entry.ban, *output);
  output->set_start_time_s(entry.start_time_s);
  output->set_acceptance(entry.acceptance);
}

Result<RegistrarEntry> parse_entry(const session_proto::Entry& input) {
  Result<StreamName> name = StreamName::parse(input.stream_name());
  if (!name) {
    return std::unexpected(name.error());
  }
  return RegistrarEntry{
      std::move(*name),        from_proto(input.record()), input.reserved_generation(),
      from_proto(input.ban()), input.start_time_s(),       input.acceptance()};
}

std::string format_entry_key_prefix(std::string_view region) {
  return fmt::format("{}{}/", entry_key_prefix, region);
}

std::optional<RegistrarEntry> parse_stored_entry(std::string_view stored_key, ByteSpan value) {
  const auto message = parse_message<session_proto::Entry>(value);
  if (!message) {
    return std::nullopt;
  }
  Result<RegistrarEntry> entry = parse_entry(*message);
  if (!entry) {
    return std::nullopt;
  }
  entry->key = {entry->name.get_id()};
  if (const size_t separator = stored_key.find('+', stored_key.rfind('/'));
      (separator != std::string_view::npos &&
       !absl::SimpleAtoi(std::string(stored_key.substr(separator + 1)),
                         &entry->key.collision_index)) ||
      !stored_key.ends_with(format_entry_key("/", entry->key))) {
    return std::nullopt;
  }
  return std::move(*entry);
}

EntryTable::EntryTable(SessionContext& context, KeyValueStore& store, const std::string& region,
                       SyncCallback handle_sync, LoadCallback handle_loaded_entry)
    : context_(context),
      store_(store),
      key_prefix_(format_entry_key_prefix(region)),
      counter_key_(fmt::format("session/counter/1/{}/", region)),
      replacement_key_(fmt::format("session/replacement/1/{}/", region)),
      replaced_member_key_(fmt::format("session/replaced/1/{}/", region)),
      handle_sync_(std::move(handle_sync)) {
  store.scan_prefix(replaced_member_key_, [this](std::string_view, ByteSpan value) {
    replaced_member_ = parse_message<session_proto::ReplacedMember>(value);
  });
  store.scan_prefix(replacement_key_, [this](std::string_view, ByteSpan value) {
    if (const auto record = parse_message<session_proto::DiskRecord>(value);
        record && record->node() == pack_node_id(context_.view.get_local_node())) {
      replacement_version_ = record->merged_cell_version();
    }
  });
  store.scan_prefix(counter_key_, [this](std::string_view, ByteSpan value) {
    const auto record = parse_message<session_proto::DiskRecord>(value);
    if (record && record->node() == pack_node_id(context_.view.get_local_node())) {
      disk_counter_ = record->counter().value();
      former_counter_ = record->former_counter();
      if (record->has_merged_cell_version()) {
        merged_cell_version_ = record->merged_cell_version();
      }
    }
  });
  store.scan_prefix(key_prefix_, [&](std::string_view key, ByteSpan value) {
    // Skipping a damaged entry is safe: recovery treats every disk as possibly incomplete.
    if (const auto entry = parse_stored_entry(key, value)) {
      context_.highest_generation = std::max(context_.highest_generation, entry->get_generation());
      highest_loaded_ban_generation_ =
          std::max(highest_loaded_ban_generation_, entry->ban.generation);
      entries_.store_entry(*entry);
      handle_loaded_entry(*entry);
    } else {
      ++context_.counters.invalid_entries;
    }
  });
}

void EntryTable::mark_changed(const RegistrarEntry& entry) {
  context_.highest_generation = std::max(context_.highest_generation, entry.get_generation());
  changed_.insert(entry.key);
}

void EntryTable::delete_entry(EntryKey key) {
  entries_.erase_entry(key);
  changed_.insert(key);
}

RegistrarEntry& EntryTable::find_or_add_entry(const StreamName& name) {
  if (RegistrarEntry* entry = find_entry(name)) {
    return *entry;
  }
  return entries_.add_entry(name);
}

bool EntryTable::is_id_synced(StreamId stream) const {
  return std::ranges::none_of(std::array{&changed_, &committing_}, [&](const auto* keys) {
    const auto key = keys->lower_bound({stream});
    return key != keys->end() && key->stream == stream;
  });
}

void EntryTable::start_counter(uint64_t witnessed_counter) {
  first_counter_ =
      std::max({disk_counter_, former_counter_, witnessed_counter}) + recovery_counter_step;
  next_counter_ = first_counter_;
  is_counter_due_ = true;
}

void EntryTable::set_merged_cell_version(uint64_t version) {
  is_counter_due_ |= std::exchange(merged_cell_version_, version) != version;
}

void EntryTable::store_replacement_version(uint64_t version) {
  replacement_version_ = version;
  session_proto::DiskRecord record;
  record.set_node(pack_node_id(context_.view.get_local_node()));
  record.set_merged_cell_version(version);
  // If this fails, a later boot assumes that the merge was incomplete.
  store_.commit_writes({{replacement_key_, serialize_message(record)}},
                       [](const Result<void>&, TimePoint) {});
}

void EntryTable::store_replaced_member(const session_proto::ReplacedMember& member) {
  replaced_member_ = member;
  // If this fails, a later cold start cannot ask that member.
  store_.commit_writes({{replaced_member_key_, serialize_message(member)}},
                       [](const Result<void>&, TimePoint) {});
}

void EntryTable::erase_counter() {
  if (disk_counter_ == 0) {
    return;
  }
  former_counter_ = std::exchange(disk_counter_, 0);
  session_proto::DiskRecord record;
  record.set_node(pack_node_id(context_.view.get_local_node()));
  record.set_former_counter(former_counter_);
  // A node that is no member forgets that it has lost its metadata.
  if (context_.has_lost_metadata) {
    merged_cell_version_.reset();
  } else if (merged_cell_version_) {
    record.set_merged_cell_version(*merged_cell_version_);
  }
  store_.commit_writes({{counter_key_, serialize_message(record)}},
                       [](const Result<void>&, TimePoint) {});
}

void EntryTable::advance_time(TimePoint now) {
  if (get_next_wakeup() <= now) {
    start_commit();
  }
  entries_.pack_entries();
}

void EntryTable::start_commit() {
  std::vector<KeyValueWrite> writes;
  // The entries of one id are committed together, so that no name is stored under two keys.
  while (!changed_.empty() &&
         (writes.size() < max_commit_size || changed_.begin()->collision_index > 0)) {
    const EntryKey key = changed_.extract(changed_.begin()).value();
    committing_.insert(key);
    writes.push_back({format_entry_key(key_prefix_, key), std::nullopt});
    if (const RegistrarEntry* entry = find_entry(key)) {
      session_proto::Entry message;
      to_proto(*entry, &message);
      writes.back().value = serialize_message(message);
    }
  }
  const std::optional<uint64_t> counter = next_counter_;
  if (counter) {
    session_proto::DiskRecord record;
    record.set_node(pack_node_id(context_.view.get_local_node()));
    record.mutable_counter()->set_value(*counter);
    if (merged_cell_version_) {
      record.set_merged_cell_version(*merged_cell_version_);
    }
    writes.push_back({counter_key_, serialize_message(record)});
    next_counter_ = *counter + 1;
  }
  is_counter_due_ = false;
  is_committing_ = true;
  store_.commit_writes(std::move(writes),
                       [this, counter](const Result<void>& result, TimePoint end_time) {
                         handle_commit(result, counter, end_time);
                       });
}

void EntryTable::handle_commit(const Result<void>& result, std::optional<uint64_t> counter,
                               TimePoint now) {
  is_committing_ = false;
  const absl::btree_set<EntryKey> keys = std::exchange(committing_, {});
  const bool had_failed_commit = std::exchange(has_failed_commit_, !result);
  if (!result) {
    if (!had_failed_commit) {
      spdlog::error("the registrar cannot store {} entries and withholds its votes for them: {}",
                    keys.size(), result.error().message);
    }
    ++context_.counters.failed_commits;
    changed_.insert(keys.begin(), keys.end());
    is_counter_due_ = next_counter_.has_value();
    next_commit_ = now + commit_retry_delay;
    return;
  }
  disk_counter_ = next_counter_ || disk_counter_ > 0 ? counter.value_or(disk_counter_) : 0;
  for (const EntryKey key : keys) {
    if (is_synced(key)) {
      handle_sync_(key, now);
    }
  }
}

}  // namespace zephyr
