#include "testbed/last_mile/network_namespace.h"

#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <net/route.h>
#include <netinet/in.h>
#include <sched.h>
#include <sys/ioctl.h>

#include <bit>
#include <cstring>
#include <filesystem>

#include "base/error.h"

namespace zephyr {
namespace {

/// Each link has a /24 in the shared address space of carriers, 100.64.0.0/10.
constexpr uint32_t first_subnet = 0x6440'0000;
constexpr uint32_t subnet_count = 1 << 14;
constexpr uint32_t subnet_mask = 0xffff'ff00;
constexpr uint32_t private_loopback_address = 0x7f01'0001;
/// The device must not drop a burst before the shaper has read it.
constexpr int device_queue_packets = 10'000;

void check_system_call(int64_t result, std::string_view action) {
  if (result < 0) {
    throw_error("cannot {} for a last-mile profile: {}", action, std::strerror(errno));
  }
}

void write_kernel_setting(const std::string& path, std::string_view value) {
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CLOEXEC));
  check_system_call(file.is_open() ? write(file.get_value(), value.data(), value.size()) : -1,
                    "write " + path);
}

sockaddr to_socket_address(uint32_t address) {
  return std::bit_cast<sockaddr>(sockaddr_in{.sin_family = AF_INET, .sin_addr = {htonl(address)}});
}

void send_control_request(uint64_t request, void* argument, std::string_view action) {
  const FileDescriptor control(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  check_system_call(ioctl(control.get_value(), request, argument), action);
}

ifreq make_device_request(const std::string& name) {
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  return request;
}

void enable_device(const std::string& name) {
  ifreq request = make_device_request(name);
  request.ifr_flags = IFF_UP;
  send_control_request(SIOCSIFFLAGS, &request, "enable " + name);
}

void set_device_address(const std::string& name, uint32_t address) {
  ifreq request = make_device_request(name);
  request.ifr_addr = to_socket_address(address);
  send_control_request(SIOCSIFADDR, &request, "set the address of " + name);
  request.ifr_netmask = to_socket_address(subnet_mask);
  send_control_request(SIOCSIFNETMASK, &request, "set the network mask of " + name);
}

void configure_link_end(const std::string& name, uint32_t address) {
  write_kernel_setting(fmt::format("/proc/sys/net/ipv4/conf/{}/route_localnet", name), "1");
  set_device_address(name, address);
  enable_device(name);
}

void enter_new_namespace(int flags) {
  check_system_call(unshare(flags), "create a network namespace");
  enable_device("lo");
}

}  // namespace

void isolate_process_network() {
  if (const uid_t user = geteuid(); user != 0) {
    const gid_t group = getegid();
    check_system_call(unshare(CLONE_NEWUSER), "create a user namespace");
    write_kernel_setting("/proc/self/setgroups", "deny");
    write_kernel_setting("/proc/self/uid_map", fmt::format("0 {} 1", user));
    write_kernel_setting("/proc/self/gid_map", fmt::format("0 {} 1", group));
  }
  enter_new_namespace(CLONE_NEWNET);
}

FileDescriptor create_tun_device(std::string& name) {
  FileDescriptor device(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC));
  check_system_call(device.get_value(), "open /dev/net/tun");
  ifreq request = make_device_request(name);
  request.ifr_flags = IFF_TUN | IFF_NO_PI;
  check_system_call(ioctl(device.get_value(), TUNSETIFF, &request), "create a TUN device");
  name = request.ifr_name;
  request.ifr_qlen = device_queue_packets;
  // A user namespace may refuse it; the default of 500 packets then applies.
  const FileDescriptor control(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ioctl(control.get_value(), SIOCSIFTXQLEN, &request);
  return device;
}

TunPair enter_client_namespace(bool routes_loopback) {
  std::string server_name = "lastmile%d";
  TunPair devices;
  devices.server_device = create_tun_device(server_name);
  const uint32_t subnet_index = if_nametoindex(server_name.c_str()) % subnet_count;
  devices.gateway_address = first_subnet + (subnet_index << 8) + 1;
  configure_link_end(server_name, devices.gateway_address);

  enter_new_namespace(CLONE_NEWNET);
  if (routes_loopback) {
    set_device_address("lo", private_loopback_address);
  }
  // Chromium takes a new link-local address for a network change, and aborts its requests.
  if (std::filesystem::exists("/proc/sys/net/ipv6")) {
    write_kernel_setting("/proc/sys/net/ipv6/conf/default/disable_ipv6", "1");
  }
  std::string client_name = "eth0";
  devices.client_device = create_tun_device(client_name);
  configure_link_end(client_name, devices.get_client_address());
  rtentry route{};
  route.rt_dst = route.rt_genmask = to_socket_address(INADDR_ANY);
  route.rt_flags = RTF_UP;
  route.rt_dev = client_name.data();
  send_control_request(SIOCADDRT, &route, "add the default route");
  return devices;
}

}  // namespace zephyr
