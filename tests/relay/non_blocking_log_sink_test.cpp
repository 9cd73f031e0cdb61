#include "relay/non_blocking_log_sink.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <spdlog/logger.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <array>

#include "base/file_descriptor.h"

namespace zephyr {
namespace {

TEST(NonBlockingLogSinkTest, DropsAndCountsMessagesWhilePipeIsFull) {
  std::array<int, 2> descriptors{};
  ASSERT_EQ(pipe(descriptors.data()), 0);
  const FileDescriptor input(descriptors[0]);
  const std::unique_ptr<FILE, int (*)(FILE*)> output(fdopen(descriptors[1], "w"), fclose);
  const auto read_pipe = [&] {
    std::string text(fcntl(input.get_value(), F_GETPIPE_SZ), '\0');
    text.resize(read(input.get_value(), text.data(), text.size()));
    return text;
  };
  spdlog::logger logger("test", std::make_shared<NonBlockingLogSink>(output.get()));
  constexpr int message_count = 100'000;
  for (int index = 0; index < message_count; ++index) {
    logger.info("message {}", index);
  }
  const auto written_count = std::ranges::count(read_pipe(), '\n');
  logger.info("next");
  EXPECT_THAT(read_pipe(),
              testing::AllOf(testing::HasSubstr(fmt::format("dropped {} log messages",
                                                            message_count - written_count)),
                             testing::EndsWith("next\n")));
  logger.info(std::string(size_t{4} << 20, 'a'));
  EXPECT_THAT(read_pipe(), testing::EndsWith("a\n"));
}

TEST(NonBlockingLogSinkTest, ReturnsIfAWritableDescriptorTakesOnlyAPartOfAMessage) {
  // A terminal is writable while it has room for one byte.
  const FileDescriptor terminal(posix_openpt(O_RDWR | O_NOCTTY));
  ASSERT_EQ(unlockpt(terminal.get_value()), 0);
  const std::unique_ptr<FILE, int (*)(FILE*)> output(
      fdopen(ioctl(terminal.get_value(), TIOCGPTPEER, O_WRONLY | O_NOCTTY), "w"), fclose);
  ASSERT_NE(output, nullptr);
  const FileDescriptor shared_descriptor(dup(fileno(output.get())));
  spdlog::logger logger("test", std::make_shared<NonBlockingLogSink>(output.get()));
  for (int index = 0; index < 1000; ++index) {
    logger.info(std::string(3000, 'a'));
  }
  EXPECT_EQ(fcntl(shared_descriptor.get_value(), F_GETFL) & O_NONBLOCK, 0);
}

}  // namespace
}  // namespace zephyr
