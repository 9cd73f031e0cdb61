#pragma once

#include <vector>

#include "relay/admin/admin_request.h"

namespace zephyr {

struct LiveStreamSummary {
  std::string name;
  uint64_t generation = 0;
  uint64_t start_time_s = 0;
  uint64_t bitrate_bps = 0;
  uint32_t attempt = 0;
  uint32_t viewer_count = 0;
  /// Of the ingest node, in `LiveList::Coverage::node_names`.
  uint32_t node_index = 0;
  Codec video_codec = Codec::none;
  Codec audio_codec = Codec::none;
};

/// The live streams of the whole network at one time.
class LiveList {
 public:
  struct Coverage {
    /// No node was asked earlier.
    TimePoint start_time;
    /// Each has the form `SITE/INDEX`.
    std::vector<std::string> node_names;
    std::vector<std::string> unreachable_cells;
    /// The nodes without a complete answer.
    std::vector<std::string> unreachable_nodes;
    /// Every cell has a quorum, and every node that could hold its leases has answered.
    bool is_complete = true;
  };

  /// Of several sessions of one name, as during a takeover, keeps the latest.
  LiveList(Coverage coverage, std::vector<LiveStreamSummary> streams);

  [[nodiscard]] TimePoint get_start_time() const { return coverage_.start_time; }
  /// Answers `GET /v1/streams`.
  [[nodiscard]] AdminResponse create_page(const AdminRequest& request, TimePoint now) const;
  /// Returns the response to an invalid `cursor` of that request.
  static std::optional<AdminResponse> find_cursor_error(const AdminRequest& request);

 private:
  void append_stream(const LiveStreamSummary& stream, std::string& text) const;

  Coverage coverage_;
  /// By name.
  std::vector<LiveStreamSummary> streams_;
  /// Indexes of `streams_`, by descending viewer count and then by name.
  std::vector<uint32_t> ranking_;
};

}  // namespace zephyr
