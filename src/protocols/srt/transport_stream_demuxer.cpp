#include "protocols/srt/transport_stream_demuxer.h"

#include "media/nal_units.h"
#include "media/opus_format.h"
#include "protocols/srt/audio_units.h"
#include "protocols/srt/program_map.h"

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
/// The longest unit that an ADTS header can declare, and a byte of the next header.
constexpr size_t max_audio_unit_bytes = 8 << 10;

/// After this much audio without a video packet, the video is paused.
constexpr Duration min_video_pause = 300ms;
/// Exceeds the interval between two packets of one frame.
constexpr Duration min_video_idle_time = 100ms;

/// Muxers pad the last transport packet of a PES packet. The format allows padding anywhere, so
/// this shows the end only together with a pause or the end of the stream.
bool has_stuffing(ByteSpan adaptation_field) {
  constexpr uint8_t clock_reference_flag = 0x10;
  constexpr size_t clock_reference_size = 6;
  if (adaptation_field.empty() || adaptation_field[0] == 0) {
    return true;
  }
  const bool has_clock_reference = (adaptation_field[0] & clock_reference_flag) != 0;
  return adaptation_field.size() > 1 + (has_clock_reference ? clock_reference_size : 0) &&
         adaptation_field.back() == 0xff;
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

Result<void> TransportStreamDemuxer::parse_data(ByteSpan data, TimePoint arrival_time) {
  arrival_time_ = arrival_time;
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
  return {};
}

void TransportStreamDemuxer::record_flush() {
  ElementaryStream& video = get_stream(Track::video);
  video.precedes_flush |=
      !has_flushed_within_frame_ && partial_packet_.empty() && last_pid_ == video.pid;
}

Result<void> TransportStreamDemuxer::complete_idle_video(TimePoint now) {
  const ElementaryStream& video = get_stream(Track::video);
  if (video.may_be_complete() && get_declared_pes_size(video.packet) == 0 &&
      now - video.arrival_time >= min_video_idle_time) {
    return complete_packet(Track::video);
  }
  return {};
}

Result<void> TransportStreamDemuxer::finish_stream(bool is_flushed) {
  Result<void> result;
  if (const ElementaryStream& video = get_stream(Track::video);
      get_declared_pes_size(video.packet) == 0 &&
      ((is_flushed && partial_packet_.empty()) || video.ends_with_stuffing)) {
    result = complete_packet(Track::video);
  }
  // Each audio unit has its own length, so those before the cut of a PES packet are intact.
  if (Bytes& audio = get_stream(Track::audio).packet; result && audio.size() > pes_prefix_size) {
    const bool is_cut = get_declared_pes_size(audio) > 0;
    audio[pes_prefix_size - 2] = audio[pes_prefix_size - 1] = 0;
    result = complete_packet(Track::audio);
    if (is_cut) {
      builder_.record_lost_frame();
    }
  }
  return result;
}

void TransportStreamDemuxer::handle_loss() {
  partial_packet_.clear();
  discard_packet(Track::audio);
  const bool has_audio = get_stream(Track::audio).pid != null_pid;
  const uint64_t previous_count = builder_.get_lost_frame_count();
  if (get_stream(Track::video).pid != null_pid || !has_audio) {
    discard_packet(Track::video);
  }
  // Video that is already interrupted counts no further loss.
  if (has_audio && builder_.get_lost_frame_count() == previous_count) {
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
  last_pid_ = pid;
  if (has_error || !has_payload || payload.empty() || pid == null_pid) {
    return {};
  }
  if (pid == association_table_pid || pid == map_pid_) {
    return append_section(pid == association_table_pid ? association_section_ : map_section_,
                          is_start, payload);
  }
  const Track track = pid == get_stream(Track::video).pid ? Track::video : Track::audio;
  if (pid != get_stream(track).pid) {
    constexpr uint8_t pes_start_code[] = {0, 0, 1};
    skipped_count_ += is_start && payload.size() >= sizeof(pes_start_code) &&
                      std::ranges::equal(payload.first(sizeof(pes_start_code)), pes_start_code);
    return {};
  }
  return append_payload(track,
                        {.payload = payload,
                         .counter = static_cast<uint8_t>(header & 0xf),
                         .is_start = is_start,
                         .announces_discontinuity = (flags & 0x80) != 0,
                         .is_random_access_point = (flags & 0x40) != 0,
                         .has_stuffing = has_adaptation_field && has_stuffing(adaptation_field)});
}

Result<void> TransportStreamDemuxer::append_section(Bytes& section, bool is_start,
                                                    ByteSpan payload) {
  ByteReader reader(payload);
  const ByteSpan continuation =
      reader.read_bytes(is_start ? reader.read_uint<1>() : payload.size());
  if (!section.empty()) {
    ByteWriter(section).write_bytes(continuation);
    if (Result<void> result = parse_sections(section); !result) {
      return result;
    }
  }
  if (!is_start) {
    return {};
  }
  section = to_bytes(reader.get_remaining());
  return parse_sections(section);
}

Result<void> TransportStreamDemuxer::parse_sections(Bytes& sections) {
  constexpr uint8_t stuffing_byte = 0xff;
  while (!sections.empty() && sections.front() != stuffing_byte) {
    ByteReader reader(sections);
    const uint64_t table_id = reader.read_uint<1>();
    const ByteSpan body = reader.read_bytes(reader.read_uint<2>() & 0xfff);
    if (!reader.is_valid()) {
      return {};
    }
    ByteReader body_reader(body.first(body.size() - std::min(body.size(), section_checksum_size)));
    // A map's program number, the version and the section numbers.
    const uint64_t header = body_reader.read_uint<5>();
    const bool is_current = (header >> 16 & 1) != 0;
    if (is_current && table_id == association_table_id) {
      parse_association_table(body_reader);
    } else if (is_current && table_id == program_map_table_id && header >> 24 == program_number_) {
      if (Result<void> result = assign_tracks(body_reader); !result) {
        return result;
      }
    }
    sections = to_bytes(reader.get_remaining());
  }
  sections.clear();
  return {};
}

void TransportStreamDemuxer::parse_association_table(ByteReader& reader) {
  while (!reader.get_remaining().empty()) {
    const uint64_t entry = reader.read_uint<4>();
    // Program 0 is the network information table.
    if (entry >> 16 != 0) {
      map_pid_ = entry & 0x1fff;
      program_number_ = static_cast<uint16_t>(entry >> 16);
      return;
    }
  }
}

Result<void> TransportStreamDemuxer::assign_tracks(ByteReader& program_map) {
  const Result<ProgramTracks> tracks = parse_program_map(program_map);
  if (!tracks) {
    return std::unexpected(tracks.error());
  }
  for (const Track track : {Track::video, Track::audio}) {
    const std::optional<ProgramTrack>& entry = (*tracks)[std::to_underlying(track)];
    if (!entry) {
      continue;
    }
    if (ElementaryStream& stream = get_stream(track);
        stream.pid != entry->pid || stream.codec != entry->codec) {
      if (stream.pid != null_pid) {
        discard_packet(track);
      }
      stream = {entry->pid, entry->codec};
    }
    builder_.announce_track(track, entry->codec);
    if (entry->codec == Codec::opus) {
      builder_.set_record(track, entry->codec, create_opus_record(entry->opus_channel_count));
    }
  }
  return {};
}

Result<void> TransportStreamDemuxer::append_payload(Track track, const TransportPacket& packet) {
  ElementaryStream& stream = get_stream(track);
  // A restarted encoder can repeat the counter too, so a duplicate must repeat the payload.
  if (packet.counter == stream.continuity_counter &&
      std::ranges::equal(packet.payload, stream.last_payload)) {
    return {};
  }
  const bool is_continuous = !stream.continuity_counter || packet.announces_discontinuity ||
                             packet.counter == (*stream.continuity_counter + 1) % 16;
  if (packet.is_start && (is_continuous || stream.ends_with_stuffing)) {
    if (Result<void> result = complete_packet(track); !result) {
      return result;
    }
  }
  if (!is_continuous) {
    discard_packet(track);
  }
  stream.continuity_counter = packet.counter;
  stream.last_payload.assign(packet.payload.begin(), packet.payload.end());
  if (std::exchange(stream.precedes_flush, false) && !packet.is_start) {
    has_flushed_within_frame_ = true;
    // The frame was emitted without its end.
    if (stream.packet.empty()) {
      builder_.interrupt_video();
    }
  }
  stream.ends_with_stuffing = packet.has_stuffing;
  if (track == Track::video) {
    audio_duration_since_video_ = {};
  }
  if (packet.is_start || track == Track::video) {
    stream.arrival_time = arrival_time_;
  }
  if (packet.is_start) {
    stream.is_random_access_point = packet.is_random_access_point;
  } else if (stream.packet.empty()) {
    return {};
  }
  ByteWriter(stream.packet).write_bytes(packet.payload);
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

void TransportStreamDemuxer::discard_packet(Track track) {
  ElementaryStream& stream = get_stream(track);
  skipped_count_ += stream.packet.empty() ? 0 : 1;
  stream.packet.clear();
  stream.continuity_counter.reset();
  stream.precedes_flush = false;
  if (track == Track::video) {
    builder_.interrupt_video();
  } else {
    partial_audio_unit_.clear();
    audio_timestamps_.clear();
    next_audio_time_.reset();
    is_audio_synchronized_ = false;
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
  const bool has_timestamp = timestamp_flags >= 2;
  const uint64_t presentation_ticks = has_timestamp ? read_pes_timestamp(fields) : 0;
  const uint64_t decode_ticks =
      timestamp_flags == 3 ? read_pes_timestamp(fields) : presentation_ticks;
  if (!has_start_code || (!has_timestamp && track == Track::video) || !reader.is_valid() ||
      !fields.is_valid() || packet.size() < get_declared_pes_size(packet)) {
    discard_packet(track);
    return {};
  }
  Result<void> result;
  if (has_timestamp) {
    const Duration decode_time = timestamps_.unwrap_timestamp(decode_ticks);
    const Duration presentation_time = timestamps_.unwrap_timestamp(presentation_ticks);
    result = track == Track::video
                 ? add_video_frame(reader.get_remaining(), decode_time, presentation_time)
                 : add_audio_frames(reader.get_remaining(), presentation_time);
  } else {
    result = add_audio_frames(reader.get_remaining(), std::nullopt);
  }
  packet.clear();
  if (result && track == Track::audio && audio_duration_since_video_ >= min_video_pause &&
      get_stream(Track::video).may_be_complete()) {
    return complete_packet(Track::video);
  }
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
  return frame.payload.empty() ? Result<void>() : add_frame(stream.codec, std::move(frame));
}

Result<void> TransportStreamDemuxer::add_audio_frames(ByteSpan payload,
                                                      std::optional<Duration> presentation_time) {
  const Codec codec = get_stream(Track::audio).codec;
  Bytes buffer = std::exchange(partial_audio_unit_, {});
  const size_t packet_offset = buffer.size();
  if (presentation_time && !payload.empty()) {
    audio_timestamps_.push_back({packet_offset, *presentation_time});
  }
  ByteWriter(buffer).write_bytes(payload);
  ByteSpan remaining = buffer;
  for (const AudioUnit& unit :
       read_audio_units(codec, remaining, packet_offset, is_audio_synchronized_)) {
    apply_audio_timestamps(unit.offset);
    if (!unit.record.empty()) {
      builder_.set_record(Track::audio, codec, unit.record);
    }
    if (!next_audio_time_) {
      ++skipped_count_;
      continue;
    }
    const Duration time = std::exchange(*next_audio_time_, *next_audio_time_ + unit.duration);
    audio_duration_since_video_ += unit.duration;
    if (unit.payload.empty()) {
      ++skipped_count_;
      builder_.record_lost_frame();
      continue;
    }
    if (Result<void> result = add_frame(codec, {.track = Track::audio,
                                                .decode_time = time,
                                                .payload = SharedBytes(to_bytes(unit.payload))});
        !result) {
      return result;
    }
  }
  if (remaining.size() > max_audio_unit_bytes) {
    remaining = {};
    is_audio_synchronized_ = false;
  }
  const size_t consumed_size = buffer.size() - remaining.size();
  apply_audio_timestamps(consumed_size);
  for (AudioTimestamp& timestamp : audio_timestamps_) {
    timestamp.offset -= consumed_size;
  }
  partial_audio_unit_ = to_bytes(remaining);
  return {};
}

void TransportStreamDemuxer::apply_audio_timestamps(size_t offset) {
  for (; !audio_timestamps_.empty() && audio_timestamps_.front().offset <= offset;
       audio_timestamps_.pop_front()) {
    next_audio_time_ = audio_timestamps_.front().time;
  }
}

Result<void> TransportStreamDemuxer::add_frame(Codec codec, MediaFrame frame) {
  const TimePoint arrival_time = get_stream(frame.track).arrival_time;
  std::optional<BuiltFrame> built = builder_.build_frame(codec, std::move(frame));
  if (!built) {
    ++skipped_count_;
    return {};
  }
  return handle_frame_({std::move(*built), arrival_time});
}

}  // namespace zephyr
