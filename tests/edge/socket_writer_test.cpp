#include "edge/socket_writer.h"

#include <gtest/gtest.h>

#include <boost/asio/ip/tcp.hpp>

#include "base/ids.h"

namespace zephyr {
namespace {

using boost::asio::ip::tcp;

TEST(SocketWriterTest, KeepsByteOrderWhenSocketAcceptsPartOfSharedBatch) {
  boost::asio::io_context io_context;
  tcp::acceptor acceptor(io_context, {boost::asio::ip::address_v4::loopback(), 0});
  acceptor.set_option(tcp::socket::receive_buffer_size(8192));
  tcp::socket socket(io_context);
  socket.connect(acceptor.local_endpoint());
  socket.set_option(tcp::socket::send_buffer_size(8192));
  socket.set_option(tcp::no_delay(true));
  socket.non_blocking(true);
  tcp::socket reader = acceptor.accept();
  EdgeStatistics statistics;
  SocketWriter writer(socket.native_handle(), statistics);
  ConnectionBuffers buffers;
  int64_t partial_write_count = 0;

  // The third size exceeds what the cache can store.
  for (const size_t size : {120'000, 90'000, 200'000, 120'001}) {
    Bytes bytes(size);
    std::ranges::generate(bytes, [index = size]() mutable { return mix_bits(++index); });
    const SharedBytes payload(std::move(bytes));
    for (size_t index = 0; index < 4 * RepeatedBatchCache::min_repeat_count; ++index) {
      OutputBatch batch;
      // Batches that differ only in their copied bytes are not repetitions.
      batch.append_copy(to_byte_span(index < 2 * RepeatedBatchCache::min_repeat_count ? "a" : "b"));
      batch.append_shared(payload);
      writer.write_batch(batch, &buffers.repeated_batch);
      partial_write_count += writer.get_remainder_bytes() > 0 ? 1 : 0;

      Bytes expected;
      batch.copy_to(expected);
      Bytes received(expected.size());
      for (size_t offset = 0; offset < received.size(); writer.write_remainder(buffers.output)) {
        offset +=
            reader.available() > 0 ? reader.read_some(boost::asio::buffer(received) + offset) : 0;
      }
      ASSERT_TRUE(received == expected) << size << " " << index;
    }
  }
  EXPECT_EQ(partial_write_count, 16 * RepeatedBatchCache::min_repeat_count);
  EXPECT_GT(statistics.zero_copy_writes.get(), 0);
}

TEST(SocketWriterTest, IsCongestedOnlyAfterSustainedBackpressure) {
  EdgeStatistics statistics;
  SocketWriter writer(-1, statistics);
  const TimePoint start_time{1000s};
  writer.start_backpressure(start_time);
  writer.start_backpressure(start_time + 50ms);
  EXPECT_FALSE(writer.is_congested(start_time + 50ms));
  EXPECT_TRUE(writer.is_congested(start_time + 100ms));
  writer.end_backpressure();
  EXPECT_FALSE(writer.is_congested(start_time + 1s));
}

}  // namespace
}  // namespace zephyr
