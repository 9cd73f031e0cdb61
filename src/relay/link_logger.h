#pragma once

#include <map>

#include "topology/network_view.h"

namespace zephyr {

/// Logs when a link of the local site comes up, goes down, or fails to come up.
class LinkLogger {
 public:
  void log_changes(const NetworkView& view, TimePoint now);

 private:
  struct LinkState {
    bool is_up = false;
    /// `never` once the link has been up, or the warning has been logged.
    TimePoint warning_time;
  };

  /// By neighbor.
  std::map<SiteId, LinkState> links_;
};

}  // namespace zephyr
