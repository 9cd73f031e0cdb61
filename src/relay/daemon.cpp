#include "relay/daemon.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <sys/signalfd.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <csignal>
#include <thread>

#include "base/descriptor_limit.h"
#include "base/file_io.h"
#include "relay/admin/dashboard.h"
#include "relay/admin/topology_api.h"
#include "relay/config_reloader.h"
#include "relay/relay.h"
#include "relay/service_manager.h"
#include "relay/stored_configuration.h"

namespace zephyr {
namespace {

using boost::asio::posix::stream_descriptor;

FileDescriptor open_signal_descriptor() {
  const sigset_t signals = block_daemon_signals();
  return FileDescriptor(signalfd(-1, &signals, SFD_NONBLOCK | SFD_CLOEXEC));
}

void handle_signals(stream_descriptor& signals, std::function<void(uint32_t)> handle_signal) {
  signals.async_wait(
      stream_descriptor::wait_read,
      [&signals, handle_signal = std::move(handle_signal)](const boost::system::error_code& error) {
        if (error) {
          return;
        }
        for (signalfd_siginfo info{}; read(signals.native_handle(), &info, sizeof(info)) > 0;) {
          handle_signal(info.ssi_signo);
        }
        handle_signals(signals, handle_signal);
      });
}

/// Returns nothing if a signal asks the relay to stop first.
std::optional<LocalConfiguration> join_deployment(const RelayConfig& config,
                                                  const FileDescriptor& signal_descriptor) {
  const auto is_stop_requested = [&] {
    signalfd_siginfo info{};
    return read(signal_descriptor.get_value(), &info, sizeof(info)) > 0 && info.ssi_signo != SIGHUP;
  };
  return fetch_first_document(config.join_request.value(), config.cluster_secret,
                              config.core.session.secondary_secret, config.backbone_address,
                              is_stop_requested)
      .transform([&](const Bytes& document) {
        LocalConfiguration local = config.configuration;
        local.set_configuration(get_value_or_throw(decode_configuration(document)), document);
        return local;
      });
}

/// Returns a configuration if the relay must start again with it.
std::optional<LocalConfiguration> run_relay(const RelayArguments& arguments,
                                            const FileDescriptor& signal_descriptor) {
  const RelayConfig config = load_relay_config(arguments);
  record_token_key_source(arguments.data_directory, config.token_key_source);
  if (config.join_request) {
    // The wait for the deployment has no bound.
    notify_service_manager();
    return join_deployment(config, signal_descriptor);
  }

  // Signals and admin connections have their own thread, so that neither can block the core.
  boost::asio::io_context control_context;
  stream_descriptor signals(control_context, dup(signal_descriptor.get_value()));
  Relay relay(config, arguments.data_directory);
  ConfigReloader reloader(arguments, config, relay, control_context);
  bool is_stop_requested = false;
  handle_signals(signals, [&](uint32_t signal) {
    if (signal == SIGHUP) {
      reloader.reload_config();
    } else {
      is_stop_requested = true;
      relay.post_stop();
    }
  });
  Dashboard dashboard(config.admin_fault_directory);
  const TopologyApi topology_api(relay, config.is_standalone);
  AdminRouter router(get_openapi_document());
  dashboard.set_handlers(router);
  topology_api.set_handlers(router);
  relay.set_admin_handlers(router);
  router.check_handlers();
  const auto serve_admin_api = [&](const SocketAddress& address, bool uses_tls) {
    return start_admin_server(control_context, address, uses_tls, reloader.get_admin_credentials(),
                              router);
  };
  const SocketAddress admin_address = serve_admin_api(config.admin_address, /*uses_tls=*/false);
  const uint16_t admin_tls_port =
      config.admin_tls_address
          ? serve_admin_api(*config.admin_tls_address, /*uses_tls=*/true).get_port()
          : 0;
  std::jthread control_thread([&control_context] { control_context.run(); });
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
  notify_service_manager();
  const std::optional<LocalConfiguration> configuration = relay.run_until_stopped();
  control_context.stop();
  control_thread.join();
  return is_stop_requested ? std::nullopt : configuration;
}

}  // namespace

sigset_t block_daemon_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal : {SIGINT, SIGTERM, SIGHUP}) {
    sigaddset(&signals, signal);
  }
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return signals;
}

void run_daemon(RelayArguments arguments) {
  const std::optional<FileDescriptor> directory_lock = try_lock_directory(arguments.data_directory);
  if (!directory_lock) {
    throw_error("cannot lock data directory {}: another relay uses it",
                arguments.data_directory.string());
  }
  remove_superseded_configuration(arguments.data_directory);
  raise_descriptor_limit();
  const FileDescriptor signal_descriptor = open_signal_descriptor();
  const int nice_value = getpriority(PRIO_PROCESS, 0);
  while ((arguments.configuration = run_relay(arguments, signal_descriptor))) {
    spdlog::info("starting again with the configuration that the deployment uses");
    // The next workers must not inherit the priority of the control thread.
    setpriority(PRIO_PROCESS, 0, nice_value);
  }
  spdlog::info("relay stopped");
}

}  // namespace zephyr
