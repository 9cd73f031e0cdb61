#include <cstdio>

#include "client/c_api/handles.h"
#include "client/c_api/media_conversion.h"
#include "client/edge_discovery.h"
#include "net/socket_address.h"

using namespace zephyr;

void zephyr::set_error_message(ZephyrError* error, const char* message) noexcept {
  if (error != nullptr) {
    std::snprintf(error->message, sizeof error->message, "%s", message);
  }
}

ZephyrClient* zephyr_create_client(const ZephyrClientConfig* config, ZephyrError* error) {
  return catch_exceptions(error, [&] {
    const auto copy = std::make_shared<ZephyrClientConfig>(config ? *config : ZephyrClientConfig());
    static_assert(ZEPHYR_TRANSPORT_QUIC == std::to_underlying(TransportChoice::quic));
    const ClientConfig client_config{
        .transport = convert_c_enum(copy->transport, "transport", TransportChoice::quic)};
    TlsContext tls_context;
    if (copy->ca_file != nullptr) {
      tls_context = get_value_or_throw(load_tls_client_context(copy->ca_file));
    }
    const auto handle_exception = [copy](const char* message) {
      if (copy->handle_fatal_error != nullptr) {
        copy->handle_fatal_error(copy->user_data, message);
      }
    };
    return new ZephyrClient{
        std::make_shared<ClientThread>(client_config, std::move(tls_context), handle_exception),
        copy};
  });
}

void zephyr_destroy_client(ZephyrClient* client) {
  const std::unique_ptr<ZephyrClient> owner(client);
  catch_exceptions(nullptr, [&] {
    if (client != nullptr) {
      client->thread->run_task([&] { *client->config = {}; });
    }
    return true;
  });
}

int64_t zephyr_get_time_us(const ZephyrClient* client) {
  return client == nullptr ? 0 : client->thread->get_time().time_since_epoch().count();
}

ZephyrEdgeList* zephyr_create_edge_list(const char* const* addresses, size_t address_count,
                                        ZephyrError* error) {
  return catch_exceptions(error, [&] {
    if (address_count == 0) {
      throw_error("address_count is 0; expected at least 1");
    }
    std::vector<std::string> copies;
    for (const char* address : std::span(require_pointer(addresses, "addresses"), address_count)) {
      copies.emplace_back(require_pointer(address, "an entry of addresses"));
      get_value_or_throw(parse_host_port(remove_tls_prefix(address)));
    }
    return new ZephyrEdgeList{make_edge_list(std::move(copies))};
  });
}

ZephyrEdgeList* zephyr_discover_edges(const char* http_url, const char* stream,
                                      const ZephyrLocation* location, const char* ca_file,
                                      ZephyrError* error) {
  return catch_exceptions(error, [&] {
    std::optional<StreamName> name;
    if (stream != nullptr) {
      name = get_value_or_throw(StreamName::parse(stream));
    }
    std::optional<ClientLocation> degrees;
    if (location != nullptr) {
      degrees = {location->latitude_degrees, location->longitude_degrees};
    }
    return new ZephyrEdgeList{get_value_or_throw(discover_edges(
        require_pointer(http_url, "http_url"), degrees, copy_optional_text(ca_file), name))};
  });
}

void zephyr_destroy_edge_list(ZephyrEdgeList* edges) {
  delete edges;
}
