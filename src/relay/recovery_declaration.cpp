#include "relay/recovery_declaration.h"

#include <absl/strings/numbers.h>
#include <unistd.h>

#include "base/file_io.h"
#include "session/incarnation.h"
#include "storage/damage_report.h"
#include "storage/file_system.h"

namespace zephyr {
namespace {

constexpr std::string_view declaration_file_name = "declared-incarnation";

}  // namespace

void write_recovery_declaration(const std::filesystem::path& data_directory, uint64_t incarnation) {
  const std::filesystem::path path = data_directory / declaration_file_name;
  write_file_atomically(path, fmt::format("{}\n", incarnation));
  // Whatever the command's umask, a relay that runs as another user must read the file.
  std::filesystem::permissions(path, std::filesystem::perms{0644});
  get_value_or_throw(sync_directory(data_directory));
}

uint64_t read_recovery_declaration(const std::filesystem::path& data_directory,
                                   DamageReport* damage_report) {
  const std::filesystem::path path = data_directory / declaration_file_name;
  if (!std::filesystem::exists(path)) {
    return 0;
  }
  if (access(path.c_str(), R_OK) != 0) {
    throw_error("{}", make_file_error("read", path).error().message);
  }
  const std::string text(to_string_view(read_available_bytes(path).get_span()));
  if (uint64_t incarnation = 0; absl::SimpleAtoi(text, &incarnation) && incarnation >= 1 &&
                                incarnation <= max_declared_incarnation) {
    return incarnation;
  }
  if (damage_report != nullptr) {
    damage_report->add_file(
        path, fmt::format("expected a number from 1 to {}; run `zephyr recover` again",
                          max_declared_incarnation));
  }
  return 0;
}

void remove_recovery_declaration(const std::filesystem::path& data_directory) {
  std::filesystem::remove(data_directory / declaration_file_name);
  get_value_or_throw(sync_directory(data_directory));
}

}  // namespace zephyr
