#include "relay/stored_configuration.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <cstring>

#include "base/file_io.h"
#include "session/older_release_cells.h"
#include "topology/site_id_file.h"

namespace zephyr {

LocalConfiguration read_stored_configuration(const std::filesystem::path& data_directory) {
  const std::filesystem::path file = data_directory / configuration_file_name;
  try {
    return exists(file)
               ? get_value_or_throw(LocalConfiguration::decode_state(to_byte_span(read_file(file))))
               : LocalConfiguration();
  } catch (const std::runtime_error& error) {
    spdlog::error("{} is damaged, so the node asks its peers for the configuration: {}",
                  file.string(), error.what());
    return {};
  }
}

Result<void> write_stored_configuration(const std::filesystem::path& data_directory,
                                        ByteSpan state) {
  try {
    write_file_atomically(data_directory / configuration_file_name, to_string_view(state),
                          std::filesystem::perms{0600});
    if (fsync(open_directory(data_directory).get_value()) != 0) {
      return make_error("cannot sync {}: {}", data_directory.string(), std::strerror(errno));
    }
    return {};
  } catch (const std::runtime_error& error) {
    return make_error("{}", error.what());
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
