#pragma once

#include <cstdint>
#include <filesystem>

namespace zephyr::storage {

/// A file whose only purpose is to occupy disk space until another program has filled the disk.
/// Both functions block.
class SpaceReserve {
 public:
  SpaceReserve(std::filesystem::path path, uint64_t size_bytes)
      : path_(std::move(path)), size_bytes_(size_bytes) {}

  /// Does nothing unless the disk has several times as much free space.
  void allocate_space();
  void release_space();

 private:
  const std::filesystem::path path_;
  const uint64_t size_bytes_;
  bool is_allocated_ = false;
};

}  // namespace zephyr::storage
