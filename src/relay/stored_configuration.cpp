#include "relay/stored_configuration.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstring>

#include "base/file_io.h"
#include "relay/recovery_declaration.h"
#include "session/entry_table.h"
#include "session/older_release_cells.h"
#include "storage/file_identity.h"
#include "storage/file_system.h"
#include "topology/site_id_file.h"

namespace zephyr {

namespace {

using storage::file_identity_bytes;
using storage::read_file_identity;

Result<LocalConfiguration> read_configuration_file(const std::filesystem::path& file,
                                                   bool is_declared) {
  try {
    if (!exists(file)) {
      return {};
    }
    const std::string text = read_file(file);
    const ByteSpan content = to_byte_span(text);
    const size_t state_size = content.size() - std::min(content.size(), file_identity_bytes);
    LocalConfiguration local =
        get_value_or_throw(LocalConfiguration::decode_state(content.first(state_size)));
    if (is_declared) {
      local.confirm_document();
    } else if (!std::ranges::equal(content.subspan(state_size),
                                   get_value_or_throw(read_file_identity(file)))) {
      local.mark_restored();
    }
    return local;
  } catch (const std::runtime_error& error) {
    return make_error("{}", error.what());
  }
}

}  // namespace

LocalConfiguration read_stored_configuration(const std::filesystem::path& data_directory) {
  return read_configuration_file(data_directory / configuration_file_name,
                                 read_recovery_declaration(data_directory) != 0)
      .value_or(LocalConfiguration());
}

bool is_configuration_copied(const std::filesystem::path& data_directory) {
  const auto local =
      read_configuration_file(data_directory / configuration_file_name, /*is_declared=*/false);
  return local && local->is_restored();
}

void report_damaged_configuration(const std::filesystem::path& data_directory,
                                  DamageReport& damage_report) {
  const std::filesystem::path file = data_directory / configuration_file_name;
  if (const auto local = read_configuration_file(file, /*is_declared=*/false); !local) {
    damage_report.add_file(
        file, "the node asks its peers for the configuration: " + local.error().message);
  }
}

Result<void> write_stored_configuration(const std::filesystem::path& data_directory,
                                        ByteSpan state) {
  try {
    const std::filesystem::path file = data_directory / configuration_file_name;
    const std::filesystem::path staged_file = file.string() + ".new";
    write_file_atomically(staged_file, to_string_view(state), std::filesystem::perms{0600});
    const Bytes identity = get_value_or_throw(read_file_identity(staged_file));
    const FileDescriptor output(open(staged_file.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC));
    if (std::cmp_not_equal(write(output.get_value(), identity.data(), identity.size()),
                           identity.size()) ||
        fsync(output.get_value()) != 0) {
      return make_error("cannot write {}: {}", staged_file.string(), std::strerror(errno));
    }
    rename(staged_file, file);
    if (fsync(open_directory(data_directory).get_value()) != 0) {
      return make_error("cannot sync {}: {}", data_directory.string(), std::strerror(errno));
    }
    return {};
  } catch (const std::runtime_error& error) {
    return make_error("{}", error.what());
  }
}

void reject_other_deployment(const std::filesystem::path& data_directory,
                             uint64_t previous_deployment_id, const LocalConfiguration& local) {
  const Configuration* configuration = local.find_configuration();
  const uint64_t file_id = local.find_file() != nullptr ? local.find_file()->deployment_id : 0;
  const uint64_t id = configuration != nullptr ? configuration->deployment_id : file_id;
  if (previous_deployment_id != 0 && id != 0 && id != previous_deployment_id) {
    throw_error(
        "{} has the data of deployment {:016x}, but this node belongs to deployment {:016x}; empty "
        "that directory, or use another --data-dir",
        data_directory.string(), previous_deployment_id, id);
  }
}

void reject_lone_relay_history(const std::filesystem::path& data_directory,
                               const KeyValueStore& metadata, const Topology& topology) {
  constexpr std::string_view lone_region = "local";
  if (std::ranges::count(topology.sites, lone_region, &SiteSpec::region) != 0) {
    return;
  }
  bool has_stream = false;
  metadata.scan_prefix(format_entry_key_prefix(lone_region),
                       [&](std::string_view, ByteSpan) { has_stream = true; });
  if (has_stream) {
    throw_error(
        "{} has the streams of a lone relay, which cannot become part of a deployment; download "
        "the recordings that you need from that relay, and empty the directory, or use another "
        "--data-dir",
        data_directory.string());
  }
}

void remove_superseded_configuration(const std::filesystem::path& data_directory) {
  // Later releases write the second file right after the first, and release 0.3.1 only the first.
  constexpr Duration max_write_interval = 1s;
  std::error_code commit_error;
  std::error_code mirror_error;
  const auto commit_time = last_write_time(data_directory / "metadata/commit-count", commit_error);
  const auto mirror_time = last_write_time(data_directory / "metadata-commits", mirror_error);
  if (commit_error || mirror_error || commit_time <= mirror_time + max_write_interval ||
      !exists(data_directory / site_id_file_name)) {
    return;
  }
  // The times of a copy prove nothing, and no rollback may follow a change.
  const std::filesystem::path file = data_directory / configuration_file_name;
  if (const auto local = read_configuration_file(file, /*is_declared=*/false);
      local && !local->is_restored() && local->find_configuration() != nullptr &&
      local->find_configuration()->topology.version == 1) {
    std::filesystem::remove(file);
    get_value_or_throw(sync_directory(data_directory));
  }
}

void migrate_configuration(const SiteIds& site_ids, const KeyValueStore& metadata,
                           LocalConfiguration& local) {
  Topology topology = local.find_file()->topology;
  const uint64_t region_digest = CellMap(topology).get_region_digest();
  topology.cells = read_older_release_cells(metadata);
  if (topology.cells.empty()) {
    return;
  }
  const size_t cell_count = topology.cells.size();
  Configuration migrated = create_configuration(std::move(topology), 0, site_ids);
  if (migrated.topology.cells.size() != cell_count ||
      CellMap(migrated.topology).get_region_digest() != region_digest ||
      !decode_configuration(encode_configuration(migrated))) {
    throw_error(
        "{} has other regions than the cells in the data directory, or lacks one of their members. "
        "Upgrade with the file that the deployment runs with, and change it afterwards. If this "
        "node has missed a change, delete its {}, and it takes the cells of its peers",
        local.find_file()->name, site_id_file_name);
  }
  local.set_configuration(std::move(migrated));
}

}  // namespace zephyr
