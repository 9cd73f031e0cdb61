#pragma once

#include <openssl/bio.h>

#include <string>

namespace zephyr {

/// Describes the thread's oldest OpenSSL error, and clears all of them.
std::string take_openssl_error();

/// Returns an unbuffered BIO type, whose read and write functions the caller sets.
BIO_METHOD* create_bio_method(const char* name);

}  // namespace zephyr
