#pragma once

#include <functional>
#include <map>
#include <vector>

#include "client/edge_connection.h"

namespace zephyr {

struct ClientConfig {
  ConnectionConfig connection;
  /// Applied by `TcpClient`.
  TransportChoice transport = TransportChoice::automatic;
  /// Another connection to the same edge is opened beyond this number.
  size_t max_channels_per_connection = 256;
  /// An edge that failed is not chosen for this long, unless every edge has failed.
  Duration failure_hold_down = 3s;
  /// After a failed connection, other edges are probed if the next one is silent for this long.
  Duration probe_delay = 80ms;
  /// Other edges are probed too if a handshake takes this long. The first edge to reply is used.
  Duration handshake_probe_delay = 400ms;
  /// The wait before another attempt when every edge has failed.
  Duration retry_delay = 200ms;
  /// While edges keep refusing a viewer, its wait doubles up to this.
  Duration max_refusal_delay = 2800ms;
};

struct ClientStatistics {
  uint64_t opened_connection_count = 0;
  size_t max_channels_per_connection = 0;
};

EdgeList make_edge_list(std::vector<std::string> addresses);

/// The connections and timers that publishers, viewers and replay readers share; it must outlive
/// them. Sans-I/O and single-threaded; `TcpClient` drives it with real sockets and a real clock.
class Client {
 public:
  /// The period at which `advance_time` is called.
  static constexpr Duration tick_interval = 10ms;

  Client(Transport& transport, ClientConfig config) : transport_(transport), config_(config) {}

  void advance_time(TimePoint now);

  /// Stops or resumes reading every socket, as a suspended application does.
  void set_reading_paused(bool is_paused, TimePoint now);

  /// The first edge from `first_index` on, wrapping around, that is not in its hold-down.
  [[nodiscard]] std::optional<size_t> find_healthy_edge(const EdgeList& edges, size_t first_index,
                                                        TimePoint now) const;

  [[nodiscard]] bool is_edge_healthy(const std::string& address, TimePoint now) const;
  [[nodiscard]] EdgeConnection::Health get_edge_health(const std::string& address) const;
  /// Makes a live edge send something, over a new connection if necessary.
  void probe_edge(const std::string& address, TimePoint now) {
    acquire_connection(address, now).request_reply(now);
  }

  /// See `EdgeConnection::widen_tcp_window`.
  void widen_tcp_window(const std::string& address, TimePoint now) {
    acquire_connection(address, now).widen_tcp_window(now);
  }

  [[nodiscard]] AccessMonitor& get_access_monitor() { return access_monitor_; }
  [[nodiscard]] const ClientConfig& get_config() const { return config_; }
  [[nodiscard]] const ClientStatistics& get_statistics() const { return statistics_; }

 private:
  friend class EdgeChannel;
  friend class ClientTimer;

  struct Edge {
    EdgeConnection::Health health;
    std::vector<std::unique_ptr<EdgeConnection>> connections;
  };

  /// Returns a connection that has room for one more channel.
  EdgeConnection& acquire_connection(const std::string& address, TimePoint now,
                                     ConnectionUse use = ConnectionUse::live);

  /// Returns the state of the most recently connected edge that shares a list with `address`, or
  /// null. The edges of other lists may belong to other deployments, and must not vouch for it; nor
  /// may a plain edge for a TLS one.
  [[nodiscard]] const ResumptionState* find_resumption(const std::string& address) const;

  Transport& transport_;
  ClientConfig config_;
  ClientStatistics statistics_;
  AccessMonitor access_monitor_{*this};
  std::map<std::string, Edge> edges_;
  std::multimap<TimePoint, class ClientTimer*> timers_;
  bool is_reading_paused_ = false;
};

/// A one-shot timer with the resolution `Client::tick_interval`. Destruction cancels it.
class ClientTimer {
 public:
  ClientTimer(Client& client, std::function<void(TimePoint now)> callback)
      : client_(client), callback_(std::move(callback)) {}
  ClientTimer(const ClientTimer&) = delete;
  ClientTimer& operator=(const ClientTimer&) = delete;
  ~ClientTimer() { cancel_expiry(); }

  /// Replaces any earlier expiry time.
  void set_expiry(TimePoint time);
  void cancel_expiry();

 private:
  friend class Client;

  Client& client_;
  std::function<void(TimePoint now)> callback_;
  std::optional<std::multimap<TimePoint, ClientTimer*>::iterator> entry_;
};

/// One channel on a pooled connection. Destruction closes it.
class EdgeChannel {
 public:
  EdgeChannel(Client& client, const std::string& address, ChannelListener& listener, TimePoint now,
              ConnectionUse use = ConnectionUse::live)
      : connection_(client.acquire_connection(address, now, use)),
        id_(connection_.add_channel(listener)) {}
  EdgeChannel(const EdgeChannel&) = delete;
  EdgeChannel& operator=(const EdgeChannel&) = delete;
  ~EdgeChannel();

  void send_control(const proto::native::ClientMessage& message);
  /// Takes the connection's next id. Call it before a first request that does not directly follow
  /// the construction, since an edge opens channels only in the order of their ids.
  void renew_id() { id_ = connection_.renew_channel(id_); }

  [[nodiscard]] ChannelId get_id() const { return id_; }
  [[nodiscard]] EdgeConnection& get_connection() { return connection_; }
  [[nodiscard]] ByteStream& get_stream() { return connection_.get_stream(); }
  [[nodiscard]] const EdgeClock& get_clock() const { return connection_.get_clock(); }

 private:
  EdgeConnection& connection_;
  ChannelId id_;
};

}  // namespace zephyr
