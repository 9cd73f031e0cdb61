#include "protocols/http/url_query.h"

#include <absl/strings/str_split.h>
#include <curl/curl.h>

#include <memory>
#include <vector>

namespace zephyr {
namespace {

std::unique_ptr<char, decltype(&curl_free)> adopt_curl_text(char* text) {
  if (text == nullptr) {
    throw std::bad_alloc();
  }
  return {text, curl_free};
}

}  // namespace

// libcurl takes a size of 0 to mean a null-terminated text, hence the copies.

std::string decode_url_component(std::string_view text) {
  int size = 0;
  const auto decoded = adopt_curl_text(
      curl_easy_unescape(nullptr, std::string(text).c_str(), static_cast<int>(text.size()), &size));
  return {decoded.get(), static_cast<size_t>(size)};
}

std::string encode_url_component(std::string_view text) {
  return adopt_curl_text(
             curl_easy_escape(nullptr, std::string(text).c_str(), static_cast<int>(text.size())))
      .get();
}

std::optional<std::string> find_query_parameter(std::string_view target, std::string_view name) {
  const size_t query_start = std::min(target.find('?'), target.size());
  const std::vector<std::string> parameters =
      absl::StrSplit(std::string(target.substr(query_start)), absl::ByAnyChar("&?"));
  for (const std::string_view parameter : parameters) {
    if (parameter.starts_with(name) && parameter.substr(name.size()).starts_with('=')) {
      return decode_url_component(parameter.substr(name.size() + 1));
    }
  }
  return std::nullopt;
}

}  // namespace zephyr
