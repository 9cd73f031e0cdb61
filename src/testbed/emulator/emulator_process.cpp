#include "testbed/emulator/emulator_process.h"

#include <sys/resource.h>

#include <boost/asio/local/connect_pair.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/write.hpp>
#include <istream>
#include <ostream>

#include "base/core_count.h"
#include "base/executable_paths.h"

namespace zephyr {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LinkConditions, delay_ms, jitter_ms, reorder_percent,
                                   loss_percent, loss_burst_packets, loss_burst_ms, capacity_mbps)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(EmulatorRoute, direction, target)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SharedDirection, direction, aggregator)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LinkSharing, listen_address, directions)

EmulatorProcess::EmulatorProcess(const Scenario& scenario, const std::vector<EmulatorRoute>& routes,
                                 const LinkSharing& sharing, Duration tick_interval,
                                 const std::filesystem::path& log_path) {
  boost::asio::local::stream_protocol::socket child_socket(context_);
  boost::asio::local::connect_pair(socket_, child_socket);
  process_ = std::make_unique<ChildProcess>(
      std::vector<std::string>{get_testbed_executable(), "emulate", "--piped"}, log_path,
      child_socket.native_handle());
  child_socket.close();

  std::vector<LinkConditions> directions;
  for (DirectionIndex direction = 0; direction < scenario.get_direction_count(); ++direction) {
    directions.push_back(scenario.links[direction / 2].conditions);
    models_.emplace_back(directions.back(), 0);
  }
  send_request({{"directions", directions},
                {"routes", routes},
                {"sharing", sharing},
                {"seed", scenario.seed},
                {"tick_interval_us", tick_interval.count()}})
      .get_to(addresses_);
}

void EmulatorProcess::apply_event(const ScenarioEvent& event) {
  nlohmann::json changes = nlohmann::json::array();
  for (const DirectionIndex direction : event.directions) {
    LinkModel& model = models_[direction];
    apply_link_event(event, model);
    changes.push_back({{"direction", direction},
                       {"conditions", model.get_conditions()},
                       {"is_failed", model.is_failed()}});
  }
  send_request(changes);
}

EmulatorStatistics EmulatorProcess::fetch_statistics() {
  return send_request(nlohmann::json::array());
}

nlohmann::json EmulatorProcess::send_request(const nlohmann::json& request) {
  std::string reply;
  try {
    boost::asio::write(socket_, boost::asio::buffer(request.dump() + "\n"));
    boost::asio::read_until(socket_, boost::asio::dynamic_buffer(reply), '\n');
  } catch (const boost::system::system_error&) {
    process_->kill_and_wait();
    throw_error("the link emulator {}", process_->describe_exit());
  }
  return nlohmann::json::parse(reply);
}

void serve_emulator_requests(std::istream& input, std::ostream& output) {
  // The emulator stands for the network, which does not compete with relays for processors. An
  // unprivileged user keeps the default priority.
  constexpr int niceness = -10;
  setpriority(PRIO_PROCESS, 0, niceness);
  constexpr unsigned cores_per_thread = 4;

  std::string line;
  std::getline(input, line);
  const auto setup = nlohmann::json::parse(line);
  LinkEmulator emulator(setup.at("directions"), setup.at("seed"),
                        std::max(1U, count_usable_cores() / cores_per_thread),
                        Duration(setup.at("tick_interval_us").get<int64_t>()));
  std::vector<std::string> addresses;
  for (const EmulatorRoute& route : setup.at("routes").get<std::vector<EmulatorRoute>>()) {
    const SocketAddress target = get_value_or_throw(SocketAddress::resolve(route.target));
    addresses.push_back(emulator.add_route(route.direction, target).to_string());
  }
  emulator.start_forwarding();
  std::optional<LinkRateExchange> rate_exchange;
  if (const LinkSharing sharing = setup.at("sharing"); !sharing.directions.empty()) {
    rate_exchange.emplace(emulator,
                          get_value_or_throw(SocketAddress::resolve(sharing.listen_address)),
                          sharing.directions);
  }
  output << nlohmann::json(addresses) << '\n' << std::flush;

  // Each further request is an array of changes, and its reply is the statistics.
  while (std::getline(input, line)) {
    for (const nlohmann::json& change : nlohmann::json::parse(line)) {
      emulator.set_direction(change.at("direction"), change.at("conditions"),
                             change.at("is_failed"));
    }
    output << nlohmann::json(emulator.get_statistics()) << '\n' << std::flush;
  }
}

}  // namespace zephyr
