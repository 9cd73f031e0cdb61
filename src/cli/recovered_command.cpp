#include <fmt/chrono.h>
#include <spdlog/spdlog.h>

#include "cli/command_registry.h"
#include "cli/recording_output.h"
#include "relay/relay_config.h"
#include "storage/spool/spool_directory.h"
#include "wire/segment_format.h"

namespace zephyr {
namespace {

struct RecoveredOptions {
  std::filesystem::path data_directory = RelayArguments().data_directory;
  std::string id;
  std::filesystem::path output_path;
};

std::vector<RecoveredRecording> read_recordings(const RecoveredOptions& options) {
  if (!std::filesystem::is_directory(options.data_directory / "segments")) {
    throw_error("{} is not the data directory of a relay; pass --data-dir",
                options.data_directory.string());
  }
  return list_recovered_recordings(options.data_directory / recovered_directory_name);
}

RecoveredRecording get_recording(const RecoveredOptions& options) {
  const std::vector<RecoveredRecording> recordings = read_recordings(options);
  const auto recording = std::ranges::find(recordings, options.id, &RecoveredRecording::id);
  if (recording == recordings.end()) {
    throw_error("{} has no recovered recording {}; `zephyr recovered list` prints the ids",
                options.data_directory.string(), options.id);
  }
  return *recording;
}

void print_recordings(const RecoveredOptions& options) {
  for (const RecoveredRecording& recording : read_recordings(options)) {
    const auto write_time =
        std::chrono::system_clock::to_time_t(std::chrono::file_clock::to_sys(recording.write_time));
    fmt::print("{} {:%Y-%m-%dT%H:%M:%SZ} {} segments {} bytes\n", recording.id,
               fmt::gmtime(write_time), recording.segment_paths.size(), recording.size_bytes);
  }
}

void export_recording(const RecoveredOptions& options) {
  const RecoveredRecording recording = get_recording(options);
  RecordingOutput output(options.output_path);
  size_t damaged_count = 0;
  for (const std::filesystem::path& path : recording.segment_paths) {
    const Result<SharedBytes> bytes = read_spool_file(path);
    const Result<Segment> segment = bytes ? parse_segment(*bytes) : std::unexpected(bytes.error());
    if (segment) {
      output.write_segment(*segment);
    } else {
      ++damaged_count;
      spdlog::error("{}: {}", path.string(), segment.error().message);
    }
  }
  if (damaged_count != 0) {
    throw_error("{} of {} segments are damaged and were left out", damaged_count,
                recording.segment_paths.size());
  }
}

void delete_recording(const RecoveredOptions& options) {
  std::filesystem::remove_all(get_recording(options).segment_paths.front().parent_path());
}

void define_recovered_command(CLI::App& command) {
  command.description(
      "List, export or delete media that no accepted session is proven to have sent");
  command.require_subcommand(1);
  const auto options = std::make_shared<RecoveredOptions>();
  const auto add_action = [&](const std::string& name, const std::string& description,
                              void (*run_action)(const RecoveredOptions&)) {
    CLI::App* const action = command.add_subcommand(name, description);
    action->add_option("--data-dir", options->data_directory, "The relay's data directory")
        ->capture_default_str();
    if (run_action != print_recordings) {
      action->add_option("id", options->id, "As `zephyr recovered list` prints it")->required();
    }
    return action->callback([options, run_action] { run_action(*options); });
  };
  add_action("list", "Print the id, time and size of each recording", print_recordings);
  add_action("export", "Write a recording as an FLV file", export_recording)
      ->add_option("-o,--output", options->output_path,
                   "FLV file to write, or - for the standard output")
      ->required();
  add_action("delete", "Delete a recording", delete_recording);
}

const CommandRegistration recovered_registration("recovered", define_recovered_command);

}  // namespace
}  // namespace zephyr
