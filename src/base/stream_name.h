#pragma once

#include <string>
#include <string_view>

#include "base/error.h"
#include "base/frame.h"
#include "base/ids.h"

namespace zephyr {

/// The id of the stream that carries `rendition` of the stream `main_id`; `main_id` for rendition
/// 0.
constexpr StreamId get_rendition_id(StreamId main_id, RenditionIndex rendition) {
  return rendition == 0 ? main_id : StreamId{mix_bits(std::to_underlying(main_id) + rendition)};
}

/// A validated stream name, safe to use verbatim in URLs, logs and pages.
class StreamName {
 public:
  static constexpr size_t max_length = 128;

  StreamName() = default;

  /// Accepts 1 to `max_length` ASCII letters, digits, `-`, `_` and `.`; the first is not `.`.
  static Result<StreamName> parse(std::string_view text);

  /// Also accepts the result of `derive_rendition_name`. Not for text from clients.
  static Result<StreamName> parse_with_rendition(std::string_view text);

  /// Returns `NAME~RENDITION`, which `parse` rejects, or the main name for rendition 0.
  [[nodiscard]] StreamName derive_rendition_name(RenditionIndex rendition) const;

  [[nodiscard]] const std::string& get_text() const { return text_; }
  [[nodiscard]] StreamId get_id() const { return id_; }
  /// The id of the stream that is published; it differs from `get_id` for a lower rendition.
  [[nodiscard]] StreamId get_main_id() const { return main_id_; }

  bool operator==(const StreamName&) const = default;

 private:
  std::string text_;
  StreamId id_{};
  StreamId main_id_{};
};

}  // namespace zephyr
