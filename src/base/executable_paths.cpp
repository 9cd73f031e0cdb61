#include "base/executable_paths.h"

#include <absl/strings/strip.h>

#include <filesystem>

namespace zephyr {
namespace {

constexpr const char* testbed_suffix = "-testbed";

}  // namespace

std::string get_relay_executable() {
  // Read once, because the kernel appends " (deleted)" after a build has replaced the file.
  static const std::string own_path = std::filesystem::read_symlink("/proc/self/exe");
  return std::string(absl::StripSuffix(own_path, testbed_suffix));
}

std::string get_testbed_executable() {
  return get_relay_executable() + testbed_suffix;
}

}  // namespace zephyr
