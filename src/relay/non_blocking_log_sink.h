#pragma once

#include <spdlog/sinks/ansicolor_sink.h>
#include <spdlog/sinks/base_sink.h>

#include <cstdio>
#include <mutex>

namespace zephyr {

/// Writes log messages, and drops them while the reader of a pipe, a socket or a terminal leaves no
/// room. The threads that log also carry frames. The next message is preceded by the dropped count.
class NonBlockingLogSink final : public spdlog::sinks::base_sink<std::mutex> {
 public:
  /// `file` outlives the sink. A pipe or a terminal gets a non-blocking descriptor of its own.
  explicit NonBlockingLogSink(FILE* file);

 private:
  void sink_it_(const spdlog::details::log_msg& message) override;
  void flush_() override {}
  /// Writes `text` with the time and the level of `message`. Returns false if any of it is dropped.
  bool try_write_text(spdlog::details::log_msg message, std::string_view text);

  FILE* file_;
  spdlog::sinks::ansicolor_sink<spdlog::details::console_mutex> output_;
  uint64_t dropped_count_ = 0;
};

}  // namespace zephyr
