#include <spdlog/spdlog.h>

#include <cstring>

#include "cli/client_options.h"
#include "cli/command_registry.h"
#include "cli/recording_output.h"
#include "client/replay_reader.h"
#include "client/tcp_client.h"

namespace zephyr {
namespace {

struct ReplayOptions {
  ClientOptions client;
  std::filesystem::path output_path;
  bool allows_partial = false;
};

class ReplayCommand final : private ReplayListener {
 public:
  explicit ReplayCommand(const ReplayOptions& options)
      : options_(options),
        tcp_client_(context_, options.client.config, options.client.load_tls_context()),
        reader_(tcp_client_.get_client(), options.client.parse_stream_name(),
                options.client.resolve_edges(), *this,
                {.token = options.client.token, .allows_partial = options.allows_partial}) {}

  void run_replay() {
    reader_.start_replay(tcp_client_.get_time());
    context_.run();
    if (options_.output_path.empty() && std::fflush(stdout) != 0) {
      throw_error("cannot write to the standard output: {}", std::strerror(errno));
    }
    if (segment_count_ == 0) {
      throw_error("{} has no recorded segment", options_.client.stream_name);
    }
    if (failed_segment_count_ > 0) {
      throw_error("{} of {} segments could not be fetched", failed_segment_count_, segment_count_);
    }
    spdlog::info("fetched and verified {} segments", segment_count_);
  }

 private:
  void handle_partial_listing() override {
    spdlog::warn("the segment list of {} could be incomplete because a store did not answer",
                 options_.client.stream_name);
  }

  void handle_segment(const SegmentInfo& info, const Result<SharedBytes>& bytes) override {
    ++segment_count_;
    const Result<Segment> segment = bytes ? parse_segment(*bytes) : std::unexpected(bytes.error());
    if (!segment) {
      ++failed_segment_count_;
      spdlog::error("segment {}: {}", format_segment_id(info.id), segment.error().message);
    } else if (options_.output_path.empty()) {
      fmt::print("{} {:.3f} s {} frames {} bytes\n", format_segment_id(info.id),
                 to_seconds(info.duration), segment->frames.size(), bytes->size());
    } else {
      output_.write_segment(*segment);
    }
  }

  void handle_finish(const Result<void>& result) override {
    get_value_or_throw(result);
    context_.stop();
  }

  const ReplayOptions& options_;
  boost::asio::io_context context_;
  TcpClient tcp_client_;
  ReplayReader reader_;
  RecordingOutput output_{options_.output_path};
  uint64_t segment_count_ = 0;
  uint64_t failed_segment_count_ = 0;
};

void define_replay_command(CLI::App& command) {
  command.description("Fetch and verify a stream's recorded segments");
  const auto options = std::make_shared<ReplayOptions>();
  options->client.add_to_command(command);
  command.add_option("-o,--output", options->output_path,
                     "FLV file to write, or - for the standard output; default: list the segments");
  command.add_flag(
      "--allow-partial", options->allows_partial,
      "If no edge can prove the segment list complete, replay what the reachable stores have");
  command.callback([options] { ReplayCommand(*options).run_replay(); });
}

const CommandRegistration replay_registration("replay", define_replay_command);

}  // namespace
}  // namespace zephyr
