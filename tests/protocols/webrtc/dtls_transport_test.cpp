#include "protocols/webrtc/dtls_transport.h"

#include <gtest/gtest.h>

#include <deque>

#include "base/byte_codec.h"

namespace zephyr {
namespace {

/// Returns a record of application data in epoch 1, whose `body` is not authentic.
Bytes create_invalid_record(ByteSpan body, uint16_t version = DTLS1_2_VERSION) {
  Bytes record;
  ByteWriter writer(record);
  writer.write_uint<1>(SSL3_RT_APPLICATION_DATA);
  writer.write_uint<2>(version);
  writer.write_uint<2>(1);
  writer.write_uint<6>(50);
  writer.write_uint<2>(body.size());
  writer.write_bytes(body);
  return record;
}

class DtlsTransportTest : public testing::Test {
 protected:
  /// Delivers the queued datagrams, each after `invalid_datagram`.
  void deliver_datagrams(ByteSpan invalid_datagram = {}) {
    for (; !datagrams_.empty(); datagrams_.pop_front()) {
      const auto& [receiver, datagram] = datagrams_.front();
      ASSERT_TRUE(receiver->handle_datagram(invalid_datagram));
      ASSERT_TRUE(receiver->handle_datagram(datagram));
    }
  }

  DtlsTransport::Sender create_sender(DtlsTransport* receiver) {
    return [this, receiver](ByteSpan bytes) { datagrams_.emplace_back(receiver, to_bytes(bytes)); };
  }

  std::deque<std::pair<DtlsTransport*, Bytes>> datagrams_;
  DtlsContext context_;
  DtlsTransport client_{context_, true, context_.get_fingerprint(), create_sender(&server_)};
  DtlsTransport server_{context_, false, context_.get_fingerprint(), create_sender(&client_)};
};

TEST_F(DtlsTransportTest, DiscardsInvalidRecordsOfEverySize) {
  ASSERT_TRUE(client_.handle_datagram({}));
  deliver_datagrams();
  ASSERT_TRUE(client_.is_connected() && server_.is_connected());
  for (size_t size = 0; size <= 100; ++size) {
    const Bytes record = create_invalid_record(Bytes(size));
    Bytes two_records = create_invalid_record(Bytes(48));
    ByteWriter(two_records).write_bytes(record);
    for (const Bytes& datagram :
         {record, two_records, create_invalid_record(two_records, DTLS1_VERSION)}) {
      ASSERT_TRUE(server_.handle_datagram(datagram)) << size;
      ASSERT_TRUE(client_.handle_datagram(datagram)) << size;
    }
  }
  client_.send_close_notification();
  deliver_datagrams();
  EXPECT_TRUE(server_.is_closed_by_peer());
}

TEST_F(DtlsTransportTest, DiscardsShortRecordsDuringHandshake) {
  ASSERT_TRUE(client_.handle_datagram({}));
  deliver_datagrams(create_invalid_record(Bytes(2)));
  EXPECT_TRUE(client_.is_connected() && server_.is_connected());
}

}  // namespace
}  // namespace zephyr
