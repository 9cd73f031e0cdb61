#include "protocols/srt/srt_endpoint.h"

#include <spdlog/spdlog.h>

#include "base/digest.h"
#include "protocols/srt/srt_stream_id.h"

namespace zephyr {
namespace {

constexpr int max_srt_receive_batch_count = 16;
constexpr size_t cookie_secret_bytes = 32;
/// Higher ids denote groups of connections.
constexpr uint32_t max_socket_id = (1 << 30) - 1;

}  // namespace

SrtEndpoint::SrtEndpoint(EdgeServer& server, Worker& worker, const SrtConfig& config,
                         std::atomic<int64_t>& edge_connection_count, FileDescriptor socket)
    : server_(server),
      worker_(worker),
      config_(config),
      edge_connection_count_(edge_connection_count),
      cookie_issuer_(generate_random_bytes(cookie_secret_bytes)),
      socket_(std::move(socket)),
      waiter_(worker.get_io_context(), socket_.get_descriptor()),
      timer_(worker.get_io_context()) {
  wait_for_datagrams();
}

SrtEndpoint::~SrtEndpoint() {
  connections_.clear();
  socket_.flush_datagrams();
  waiter_.release();
}

void SrtEndpoint::wait_for_datagrams() {
  waiter_.async_wait(boost::asio::posix::descriptor_base::wait_read,
                     [this](boost::system::error_code error) {
                       if (!error) {
                         receive_datagrams();
                         socket_.flush_datagrams();
                         wait_for_datagrams();
                       }
                     });
}

TimePoint SrtEndpoint::receive_datagrams() {
  TimePoint arrival_time;
  const auto handle_train = [&](const DatagramTrain& train) {
    arrival_time = worker_.get_clock().convert_kernel_timestamp(train.kernel_timestamp);
    train.for_each_datagram([&](ByteSpan datagram) {
      statistics_.invalid_datagrams.add(handle_datagram(train, datagram, arrival_time) ? 0 : 1);
    });
    statistics_.dropped_datagrams.set(
        static_cast<int64_t>(socket_.get_counters().receive_buffer_drops));
  };
  for (int count = 0; count < max_srt_receive_batch_count; ++count) {
    if (const TimePoint read_time = worker_.get_time(); socket_.receive_trains(handle_train) == 0) {
      return read_time;
    }
  }
  return arrival_time;
}

bool SrtEndpoint::handle_datagram(const DatagramTrain& train, ByteSpan datagram,
                                  TimePoint arrival_time) {
  std::optional<SrtPacket> packet = parse_srt_packet(datagram);
  if (!packet) {
    return false;
  }
  if (const auto* control = std::get_if<SrtControlPacket>(&packet->content);
      control != nullptr && control->type == SrtControlType::handshake) {
    const std::optional<SrtHandshake> request = parse_srt_handshake(control->body);
    return request && handle_handshake({train.source, train.local_address, request->caller_id},
                                       *request, arrival_time);
  }
  const auto entry = connections_.find(packet->destination);
  if (entry == connections_.end() || entry->second.caller.address != train.source) {
    return false;
  }
  entry->second.publisher->handle_packet(std::move(*packet), arrival_time);
  return true;
}

bool SrtEndpoint::handle_handshake(const Caller& caller, const SrtHandshake& request,
                                   TimePoint arrival_time) {
  const TimePoint now = worker_.get_time();
  const ByteSpan host = caller.address.get_host_bytes();
  if (!request.is_conclusion) {
    const uint32_t cookie = cookie_issuer_.create_cookie(caller.address, now);
    send_handshake(caller, create_srt_induction_reply(request, host, cookie));
    return true;
  }
  const std::optional<TimePoint> cookie_time =
      cookie_issuer_.verify_cookie(request.cookie, caller.address, now);
  if (!cookie_time) {
    return false;
  }
  if (const auto entry = local_ids_.find(std::pair(caller.address, caller.id));
      entry != local_ids_.end()) {
    connections_.at(entry->second).publisher->handle_repeated_conclusion(arrival_time);
  } else if (!refusal_budget_.admits_caller(caller.address, now)) {
    statistics_.refused_handshakes.add();
  } else if (const auto result = open_connection(caller, request, *cookie_time); !result) {
    refusal_budget_.record_refusal(caller.address, worker_.get_time() - now, now);
    spdlog::debug("refusing an SRT caller: {}", result.error().reason);
    statistics_.refused_handshakes.add();
    send_handshake(caller, create_srt_rejection(request, host, result.error().code));
  }
  return true;
}

std::expected<void, SrtRejection> SrtEndpoint::open_connection(const Caller& caller,
                                                               const SrtHandshake& conclusion,
                                                               TimePoint cookie_time) {
  if (!conclusion.has_srt_extension) {
    return reject_srt_caller(SrtRejectCode::unsupported_version, "it needs SRT 1.3 or later");
  }
  const Result<StreamAddress> address = parse_srt_stream_id(conclusion.stream_id);
  if (!address) {
    return reject_srt_caller(SrtRejectCode::bad_request, address.error().message);
  }
  // Before `create_receiver`, whose key derivation takes a millisecond.
  const Authorizer& authorize = worker_.get_config().authorize_publisher;
  const Result<void> authorization =
      authorize ? authorize(address->name, address->token) : std::unexpected(Error());
  if (!authorization && authorization.error().is_temporary) {
    return reject_srt_caller(SrtRejectCode::unavailable, authorization.error().message);
  }
  if (!authorization) {
    return reject_srt_caller(SrtRejectCode::unauthorized, "the token is missing or invalid");
  }
  if (edge_connection_count_ >= max_connection_count || server_.is_full()) {
    return reject_srt_caller(SrtRejectCode::unavailable, "this edge is full or draining");
  }
  auto receiver = SrtReceiver::create_receiver(
      conclusion, config_, std::bind_front(&SrtEndpoint::send_packet, this, caller),
      worker_.get_time());
  if (!receiver) {
    return std::unexpected(receiver.error());
  }

  const SrtSocketId local_id = generate_socket_id();
  const auto accept_caller = [this, caller, conclusion, local_id,
                              latency = receiver->get_latency()] {
    send_handshake(caller, create_srt_acceptance(conclusion, caller.address.get_host_bytes(),
                                                 local_id, latency));
    socket_.flush_datagrams();
  };
  const auto reject_caller = [this, caller, conclusion](SrtRejectCode code) {
    statistics_.refused_handshakes.add();
    send_handshake(caller, create_srt_rejection(conclusion, caller.address.get_host_bytes(), code));
  };
  if (connections_.empty()) {
    schedule_timers();
  }
  local_ids_[std::pair(caller.address, caller.id)] = local_id;
  Connection& connection = connections_[local_id] = {
      caller, std::make_unique<SrtPublisher>(
                  worker_, std::move(*receiver),
                  SrtPublisher::Handshake{accept_caller, reject_caller, cookie_time})};
  ++edge_connection_count_;
  statistics_.connections.set(std::ssize(connections_));
  connection.publisher->start_publishing(*address);
  return {};
}

SrtSocketId SrtEndpoint::generate_socket_id() const {
  SrtSocketId id{};
  while (id == SrtSocketId{} || connections_.contains(id)) {
    id = static_cast<SrtSocketId>(generate_random_uint64() & max_socket_id);
  }
  return id;
}

void SrtEndpoint::schedule_timers() {
  timer_.expires_after(SrtReceiver::timer_interval);
  timer_.async_wait([this](boost::system::error_code error) {
    if (!error) {
      run_timers();
    }
  });
}

void SrtEndpoint::run_timers() {
  // After a pause of the relay, the datagrams that wait show that their callers are alive.
  const TimePoint input_time = receive_datagrams();
  absl::erase_if(connections_, [&](auto& entry) {
    auto& [caller, publisher, counted_lost_packets] = entry.second;
    publisher->run_timers(input_time);
    const uint64_t lost_packets = publisher->get_lost_packet_count();
    statistics_.lost_packets.add(
        static_cast<int64_t>(lost_packets - std::exchange(counted_lost_packets, lost_packets)));
    if (publisher->is_closed()) {
      local_ids_.erase(std::pair(caller.address, caller.id));
      --edge_connection_count_;
    }
    return publisher->is_closed();
  });
  statistics_.connections.set(std::ssize(connections_));
  socket_.flush_datagrams();
  if (!connections_.empty()) {
    schedule_timers();
  }
}

void SrtEndpoint::send_packet(const Caller& caller, const SrtControlPacket& packet) {
  const Bytes datagram = serialize_srt_control_packet(caller.id, packet);
  std::ranges::copy(
      datagram,
      socket_.allocate_datagram(caller.address, datagram.size(), caller.local_address).begin());
}

void SrtEndpoint::send_handshake(const Caller& caller, Bytes body) {
  send_packet(caller, {.type = SrtControlType::handshake, .body = std::move(body)});
}

}  // namespace zephyr
