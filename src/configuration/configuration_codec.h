#pragma once

#include "base/bytes.h"
#include "configuration/configuration.h"
#include "topology/short_digest.h"
#include "wire/configuration.pb.h"

namespace zephyr {

namespace configuration_proto = proto::configuration;

/// An encoded document fits one overlay message.
inline constexpr size_t max_document_bytes = 250'000;

Bytes encode_configuration(const Configuration& configuration);
/// Fails unless every id in the document refers to a site or node of its topology.
Result<Configuration> decode_configuration(ByteSpan document);

/// Equal for topologies that `has_same_content`.
uint64_t compute_content_digest(const Topology& topology);
/// Identifies the deployment that a file with `topology` would found. Ignores backbone addresses,
/// which can differ between the nodes' files.
uint64_t compute_founding_digest(const Topology& topology);

}  // namespace zephyr
