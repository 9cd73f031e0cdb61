#pragma once

#include "forwarding/message_transport.h"

namespace zephyr {

/// The storage actor's access to the overlay. It fragments the actor's messages and reassembles the
/// bulk ones, and exchanges their packets with the shards directly. Sans-I/O; all its functions
/// belong to the actor's thread.
class StoragePort final : public MessageSender {
 public:
  /// The references must outlive the port.
  StoragePort(const BackboneConfig& config, BootId boot_id, ShardExchange& exchange);

  /// Brings the routes and the lanes up to date, and queues the packets that have arrived.
  void poll_mailbox();
  /// Returns the storage messages that the queued packets complete.
  std::vector<ReceivedMessage> reassemble_messages(TimePoint now);
  [[nodiscard]] bool has_packets() const { return context_.exchange.storage_mailbox.is_urgent(); }

  /// The packets leave with `flush_packets`.
  void send_message(NodeId destination, Service service, Bytes payload, const SendOptions& options,
                    TimePoint now) override {
    transport_.send_message(destination, service, std::move(payload), options, now);
  }
  void flush_packets(TimePoint now) { forwarder_.flush_packets(now); }

  /// As of `poll_mailbox`.
  [[nodiscard]] const RouteSnapshot& get_routes() const { return *context_.routes; }
  void collect_metrics(MetricsSink& sink) const;

 private:
  ForwardingContext context_;
  PacketForwarder forwarder_{context_};
  MessageTransport transport_;
  std::vector<StoragePortMessage> messages_;
};

}  // namespace zephyr
