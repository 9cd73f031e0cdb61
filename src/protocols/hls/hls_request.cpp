#include "protocols/hls/hls_request.h"

#include <fmt/format.h>

#include "protocols/http/http_admission.h"
#include "protocols/http/url_query.h"

namespace zephyr {

HttpResponse make_error_response(HttpStatus status, const Error& error) {
  return make_text_response(status, error.message + "\n");
}

void add_loss_headers(size_t lost_segment_count, bool is_listing_partial, HttpHeaders& headers) {
  if (lost_segment_count > 0) {
    headers.emplace_back("Zephyr-Lost-Segments", std::to_string(lost_segment_count));
  }
  if (is_listing_partial) {
    headers.emplace_back("Zephyr-Partial-Listing", "true");
  }
}

HlsRequest::HlsRequest(HttpExchange& exchange, StreamName name, BackgroundResponder& responder)
    : exchange_(exchange),
      worker_(exchange.get_connection().get_worker()),
      name_(std::move(name)),
      // The query comes first: its grant outlasts a token that a player sends with every request.
      credential_(find_parameter("token").value_or(get_request_token(exchange.get_request()))),
      allows_partial_(find_parameter("partial") == "1"),
      requires_deletion_check_(
          allows_partial_ && worker_.get_authorizer().requires_deletion_check(name_, credential_)),
      responder_(responder) {}

std::optional<std::string> HlsRequest::find_parameter(std::string_view name) const {
  return find_query_parameter(exchange_.get_request().target(), name);
}

std::string HlsRequest::get_user_agent() const {
  return std::string(exchange_.get_request()[boost::beast::http::field::user_agent]);
}

std::optional<GenerationRange> HlsRequest::find_grant_generations() const {
  return worker_.get_authorizer().find_replay_grant_generations(credential_);
}

bool HlsRequest::check_authorization(std::optional<GenerationRange> generations) {
  return check_http_authorization(
      exchange_, worker_.get_authorizer().authorize_replay(name_, credential_, generations));
}

void HlsRequest::enqueue_request(std::optional<GenerationRange> generations, size_t segment_count,
                                 std::function<void()> start) {
  if (check_authorization(generations)) {
    queue_entry_.reset();
    queue_entry_ = worker_.get_replay_queue().add_request(
        &exchange_.get_connection(), name_.get_id(), segment_count, std::move(start));
  }
}

void HlsRequest::list_segments(std::function<void(SegmentsListed)> callback) {
  queue_entry_.reset();
  queue_entry_ = worker_.list_segments(&exchange_.get_connection(), name_, std::move(callback),
                                       allows_partial_, requires_deletion_check_);
}

std::optional<Error> HlsRequest::find_listing_error(const SegmentsListed& listing,
                                                    const GenerationRange& generations,
                                                    bool needs_positions, bool is_reloaded) const {
  if (!listing.segments) {
    return listing.segments.error();
  }
  const auto is_selected = [&](const SegmentId& id) { return generations.contains(id.generation); };
  const bool is_affected =
      (needs_positions && listing.is_order_provisional) ||
      (!is_reloaded && std::ranges::any_of(listing.missing_segments, is_selected));
  return is_affected && !allows_partial_ ? listing.unavailability : std::nullopt;
}

Error HlsRequest::describe_unreadable_cursor() const {
  return {fmt::format(
      "this edge cannot read the replay cursor of stream {}; use an edge of the newest version",
      name_.get_text())};
}

Error HlsRequest::describe_absence(std::optional<uint64_t> generation,
                                   const ClipRange& clip) const {
  return {
      fmt::format("stream {} has no recording{}{}", name_.get_text(),
                  generation ? fmt::format(" of generation {}", *generation) : "",
                  clip.start == 0s ? "" : fmt::format(" from {} s on", to_seconds(clip.start)))};
}

FetchSegment HlsRequest::create_fetch(const SegmentId& id, bool accepts_incomplete) const {
  return {.name = name_,
          .id = id,
          .accepts_incomplete = accepts_incomplete,
          .allows_partial = allows_partial_,
          .requires_deletion_check = requires_deletion_check_};
}

void HlsRequest::fetch_segment(const SegmentId& id, bool accepts_incomplete,
                               std::function<void(Result<SharedBytes>)> callback) {
  storage_request_ =
      worker_.fetch_segment(create_fetch(id, accepts_incomplete), std::move(callback));
}

void HlsRequest::run_in_background(std::function<HttpResponse()> create_response,
                                   HttpResponder callback) {
  background_request_ = responder_.post_request(worker_.get_io_context(),
                                                std::move(create_response), std::move(callback));
}

bool HlsRequest::try_reserve_bytes(size_t size_bytes, size_t segment_count,
                                   std::function<void()> restart) {
  ReplayQueue& queue = worker_.get_replay_queue();
  if (queue.try_grow_request(queue_entry_, size_bytes)) {
    return true;
  }
  queue_entry_.reset();
  queue_entry_ = queue.add_request(&exchange_.get_connection(), name_.get_id(), segment_count,
                                   std::move(restart), size_bytes);
  return false;
}

void HlsRequest::send_response(const HttpResponse& response) {
  exchange_.send_response(response);
  queue_entry_.reset();
}

}  // namespace zephyr
