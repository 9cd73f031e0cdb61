#include "wire/route.h"

#include <algorithm>
#include <ranges>

namespace zephyr {
namespace {

constexpr uint64_t destination_flag = 0x80;

}  // namespace

RouteTree prune_route(RouteSpan tree, const SiteSet& sites) {
  // In reverse preorder, the next entry that is shallower than the last kept one is its parent.
  RouteTree pruned;
  for (RouteEntry entry : std::views::reverse(tree)) {
    entry.is_destination = entry.is_destination && sites.contains(entry.site);
    const bool is_ancestor = !pruned.empty() && entry.depth < pruned.back().depth;
    if (entry.is_destination || is_ancestor || entry.depth == tree.front().depth) {
      pruned.push_back(entry);
    }
  }
  std::ranges::reverse(pruned);
  return pruned;
}

void write_route(ByteWriter& writer, RouteSpan tree) {
  writer.write_uint<1>(tree.size());
  for (const RouteEntry& entry : tree) {
    writer.write_uint<1>(std::to_underlying(entry.site));
    writer.write_uint<1>((entry.is_destination ? destination_flag : 0) |
                         (entry.depth - tree.front().depth));
  }
}

RouteTree read_route(ByteReader& reader) {
  const ByteSpan bytes = reader.read_bytes(2 * reader.read_uint<1>());
  RouteTree tree;
  for (size_t offset = 0; offset < bytes.size(); offset += 2) {
    const uint8_t depth = bytes[offset + 1] & max_route_depth;
    if (tree.empty() ? depth != 0 : depth == 0 || depth > tree.back().depth + 1) {
      tree.clear();
      break;
    }
    tree.push_back({.site = static_cast<SiteId>(bytes[offset]),
                    .depth = depth,
                    .is_destination = (bytes[offset + 1] & destination_flag) != 0});
  }
  if (tree.empty()) {
    reader.invalidate();
  }
  return tree;
}

}  // namespace zephyr
