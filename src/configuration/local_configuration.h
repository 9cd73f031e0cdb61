#pragma once

#include "base/error.h"
#include "configuration/configuration_codec.h"

namespace zephyr {

/// Holds the result of `LocalConfiguration::encode_state` in a node's data directory.
inline constexpr std::string_view configuration_file_name = "configuration.bin";

/// One node's copy of the document, and how its own topology file relates to it.
///
/// The file asks for a change if it has been edited since the node last saw it, and derives from
/// the current target: by its `version` key, or because its previous content described that target.
class LocalConfiguration {
 public:
  LocalConfiguration() = default;
  /// Reads a result of `encode_state`. Fails if it is damaged.
  static Result<LocalConfiguration> decode_state(ByteSpan stored_state);
  [[nodiscard]] Bytes encode_state(const configuration_proto::VoterState& voter_state) const;
  /// As of `decode_state`.
  [[nodiscard]] const configuration_proto::VoterState& get_stored_voter_state() const {
    return state_.voter_state();
  }

  /// Null until the node has founded, joined or migrated.
  [[nodiscard]] const Configuration* find_configuration() const {
    return configuration_ ? &*configuration_ : nullptr;
  }
  [[nodiscard]] ByteSpan get_document() const { return to_byte_span(state_.document()); }
  /// `document` encodes `configuration`.
  void set_configuration(Configuration configuration, ByteSpan document);
  void set_configuration(Configuration configuration);

  /// The id with which the node has received the document; empty in a state of release 0.4.0.
  [[nodiscard]] std::optional<NodeId> find_document_node() const;
  void set_document_node(NodeId node) { state_.set_document_node(pack_node_id(node)); }

  /// The stored state is a copy, so the document may be one in which the node was a quorum alone.
  /// The mark is stored, and lasts until `confirm_document` or the next document.
  void mark_restored() { state_.set_is_restored(true); }
  [[nodiscard]] bool is_restored() const { return state_.is_restored(); }
  void confirm_document() { state_.clear_is_restored(); }
  /// The document is restored, and it or the file has another node, which may know a later one.
  [[nodiscard]] bool awaits_confirmation() const;

  [[nodiscard]] const TopologyFile* find_file() const { return file_ ? &*file_ : nullptr; }
  /// With `has_local_addresses`, the file's backbone addresses apply to this node only.
  void set_file(TopologyFile file, bool has_local_addresses);
  [[nodiscard]] bool has_local_addresses() const { return has_local_addresses_; }

  /// The target that `file` asks for, or nothing if that is the current one. Fails if `file`
  /// belongs to another deployment or is stale; `default_version` stands for an absent `version`
  /// key. Only the node's own file can have local addresses.
  [[nodiscard]] Result<std::optional<Topology>> resolve_file(const TopologyFile& file,
                                                             uint64_t default_version,
                                                             bool is_own_file = false) const;
  /// The same for a new content of the node's own file, which asks for nothing unless edited.
  [[nodiscard]] Result<std::optional<Topology>> resolve_own_file(const TopologyFile& file) const;
  /// The target that the node's file asks for.
  [[nodiscard]] const std::optional<Topology>& get_requested_target() const {
    return requested_target_;
  }
  /// The file asks for no change until the next `set_file`.
  void withdraw_request();
  /// The node has a file that neither describes the current target nor asks for a change.
  [[nodiscard]] bool has_outdated_file() const {
    return file_ && configuration_ && !requested_target_ &&
           state_.file_version() != configuration_->target.version;
  }

  /// What the node runs with: the document's topology, or else a provisional one from the file.
  /// It is also provisional while the document `awaits_confirmation`.
  /// Backbone addresses and added links come from a file that asks for a change, because the quorum
  /// may be unreachable without them.
  [[nodiscard]] Topology build_topology() const;
  /// `build_topology`, with the backbone address at which the peers expect the local `node`
  /// if a later version has changed that. They send that version to no other address.
  [[nodiscard]] Topology build_listen_topology(NodeId node) const;

 private:
  void compare_file();

  configuration_proto::StoredState state_;
  std::optional<Configuration> configuration_;
  std::optional<TopologyFile> file_;
  bool has_local_addresses_ = false;
  bool is_request_withdrawn_ = false;
  std::optional<Topology> requested_target_;
};

}  // namespace zephyr
