// Usage: print_frames STREAM HOST:PORT...
// Prints a line for each frame and gap of STREAM, from the first of the edges that works.

#include <fmt/format.h>

#include "client/tcp_client.h"
#include "client/viewer.h"

namespace {

class FramePrinter final : public zephyr::ViewerListener {
  void handle_frame(const zephyr::Frame& frame, bool /*is_decodable*/,
                    zephyr::TimePoint now) override {
    fmt::print("frame {}: {} bytes, {:.0f} ms old\n", frame.sequence.value,
               frame.media.payload.size(), zephyr::to_milliseconds(now - frame.ingest_time));
    std::fflush(stdout);
  }

  void handle_gap(const zephyr::Gap& gap, zephyr::TimePoint /*now*/) override {
    fmt::print("gap {} to {}\n", gap.first.value, gap.last.value);
  }

  void handle_unknown_gap(const zephyr::UnknownGap& /*gap*/, zephyr::TimePoint /*now*/) override {
    fmt::print("gap of unknown length\n");
  }

  [[nodiscard]] bool accepts_decode_only_frames() const override { return true; }

  /// A player passes `frame` to its decoder and discards the picture.
  void handle_decode_only_frame(const zephyr::Frame& frame, zephyr::TimePoint /*now*/) override {
    fmt::print("decode-only frame {}\n", frame.sequence.value);
  }
};

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count < 3) {
    fmt::print(stderr, "usage: print_frames STREAM HOST:PORT...\n");
    return 2;
  }
  boost::asio::io_context context;
  zephyr::TcpClient client(context);
  FramePrinter printer;
  zephyr::Viewer viewer(
      client.get_client(), zephyr::get_value_or_throw(zephyr::StreamName::parse(arguments[1])),
      zephyr::make_edge_list({arguments + 2, arguments + argument_count}), printer);
  viewer.start_watching(client.get_time());
  context.run();
}
