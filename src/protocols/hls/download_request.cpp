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
/// While a client reads a part, the edge asks this often whether it has been deleted.
constexpr Duration deletion_check_interval = 1s;
constexpr Duration last_part_poll_interval = 10ms;

/// Sends each part as one chunk, and fetches the next once the kernel has accepted it. A failure
/// closes the connection without the last chunk, which every HTTP/1.1 client reports.
class DownloadRequest final : public HlsRequest,
                              public std::enable_shared_from_this<DownloadRequest> {
 public:
  using HlsRequest::HlsRequest;

  void start_request() {
    const Result<ReplaySelection> selection = parse_replay_selection(
        exchange_.get_request().target(), find_grant_generations().value_or(GenerationRange{}));
    if (!selection) {
      send_response(make_error_response(HttpStatus::bad_request, selection.error()));
    } else if (check_authorization(std::nullopt)) {
      selection_ = *selection;
      revocation_watch_ = worker_.get_authorizer().get_revocations().watch_credential(
          credential_, [&connection = exchange_.get_connection()] { connection.close_socket(); });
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
    is_listing_partial_ = listing.is_partial;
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
          worker_.fetch_segment(create_fetch(id, download_->accepts_incomplete(part_, id)),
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
    sent_ids_ = part_.segment_ids;
    if (part_.first_index == 0) {
      start_timer(deletion_timer_, deletion_check_interval, &DownloadRequest::check_deletions);
    }
    connection.set_timer(download_part_timeout);
    if (download_->is_last_part(part_)) {
      release_bytes();
      finish_download();
    } else {
      enqueue_part(part_.end_index);
    }
  }

  /// A connection that is closing has no handler, which a revocation or a deletion needs.
  void finish_download() {
    Connection& connection = exchange_.get_connection();
    if (connection.get_backlog_bytes() == 0) {
      send_chunk({});
      connection.close_after_sending();
    } else {
      start_timer(backlog_timer_, last_part_poll_interval, &DownloadRequest::finish_download);
    }
  }

  /// Checks the last segment of each broadcast in `sent_ids_`, unless earlier checks are pending.
  void check_deletions() {
    start_timer(deletion_timer_, deletion_check_interval, &DownloadRequest::check_deletions);
    if (pending_check_count_ != 0) {
      return;
    }
    deletion_checks_.clear();
    for (size_t index = 0; index < sent_ids_.size(); ++index) {
      if (index + 1 < sent_ids_.size() &&
          sent_ids_[index + 1].generation == sent_ids_[index].generation) {
        continue;
      }
      FetchSegment check = create_fetch(sent_ids_[index], /*accepts_incomplete=*/false);
      check.omits_bytes = true;
      ++pending_check_count_;
      deletion_checks_.push_back(
          worker_.fetch_segment(std::move(check), [this](const Result<SharedBytes>& result) {
            --pending_check_count_;
            if (!result) {
              exchange_.get_connection().close_socket();
            }
          }));
    }
  }

  void start_timer(boost::asio::steady_timer& timer, Duration delay,
                   void (DownloadRequest::*function)()) {
    timer.expires_after(delay);
    timer.async_wait([weak_self = weak_from_this(), function](boost::system::error_code error) {
      if (const auto self = weak_self.lock();
          self && !error && self->exchange_.get_connection().is_open()) {
        std::invoke(function, *self);
      }
    });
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
  RevocationWatch revocation_watch_;
  /// Of the part that the client is reading.
  std::vector<SegmentId> sent_ids_;
  std::vector<RequestHandle> deletion_checks_;
  size_t pending_check_count_ = 0;
  boost::asio::steady_timer deletion_timer_{worker_.get_io_context()};
  boost::asio::steady_timer backlog_timer_{worker_.get_io_context()};
};

}  // namespace

void serve_download(HttpExchange& exchange, const StreamName& name,
                    BackgroundResponder& responder) {
  HlsRequest::create_request<DownloadRequest>(exchange, name, responder).start_request();
}

}  // namespace zephyr
