// Publishes an FLV clip to a server and plays it with many viewers, which verify every byte.
// Prints "start" and "stop" around the measured interval, then a JSON result.

#include <CLI/CLI.hpp>
#include <atomic>
#include <future>
#include <iostream>
#include <latch>
#include <nlohmann/json.hpp>
#include <numeric>
#include <queue>
#include <random>

#include "base/descriptor_limit.h"
#include "clip_publisher.h"
#include "viewer_group.h"

namespace zephyr {
namespace {

/// Polling costs the server less than a blocked reader that it would have to wake.
constexpr Duration poll_interval = 500us;
/// Publishers start within one keyframe interval, so their keyframes do not coincide.
constexpr Duration start_spread = 2s;
constexpr size_t publisher_thread_count = 2;
/// Frames that have not arrived this long after the measured interval are missing.
constexpr Duration drain_time = frame_deadline + 100ms;

struct Options {
  std::string rtmp_address;
  std::string http_address;
  std::string ca_file;
  std::string native_address;
  TransportChoice transport = TransportChoice::tcp;
  std::string session_address;
  SessionViewerOptions session;
  std::string native_publish_address;
  std::string whep_url_pattern;
  std::string websocket_address;
  std::string clip_path;
  size_t stream_count = 1;
  size_t viewer_count = 1000;
  size_t thread_count = 8;
  double ramp_s = 0;
  double publish_delay_s = 0;
  double join_delay_s = 0;
  double warmup_s = 5;
  double duration_s = 10;
  bool measures_joins = false;
};

struct Totals {
  FrameChecker frames;
  uint64_t admitted_viewer_count = 0;
  uint64_t expected_frame_count = 0;
  uint64_t join_count = 0;
  AdmittedTotals admitted;
};

struct Load {
  const Options& options;
  MediaClip clip{options.clip_path};
  Clock clock{};
  SocketAddress rtmp_address = get_value_or_throw(SocketAddress::resolve(options.rtmp_address));
  std::latch connected{static_cast<ptrdiff_t>(options.thread_count + publisher_thread_count)};
  MeasuredInterval interval{};
  std::deque<std::atomic<uint64_t>> measured_frame_counts =
      decltype(measured_frame_counts)(options.stream_count);
  std::atomic<bool> is_stopped = false;
};

std::string get_stream_name(size_t index) {
  return fmt::format("bench{}", index);
}

void run_publishers(Load& load, size_t first_index, size_t index_step) {
  struct Publisher {
    std::unique_ptr<ClipPublisher> client;
    size_t stream_index = 0;
    TimePoint start_time;
    uint64_t sent_count = 0;
    std::array<uint32_t, 2> track_sequences{};
  };
  boost::asio::io_context io_context{1};
  const auto work_guard = boost::asio::make_work_guard(io_context);
  std::deque<Publisher> publishers;
  std::this_thread::sleep_for(from_seconds(load.options.publish_delay_s));
  for (size_t index = first_index; index < load.options.stream_count; index += index_step) {
    const std::string& native_address = load.options.native_publish_address;
    const std::string stream = get_stream_name(index);
    ClipPublisher& client =
        *publishers
             .emplace_back(native_address.empty()
                               ? create_rtmp_publisher(io_context, load.rtmp_address, stream)
                               : create_native_publisher(io_context, native_address, stream),
                           index)
             .client;
    for (const FlvTag& tag : load.clip.records) {
      client.send_tag(tag.type, 0, to_bytes(tag.body));
    }
  }

  load.connected.count_down();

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
    for (io_context.poll(); load.clock.get_time() < due_time; io_context.poll()) {
      std::this_thread::sleep_for(std::min(due_time - load.clock.get_time(), poll_interval));
    }
    const auto tag_index = static_cast<uint32_t>(publisher->sent_count % frames.size());
    const FlvTag& tag = frames[tag_index];
    Bytes body = to_bytes(tag.body);
    const TimePoint now = load.clock.get_time();
    FrameStamp{tag_index, publisher->track_sequences[tag.type == FlvTagType::video ? 1 : 0]++, now}
        .append_to(body);
    if (!load.options.whep_url_pattern.empty()) {
      adapt_tag_to_whep(tag.type, body);
    }
    load.measured_frame_counts[publisher->stream_index] += load.interval.contains(now) ? 1 : 0;
    publisher->client->send_tag(tag.type, get_media_time(publisher->sent_count++).count(),
                                std::move(body));
    schedule.emplace(publisher->start_time + get_media_time(publisher->sent_count), publisher);
  }
}

std::unique_ptr<ViewerGroup> create_viewer_group(const Load& load, FrameChecker& checker) {
  const Options& options = load.options;
  if (!options.native_address.empty()) {
    return create_native_viewers(get_value_or_throw(SocketAddress::resolve(options.native_address)),
                                 options.transport, checker);
  }
  if (!options.session_address.empty()) {
    SessionViewerOptions session = options.session;
    for (size_t index = 0; index < options.stream_count; ++index) {
      session.streams.push_back(get_stream_name(index));
    }
    return create_session_viewers(
        get_value_or_throw(SocketAddress::resolve(options.session_address)), std::move(session),
        checker);
  }
  if (!options.websocket_address.empty()) {
    return create_websocket_viewers(
        get_value_or_throw(SocketAddress::resolve(options.websocket_address)), checker);
  }
  if (!options.whep_url_pattern.empty()) {
    return create_whep_viewers(options.whep_url_pattern, checker);
  }
  if (!options.http_address.empty()) {
    return create_flv_viewers(get_value_or_throw(SocketAddress::resolve(options.http_address)),
                              options.ca_file.empty()
                                  ? nullptr
                                  : get_value_or_throw(load_tls_client_context(options.ca_file)),
                              checker);
  }
  return create_rtmp_viewers(load.rtmp_address, checker);
}

Totals run_viewers(Load& load, size_t thread_index) {
  const Options& options = load.options;
  Totals totals{{load.clip, load.interval}};
  const std::unique_ptr<ViewerGroup> group = create_viewer_group(load, totals.frames);
  std::vector<size_t> stream_indexes;
  const TimePoint start_time = load.clock.get_time() + from_seconds(options.join_delay_s);
  for (size_t index = thread_index; index < options.viewer_count; index += options.thread_count) {
    const TimePoint join_time =
        start_time + from_seconds(options.ramp_s) * index / options.viewer_count;
    for (group->poll_viewers(); load.clock.get_time() < join_time; group->poll_viewers()) {
      std::this_thread::sleep_for(poll_interval);
    }
    if (group->add_viewer(get_stream_name(index % options.stream_count))) {
      stream_indexes.push_back(index % options.stream_count);
    }
  }
  load.connected.count_down();
  while (!load.is_stopped) {
    group->poll_viewers();
    if (!options.measures_joins) {
      std::this_thread::sleep_for(poll_interval);
    } else if (group->add_viewer(get_stream_name(totals.join_count % options.stream_count))) {
      group->remove_newest_viewer();
      totals.join_count += load.interval.contains(load.clock.get_time()) ? 1 : 0;
    }
  }
  totals.admitted = group->count_admitted_frames();
  totals.admitted_viewer_count = stream_indexes.size();
  for (const size_t index : stream_indexes) {
    totals.expected_frame_count += load.measured_frame_counts[index];
  }
  return totals;
}

nlohmann::json summarize_totals(const std::vector<Totals>& parts, const Options& options) {
  const auto sum_parts = [&](auto get_value) {
    return std::transform_reduce(parts.begin(), parts.end(), uint64_t{0}, std::plus(), get_value);
  };
  std::vector<uint64_t> cumulative_counts(FrameChecker::histogram_size);
  uint64_t frame_count = 0;
  for (size_t bucket = 0; bucket < cumulative_counts.size(); ++bucket) {
    frame_count +=
        sum_parts([&](const Totals& part) { return part.frames.delay_histogram[bucket]; });
    cumulative_counts[bucket] = frame_count;
  }
  const auto get_percentile_ms = [&](uint64_t percent) {
    const auto bucket = std::ranges::lower_bound(cumulative_counts, frame_count * percent / 100);
    return to_milliseconds((bucket - cumulative_counts.begin() + 1) * FrameChecker::histogram_step);
  };
  const auto sum_admitted = [&](uint64_t AdmittedTotals::* member) {
    return sum_parts([&](const Totals& part) { return part.admitted.*member; });
  };
  const uint64_t served_expected_count = sum_admitted(&AdmittedTotals::expected_frame_count);
  const uint64_t served_decodable_count = sum_admitted(&AdmittedTotals::decodable_frame_count);
  // Viewers that join and leave receive frames that nobody expects.
  const uint64_t expected_count =
      options.session.mean_watch_s > 0
          ? frame_count + served_expected_count - served_decodable_count
          : std::max(sum_parts(std::mem_fn(&Totals::expected_frame_count)), frame_count);
  const uint64_t on_time_count =
      cumulative_counts[frame_deadline / FrameChecker::histogram_step - 1];
  const uint64_t byte_count = sum_parts([](const Totals& part) { return part.frames.byte_count; });
  return {
      {"served_viewers", sum_admitted(&AdmittedTotals::viewer_count)},
      {"served_decodable_ratio",
       static_cast<double>(served_decodable_count) /
           static_cast<double>(std::max<uint64_t>(served_expected_count, 1))},
      {"swipes", sum_admitted(&AdmittedTotals::swipe_count)},
      {"viewers", sum_parts(std::mem_fn(&Totals::admitted_viewer_count))},
      {"frames", frame_count},
      {"missing_frames", expected_count - frame_count},
      {"corrupt_frames", sum_parts([](const Totals& part) { return part.frames.corrupt_count; })},
      {"on_time_ratio", static_cast<double>(on_time_count) /
                            static_cast<double>(std::max<uint64_t>(expected_count, 1))},
      {"joins", sum_parts(std::mem_fn(&Totals::join_count))},
      {"gbps", static_cast<double>(byte_count) * 8e-9 / options.duration_s},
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
  load.interval.start_time = load.clock.get_time();
  std::this_thread::sleep_for(from_seconds(options.duration_s));
  load.interval.end_time = load.clock.get_time();
  std::cout << "stop\n" << std::flush;
  std::this_thread::sleep_for(drain_time);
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
  CLI::App app("Load generator for the viewers of one server");
  app.add_option("--rtmp", options.rtmp_address, "The server's RTMP host:port")->required();
  app.add_option("--http", options.http_address, "Play HTTP-FLV from this host:port");
  app.add_option("--ca-file", options.ca_file, "With --http: use TLS and trust this certificate");
  app.add_option("--native", options.native_address, "Play natively from this host:port");
  app.add_flag_callback(
      "--quic", [&] { options.transport = zephyr::TransportChoice::quic; },
      "With --native: use QUIC instead of TCP");
  app.add_flag_callback(
      "--phones", [&] { options.transport = zephyr::TransportChoice::automatic; },
      "With --native: each viewer is a client with the default transport");
  CLI::Option* session = app.add_option("--session", options.session_address,
                                        "Play from this UDP host:port without the client library");
  app.add_flag("--web-transport", options.session.uses_web_transport)->needs(session);
  app.add_option("--loss-percent", options.session.loss_percent, "In each direction")
      ->check(CLI::Range(0.0, 100.0))
      ->needs(session);
  app.add_option("--mean-watch-s", options.session.mean_watch_s, "Viewers then change streams")
      ->needs(session);
  app.add_option("--publish-native", options.native_publish_address,
                 "Publish to this host:port with the client library, instead of over RTMP");
  app.add_option("--websocket", options.websocket_address, "Play WebSocket from this host:port");
  app.add_option("--whep", options.whep_url_pattern, "Play from this URL; STREAM is the name");
  app.add_option("--clip", options.clip_path, "An FLV file with H.264 and AAC")->required();
  app.add_option("--streams", options.stream_count)->check(CLI::PositiveNumber);
  app.add_option("--viewers", options.viewer_count, "Over all streams");
  app.add_option("--threads", options.thread_count)->check(CLI::PositiveNumber);
  app.add_option("--ramp-s", options.ramp_s, "The least time in which the viewers join");
  app.add_option("--publish-delay-s", options.publish_delay_s, "The viewers wait for this long");
  app.add_option("--join-delay-s", options.join_delay_s, "From the start until the first join");
  app.add_option("--warmup-s", options.warmup_s);
  app.add_option("--duration-s", options.duration_s);
  app.add_flag("--joins", options.measures_joins, "Also join and leave as fast as possible");
  CLI11_PARSE(app, argc, argv);
  zephyr::raise_descriptor_limit();
  zephyr::run_load(options);
}
