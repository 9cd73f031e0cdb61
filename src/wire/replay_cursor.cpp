#include "wire/replay_cursor.h"

#include "base/byte_codec.h"

namespace zephyr {
namespace {

constexpr uint64_t cursor_version = 1;
/// Keeps sums of times from overflowing.
constexpr Duration max_cursor_time{int64_t{1} << 60};

/// The two implementations of the `Coder` parameter below, which lists each field once for both.
struct CursorEncoder {
  void transfer_number(uint64_t& value) { writer.write_varint(value); }
  void transfer_time(Duration& time) { writer.write_signed_varint(time.count()); }
  void transfer_stream(StreamId& /*id*/) {}
  void require_condition(bool /*condition*/) {}

  ByteWriter writer;
};

struct CursorDecoder {
  void transfer_number(uint64_t& value) { value = reader.read_varint(); }
  void transfer_time(Duration& time) {
    time = Duration(reader.read_signed_varint());
    require_condition(time > -max_cursor_time && time < max_cursor_time);
  }
  void transfer_stream(StreamId& id) const { id = stream; }
  void require_condition(bool condition) {
    if (!condition) {
      reader.invalidate();
    }
  }

  ByteReader reader;
  StreamId stream{};
};

template <typename Coder>
class StateTransfer {
 public:
  explicit StateTransfer(Coder& coder) : coder_(coder) {}

  void transfer_cursor(ReplayCursor& cursor) {
    uint64_t version = cursor_version;
    transfer_value(version);
    coder_.require_condition(version == cursor_version);
    transfer_values(cursor.joined_state, cursor.stored_state);
  }

 private:
  void transfer_value(TimelineState& state) {
    transfer_values(state.open_segments, state.segment_count, state.is_late,
                    state.last_described_id, state.offset, state.placed_end_times,
                    state.last_video_checksum, state.start_times, state.frames_end_times,
                    state.has_previous_video, state.follows_interruption, state.video_source,
                    state.audio_sources, state.discontinuity_numbers, state.references,
                    state.reference_bytes, state.sequence_numbers);
  }

  void transfer_values(auto&... values) { (transfer_value(values), ...); }

  template <typename Value>
    requires std::is_integral_v<Value> || std::is_enum_v<Value>
  void transfer_value(Value& value) {
    auto number = static_cast<uint64_t>(value);
    coder_.transfer_number(number);
    value = static_cast<Value>(number);
  }

  void transfer_value(Duration& time) { coder_.transfer_time(time); }

  void transfer_value(SegmentId& id) {
    coder_.transfer_stream(id.stream);
    transfer_values(id.generation, id.start_nonce, id.index);
  }

  void transfer_value(TrackInfo& info) {
    transfer_values(info.start_time, info.duration_us, info.record_checksum, info.codec,
                    info.keyframe_position);
  }

  void transfer_value(TimelineSegment& segment) {
    transfer_values(segment.id, segment.size_bytes, segment.has_media_info, segment.info);
    coder_.require_condition(segment.info.get_duration() > 0s);
  }

  void transfer_value(TrackSource& source) {
    transfer_values(source.id, source.codec, source.record_checksum);
  }

  void transfer_value(ReferenceSegment& reference) {
    transfer_values(reference.id, reference.start_time);
  }

  template <typename Value>
  void transfer_value(TrackMap<Value>& values) {
    transfer_values(values.video, values.audio);
  }

  template <typename Value, size_t Size>
  void transfer_value(std::array<Value, Size>& values) {
    for (Value& value : values) {
      transfer_value(value);
    }
  }

  template <typename Value>
  void transfer_value(std::optional<Value>& value) {
    bool has_value = value.has_value();
    transfer_value(has_value);
    if (has_value) {
      transfer_value(value ? *value : value.emplace());
    }
  }

  template <typename Value>
  void transfer_value(std::vector<Value>& values) {
    size_t count = values.size();
    transfer_value(count);
    coder_.require_condition(count <= max_joined_segment_count);
    values.resize(std::min(count, max_joined_segment_count));
    for (Value& value : values) {
      transfer_value(value);
    }
  }

  Coder& coder_;
};

}  // namespace

void advance_replay_cursor(std::string& cursor, const TimelineEntry& trimmed) {
  ReplayCursor states =
      parse_replay_cursor(trimmed.info.id.stream, cursor).value_or(ReplayCursor());
  append_to_timeline(states.joined_state, trimmed);
  TimelineEntry stored = trimmed;
  stored.info.media_info.reset();
  append_to_timeline(states.stored_state, stored);
  cursor = encode_replay_cursor(std::move(states));
}

std::string encode_replay_cursor(ReplayCursor cursor) {
  Bytes bytes;
  CursorEncoder encoder{ByteWriter(bytes)};
  StateTransfer(encoder).transfer_cursor(cursor);
  return std::string(to_string_view(bytes));
}

std::optional<ReplayCursor> parse_replay_cursor(StreamId stream, std::string_view cursor) {
  ReplayCursor states;
  if (cursor.empty()) {
    return states;
  }
  CursorDecoder decoder{ByteReader(to_byte_span(cursor)), stream};
  StateTransfer(decoder).transfer_cursor(states);
  return decoder.reader.is_valid() ? std::optional(std::move(states)) : std::nullopt;
}

}  // namespace zephyr
