#pragma once

#include <absl/container/flat_hash_map.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <functional>
#include <list>
#include <memory>

#include "base/clock.h"
#include "base/edge_messages.h"
#include "edge/edge_statistics.h"
#include "edge/replay_memory.h"
#include "edge/replay_ranking.h"

namespace zephyr {

class Connection;

/// Starts one worker's replay requests while the edge has memory for their responses. Connections
/// take turns, except while the `ReplayRanking` is active. A response counts until the kernel has
/// accepted it; when requests wait for memory, connections that do not read are closed.
class ReplayQueue {
 public:
  ReplayQueue(boost::asio::io_context& io_context, const Clock& clock, ReplayMemory& memory,
              ReplayRanking& ranking, size_t limit_bytes, EdgeStatistics& statistics)
      : clock_(clock),
        memory_(memory),
        ranking_(ranking),
        limit_bytes_(limit_bytes),
        statistics_(statistics),
        timer_(io_context) {}

  /// Queues a request for `segment_count` segments of `stream`; 0 stands for a listing. `start` may
  /// run during this call. The caller destroys the result once it has sent the response, or to
  /// cancel the request. `connection` is null for a transport that buffers nothing. The request
  /// reserves at least `min_bytes`.
  [[nodiscard]] std::shared_ptr<void> add_request(Connection* connection, StreamId stream,
                                                  size_t segment_count, std::function<void()> start,
                                                  size_t min_bytes = 0);

  /// Raises the reservation of a started request, a result of `add_request`, to `size_bytes`. If
  /// that fails, the caller frees its data and adds the request again with that `min_bytes`.
  [[nodiscard]] bool try_grow_request(const std::shared_ptr<void>& handle, size_t size_bytes);

  /// These improve the size estimates of later requests.
  void record_segment_size(StreamId stream, size_t size_bytes);
  void record_listing(StreamId stream, const SegmentsListed& listing);
  /// The segments for which a listing of `stream` that starts now has memory.
  [[nodiscard]] size_t get_listing_capacity(StreamId stream) const;

 private:
  struct Request;

  struct Client {
    const Connection* key = nullptr;
    std::weak_ptr<Connection> connection;
    std::list<Request*> waiting_requests;
    /// The estimates of the started requests.
    size_t reserved_bytes = 0;
    /// The largest backlog since it was last empty: a partly written buffer is not freed.
    size_t output_bytes = 0;
    /// The bytes that the client had acknowledged when it last made progress, and the time.
    uint64_t checkpoint_acknowledged_bytes = 0;
    TimePoint checkpoint_time;
    /// When the first of `waiting_requests` became the first.
    TimePoint wait_time;
    ReplayRanking::Rank rank;
  };
  using ClientList = std::list<Client>;

  struct Request {
    ClientList::iterator client;
    StreamId stream{};
    size_t segment_count = 0;
    std::function<void()> start;
    size_t min_bytes = 0;
    size_t reserved_bytes = 0;
  };

  /// The largest segment, and the latest listing; 0 if unknown.
  struct StreamSizes {
    size_t segment_bytes = 0;
    size_t listing_capacity = 0;
  };

  StreamSizes& get_sizes(StreamId stream);
  [[nodiscard]] size_t estimate_size(const Request& request) const;
  /// Returns the estimate of the next request of `client`, unless it waits for `client` itself.
  [[nodiscard]] std::optional<size_t> find_next_size(const Client& client) const;
  /// Leaves memory for a request of `preferred_bytes`. Returns true if any request started.
  bool start_requests(Client& client, TimePoint now, size_t preferred_bytes = 0);
  void start_requests_in_turn(TimePoint now);
  /// Returns the highest-ranked request that lacks memory.
  std::optional<ReplayRanking::BlockedRequest> start_requests_by_rank(TimePoint now);
  void remove_idle_clients();
  void remove_request(Request& request);
  void measure_output(Client& client, TimePoint now);
  void poll_clients();
  void schedule_poll();

  const Clock& clock_;
  ReplayMemory& memory_;
  ReplayRanking& ranking_;
  size_t limit_bytes_;
  EdgeStatistics& statistics_;
  boost::asio::steady_timer timer_;
  bool is_poll_scheduled_ = false;
  /// In the order of their turns.
  ClientList clients_;
  absl::flat_hash_map<const Connection*, ClientList::iterator> clients_by_connection_;
  absl::flat_hash_map<StreamId, StreamSizes> sizes_;
};

}  // namespace zephyr
