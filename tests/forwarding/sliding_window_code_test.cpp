#include "forwarding/sliding_window_code.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include <random>

namespace zephyr {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::UnorderedElementsAre;

constexpr TimePoint expiry_time{1s};

class SlidingWindowCodeTest : public ::testing::Test {
 protected:
  void deliver_parity() {
    Bytes parity;
    const ParityWindow window = encoder_.encode_parity(parity);
    decoder_.add_parity(window, parity, expiry_time, recovered_);
  }

  bool deliver_source(uint64_t sequence, const Bytes& content) {
    return decoder_.add_source(sequence, {}, content, expiry_time, recovered_);
  }

  const Bytes short_source_ = Bytes(3, 7);
  const Bytes long_source_ = Bytes(5000, 9);
  SlidingWindowEncoder encoder_;
  SlidingWindowDecoder decoder_;
  std::vector<Bytes> recovered_;
};

TEST_F(SlidingWindowCodeTest, RecoversSourcesOfDifferentLengths) {
  encoder_.add_source({}, short_source_);
  encoder_.add_source(ByteSpan(long_source_).first(10), ByteSpan(long_source_).subspan(10));
  deliver_parity();
  EXPECT_THAT(recovered_, IsEmpty());
  deliver_parity();
  EXPECT_THAT(recovered_, UnorderedElementsAre(short_source_, long_source_));
}

TEST_F(SlidingWindowCodeTest, LateSourceCompletesEarlierParity) {
  encoder_.add_source({}, short_source_);
  encoder_.add_source({}, long_source_);
  deliver_parity();
  EXPECT_TRUE(deliver_source(0, short_source_));
  EXPECT_THAT(recovered_, ElementsAre(long_source_));
  EXPECT_FALSE(deliver_source(1, long_source_));
}

TEST_F(SlidingWindowCodeTest, ReleasesSymbolsAtTheirExpiry) {
  for (int count = 0; count < 3; ++count) {
    encoder_.add_source({}, short_source_);
  }
  deliver_source(0, short_source_);
  deliver_parity();
  decoder_.remove_expired_symbols(expiry_time);
  EXPECT_FALSE(decoder_.is_empty());
  decoder_.remove_expired_symbols(expiry_time + 1ms);
  EXPECT_TRUE(decoder_.is_empty());
}

RC_GTEST_PROP(SlidingWindowCodeProperty, DeliversEachSourceOnceInAnyOrder, (uint32_t seed)) {
  struct Symbol {
    Bytes bytes;
    uint64_t sequence = 0;
    std::optional<ParityWindow> window;
  };
  constexpr size_t source_count = 60;
  constexpr size_t window_size = 20;
  std::mt19937 random(seed);
  SlidingWindowEncoder encoder;
  std::vector<Bytes> sources;
  std::vector<Symbol> symbols;
  for (size_t index = 0; index < source_count + window_size - 1; ++index) {
    if (index >= window_size) {
      encoder.remove_oldest_source();
    }
    if (index < source_count) {
      Bytes& source = sources.emplace_back(random() % 200);
      std::ranges::generate(source, std::ref(random));
      const uint64_t sequence = encoder.add_source({}, source);
      if (random() % 4 != 0) {
        symbols.push_back({source, sequence});
      }
    }
    Symbol& parity = symbols.emplace_back();
    parity.window = encoder.encode_parity(parity.bytes);
  }
  std::ranges::shuffle(symbols, random);

  SlidingWindowDecoder decoder;
  std::vector<Bytes> delivered;
  for (const Symbol& symbol : symbols) {
    if (symbol.window) {
      decoder.add_parity(*symbol.window, symbol.bytes, expiry_time, delivered);
    } else if (decoder.add_source(symbol.sequence, {}, symbol.bytes, expiry_time, delivered)) {
      delivered.push_back(symbol.bytes);
    }
  }
  std::ranges::sort(sources);
  std::ranges::sort(delivered);
  RC_ASSERT(delivered == sources);
}

}  // namespace
}  // namespace zephyr
