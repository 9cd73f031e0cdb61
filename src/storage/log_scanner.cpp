#include "storage/log_scanner.h"

#include <fmt/ranges.h>

#include "storage/log_erasures.h"
#include "storage/log_file.h"
#include "wire/segment_format.h"

namespace zephyr::storage {
namespace {

constexpr size_t crc_bytes = 4;

std::vector<LogFragment> create_record_fragments(
    const std::vector<std::pair<SegmentRecord, uint64_t>>& records) {
  std::vector<LogFragment> fragments;
  fragments.reserve(records.size());
  for (const auto& [record, offset] : records) {
    fragments.push_back(create_record_fragment(record, offset));
  }
  return fragments;
}

/// For a log file that cannot be opened. Only a finished summary, or one that has every block of
/// the file, excludes further broadcasts.
std::vector<LogFragment> list_summary_fragments(const std::filesystem::path& path,
                                                std::optional<uint64_t> manifest_salt) {
  const std::optional<uint64_t> summary_salt = read_summary_salt(path);
  if (const auto entries =
          summary_salt ? read_summary_entries(path, *summary_salt) : std::nullopt) {
    return create_record_fragments(parse_summary_entries(*entries));
  }
  std::vector<LogFragment> fragments;
  if (manifest_salt) {
    fragments = create_record_fragments(read_verified_records(path, *manifest_salt));
  }
  uint64_t end_offset = log_block_bytes;
  for (const LogFragment& fragment : fragments) {
    end_offset += fragment.offset == end_offset ? fragment.size_bytes : 0;
  }
  if (std::error_code error; std::filesystem::file_size(path, error) > end_offset || error) {
    fragments.push_back({.is_unreadable = true});
  }
  return fragments;
}

class LogScanner {
 public:
  LogScanner(std::filesystem::path path, LogFile file, uint64_t file_bytes, DamageReport& report)
      : path_(std::move(path)), file_(std::move(file)), file_bytes_(file_bytes), report_(report) {}

  LogScan scan_file(std::optional<uint64_t> manifest_salt) && {
    const std::optional<uint64_t> summary_salt = read_summary_salt(path_);
    // A crash can leave a new file before its first write.
    if (file_bytes_ == 0 && !summary_salt) {
      return {};
    }
    header_ = parse_file_header(read_bytes(0, log_header_bytes).get_span());
    if (header_.is_intact && header_.version != log_version) {
      throw_error("{} has format version {}; this build reads version {}", path_.string(),
                  header_.version, log_version);
    }
    scan_.salt = header_.is_intact ? std::optional(header_.salt) : std::nullopt;
    if (!summary_salt || !try_scan_summary(header_.is_intact ? header_.salt : *summary_salt)) {
      if (summary_salt) {
        report_.add_file(get_summary_path(path_), "its log file is read in full instead");
      }
      is_salt_known_ = header_.is_intact || manifest_salt;
      is_salt_replaced_ = !header_.is_intact && manifest_salt && manifest_salt != header_.salt;
      header_.salt = is_salt_replaced_ ? *manifest_salt : header_.salt;
      scan_blocks(create_record_fragments(read_verified_records(path_, header_.salt)));
      finish_scan();
    }
    if (file_bytes_ < log_block_bytes) {
      scan_.remainder = std::max(scan_.remainder, LogRemainder::damaged);
    }
    report_damage();
    return std::move(scan_);
  }

  std::vector<LogFragment> list_fragments() && {
    header_ = parse_file_header(read_bytes(0, log_header_bytes).get_span());
    is_salt_known_ = header_.is_intact;
    scan_blocks(read_owner_list(path_));
    for (const auto& [record, offset] : scan_.records) {
      scan_.fragments.push_back(create_record_fragment(record, offset));
    }
    return std::move(scan_.fragments);
  }

  std::optional<ErasedRanges> check_indexed_file(uint64_t salt) && {
    header_ = parse_file_header(read_bytes(0, log_header_bytes).get_span());
    if (!header_.is_intact || header_.version != log_version || header_.salt != salt) {
      return std::nullopt;
    }
    ErasedRanges ranges = list_erased_ranges();
    return scan_.remainder == LogRemainder::none ? std::optional(std::move(ranges)) : std::nullopt;
  }

 private:
  /// Returns an empty range for bytes that are unreadable or beyond the end.
  SharedBytes read_bytes(uint64_t offset, size_t size) {
    SharedBytes bytes = file_.read_bytes(offset, size).value_or(SharedBytes());
    if (bytes.empty() && offset + size <= file_bytes_) {
      scan_.remainder = LogRemainder::unreadable;
    }
    return bytes;
  }

  /// Returns the size of the erased record at `offset` whose hole has become zeros, or else 0.
  uint64_t find_filled_hole(uint64_t offset) {
    const auto erasure = erasures_.find(offset);
    // A power failure can leave zeros at the end of the erasure list.
    if (erasure == erasures_.end() || erasure->second == 0 ||
        erasure->second % log_block_bytes != 0 ||
        erasure->second > get_log_record_size(max_segment_bytes)) {
      return 0;
    }
    const SharedBytes bytes = read_bytes(offset, erasure->second);
    const bool is_zero =
        to_string_view(bytes.get_span()).find_first_not_of('\0') == std::string_view::npos;
    return is_zero ? bytes.size() : 0;
  }

  /// Summaries and indexes never change, so the holes tell which records have been erased.
  ErasedRanges list_erased_ranges() {
    ErasedRanges ranges;
    for (uint64_t offset = log_block_bytes; offset < file_bytes_;) {
      const FileRange data = file_.find_data(offset);
      if (data.start > offset) {
        ranges.ends[offset] = std::min(data.start, file_bytes_);
      }
      offset = std::max(data.end, offset + log_block_bytes);
    }
    for (const auto& [offset, size_bytes] : erasures_) {
      if (!ranges.contains(offset) && find_filled_hole(offset) != 0) {
        ranges.ends[offset] = offset + log_block_bytes;
      }
    }
    return ranges;
  }

  bool try_scan_summary(uint64_t salt) {
    const std::optional<Bytes> entry_bytes = read_summary_entries(path_, salt);
    if (!entry_bytes) {
      return false;
    }
    const ErasedRanges erased_ranges = list_erased_ranges();
    scan_.records = parse_summary_entries(*entry_bytes);
    std::erase_if(scan_.records,
                  [&](const auto& entry) { return erased_ranges.contains(entry.second); });
    for (auto& [record, offset] : scan_.records) {
      record.is_suspect = offset + log_header_bytes + record.size_bytes > file_bytes_;
    }
    return true;
  }

  /// `owned_ranges` give the owners of the blocks outside any record.
  void scan_blocks(std::vector<LogFragment> owned_ranges) {
    std::ranges::sort(owned_ranges, {}, &LogFragment::offset);
    const auto find_owner = [&](uint64_t position) -> std::optional<FragmentOwner> {
      const auto next = std::ranges::upper_bound(owned_ranges, position, {}, &LogFragment::offset);
      if (next == owned_ranges.begin()) {
        return std::nullopt;
      }
      const LogFragment& range = *std::prev(next);
      return position < range.offset + range.size_bytes ? range.owner : std::nullopt;
    };
    uint64_t offset = log_block_bytes;
    uint64_t last_record_end = offset;
    // Reached from the start of the file or from a valid tag, through whole records.
    uint64_t proven_offset = offset;
    const std::map<uint64_t, uint64_t> synced_ranges = read_synced_ranges(path_);
    const auto is_inside_record = [&](uint64_t position) {
      const auto next = synced_ranges.lower_bound(position);
      return next != synced_ranges.begin() && position < std::prev(next)->second;
    };
    missing_count_ = std::distance(synced_ranges.lower_bound(file_bytes_), synced_ranges.end());
    if (missing_count_ != 0) {
      scan_.remainder = std::max(scan_.remainder, LogRemainder::damaged);
    }
    while ((offset = file_.find_data(offset).start) < file_bytes_) {
      if (const uint64_t hole_bytes = find_filled_hole(offset); hole_bytes != 0) {
        offset += hole_bytes;
        continue;
      }
      // A payload can imitate a record, so bytes without a valid tag count only where a record
      // must start, unless the salt that the tags need may be lost.
      auto record = read_record(
          offset, offset == last_record_end || (!is_salt_known_ && !is_inside_record(offset)));
      if (record) {
        for (auto erasure = erasures_.lower_bound(proven_offset);
             erasure != erasures_.end() && erasure->first == proven_offset &&
             proven_offset < offset;
             ++erasure) {
          proven_offset += erasure->second;
        }
        last_record_end = offset + get_log_record_size(record->size_bytes);
        record->is_salvaged &= offset != proven_offset && !synced_ranges.contains(offset);
        proven_offset = record->is_salvaged ? proven_offset : last_record_end;
        scan_.records.emplace_back(std::move(*record), std::exchange(offset, last_record_end));
      } else {
        scan_.remainder = std::max(scan_.remainder, LogRemainder::damaged);
        ++unassigned_block_count_;
        add_fragment(offset, find_owner(offset));
        offset += log_block_bytes;
      }
    }
  }

  [[nodiscard]] bool is_zero_block(uint64_t offset) {
    const SharedBytes block = read_bytes(offset, std::min(log_block_bytes, file_bytes_ - offset));
    return !block.empty() &&
           to_string_view(block.get_span()).find_first_not_of('\0') == std::string_view::npos;
  }

  void add_fragment(uint64_t offset, std::optional<FragmentOwner> owner) {
    // Zeros, which a power failure or the copy of a hole leaves, are no media.
    if (!owner && is_zero_block(offset)) {
      return;
    }
    std::vector<LogFragment>& fragments = scan_.fragments;
    if (fragments.empty() || fragments.back().offset + fragments.back().size_bytes != offset ||
        fragments.back().owner != owner) {
      fragments.push_back({offset, 0, owner});
    }
    fragments.back().size_bytes += log_block_bytes;
    fragments.back().is_unreadable = scan_.remainder == LogRemainder::unreadable;
  }

  void finish_scan() {
    if (const auto synced = file_.sync_file(); !synced) {
      report_.add_file(path_, synced.error().message);
    } else if (scan_.remainder == LogRemainder::none && !is_salt_replaced_ &&
               salvaged_count_ + count_suspects() == 0) {
      write_summary();
    }
  }

  std::optional<SegmentRecord> read_record(uint64_t offset, bool may_salvage) {
    const SharedBytes header = read_bytes(offset, log_header_bytes);
    if (header.empty()) {
      return std::nullopt;
    }
    auto record = parse_log_header(header.get_span(), header_.salt + offset);
    if (!record) {
      return may_salvage ? salvage_record(offset, header.get_span()) : std::nullopt;
    }
    const SharedBytes bytes = read_bytes(offset, log_header_bytes + record->size_bytes);
    record->is_suspect =
        bytes.empty() || !verify_segment(bytes.get_span().subspan(log_header_bytes));
    return record;
  }

  /// Rebuilds a damaged `header` from its segment, which has an id and a checksum of its own.
  std::optional<SegmentRecord> salvage_record(uint64_t offset, ByteSpan header) {
    const SharedBytes segment(read_segment_of_unknown_size(offset));
    // A payload can imitate the CRC of a shorter segment, but not the lengths of the frames.
    const Result<Segment> parsed = parse_segment(segment);
    if (!parsed) {
      return std::nullopt;
    }
    const SegmentHeader& verified = parsed->header;
    ++salvaged_count_;
    return SegmentRecord{.name = salvage_stream_name(header, verified.id.stream),
                         .id = verified.id,
                         .size_bytes = static_cast<uint32_t>(segment.size()),
                         .checksum = verified.checksum,
                         .duration = verified.duration,
                         .recorded_uptime = unknown_uptime,
                         .is_salvaged = true};
  }

  /// A segment ends with its CRC, which only zero padding follows in the record's last block.
  Bytes read_segment_of_unknown_size(uint64_t offset) {
    Bytes segment;
    uint32_t crc = 0;
    size_t crc_input_bytes = 0;
    for (; offset < file_bytes_ && segment.size() < max_segment_bytes; offset += log_block_bytes) {
      const SharedBytes block = read_bytes(offset, std::min(log_block_bytes, file_bytes_ - offset));
      const size_t skipped_bytes = segment.empty() ? log_header_bytes : 0;
      if (block.size() <= skipped_bytes) {
        break;
      }
      ByteWriter(segment).write_bytes(block.get_span().subspan(skipped_bytes));
      if (!to_string_view(segment).starts_with("ZSEG")) {
        break;
      }
      const size_t nonzero_end = to_string_view(segment).find_last_not_of('\0') + 1;
      // The CRC itself may end with zeros.
      for (size_t end = std::max(nonzero_end, crc_input_bytes + crc_bytes);
           end <= std::min(nonzero_end + crc_bytes, segment.size()); ++end) {
        const ByteSpan candidate = ByteSpan(segment).first(end);
        crc = compute_crc32c(candidate.first(end - crc_bytes).subspan(crc_input_bytes), crc);
        crc_input_bytes = end - crc_bytes;
        if (crc == read_segment_checksum(candidate)) {
          segment.resize(end);
          return segment;
        }
      }
    }
    return {};
  }

  void write_summary() const {
    LogSummaryWriter summary(path_);
    for (const auto& [record, offset] : scan_.records) {
      summary.add_entry(offset, encode_log_header(record, header_.salt + offset));
    }
    summary.finish_summary(header_.salt);
  }

  [[nodiscard]] size_t count_suspects() const {
    return std::ranges::count_if(scan_.records,
                                 [](const auto& entry) { return entry.first.is_suspect; });
  }

  void report_damage() const {
    std::vector<std::string> findings;
    if (scan_.remainder == LogRemainder::unreadable) {
      findings.emplace_back("reads failed");
    }
    if (!header_.is_intact) {
      findings.emplace_back("the file header is invalid");
    }
    if (file_bytes_ % log_block_bytes != 0) {
      findings.emplace_back("the file is truncated");
    }
    const size_t suspect_count = count_suspects();
    for (const auto& [label, count] : {std::pair{"salvaged records", salvaged_count_},
                                       {"records beyond the end of the file", missing_count_},
                                       {"torn or corrupt records", suspect_count},
                                       {"blocks outside any record", unassigned_block_count_}}) {
      if (count != 0) {
        findings.push_back(fmt::format("{}: {}", label, count));
      }
    }
    if (!findings.empty()) {
      report_.add_file(path_, fmt::format("{}; usable records: {}", fmt::join(findings, "; "),
                                          scan_.records.size() - suspect_count));
    }
  }

  const std::filesystem::path path_;
  LogFile file_;
  const uint64_t file_bytes_;
  DamageReport& report_;
  const std::map<uint64_t, uint64_t> erasures_ = read_erasures(path_, report_);
  LogFileHeader header_;
  bool is_salt_known_ = false;
  bool is_salt_replaced_ = false;
  LogScan scan_;
  size_t salvaged_count_ = 0;
  size_t missing_count_ = 0;
  size_t unassigned_block_count_ = 0;
};

}  // namespace

LogScan scan_log_file(const std::filesystem::path& path, std::optional<uint64_t> manifest_salt,
                      DamageReport& damage_report) {
  auto file = LogFile::open_file(path);
  std::error_code error;
  const uint64_t file_bytes = std::filesystem::file_size(path, error);
  if (!file || error) {
    damage_report.add_file(path, file ? error.message() : file.error().message);
    return {.remainder = LogRemainder::unreadable,
            .fragments = list_summary_fragments(path, manifest_salt)};
  }
  return LogScanner(path, std::move(*file), file_bytes, damage_report).scan_file(manifest_salt);
}

std::vector<LogFragment> scan_set_aside_file(const std::filesystem::path& path,
                                             DamageReport& damage_report) {
  auto file = LogFile::open_file(path);
  std::error_code error;
  const uint64_t file_bytes = std::filesystem::file_size(path, error);
  if (!file || error) {
    return {{.is_unreadable = true}};
  }
  return LogScanner(path, std::move(*file), file_bytes, damage_report).list_fragments();
}

std::optional<ErasedRanges> check_indexed_file(const std::filesystem::path& path, uint64_t salt,
                                               uint64_t min_bytes, DamageReport& damage_report) {
  auto file = LogFile::open_file(path);
  std::error_code error;
  const uint64_t file_bytes = std::filesystem::file_size(path, error);
  if (!file || error || file_bytes < min_bytes || file_bytes % log_block_bytes != 0) {
    return std::nullopt;
  }
  return LogScanner(path, std::move(*file), file_bytes, damage_report).check_indexed_file(salt);
}

}  // namespace zephyr::storage
