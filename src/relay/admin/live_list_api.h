#pragma once

#include <boost/asio/steady_timer.hpp>
#include <boost/asio/thread_pool.hpp>

#include "relay/admin/admin_router.h"
#include "relay/admin/live_list_collection.h"
#include "relay/core/node_core.h"
#include "relay/core_task_queue.h"

namespace zephyr {

/// Answers `GET /v1/streams` on a thread of its own, from a list that is collected while there are
/// requests. The control thread only passes messages on.
class LiveListApi {
 public:
  /// The references outlive this object.
  LiveListApi(NodeCore& core, CoreTaskQueue& tasks, const Clock& clock)
      : core_(core), tasks_(tasks), clock_(clock) {}
  ~LiveListApi();

  void set_handlers(AdminRouter& router);
  /// On the control thread, after each step of the core.
  void update_departures(TimePoint now) {
    departures_.update_nodes(core_.get_backbone().get_network_view(), now);
  }
  /// For a `Service::live_page` message, on any thread.
  void post_page(ByteSpan payload);

 private:
  void handle_request(const AdminRequest& request, const AdminResponder& respond);
  void start_collection();
  void advance_collection();

  NodeCore& core_;
  CoreTaskQueue& tasks_;
  const Clock& clock_;
  /// Of the control thread.
  DepartureTracker departures_;
  boost::asio::thread_pool thread_{1};
  boost::asio::steady_timer timer_{thread_};
  std::optional<LiveList> list_;
  TimePoint finish_time_;
  /// From `start_collection` until the list is complete.
  bool is_collecting_ = false;
  std::shared_ptr<LiveListCollection> collection_;
  std::vector<std::pair<AdminRequest, AdminResponder>> waiting_requests_;
};

}  // namespace zephyr
