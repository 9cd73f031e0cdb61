// Forwards IPv4 packets between TUN devices. Host N has the address 10.9.0.(N+1).
// Arguments: one descriptor per host. Standard input: lines of
// "SOURCE DESTINATION LINK DELAY_US JITTER_US LOSS_PPM RATE_KBPS QUEUE_US".
// Paths with one LINK share a tail-drop queue. Jitter reorders packets.
#include <poll.h>
#include <unistd.h>

#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <map>
#include <random>
#include <string>
#include <vector>

struct Path {
  int link = 0, delay_us = 0, jitter_us = 0, loss_ppm = 1000000, rate_kbps = 0, queue_us = 0;
};
Path paths[128][128];
double idle_times[128 * 128];

int64_t get_time_us() {
  return std::chrono::steady_clock::now().time_since_epoch() / std::chrono::microseconds(1);
}

void read_commands() {
  static std::string input;
  char buffer[65536];
  const ssize_t size = read(0, buffer, sizeof buffer);
  if (size <= 0) {
    _exit(0);
  }
  input.append(buffer, size);
  for (size_t end; (end = input.find('\n')) != std::string::npos; input.erase(0, end + 1)) {
    int source, destination;
    Path path;
    sscanf(input.substr(0, end).c_str(), "%d %d %d %d %d %d %d %d", &source, &destination,
           &path.link, &path.delay_us, &path.jitter_us, &path.loss_ppm, &path.rate_kbps,
           &path.queue_us);
    paths[source][destination] = path;
  }
}

int main(int count, char** arguments) {
  std::vector<pollfd> entries;
  for (int index = 1; index < count; ++index) {
    entries.push_back({atoi(arguments[index]), POLLIN});
  }
  const size_t host_count = entries.size();
  entries.push_back({0, POLLIN});
  std::multimap<int64_t, std::string> pending;
  std::mt19937 generator(1);
  char buffer[2048];
  while (true) {
    usleep(300);
    poll(entries.data(), entries.size(), 0);
    if (entries.back().revents) {
      read_commands();
    }
    for (size_t source = 0; source < host_count; ++source) {
      const int64_t now = get_time_us();
      ssize_t size;
      for (int index = 0; entries[source].revents && index < 1024 &&
                          (size = read(entries[source].fd, buffer, sizeof buffer)) > 0;
           ++index) {
        const size_t host = uint8_t(buffer[19]) - 1;
        if (size < 20 || buffer[0] >> 4 != 4 || host >= host_count) {
          continue;
        }
        const Path& path = paths[source][host];
        if (int(generator() % 1000000) < path.loss_ppm) {
          continue;
        }
        double time = now;
        if (path.rate_kbps) {
          double& idle_time = idle_times[path.link];
          if (idle_time > now + path.queue_us) {
            continue;
          }
          time = idle_time = std::max(idle_time, time) + size * 8000.0 / path.rate_kbps;
        }
        pending.emplace(time + path.delay_us + generator() % (path.jitter_us + 1),
                        std::string(buffer, size));
      }
    }
    for (const int64_t now = get_time_us(); !pending.empty() && pending.begin()->first <= now;
         pending.erase(pending.begin())) {
      const std::string& packet = pending.begin()->second;
      (void)!write(entries[uint8_t(packet[19]) - 1].fd, packet.data(), packet.size());
    }
  }
}
