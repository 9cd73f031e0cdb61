#include "protocols/hls/download_request.h"

#include <fmt/format.h>

#include "protocols/hls/mp4_download.h"
#include "protocols/hls/replay_selection.h"
#include "wire/replay_cursor.h"
#include "wire/replay_order.h"

namespace zephyr {
namespace {

/// A client that takes longer to read one part is closed: about 220 kbit/s.
constexpr Duration download_part_timeout = 5min;

/// Sends each part as one chunk, and fetches the next once the kernel has accepted it. A failure
/// closes the connection without the last chunk, which every HTTP/1.1 client reports.
class DownloadRequest final : public HlsRequest {
 public:
  using HlsRequest::HlsRequest;

  void start_request() {
    const Result<ReplaySelection> selection = parse_replay_selection(
        exchange_.get_request().target(), find_grant_generations().value_or(GenerationRange{}));
    if (!selection) {
      send_response(make_error_response(HttpStatus::bad_request, selection.error()));
    } else if (check_authorization(std::nullopt)) {
      selection_ = *selection;
      list_segments(std::bind_front(&DownloadRequest::handle_listing, this));
    }
  }

 private:
  void handle_listing(SegmentsListed listing) {
    const std::optional<ReplayCursors> cursors =
        parse_replay_cursors(name_.get_id(), listing.trim_cursor);
    if (const std::optional<Error> error = find_listing_error(listing, selection_.generations);
        error || !cursors) {
      send_response(make_error_response(HttpStatus::service_unavailable,
                                        error.value_or(describe_unreadable_cursor())));
      return;
    }
    is_listing_partial_ = listing.is_partial || listing.is_order_provisional;
    sort_recording(listing);
    remove_deleted_broadcasts(listing);
    const auto plan_download = [download = download_, timeline = std::move(listing.timeline),
                                state = cursors->back().joined_state, selection = selection_] {
      Result<Mp4Download> result =
          Mp4Download::plan_download({.timeline = timeline,
                                      .trimmed_state = state,
                                      .generations = selection.generations,
                                      .clip = selection.clip,
                                      .counts_trimmed_entries = selection.generation.has_value()});
      if (!result) {
        return make_error_response(HttpStatus::unprocessable_entity, result.error());
      }
      *download = std::move(*result);
      return HttpResponse();
    };
    run_in_background(plan_download, std::bind_front(&DownloadRequest::handle_plan, this));
  }

  void handle_plan(const HttpResponse& response) {
    const size_t lost_count = download_->get_lost_entry_count();
    if (response.status != HttpStatus::ok) {
      send_response(response);
    } else if (lost_count != 0 && (!allows_partial_ || download_->is_empty())) {
      send_response(make_error_response(
          HttpStatus::gone,
          {fmt::format("{} segments of this recording of stream {} are lost{}", lost_count,
                       name_.get_text(),
                       download_->is_empty() ? "" : "; download the others with partial=1")}));
    } else if (download_->is_empty()) {
      send_response(make_error_response(HttpStatus::not_found,
                                        describe_absence(selection_.generation, selection_.clip)));
    } else {
      // The download may outlast the token.
      if (!find_grant_generations()) {
        credential_ = worker_.get_authorizer().create_replay_grant(
            name_, credential_, selection_.generations, download_->get_duration());
      }
      enqueue_part(0);
    }
  }

  void enqueue_part(size_t first_index) {
    part_ = download_->select_part(first_index);
    if (part_.first_index != 0 &&
        !worker_.get_authorizer().authorize_replay(name_, credential_, std::nullopt)) {
      exchange_.get_connection().close_socket();
      return;
    }
    enqueue_request(std::nullopt, part_.segment_ids.size(), [this] { fetch_segments(); });
  }

  void fetch_segments() {
    fetches_.clear();
    for (const SegmentId& id : part_.segment_ids) {
      fetches_.push_back(
          worker_.fetch_segment({.name = name_,
                                 .id = id,
                                 .accepts_incomplete = download_->accepts_incomplete(part_, id),
                                 .allows_partial = allows_partial_},
                                std::bind_front(&DownloadRequest::handle_segment, this, id)));
    }
  }

  void handle_segment(const SegmentId& id, const Result<SharedBytes>& bytes) {
    if (!bytes) {
      fail_download(make_error_response(HttpStatus::service_unavailable, bytes.error()));
      return;
    }
    segments_.emplace(id, *bytes);
    if (segments_.size() < part_.segment_ids.size()) {
      return;
    }
    const auto mux_part = [download = download_, part = part_,
                           segments = std::exchange(segments_, {})] {
      Result<Bytes> body = download->mux_part(part, segments);
      return body ? HttpResponse{.body = SharedBytes(std::move(*body))}
                  : make_error_response(HttpStatus::unprocessable_entity, body.error());
    };
    run_in_background(mux_part, std::bind_front(&DownloadRequest::send_part, this));
  }

  void fail_download(const HttpResponse& response) {
    if (part_.first_index == 0) {
      send_response(response);
    } else {
      exchange_.get_connection().close_socket();
    }
    fetches_.clear();
  }

  void send_part(const HttpResponse& response) {
    if (response.status != HttpStatus::ok) {
      fail_download(response);
      return;
    }
    if (!try_reserve_bytes(response.body.size(), part_.segment_ids.size(),
                           [this] { fetch_segments(); })) {
      return;
    }
    if (part_.first_index == 0) {
      send_header();
    }
    Connection& connection = exchange_.get_connection();
    if (!connection.is_open()) {
      return;
    }
    send_chunk(response.body);
    if (download_->is_last_part(part_)) {
      send_chunk({});
      connection.close_after_sending();
    } else {
      connection.set_timer(download_part_timeout);
      enqueue_part(part_.end_index);
    }
  }

  [[nodiscard]] bool is_chunked() const { return exchange_.get_request().version() >= 11; }

  void send_header() {
    HttpHeaders headers{
        {"Content-Disposition", fmt::format("inline; filename=\"{}.mp4\"", name_.get_text())}};
    if (is_chunked()) {
      headers.emplace_back("Transfer-Encoding", "chunked");
    }
    add_loss_headers(download_->get_lost_entry_count(), is_listing_partial_, headers);
    exchange_.start_streaming("video/mp4", headers);
  }

  void send_chunk(const SharedBytes& bytes) {
    Connection& connection = exchange_.get_connection();
    if (is_chunked()) {
      connection.send_bytes(to_bytes(to_byte_span(fmt::format("{:x}\r\n", bytes.size()))));
    }
    connection.send_bytes(bytes);
    if (is_chunked()) {
      connection.send_bytes(to_bytes(to_byte_span("\r\n")));
    }
  }

  ReplaySelection selection_;
  /// Constant once the background thread has planned it.
  const std::shared_ptr<Mp4Download> download_ = std::make_shared<Mp4Download>();
  Mp4Download::Part part_;
  std::vector<RequestHandle> fetches_;
  /// Those of `part_` that have arrived.
  StoredSegments segments_;
  bool is_listing_partial_ = false;
};

}  // namespace

void serve_download(HttpExchange& exchange, const StreamName& name,
                    BackgroundResponder& responder) {
  HlsRequest::create_request<DownloadRequest>(exchange, name, responder).start_request();
}

}  // namespace zephyr
