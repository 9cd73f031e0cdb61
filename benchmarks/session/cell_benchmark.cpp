// Measures one registrar cell on real relays: every stream starts, is watched, is taken over and
// loses its edge at the same moment, and then registrars restart. No media is sent.

#include <deque>
#include <future>
#include <nlohmann/json.hpp>

#include "auth/publish_token.h"
#include "base/file_io.h"
#include "client/publisher.h"
#include "client/tcp_client.h"
#include "client/viewer.h"
#include "net/fault_socket.h"
#include "net/http_request.h"
#include "testbed/cluster.h"
#include "testbed/process_usage.h"

namespace zephyr {
namespace {

constexpr Duration phase_timeout = 60s;
/// Lets a phase's releases and reports finish before the next phase starts.
constexpr Duration settling_time = 3s;
/// The client reads its sockets after this many requests.
constexpr size_t request_batch_size = 256;

struct Progress {
  /// When each stream completed the current phase.
  std::vector<TimePoint> completion_times;
  size_t attempt_count = 0;
};

/// One stream's publisher and viewer. It completes a phase when the publisher has a new session
/// and the viewer, if it exists, knows that this session is live.
class Stream final : PublisherListener, ViewerListener {
 public:
  Stream(TcpClient& client, StreamName name, Progress& progress)
      : client_(client), name_(std::move(name)), progress_(progress) {}

  void start_publisher(EdgeList edges, ByteSpan token_key) {
    const std::string token =
        create_token(token_key, TokenScope::publish, name_, Clock().get_wall_time() + 1h);
    publisher_.emplace(client_.get_client(), name_, std::move(edges),
                       static_cast<PublisherListener&>(*this),
                       PublisherConfig{.token = token, .record = false});
    expect_new_session();
    publisher_->start_broadcast(client_.get_time());
  }

  void start_viewer(EdgeList edges) {
    viewer_.emplace(client_.get_client(), name_, std::move(edges),
                    static_cast<ViewerListener&>(*this));
    is_pending_ = true;
    viewer_->start_watching(client_.get_time());
  }

  void switch_publisher(EdgeList edges) {
    expect_new_session();
    publisher_->switch_edge(std::move(edges), HandoverMode::keep_sending, client_.get_time());
  }

 private:
  void expect_new_session() {
    accepted_epoch_.reset();
    is_pending_ = true;
  }

  void update_progress() {
    if (is_pending_ && accepted_epoch_ && (!viewer_ || live_epoch_ == accepted_epoch_)) {
      is_pending_ = false;
      progress_.completion_times.push_back(client_.get_time());
    }
  }

  void handle_attempt_start(Attempt, const std::string&, TimePoint) override {
    ++progress_.attempt_count;
  }
  void handle_accept(const Epoch& epoch, bool, TimePoint) override {
    accepted_epoch_ = epoch;
    update_progress();
  }
  void handle_finish(const Result<void>& result) override { get_value_or_throw(result); }
  void handle_frame(const Frame&, bool, TimePoint) override {}
  void handle_gap(const Gap&, TimePoint) override {}
  void handle_stream_state(const Epoch& epoch, StreamState state) override {
    if (state == StreamState::live) {
      live_epoch_ = epoch;
      update_progress();
    }
  }

  TcpClient& client_;
  StreamName name_;
  Progress& progress_;
  std::optional<Publisher> publisher_;
  std::optional<Viewer> viewer_;
  std::optional<Epoch> accepted_epoch_;
  std::optional<Epoch> live_epoch_;
  bool is_pending_ = false;
};

class CellBenchmark {
 public:
  CellBenchmark(std::filesystem::path state_directory, size_t stream_count)
      : state_directory_(std::move(state_directory)) {
    while (streams_.size() < stream_count) {
      streams_.emplace_back(
          client_, get_value_or_throw(StreamName::parse(fmt::format("home.{}", streams_.size()))),
          progress_);
    }
  }

  void run_phases() {
    const Bytes token_key = read_token_key(state_directory_);
    const auto first_edges = make_edge_lists("mnl");
    const auto second_edges = make_edge_lists("hkg");
    const auto viewer_edges = make_edge_lists("tpe");
    fmt::print("{:<30} {:>7} {:>7} {:>10} {:>9} {:>16}\n", "phase", "p50_s", "all_s", "per_second",
               "attempts", "registrar_cpu_s");
    measure_streams("ticket and claim", [&](Stream& stream, size_t index) {
      stream.start_publisher(first_edges[index % 2], token_key);
    });
    measure_streams("watch", [&](Stream& stream, size_t index) {
      stream.start_viewer(viewer_edges[index % 2]);
    });
    measure_streams("takeover from a live edge", [&](Stream& stream, size_t index) {
      stream.switch_publisher(second_edges[index % 2]);
    });
    apply_site_fault({{"type", "kill_site"}, {"site", "hkg"}});
    // Publishers that noticed the failure before their turn would saturate this thread with
    // retries.
    polls_between_requests_ = false;
    measure_streams("takeover from a dead site", [&](Stream& stream, size_t index) {
      stream.switch_publisher(first_edges[index % 2]);
    });
    measure_restart("one registrar, empty disk", {"sin"}, "empty");
    measure_restart("whole cell, kept disks", {"sin", "cgk", "bkk", "kul", "sgn"}, "kept");
  }

 private:
  [[nodiscard]] nlohmann::json read_nodes() const {
    return nlohmann::json::parse(read_file(state_directory_ / "cluster.json"))["nodes"];
  }

  /// Returns both rankings of the two nodes of `site`.
  [[nodiscard]] std::array<EdgeList, 2> make_edge_lists(const std::string& site) const {
    std::vector<std::string> addresses;
    for (const nlohmann::json& node : read_nodes()) {
      if (node["site"] == site) {
        addresses.push_back(node["native_address"]);
      }
    }
    return {make_edge_list(addresses), make_edge_list({addresses.rbegin(), addresses.rend()})};
  }

  /// The mean CPU time of the registrars' current processes.
  [[nodiscard]] double measure_registrar_cpu_s() const {
    double total_s = 0;
    int registrar_count = 0;
    for (const nlohmann::json& node : read_nodes()) {
      if (node["region"] == "home") {
        total_s += read_process_cpu_s(node["pid"]).value();
        ++registrar_count;
      }
    }
    return total_s / registrar_count;
  }

  void apply_site_fault(const nlohmann::json& event) const {
    send_fault(state_directory_, event.dump());
  }

  void run_until(const std::function<bool()>& condition, TimePoint start_time) {
    while (!condition()) {
      if (client_.get_time() > start_time + phase_timeout) {
        throw_error("only {} of {} streams completed the phase within {} s",
                    progress_.completion_times.size(), streams_.size(), to_seconds(phase_timeout));
      }
      context_.run_for(5ms);
    }
  }

  void measure_streams(std::string_view phase, const std::function<void(Stream&, size_t)>& start) {
    progress_ = {};
    const double start_cpu_s = measure_registrar_cpu_s();
    const TimePoint start_time = client_.get_time();
    for (size_t index = 0; index < streams_.size(); ++index) {
      start(streams_[index], index);
      if (polls_between_requests_ && index % request_batch_size == 0) {
        context_.poll();
      }
    }
    const std::vector<TimePoint>& times = progress_.completion_times;
    run_until([&] { return times.size() == streams_.size(); }, start_time);
    const double total_s = to_seconds(times.back() - start_time);
    const double cpu_s = measure_registrar_cpu_s() - start_cpu_s;
    fmt::print("{:<30} {:>7.2f} {:>7.2f} {:>10.0f} {:>9} {:>16.2f}\n", phase,
               to_seconds(times[times.size() / 2] - start_time), total_s, times.size() / total_s,
               progress_.attempt_count, cpu_s);
    context_.run_for(settling_time);
  }

  /// A registrar is healthy once it has recovered and the edges have claimed every stream again.
  void measure_restart(std::string_view phase, const std::vector<std::string>& sites,
                       std::string_view disk) {
    progress_ = {};
    const TimePoint start_time = client_.get_time();
    std::future<void> restart = std::async(std::launch::async, [&] {
      for (const std::string& site : sites) {
        apply_site_fault({{"type", "restart_site"}, {"site", site}, {"disk", disk}});
      }
      for (const nlohmann::json& node : read_nodes()) {
        while (node["region"] == "home" && Clock().get_time() < start_time + phase_timeout &&
               !send_http_request(node["admin_url"].get<std::string>() + "/healthz", {})) {
          std::this_thread::sleep_for(20ms);
        }
      }
    });
    run_until([&] { return restart.wait_for(0s) == std::future_status::ready; }, start_time);
    restart.get();
    const double total_s = to_seconds(client_.get_time() - start_time);
    context_.run_for(settling_time);
    fmt::print("{:<30} {:>7} {:>7.2f} {:>10} {:>9}\n", phase, "", total_s, "",
               progress_.attempt_count);
  }

  std::filesystem::path state_directory_;
  boost::asio::io_context context_;
  TcpClient client_{context_, {.transport = TransportChoice::tcp}};
  bool polls_between_requests_ = true;
  Progress progress_;
  std::deque<Stream> streams_;
};

}  // namespace
}  // namespace zephyr

int main(int argument_count, char** arguments) {
  if (argument_count != 3) {
    fmt::print(stderr,
               "usage: cell_benchmark STATE_DIRECTORY STREAM_COUNT\nSTATE_DIRECTORY is that of a "
               "fresh `zephyr up benchmarks/session/cell.toml --no-disk-snapshots`.\n");
    return 2;
  }
  try {
    zephyr::CellBenchmark(arguments[1], std::stoul(arguments[2])).run_phases();
  } catch (const std::exception& error) {
    fmt::print(stderr, "cell_benchmark: {}\n", error.what());
    return 1;
  }
}
