#include "base/site_id_file.h"

#include <sstream>

#include "base/file_io.h"

namespace zephyr {
namespace {

constexpr int64_t format_version = 1;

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
    root.get_integer("format_version", format_version, format_version);
    for (TomlTable& site : root.get_tables("sites")) {
      ids[site.get_string("name")] =
          static_cast<SiteId>(site.get_integer("id", 0, max_site_count - 1));
    }
  } catch (const std::runtime_error& error) {
    throw_error("{}; delete {}, and the node asks its peers for the site ids", error.what(),
                file.string());
  }
  return ids;
}

void write_site_id_file(const std::filesystem::path& data_directory, const SiteIds& ids) {
  toml::array sites;
  for (const auto& [name, id] : ids) {
    sites.push_back(toml::table{{"name", name}, {"id", int64_t{std::to_underlying(id)}}});
  }
  std::ostringstream text;
  text << toml::table{{"format_version", format_version}, {"sites", std::move(sites)}} << '\n';
  write_file_atomically(data_directory / site_id_file_name, text.str(),
                        std::filesystem::perms{0600});
}

}  // namespace zephyr
