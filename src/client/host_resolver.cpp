#include "client/host_resolver.h"

#include <boost/asio/post.hpp>
#include <mutex>
#include <thread>

namespace zephyr {
namespace {

/// A result is cached for this multiple of its lookup's duration. A lookup that outlasts its
/// connection attempt then serves the next one, and a fast name server is asked each time.
constexpr int cache_duration_factor = 4;

}  // namespace

/// Lookup threads are detached, because `getaddrinfo` cannot be interrupted.
struct HostResolver::SharedState {
  std::mutex mutex;
  /// Null after the resolver's destruction.
  HostResolver* resolver = nullptr;
};

HostResolver::HostResolver(boost::asio::io_context& context, const Clock& clock)
    : context_(context), clock_(clock), shared_state_(std::make_shared<SharedState>()) {
  shared_state_->resolver = this;
}

HostResolver::~HostResolver() {
  const std::scoped_lock lock(shared_state_->mutex);
  shared_state_->resolver = nullptr;
}

HostResolver::Request HostResolver::resolve_host(const std::string& host_port,
                                                 ResultHandler handle_result) {
  if (!parse_host_port(host_port) || has_numeric_host(host_port)) {
    handle_result(SocketAddress::resolve_all(host_port));
    return nullptr;
  }
  Host& host = hosts_[host_port];
  const TimePoint now = clock_.get_time();
  if (now < host.expiry_time) {
    handle_result(host.addresses);
    return nullptr;
  }
  Request request = std::make_shared<const ResultHandler>(std::move(handle_result));
  std::erase_if(host.handlers, [](const auto& handler) { return handler.expired(); });
  host.handlers.push_back(request);
  if (!host.lookup_start_time) {
    host.lookup_start_time = now;
    start_lookup(host_port);
  }
  return request;
}

std::vector<SocketAddress> HostResolver::get_last_addresses(const std::string& host_port) const {
  const auto entry = hosts_.find(host_port);
  return entry != hosts_.end() && entry->second.addresses ? *entry->second.addresses
                                                          : std::vector<SocketAddress>();
}

void HostResolver::start_lookup(const std::string& host_port) {
  try {
    std::thread([state = shared_state_, host_port] {
      Addresses addresses = SocketAddress::resolve_all(host_port);
      const std::scoped_lock lock(state->mutex);
      if (state->resolver != nullptr) {
        state->resolver->post_result(host_port, std::move(addresses));
      }
    }).detach();
  } catch (const std::system_error&) {
    // At the process's task limit, a blocking lookup is the only way to connect.
    post_result(host_port, SocketAddress::resolve_all(host_port));
  }
}

void HostResolver::post_result(const std::string& host_port, Addresses addresses) {
  boost::asio::post(context_, [this, host_port, addresses = std::move(addresses)] {
    finish_lookup(host_port, addresses);
  });
}

void HostResolver::finish_lookup(const std::string& host_port, const Addresses& addresses) {
  Host& host = hosts_.at(host_port);
  const TimePoint now = clock_.get_time();
  host.addresses = addresses;
  host.expiry_time = now + cache_duration_factor * (now - *host.lookup_start_time);
  host.lookup_start_time.reset();
  for (const auto& handler : std::exchange(host.handlers, {})) {
    if (const Request request = handler.lock()) {
      (*request)(addresses);
    }
  }
}

}  // namespace zephyr
