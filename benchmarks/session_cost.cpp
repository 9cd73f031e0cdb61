// Measures the processor time that a running relay spends on each new and each resumed session:
// the connection as the library opens it, one subscription, its first replies and the close.

#include <CLI/CLI.hpp>
#include <ctime>
#include <list>
#include <thread>

#include "client/tcp_client.h"
#include "wire/common_codec.h"

namespace zephyr {
namespace {

struct Session final : ByteStreamListener {
  void handle_connect(TimePoint /*now*/) override {}
  void handle_disconnect(const Error& error, TimePoint /*now*/) override {
    throw_error("a session failed: {}", error.message);
  }

  void handle_bytes(ByteSpan bytes, TimePoint /*now*/) override {
    const auto message =
        parse_message<proto::native::EdgeMessage>(split_native_message(bytes).body);
    if (message && message->edge_status().has_resumption_ticket()) {
      const proto::native::ResumptionTicket& ticket = message->edge_status().resumption_ticket();
      std::ranges::copy(ticket.id(), state.emplace().ticket.id.begin());
      std::ranges::copy(ticket.secret(), state->ticket.secret.begin());
    }
  }

  void send_requests() const {
    proto::native::ClientMessage message;
    message.mutable_hello()->set_version(native_protocol_version);
    append_control_message(stream->prepare_output(), connection_channel, message);
    message.mutable_ping();
    append_control_message(stream->prepare_output(), connection_channel, message);
    message.mutable_subscribe()->set_stream("show");
    append_control_message(stream->prepare_output(), ChannelId{1}, message);
  }

  std::unique_ptr<ByteStream> stream;
  std::optional<ResumptionState> state;
};

double read_cpu_seconds(pid_t process) {
  clockid_t clock = 0;
  timespec time{};
  if (clock_getcpuclockid(process, &clock) != 0 || clock_gettime(clock, &time) != 0) {
    throw_error("cannot read the processor time of process {}", process);
  }
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

void measure_sessions(const std::string& edge, pid_t relay, size_t batch_count) {
  // Within the burst and the rate of a worker's handshakes.
  constexpr size_t batch_size = 100;
  constexpr Duration batch_interval = 300ms;
  boost::asio::io_context context;
  const Clock clock;
  TcpTransport tcp_transport(context, clock, nullptr);
  RacingTransport transport(context, clock, tcp_transport, TransportChoice::quic);
  std::optional<ResumptionState> state;
  const double idle_start_s = read_cpu_seconds(relay);
  std::this_thread::sleep_for(batch_interval * batch_count);
  const double idle_s = read_cpu_seconds(relay) - idle_start_s;
  for (const bool resumes : {false, true}) {
    const double start_s = read_cpu_seconds(relay);
    for (size_t batch = 0; batch < batch_count; ++batch) {
      const TimePoint end_time = clock.get_time() + batch_interval;
      std::list<Session> sessions(batch_size);
      for (Session& session : sessions) {
        session.stream = resumes ? transport.resume_stream(edge, session, state.value())
                                 : transport.open_stream(edge, session);
        session.send_requests();
      }
      context.restart();
      while (!std::ranges::all_of(sessions, [](auto& entry) { return entry.state.has_value(); })) {
        context.run_one();
      }
      state = sessions.back().state;
      sessions.clear();
      std::this_thread::sleep_for(end_time - clock.get_time());
    }
    const double cost_s = (read_cpu_seconds(relay) - start_s - idle_s) /
                          static_cast<double>(batch_count * batch_size);
    fmt::print("{} sessions: {:.0f} us each, {:.0f} per second and core\n",
               resumes ? "resumed" : "new", cost_s * 1e6, 1 / cost_s);
  }
}

}  // namespace
}  // namespace zephyr

int main(int argument_count, char** arguments) {
  CLI::App app("Measures a relay's processor time for each session.");
  std::string edge = "127.0.0.1:7401";
  pid_t relay = 0;
  size_t batch_count = 20;
  app.add_option("--edge", edge, "The relay's native address");
  app.add_option("--pid", relay, "The relay's process id")->required();
  app.add_option("--batches", batch_count, "Of 100 sessions, for each kind");
  CLI11_PARSE(app, argument_count, arguments);
  zephyr::measure_sessions(edge, relay, batch_count);
}
