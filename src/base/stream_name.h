#pragma once

#include <string>
#include <string_view>

#include "base/error.h"
#include "base/ids.h"

namespace zephyr {

/// A validated stream name, safe to use verbatim in URLs, logs and pages.
class StreamName {
 public:
  static constexpr size_t max_length = 128;

  StreamName() = default;

  /// Accepts 1 to `max_length` ASCII letters, digits, `-`, `_` and `.`; the first is not `.`.
  static Result<StreamName> parse(std::string_view text);

  [[nodiscard]] const std::string& get_text() const { return text_; }
  [[nodiscard]] StreamId get_id() const { return id_; }

  bool operator==(const StreamName&) const = default;

 private:
  std::string text_;
  StreamId id_{};
};

}  // namespace zephyr
