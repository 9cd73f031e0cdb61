#include "protocols/http/http_exchange.h"

namespace zephyr {

HttpResponse make_text_response(HttpStatus status, std::string_view text,
                                std::string content_type) {
  return {status, std::move(content_type), SharedBytes(to_bytes(to_byte_span(text)))};
}

HttpResponder create_http_responder(HttpExchange& exchange) {
  const auto reference = std::make_shared<HttpExchange*>(&exchange);
  exchange.retain_state(reference);
  return [weak_reference = std::weak_ptr(reference)](const HttpResponse& response) {
    if (const auto target = weak_reference.lock()) {
      (*target)->send_response(response);
    }
  };
}

}  // namespace zephyr
