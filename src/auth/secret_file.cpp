#include "auth/secret_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include "auth/secret_text.h"
#include "base/digest.h"
#include "base/error.h"
#include "base/file_io.h"

namespace zephyr {
namespace {

constexpr std::string_view hexadecimal_prefix = "hex:";
constexpr std::string_view decoration_text =
    "has a byte order mark, a comment, quotes or other formatting";

struct SecretFile {
  std::string secret;
  /// The content without surrounding white space; set if that differs from `secret`.
  std::optional<std::string> decorated_secret;
};

[[noreturn]] void throw_content_error(const std::filesystem::path& path, std::string_view problem) {
  throw_error(
      "{} {}; expected only the secret. If its whole content is in use as the key, replace it with "
      "the output of: printf hex:; od -An -v -tx1 FILE | tr -d ' \\n'",
      path.string(), problem);
}

SecretFile parse_secret_file(const std::filesystem::path& path) {
  std::string content = read_file(path);
  const Result<std::string> secret = extract_secret(content);
  if (!secret) {
    throw_content_error(path, secret.error().message);
  }
  SecretFile file{*secret};
  absl::StripAsciiWhitespace(&content);
  if (secret->starts_with(hexadecimal_prefix)) {
    const std::string digits = secret->substr(hexadecimal_prefix.size());
    if (digits.size() % 2 != 0 || !std::ranges::all_of(digits, absl::ascii_isxdigit)) {
      throw_error("{}: expected pairs of hexadecimal digits after hex:", path.string());
    }
    file.secret = absl::HexStringToBytes(digits);
    absl::StripAsciiWhitespace(&file.secret);
  } else if (content != *secret) {
    file.decorated_secret = content;
  }
  if (file.secret.size() < min_secret_size) {
    throw_error("{}: the secret has {} characters; expected at least {}", path.string(),
                file.secret.size(), min_secret_size);
  }
  return file;
}

}  // namespace

Bytes read_secret_file(const std::filesystem::path& path) {
  const SecretFile file = parse_secret_file(path);
  if (file.decorated_secret) {
    spdlog::warn("{} {}, which is not part of the secret", path.string(), decoration_text);
  }
  return to_bytes(to_byte_span(file.secret));
}

Bytes read_admin_token_file(const std::filesystem::path& path) {
  Bytes token = read_secret_file(path);
  std::erase_if(token, [](uint8_t byte) { return byte == '\r' || byte == '\n'; });
  if (std::ranges::any_of(token,
                          [](uint8_t byte) { return absl::ascii_iscntrl(byte) && byte != '\t'; })) {
    throw_error(
        "{} has control characters, which no HTTP header can carry; write a token with `openssl "
        "rand -hex 32`",
        path.string());
  }
  return token;
}

Bytes read_cluster_secret_file(const std::filesystem::path& path) {
  const SecretFile file = parse_secret_file(path);
  if (file.decorated_secret) {
    throw_content_error(path, decoration_text);
  }
  return to_bytes(to_byte_span(file.secret));
}

std::vector<Bytes> read_token_key_file(const std::filesystem::path& path) {
  const SecretFile file = parse_secret_file(path);
  std::vector<Bytes> keys{to_bytes(to_byte_span(file.secret))};
  if (file.decorated_secret) {
    spdlog::warn("{} {}; tokens are valid whether their key includes it or not", path.string(),
                 decoration_text);
    keys.push_back(to_bytes(to_byte_span(*file.decorated_secret)));
  }
  return keys;
}

void ensure_secret_file(const std::filesystem::path& path) {
  if (!std::filesystem::exists(path)) {
    write_file_atomically(path, format_hex_bytes(generate_random_bytes(min_secret_size)) + "\n",
                          std::filesystem::perms::owner_read | std::filesystem::perms::owner_write);
  }
}

}  // namespace zephyr
