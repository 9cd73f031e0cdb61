#include "testbed/viewer_log.h"

#include "base/error.h"
#include "wire/media_codec.h"

namespace zephyr {
namespace {

// An entry starts with a varint. If its low bit is 0, the entry is an intact frame with the next
// sequence number, and the other bits are the time since the previous entry. Otherwise the other
// bits are one of these tags, and a signed time difference follows.
enum Tag : uint8_t {
  tag_epoch,
  tag_frame,
  tag_gap,
  tag_edge,
  tag_decode_only_frame,
  tag_unknown_gap,
  tag_flow_state,
  tag_rendition,
  tag_decodable
};

constexpr uint8_t intact_flag = 1;
constexpr uint8_t ingest_time_flag = 2;

}  // namespace

void ViewerLog::write_header(uint8_t tag, Duration time) {
  ByteWriter writer(bytes_);
  writer.write_varint(tag << 1 | 1);
  writer.write_signed_varint((time - std::exchange(time_, time)).count());
}

void ViewerLog::write_epoch_change(const Epoch& epoch) {
  if (epoch != epoch_) {
    epoch_ = epoch;
    write_header(tag_epoch, time_);
    ByteWriter writer(bytes_);
    write_epoch(writer, epoch);
  }
}

void ViewerLog::record_frame(const Epoch& epoch, FrameSequence sequence, Duration time,
                             bool is_intact, std::optional<Duration> ingest_time) {
  write_epoch_change(epoch);
  ByteWriter writer(bytes_);
  if (sequence == next_sequence_ && is_intact && !ingest_time && time >= time_) {
    writer.write_varint((time - std::exchange(time_, time)).count() << 1);
  } else {
    write_header(tag_frame, time);
    writer.write_varint(sequence.value);
    writer.write_uint<1>((is_intact ? intact_flag : 0) | (ingest_time ? ingest_time_flag : 0));
    if (ingest_time) {
      writer.write_signed_varint((time - *ingest_time).count());
    }
  }
  next_sequence_ = sequence + 1;
}

void ViewerLog::record_decode_only_frame(const Epoch& epoch, FrameSequence sequence, Duration time,
                                         bool is_intact) {
  write_epoch_change(epoch);
  write_header(tag_decode_only_frame, time);
  ByteWriter writer(bytes_);
  writer.write_varint(sequence.value);
  writer.write_uint<1>(is_intact ? intact_flag : 0);
}

void ViewerLog::set_rendition(RenditionIndex rendition) {
  if (std::exchange(rendition_, rendition) != rendition) {
    write_header(tag_rendition, time_);
    ByteWriter(bytes_).write_uint<1>(rendition);
  }
}

void ViewerLog::set_decodable(bool is_decodable) {
  if (std::exchange(is_decodable_, is_decodable) != is_decodable) {
    write_header(tag_decodable, time_);
    ByteWriter(bytes_).write_uint<1>(is_decodable ? 1 : 0);
  }
}

void ViewerLog::record_gap(const Gap& gap, Duration time) {
  write_epoch_change(gap.epoch);
  write_header(tag_gap, time);
  ByteWriter writer(bytes_);
  writer.write_varint(gap.first.value);
  writer.write_varint(gap.last.value);
  writer.write_uint<1>(std::to_underlying(gap.reason));
}

void ViewerLog::record_unknown_gap(const UnknownGap& gap, Duration time) {
  write_epoch_change(gap.epoch);
  write_header(tag_unknown_gap, time);
  ByteWriter(bytes_).write_uint<1>(std::to_underlying(gap.reason));
}

void ViewerLog::record_flow_state(FlowState state, Duration time) {
  write_header(tag_flow_state, time);
  ByteWriter(bytes_).write_uint<1>(std::to_underlying(state));
}

void ViewerLog::record_edge(NodeId edge, Duration time) {
  write_header(tag_edge, time);
  ByteWriter(bytes_).write_uint<2>(pack_node_id(edge));
}

void ViewerLog::decode_events(std::vector<ViewerEvent>& events) const {
  events.clear();
  ByteReader reader(bytes_);
  Epoch epoch;
  FrameSequence next_sequence;
  Duration time{};
  RenditionIndex rendition = 0;
  std::optional<bool> is_decodable;
  while (!reader.get_remaining().empty()) {
    const uint64_t header = reader.read_varint();
    const bool is_tagged = (header & 1) != 0;
    time += is_tagged ? Duration(reader.read_signed_varint()) : Duration(header >> 1);
    const uint64_t tag = is_tagged ? header >> 1 : uint64_t{tag_frame};
    ViewerEvent event{.time = time,
                      .epoch = epoch,
                      .first = next_sequence,
                      .is_decodable = is_decodable,
                      .rendition = rendition};
    if (tag == tag_decodable) {
      is_decodable = reader.read_uint<1>() != 0;
      continue;
    }
    if (tag == tag_rendition) {
      rendition = std::min<uint64_t>(reader.read_uint<1>(), max_rendition_count - 1);
      continue;
    }
    if (tag == tag_epoch) {
      epoch = read_epoch(reader);
      continue;
    }
    if (tag == tag_frame) {
      if (is_tagged) {
        event.first = {reader.read_varint()};
        const uint64_t flags = reader.read_uint<1>();
        event.is_intact = (flags & intact_flag) != 0;
        if ((flags & ingest_time_flag) != 0) {
          event.ingest_time = time - Duration(reader.read_signed_varint());
        }
      }
      event.last = event.first;
      next_sequence = event.first + 1;
    } else if (tag == tag_gap) {
      event.type = ViewerEvent::Type::gap;
      event.first = {reader.read_varint()};
      event.last = {reader.read_varint()};
      event.gap_reason = static_cast<GapReason>(reader.read_uint<1>());
    } else if (tag == tag_decode_only_frame) {
      event.type = ViewerEvent::Type::decode_only_frame;
      event.first = event.last = {reader.read_varint()};
      event.is_intact = reader.read_uint<1>() == intact_flag;
    } else if (tag == tag_unknown_gap) {
      event.type = ViewerEvent::Type::unknown_gap;
      event.gap_reason = static_cast<GapReason>(reader.read_uint<1>());
    } else if (tag == tag_flow_state) {
      event.type = ViewerEvent::Type::flow_state;
      event.flow_state = static_cast<FlowState>(reader.read_uint<1>());
    } else if (tag == tag_edge) {
      event.type = ViewerEvent::Type::edge;
      event.edge = unpack_node_id(reader.read_uint<2>());
    } else {
      reader.invalidate();
    }
    events.push_back(event);
  }
  if (!reader.is_valid()) {
    throw_error("a viewer log of {} bytes is malformed after entry {}", bytes_.size(),
                events.size());
  }
}

}  // namespace zephyr
