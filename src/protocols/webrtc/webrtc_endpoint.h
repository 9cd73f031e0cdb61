#pragma once

#include "edge/worker.h"
#include "net/udp_socket.h"
#include "protocols/webrtc/address_table.h"
#include "protocols/webrtc/dtls_transport.h"
#include "protocols/webrtc/ice_candidates.h"

namespace zephyr {

class WebrtcSession;

/// What the endpoints of all workers share.
struct WebrtcContext {
  IceCandidates candidates;
  DtlsContext dtls;
  AddressTable addresses;
};

/// An ICE candidate pair. A peer accepts replies only from the address that it sent to.
struct AddressPair {
  SocketAddress remote;
  /// See `DatagramTrain::local_address`.
  SocketAddress local;
};

struct ReceivedDatagram {
  WebrtcSessionId session{};
  AddressPair addresses;
  TimePoint arrival_time;
  Bytes bytes;
  /// The source's port is unknown, so each session of its host gets a copy to authenticate.
  bool is_speculative = false;
};

/// webrtc_service.cpp describes each.
struct WebrtcStatistics {
  Statistic sessions;
  Statistic refused_offers;
  Statistic retransmitted_packets;
  Statistic unrepaired_packets;
  Statistic parity_packets;
  Statistic invalid_datagrams;
  Statistic unsent_datagrams;
};

/// One worker's WebRTC sessions, and its descriptor of the shared UDP socket, for sending.
class WebrtcEndpoint {
 public:
  static constexpr size_t max_queued_datagram_count = 16'384;
  /// Viewers that have not completed DTLS. An offer costs its client nothing, so a further one
  /// evicts the oldest of the address that holds the most.
  static constexpr size_t max_pending_viewer_count = 4096;

  WebrtcEndpoint(Worker& worker, WebrtcContext& context, const UdpSocket& shared_socket);
  ~WebrtcEndpoint();

  /// Moves `datagrams` to this worker's queue, from any thread. Returns how many of them were
  /// dropped because the queue is full.
  size_t post_datagrams(std::vector<ReceivedDatagram>& datagrams);

  /// Sessions count against the worker's share of the connection limit.
  [[nodiscard]] bool is_full() const;
  void add_session(std::shared_ptr<WebrtcSession> session);
  /// May remove another session.
  void add_pending_viewer(WebrtcSessionId id, ClientKey client);
  void remove_pending_viewer(WebrtcSessionId id);
  void remove_session(WebrtcSessionId id);
  [[nodiscard]] WebrtcSession* find_session(WebrtcSessionId id) const;

  /// See `UdpSocket::allocate_datagram`. The datagrams of one event loop iteration leave together.
  MutableByteSpan allocate_datagram(const AddressPair& addresses, size_t size);

  [[nodiscard]] Worker& get_worker() const { return worker_; }
  [[nodiscard]] WebrtcContext& get_context() const { return context_; }
  [[nodiscard]] WebrtcStatistics& get_statistics() { return statistics_; }

 private:
  struct PendingViewer : boost::intrusive::list_base_hook<> {
    WebrtcSessionId id{};
    ShareOwner owner;
  };

  void process_datagrams();

  Worker& worker_;
  WebrtcContext& context_;
  WebrtcStatistics statistics_;
  UdpSocket socket_;
  BatchQueue<ReceivedDatagram> queue_;
  absl::flat_hash_map<WebrtcSessionId, std::shared_ptr<WebrtcSession>> sessions_;
  absl::node_hash_map<WebrtcSessionId, PendingViewer> pending_viewers_;
  FairShareIndex<PendingViewer, boost::intrusive::list_base_hook<>> pending_viewer_index_;
};

}  // namespace zephyr
