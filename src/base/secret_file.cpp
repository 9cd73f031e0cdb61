#include "base/secret_file.h"

#include <absl/strings/ascii.h>

#include "base/digest.h"
#include "base/error.h"
#include "base/file_io.h"

namespace zephyr {
namespace {

constexpr size_t min_secret_size = 32;

}  // namespace

Bytes read_secret_file(const std::filesystem::path& path) {
  std::string text = read_file(path);
  absl::StripAsciiWhitespace(&text);
  if (text.size() < min_secret_size) {
    throw_error("{}: the secret has {} characters; expected at least {}", path.string(),
                text.size(), min_secret_size);
  }
  return to_bytes(to_byte_span(text));
}

void ensure_secret_file(const std::filesystem::path& path) {
  if (!std::filesystem::exists(path)) {
    write_file_atomically(path, format_hex_bytes(generate_random_bytes(min_secret_size)) + "\n",
                          std::filesystem::perms::owner_read | std::filesystem::perms::owner_write);
  }
}

}  // namespace zephyr
