#include "relay/deployment_join.h"

#include <absl/strings/numbers.h>
#include <poll.h>
#include <spdlog/spdlog.h>

#include "base/clock.h"
#include "configuration/document_exchange.h"
#include "net/udp_socket.h"

namespace zephyr {
namespace {

constexpr Duration join_poll_interval = 200ms;
constexpr Duration join_log_interval = 10s;

/// A network in which no node is known to be alive, and every datagram goes to the contact.
class ContactNetwork final : public NetworkView, public DatagramSink {
 public:
  explicit ContactNetwork(const JoinRequest& request) : request_(request) {}

  [[nodiscard]] NodeId get_local_node() const override { return request_.node; }
  [[nodiscard]] const Topology& get_topology() const override { return request_.topology; }
  [[nodiscard]] uint64_t get_version() const override { return 0; }
  [[nodiscard]] std::optional<NodeStatus> find_node_status(NodeId /*node*/) const override {
    return {};
  }
  [[nodiscard]] std::span<const NodeIndex> get_live_nodes(SiteId /*site*/) const override {
    return {};
  }
  [[nodiscard]] std::optional<NodeId> find_stream_owner(SiteId /*site*/,
                                                        StreamId /*stream*/) const override {
    return {};
  }
  [[nodiscard]] std::optional<Duration> find_path_delay(SiteId /*site*/) const override {
    return {};
  }
  [[nodiscard]] std::optional<Duration> find_base_link_delay(SiteId /*first*/,
                                                             SiteId /*second*/) const override {
    return {};
  }

  MutableByteSpan allocate_datagram(NodeId /*destination*/, size_t size) override {
    return datagrams_.emplace_back(size);
  }
  std::vector<Bytes> take_datagrams() { return std::exchange(datagrams_, {}); }

 private:
  const JoinRequest& request_;
  std::vector<Bytes> datagrams_;
};

}  // namespace

Result<JoinRequest> create_join_request(std::string_view label,
                                        const std::string& contact_address) {
  if (const Result<HostPort> address = parse_host_port(contact_address); !address) {
    return std::unexpected(address.error());
  }
  const size_t separator = label.find('/');
  uint32_t index = 0;
  if (separator != std::string_view::npos &&
      (!absl::SimpleAtoi(std::string(label.substr(separator + 1)), &index) ||
       index >= max_nodes_per_site)) {
    return make_error(R"(node.name is "{}"; expected SITE/INDEX with an index below {})", label,
                      max_nodes_per_site);
  }
  JoinRequest request{.node = {SiteId{0}, static_cast<NodeIndex>(index)},
                      .contact = {SiteId{1}, 0}};
  request.topology.sites = {{.id = request.node.site,
                             .name = std::string(label.substr(0, separator)),
                             .nodes = std::vector<NodeSpec>(index + 1)},
                            {.id = request.contact.site, .nodes = {{contact_address}}}};
  request.topology.links = {{request.node.site, request.contact.site}};
  return request;
}

std::optional<Bytes> fetch_first_document(const JoinRequest& request, const Bytes& cluster_secret,
                                          const std::optional<Bytes>& secondary_secret,
                                          const SocketAddress& listen_address,
                                          const std::function<bool()>& is_stop_requested) {
  const std::string& contact = request.topology.find_node(request.contact)->backbone_address;
  const std::string label = request.topology.format_node(request.node);
  const FileDescriptor socket = bind_udp_socket(listen_address);
  const Clock clock;
  ContactNetwork network(request);
  std::optional<Bytes> result;
  const auto handle_document = [&](Bytes document, TimePoint) {
    const Result<Configuration> configuration = decode_configuration(document);
    if (configuration && configuration->topology.parse_node(label)) {
      result = std::move(document);
    }
  };
  DocumentExchange exchange({cluster_secret, request.contact, handle_document, secondary_secret},
                            network, network);
  Result<SocketAddress> address;
  Bytes buffer(max_datagram_bytes);
  TimePoint next_poll = TimePoint::min();
  TimePoint next_log = TimePoint::min();
  while (!result && !is_stop_requested()) {
    const TimePoint now = clock.get_time();
    if (now >= next_poll) {
      next_poll = now + join_poll_interval;
      address = SocketAddress::resolve(contact);
      exchange.poll_peers(now);
    }
    if (now >= next_log) {
      next_log = now + join_log_interval;
      spdlog::info("{} is joining through {}: {}", label, contact,
                   address
                       ? fmt::format("it must be a node of this or a linked site, with the same "
                                     "secret and a topology that has {} at port {}",
                                     label, listen_address.get_port())
                       : address.error().message);
    }
    for (const Bytes& datagram : network.take_datagrams()) {
      if (address) {
        sendto(socket.get_value(), datagram.data(), datagram.size(), 0, address->data(),
               address->size());
      }
    }
    pollfd descriptor{.fd = socket.get_value(), .events = POLLIN};
    poll(&descriptor, 1, join_poll_interval / 1ms);
    const ssize_t size = recv(socket.get_value(), buffer.data(), buffer.size(), MSG_DONTWAIT);
    if (const ByteSpan datagram(buffer.data(), std::max<ssize_t>(size, 0));
        DocumentExchange::is_exchange_datagram(datagram)) {
      exchange.handle_datagram(datagram, clock.get_time());
    }
  }
  return result;
}

}  // namespace zephyr
