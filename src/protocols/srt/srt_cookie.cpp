#include "protocols/srt/srt_cookie.h"

#include "base/byte_codec.h"
#include "base/digest.h"

namespace zephyr {
namespace {

/// A cookie has 24 bits of an HMAC, and the low 8 bits of its time in this unit.
constexpr Duration time_unit = 250ms;

int64_t count_time_units(TimePoint time) {
  const int64_t unit_count = time.time_since_epoch() / time_unit;
  return TimePoint(unit_count * time_unit) > time ? unit_count - 1 : unit_count;
}

}  // namespace

uint32_t SrtCookieIssuer::create_cookie(const SocketAddress& caller, TimePoint now) const {
  const int64_t unit_count = count_time_units(now);
  Bytes input;
  ByteWriter writer(input);
  writer.write_uint<8>(unit_count);
  writer.write_uint<2>(caller.get_port());
  writer.write_bytes(caller.get_host_bytes());
  const Digest digest = compute_hmac_sha256(secret_, input);
  return ByteReader(digest).read_uint<3>() << 8 | static_cast<uint8_t>(unit_count);
}

std::optional<TimePoint> SrtCookieIssuer::verify_cookie(uint32_t cookie,
                                                        const SocketAddress& caller,
                                                        TimePoint now) const {
  const int64_t unit_count = count_time_units(now);
  const TimePoint time((unit_count - static_cast<uint8_t>(unit_count - cookie)) * time_unit);
  return create_cookie(caller, time) == cookie ? std::optional(time) : std::nullopt;
}

}  // namespace zephyr
