#include <spdlog/spdlog.h>

#include <boost/asio/signal_set.hpp>

#include "cli/client_options.h"
#include "cli/command_registry.h"
#include "cli/rendition_input.h"
#include "cli/retry_log.h"
#include "client/publisher.h"
#include "client/tcp_client.h"

namespace zephyr {
namespace {

/// A file has no arrival times, so a longer step of its timestamps is taken for a jump.
constexpr Duration max_file_pause = 30s;
/// Between the warnings of a degraded broadcast.
constexpr Duration status_log_interval = 5s;

/// The share of the frames since `earlier` that were sent live.
std::string format_sent_share(const TrackCounters& earlier, const TrackCounters& later) {
  const uint64_t frame_count = later.frame_count - earlier.frame_count;
  const uint64_t dropped_count = later.dropped_frame_count - earlier.dropped_frame_count;
  return fmt::format("{} of {}", frame_count - std::min(frame_count, dropped_count), frame_count);
}

struct PublishCommandOptions {
  ClientOptions client;
  std::filesystem::path input_path;
  std::vector<std::filesystem::path> rendition_paths;
  bool record = true;
  uint32_t timeout_s = 30;
};

class PublishCommand final : private PublisherListener {
 public:
  explicit PublishCommand(const PublishCommandOptions& options)
      : timeout_(options.timeout_s),
        tcp_client_(context_, options.client.config, options.client.load_tls_context()),
        input_(context_, options.input_path, options.rendition_paths,
               std::bind_front(&PublishCommand::handle_input, this)),
        publisher_(tcp_client_.get_client(), options.client.parse_stream_name(),
                   options.client.resolve_edges(), *this,
                   {.token = options.client.token,
                    .record = options.record,
                    .accepts_keyframe_requests = false,
                    .has_timeline = input_.is_regular_file()}) {}

  void run_broadcast() {
    signals_.async_wait([this](const boost::system::error_code& /*error*/, int /*signal*/) {
      signals_.clear();  // A second signal ends the process.
      end_broadcast();
    });
    request_frame();
    context_.run();
    get_value_or_throw(result_);
    get_value_or_throw(send_result_);
    if (frame_count_ == 0) {
      throw_error("stopped before an edge accepted the stream");
    }
    spdlog::info("published {} frames; {} segments acknowledged", frame_count_,
                 acknowledged_indexes_.size());
    if (const PublisherStatus status = publisher_.get_status();
        status.video.dropped_frame_count + status.audio.dropped_frame_count > 0) {
      spdlog::warn("{} video frames and {} audio frames were sent live",
                   format_sent_share({}, status.video), format_sent_share({}, status.audio));
    }
    if (discarded_segment_count_ > 0) {
      throw_error("{} segments overflowed the backlog and may be missing from the recording",
                  discarded_segment_count_);
    }
    input_.check_results();
  }

 private:
  void start_timeout(std::string problem) {
    timeout_timer_.expires_after(timeout_);
    timeout_timer_.async_wait(
        [this, problem = std::move(problem)](const boost::system::error_code& error) {
          if (!error) {
            throw_error("{} within {} s", problem, timeout_.count());
          }
        });
  }

  /// Restarted at each progress: the backlog of a slow uplink may need longer than `timeout_`.
  void start_end_timeout() {
    if (is_ending_) {
      start_timeout("the last segments were not acknowledged");
    }
  }

  /// `handle_frame` or `end_broadcast` follows. A file is read ahead until a hold has ended.
  void request_frame() {
    if (auto frame = file_timeline_.take_frame(has_input_ended_ ? never : TimePoint())) {
      handle_frame(std::move(frame->media));
    } else if (has_input_ended_) {
      end_broadcast();
    } else {
      input_.read_frame();
    }
  }

  void handle_input(std::optional<MediaFrame> frame) {
    has_input_ended_ = !frame;
    if (frame && !input_.is_regular_file()) {
      handle_frame(std::move(*frame));
      return;
    }
    if (frame) {
      file_timeline_.add_frame({std::move(*frame)});
    }
    request_frame();
  }

  /// The claim waits for the first frame, so that invalid input cannot supersede a live session.
  void handle_frame(MediaFrame frame) {
    if (time_origin_) {
      schedule_frame(std::move(frame));
    } else {
      first_frame_ = std::move(frame);
      start_timeout("no edge accepted the stream");
      publisher_.start_broadcast(tcp_client_.get_time());
    }
  }

  /// A file is paced by its timestamps; a pipe is live, so its writer sets the pace.
  void schedule_frame(MediaFrame frame) {
    pacing_timer_.expires_after(input_.is_regular_file()
                                    ? *time_origin_ + frame.decode_time - tcp_client_.get_time()
                                    : Duration::zero());
    pacing_timer_.async_wait([this, frame = std::move(frame)](const boost::system::error_code&) {
      if (!is_ending_) {
        send_result_ = publisher_.send_frame(frame, tcp_client_.get_time());
        if (!send_result_) {
          end_broadcast();
          return;
        }
        ++frame_count_;
        log_dropped_frames();
        request_frame();
      }
    });
  }

  void end_broadcast() {
    if (!first_frame_) {
      input_.check_results();
      throw_error("read no frame of a supported codec; encode with `-c:v libx264 -c:a aac`");
    }
    if (!std::exchange(is_ending_, true)) {
      start_end_timeout();
      publisher_.end_broadcast(tcp_client_.get_time());
      if (const size_t count = publisher_.get_status().unacknowledged_segment_count; count > 2) {
        spdlog::info("completing the recording: {} segments remain", count);
      }
    }
  }

  void log_dropped_frames() {
    if (!next_log_time_ || tcp_client_.get_time() < *next_log_time_) {
      return;
    }
    const PublisherStatus status = publisher_.get_status();
    spdlog::warn(
        "sent {} video frames and {} audio frames live; the source has {:.0f} kbit/s and the "
        "uplink carries {:.0f}; {} segments are unacknowledged",
        format_sent_share(logged_status_.video, status.video),
        format_sent_share(logged_status_.audio, status.audio), status.source_bitrate_bps / 1000,
        status.uplink.bits_per_second / 1000, status.unacknowledged_segment_count);
    logged_status_ = status;
    next_log_time_ = tcp_client_.get_time() + status_log_interval;
  }

  void handle_state_change(const PublisherStatus& status) override {
    const PublisherState previous_state = std::exchange(logged_status_, status).state;
    next_log_time_.reset();
    if (status.state == PublisherState::degraded) {
      spdlog::warn("degraded: the uplink cannot carry every frame in time");
      next_log_time_ = tcp_client_.get_time() + status_log_interval;
    } else if (status.state == PublisherState::stalled) {
      spdlog::warn("stalled: neither {} nor another edge replies", edge_address_);
    } else if (status.state == PublisherState::connecting) {
      spdlog::warn("not live: connecting to an edge");
    } else if (status.state == PublisherState::recovering) {
      spdlog::warn("not live: the ticket is void; uploading {} segments as a recovered recording",
                   status.unacknowledged_segment_count);
    } else if (previous_state != PublisherState::connecting) {
      spdlog::info("live again: every frame is sent");
    }
  }

  void handle_attempt_start(Attempt /*attempt*/, const std::string& address,
                            TimePoint /*now*/) override {
    edge_address_ = address;
  }

  void handle_attempt_end(Attempt /*attempt*/, const Error& cause) override {
    retry_log_.log_error(cause);
  }

  void handle_accept(const Epoch& /*epoch*/, bool is_recording, TimePoint /*now*/) override {
    spdlog::info("live at {}; {}", edge_address_,
                 is_recording ? "recording" : "no segment will be acknowledged");
    retry_log_.clear_errors();
    if (first_frame_ && !time_origin_ && !is_ending_) {
      timeout_timer_.cancel();
      time_origin_ = tcp_client_.get_time() - first_frame_->decode_time;
      schedule_frame(*first_frame_);
    }
  }

  void handle_segment_acknowledged(Attempt /*attempt*/, const SegmentId& id,
                                   TimePoint /*now*/) override {
    if (acknowledged_indexes_.insert(id.index).second) {
      start_end_timeout();
    }
  }

  void handle_upload_progress() override { start_end_timeout(); }

  void handle_segment_discarded(uint32_t /*index*/) override { ++discarded_segment_count_; }

  void handle_finish(const Result<void>& result) override {
    result_ = result;
    context_.stop();
  }

  std::chrono::seconds timeout_;
  boost::asio::io_context context_;
  boost::asio::signal_set signals_{context_, SIGINT, SIGTERM};
  boost::asio::steady_timer timeout_timer_{context_};
  boost::asio::steady_timer pacing_timer_{context_};
  TcpClient tcp_client_;
  RenditionInput input_;
  /// For a file, which is paced by its normalized times. For a pipe, `publisher_` has the timeline.
  PublisherTimeline file_timeline_{max_file_pause};
  Publisher publisher_;
  RetryLog retry_log_;
  std::string edge_address_;
  PublisherStatus logged_status_;
  /// Set while the broadcast is degraded.
  std::optional<TimePoint> next_log_time_;
  std::optional<MediaFrame> first_frame_;
  /// The local time of decode time 0; set at the first acceptance.
  std::optional<TimePoint> time_origin_;
  uint64_t frame_count_ = 0;
  std::set<uint32_t> acknowledged_indexes_;
  uint64_t discarded_segment_count_ = 0;
  bool has_input_ended_ = false;
  bool is_ending_ = false;
  Result<void> result_;
  /// Reported after the frames before the refused one are recorded.
  Result<void> send_result_;
};

void define_publish_command(CLI::App& command) {
  command.description("Publish an FLV file or pipe over the native protocol");
  const auto options = std::make_shared<PublishCommandOptions>();
  options->client.add_to_command(command);
  command.add_option("input", options->input_path, "FLV file, or - for the standard input")
      ->required();
  command
      .add_option("--rendition", options->rendition_paths,
                  "FLV file or named pipe with the same video at a lower bitrate; up to twice, the "
                  "higher first")
      ->allow_extra_args(false);
  command.add_flag("!--no-record", options->record, "Do not record the stream");
  command
      .add_option(
          "--timeout-s", options->timeout_s,
          "Seconds to wait for the first edge, and at the end for the recording to progress")
      ->check(CLI::Range(1U, UINT32_MAX))
      ->capture_default_str();
  command.callback([options] { PublishCommand(*options).run_broadcast(); });
}

const CommandRegistration publish_registration("publish", define_publish_command);

}  // namespace
}  // namespace zephyr
