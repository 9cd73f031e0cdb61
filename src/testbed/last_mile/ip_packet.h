#pragma once

#include <cstdint>
#include <span>

#include "base/bytes.h"

namespace zephyr {

/// The values are offsets in the IPv4 header.
enum class AddressField : uint8_t { source = 12, destination = 16 };

/// For IPv4, and for IPv6 without extension headers.
bool is_udp_packet(ByteSpan packet);

/// If `packet` is IPv4 and `field` is `old_address`, replaces it, updates the IP, TCP and UDP
/// checksums, and returns true. Addresses are in host byte order.
bool translate_address(std::span<uint8_t> packet, AddressField field, uint32_t old_address,
                       uint32_t new_address);

}  // namespace zephyr
