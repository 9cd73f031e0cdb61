#include "storage/log_fragments.h"

#include <algorithm>

#include "base/byte_codec.h"
#include "storage/log_file.h"
#include "storage/log_record.h"
#include "wire/segment_format.h"

namespace zephyr::storage {
namespace {

constexpr size_t owner_list_crc_bytes = 4;
constexpr size_t owner_entry_bytes = 32;

std::filesystem::path get_owner_list_path(std::filesystem::path set_aside_path) {
  return set_aside_path += owner_list_extension;
}

}  // namespace

LogFragment create_record_fragment(const SegmentRecord& record, uint64_t offset) {
  return {offset, get_log_record_size(record.size_bytes),
          FragmentOwner{record.id.stream, record.id.generation}};
}

Result<void> erase_log_fragments(const std::filesystem::path& path, StreamId stream,
                                 DeletedGenerations generations,
                                 std::vector<LogFragment>& fragments) {
  const auto is_deleted = [&](const LogFragment& fragment) {
    return fragment.owner && fragment.owner->stream == stream &&
           generations.first <= fragment.owner->generation &&
           fragment.owner->generation <= generations.last;
  };
  if (fragments.empty() || is_file_absent(path)) {
    return {};
  }
  if (std::ranges::any_of(fragments, is_deleted)) {
    Result<LogFile> file = LogFile::open_file_for_erasure(path);
    Result<void> result = file ? Result<void>() : std::unexpected(file.error());
    for (const LogFragment& fragment : fragments) {
      if (result && is_deleted(fragment)) {
        result = file->punch_hole(fragment.offset, fragment.size_bytes);
      }
    }
    if (result = result ? file->sync_file() : result; !result) {
      return result;
    }
    std::erase_if(fragments, is_deleted);
  }
  if (std::ranges::any_of(fragments, [](const LogFragment& fragment) { return !fragment.owner; })) {
    return make_error(
        "{} has damaged or unreadable blocks of an unknown broadcast, which may be deleted media; "
        "remove the file, or restart the relay once it is intact",
        path.string());
  }
  return {};
}

void write_owner_list(const std::filesystem::path& set_aside_path,
                      const std::vector<LogFragment>& fragments) {
  Bytes entries;
  ByteWriter writer(entries);
  for (const LogFragment& fragment : fragments) {
    if (fragment.owner) {
      writer.write_uint<8>(fragment.offset);
      writer.write_uint<8>(fragment.size_bytes);
      writer.write_uint<8>(std::to_underlying(fragment.owner->stream));
      writer.write_uint<8>(fragment.owner->generation);
    }
  }
  Bytes bytes;
  ByteWriter(bytes).write_uint<owner_list_crc_bytes>(compute_crc32c(entries));
  ByteWriter(bytes).write_bytes(entries);
  std::ignore = replace_private_file(get_owner_list_path(set_aside_path), bytes);
}

std::vector<LogFragment> read_owner_list(const std::filesystem::path& set_aside_path) {
  const SharedBytes bytes = read_available_bytes(get_owner_list_path(set_aside_path));
  ByteReader reader(bytes.get_span());
  const uint64_t crc = reader.read_uint<owner_list_crc_bytes>();
  std::vector<LogFragment> fragments;
  if (crc == compute_crc32c(reader.get_remaining())) {
    while (reader.get_remaining().size() >= owner_entry_bytes) {
      fragments.push_back(
          {reader.read_uint<8>(), reader.read_uint<8>(),
           FragmentOwner{static_cast<StreamId>(reader.read_uint<8>()), reader.read_uint<8>()}});
    }
  }
  return fragments;
}

}  // namespace zephyr::storage
