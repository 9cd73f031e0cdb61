#include <spdlog/spdlog.h>

#include <boost/asio/signal_set.hpp>

#include "base/stop_epoch.h"
#include "cli/client_options.h"
#include "cli/command_registry.h"
#include "cli/flv_output.h"
#include "cli/retry_log.h"
#include "client/tcp_client.h"
#include "client/viewer.h"

namespace zephyr {
namespace {

constexpr Duration report_interval = 2s;

struct WatchOptions {
  ClientOptions client;
  std::filesystem::path output_path;
  std::optional<uint32_t> duration_s;
  bool follows_next_broadcast = false;
  bool uses_fast_start = false;
};

class WatchCommand final : private ViewerListener {
 public:
  explicit WatchCommand(const WatchOptions& options)
      : options_(options),
        tcp_client_(context_, options.client.config, options.client.load_tls_context()),
        viewer_(tcp_client_.get_client(), options.client.parse_stream_name(),
                options.client.resolve_edges(), *this,
                {.token = options.client.token, .uses_fast_start = options.uses_fast_start}) {
    if (!options.output_path.empty()) {
      output_.emplace(options.output_path);
    }
  }

  void run_viewer() {
    signals_.async_wait([this](const boost::system::error_code&, int) { context_.stop(); });
    start_time_ = tcp_client_.get_time();
    if (options_.duration_s) {
      duration_timer_.set_expiry(start_time_ + std::chrono::seconds(*options_.duration_s));
    }
    spdlog::info("waiting for {}", options_.client.stream_name);
    viewer_.start_watching(start_time_);
    context_.run();
    if (frame_count_ == 0) {
      throw_error("received no frame of {}", options_.client.stream_name);
    }
    spdlog::info("received {} frames; {}", frame_count_, describe_gaps());
  }

 private:
  void handle_frame(const Frame& frame, bool is_decodable, TimePoint now) override {
    if (is_decodable && picture_epoch_ != frame.epoch) {
      report_first_picture(frame.epoch, now);
    }
    if (output_ && (is_decodable || frame.media.track == Track::audio)) {
      output_->write_frame(frame);
    }
    record_epoch(frame.epoch);
    ++frame_count_;
    retry_log_.clear_errors();
    interval_bytes_ += frame.media.payload.size();
    interval_max_age_ = std::max(interval_max_age_, now - frame.ingest_time);
    if (picture_epoch_ && now - report_time_ >= report_interval) {
      report_interval_statistics(now);
    }
  }

  void report_first_picture(const Epoch& epoch, TimePoint now) {
    if (std::exchange(picture_epoch_, epoch)) {
      spdlog::info("picture of a new session after {} decode-only frames",
                   decode_only_frame_count_);
    } else {
      spdlog::info("first picture after {:.0f} ms and {} decode-only frames",
                   to_milliseconds(now - start_time_), decode_only_frame_count_);
      report_time_ = now;
    }
    decode_only_frame_count_ = 0;
  }

  void report_interval_statistics(TimePoint now) {
    const double interval_ms = to_milliseconds(now - std::exchange(report_time_, now));
    spdlog::info("{}: {:.0f} kbit/s, at most {:.0f} ms since ingest; {} frames, {}", edge_address_,
                 static_cast<double>(interval_bytes_) * 8 / interval_ms,
                 to_milliseconds(interval_max_age_), frame_count_, describe_gaps());
    interval_bytes_ = 0;
    interval_max_age_ = {};
  }

  void handle_gap(const Gap& gap, TimePoint /*now*/) override {
    gap_frame_count_ += gap.last - gap.first + 1;
  }

  void handle_unknown_gap(const UnknownGap& /*gap*/, TimePoint /*now*/) override {
    ++unknown_gap_count_;
  }

  [[nodiscard]] std::string describe_gaps() const {
    const std::string known_frames = fmt::format("{} in gaps", gap_frame_count_);
    return unknown_gap_count_ == 0
               ? known_frames
               : fmt::format("{}; gaps of unknown length: {}", known_frames, unknown_gap_count_);
  }

  void handle_flow_state(FlowState state, TimePoint now) override {
    if (state == FlowState::overdue) {
      overdue_time_ = now;
      spdlog::warn("frames are overdue");
    } else if (const auto start_time = std::exchange(overdue_time_, std::nullopt)) {
      spdlog::info("the stream is {} after {:.0f} ms", get_flow_state_name(state),
                   to_milliseconds(now - *start_time));
    }
  }

  /// FLV players would present them; see journal/flv-decode-only-frames.md.
  [[nodiscard]] bool accepts_decode_only_frames() const override { return !output_; }

  void handle_decode_only_frame(const Frame& /*frame*/, TimePoint /*now*/) override {
    ++decode_only_frame_count_;
  }

  void handle_stream_state(const Epoch& epoch, StreamState state) override {
    if (state == StreamState::ended) {
      if (is_stop_epoch(epoch) && ended_epoch_ != epoch) {
        spdlog::warn("a moderator has stopped the stream");
      }
      ended_epoch_ = epoch;
      update_end_timer();
    } else if (state == StreamState::live) {
      record_epoch(epoch);
    }
  }

  void record_epoch(const Epoch& epoch) {
    if (epoch > epoch_) {
      epoch_ = epoch;
      end_timer_.cancel_expiry();
      update_end_timer();
    }
  }

  /// The directory's record can overtake the last frames by up to their deadline.
  void update_end_timer() {
    if (epoch_ && ended_epoch_ >= epoch_ && !options_.follows_next_broadcast) {
      end_timer_.set_expiry(tcp_client_.get_time() + frame_deadline);
    }
  }

  void handle_edge_change(const std::string& address, TimePoint /*now*/) override {
    edge_address_ = address;
  }
  void handle_edge_error(const Error& error) override { retry_log_.log_error(error); }
  void handle_rejection(const Error& error) override { throw_error("{}", error.message); }

  const WatchOptions& options_;
  boost::asio::io_context context_;
  boost::asio::signal_set signals_{context_, SIGINT, SIGTERM};
  TcpClient tcp_client_;
  ClientTimer duration_timer_{tcp_client_.get_client(), [this](TimePoint) { context_.stop(); }};
  ClientTimer end_timer_{tcp_client_.get_client(), [this](TimePoint) { context_.stop(); }};
  Viewer viewer_;
  std::optional<FlvOutput> output_;
  RetryLog retry_log_;
  std::string edge_address_;
  /// The latest one that had a frame or was reported live.
  std::optional<Epoch> epoch_;
  std::optional<Epoch> ended_epoch_;
  /// Of the latest decodable frame.
  std::optional<Epoch> picture_epoch_;

  TimePoint start_time_;
  TimePoint report_time_;
  std::optional<TimePoint> overdue_time_;
  uint64_t frame_count_ = 0;
  uint64_t gap_frame_count_ = 0;
  uint64_t unknown_gap_count_ = 0;
  uint64_t decode_only_frame_count_ = 0;
  uint64_t interval_bytes_ = 0;
  Duration interval_max_age_{};
};

void define_watch_command(CLI::App& command) {
  command.description("Watch a stream over the native protocol until its broadcast ends");
  const auto options = std::make_shared<WatchOptions>();
  options->client.add_to_command(command);
  CLI::Option* output = command.add_option("-o,--output", options->output_path,
                                           "FLV file to write, or - for the standard output");
  command.add_option("--duration-s", options->duration_s, "Stop after this many seconds")
      ->check(CLI::Range(1U, UINT32_MAX));
  command.add_flag("--follow", options->follows_next_broadcast,
                   "Wait for the next broadcast when one ends");
  command
      .add_flag("--fast-start", options->uses_fast_start,
                "Start with decode-only frames, which FLV cannot carry")
      ->excludes(output);
  command.callback([options] { WatchCommand(*options).run_viewer(); });
}

const CommandRegistration watch_registration("watch", define_watch_command);

}  // namespace
}  // namespace zephyr
