#include "relay/admin/admin_server.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <thread>

namespace zephyr {
namespace {

using boost::asio::ip::tcp;
using testing::HasSubstr;
using testing::StartsWith;

class AdminServerTest : public testing::Test {
 protected:
  ~AdminServerTest() override { context_.stop(); }

  static AdminRouter create_router() {
    AdminRouter router(get_openapi_document());
    router.set_handler("getDashboard", [](const auto&, const auto& respond) { respond({}); });
    router.set_handler("getHealth", [](const auto&, const auto& respond) {
      respond({.status = 503, .body = "starting"});
    });
    router.set_handler("getMetrics", [](const auto&, const auto&) {
      throw std::length_error("thrown by the handler");
    });
    return router;
  }

  /// Returns everything up to the end of the connection.
  std::string fetch_response(const std::string& request) {
    boost::asio::io_context client_context;
    tcp::socket socket(client_context);
    socket.connect(address_.to_endpoint<tcp::endpoint>());
    boost::system::error_code error;
    boost::asio::write(socket, boost::asio::buffer(request), error);
    std::string response;
    boost::asio::read(socket, boost::asio::dynamic_buffer(response), error);
    return response;
  }

  AdminCredentials credentials_;
  AdminRouter router_ = create_router();
  boost::asio::io_context context_;
  SocketAddress address_ =
      start_admin_server(context_, SocketAddress::resolve("127.0.0.1:0").value(),
                         /*uses_tls=*/false, credentials_, router_);
  std::jthread thread_{[this] { context_.run(); }};
};

TEST_F(AdminServerTest, LimitsChunkHeaderAndTrailer) {
  const std::string header = "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n";
  for (std::string body : {"1;", "0\r\nX: "}) {
    // Unread input would reset the connection, so the request ends at the limit.
    body.resize(size_t{16} << 10, 'a');
    EXPECT_THAT(fetch_response(header + body), HasSubstr("header limit exceeded"));
  }
  fetch_response(header + "0\r\nX: " + std::string(70'000, 'a') + "\r\n\r\n");
  EXPECT_THAT(fetch_response("GET / HTTP/1.1\r\n\r\n"), StartsWith("HTTP/1.1 200"));
}

TEST_F(AdminServerTest, HeadGetsTheHeaderOfGet) {
  const std::string header = fetch_response("HEAD /healthz HTTP/1.1\r\n\r\n");
  EXPECT_THAT(header, StartsWith("HTTP/1.1 503"));
  EXPECT_EQ(header + "starting", fetch_response("GET /healthz HTTP/1.1\r\n\r\n"));
}

TEST_F(AdminServerTest, ExceptionFailsOnlyItsRequest) {
  EXPECT_THAT(fetch_response("GET /metrics HTTP/1.1\r\n\r\n"), StartsWith("HTTP/1.1 500"));
  EXPECT_THAT(fetch_response("GET / HTTP/1.1\r\n\r\n"), StartsWith("HTTP/1.1 200"));
}

/// The server runs only within `run_server`, as if its process were paused otherwise.
class PausedAdminServerTest : public testing::Test {
 protected:
  PausedAdminServerTest() {
    for (const char* operation_id : {"liftBan", "getBan", "getHealth"}) {
      router_.set_handler(operation_id, [this](const auto&, const auto& respond) {
        ++execution_count_;
        respond({});
      });
    }
  }

  tcp::socket send_request(const std::string& text) {
    tcp::socket socket(client_context_);
    socket.connect(address_.to_endpoint<tcp::endpoint>());
    boost::asio::write(socket, boost::asio::buffer(text));
    return socket;
  }

  /// Runs the server until it has closed the connection of `socket`.
  std::string run_server(tcp::socket& socket) {
    std::string response;
    boost::system::error_code error;
    socket.non_blocking(true);
    do {
      context_.run_one_for(1ms);
      boost::asio::read(socket, boost::asio::dynamic_buffer(response), error);
    } while (error == boost::asio::error::would_block);
    return response;
  }

  static std::string format_ban_request(std::string_view method) {
    return fmt::format("{} /v1/streams/a/ban HTTP/1.1\r\nAuthorization: Bearer t\r\n\r\n", method);
  }

  int execution_count_ = 0;
  AdminCredentials credentials_{.tokens = {{AdminScope::operate, Bytes{'t'}}}};
  AdminRouter router_{get_openapi_document()};
  boost::asio::io_context client_context_;
  boost::asio::io_context context_;
  SocketAddress address_ =
      start_admin_server(context_, SocketAddress::resolve("127.0.0.1:0").value(),
                         /*uses_tls=*/false, credentials_, router_);
};

TEST_F(PausedAdminServerTest, ExecutesNoChangeThatItsClientHasAbandoned) {
  tcp::socket abandoned = send_request(format_ban_request("DELETE"));
  abandoned.shutdown(tcp::socket::shutdown_send);
  EXPECT_THAT(run_server(abandoned), StartsWith("HTTP/1.1 408"));
  EXPECT_EQ(execution_count_, 0);

  tcp::socket current = send_request(format_ban_request("DELETE"));
  EXPECT_THAT(run_server(current), StartsWith("HTTP/1.1 200"));
  tcp::socket query = send_request(format_ban_request("GET"));
  query.shutdown(tcp::socket::shutdown_send);
  EXPECT_THAT(run_server(query), StartsWith("HTTP/1.1 200"));
}

TEST_F(PausedAdminServerTest, ExecutesNoChangeThatHasWaitedInTheKernel) {
  tcp::socket change = send_request(format_ban_request("DELETE"));
  tcp::socket query = send_request(format_ban_request("GET"));
  std::this_thread::sleep_for(2100ms);
  EXPECT_THAT(run_server(change), StartsWith("HTTP/1.1 503"));
  EXPECT_THAT(run_server(query), StartsWith("HTTP/1.1 200"));
  EXPECT_EQ(execution_count_, 1);
}

TEST_F(PausedAdminServerTest, DiscardsTheBodyOfARequestWithoutAToken) {
  const std::string body = "Content-Length: 20000\r\n\r\n" + std::string(20'000, '[');
  tcp::socket health = send_request("GET /healthz HTTP/1.1\r\n" + body);
  EXPECT_THAT(run_server(health), StartsWith("HTTP/1.1 200"));
  tcp::socket revocation = send_request("POST /v1/revocations HTTP/1.1\r\n" + body);
  EXPECT_THAT(run_server(revocation), StartsWith("HTTP/1.1 401"));
}

TEST_F(PausedAdminServerTest, LaterConnectionsCloseOnlyOneWithoutAToken) {
  tcp::socket authorized = send_request(
      "GET /v1/streams/a/ban HTTP/1.1\r\nAuthorization: Bearer t\r\nContent-Length: 2\r\n\r\n");
  tcp::socket anonymous = send_request("GET /healthz HTTP/1.1\r\n");
  for (int index = 0; index < 4096; ++index) {
    tcp::socket socket = send_request("GET /healthz HTTP/1.1\r\n\r\n");
    run_server(socket);
  }
  char byte = 0;
  EXPECT_EQ(recv(anonymous.native_handle(), &byte, 1, MSG_DONTWAIT), 0);
  boost::asio::write(authorized, boost::asio::buffer(std::string("{}")));
  EXPECT_THAT(run_server(authorized), StartsWith("HTTP/1.1 200"));
}

}  // namespace
}  // namespace zephyr
