#include "topology/site_id_file.h"

#include <spdlog/spdlog.h>

#include "base/digest.h"

namespace zephyr {
namespace {

constexpr int64_t site_id_format_version = 1;

std::string compute_checksum(const SiteIds& ids) {
  std::string text;
  for (const auto& [name, id] : ids) {
    text += fmt::format("{}={}\n", name, std::to_underlying(id));
  }
  return format_hex_bytes(compute_sha256(to_byte_span(text)));
}

}  // namespace

SiteIds read_site_id_file(const std::filesystem::path& data_directory) {
  const std::filesystem::path file = data_directory / site_id_file_name;
  SiteIds ids;
  if (!exists(file)) {
    return ids;
  }
  try {
    const toml::table document = read_toml_file(file);
    TomlTable root(document);
    root.get_integer("format_version", site_id_format_version, site_id_format_version);
    for (TomlTable& site : root.get_tables("sites")) {
      ids[site.get_string("name")] =
          static_cast<SiteId>(site.get_integer("id", 0, max_site_count - 1));
    }
    if (root.get_string("checksum") != compute_checksum(ids)) {
      throw_error("the site ids do not match their checksum");
    }
  } catch (const std::runtime_error& error) {
    spdlog::error("{} is damaged, so the node asks its peers for the site ids: {}", file.string(),
                  error.what());
    return {};
  }
  return ids;
}

}  // namespace zephyr
