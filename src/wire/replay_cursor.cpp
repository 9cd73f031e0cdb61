#include "wire/replay_cursor.h"

#include "base/byte_codec.h"
#include "wire/replay_order.h"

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

  /// The part that release 0.4.0 reads and writes.
  void transfer_first_states(ReplayCursor& cursor) {
    uint64_t version = cursor_version;
    transfer_value(version);
    coder_.require_condition(version == cursor_version);
    transfer_values(cursor.joined_state, cursor.stored_state);
  }

  void transfer_other_values(ReplayCursors& cursors) {
    size_t count = cursors.size();
    transfer_value(count);
    coder_.require_condition(count >= 1 && count <= max_replay_cursor_count);
    cursors.resize(std::clamp<size_t>(count, 1, max_replay_cursor_count));
    for (size_t index = 0; index < cursors.size(); ++index) {
      ReplayCursor& cursor = cursors[index];
      if (index != 0) {
        transfer_values(cursor.joined_state, cursor.stored_state, cursor.first_sorted_end);
        coder_.require_condition(cursor.first_sorted_end > cursors[index - 1].last_sorted_end);
      }
      transfer_values(cursor.last_sorted_end, cursor.joined_state.broadcast_duration,
                      cursor.stored_state.broadcast_duration);
      coder_.require_condition(cursor.first_sorted_end <= cursor.last_sorted_end);
    }
    coder_.require_condition(cursors.back().last_sorted_end == UINT64_MAX);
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

/// A playlist that sorts a late entry below `trim_point` loses other entries than one that does
/// not.
ReplayCursors split_cursors(const ReplayCursors& cursors, std::span<const TimelineEntry> timeline,
                            const SegmentId& trim_point) {
  struct Range {
    uint64_t first = 0;
    uint64_t last = 0;
    const ReplayCursor* cursor = nullptr;
  };
  std::vector<Range> ranges;
  for (const ReplayCursor& cursor : cursors) {
    ranges.push_back({cursor.first_sorted_end, cursor.last_sorted_end, &cursor});
    for (const TimelineEntry& entry : timeline) {
      if (entry.is_late && entry.info.id < trim_point && entry.position >= ranges.back().first &&
          entry.position < cursor.last_sorted_end) {
        ranges.back().last = entry.position;
        ranges.push_back({entry.position + 1, cursor.last_sorted_end, &cursor});
      }
    }
  }
  if (ranges.size() > max_replay_cursor_count) {
    // A range of one value is between two late entries, where few playlists are opened.
    std::ranges::sort(ranges.begin() + 1, ranges.end(), std::greater(), [](const Range& range) {
      return std::pair(range.first != range.last || range.last == UINT64_MAX, range.first);
    });
    ranges.resize(max_replay_cursor_count);
    std::ranges::sort(ranges, {}, &Range::first);
  }
  ReplayCursors parts;
  for (const Range& range : ranges) {
    parts.push_back(
        {range.cursor->joined_state, range.cursor->stored_state, range.first, range.last});
  }
  return parts;
}

}  // namespace

void advance_replay_cursor(std::string& cursor, std::span<const TimelineEntry> timeline,
                           const SegmentId& previous_trim_point, const SegmentId& trim_point) {
  if (std::ranges::none_of(
          timeline, [&](const TimelineEntry& entry) { return entry.info.id < trim_point; })) {
    return;
  }
  ReplayCursors cursors =
      split_cursors(parse_replay_cursors(trim_point.stream, cursor).value_or(ReplayCursors(1)),
                    timeline, trim_point);
  for (ReplayCursor& states : cursors) {
    std::vector<TimelineEntry> entries(timeline.begin(), timeline.end());
    sort_timeline(entries, states.first_sorted_end, previous_trim_point);
    for (TimelineEntry& entry : entries) {
      if (entry.info.id >= trim_point) {
        break;
      }
      append_to_timeline(states.joined_state, entry);
      entry.info.media_info.reset();
      append_to_timeline(states.stored_state, entry);
    }
  }
  cursor = encode_replay_cursors(std::move(cursors));
}

std::string encode_replay_cursors(ReplayCursors cursors) {
  Bytes bytes;
  CursorEncoder encoder{ByteWriter(bytes)};
  StateTransfer(encoder).transfer_first_states(cursors.front());
  if (cursors.size() > 1 || cursors.front().joined_state.broadcast_duration != 0s ||
      cursors.front().stored_state.broadcast_duration != 0s) {
    StateTransfer(encoder).transfer_other_values(cursors);
  }
  return std::string(to_string_view(bytes));
}

std::optional<ReplayCursors> parse_replay_cursors(StreamId stream, std::string_view cursor) {
  ReplayCursors cursors(1);
  if (cursor.empty()) {
    return cursors;
  }
  CursorDecoder decoder{ByteReader(to_byte_span(cursor)), stream};
  StateTransfer(decoder).transfer_first_states(cursors.front());
  if (!decoder.reader.get_remaining().empty()) {
    StateTransfer(decoder).transfer_other_values(cursors);
  }
  return decoder.reader.is_valid() ? std::optional(std::move(cursors)) : std::nullopt;
}

const ReplayCursor* find_replay_cursor(const ReplayCursors& cursors, uint64_t sorted_end) {
  const auto cursor =
      std::ranges::lower_bound(cursors, sorted_end, {}, &ReplayCursor::last_sorted_end);
  return cursor->first_sorted_end <= sorted_end ? &*cursor : nullptr;
}

}  // namespace zephyr
