#include "protocols/srt/srt_handshake.h"

#include <gtest/gtest.h>

#include "base/byte_codec.h"

namespace zephyr {
namespace {

/// The fields of draft-sharabayko-srt, section 4.3.1.1.1.
Bytes create_induction_request() {
  Bytes body;
  ByteWriter writer(body);
  for (const uint32_t word : {4, 2, 1000, 1500, 8192, 1, 77, 0, 0, 0, 0, 0}) {
    writer.write_uint<4>(word);
  }
  return body;
}

TEST(SrtHandshakeTest, NoReplyWithoutACookieCheckIsARequest) {
  const std::optional<SrtHandshake> request = parse_srt_handshake(create_induction_request());
  ASSERT_TRUE(request);
  EXPECT_FALSE(parse_srt_handshake(create_srt_induction_reply(*request, Bytes(4), 1)));
  EXPECT_FALSE(
      parse_srt_handshake(create_srt_rejection(*request, Bytes(4), SrtRejectCode::unauthorized)));
}

}  // namespace
}  // namespace zephyr
