#pragma once

#include <ngtcp2/ngtcp2.h>

#include <boost/endian/conversion.hpp>

#include "last_mile/quic_connection.h"

namespace zephyr::last_mile {

inline ngtcp2_tstamp to_timestamp(TimePoint time) {
  return time.time_since_epoch().count() * NGTCP2_MICROSECONDS;
}

inline ngtcp2_duration to_nanoseconds(Duration duration) {
  return duration.count() * NGTCP2_MICROSECONDS;
}

inline ngtcp2_cid to_cid(ByteSpan bytes) {
  ngtcp2_cid id{.datalen = bytes.size()};
  std::ranges::copy(bytes, id.data);
  return id;
}

inline ngtcp2_cid to_cid(QuicConnectionId value) {
  ngtcp2_cid id{.datalen = sizeof(value)};
  boost::endian::store_big_u64(id.data, std::to_underlying(value));
  return id;
}

/// Takes the first 8 bytes of `bytes`.
inline QuicConnectionId to_connection_id(const uint8_t* bytes) {
  return QuicConnectionId{boost::endian::load_big_u64(bytes)};
}

}  // namespace zephyr::last_mile
