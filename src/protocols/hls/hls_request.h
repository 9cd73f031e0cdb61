#pragma once

#include "edge/worker.h"
#include "protocols/hls/hls_recording.h"
#include "protocols/http/background_responder.h"

namespace zephyr {

HttpResponse make_error_response(HttpStatus status, const Error& error);

void add_loss_headers(size_t lost_segment_count, bool is_listing_partial, HttpHeaders& headers);

/// One HTTP request for a part of a recording. The exchange owns it.
class HlsRequest {
 public:
  /// `responder` outlives the request.
  HlsRequest(HttpExchange& exchange, StreamName name, BackgroundResponder& responder);

  template <typename Request>
  static Request& create_request(HttpExchange& exchange, const StreamName& name,
                                 BackgroundResponder& responder) {
    const auto request = std::make_shared<Request>(exchange, name, responder);
    exchange.retain_state(request);
    return *request;
  }

 protected:
  [[nodiscard]] std::optional<std::string> find_parameter(std::string_view name) const;
  [[nodiscard]] std::string get_user_agent() const;
  /// Returns nothing unless the credential is a grant.
  [[nodiscard]] std::optional<GenerationRange> find_grant_generations() const;

  /// Responds and returns false if the credential does not cover `generations`.
  bool check_authorization(std::optional<GenerationRange> generations);

  /// Runs `start` once the edge has memory for the response; see `ReplayQueue::add_request`.
  void enqueue_request(std::optional<GenerationRange> generations, size_t segment_count,
                       std::function<void()> start);

  /// Replaces any reservation by that of the listing. The listing is an error unless it is proven
  /// complete, or the URL has `partial=1`.
  void list_segments(std::function<void(SegmentsListed)> callback);

  /// Returns why `listing` cannot be served for `generations`. A playlist that `is_reloaded` keeps
  /// unavailable segments listed; ffmpeg would skip them in any other, and exit with 0. Only a
  /// response that `needs_positions` needs a committed order.
  [[nodiscard]] std::optional<Error> find_listing_error(const SegmentsListed& listing,
                                                        const GenerationRange& generations,
                                                        bool needs_positions = false,
                                                        bool is_reloaded = false) const;
  [[nodiscard]] Error describe_unreadable_cursor() const;
  /// For a recording that has no entry of `generation` in `clip`.
  [[nodiscard]] Error describe_absence(std::optional<uint64_t> generation,
                                       const ClipRange& clip = {}) const;

  [[nodiscard]] FetchSegment create_fetch(const SegmentId& id, bool accepts_incomplete) const;
  void fetch_segment(const SegmentId& id, bool accepts_incomplete,
                     std::function<void(Result<SharedBytes>)> callback);

  /// Runs `create_response` on the thread of the responder, and then `callback` on this one.
  void run_in_background(std::function<HttpResponse()> create_response, HttpResponder callback);

  /// Returns true if the request may hold `size_bytes`. Otherwise the caller frees its data, and
  /// `restart` runs once the edge has that much memory.
  bool try_reserve_bytes(size_t size_bytes, size_t segment_count, std::function<void()> restart);

  void release_bytes() { queue_entry_.reset(); }

  void send_response(const HttpResponse& response);

  HttpExchange& exchange_;
  Worker& worker_;
  StreamName name_;
  std::string credential_;
  bool allows_partial_;

 private:
  bool requires_deletion_check_;
  BackgroundResponder& responder_;
  RequestHandle storage_request_;
  RequestHandle background_request_;
  RequestHandle queue_entry_;
};

}  // namespace zephyr
