#pragma once

#include <memory>

#include "session/entry_key.h"
#include "session/moderation.h"
#include "wire/session.pb.h"

namespace zephyr {

/// What a registrar remembers of one stream name. The stored values only rise.
struct RegistrarEntry {
  StreamName name;
  StreamRecord record;
  /// The highest generation promised to a ticket request.
  uint64_t reserved_generation = 0;
  Ban ban;
  /// Of the broadcast of `record`, in seconds since 1970; 0 if unknown.
  uint64_t start_time_s = 0;
  proto::session::Acceptance acceptance = proto::session::ACCEPTANCE_UNKNOWN;
  /// No ticket exceeds it with this registrar's answer. Not stored, so `reserved_generation` at
  /// first.
  uint64_t ticket_generation = reserved_generation;
  /// Of the only request that has been answered with `reserved_generation`; 0 if unknown. Not
  /// stored.
  uint64_t last_start_nonce = 0;
  /// Not stored.
  TimePoint last_request_time = TimePoint::min();
  /// The `last_request_time` before the last start's ticket request. Not stored.
  TimePoint contention_time = TimePoint::min();
  /// Of the last ticket request, or of the first claim if this registrar missed that. Not stored.
  TimePoint ticket_time = TimePoint::min();
  /// The last epoch other than a stop that `record` had until `epoch_change_time`. Not stored.
  Epoch previous_epoch;
  TimePoint epoch_change_time = TimePoint::min();
  bool is_previous_epoch_stopped = false;
  /// The number of the last recovery that has shown that no later entry of the name was deleted; 0
  /// for none. Not stored.
  uint64_t confirming_recovery = 0;
  /// Set by the `EntryTable`.
  EntryKey key;

  [[nodiscard]] uint64_t get_generation() const {
    return std::max(reserved_generation, record.epoch.generation);
  }
};

/// Every field of a `RegistrarEntry` but its key, in about a third of the memory.
class PackedEntry {
 public:
  PackedEntry() = default;
  explicit PackedEntry(const RegistrarEntry& entry);

  /// Not for a default-constructed object.
  [[nodiscard]] RegistrarEntry unpack_entry(EntryKey key) const;

 private:
  /// Starts with its size. A `Bytes` would add 16 bytes to every name.
  std::unique_ptr<uint8_t[]> bytes_;
};

}  // namespace zephyr
