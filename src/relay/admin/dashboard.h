#pragma once

#include <atomic>
#include <boost/asio/thread_pool.hpp>
#include <filesystem>
#include <optional>

#include "relay/admin/admin_server.h"

namespace zephyr {

/// Answers the admin requests that need no core state: the dashboard's files and its link faults.
class Dashboard {
 public:
  /// `fault_directory` is the state directory of the `zephyr up` that applies link faults. Without
  /// one, faults are refused.
  explicit Dashboard(std::optional<std::filesystem::path> fault_directory)
      : fault_directory_(std::move(fault_directory)) {}

  /// Returns false, and does not respond, if `request` is a GET for the admin API.
  bool try_handle_request(const AdminRequest& request, const AdminResponder& respond);

 private:
  void apply_link_fault(std::string_view path, const AdminResponder& respond);

  std::optional<std::filesystem::path> fault_directory_;
  std::atomic<int> pending_fault_count_ = 0;
  /// A fault blocks until `zephyr up` answers, which must not delay `/healthz`.
  std::optional<boost::asio::thread_pool> fault_thread_;
};

}  // namespace zephyr
