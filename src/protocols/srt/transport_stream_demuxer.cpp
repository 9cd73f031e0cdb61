#include "protocols/srt/transport_stream_demuxer.h"

#include "protocols/nal_units.h"
#include "protocols/opus_format.h"
#include "protocols/srt/audio_units.h"

namespace zephyr {
namespace {

constexpr uint8_t sync_byte = 0x47;
constexpr uint16_t association_table_pid = 0;
constexpr uint8_t association_table_id = 0;
constexpr uint8_t program_map_table_id = 2;
constexpr size_t section_checksum_size = 4;
/// The start code prefix, the stream id and the length.
constexpr size_t pes_prefix_size = 6;
/// Leaves room for the PES header and an access unit delimiter.
constexpr size_t max_pes_packet_bytes = max_frame_payload_bytes + 512;
/// The longest unit that an ADTS header can declare.
constexpr size_t max_audio_unit_bytes = 8 << 10;

enum class StreamType : uint8_t { private_data = 0x06, aac = 0x0f, h264 = 0x1b, hevc = 0x24 };

/// Returns the channel count of a mono or stereo Opus stream, and 0 for any other stream.
uint8_t find_opus_channel_count(ByteSpan descriptors) {
  constexpr uint8_t registration_tag = 0x05;
  constexpr uint8_t extension_tag = 0x7f;
  constexpr uint8_t opus_extension_tag = 0x80;
  bool is_opus = false;
  uint8_t channel_count = 0;
  for (ByteReader reader(descriptors); !reader.get_remaining().empty();) {
    const uint64_t tag = reader.read_uint<1>();
    const ByteSpan body = reader.read_bytes(reader.read_uint<1>());
    is_opus |= tag == registration_tag && to_string_view(body).starts_with("Opus");
    if (tag == extension_tag && body.size() >= 2 && body[0] == opus_extension_tag) {
      channel_count = body[1];
    }
  }
  return is_opus && channel_count <= 2 ? channel_count : 0;
}

Codec identify_codec(StreamType type, ByteSpan descriptors) {
  switch (type) {
    case StreamType::h264:
      return Codec::h264;
    case StreamType::hevc:
      return Codec::hevc;
    case StreamType::aac:
      return Codec::aac;
    case StreamType::private_data:
      return find_opus_channel_count(descriptors) > 0 ? Codec::opus : Codec::none;
  }
  return Codec::none;
}

/// Removes the prefix and the marker bits.
uint64_t read_pes_timestamp(ByteReader& reader) {
  const uint64_t field = reader.read_uint<5>();
  return (field >> 33 & 7) << 30 | (field >> 17 & 0x7fff) << 15 | (field >> 1 & 0x7fff);
}

/// Returns 0 if the size is not known yet or not declared.
size_t get_declared_pes_size(ByteSpan packet) {
  const size_t length = ByteReader(packet).read_uint<pes_prefix_size>() & 0xffff;
  return length == 0 ? 0 : pes_prefix_size + length;
}

}  // namespace

Result<std::vector<BuiltFrame>> TransportStreamDemuxer::parse_data(ByteSpan data) {
  while (!data.empty()) {
    if (partial_packet_.empty() && data[0] != sync_byte) {
      if (map_pid_ == null_pid) {
        return make_error("the payload is not MPEG-TS: a packet starts with {:#04x}, not {:#04x}",
                          data[0], sync_byte);
      }
      data = data.subspan(std::ranges::find(data, sync_byte) - data.begin());
      continue;
    }
    if (fill_buffer(partial_packet_, packet_size, data)) {
      if (const Result<void> result = parse_packet(partial_packet_); !result) {
        return std::unexpected(result.error());
      }
      partial_packet_.clear();
    }
  }
  return std::exchange(frames_, {});
}

void TransportStreamDemuxer::handle_loss() {
  partial_packet_.clear();
  discard_packet(Track::video);
  discard_packet(Track::audio);
  if (get_stream(Track::video).pid == null_pid && get_stream(Track::audio).pid != null_pid) {
    builder_.record_lost_frame();
  }
}

uint64_t TransportStreamDemuxer::count_unpublished_frames() const {
  return builder_.get_lost_frame_count() +
         std::ranges::count_if(streams_, [](const auto& stream) { return !stream.packet.empty(); });
}

Result<void> TransportStreamDemuxer::parse_packet(ByteSpan packet) {
  ByteReader reader(packet);
  const uint64_t header = reader.read_uint<4>();
  const bool has_error = (header >> 23 & 1) != 0;
  const bool is_start = (header >> 22 & 1) != 0;
  const uint16_t pid = header >> 8 & 0x1fff;
  const bool has_adaptation_field = (header & 0x20) != 0;
  const bool has_payload = (header & 0x10) != 0;
  const ByteSpan adaptation_field =
      reader.read_bytes(has_adaptation_field ? reader.read_uint<1>() : 0);
  const uint8_t flags = adaptation_field.empty() ? 0 : adaptation_field[0];
  const ByteSpan payload = reader.get_remaining();
  if (has_error || !has_payload || payload.empty() || pid == null_pid) {
    return {};
  }
  if (pid == association_table_pid || pid == map_pid_) {
    append_section(pid == association_table_pid ? association_section_ : map_section_, is_start,
                   payload);
    return {};
  }
  const Track track = pid == get_stream(Track::video).pid ? Track::video : Track::audio;
  ElementaryStream& stream = get_stream(track);
  if (pid != stream.pid) {
    constexpr uint8_t pes_start_code[] = {0, 0, 1};
    skipped_count_ += is_start && payload.size() >= sizeof(pes_start_code) &&
                      std::ranges::equal(payload.first(sizeof(pes_start_code)), pes_start_code);
    return {};
  }
  if (!check_continuity(track, header & 0xf, (flags & 0x80) != 0)) {
    return {};
  }
  if (is_start) {
    if (Result<void> result = complete_packet(track); !result) {
      return result;
    }
    stream.is_random_access_point = (flags & 0x40) != 0;
  } else if (stream.packet.empty()) {
    return {};
  }
  ByteWriter(stream.packet).write_bytes(payload);
  if (stream.packet.size() > max_pes_packet_bytes) {
    return make_error("a frame exceeds the limit of {} bytes", max_frame_payload_bytes);
  }
  const size_t declared_size = get_declared_pes_size(stream.packet);
  if (declared_size > 0 && stream.packet.size() >= declared_size) {
    stream.packet.resize(declared_size);
    return complete_packet(track);
  }
  return {};
}

void TransportStreamDemuxer::append_section(Bytes& section, bool is_start, ByteSpan payload) {
  if (is_start) {
    ByteReader pointer_reader(payload);
    pointer_reader.read_bytes(pointer_reader.read_uint<1>());
    payload = pointer_reader.get_remaining();
    section.clear();
  } else if (section.empty()) {
    return;
  }
  ByteWriter(section).write_bytes(payload);
  ByteReader reader(section);
  const uint64_t table_id = reader.read_uint<1>();
  const ByteSpan body = reader.read_bytes(reader.read_uint<2>() & 0xfff);
  if (!reader.is_valid()) {
    return;
  }
  ByteReader body_reader(body.first(body.size() - std::min(body.size(), section_checksum_size)));
  // The table id extension, the version and the section numbers.
  const bool is_current = (body_reader.read_uint<5>() >> 16 & 1) != 0;
  if (is_current && table_id == association_table_id) {
    parse_association_table(body_reader);
  } else if (is_current && table_id == program_map_table_id) {
    parse_program_map(body_reader);
  }
  section.clear();
}

void TransportStreamDemuxer::parse_association_table(ByteReader& reader) {
  while (!reader.get_remaining().empty()) {
    const uint64_t entry = reader.read_uint<4>();
    // Program 0 is the network information table.
    if (entry >> 16 != 0) {
      map_pid_ = entry & 0x1fff;
      return;
    }
  }
}

void TransportStreamDemuxer::parse_program_map(ByteReader& reader) {
  // The clock reference's PID and the program's descriptors.
  reader.read_bytes(reader.read_uint<4>() & 0xfff);
  std::array<bool, 2> is_track_assigned{};
  while (!reader.get_remaining().empty()) {
    const auto type = static_cast<StreamType>(reader.read_uint<1>());
    const uint16_t pid = reader.read_uint<2>() & 0x1fff;
    const ByteSpan descriptors = reader.read_bytes(reader.read_uint<2>() & 0xfff);
    const Codec codec = identify_codec(type, descriptors);
    const Track track = codec == Codec::h264 || codec == Codec::hevc ? Track::video : Track::audio;
    if (!reader.is_valid() || codec == Codec::none ||
        std::exchange(is_track_assigned[std::to_underlying(track)], true)) {
      continue;
    }
    if (ElementaryStream& stream = get_stream(track); stream.pid != pid || stream.codec != codec) {
      discard_packet(track);
      stream = {pid, codec};
    }
    if (track == Track::video) {
      builder_.expect_video();
    } else if (codec == Codec::opus) {
      builder_.set_record(track, codec, create_opus_record(find_opus_channel_count(descriptors)));
    }
  }
}

bool TransportStreamDemuxer::check_continuity(Track track, uint8_t counter,
                                              bool is_announced_discontinuity) {
  const std::optional<uint8_t> previous =
      std::exchange(get_stream(track).continuity_counter, counter);
  if (!previous || is_announced_discontinuity || counter == (*previous + 1) % 16) {
    return true;
  }
  if (counter == *previous) {
    return false;
  }
  discard_packet(track);
  return true;
}

void TransportStreamDemuxer::discard_packet(Track track) {
  ElementaryStream& stream = get_stream(track);
  skipped_count_ += stream.packet.empty() ? 0 : 1;
  stream.packet.clear();
  stream.continuity_counter.reset();
  if (track == Track::video) {
    builder_.interrupt_video();
  } else {
    partial_audio_unit_.clear();
  }
}

Result<void> TransportStreamDemuxer::complete_packet(Track track) {
  Bytes& packet = get_stream(track).packet;
  if (packet.empty()) {
    return {};
  }
  ByteReader reader(packet);
  const bool has_start_code = reader.read_uint<pes_prefix_size>() >> 24 == 1;
  const uint64_t timestamp_flags = reader.read_uint<2>() >> 6 & 3;
  ByteReader fields(reader.read_bytes(reader.read_uint<1>()));
  const uint64_t presentation_ticks = read_pes_timestamp(fields);
  const uint64_t decode_ticks =
      timestamp_flags == 3 ? read_pes_timestamp(fields) : presentation_ticks;
  if (!has_start_code || timestamp_flags < 2 || !reader.is_valid() || !fields.is_valid() ||
      packet.size() < get_declared_pes_size(packet)) {
    discard_packet(track);
    return {};
  }
  const Duration decode_time = timestamps_.unwrap_timestamp(decode_ticks);
  const Duration presentation_time = timestamps_.unwrap_timestamp(presentation_ticks);
  Result<void> result;
  if (track == Track::video) {
    result = add_video_frame(reader.get_remaining(), decode_time, presentation_time);
  } else {
    add_audio_frames(reader.get_remaining(), presentation_time);
  }
  packet.clear();
  return result;
}

Result<void> TransportStreamDemuxer::add_video_frame(ByteSpan payload, Duration decode_time,
                                                     Duration presentation_time) {
  const ElementaryStream& stream = get_stream(Track::video);
  AccessUnitBuilder access_unit(stream.codec);
  for (const ByteSpan unit : split_annex_b_units(payload)) {
    access_unit.append_unit(unit);
  }
  MediaFrame frame = access_unit.take_frame();
  if (frame.payload.size() > max_frame_payload_bytes) {
    return make_error("a frame has {} bytes; the limit is {}", frame.payload.size(),
                      max_frame_payload_bytes);
  }
  // Encoders with open groups of pictures mark I-frames that are not IDR pictures.
  frame.is_keyframe |= stream.is_random_access_point;
  frame.decode_time = decode_time;
  frame.composition_offset = presentation_time - decode_time;
  if (!frame.payload.empty()) {
    add_frame(stream.codec, std::move(frame));
  }
  return {};
}

void TransportStreamDemuxer::add_audio_frames(ByteSpan payload, Duration presentation_time) {
  const Codec codec = get_stream(Track::audio).codec;
  Bytes buffer = std::exchange(partial_audio_unit_, {});
  // The timestamp belongs to the first unit that starts in the packet.
  size_t carried_unit_count = buffer.empty() ? 0 : 1;
  ByteWriter(buffer).write_bytes(payload);
  ByteSpan remaining = buffer;
  if (carried_unit_count == 0) {
    next_audio_time_ = presentation_time;
  }
  for (const AudioUnit& unit : read_audio_units(codec, remaining)) {
    if (codec == Codec::aac) {
      builder_.set_record(Track::audio, codec, unit.record);
    }
    add_frame(codec, {.track = Track::audio,
                      .decode_time = next_audio_time_,
                      .payload = SharedBytes(to_bytes(unit.payload))});
    next_audio_time_ = std::exchange(carried_unit_count, 0) > 0 ? presentation_time
                                                                : next_audio_time_ + unit.duration;
  }
  if (remaining.size() <= max_audio_unit_bytes) {
    partial_audio_unit_ = to_bytes(remaining);
  }
}

void TransportStreamDemuxer::add_frame(Codec codec, MediaFrame frame) {
  if (std::optional<BuiltFrame> built = builder_.build_frame(codec, std::move(frame))) {
    frames_.push_back(std::move(*built));
  } else {
    ++skipped_count_;
  }
}

}  // namespace zephyr
