// Publishes an FLV clip to any RTMP server and plays it with many RTMP or HTTP-FLV viewers, which
// verify every byte. Prints "start" and "stop" around the measured interval, then a JSON result.

#include <sys/epoll.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <boost/asio/read_until.hpp>
#include <boost/asio/write.hpp>
#include <future>
#include <iostream>
#include <latch>
#include <nlohmann/json.hpp>
#include <numeric>
#include <queue>
#include <random>

#include "base/clock.h"
#include "base/descriptor_limit.h"
#include "media_clip.h"
#include "protocols/rtmp_client.h"

namespace zephyr {
namespace {

using boost::asio::ip::tcp;

constexpr Duration histogram_step = 100us;
constexpr size_t histogram_size = 2s / histogram_step;
/// Polling costs the server less than a blocked reader that it would have to wake.
constexpr Duration poll_interval = 500us;
/// Publishers start within one keyframe interval, so their keyframes do not coincide.
constexpr Duration start_spread = 2s;

struct Options {
  std::string rtmp_address;
  std::string http_address;
  std::string clip_path;
  size_t stream_count = 1;
  size_t viewer_count = 1000;
  size_t thread_count = 8;
  double warmup_s = 5;
  double duration_s = 10;
  bool measures_joins = false;
};

struct Totals {
  std::vector<uint64_t> delay_histogram = std::vector<uint64_t>(histogram_size);
  uint64_t frame_count = 0;
  uint64_t byte_count = 0;
  uint64_t missing_count = 0;
  uint64_t corrupt_count = 0;
  uint64_t join_count = 0;
};

struct Load {
  const Options& options;
  MediaClip clip{options.clip_path};
  Clock clock{};
  SocketAddress rtmp_address = get_value_or_throw(SocketAddress::resolve(options.rtmp_address));
  std::latch connected{static_cast<ptrdiff_t>(options.thread_count)};
  std::atomic<bool> is_measuring = false;
  std::atomic<bool> is_stopped = false;
};

std::string get_stream_name(size_t index) {
  return fmt::format("bench{}", index);
}

void run_publishers(Load& load, size_t first_index, size_t index_step) {
  struct Publisher {
    RtmpClient client;
    TimePoint start_time;
    uint64_t sent_count = 0;
    std::array<uint32_t, 2> track_sequences{};
  };
  boost::asio::io_context io_context;
  std::deque<Publisher> publishers;
  for (size_t index = first_index; index < load.options.stream_count; index += index_step) {
    RtmpClient client(io_context, load.rtmp_address, "live");
    if (const RtmpStatus status = client.publish(get_stream_name(index));
        status.code != "NetStream.Publish.Start") {
      throw_error("publish failed with {}: {}", status.code, status.description);
    }
    for (const FlvTag& tag : load.clip.records) {
      client.send_media(static_cast<RtmpMessageType>(tag.type), 0, tag.body);
    }
    publishers.push_back({std::move(client)});
  }

  const std::vector<FlvTag>& frames = load.clip.frames;
  const auto get_media_time = [&](uint64_t count) {
    return std::chrono::milliseconds(count / frames.size() * (frames.back().timestamp_ms + 23) +
                                     frames[count % frames.size()].timestamp_ms);
  };
  using Entry = std::pair<TimePoint, Publisher*>;
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> schedule;
  std::mt19937_64 generator(first_index);
  for (Publisher& publisher : publishers) {
    publisher.start_time = load.clock.get_time() + Duration(generator() % start_spread.count());
    schedule.emplace(publisher.start_time, &publisher);
  }
  while (!load.is_stopped && !schedule.empty()) {
    const auto [due_time, publisher] = schedule.top();
    schedule.pop();
    std::this_thread::sleep_for(due_time - load.clock.get_time());
    const auto tag_index = static_cast<uint32_t>(publisher->sent_count % frames.size());
    const FlvTag& tag = frames[tag_index];
    Bytes body = to_bytes(tag.body);
    FrameStamp{tag_index, publisher->track_sequences[tag.type == FlvTagType::video]++,
               load.clock.get_time()}
        .append_to(body);
    publisher->client.send_media(static_cast<RtmpMessageType>(tag.type),
                                 get_media_time(publisher->sent_count++).count(), body);
    schedule.emplace(publisher->start_time + get_media_time(publisher->sent_count), publisher);
  }
}

class Viewer {
 public:
  Viewer(Load& load, Totals& totals, boost::asio::io_context& io_context, const std::string& stream)
      : load_(load), totals_(totals), http_socket_(io_context) {
    if (load.options.http_address.empty()) {
      client_.emplace(io_context, load.rtmp_address, "live");
      if (const RtmpStatus status = client_->play(stream); status.code != "NetStream.Play.Start") {
        throw_error("play failed with {}: {}", status.code, status.description);
      }
      return;
    }
    const auto address = get_value_or_throw(SocketAddress::resolve(load.options.http_address));
    http_socket_.connect(address.to_endpoint<tcp::endpoint>());
    const std::string request = fmt::format("GET /live/{}.flv HTTP/1.0\r\n\r\n", stream);
    boost::asio::write(http_socket_, boost::asio::buffer(request));
    skip_bytes_ =
        flv_file_header_size +
        boost::asio::read_until(http_socket_, boost::asio::dynamic_buffer(flv_input_), "\r\n\r\n");
  }

  int get_descriptor() { return (client_ ? client_->get_socket() : http_socket_).native_handle(); }

  void read_frames(Bytes& buffer) {
    if (client_) {
      client_->poll_messages(buffer, [this](const RtmpMessage& message) -> Result<void> {
        check_frame(static_cast<FlvTagType>(message.header.type), message.body.get_span());
        return {};
      });
      return;
    }
    ByteWriter(flv_input_)
        .write_bytes(ByteSpan(buffer).first(http_socket_.read_some(boost::asio::buffer(buffer))));
    ByteReader reader(flv_input_);
    reader.read_bytes(skip_bytes_);
    size_t consumed_bytes = 0;
    for (FlvTag tag = read_flv_tag(reader); reader.is_valid(); tag = read_flv_tag(reader)) {
      check_frame(tag.type, tag.body);
      consumed_bytes = flv_input_.size() - reader.get_remaining().size();
      skip_bytes_ = 0;
    }
    flv_input_.erase(flv_input_.begin(), flv_input_.begin() + consumed_bytes);
  }

 private:
  void check_frame(FlvTagType type, ByteSpan body) {
    if (!MediaClip::is_frame(type, body) || !load_.is_measuring) {
      return;
    }
    const FrameStamp stamp =
        body.size() > FrameStamp::size ? FrameStamp::read_from(body) : FrameStamp();
    if (body.size() <= FrameStamp::size || stamp.tag_index >= load_.clip.frames.size() ||
        to_string_view(body.first(body.size() - FrameStamp::size)) !=
            to_string_view(load_.clip.frames[stamp.tag_index].body)) {
      ++totals_.corrupt_count;
      return;
    }
    std::optional<uint32_t>& previous = track_sequences_[type == FlvTagType::video];
    totals_.missing_count += previous ? stamp.track_sequence - *previous - 1 : 0;
    previous = stamp.track_sequence;
    ++totals_.frame_count;
    totals_.byte_count += body.size();
    const size_t bucket = (load_.clock.get_time() - stamp.send_time) / histogram_step;
    ++totals_.delay_histogram[std::min(bucket, histogram_size - 1)];
  }

  Load& load_;
  Totals& totals_;
  std::optional<RtmpClient> client_;
  tcp::socket http_socket_;
  Bytes flv_input_;
  size_t skip_bytes_ = 0;
  std::array<std::optional<uint32_t>, 2> track_sequences_;
};

Totals run_viewers(Load& load, size_t thread_index) {
  const Options& options = load.options;
  Totals totals;
  boost::asio::io_context io_context;
  const int epoll_descriptor = epoll_create1(0);
  std::deque<Viewer> viewers;
  Bytes buffer(1 << 20);
  const auto poll_viewers = [&] {
    std::array<epoll_event, 1024> events;
    const int count = epoll_wait(epoll_descriptor, events.data(), events.size(), 0);
    for (int index = 0; index < count; ++index) {
      static_cast<Viewer*>(events[index].data.ptr)->read_frames(buffer);
    }
  };
  for (size_t index = thread_index; index < options.viewer_count; index += options.thread_count) {
    Viewer& viewer = viewers.emplace_back(load, totals, io_context,
                                          get_stream_name(index % options.stream_count));
    epoll_event event{.events = EPOLLIN, .data = {.ptr = &viewer}};
    epoll_ctl(epoll_descriptor, EPOLL_CTL_ADD, viewer.get_descriptor(), &event);
    poll_viewers();
  }
  load.connected.count_down();
  while (!load.is_stopped) {
    poll_viewers();
    if (options.measures_joins) {
      Viewer viewer(load, totals, io_context,
                    get_stream_name(totals.join_count % options.stream_count));
      // A reset leaves no TIME_WAIT entry, which would exhaust the ports.
      const linger option{1, 0};
      setsockopt(viewer.get_descriptor(), SOL_SOCKET, SO_LINGER, &option, sizeof(option));
      totals.join_count += load.is_measuring ? 1 : 0;
    } else {
      std::this_thread::sleep_for(poll_interval);
    }
  }
  close(epoll_descriptor);
  return totals;
}

nlohmann::json summarize_totals(const std::vector<Totals>& parts, const Options& options) {
  Totals sum;
  for (const Totals& part : parts) {
    std::ranges::transform(sum.delay_histogram, part.delay_histogram, sum.delay_histogram.begin(),
                           std::plus());
    sum.frame_count += part.frame_count;
    sum.byte_count += part.byte_count;
    sum.missing_count += part.missing_count;
    sum.corrupt_count += part.corrupt_count;
    sum.join_count += part.join_count;
  }
  std::vector<uint64_t>& histogram = sum.delay_histogram;
  std::partial_sum(histogram.begin(), histogram.end(), histogram.begin());
  const auto get_percentile_ms = [&](uint64_t percent) {
    const auto bucket = std::ranges::lower_bound(histogram, sum.frame_count * percent / 100);
    return to_milliseconds((bucket - histogram.begin() + 1) * histogram_step);
  };
  return {{"frames", sum.frame_count},
          {"missing_frames", sum.missing_count},
          {"corrupt_frames", sum.corrupt_count},
          {"joins", sum.join_count},
          {"gbps", static_cast<double>(sum.byte_count) * 8e-9 / options.duration_s},
          {"delay_ms_p50", get_percentile_ms(50)},
          {"delay_ms_p99", get_percentile_ms(99)}};
}

/// A failed thread would leave the others waiting, so it ends the process.
template <typename Function>
auto start_thread(Function function) {
  return std::async(std::launch::async, [function] {
    try {
      return function();
    } catch (const std::exception& error) {
      std::cerr << "rtmp_load: " << error.what() << '\n';
      std::_Exit(1);
    }
  });
}

void run_load(const Options& options) {
  Load load{options};
  constexpr size_t publisher_thread_count = 2;
  std::vector<std::future<void>> publisher_threads;
  publisher_threads.reserve(publisher_thread_count);
  for (size_t index = 0; index < publisher_thread_count; ++index) {
    publisher_threads.push_back(
        start_thread([&load, index] { run_publishers(load, index, publisher_thread_count); }));
  }
  std::vector<std::future<Totals>> viewer_threads;
  viewer_threads.reserve(options.thread_count);
  for (size_t index = 0; index < options.thread_count; ++index) {
    viewer_threads.push_back(start_thread([&load, index] { return run_viewers(load, index); }));
  }
  load.connected.wait();
  std::this_thread::sleep_for(from_seconds(options.warmup_s));
  std::cout << "start\n" << std::flush;
  load.is_measuring = true;
  std::this_thread::sleep_for(from_seconds(options.duration_s));
  load.is_measuring = false;
  std::cout << "stop\n" << std::flush;
  // The caller reads the server's CPU time before the connections close.
  std::this_thread::sleep_for(100ms);
  load.is_stopped = true;
  std::vector<Totals> parts;
  parts.reserve(viewer_threads.size());
  for (auto& thread : viewer_threads) {
    parts.push_back(thread.get());
  }
  std::cout << summarize_totals(parts, options) << '\n';
}

}  // namespace
}  // namespace zephyr

int main(int argc, char** argv) {
  zephyr::Options options;
  CLI::App app("RTMP and HTTP-FLV load generator");
  app.add_option("--rtmp", options.rtmp_address, "The server's RTMP host:port")->required();
  app.add_option("--http", options.http_address, "Play HTTP-FLV from this host:port");
  app.add_option("--clip", options.clip_path, "An FLV file with H.264 and AAC")->required();
  app.add_option("--streams", options.stream_count)->check(CLI::PositiveNumber);
  app.add_option("--viewers", options.viewer_count, "Over all streams");
  app.add_option("--threads", options.thread_count)->check(CLI::PositiveNumber);
  app.add_option("--warmup-s", options.warmup_s);
  app.add_option("--duration-s", options.duration_s);
  app.add_flag("--joins", options.measures_joins, "Also join and leave as fast as possible");
  CLI11_PARSE(app, argc, argv);
  zephyr::raise_descriptor_limit();
  zephyr::run_load(options);
}
