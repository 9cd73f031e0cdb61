#pragma once

#include <absl/container/flat_hash_map.h>

#include <boost/asio/thread_pool.hpp>
#include <deque>

#include "base/edge_messages.h"
#include "relay/admin/admin_request.h"

namespace zephyr {

/// Answers `GET /v1/streams/STREAM/segments`. Its functions run on the control thread, which only
/// passes listings on: long ones are read one at a time, and all are formatted on another thread.
class SegmentListResponder {
 public:
  using CommandSender = std::function<void(const ListSegments& command, TimePoint now)>;

  /// Request ids start at `first_request`. `send_command` may call `handle_listing`.
  SegmentListResponder(RequestId first_request, CommandSender send_command)
      : send_command_(std::move(send_command)), next_request_(std::to_underlying(first_request)) {}

  void handle_request(const StreamName& name, AdminResponder respond, TimePoint now,
                      bool allows_partial = false);
  void handle_listing(SegmentsListed event);

 private:
  struct Request {
    StreamName name;
    AdminResponder respond;
    TimePoint arrival_time;
    bool allows_partial = false;
    bool is_long = false;
  };

  void start_listing(Request&& request);
  void start_long_listing();

  CommandSender send_command_;
  uint64_t next_request_;
  absl::flat_hash_map<RequestId, Request> active_requests_;
  std::deque<Request> waiting_long_requests_;
  bool is_long_listing_active_ = false;
  boost::asio::thread_pool thread_{1};
};

}  // namespace zephyr
