#pragma once

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <cstdlib>
#include <filesystem>

#include "base/digest.h"

namespace zephyr {

/// A self-signed certificate for `localhost` and 127.0.0.1, in files that exist with this object.
struct TestCertificate {
  TestCertificate() {
    std::filesystem::create_directories(directory);
    const std::string command = fmt::format(
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -subj /CN=test"
        " -addext subjectAltName=DNS:localhost,IP:127.0.0.1 -out '{}' -keyout '{}' 2>/dev/null",
        certificate_file.string(), key_file.string());
    EXPECT_EQ(std::system(command.c_str()), 0) << command;
  }
  ~TestCertificate() { std::filesystem::remove_all(directory); }
  TestCertificate(const TestCertificate&) = delete;

  std::filesystem::path directory =
      fmt::format("{}/certificate-{}", testing::TempDir(), generate_random_uint64());
  std::filesystem::path certificate_file = directory / "certificate.pem";
  std::filesystem::path key_file = directory / "key.pem";
};

}  // namespace zephyr
