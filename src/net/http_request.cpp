#include "net/http_request.h"

#include <absl/strings/ascii.h>
#include <curl/curl.h>

#include <memory>

namespace zephyr {
namespace {

constexpr size_t max_body_bytes = size_t{64} << 20;
constexpr size_t max_quoted_bytes = 300;

size_t append_body(const char* data, size_t /*item_size*/, size_t size, std::string* body) {
  body->append(data, size);
  return body->size() <= max_body_bytes ? size : 0;
}

using CurlHandle = std::unique_ptr<CURL, void (*)(CURL*)>;

CurlHandle create_handle(const std::string& url, Duration timeout, const HttpAddressCache* cache) {
  CurlHandle handle(curl_easy_init(), curl_easy_cleanup);
  curl_easy_setopt(handle.get(), CURLOPT_URL, url.c_str());
  curl_easy_setopt(handle.get(), CURLOPT_PROTOCOLS_STR, "http,https");
  curl_easy_setopt(handle.get(), CURLOPT_PROXY, "");
  curl_easy_setopt(handle.get(), CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(handle.get(), CURLOPT_TIMEOUT_MS, timeout / 1ms);
  // After the timeout, libcurl would otherwise wait for its lookup thread.
  curl_easy_setopt(handle.get(), CURLOPT_QUICK_EXIT, 1L);
  curl_easy_setopt(handle.get(), CURLOPT_SHARE, cache != nullptr ? cache->get_handle() : nullptr);
  return handle;
}

curl_socket_t refuse_socket(void* /*data*/, curlsocktype /*purpose*/, curl_sockaddr* /*address*/) {
  return CURL_SOCKET_BAD;
}

int check_cancellation(void* is_cancelled, curl_off_t /*download_size*/, curl_off_t /*downloaded*/,
                       curl_off_t /*upload_size*/, curl_off_t /*uploaded*/) {
  return (*static_cast<std::function<bool()>*>(is_cancelled))() ? 1 : 0;
}

}  // namespace

HttpAddressCache::HttpAddressCache() : share_(curl_share_init(), curl_share_cleanup) {
  curl_share_setopt(share_.get(), CURLSHOPT_SHARE, CURL_LOCK_DATA_DNS);
}

// NOLINTNEXTLINE(readability-make-member-function-const): it changes the cache.
void HttpAddressCache::resolve_host(const std::string& url, Duration timeout,
                                    std::function<bool()> is_cancelled) {
  const CurlHandle handle = create_handle(url, timeout, this);
  // The transfer ends after its lookup, because it gets no socket.
  curl_easy_setopt(handle.get(), CURLOPT_OPENSOCKETFUNCTION, refuse_socket);
  curl_easy_setopt(handle.get(), CURLOPT_NOPROGRESS, 0L);
  curl_easy_setopt(handle.get(), CURLOPT_XFERINFOFUNCTION, check_cancellation);
  curl_easy_setopt(handle.get(), CURLOPT_XFERINFODATA, &is_cancelled);
  curl_easy_perform(handle.get());
}

Result<std::string> send_http_request(const std::string& url, const HttpRequestOptions& options) {
  const CurlHandle handle = create_handle(url, options.timeout, options.address_cache);
  std::unique_ptr<curl_slist, void (*)(curl_slist*)> headers(nullptr, curl_slist_free_all);
  for (const std::string& header : options.headers) {
    headers.reset(curl_slist_append(headers.release(), header.c_str()));
  }
  std::string body;
  curl_easy_setopt(handle.get(), CURLOPT_HTTPHEADER, headers.get());
  curl_easy_setopt(handle.get(), CURLOPT_WRITEFUNCTION, append_body);
  curl_easy_setopt(handle.get(), CURLOPT_WRITEDATA, &body);
  if (!options.ca_file.empty()) {
    curl_easy_setopt(handle.get(), CURLOPT_CAINFO, options.ca_file.c_str());
    curl_easy_setopt(handle.get(), CURLOPT_CAPATH, nullptr);
  }
  if (options.body) {
    curl_easy_setopt(handle.get(), CURLOPT_POSTFIELDS, options.body->c_str());
  }
  if (!options.method.empty()) {
    curl_easy_setopt(handle.get(), CURLOPT_CUSTOMREQUEST, options.method.c_str());
  }
  if (const CURLcode code = curl_easy_perform(handle.get()); code != CURLE_OK) {
    return make_error("{}", curl_easy_strerror(code));
  }
  long status = 0;
  curl_easy_getinfo(handle.get(), CURLINFO_RESPONSE_CODE, &status);
  if (status / 100 != 2 && !options.accepts_any_status) {
    body.resize(std::min(body.size(), max_quoted_bytes));
    std::erase_if(body, absl::ascii_iscntrl);
    return make_error("HTTP status {}: {}", status, body);
  }
  return body;
}

}  // namespace zephyr
