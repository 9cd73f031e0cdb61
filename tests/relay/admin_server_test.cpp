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

}  // namespace
}  // namespace zephyr
