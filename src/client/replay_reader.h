#pragma once

#include <deque>
#include <map>
#include <set>

#include "client/edge_selector.h"
#include "client/segment_request.h"

namespace zephyr {

struct ReplayConfig {
  /// A replay token. It must be valid until the segments are listed.
  std::string token;
  /// For one request at one edge, since its start or its last received bytes.
  Duration request_timeout = 15s;
  /// A listing or a segment is given up once its attempts have failed for this long, and every
  /// healthy edge has been tried.
  Duration retry_period = 10s;
  /// If no edge can prove its listing complete, replays what the reachable stores have.
  bool allows_partial = false;
};

/// A callback must neither call nor destroy the reader.
class ReplayListener {
 public:
  virtual ~ReplayListener() = default;

  /// Only with `allows_partial`, before the first segment, if no edge has a complete listing: a
  /// store that did not answer may have segments that the replay omits.
  virtual void handle_partial_listing() {}
  /// In id order. `bytes` has a valid checksum and the listed id; an error names the last cause.
  virtual void handle_segment(const SegmentInfo& info, const Result<SharedBytes>& bytes) = 0;
  /// The last call. Fails if no edge gave a complete listing, or an edge rejected the token.
  virtual void handle_finish(const Result<void>& result) = 0;
};

/// Lists the recorded segments of a stream and delivers them in order. It requests as many segments
/// ahead as it has delivered in the last second, which hides the latency of a distant store, while
/// a slow client holds little of the edge's memory. Only the current segment is retried.
class ReplayReader final : private SegmentRequest::Listener {
 public:
  ReplayReader(Client& client, StreamName name, EdgeList edges, ReplayListener& listener,
               ReplayConfig config = {});

  void start_replay(TimePoint now);

 private:
  /// Only a listing tells an expired segment from an unreachable one, so a segment that an edge
  /// has refused causes one more.
  enum class Relisting : uint8_t { unneeded, due, requested, finished };

  void handle_control(const proto::native::EdgeMessage& message, TimePoint now) override;
  void handle_verified_segment(const SharedBytes& bytes, TimePoint now) override;
  void handle_edge_failure(const Error& error, TimePoint now) override;
  void handle_edge_unavailable(const std::string& alternate_address, TimePoint now) override;

  void handle_listing(const proto::native::SegmentList& list, TimePoint now);
  void start_fetching(const proto::native::SegmentList& list, TimePoint now);
  /// Skips the current segment and its direct successors as far as `list` rules out a copy.
  void handle_relisting(const proto::native::SegmentList& list, TimePoint now);
  void check_progress(TimePoint now);
  [[nodiscard]] bool has_untried_edge(TimePoint now) const;
  void send_request(const std::string& address, TimePoint now);
  SegmentRequest& request_segment(size_t index, const std::string& address, TimePoint now);
  void request_segments_ahead(SegmentRequest& current, TimePoint now);
  void deliver_segment(const SharedBytes& bytes, TimePoint now);
  void start_next_request(TimePoint now);
  void close_requests();

  Client& client_;
  StreamName name_;
  ReplayListener& listener_;
  ReplayConfig config_;
  EdgeSelector selector_;
  ClientTimer request_timer_;
  std::optional<EdgeChannel> listing_channel_;
  /// By the index into `segments_`, from `next_index_` on.
  std::map<size_t, SegmentRequest> segment_requests_;
  /// Those within `read_ahead_duration`, since the last failure.
  std::deque<TimePoint> delivery_times_;
  /// The longest partial listing, while other edges are asked for a complete one.
  std::optional<proto::native::SegmentList> partial_list_;
  /// Empty until listed.
  std::optional<std::vector<SegmentInfo>> segments_;
  /// Parallel to `segments_`.
  std::vector<bool> is_missing_;
  size_t next_index_ = 0;
  std::optional<TimePoint> first_failure_time_;
  Relisting relisting_ = Relisting::unneeded;
  /// The last failure of a request other than the relisting.
  Error fetch_error_;
  /// The edges that were asked for the current listing or segment.
  std::set<std::string> tried_addresses_;
};

}  // namespace zephyr
