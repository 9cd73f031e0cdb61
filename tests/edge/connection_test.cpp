#include "edge/connection.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/write.hpp>
#include <future>

#include "edge/loopback_core.h"
#include "edge/worker.h"
#include "net/test_certificate.h"

namespace zephyr {
namespace {

using boost::asio::ip::tcp;
using DataHandler = std::function<void(Connection&, ByteSpan, TimePoint)>;

class ConnectionTest : public testing::Test {
 protected:
  struct Handler final : ConnectionHandler {
    Handler(Connection& owner, const DataHandler& callback)
        : connection(owner), function(callback) {}
    void handle_data(ByteSpan data, TimePoint arrival_time) override {
      function(connection, data, arrival_time);
    }
    Connection& connection;
    const DataHandler& function;
  };

  void start_server(EdgeConfig config, DataHandler handle_data) {
    handle_data_ = std::move(handle_data);
    const bool uses_tls = config.tls_context != nullptr;
    core_.emplace(std::move(config));
    port_ = core_->get_server().add_listener(
        "test", "127.0.0.1:0",
        [this](Connection& connection) {
          return std::make_unique<Handler>(connection, handle_data_);
        },
        uses_tls);
    core_->start_threads();
  }

  tcp::socket connect_client() {
    tcp::socket socket(io_context_);
    socket.connect({boost::asio::ip::address_v4::loopback(), port_});
    socket.set_option(tcp::no_delay(true));
    return socket;
  }

  static Bytes read_until_closed(tcp::socket& socket) {
    Bytes bytes;
    boost::system::error_code error;
    boost::asio::read(socket, boost::asio::dynamic_buffer(bytes), error);
    return bytes;
  }

  boost::asio::io_context io_context_;
  DataHandler handle_data_;
  std::optional<LoopbackCore> core_;
  uint16_t port_ = 0;
};

Bytes generate_bytes(size_t size) {
  Bytes bytes(size);
  std::ranges::generate(bytes, [index = uint64_t{size}]() mutable { return mix_bits(++index); });
  return bytes;
}

DataHandler reply_in_slices(const Bytes& reply) {
  return [bytes = SharedBytes(reply)](Connection& connection, ByteSpan, TimePoint) {
    // Short ranges are copied and long ones are shared; together they exceed `IOV_MAX`.
    for (size_t offset = 0, size = 0; offset < bytes.size(); offset += size) {
      size = std::min(size == 50 ? size_t{5000} : size_t{50}, bytes.size() - offset);
      connection.send_bytes(bytes.get_slice(offset, size));
    }
    connection.close_after_sending();
  };
}

TEST_F(ConnectionTest, DeliversBacklogInOrderBeforeClosing) {
  const Bytes expected = generate_bytes(16 << 20);
  start_server({}, reply_in_slices(expected));
  tcp::socket client = connect_client();
  boost::asio::write(client, boost::asio::buffer("x", 1));
  ASSERT_TRUE(wait_until([&] { return core_->get_metric("edge_congestion_events_total") > 0; }));
  EXPECT_TRUE(read_until_closed(client) == expected);
}

TEST_F(ConnectionTest, ReadsTheBacklogOfAPublisherAfterAFailedWrite) {
  constexpr size_t backlog_bytes = 20'000;
  std::promise<void> first_read;
  std::promise<void> client_reset;
  std::atomic<size_t> received_bytes = 0;
  start_server({}, [&](Connection& connection, ByteSpan data, TimePoint) {
    if (received_bytes.fetch_add(data.size()) == 0) {
      connection.allow_media_input();
      first_read.set_value();
      client_reset.get_future().wait();
      connection.send_bytes(Bytes(1));
      connection.flush_messages();
    }
  });
  tcp::socket client = connect_client();
  boost::asio::write(client, boost::asio::buffer("x", 1));
  first_read.get_future().wait();
  boost::asio::write(client, boost::asio::buffer(Bytes(backlog_bytes)));
  client.set_option(tcp::socket::linger(true, 0));
  client.close();
  client_reset.set_value();
  EXPECT_TRUE(wait_until([&] { return core_->get_metric("edge_connections") == 0; }));
  EXPECT_EQ(received_bytes, 1 + backlog_bytes);
  core_.reset();
}

TEST_F(ConnectionTest, KeepsOrderWhileWorkersChangeThreads) {
  std::atomic<bool> ran_on_worker_thread = true;
  start_server({.worker_count = 2}, [&](Connection& connection, ByteSpan data, TimePoint) {
    std::array<char, 16> name{};
    pthread_getname_np(pthread_self(), name.data(), name.size());
    ran_on_worker_thread = std::string_view(name.data()).starts_with("edge-");
    connection.send_bytes(SharedBytes(to_bytes(data)));
  });
  for (size_t round = 0; round < 20; ++round) {
    const bool is_inline = round % 2 == 0;
    const Bytes expected = generate_bytes(1000 + round);
    tcp::socket client = connect_client();
    boost::asio::write(client, boost::asio::buffer(expected));
    // A cancelled request must leave the worker running.
    core_->set_inline(is_inline);
    core_->set_inline(!is_inline);
    core_->set_inline(is_inline);
    ASSERT_TRUE(wait_until([&] {
      Bytes echo(expected.size());
      boost::asio::read(client, boost::asio::buffer(echo));
      EXPECT_TRUE(echo == expected);
      const bool has_changed_thread = ran_on_worker_thread != is_inline;
      boost::asio::write(client, boost::asio::buffer(expected));
      return has_changed_thread;
    }));
  }
  // The server must also stop while its threads are suspended.
  core_->set_inline(true);
  core_.reset();
}

TEST_F(ConnectionTest, DeliversBacklogOverTlsBeforeClosureAlert) {
  const TestCertificate certificate;
  const Bytes expected = generate_bytes(16 << 20);
  start_server(
      {.tls_context =
           load_tls_server_context(certificate.certificate_file, certificate.key_file).value()},
      reply_in_slices(expected));
  boost::asio::ssl::context context(boost::asio::ssl::context::tls_client);
  boost::asio::ssl::stream<tcp::socket> client(connect_client(), context);
  client.handshake(boost::asio::ssl::stream_base::client);
  boost::asio::write(client, boost::asio::buffer("x", 1));
  ASSERT_TRUE(wait_until([&] { return core_->get_metric("edge_congestion_events_total") > 0; }));
  Bytes bytes;
  boost::system::error_code error;
  boost::asio::read(client, boost::asio::dynamic_buffer(bytes), error);
  EXPECT_EQ(error, boost::asio::error::eof);
  EXPECT_TRUE(bytes == expected);

  tcp::socket plain_client = connect_client();
  boost::asio::write(plain_client, boost::asio::buffer("GET / HTTP/1.1\r\n\r\n"));
  read_until_closed(plain_client);
  EXPECT_EQ(core_->get_metric("edge_protocol_errors_total"), 1);
}

TEST_F(ConnectionTest, SharedPagesKeepTheirBytesUntilEachClientReadsThem) {
  const std::array replies{SharedBytes(generate_bytes(20'001)), SharedBytes(generate_bytes(20'002)),
                           SharedBytes(generate_bytes(100'000))};
  start_server({}, [&](Connection& connection, ByteSpan data, TimePoint) {
    connection.send_bytes(replies[data.front()]);
    connection.close_after_sending();
  });
  constexpr size_t audience_size = 2 * RepeatedBatchCache::min_repeat_count;
  std::vector<tcp::socket> clients;
  for (size_t index = 0; index < replies.size() * audience_size; ++index) {
    clients.push_back(connect_client());
    boost::asio::write(clients.back(), boost::asio::buffer(Bytes(1, index / audience_size)));
    clients.back().wait(tcp::socket::wait_read);
  }
  for (size_t index = 0; index < clients.size(); ++index) {
    EXPECT_TRUE(SharedBytes(read_until_closed(clients[index])) == replies[index / audience_size]);
  }
  EXPECT_EQ(core_->get_metric("edge_zero_copy_writes_total"),
            replies.size() * (audience_size - RepeatedBatchCache::min_repeat_count + 1));
  core_.reset();
}

TEST_F(ConnectionTest, SendsOneReplyThatExceedsTheBacklogLimit) {
  constexpr size_t reply_bytes = Connection::max_backlog_bytes + 1;
  start_server({}, [](Connection& connection, ByteSpan, TimePoint) {
    connection.send_bytes(SharedBytes(Bytes(reply_bytes, 7)));
  });
  tcp::socket client = connect_client();
  boost::asio::write(client, boost::asio::buffer("x", 1));
  uint8_t first_byte = 0;
  boost::asio::read(client, boost::asio::buffer(&first_byte, 1));
  EXPECT_EQ(first_byte, 7);
}

TEST_F(ConnectionTest, ClosesClientThatReadsNoReplies) {
  start_server({}, [](Connection& connection, ByteSpan, TimePoint) {
    const SharedBytes reply(Bytes(1 << 20));
    for (size_t size = 0; size <= Connection::max_backlog_bytes; size += reply.size()) {
      connection.send_bytes(reply);
    }
  });
  tcp::socket client = connect_client();
  boost::asio::write(client, boost::asio::buffer("x", 1));
  EXPECT_TRUE(wait_until([&] { return core_->get_metric("edge_backlog_overflows_total") == 1; }));
  EXPECT_TRUE(wait_until([&] { return core_->get_server().get_connection_count() == 0; }));
}

TEST_F(ConnectionTest, ClosesSilentClientAtHandshakeTimeout) {
  start_server({.handshake_timeout = 50ms}, [](Connection&, ByteSpan, TimePoint) {});
  tcp::socket client = connect_client();
  EXPECT_TRUE(read_until_closed(client).empty());
  EXPECT_EQ(core_->get_metric("edge_protocol_errors_total"), 1);
}

TEST_F(ConnectionTest, RefusesConnectionsBeyondLimit) {
  std::atomic<bool> is_admitted = false;
  start_server({.max_connection_count = 1}, [&](Connection& connection, ByteSpan, TimePoint) {
    connection.allow_media_input();
    is_admitted = true;
  });
  tcp::socket admitted_client = connect_client();
  boost::asio::write(admitted_client, boost::asio::buffer("x"));
  ASSERT_TRUE(wait_until([&] { return is_admitted.load(); }));
  tcp::socket refused_client = connect_client();
  EXPECT_TRUE(read_until_closed(refused_client).empty());
  EXPECT_EQ(core_->get_metric("edge_refused_connections_total"), 1);
  EXPECT_EQ(core_->get_server().get_connection_count(), 1);
}

TEST_F(ConnectionTest, NeverDatesBacklogOfPausedWorkerLaterThanItArrived) {
  std::atomic<bool> is_paused = false;
  std::atomic<TimePoint> backlog_time = never;
  start_server({}, [&](Connection&, ByteSpan data, TimePoint arrival_time) {
    if (data.front() == 'p') {
      is_paused = true;
      is_paused.wait(true);
    } else if (data.front() == 'a') {
      backlog_time = arrival_time;
    }
  });
  tcp::socket client = connect_client();
  boost::asio::write(client, boost::asio::buffer("p", 1));
  ASSERT_TRUE(wait_until([&] { return is_paused.load(); }));
  boost::asio::write(client, boost::asio::buffer("a", 1));
  const TimePoint sent_time = core_->get_clock().get_time();
  std::this_thread::sleep_for(300ms);
  // The kernel merges this byte with the first one and keeps only its timestamp.
  boost::asio::write(client, boost::asio::buffer("b", 1));
  is_paused = false;
  is_paused.notify_all();
  ASSERT_TRUE(wait_until([&] { return backlog_time.load() != never; }));
  EXPECT_LE(backlog_time.load(), sent_time);
  core_.reset();
}

TEST_F(ConnectionTest, NeverDatesCoalescedInputLaterThanItArrived) {
  std::atomic<size_t> received_bytes = 0;
  std::atomic<size_t> merged_read_count = 0;
  std::array<std::atomic<TimePoint>, 100> arrival_times;
  start_server({.write_delay = 100ms}, [&](Connection& connection, ByteSpan data, TimePoint time) {
    connection.allow_read_coalescing();
    for (const uint8_t index : data) {
      arrival_times[index] = time;
    }
    merged_read_count += data.size() > 1 ? 1 : 0;
    received_bytes += data.size();
  });
  std::vector<tcp::socket> clients;
  for (size_t index = 0; index < ReadCoalescer::min_reader_count; ++index) {
    boost::asio::write(clients.emplace_back(connect_client()), boost::asio::buffer("", 1));
  }
  ASSERT_TRUE(wait_until([&] { return core_->get_metric("edge_read_interval_seconds") > 0; }));
  std::vector<TimePoint> sent_times;
  for (size_t index = 0; index < arrival_times.size(); ++index) {
    boost::asio::write(clients.front(), boost::asio::buffer(Bytes(1, index)));
    sent_times.push_back(core_->get_clock().get_time());
    std::this_thread::sleep_for(2ms);
  }
  ASSERT_TRUE(wait_until([&] { return received_bytes == clients.size() + sent_times.size(); }));
  EXPECT_GT(merged_read_count, 0);
  for (size_t index = 0; index < sent_times.size(); ++index) {
    EXPECT_LE(arrival_times[index].load(), sent_times[index]) << index;
  }
  // Below the minimum count, the remaining connections are read on readiness again.
  clients.pop_back();
  ASSERT_TRUE(wait_until([&] { return core_->get_metric("edge_read_interval_seconds") == 0; }));
  clients.clear();
  EXPECT_TRUE(wait_until([&] { return core_->get_server().get_connection_count() == 0; }));
  core_.reset();
}

TEST_F(ConnectionTest, GivesConnectionsToTheWorkersInTurn) {
  constexpr size_t worker_count = 4;
  start_server({.worker_count = worker_count}, [](Connection& connection, ByteSpan, TimePoint) {
    connection.send_bytes(Bytes{static_cast<uint8_t>(connection.get_worker().get_index())});
  });
  size_t in_turn_count = 0;
  uint8_t worker_index = 0;
  for (int index = 0; index < 200; ++index) {
    const size_t expected_index = (worker_index + 1) % worker_count;
    tcp::socket socket = connect_client();
    boost::asio::write(socket, boost::asio::buffer("x", 1));
    boost::asio::read(socket, boost::asio::buffer(&worker_index, 1));
    in_turn_count += worker_index == expected_index ? 1 : 0;
  }
  // The kernel's hash would give 50. A worker that waits for a processor loses its turn.
  EXPECT_GT(in_turn_count, 150);
}

TEST_F(ConnectionTest, BlockedWorkerDelaysOnlyItsShareOfConnections) {
  start_server({.worker_count = 4}, {});
  ASSERT_TRUE(wait_until([&] { return core_->get_server().get_input_time() > TimePoint::min(); }));
  std::promise<void> release;
  boost::asio::post(core_->get_server().get_worker(0).get_io_context(),
                    [future = release.get_future()] { future.wait(); });
  EXPECT_TRUE(wait_until([&] {
    return core_->get_server().get_input_time() <
           core_->get_clock().get_time() - 2 * EdgeServer::max_input_delay;
  }));
  std::vector<tcp::socket> sockets;
  while (sockets.size() < 400) {
    sockets.push_back(connect_client());
  }
  // The mean is 300 with a standard deviation of 9. It would be 225 if the blocked worker kept its
  // turn.
  EXPECT_TRUE(wait_until([&] { return core_->get_server().get_connection_count() > 255; }));
  release.set_value();
  EXPECT_TRUE(wait_until([&] { return core_->get_server().get_connection_count() == 400; }));
}

TEST_F(ConnectionTest, NamesListenerWhoseAddressIsInUse) {
  start_server({.worker_count = 3}, {});
  LoopbackCore other_core({.worker_count = 3});
  EXPECT_THAT(
      [&] {
        other_core.get_server().add_listener("rtmp.listen", fmt::format("127.0.0.1:{}", port_), {});
      },
      testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("set rtmp.listen")));
}

}  // namespace
}  // namespace zephyr
