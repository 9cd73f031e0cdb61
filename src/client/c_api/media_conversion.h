#pragma once

#include <zephyr_client.h>

#include "base/frame.h"

namespace zephyr {

ZephyrEpoch to_c_epoch(const Epoch& epoch);

/// The result points into `frame` and, if `frame` has a configuration, to `configuration`.
ZephyrMediaFrame to_c_frame(const MediaFrame& frame, ZephyrCodecConfiguration& configuration);

/// Copies `frame`. Throws for one that an edge would reject.
MediaFrame copy_c_frame(const ZephyrMediaFrame& frame);

}  // namespace zephyr
