#pragma once

#include <string>

namespace zephyr {

/// An application's event that reaches the viewers in step with the video.
struct MetadataItem {
  static constexpr size_t max_name_length = 64;
  static constexpr size_t max_data_bytes = 4096;

  /// Letters, digits and `_.-`.
  std::string name;
  std::string data;
  /// If not empty, a later item with the same id is ignored. Viewers do not get it.
  std::string id;
};

}  // namespace zephyr
