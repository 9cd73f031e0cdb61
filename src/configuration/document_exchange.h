#pragma once

#include <bitset>
#include <functional>
#include <map>

#include "base/byte_codec.h"
#include "base/digest.h"
#include "configuration/configuration_codec.h"
#include "wire/datagram.h"

namespace zephyr {

/// What a node tells its peers about its document. All zero without one.
struct DocumentHeader {
  uint64_t deployment_id = 0;
  uint64_t version = 0;
  /// Orders the documents that nodes have migrated from different stored cells.
  uint64_t cell_rank = 0;
  uint64_t digest = 0;
  uint64_t size = 0;

  bool operator==(const DocumentHeader&) const = default;

  [[nodiscard]] bool is_newer_than(const DocumentHeader& other) const {
    return std::pair(version, cell_rank) > std::pair(other.version, other.cell_rank);
  }
};

/// Spreads the newest document from peer to peer. Links depend on the document's site ids, so these
/// datagrams bypass them, name nodes by label, and are authenticated with the cluster secret.
///
///     datagram: 0xF1, kind, the sender's label such as "sin/0", its header, content, HMAC
///     query:    no content; the receiver answers with a notice
///     notice:   no content
///     request:  the digest of the receiver's document, and a bitmap of the missing chunks
///     chunk:    its index, and up to `chunk_bytes` of the sender's document
///
/// A peer's older topology may lack the sender, or have another name for either site, and then no
/// request is served. So every peer that does not advertise the version gets the chunks without
/// one.
class DocumentExchange {
 public:
  struct Config {
    Bytes cluster_secret;
    /// Stands for every sender that the topology lacks, while the node joins through this peer.
    std::optional<NodeId> contact;
    /// Gets a complete document that is newer than the local one.
    std::function<void(Bytes document, TimePoint now)> handle_document;
    /// Also accepted, while the secret is being rotated.
    std::optional<Bytes> secondary_secret;
  };

  /// `view` and `sink` outlive the exchange.
  DocumentExchange(Config config, const NetworkView& view, DatagramSink& sink);

  [[nodiscard]] static bool is_exchange_datagram(ByteSpan datagram) {
    return !datagram.empty() && datagram[0] == datagram_type;
  }

  /// Serves `document`, which encodes `configuration`.
  void set_document(const Configuration& configuration, Bytes document);
  /// Tells every peer of the view's topology about the document.
  void notify_peers();
  void handle_datagram(ByteSpan datagram, TimePoint now);
  /// Call it periodically. Asks the next peers that may have another document, and sends the next
  /// chunks to those that do not advertise the version.
  void poll_peers(TimePoint now);

  /// Of the document that is being downloaded, or else of the one that is served.
  [[nodiscard]] uint64_t get_newest_version() const {
    return (download_ ? download_->header : header_).version;
  }

  /// The peers with the document of another deployment. No link may be used with them.
  [[nodiscard]] const std::set<NodeId>& get_foreign_peers() const { return foreign_peers_; }
  [[nodiscard]] uint64_t get_invalid_datagram_count() const { return invalid_datagram_count_; }

 private:
  static constexpr uint8_t datagram_type = 0xF1;
  /// With the header and a label of 36 bytes, a chunk fits every path MTU.
  static constexpr size_t chunk_bytes = 1000;
  static constexpr size_t max_chunk_count = max_document_bytes / chunk_bytes;

  enum class Kind : uint8_t { query, notice, request, chunk };

  struct Download {
    /// Unset while only nodes that the topology lacks have sent the header.
    std::optional<NodeId> source;
    DocumentHeader header;
    Bytes document;
    std::bitset<max_chunk_count> missing_chunks;
    /// The highest index in the last request.
    size_t last_requested_index = 0;
    TimePoint retry_time = TimePoint::min();
  };

  [[nodiscard]] std::optional<NodeId> find_peer(std::string_view label) const;
  void push_chunks(std::vector<NodeId> peers);
  /// Returns false if the document of `header` is not needed.
  bool try_start_download(const DocumentHeader& header, TimePoint now);
  void handle_header(NodeId sender, const DocumentHeader& header, TimePoint now);
  void handle_request(NodeId sender, ByteReader& reader, TimePoint now);
  void handle_chunk(const DocumentHeader& header, ByteReader& reader, TimePoint now);
  void request_chunks(Download& download, TimePoint now);
  void send_chunk(NodeId destination, size_t index);
  void send_datagram(NodeId destination, Kind kind, ByteSpan content = {});

  Config config_;
  const NetworkView& view_;
  DatagramSink& sink_;
  Digest key_;
  std::optional<Digest> secondary_key_;
  DocumentHeader header_;
  /// See `Configuration::has_assumed_site_ids`.
  bool has_assumed_site_ids_ = false;
  Bytes document_;
  std::optional<Download> download_;
  /// The peers that have sent a header since this boot, and those of another deployment.
  std::set<NodeId> known_peers_;
  std::set<NodeId> foreign_peers_;
  /// Of the last document that was downloaded.
  uint64_t handled_digest_ = 0;
  /// By peer: the earliest time at which a further request is served.
  std::map<NodeId, TimePoint> next_request_times_;
  size_t next_peer_index_ = 0;
  size_t pushed_chunk_count_ = 0;
  uint64_t invalid_datagram_count_ = 0;
};

}  // namespace zephyr
