#include "cli/admin_client.h"

#include "auth/secret_file.h"

namespace zephyr {

using nlohmann::json;

void AdminClient::add_options(CLI::App& command) {
  command.add_option("--admin-url", admin_url_, "A node's admin URL")
      ->envname("ZEPHYR_ADMIN_URL")
      ->capture_default_str();
  command.add_option("--token-file", token_file_, "A file with one of the node's admin tokens");
  command.add_option("--ca-file", ca_file_, "PEM certificates to trust for an https URL");
}

json AdminClient::get_document(const std::string& path) const {
  return send_request(path, {});
}

json AdminClient::post_document(const std::string& path, const json& body,
                                const std::string& method) const {
  // The node reports an undecided change within this time.
  constexpr Duration timeout = 20s;
  json reply = send_request(path, {.headers = {"Content-Type: application/json", "Expect:"},
                                   .body = body.dump(),
                                   .method = method,
                                   .timeout = timeout,
                                   .accepts_any_status = true});
  if (reply.contains("error")) {
    throw_error("{}", reply.at("error").get<std::string>());
  }
  return reply;
}

json AdminClient::send_request(const std::string& path, HttpRequestOptions options) const {
  options.ca_file = ca_file_;
  if (!token_file_.empty()) {
    options.headers.push_back(fmt::format("Authorization: Bearer {}",
                                          to_string_view(read_admin_token_file(token_file_))));
  }
  const std::string url = admin_url_.substr(0, admin_url_.find_last_not_of('/') + 1) + path;
  const std::string method = options.body ? options.method : "GET";
  const Result<std::string> body = send_http_request(url, options);
  if (!body) {
    throw_error("{} {} failed: {}", method, url, body.error().message);
  }
  json document = json::parse(*body, nullptr, false);
  if (!document.is_object()) {
    throw_error("{} {} returned no JSON object; --admin-url must name a node's admin.listen",
                method, url);
  }
  return document;
}

}  // namespace zephyr
