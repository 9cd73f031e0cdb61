#pragma once

#include <optional>
#include <span>
#include <string_view>

namespace zephyr {

/// A file built from web/ and embedded in the binary.
struct WebAsset {
  std::string_view name;
  std::string_view content_type;
  std::string_view content;
};

/// Defined in a source file that web/embed_assets.cmake generates.
std::span<const WebAsset> get_web_assets();

/// Returns the asset whose file name is `name`.
inline std::optional<WebAsset> find_web_asset(std::string_view name) {
  for (const WebAsset& asset : get_web_assets()) {
    if (asset.name == name) {
      return asset;
    }
  }
  return std::nullopt;
}

}  // namespace zephyr
