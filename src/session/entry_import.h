#pragma once

#include <map>

#include "session/recovery.h"

namespace zephyr {

/// Fetches the entries of an added region's names from the hash targets, which were their home. A
/// member of those sends an entry only once it has stopped voting for the name and its leases have
/// ended, so a recovery quorum of each also proves that no earlier session is left.
class EntryImport {
 public:
  /// Sends nothing before `start_time`.
  EntryImport(SessionContext& context, std::string region, TimePoint start_time);

  /// As `Recovery::accept_reply`, for a member of the cell of `source_region`.
  bool accept_reply(const std::string& source_region, NodeId source,
                    const session_proto::StateReply& reply, TimePoint now);
  [[nodiscard]] bool is_complete() const;

  /// Starts over with a cell whose members have changed.
  void advance_time(TimePoint now);
  [[nodiscard]] TimePoint get_next_wakeup() const;

 private:
  void update_sources(TimePoint start_time);

  SessionContext& context_;
  std::string region_;
  TimePoint start_time_;
  /// By region of the source.
  std::map<std::string, Recovery> transfers_;
};

}  // namespace zephyr
