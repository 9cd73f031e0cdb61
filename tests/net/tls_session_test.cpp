#include "net/tls_session.h"

#include <gmock/gmock.h>

#include "net/test_certificate.h"

namespace zephyr {
namespace {

using testing::HasSubstr;

class TlsSessionTest : public testing::Test {
 protected:
  /// Exchanges pending bytes one at a time until none remains. Returns the first error.
  Result<void> exchange_bytes(TlsSession& client) {
    Result<void> result = client.decrypt_bytes({}, client_plaintext_, client_output_);
    while (!client_output_.empty() || !server_output_.empty()) {
      for (const uint8_t byte : std::exchange(client_output_, {})) {
        result =
            result ? server_.decrypt_bytes({&byte, 1}, server_plaintext_, server_output_) : result;
      }
      for (const uint8_t byte : std::exchange(server_output_, {})) {
        result =
            result ? client.decrypt_bytes({&byte, 1}, client_plaintext_, client_output_) : result;
      }
    }
    return result;
  }

  TestCertificate certificate_;
  TlsContext client_context_ = load_tls_client_context(certificate_.certificate_file).value();
  TlsSession server_{
      load_tls_server_context(certificate_.certificate_file, certificate_.key_file).value()};
  Bytes client_output_;
  Bytes server_output_;
  Bytes client_plaintext_;
  Bytes server_plaintext_;
};

TEST_F(TlsSessionTest, CarriesDataAndClosureInBothDirections) {
  TlsSession client(client_context_, "localhost");
  ASSERT_TRUE(exchange_bytes(client));
  ASSERT_TRUE(client.is_established() && server_.is_established());
  const Bytes request(3 * TlsSession::max_record_bytes + 1, 7);
  ASSERT_TRUE(client.encrypt_bytes(request, client_output_));
  ASSERT_TRUE(server_.encrypt_bytes(to_byte_span("reply"), server_output_));
  server_.write_closure_alert(server_output_);
  ASSERT_TRUE(exchange_bytes(client));
  EXPECT_EQ(server_plaintext_, request);
  EXPECT_EQ(to_string_view(client_plaintext_), "reply");
  EXPECT_TRUE(client.is_closed_by_peer());
}

TEST_F(TlsSessionTest, ReportsPartialRecord) {
  TlsSession client(client_context_, "localhost");
  ASSERT_TRUE(exchange_bytes(client));
  ASSERT_TRUE(client.encrypt_bytes(Bytes(100), client_output_));
  ASSERT_TRUE(client.encrypt_bytes(Bytes(100), client_output_));
  ByteSpan records = client_output_;
  ASSERT_TRUE(server_.decrypt_bytes(take_front(records, 180), server_plaintext_, server_output_));
  EXPECT_TRUE(server_.has_partial_record());
  ASSERT_TRUE(server_.decrypt_bytes(records, server_plaintext_, server_output_));
  EXPECT_FALSE(server_.has_partial_record());
}

TEST_F(TlsSessionTest, RejectsModifiedRecord) {
  TlsSession client(client_context_, "127.0.0.1");
  ASSERT_TRUE(exchange_bytes(client));
  ASSERT_TRUE(client.encrypt_bytes(to_byte_span("request"), client_output_));
  client_output_.back() ^= 1;
  EXPECT_FALSE(exchange_bytes(client));
  EXPECT_TRUE(server_plaintext_.empty());
}

TEST_F(TlsSessionTest, RejectsCertificateOfAnotherHost) {
  TlsSession client(client_context_, "other.example");
  EXPECT_THAT(exchange_bytes(client).error().message, HasSubstr("hostname mismatch"));
}

TEST_F(TlsSessionTest, RejectsUntrustedCertificate) {
  TlsSession client(load_tls_client_context({}).value(), "localhost");
  EXPECT_THAT(exchange_bytes(client).error().message, HasSubstr("self-signed certificate"));
}

TEST_F(TlsSessionTest, NamesUnusableFiles) {
  const TestCertificate other;
  EXPECT_THAT(
      load_tls_server_context(certificate_.certificate_file, other.key_file).error().message,
      HasSubstr(other.key_file.string() + ": key values mismatch"));
  EXPECT_THAT(load_tls_client_context(other.directory / "absent.pem").error().message,
              HasSubstr("absent.pem: No such file"));
}

}  // namespace
}  // namespace zephyr
