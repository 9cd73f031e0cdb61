#pragma once

#include <absl/container/flat_hash_map.h>

#include <boost/asio/thread_pool.hpp>
#include <deque>

#include "base/edge_messages.h"
#include "relay/admin/admin_request.h"

namespace zephyr {

/// Answers the admin requests that need the listing of a stream. Its functions run on the control
/// thread, which only passes listings on: long ones are read one at a time, and all are formatted
/// on another thread.
class SegmentListResponder {
 public:
  using CommandSender = std::function<void(const ListSegments& command, TimePoint now)>;

  /// Gets a listing that has its segments.
  using Formatter = AdminResponse (*)(const SegmentsListed& listing, bool is_partial);

  /// The reply to `GET /v1/streams/STREAM/segments`.
  static AdminResponse describe_segments(const SegmentsListed& event, bool is_partial);

  /// Request ids start at `first_request`. `send_command` may call `handle_listing`.
  SegmentListResponder(RequestId first_request, CommandSender send_command)
      : send_command_(std::move(send_command)), next_request_(std::to_underlying(first_request)) {}

  void handle_request(const StreamName& name, AdminResponder respond, TimePoint now,
                      bool allows_partial = false, Formatter format = describe_segments);
  void handle_listing(SegmentsListed event);

 private:
  struct Request {
    StreamName name;
    AdminResponder respond;
    TimePoint arrival_time;
    bool allows_partial = false;
    Formatter format = nullptr;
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
