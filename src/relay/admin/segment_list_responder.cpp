#include "relay/admin/segment_list_responder.h"

#include <fmt/format.h>

#include <boost/asio/post.hpp>

namespace zephyr {
namespace {

/// Listings of up to this many segments, about an hour, run in parallel.
constexpr size_t max_short_segment_count = 2048;
/// Further requests fail at once.
constexpr size_t max_waiting_long_requests = 256;

void append_id(std::string& list, const SegmentId& id) {
  fmt::format_to(std::back_inserter(list),
                 R"({}{{"generation":{},"start_nonce":"{:016x}","index":{})",
                 list.empty() ? "" : ",", id.generation, id.start_nonce, id.index);
}

AdminResponse create_response(const SegmentsListed& event, bool allows_partial,
                              SegmentListResponder::Formatter format) {
  // The list is in id order, so it needs no committed positions.
  const bool has_unavailable_segment =
      event.unavailability && !(event.is_order_provisional && event.missing_segments.empty());
  if (!event.segments || (has_unavailable_segment && !allows_partial)) {
    return make_error_response(
        503, event.segments ? event.unavailability->message : event.segments.error().message);
  }
  return format(event, event.is_partial || has_unavailable_segment);
}

}  // namespace

// Writes the text directly, because a JSON tree takes ten times the memory and the time.
AdminResponse SegmentListResponder::describe_segments(const SegmentsListed& event,
                                                      bool is_partial) {
  std::string durable_list;
  std::string single_region_list;
  for (const SegmentInfo& segment : *event.segments) {
    std::string& list = segment.is_durable ? durable_list : single_region_list;
    append_id(list, segment.id);
    fmt::format_to(std::back_inserter(list), R"(,"duration_ms":{},"size_bytes":{}}})",
                   nlohmann::json(to_milliseconds(segment.duration)).dump(), segment.size_bytes);
  }
  std::string lost_list;
  for (const SegmentId& id : event.missing_segments) {
    append_id(lost_list, id);
    lost_list += '}';
  }
  return {.body = fmt::format(
              R"({{"segments":[{}],"single_region_segments":[{}]{}{}}})"
              "\n",
              durable_list, single_region_list,
              lost_list.empty() ? "" : fmt::format(R"(,"lost_segments":[{}])", lost_list),
              is_partial ? R"(,"is_partial":true)" : "")};
}

void SegmentListResponder::handle_request(const StreamName& name, AdminResponder respond,
                                          TimePoint now, bool allows_partial, Formatter format) {
  start_listing({name, std::move(respond), now, allows_partial, format});
}

void SegmentListResponder::handle_listing(SegmentsListed event) {
  Request request = std::move(active_requests_.extract(event.request).mapped());
  if (request.is_long) {
    is_long_listing_active_ = false;
  }
  if (event.required_segment_count == 0) {
    boost::asio::post(thread_, [request = std::move(request), event = std::move(event)] {
      request.respond(create_response(event, request.allows_partial, request.format));
    });
  } else if (waiting_long_requests_.size() < max_waiting_long_requests) {
    request.is_long = true;
    waiting_long_requests_.push_back(std::move(request));
  } else {
    request.respond(make_error_response(
        503,
        fmt::format("this node has its limit of {} waiting lists of over {} segments; retry later",
                    max_waiting_long_requests, max_short_segment_count)));
  }
  start_long_listing();
}

void SegmentListResponder::start_listing(Request&& request) {
  const ListSegments command{RequestId{next_request_++}, request.name,
                             request.is_long ? SIZE_MAX : max_short_segment_count,
                             request.allows_partial};
  const TimePoint time = request.arrival_time;
  active_requests_.emplace(command.request, std::move(request));
  send_command_(command, time);
}

void SegmentListResponder::start_long_listing() {
  if (!waiting_long_requests_.empty() && !std::exchange(is_long_listing_active_, true)) {
    Request request = std::move(waiting_long_requests_.front());
    waiting_long_requests_.pop_front();
    start_listing(std::move(request));
  }
}

}  // namespace zephyr
