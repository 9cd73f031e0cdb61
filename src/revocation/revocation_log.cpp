#include "revocation/revocation_log.h"

#include "wire/common_codec.h"

namespace zephyr {
namespace {

constexpr std::string_view revocation_key_prefix = "revocation/1/";
/// Written with the first revocation, so a database that has replaced another at run time lacks it.
constexpr std::string_view revocation_start_key = "revocation/start";
constexpr Duration failed_commit_delay = 250ms;
/// Bounds the time that the control thread spends serializing one commit.
constexpr size_t max_commit_change_count = 2048;

}  // namespace

void to_proto(const Revocation& revocation, revocation_proto::Entry* output) {
  output->set_key(std::string(to_string_view(revocation.key)));
  if (revocation.issued_before_s != Revocation::no_time_limit) {
    output->set_issued_before_s(revocation.issued_before_s);
  }
  if (revocation.expiry_s != Revocation::no_time_limit) {
    output->set_expiry_s(revocation.expiry_s);
  }
  output->set_sequence(revocation.sequence);
}

std::optional<Revocation> parse_revocation(const revocation_proto::Entry& input, uint64_t origin) {
  Revocation revocation{
      .issued_before_s =
          input.has_issued_before_s() ? input.issued_before_s() : Revocation::no_time_limit,
      .expiry_s = input.has_expiry_s() ? input.expiry_s() : Revocation::no_time_limit,
      .origin = origin,
      .sequence = input.sequence()};
  if (input.key().size() != revocation.key.size()) {
    return std::nullopt;
  }
  std::ranges::copy(input.key(), revocation.key.begin());
  return revocation;
}

RevocationLog::RevocationLog(KeyValueStore& store, uint64_t local_origin) : store_(store) {
  bool has_lost_entries = false;
  store.scan_prefix(metadata_loss_key,
                    [&](std::string_view, ByteSpan) { has_lost_entries = true; });
  store.scan_prefix(revocation_start_key,
                    [&](std::string_view, ByteSpan) { has_start_key_ = true; });
  has_lost_entries &= !has_start_key_;
  std::vector<KeyValueWrite> writes;
  store.scan_prefix(revocation_key_prefix, [&](std::string_view key, ByteSpan value) {
    const auto entry = parse_message<revocation_proto::Entry>(value);
    auto revocation = entry ? parse_revocation(*entry, entry->origin()) : std::nullopt;
    if (revocation && has_lost_entries) {
      revocation->origin = local_origin;
      revocation->sequence = get_origin(local_origin).received_sequence + 1;
      append_revocation(*revocation);
      writes.push_back({std::string(key)});
      writes.push_back(create_write({local_origin, revocation->sequence}));
    } else if (revocation) {
      insert_revocation(*revocation);
      origins_.at(revocation->origin).stored_sequence = revocation->sequence;
    }
  });
  if (!origins_.empty() && !std::exchange(has_start_key_, true)) {
    writes.push_back({std::string(revocation_start_key), Bytes()});
    store.commit_writes(std::move(writes), [](const Result<void>&, TimePoint) {});
  }
}

KeyValueWrite RevocationLog::create_write(const Change& change) const {
  const auto [origin, sequence] = change;
  KeyValueWrite write{fmt::format("{}{:016x}/{:016x}", revocation_key_prefix, origin, sequence)};
  const auto& revocations = get_origin(origin).revocations;
  if (const auto revocation = revocations.find(sequence); revocation != revocations.end()) {
    revocation_proto::Entry entry;
    to_proto(revocation->second, &entry);
    entry.set_origin(origin);
    write.value = serialize_message(entry);
  }
  return write;
}

const RevocationLog::Origin& RevocationLog::get_origin(uint64_t origin) const {
  static const Origin empty_origin;
  const auto found = origins_.find(origin);
  return found == origins_.end() ? empty_origin : found->second;
}

void RevocationLog::insert_revocation(const Revocation& revocation) {
  Origin& origin = origins_[revocation.origin];
  origin.received_sequence = revocation.sequence;
  origin.revocations.emplace_hint(origin.revocations.end(), revocation.sequence, revocation);
  list_.add_revocation(revocation);
  if (revocation.expiry_s != Revocation::no_time_limit) {
    expiries_.emplace(revocation.expiry_s, revocation.origin, revocation.sequence);
  }
}

void RevocationLog::append_revocation(const Revocation& revocation) {
  insert_revocation(revocation);
  changes_.emplace_back(revocation.origin, revocation.sequence);
}

void RevocationLog::skip_expired_revocations(uint64_t origin, uint64_t sequence) {
  uint64_t& received_sequence = origins_[origin].received_sequence;
  received_sequence = std::max(received_sequence, sequence);
}

void RevocationLog::remove_expired_revocations(uint64_t time_s, size_t max_count) {
  for (size_t count = 0;
       count < max_count && !expiries_.empty() && std::get<0>(*expiries_.begin()) <= time_s;
       ++count) {
    const auto [expiry_s, origin, sequence] = expiries_.extract(expiries_.begin()).value();
    list_.remove_revocation(origins_.at(origin).revocations.extract(sequence).mapped());
    changes_.emplace_back(origin, sequence);
  }
}

void RevocationLog::advance_time(TimePoint now) {
  if (get_next_wakeup() > now) {
    return;
  }
  const size_t change_count = std::min(changes_.size(), max_commit_change_count);
  std::vector<KeyValueWrite> writes;
  writes.reserve(change_count);
  for (size_t index = 0; index < change_count; ++index) {
    writes.push_back(create_write(changes_[index]));
  }
  if (!has_start_key_) {
    writes.push_back({std::string(revocation_start_key), Bytes()});
  }
  next_commit_time_ = never;
  store_.commit_writes(std::move(writes),
                       std::bind_front(&RevocationLog::handle_commit, this, change_count));
}

void RevocationLog::handle_commit(size_t change_count, const Result<void>& result, TimePoint now) {
  next_commit_time_ = result ? now : now + failed_commit_delay;
  if (!result) {
    ++failed_commit_count_;
    return;
  }
  has_start_key_ = true;
  for (; change_count > 0; --change_count, changes_.pop_front()) {
    uint64_t& stored_sequence = origins_.at(changes_.front().first).stored_sequence;
    stored_sequence = std::max(stored_sequence, changes_.front().second);
  }
}

}  // namespace zephyr
