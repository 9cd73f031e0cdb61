#pragma once

#include <string>
#include <string_view>

#include "base/error.h"

namespace zephyr {

/// Extracts the secret from the content of a key file. Text loses its byte order mark, UTF-16
/// encoding, invisible characters, comments and quotes; binary content loses only surrounding white
/// space. Fails if it is unclear which part is the secret. The error does not quote `content`.
Result<std::string> extract_secret(std::string_view content);

}  // namespace zephyr
