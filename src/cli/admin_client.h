#pragma once

#include <CLI/CLI.hpp>
#include <filesystem>
#include <nlohmann/json.hpp>

#include "net/http_request.h"

namespace zephyr {

/// The options with which a command reaches one node's admin API, and its requests.
class AdminClient {
 public:
  /// This object must outlive the parsing of `command`.
  void add_options(CLI::App& command);

  /// These return the reply's JSON object, or throw an error with the node's reason.
  [[nodiscard]] nlohmann::json get_document(const std::string& path) const;
  [[nodiscard]] nlohmann::json post_document(const std::string& path, const nlohmann::json& body,
                                             const std::string& method = "POST") const;

 private:
  [[nodiscard]] nlohmann::json send_request(const std::string& path,
                                            HttpRequestOptions options) const;

  std::string admin_url_ = "http://127.0.0.1:7402";
  std::filesystem::path token_file_;
  std::string ca_file_;
};

}  // namespace zephyr
