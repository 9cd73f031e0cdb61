#include "storage/spool/spool_file.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "wire/segment_format.h"

namespace zephyr {

std::string format_spool_file_name(const SpoolFile& file) {
  const std::string_view state = file.state == SpoolState::proven ? "proven" : "held";
  return fmt::format("{}@{}@{}-{}-{}.{}", file.name.get_text(), format_segment_id(file.key.id),
                     file.epoch.start_nonce, file.epoch.attempt, file.epoch.connection_id,
                     file.key.is_context ? "context" : state);
}

Result<SpoolFile> parse_spool_file_name(std::string_view text) {
  const auto error = make_error(
      "{} is not the name of a spool file; expected STREAM@SEGMENT@NONCE-ATTEMPT-CONNECTION.KIND",
      text);
  const std::vector<std::string> parts = absl::StrSplit(std::string(text), '@');
  if (parts.size() != 3) {
    return error;
  }
  const std::vector<std::string> fields = absl::StrSplit(parts[2], absl::ByAnyChar("-."));
  const Result<StreamName> name = StreamName::parse(parts[0]);
  const Result<SegmentId> id = name ? parse_segment_id(name->get_id(), parts[1]) : error;
  Epoch epoch;
  if (!id || fields.size() != 4 || !absl::SimpleAtoi(fields[0], &epoch.start_nonce) ||
      !absl::SimpleAtoi(fields[1], &epoch.attempt) ||
      !absl::SimpleAtoi(fields[2], &epoch.connection_id)) {
    return error;
  }
  epoch.generation = id->generation;
  const SpoolFile file{{*id, fields[3] == "context"},
                       *name,
                       epoch,
                       fields[3] == "proven" ? SpoolState::proven : SpoolState::held};
  return format_spool_file_name(file) == text ? Result<SpoolFile>(file) : error;
}

}  // namespace zephyr
