#include <zlib.h>

#include "base/byte_codec.h"
#include "configuration/change_description.h"
#include "configuration/change_planner.h"
#include "configuration/local_configuration.h"
#include "fuzz_input.h"

namespace zephyr {
namespace {

/// The fuzzer would rarely find a zlib stream by itself.
Bytes compress_document(ByteSpan message) {
  uLongf size = compressBound(message.size());
  Bytes compressed(size);
  compress(compressed.data(), &size, message.data(), message.size());
  Bytes document;
  ByteWriter writer(document);
  writer.write_varint(message.size());
  writer.write_bytes(ByteSpan(compressed).first(size));
  return document;
}

void check_configuration(const Configuration& configuration) {
  const Result<Configuration> decoded = decode_configuration(encode_configuration(configuration));
  require_property(decoded && *decoded == configuration, "a document survives its encoding");
  std::ignore = describe_differences(configuration.topology, configuration.target);
  std::ignore = describe_steps(configuration.topology, configuration);
  std::ignore = resolve_target(configuration, configuration.topology);
}

}  // namespace

/// Topology files, configuration documents and their stored form.
void run_fuzz_input(ByteSpan input) {
  std::ignore = LocalConfiguration::decode_state(input);
  if (const Result<Configuration> configuration = decode_configuration(compress_document(input))) {
    check_configuration(*configuration);
  }
  std::optional<TopologyFile> file;
  try {
    file = parse_topology_file(to_string_view(input), "input.toml");
  } catch (const std::runtime_error& error) {
    require_property(*error.what() != '\0', "an error has a message");
  }
  if (file) {
    check_configuration(create_configuration(file->topology, file->deployment_id));
  }
}

}  // namespace zephyr
