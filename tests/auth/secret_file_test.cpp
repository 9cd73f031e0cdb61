#include "auth/secret_file.h"

#include <absl/strings/ascii.h>
#include <gmock/gmock.h>
#include <unistd.h>

#include <random>

#include "auth/secret_text.h"
#include "base/digest.h"
#include "base/file_io.h"

namespace zephyr {
namespace {

using testing::HasSubstr;
using testing::Not;

const std::string key = "6f1c0a97d2b4e6803f5a1c9e7b2d4f60";

class SecretFileTest : public testing::Test {
 public:
  ~SecretFileTest() override { std::filesystem::remove(path); }

  std::string read_secret(std::string_view content,
                          Bytes (*read)(const std::filesystem::path&) = read_secret_file) const {
    write_file_atomically(path, content);
    return std::string(to_string_view(read(path)));
  }

  std::filesystem::path path = fmt::format("{}/{}-secret", testing::TempDir(), getpid());
};

std::string encode_utf16(std::string_view text, bool is_big_endian) {
  std::string bytes = is_big_endian ? "\xFE\xFF" : "\xFF\xFE";
  for (const char character : text) {
    bytes += is_big_endian ? std::string{'\0', character} : std::string{character, '\0'};
  }
  return bytes;
}

std::vector<std::string> list_decorated_files() {
  return {"\uFEFF" + key + "\r\n",
          encode_utf16(key + "\r\n", false),
          encode_utf16("# key\n" + key, true),
          "# rotated in May\r\n\r\n" + key + "\r\n#" + std::string(40, 'a') + "\r\n",
          "// key\r; key\r" + key,
          "# cl\xE9\n" + key,
          key + "  # cl\xE9",
          key + "\t// key\n",
          '"' + key + "\"\n",
          "'" + key + "' # key",
          "\u201C" + key + "\u201D",
          "\u200B" + key + "\u00A0\n\x1A"};
}

TEST_F(SecretFileTest, IgnoresDecoration) {
  for (const std::string& content : list_decorated_files()) {
    EXPECT_EQ(read_secret(content), key) << content;
  }
}

TEST_F(SecretFileTest, RefusesDecoratedClusterSecret) {
  EXPECT_EQ(read_secret("\r\n " + key + " \r\n", read_cluster_secret_file), key);
  for (const std::string& content : list_decorated_files()) {
    EXPECT_THAT([&] { read_secret(content, read_cluster_secret_file); },
                testing::ThrowsMessage<std::runtime_error>(HasSubstr("hex:")));
  }
}

TEST_F(SecretFileTest, HexadecimalFormKeepsEveryDecoratedKey) {
  for (std::string content : list_decorated_files()) {
    const std::string converted = "hex:" + format_hex_bytes(to_byte_span(content)) + "\n";
    absl::StripAsciiWhitespace(&content);
    EXPECT_EQ(read_secret(converted, read_cluster_secret_file), content);
  }
}

TEST_F(SecretFileTest, RefusesAmbiguousContentWithoutQuotingIt) {
  const std::vector<std::string> contents{
      "",
      "#" + key,
      key + "\n" + key,
      key + key + "\n" + key + key,
      "Key\n" + key,
      "TOKEN_KEY=" + key,
      "secret = \"" + key + "\"",
      '"' + key,
      '"' + key + "\",",
      key + " (old)",
      key + "# key",
      "hex:" + key + key + "x",
      "# a comment that is longer than the minimum size\nshort"};
  for (const std::string& content : contents) {
    EXPECT_THAT([&] { read_secret(content); },
                testing::ThrowsMessage<std::runtime_error>(
                    testing::AllOf(HasSubstr(path.string()), Not(HasSubstr(key)))))
        << content;
  }
}

TEST_F(SecretFileTest, KeepsUndecoratedText) {
  const std::string base64_line = "//" + std::string(62, 'Z');
  const std::vector<std::string> contents{
      "a passphrase of several short wörds, kept as it is", "a#b\"c;d=e:" + key, base64_line,
      base64_line + "\n" + base64_line + "\nZZ==", std::string(1, '\0') + key};
  for (const std::string& content : contents) {
    EXPECT_EQ(read_secret(content + "\n", read_cluster_secret_file), content);
  }
}

TEST(SecretTextTest, KeepsBinaryKeys) {
  std::mt19937 random(1);
  for (const std::string prefix : {"", "#", "\"", "\uFEFF", "\xFF\xFE"}) {
    for (int count = 0; count < 4000; ++count) {
      std::string content = prefix;
      std::generate_n(std::back_inserter(content), 32, [&] { return static_cast<char>(random()); });
      const Result<std::string> secret = extract_secret(content);
      absl::StripAsciiWhitespace(&content);
      ASSERT_EQ(secret.value_or("refused"), content) << format_hex_bytes(to_byte_span(content));
    }
  }
}

TEST_F(SecretFileTest, AdminTokenFitsAnHttpHeader) {
  const std::string first_line(64, 'z');
  EXPECT_EQ(read_secret(first_line + "\r\nAbc=\r\n", read_admin_token_file), first_line + "Abc=");
  EXPECT_THROW(read_secret("hex:01" + key + key, read_admin_token_file), std::runtime_error);
}

}  // namespace
}  // namespace zephyr
