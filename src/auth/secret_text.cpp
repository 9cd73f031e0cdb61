#include "auth/secret_text.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <boost/locale/encoding_utf.hpp>
#include <span>

#include "auth/secret_file.h"

namespace zephyr {
namespace {

using boost::locale::conv::utf_to_utf;

std::string strip_white_space(std::string_view text) {
  std::string result(text);
  absl::StripAsciiWhitespace(&result);
  return result;
}

/// Returns UTF-8 with plain line ends, spaces and quotes, and without invisible characters.
std::string normalize_text(std::string_view content) {
  std::string text(content);
  if (const bool is_big_endian = content.starts_with("\xFE\xFF");
      is_big_endian || content.starts_with("\xFF\xFE")) {
    std::u16string units;
    for (size_t index = 0; index + 1 < content.size(); index += 2) {
      const auto first = static_cast<uint8_t>(content[index]);
      const auto second = static_cast<uint8_t>(content[index + 1]);
      units += static_cast<char16_t>(is_big_endian ? first << 8 | second : second << 8 | first);
    }
    text = utf_to_utf<char>(units);
  }
  // clang-format off
  return absl::StrReplaceAll(text, {
      {"\r\n", "\n"}, {"\r", "\n"}, {"\u00A0", " "},
      {"\uFEFF", ""}, {"\u200B", ""}, {"\u200E", ""}, {"\u2060", ""}, {"\x1A", ""},
      {"\u201C", "\""}, {"\u201D", "\""}, {"\u2018", "'"}, {"\u2019", "'"}});
  // clang-format on
}

/// A line that starts like a key also counts, because a comment can have any encoding.
bool is_text(const std::string& content, std::span<const std::string> lines) {
  const auto is_control = [](char c) { return absl::ascii_iscntrl(c) && !absl::ascii_isspace(c); };
  const auto starts_like_key = [](const std::string& line) {
    return line.size() >= min_secret_size &&
           std::ranges::all_of(std::span(line).first(min_secret_size), absl::ascii_isprint);
  };
  return (utf_to_utf<char>(content) == content && std::ranges::none_of(content, is_control)) ||
         std::ranges::any_of(lines, starts_like_key);
}

bool is_base64(std::string_view line) {
  return std::ranges::all_of(
      line, [](char c) { return absl::ascii_isalnum(c) || c == '+' || c == '/' || c == '='; });
}

bool is_comment_or_empty(std::string_view line) {
  return line.empty() || line.starts_with('#') || line.starts_with(';') ||
         (line.starts_with("//") && (line.size() < min_secret_size || !is_base64(line)));
}

/// As `openssl rand -base64` and `base64` write a long key.
bool is_wrapped_base64(std::span<const std::string> lines) {
  return std::ranges::all_of(lines, is_base64) &&
         std::ranges::all_of(lines.first(lines.size() - 1), [](const std::string& line) {
           return (line.size() == 64 || line.size() == 76) && !line.ends_with('=') &&
                  !std::ranges::all_of(line, absl::ascii_isxdigit);
         });
}

/// As in `TOKEN_KEY=...` and `secret: ...`.
bool starts_with_name(const std::string& line) {
  const size_t name_size = line.find_first_of("=:");
  const std::string name = absl::AsciiStrToLower(line.substr(0, name_size));
  return name_size < min_secret_size && std::ranges::any_of(
                                            std::array{"key", "secret", "token", "pass"},
                                            [&](const char* word) { return name.contains(word); });
}

Result<std::string> extract_from_line(const std::string& line) {
  constexpr std::string_view quotes = "\"'`";
  if (quotes.contains(line.front())) {
    const size_t end = line.find(line.front(), 1);
    if (end == std::string::npos || !is_comment_or_empty(strip_white_space(line.substr(end + 1)))) {
      return make_error("has an unmatched quote, or text after the closing one");
    }
    return strip_white_space(line.substr(1, end - 1));
  }
  if (starts_with_name(line)) {
    return make_error("has a name before the secret");
  }
  std::vector<std::string> words = absl::StrSplit(line, absl::ByAnyChar(" \t"), absl::SkipEmpty());
  if (words.size() > 1 && is_comment_or_empty(words[1])) {
    return words.front();
  }
  const auto is_key_or_comment = [](const std::string& word) {
    return word.size() >= min_secret_size || is_comment_or_empty(word);
  };
  if (words.size() > 1 && std::ranges::any_of(words, is_key_or_comment)) {
    return make_error("has other text on the line of the secret");
  }
  return line;
}

}  // namespace

Result<std::string> extract_secret(std::string_view content) {
  std::vector<std::string> lines = absl::StrSplit(normalize_text(content), '\n');
  std::ranges::transform(lines, lines.begin(), strip_white_space);
  if (!is_text(std::string(content), lines)) {
    return strip_white_space(content);
  }
  std::erase_if(lines, is_comment_or_empty);
  if (lines.empty()) {
    return make_error("is empty, or has only comments");
  }
  if (lines.size() == 1) {
    return extract_from_line(lines.front());
  }
  if (!is_wrapped_base64(lines)) {
    return make_error("has {} lines that are not # comments", lines.size());
  }
  return absl::StrJoin(lines, "\n");
}

}  // namespace zephyr
