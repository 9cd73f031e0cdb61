#pragma once

#include <boost/container/flat_map.hpp>
#include <deque>
#include <vector>

#include "wire/coded_packet.h"

// A systematic random linear code over GF(256) for symbols of any length. A parity symbol combines
// the consecutive sources of a window, each preceded by its length and padded with zeros.
namespace zephyr {

inline constexpr size_t max_window_symbols = 255;

class SlidingWindowEncoder {
 public:
  /// Appends the source that consists of `head` and `tail`, up to 65,535 bytes, and returns its
  /// sequence number. The window must have fewer than `max_window_symbols`.
  uint64_t add_source(ByteSpan head, ByteSpan tail);
  void remove_oldest_source();

  /// Replaces `output` with a new parity symbol of the current window, which is not empty.
  ParityWindow encode_parity(Bytes& output);

 private:
  std::deque<Bytes> sources_;
  uint64_t first_sequence_ = 0;
  uint16_t next_seed_ = 0;
};

/// Takes sources and parity in any order, and recovers each source as soon as they determine it.
class SlidingWindowDecoder {
 public:
  /// Further parity is ignored while this many symbols of it await more.
  static constexpr size_t max_equation_count = 256;

  /// Both functions keep their symbol until `expiry_time`, and append the sources that it lets them
  /// recover to `recovered`. `add_source` returns false if the source is already known.
  bool add_source(uint64_t sequence, ByteSpan head, ByteSpan tail, TimePoint expiry_time,
                  std::vector<Bytes>& recovered);
  void add_parity(const ParityWindow& window, ByteSpan parity, TimePoint expiry_time,
                  std::vector<Bytes>& recovered);

  void remove_expired_symbols(TimePoint now);
  [[nodiscard]] bool is_empty() const { return sources_.empty() && equations_.empty(); }

 private:
  struct Source {
    Bytes symbol;
    TimePoint expiry_time;
  };

  /// `symbol` is the sum of the unknown sources times their coefficients, none of which is 0.
  struct Equation {
    boost::container::flat_map<uint64_t, uint8_t> coefficients;
    Bytes symbol;
    TimePoint expiry_time;

    /// Cancels the first unknown source of `other`.
    void eliminate_pivot(const Equation& other);
  };

  void add_equation(Equation equation);
  void extract_solved_sources(std::vector<Bytes>& recovered);

  /// By sequence number.
  boost::container::flat_map<uint64_t, Source> sources_;
  /// In reduced row echelon form: the first unknown source of each occurs in no other.
  std::vector<Equation> equations_;
};

}  // namespace zephyr
