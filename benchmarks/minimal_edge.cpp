// The roofline of encrypted UDP fan-out. For each viewer and burst, the edge thread does only the
// AES-GCM work, one segmented send and the read of one feedback. Prints a JSON result.

#include <fcntl.h>
#include <intel-ipsec-mb.h>
#include <netinet/udp.h>
#include <sched.h>
#include <sys/epoll.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <future>
#include <iostream>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/arithmetic.h"
#include "base/clock.h"
#include "base/descriptor_limit.h"
#include "base/error.h"
#include "base/thread_cpu_time.h"
#include "net/udp_socket.h"

namespace zephyr {
namespace {

constexpr size_t stream_bytes_per_second = 2'900'000 / 8;
constexpr size_t header_bytes = 13;
constexpr size_t tag_bytes = 16;
constexpr size_t feedback_bytes = 80;
constexpr size_t max_burst_bytes = 65'000;
constexpr size_t viewers_per_send = 16;
constexpr size_t feedbacks_per_read = 64;
constexpr size_t viewer_thread_count = 4;
constexpr Duration viewer_poll_interval = 500us;
constexpr Duration min_sleep_duration = 2ms;

struct RooflineOptions {
  size_t viewer_count = 1600;
  size_t bursts_per_second = 20;
  size_t packet_bytes = 1225;
  double duration_s = 5;
  std::string edge_host = "127.0.0.1";
  std::string edge_namespace_path;
};

struct ViewerState {
  alignas(64) gcm_key_data send_key;
  alignas(64) gcm_key_data receive_key;
  FileDescriptor socket;
  SocketAddress address;
};

void check_system_call(int result, std::string_view name) {
  if (result < 0) {
    throw_error("{} failed: {}", name, std::strerror(errno));
  }
}

void set_socket_option(int descriptor, int level, int option, int value) {
  check_system_call(setsockopt(descriptor, level, option, &value, sizeof(value)), "setsockopt");
}

class MinimalEdge {
 public:
  explicit MinimalEdge(const RooflineOptions& options)
      : options_(options),
        packet_count_(divide_rounding_up(stream_bytes_per_second / options.bursts_per_second,
                                         get_payload_bytes())),
        viewers_(divide_rounding_up(options.viewer_count, viewers_per_send) * viewers_per_send) {
    if (get_burst_bytes() > max_burst_bytes) {
      throw_error("a burst has {} bytes; the limit is {}", get_burst_bytes(), max_burst_bytes);
    }
    init_mb_mgr_auto(cipher_.get(), nullptr);
    open_edge_socket();
    for (FileDescriptor& poller : pollers_) {
      poller = FileDescriptor(epoll_create1(0));
    }
    for (size_t index = 0; index < viewers_.size(); ++index) {
      connect_viewer(index);
    }
  }

  nlohmann::json measure_cost() {
    std::vector<std::jthread> threads;
    threads.reserve(pollers_.size());
    for (const FileDescriptor& poller : pollers_) {
      threads.emplace_back(std::bind_front(&MinimalEdge::run_viewers, this), poller.get_value());
    }
    const Duration duration = from_seconds(options_.duration_s);
    const size_t batches_per_second =
        options_.bursts_per_second * viewers_.size() / viewers_per_send;
    const auto batch_count =
        static_cast<int64_t>(options_.duration_s * static_cast<double>(batches_per_second));
    const Clock clock;
    const TimePoint start_time = clock.get_time();
    const Duration start_cpu_time = read_thread_cpu_time(pthread_self());
    for (int64_t batch = 0; batch < batch_count; ++batch) {
      if (const Duration wait = start_time + duration * batch / batch_count - clock.get_time();
          wait > min_sleep_duration) {
        std::this_thread::sleep_for(wait);
      }
      const auto viewers =
          std::span(viewers_).subspan(batch * viewers_per_send % viewers_.size(), viewers_per_send);
      send_bursts(viewers);
      read_feedback();
    }
    const double core_count =
        to_seconds(read_thread_cpu_time(pthread_self()) - start_cpu_time) / to_seconds(duration);
    std::this_thread::sleep_for(100ms);
    is_stopped_ = true;
    return {{"viewers", viewers_.size()},
            {"cores", core_count},
            {"per_core", static_cast<double>(viewers_.size()) / core_count},
            {"received_ratio",
             static_cast<double>(received_bytes_) /
                 static_cast<double>(batch_count * viewers_per_send * get_burst_bytes())}};
  }

 private:
  [[nodiscard]] size_t get_payload_bytes() const {
    return options_.packet_bytes - header_bytes - tag_bytes;
  }
  [[nodiscard]] size_t get_burst_bytes() const { return packet_count_ * options_.packet_bytes; }

  /// A socket stays in the network namespace of the thread that has created it.
  void open_edge_socket() {
    std::packaged_task<FileDescriptor()> task([this] {
      if (!options_.edge_namespace_path.empty()) {
        const FileDescriptor file(open(options_.edge_namespace_path.c_str(), O_RDONLY));
        check_system_call(setns(file.get_value(), CLONE_NEWNET), "setns");
      }
      return bind_udp_socket(get_value_or_throw(SocketAddress::resolve(options_.edge_host + ":0")));
    });
    std::future<FileDescriptor> result = task.get_future();
    std::jthread(std::move(task)).join();
    socket_ = result.get();
    set_socket_option(socket_.get_value(), SOL_UDP, UDP_SEGMENT,
                      static_cast<int>(options_.packet_bytes));
    set_socket_option(socket_.get_value(), SOL_SOCKET, SO_RCVBUF, 16 << 20);
  }

  void connect_viewer(size_t index) {
    ViewerState& viewer = viewers_[index];
    const SocketAddress edge = SocketAddress::from_socket(socket_.get_value());
    viewer.socket = FileDescriptor(socket(edge.get_family(), SOCK_DGRAM, 0));
    const int descriptor = viewer.socket.get_value();
    set_socket_option(descriptor, SOL_UDP, UDP_GRO, 1);
    check_system_call(connect(descriptor, edge.data(), edge.size()), "connect");
    viewer.address = SocketAddress::from_socket(descriptor);
    epoll_event event{EPOLLIN, {.fd = descriptor}};
    check_system_call(
        epoll_ctl(pollers_[index % pollers_.size()].get_value(), EPOLL_CTL_ADD, descriptor, &event),
        "epoll_ctl");
    const std::array<uint64_t, 2> key{index};
    IMB_AES128_GCM_PRE(cipher_, key.data(), &viewer.send_key);
    IMB_AES128_GCM_PRE(cipher_, key.data(), &viewer.receive_key);
  }

  void run_viewers(int poller) {
    Bytes buffer(max_burst_bytes);
    std::array<epoll_event, 256> events;
    for (; !is_stopped_; std::this_thread::sleep_for(viewer_poll_interval)) {
      const int count = epoll_wait(poller, events.data(), events.size(), 0);
      for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
        for (ssize_t size = 0; size >= 0;
             size = recv(event.data.fd, buffer.data(), buffer.size(), MSG_DONTWAIT)) {
          received_bytes_ += size;
        }
        send(event.data.fd, buffer.data(), feedback_bytes, 0);
      }
    }
  }

  void send_bursts(std::span<ViewerState> viewers) {
    std::array<mmsghdr, viewers_per_send> messages;
    std::array<iovec, viewers_per_send> vectors;
    for (size_t index = 0; index < viewers.size(); ++index) {
      uint8_t* const burst = &output_[index * get_burst_bytes()];
      for (size_t packet_index = 0; packet_index < packet_count_; ++packet_index) {
        uint8_t* const packet = burst + packet_index * options_.packet_bytes;
        gcm_context_data context;
        IMB_AES128_GCM_ENC(cipher_, &viewers[index].send_key, &context, packet + header_bytes,
                           &frames_[packet_index * get_payload_bytes()], get_payload_bytes(),
                           nonce_.data(), packet, header_bytes,
                           packet + header_bytes + get_payload_bytes(), tag_bytes);
      }
      vectors[index] = {burst, get_burst_bytes()};
      messages[index].msg_hdr = {.msg_name = const_cast<sockaddr*>(viewers[index].address.data()),
                                 .msg_namelen = viewers[index].address.size(),
                                 .msg_iov = &vectors[index],
                                 .msg_iovlen = 1};
    }
    check_system_call(sendmmsg(socket_.get_value(), messages.data(), messages.size(), 0),
                      "sendmmsg");
  }

  /// The keys are used in turn, which misses the cache as the real senders' keys would.
  void read_feedback() {
    std::array<std::array<uint8_t, feedback_bytes>, feedbacks_per_read> packets;
    std::array<mmsghdr, feedbacks_per_read> messages;
    std::array<iovec, feedbacks_per_read> vectors;
    for (size_t index = 0; index < packets.size(); ++index) {
      vectors[index] = {packets[index].data(), feedback_bytes};
      messages[index].msg_hdr = {.msg_iov = &vectors[index], .msg_iovlen = 1};
    }
    const int count =
        recvmmsg(socket_.get_value(), messages.data(), messages.size(), MSG_DONTWAIT, nullptr);
    for (auto& packet : std::span(packets).first(std::max(count, 0))) {
      gcm_context_data context;
      IMB_AES128_GCM_DEC(cipher_, &viewers_[feedback_count_++ % viewers_.size()].receive_key,
                         &context, &packet[header_bytes], &packet[header_bytes],
                         feedback_bytes - header_bytes - tag_bytes, nonce_.data(), packet.data(),
                         header_bytes, &packet[feedback_bytes - tag_bytes], tag_bytes);
    }
  }

  const RooflineOptions& options_;
  size_t packet_count_;
  std::unique_ptr<IMB_MGR, decltype(&free_mb_mgr)> cipher_{alloc_mb_mgr(0), free_mb_mgr};
  std::vector<ViewerState> viewers_;
  FileDescriptor socket_;
  std::array<FileDescriptor, viewer_thread_count> pollers_;
  Bytes frames_ = Bytes(max_burst_bytes);
  Bytes output_ = Bytes(viewers_per_send * max_burst_bytes);
  std::array<uint8_t, 16> nonce_{};
  size_t feedback_count_ = 0;
  alignas(64) std::atomic<int64_t> received_bytes_ = 0;
  std::atomic<bool> is_stopped_ = false;
};

}  // namespace
}  // namespace zephyr

int main(int argc, char** argv) try {
  zephyr::RooflineOptions options;
  CLI::App app("Measures the least cost of encrypted UDP viewers of 2.9 Mbit/s");
  app.add_option("--viewers", options.viewer_count)->check(CLI::PositiveNumber);
  app.add_option("--bursts-per-s", options.bursts_per_second)->check(CLI::PositiveNumber);
  app.add_option("--packet-bytes", options.packet_bytes)->check(CLI::Range(600, 9000));
  app.add_option("--duration-s", options.duration_s)->check(CLI::PositiveNumber);
  app.add_option("--edge-host", options.edge_host);
  app.add_option("--edge-namespace", options.edge_namespace_path, "Such as /proc/PID/ns/net");
  CLI11_PARSE(app, argc, argv);
  zephyr::raise_descriptor_limit();
  std::cout << zephyr::MinimalEdge(options).measure_cost() << '\n';
} catch (const std::exception& error) {
  std::cerr << "minimal_edge: " << error.what() << '\n';
  return 1;
}
