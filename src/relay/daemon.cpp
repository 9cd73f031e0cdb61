#include "relay/daemon.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/signal_set.hpp>
#include <thread>

#include "base/descriptor_limit.h"
#include "base/file_io.h"
#include "relay/admin/dashboard.h"
#include "relay/config_reloader.h"
#include "relay/relay.h"

namespace zephyr {
namespace {

void handle_signals(boost::asio::signal_set& signals, Relay& relay, ConfigReloader& reloader) {
  signals.async_wait([&](const boost::system::error_code& error, int signal) {
    if (error) {
      return;
    }
    if (signal == SIGHUP) {
      reloader.reload_config();
    } else {
      relay.post_stop();
    }
    handle_signals(signals, relay, reloader);
  });
}

}  // namespace

void run_daemon(const RelayArguments& arguments) {
  const std::optional<FileDescriptor> directory_lock = try_lock_directory(arguments.data_directory);
  if (!directory_lock) {
    throw_error("cannot lock data directory {}: another relay uses it",
                arguments.data_directory.string());
  }
  raise_descriptor_limit();
  const RelayConfig config = load_relay_config(arguments);

  // Signals and admin connections have their own thread, so that neither can block the core.
  boost::asio::io_context control_context;
  boost::asio::signal_set signals(control_context, SIGINT, SIGTERM, SIGHUP);
  Relay relay(config, arguments.data_directory);
  ConfigReloader reloader(arguments, config, relay, control_context);
  handle_signals(signals, relay, reloader);
  Dashboard dashboard(config.admin_fault_directory);
  const auto serve_admin_api = [&](const SocketAddress& address, bool uses_tls) {
    return start_admin_server(control_context, address, uses_tls, reloader.get_admin_credentials(),
                              [&](AdminRequest request, AdminResponder respond) {
                                if (!dashboard.try_handle_request(request, respond)) {
                                  relay.post_admin_request(std::move(request.path),
                                                           std::move(respond));
                                }
                              });
  };
  const SocketAddress admin_address = serve_admin_api(config.admin_address, /*uses_tls=*/false);
  const uint16_t admin_tls_port =
      config.admin_tls_address
          ? serve_admin_api(*config.admin_tls_address, /*uses_tls=*/true).get_port()
          : 0;
  const std::jthread control_thread([&control_context] { control_context.run(); });
  const absl::Cleanup control_stopper = [&control_context] { control_context.stop(); };

  const ClientListenerPorts& ports = relay.get_ports();
  if (config.edge.tls_context) {
    spdlog::info("relay accepts TLS on ports native-TLS {}, RTMPS {}, HTTPS {}, admin-TLS {}",
                 ports.native.tls, ports.rtmp.tls, ports.http.tls, admin_tls_port);
  }
  spdlog::info(
      "relay {} listens on ports native {}, RTMP {}, HTTP {}, SRT {}, WebRTC {}; admin http://{}",
      config.topology.format_node(config.node), ports.native.plain, ports.rtmp.plain,
      ports.http.plain, ports.srt, ports.webrtc, admin_address.to_string());
  relay.run_until_stopped();
  spdlog::info("relay stopped");
}

}  // namespace zephyr
