#pragma once

#include <boost/asio/local/stream_protocol.hpp>
#include <iosfwd>
#include <memory>
#include <nlohmann/json.hpp>

#include "testbed/child_process.h"
#include "testbed/emulator/link_rate_exchange.h"

/// Runs a `LinkEmulator` in a child process, which reads one JSON request per line of its standard
/// input and writes one reply per line.
namespace zephyr {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LinkCounters, packet_count, ip_bytes, queue_drop_count,
                                   loss_drop_count, failure_drop_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(EmulatorStatistics, directions, lagging_packet_count, max_lag_ms,
                                   overflow_drop_count)

struct EmulatorRoute {
  DirectionIndex direction = 0;
  /// `host:port`.
  std::string target;
};

/// The arguments of a `LinkRateExchange`; without `directions` none runs.
struct LinkSharing {
  std::string listen_address;
  std::vector<SharedDirection> directions;
};

/// The parent's side. Its functions throw if the emulator has ended.
class EmulatorProcess {
 public:
  EmulatorProcess(const Scenario& scenario, const std::vector<EmulatorRoute>& routes,
                  const LinkSharing& sharing, Duration tick_interval,
                  const std::filesystem::path& log_path);

  /// Parallel to `routes`: the address to which a sender addresses each route's datagrams.
  [[nodiscard]] const std::vector<std::string>& get_route_addresses() const { return addresses_; }

  /// Applies a link event, `partition` or `heal`.
  void apply_event(const ScenarioEvent& event);
  EmulatorStatistics fetch_statistics();

 private:
  nlohmann::json send_request(const nlohmann::json& request);

  boost::asio::io_context context_;
  boost::asio::local::stream_protocol::socket socket_{context_};
  std::unique_ptr<ChildProcess> process_;
  /// The conditions and failure state of each direction; they carry no packets.
  std::vector<LinkModel> models_;
  std::vector<std::string> addresses_;
};

/// The child's side. Returns at the end of `input`.
void serve_emulator_requests(std::istream& input, std::ostream& output);

}  // namespace zephyr
