#include "protocols/webrtc/h264_profile.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <charconv>

namespace zephyr {
namespace {

constexpr std::string_view profile_key = "profile-level-id=";
constexpr size_t profile_digit_count = 6;
/// The default of RFC 6184, section 8.1: Baseline, level 1.
constexpr uint32_t default_profile_level = 0x42000a;
/// Levels 1 to 5.2; libwebrtc rejects a format with any other.
constexpr uint8_t min_level = 10;
constexpr uint8_t max_level = 52;

/// In rising order of capability.
enum class Profile : uint8_t {
  constrained_baseline,
  baseline,
  main,
  constrained_high,
  high,
  high_10,
  high_422,
  high_444,
};

/// See RFC 6184, table 5.
Profile classify_profile(uint8_t profile_idc, uint8_t constraint_flags) {
  switch (profile_idc) {
    case 66:
      return (constraint_flags & 0x40) != 0 ? Profile::constrained_baseline : Profile::baseline;
    case 77:
      return (constraint_flags & 0x80) != 0 ? Profile::constrained_baseline : Profile::main;
    case 100:
      return (constraint_flags & 0x0c) == 0x0c ? Profile::constrained_high : Profile::high;
    case 110:
      return Profile::high_10;
    case 122:
      return Profile::high_422;
    case 244:
      return Profile::high_444;
    default:
      return Profile::baseline;
  }
}

/// The offset of the digits of `profile-level-id` in `parameters`.
std::optional<size_t> find_profile_digits(const std::string& parameters) {
  const size_t offset = absl::AsciiStrToLower(parameters).find(profile_key);
  if (offset == std::string::npos ||
      offset + profile_key.size() + profile_digit_count > parameters.size()) {
    return std::nullopt;
  }
  return offset + profile_key.size();
}

Profile get_offered_profile(const RtpFormat& format) {
  uint32_t value = default_profile_level;
  if (const std::optional<size_t> offset = find_profile_digits(format.parameters)) {
    const char* digits = &format.parameters[*offset];
    std::from_chars(digits, digits + profile_digit_count, value, 16);
  }
  return classify_profile(value >> 16, value >> 8 & 0xff);
}

}  // namespace

RtpFormat select_h264_format(std::span<const RtpFormat> formats, ByteSpan record) {
  const bool is_known = record.size() >= 4;
  const Profile profile = is_known ? classify_profile(record[1], record[2]) : Profile::high;
  RtpFormat format = std::ranges::min(formats, {}, [&](const RtpFormat& offered) {
    const int distance =
        std::to_underlying(get_offered_profile(offered)) - std::to_underlying(profile);
    return std::pair(distance < 0, std::abs(distance));
  });
  const std::optional<size_t> offset = find_profile_digits(format.parameters);
  if (is_known && offset && format.parameters.contains("level-asymmetry-allowed=1")) {
    format.parameters.replace(*offset + 4, 2,
                              fmt::format("{:02x}", std::clamp(record[3], min_level, max_level)));
  }
  return format;
}

}  // namespace zephyr
