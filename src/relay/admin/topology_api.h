#pragma once

#include "relay/admin/admin_router.h"

namespace zephyr {

class NodeCore;
class Relay;

/// The node's version, the steps that remain, and the nodes that have an older version.
nlohmann::json describe_configuration(const NodeCore& core);

/// Answers the requests below `/v1/topology`. It parses files on the admin thread, so that a large
/// one does not delay the control thread.
class TopologyApi {
 public:
  /// `relay` outlives the object.
  TopologyApi(Relay& relay, bool is_standalone) : relay_(relay), is_standalone_(is_standalone) {}

  /// This object outlives the requests of `router`.
  void set_handlers(AdminRouter& router) const;

 private:
  void handle_file(bool is_applied, const AdminRequest& request,
                   const AdminResponder& respond) const;

  Relay& relay_;
  bool is_standalone_;
};

}  // namespace zephyr
