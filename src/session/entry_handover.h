#pragma once

#include <functional>
#include <map>
#include <vector>

#include "session/entry_table.h"

namespace zephyr {

/// Passes the entries of names whose home cell has changed during a stop to its new members, as
/// pages of the survey. Without a name's last epoch they would accept an older ticket.
class EntryHandover {
 public:
  using MergeFunction = std::function<void(const session_proto::Entry& entry, TimePoint now)>;

  explicit EntryHandover(SessionContext& context) : context_(context) {}

  /// Keeps `entry`, which is stored for the cell of `region`, unless this node serves it there.
  void add_stored_entry(std::string_view region, const RegistrarEntry& entry);
  /// `merge_entry` gets the received entries whose home is the cell of `region`.
  void set_receiver(const std::string& region, MergeFunction merge_entry);

  /// Adds the page for `requester` that `reply.request()` asks for.
  void write_page(NodeId requester, session_proto::SurveyReply& reply) const;
  void merge_page(const session_proto::SurveyReply& reply, TimePoint now) const;

 private:
  SessionContext& context_;
  std::vector<RegistrarEntry> moved_entries_;
  std::map<std::string, MergeFunction> receivers_;
};

}  // namespace zephyr
