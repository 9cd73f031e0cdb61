#include "storage/spool/spool_check.h"

#include <algorithm>

#include "storage/file_system.h"
#include "storage/spool/ledger_format.h"
#include "storage/spool/spool_disk.h"

namespace zephyr {
namespace {

void check_loss_ledger(const std::filesystem::path& path, DamageReport& damage_report) {
  const SharedBytes bytes = read_available_bytes(path, &damage_report);
  for (ByteSpan remaining = bytes.get_span(); !remaining.empty();) {
    // A slot has zeros until its first write.
    if (const ByteSpan slot = take_front(remaining, SpoolDisk::ledger_slot_bytes);
        std::ranges::any_of(slot, std::identity()) && !storage::parse_ledger(slot)) {
      damage_report.add_file(path, "the count of lost segments may be too low");
    }
  }
}

/// An empty journal has no files, so two empty marker files tell it from a deleted one.
void check_journal_markers(const std::filesystem::path& data_directory,
                           DamageReport& damage_report) {
  const std::filesystem::path journal = data_directory / "spool/journal";
  const std::filesystem::path inner_marker = data_directory / "spool/journal-index/marker";
  const std::filesystem::path outer_marker = data_directory / "journal-marker";
  if (is_file_absent(inner_marker)) {
    if (std::error_code error;
        std::filesystem::exists(outer_marker, error) && std::filesystem::is_empty(journal, error)) {
      damage_report.add_file(
          journal, "it has been deleted with its index; the frames of open segments may be lost");
    }
    if (!replace_private_file(inner_marker, {})) {
      return;
    }
  }
  if (is_file_absent(outer_marker)) {
    std::ignore = replace_private_file(outer_marker, {});
  }
}

}  // namespace

void check_spool_files(const std::filesystem::path& data_directory, DamageReport& damage_report) {
  check_loss_ledger(data_directory / "spool/loss-ledger", damage_report);
  check_journal_markers(data_directory, damage_report);
}

}  // namespace zephyr
