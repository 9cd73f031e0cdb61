#pragma once

#include <span>
#include <vector>

#include "base/bytes.h"

/// FlexFEC as libwebrtc reads it (draft-ietf-payload-flexible-fec-scheme-03).
namespace zephyr {

/// The sequence numbers that a mask can name.
inline constexpr size_t max_parity_block_span = 46;
inline constexpr size_t parity_header_size = 24;

/// `packets` are RTP packets with rising sequence numbers within that span, and with 0 as their
/// transport-wide one. Arranges them in a grid, and returns the payload of one XOR packet for each
/// row and each column, which together repair any two losses and any burst up to a row's length.
std::vector<Bytes> create_parity_payloads(std::span<const Bytes> packets);

}  // namespace zephyr
