#pragma once

#include "base/edge_messages.h"

namespace zephyr {

/// Receives the core's events for the edge workers. It must not call back into the core.
class CoreEventSink {
 public:
  virtual ~CoreEventSink() = default;

  virtual void post_event(WorkerIndex worker, CoreEvent event) = 0;
  virtual void broadcast_event(const CoreEvent& event) = 0;
};

}  // namespace zephyr
