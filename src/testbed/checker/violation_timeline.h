#pragma once

#include <map>
#include <string>

#include "testbed/checker/findings.h"
#include "testbed/history.h"

namespace zephyr {

/// Describes what the publisher and the viewer of a violation did around its time.
class ViolationTimelines {
 public:
  /// Indexes the clients of `violations`. `history` must outlive this object.
  ViolationTimelines(const Scenario& scenario, const History& history,
                     const std::vector<Violation>& violations);

  /// One line per event, in time order. `violation` is one of the constructor's.
  [[nodiscard]] std::vector<std::string> list_events(const Violation& violation) const;

 private:
  struct Clients {
    std::vector<const SessionHistory*> sessions;
    std::multimap<uint32_t, const ViewerHistory*> viewers;
  };
  using Events = std::multimap<Duration, std::string>;

  void add_viewer_events(const Clients& clients, const ViewerHistory& viewer, Duration time,
                         Events& output) const;

  Topology topology_;
  std::map<StreamIndex, Clients> clients_;
};

}  // namespace zephyr
