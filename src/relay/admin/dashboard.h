#pragma once

#include <atomic>
#include <boost/asio/thread_pool.hpp>
#include <filesystem>
#include <optional>

#include "relay/admin/admin_router.h"

namespace zephyr {

/// Answers the admin requests that need no core state: the dashboard's files and its link faults.
class Dashboard {
 public:
  /// `fault_directory` is the state directory of the `zephyr up` that applies link faults. Without
  /// one, faults are refused.
  explicit Dashboard(std::optional<std::filesystem::path> fault_directory)
      : fault_directory_(std::move(fault_directory)) {}

  /// This object outlives the requests of `router`.
  void set_handlers(AdminRouter& router);

 private:
  void apply_link_fault(const AdminRequest& request, const AdminResponder& respond);

  std::optional<std::filesystem::path> fault_directory_;
  std::atomic<int> pending_fault_count_ = 0;
  /// A fault blocks until `zephyr up` answers, which must not delay `/healthz`.
  std::optional<boost::asio::thread_pool> fault_thread_;
};

}  // namespace zephyr
