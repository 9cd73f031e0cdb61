#include "configuration/local_configuration.h"

#include "base/byte_codec.h"
#include "base/digest.h"
#include "configuration/change_planner.h"
#include "wire/common_codec.h"

namespace zephyr {
namespace {

constexpr std::string_view stale_file_remedy = "edit the output of `zephyr topology show` instead";

}  // namespace

Result<LocalConfiguration> LocalConfiguration::decode_state(ByteSpan stored_state) {
  LocalConfiguration local;
  ByteReader reader(stored_state);
  const ByteSpan checksum = reader.read_bytes(sizeof(Digest));
  auto state = parse_message<configuration_proto::StoredState>(reader.get_remaining());
  if (!state || !std::ranges::equal(checksum, compute_sha256(reader.get_remaining()))) {
    return make_error("its {} bytes do not match their checksum", stored_state.size());
  }
  local.state_ = std::move(*state);
  Result<Configuration> configuration = decode_configuration(local.get_document());
  if (!configuration) {
    return std::unexpected(configuration.error());
  }
  local.configuration_ = std::move(*configuration);
  return local;
}

Bytes LocalConfiguration::encode_state(const configuration_proto::VoterState& voter_state) const {
  configuration_proto::StoredState state = state_;
  *state.mutable_voter_state() = voter_state;
  const Bytes message = serialize_message(state);
  Bytes output(sizeof(Digest) + message.size());
  std::ranges::copy(message, std::ranges::copy(compute_sha256(message), output.begin()).out);
  return output;
}

void LocalConfiguration::set_configuration(Configuration configuration, ByteSpan document) {
  // A file that the node has joined with cannot be an edit of the deployment's.
  if (!configuration_ && file_) {
    state_.set_file_digest(file_->digest);
  }
  configuration_ = std::move(configuration);
  state_.set_document(std::string(to_string_view(document)));
  state_.clear_voter_state();
  state_.clear_document_node();
  confirm_document();
  compare_file();
}

void LocalConfiguration::set_configuration(Configuration configuration) {
  const Bytes document = encode_configuration(configuration);
  set_configuration(std::move(configuration), document);
}

std::optional<NodeId> LocalConfiguration::find_document_node() const {
  return state_.has_document_node() ? std::optional(unpack_node_id(state_.document_node()))
                                    : std::nullopt;
}

bool LocalConfiguration::awaits_confirmation() const {
  return state_.is_restored() && (configuration_.value().topology.list_nodes().size() > 1 ||
                                  (file_ && file_->topology.list_nodes().size() > 1));
}

void LocalConfiguration::set_file(TopologyFile file, bool has_local_addresses) {
  file_ = std::move(file);
  is_request_withdrawn_ = false;
  has_local_addresses_ = has_local_addresses;
  compare_file();
}

void LocalConfiguration::withdraw_request() {
  is_request_withdrawn_ = true;
  requested_target_.reset();
}

void LocalConfiguration::compare_file() {
  requested_target_.reset();
  if (!file_ || !configuration_) {
    return;
  }
  if (const auto target = resolve_file(*file_, state_.file_version(), /*is_own_file=*/true);
      target && !*target) {
    state_.set_file_digest(file_->digest);
    state_.set_file_version(configuration_->target.version);
  } else if (target && file_->digest != state_.file_digest() && !is_request_withdrawn_) {
    requested_target_ = *target;
  }
}

Result<std::optional<Topology>> LocalConfiguration::resolve_file(const TopologyFile& file,
                                                                 uint64_t default_version,
                                                                 bool is_own_file) const {
  const Configuration& current = configuration_.value();
  if (file.deployment_id != 0 && current.deployment_id != 0 &&
      file.deployment_id != current.deployment_id) {
    return make_error("{} is for deployment {:016x}, but this is deployment {:016x}", file.name,
                      file.deployment_id, current.deployment_id);
  }
  Result<Topology> target = resolve_target(current, file.topology);
  if (!target) {
    return make_error("{}: {}", file.name, target.error().message);
  }
  if (has_local_addresses_ && is_own_file) {
    copy_backbone_addresses(current.target, *target);
  }
  if (has_same_content(*target, current.target)) {
    return std::nullopt;
  }
  const uint64_t version = file.version.value_or(default_version);
  if (version > current.topology.version) {
    return make_error("{} has version {}, but this node has only version {}; {}", file.name,
                      version, current.topology.version, stale_file_remedy);
  }
  if (version < current.target.version) {
    return make_error(
        "{} is stale: it derives from {}, and version {} has changed the topology; {}", file.name,
        version == 0 ? "no known version" : fmt::format("version {}", version),
        current.target.version, stale_file_remedy);
  }
  return std::move(*target);
}

Result<std::optional<Topology>> LocalConfiguration::resolve_own_file(
    const TopologyFile& file) const {
  if (!configuration_ || file.digest == state_.file_digest()) {
    return std::nullopt;
  }
  return resolve_file(file, state_.file_version(), /*is_own_file=*/true);
}

Topology LocalConfiguration::build_topology() const {
  if (!configuration_) {
    Topology topology = create_configuration(file_.value().topology, 0).topology;
    topology.version = 0;
    return topology;
  }
  Topology topology = configuration_->topology;
  topology.version = awaits_confirmation() ? 0 : topology.version;
  if (file_ && (has_local_addresses_ || requested_target_)) {
    copy_backbone_addresses(file_->topology, topology);
  }
  if (requested_target_) {
    for (const LinkSpec& link : requested_target_->links) {
      if (topology.find_site(link.first) && topology.find_site(link.second) &&
          !topology.find_link(link.first, link.second)) {
        topology.links.push_back(link);
      }
    }
  }
  topology.leaving_nodes = list_leaving_nodes(*configuration_);
  if (!topology.is_site_change_announced) {
    topology.renamed_regions = configuration_->renamed_regions;
  }
  return topology;
}

Topology LocalConfiguration::build_listen_topology(NodeId node) const {
  Topology topology = build_topology();
  if (!configuration_ || (file_ && (has_local_addresses_ || requested_target_))) {
    return topology;
  }
  std::vector<NodeSpec>& nodes = std::ranges::find(topology.sites, node.site, &SiteSpec::id)->nodes;
  if (file_ && file_->version > configuration_->topology.version) {
    copy_backbone_addresses(file_->topology, topology);
  } else if (!is_restored() &&
             find_document_node() == NodeId{node.site, static_cast<NodeIndex>(nodes.size() - 1)}) {
    // The last node of a site takes the index of a removed one, and keeps its address.
    nodes.at(node.index).backbone_address = nodes.back().backbone_address;
  }
  return topology;
}

}  // namespace zephyr
