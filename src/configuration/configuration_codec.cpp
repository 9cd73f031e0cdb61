#include "configuration/configuration_codec.h"

#include <zlib.h>

#include <cmath>
#include <ranges>

#include "base/byte_codec.h"
#include "topology/catalog_placement.h"
#include "topology/cell_map.h"
#include "wire/common_codec.h"

namespace zephyr {
namespace {

constexpr size_t max_uncompressed_bytes = size_t{16} << 20;

void to_proto(const Topology& topology, configuration_proto::Topology* output) {
  output->set_version(topology.version);
  output->set_is_site_change_announced(topology.is_site_change_announced);
  for (const SiteSpec& site : topology.sites) {
    configuration_proto::Site& encoded = *output->add_sites();
    encoded.set_id(std::to_underlying(site.id));
    encoded.set_name(site.name);
    encoded.set_region(site.region);
    encoded.set_latitude(site.latitude);
    encoded.set_longitude(site.longitude);
    encoded.set_is_drained(site.is_drained);
    encoded.set_catalog_width(site.catalog_width);
    encoded.set_next_catalog_width(site.next_catalog_width);
    encoded.set_is_outside_catalog(site.is_outside_catalog);
    for (const NodeSpec& node : site.nodes) {
      configuration_proto::Node& encoded_node = *encoded.add_nodes();
      encoded_node.set_backbone_address(node.backbone_address);
      encoded_node.set_native_address(node.native_address);
      encoded_node.set_rtmp_url(node.rtmp_url);
      encoded_node.set_http_url(node.http_url);
    }
  }
  for (const LinkSpec& link : topology.links) {
    configuration_proto::Link& encoded = *output->add_links();
    encoded.set_first(std::to_underlying(link.first));
    encoded.set_second(std::to_underlying(link.second));
    encoded.set_capacity_mbps(link.capacity_mbps);
    encoded.set_is_drained(link.is_drained);
  }
  for (const CellSpec& cell : topology.cells) {
    configuration_proto::Cell& encoded = *output->add_cells();
    encoded.set_region(cell.region);
    encoded.set_version(cell.version);
    encoded.set_term(cell.term);
    encoded.set_is_hash_target(cell.is_hash_target);
    encoded.set_phase(std::to_underlying(cell.phase));
    for (const NodeId member : cell.members) {
      encoded.add_members(pack_node_id(member));
    }
  }
}

/// Takes the sites and links from `network`, and the cells and the version from `input`.
Topology from_proto(const configuration_proto::Topology& input,
                    const configuration_proto::Topology& network) {
  Topology topology{.version = input.version(),
                    .is_site_change_announced = input.is_site_change_announced()};
  for (const configuration_proto::Site& site : network.sites()) {
    topology.sites.push_back({static_cast<SiteId>(site.id()),
                              site.name(),
                              site.region(),
                              site.latitude(),
                              site.longitude(),
                              {},
                              site.is_drained(),
                              static_cast<NodeIndex>(site.catalog_width()),
                              static_cast<NodeIndex>(site.next_catalog_width()),
                              site.is_outside_catalog()});
    for (const configuration_proto::Node& node : site.nodes()) {
      topology.sites.back().nodes.push_back(
          {node.backbone_address(), node.native_address(), node.rtmp_url(), node.http_url()});
    }
  }
  for (const configuration_proto::Link& link : network.links()) {
    topology.links.push_back({static_cast<SiteId>(link.first()), static_cast<SiteId>(link.second()),
                              link.capacity_mbps(), link.is_drained()});
  }
  for (const configuration_proto::Cell& cell : input.cells()) {
    topology.cells.push_back({cell.region(),
                              cell.version(),
                              {},
                              cell.term(),
                              cell.is_hash_target(),
                              static_cast<CellPhase>(cell.phase())});
    std::ranges::transform(cell.members(), std::back_inserter(topology.cells.back().members),
                           unpack_node_id);
  }
  return topology;
}

bool is_valid_topology(const Topology& topology) {
  const auto is_valid_site = [&](const SiteSpec& site) {
    const auto is_valid_width = [&](NodeIndex width) {
      return width <= site.nodes.size() &&
             (width == 0 || width == get_default_catalog_width(width));
    };
    return std::to_underlying(site.id) < max_site_count && topology.find_site(site.id) == &site &&
           topology.find_site(site.name) == &site && !site.nodes.empty() &&
           site.nodes.size() <= max_nodes_per_site && is_valid_width(site.catalog_width) &&
           is_valid_width(site.next_catalog_width) && std::abs(site.latitude) <= 90 &&
           std::abs(site.longitude) <= 180 &&
           std::ranges::count(topology.cells, site.region, &CellSpec::region) != 0;
  };
  const auto is_valid_link = [&](const LinkSpec& link) {
    return link.first != link.second && topology.find_site(link.first) &&
           topology.find_site(link.second) && link.capacity_mbps > 0;
  };
  const auto is_valid_cell = [&](const CellSpec& cell) {
    return !cell.members.empty() && cell.members.size() <= max_cell_size &&
           cell.phase <= CellPhase::rebuilding &&
           std::ranges::count(topology.cells, cell.region, &CellSpec::region) == 1 &&
           std::ranges::all_of(cell.members, [&](NodeId member) {
             return topology.find_node(member) && std::ranges::count(cell.members, member) == 1;
           });
  };
  return !topology.is_provisional() && std::ranges::all_of(topology.sites, is_valid_site) &&
         std::ranges::all_of(topology.links, is_valid_link) &&
         std::ranges::all_of(topology.cells, is_valid_cell) &&
         std::ranges::any_of(topology.cells, &CellSpec::is_hash_target);
}

bool is_valid_configuration(const Configuration& configuration) {
  // An announced change has not added its cells yet.
  const size_t cell_count = configuration.topology.is_site_change_announced
                                ? configuration.topology.cells.size()
                                : configuration.target.cells.size();
  return is_valid_topology(configuration.topology) && is_valid_topology(configuration.target) &&
         std::ranges::equal(configuration.topology.cells,
                            configuration.target.cells | std::views::take(cell_count), {},
                            &CellSpec::region, &CellSpec::region) &&
         !configuration.voters.empty() && configuration.voters.size() <= max_voter_count;
}

}  // namespace

Bytes encode_configuration(const Configuration& configuration) {
  configuration_proto::Document document;
  document.set_deployment_id(configuration.deployment_id);
  document.set_is_forced(configuration.is_forced);
  document.set_has_assumed_site_ids(configuration.has_assumed_site_ids);
  for (const auto& [former_name, name] : configuration.renamed_regions) {
    configuration_proto::RenamedRegion& encoded = *document.add_renamed_regions();
    encoded.set_former_name(former_name);
    encoded.set_name(name);
  }
  to_proto(configuration.topology, document.mutable_topology());
  to_proto(configuration.target, document.mutable_target());
  if (configuration.target.sites == configuration.topology.sites &&
      configuration.target.links == configuration.topology.links) {
    document.mutable_target()->clear_sites();
    document.mutable_target()->clear_links();
  }
  for (const auto& [name, id] : configuration.site_ids) {
    configuration_proto::SiteId& encoded = *document.add_site_ids();
    encoded.set_name(name);
    encoded.set_id(std::to_underlying(id));
  }
  for (const Voter& voter : configuration.voters) {
    configuration_proto::Voter& encoded = *document.add_voters();
    encoded.set_node(pack_node_id(voter.node));
    encoded.set_boot_id(std::to_underlying(voter.boot_id));
  }
  for (const auto& [region, node] : configuration.recovering_members) {
    configuration_proto::RecoveringMember& encoded = *document.add_recovering_members();
    encoded.set_region(region);
    encoded.set_node(pack_node_id(node));
  }
  const Bytes message = serialize_message(document);
  Bytes output;
  ByteWriter(output).write_varint(message.size());
  const size_t header_size = output.size();
  uLongf size = compressBound(message.size());
  output.resize(header_size + size);
  compress(&output[header_size], &size, message.data(), message.size());
  output.resize(header_size + size);
  return output;
}

Result<Configuration> decode_configuration(ByteSpan bytes) {
  ByteReader reader(bytes);
  Bytes message(std::min(reader.read_varint(), max_uncompressed_bytes));
  uLongf size = message.size();
  const ByteSpan compressed = reader.get_remaining();
  const bool is_complete =
      uncompress(message.data(), &size, compressed.data(), compressed.size()) == Z_OK &&
      size == message.size();
  const auto document =
      is_complete ? parse_message<configuration_proto::Document>(message) : std::nullopt;
  if (!document) {
    return make_error("the configuration document of {} bytes is malformed", bytes.size());
  }
  const configuration_proto::Topology& target = document->target();
  Configuration configuration{
      document->deployment_id(), from_proto(document->topology(), document->topology()),
      from_proto(target, target.sites().empty() ? document->topology() : target)};
  configuration.is_forced = document->is_forced();
  configuration.has_assumed_site_ids = document->has_assumed_site_ids();
  for (const configuration_proto::RenamedRegion& region : document->renamed_regions()) {
    configuration.renamed_regions[region.former_name()] = region.name();
  }
  for (const configuration_proto::SiteId& site : document->site_ids()) {
    configuration.site_ids[site.name()] = static_cast<SiteId>(site.id());
  }
  for (const configuration_proto::Voter& voter : document->voters()) {
    configuration.voters.push_back({unpack_node_id(voter.node()), BootId{voter.boot_id()}});
  }
  for (const configuration_proto::RecoveringMember& member : document->recovering_members()) {
    configuration.recovering_members.emplace(member.region(), unpack_node_id(member.node()));
  }
  if (!is_valid_configuration(configuration)) {
    return make_error("version {} of the configuration has an invalid site, link, cell or voter",
                      configuration.topology.version);
  }
  return configuration;
}

uint64_t compute_content_digest(const Topology& topology) {
  configuration_proto::Topology encoded;
  to_proto(normalize_topology(topology), &encoded);
  return compute_short_digest(serialize_message(encoded));
}

uint64_t compute_founding_digest(const Topology& topology) {
  Topology founded = create_configuration(topology, 0).topology;
  for (SiteSpec& site : founded.sites) {
    for (NodeSpec& node : site.nodes) {
      node.backbone_address.clear();
    }
  }
  return compute_content_digest(founded);
}

}  // namespace zephyr
