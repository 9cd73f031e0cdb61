#pragma once

#include <string>

#include "base/file_descriptor.h"

/// Network namespaces and TUN devices. Each function acts on the namespace of the calling thread,
/// and throws if the kernel refuses.
namespace zephyr {

/// Moves the process, which must have one thread, to a new namespace with only a loopback device.
/// A process that is not root also enters a user namespace, in which it may create devices.
void isolate_process_network();

/// Creates a device that lasts as long as the non-blocking descriptor. `%d` in `name` is replaced
/// by a free number.
FileDescriptor create_tun_device(std::string& name);

/// The two ends of a client's link. Addresses are IPv4, in host byte order.
struct TunPair {
  FileDescriptor server_device;
  FileDescriptor client_device;
  /// The server's end. 0 if the devices have no addresses.
  uint32_t gateway_address = 0;

  /// The subnet's later addresses also route to `server_device`.
  [[nodiscard]] uint32_t get_client_address() const { return gateway_address + 1; }
};

/// Moves the calling thread to a new namespace, whose default route is `client_device`;
/// `server_device` stays in the previous one. With `routes_loopback`, 127.0.0.1 is the previous
/// namespace's, and the new one's loopback address is 127.1.0.1.
TunPair enter_client_namespace(bool routes_loopback = true);

}  // namespace zephyr
