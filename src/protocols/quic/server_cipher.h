#pragma once

#include "last_mile/direct_channel.h"

namespace zephyr {

/// A `last_mile::CipherFactory` on `Aead`, which is several times as fast as GnuTLS.
std::unique_ptr<last_mile::PacketCipher> create_server_cipher(const Digest& key);

}  // namespace zephyr
