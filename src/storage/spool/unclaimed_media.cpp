#include "storage/spool/unclaimed_media.h"

namespace zephyr::storage {

UnclaimedMedia::UnclaimedMedia(const StorageConfig& config, TimerQueue& timers, Spool& spool,
                               BootId boot_id, TimePoint now)
    : config_(config), timers_(timers), spool_(spool), boot_id_(boot_id) {
  for (const SpoolFile& file : spool_.get_restored_files()) {
    if (file.epoch.generation == 0) {
      spool_.recover_segment(file.key, now);
    }
  }
}

void UnclaimedMedia::add_frame(const StreamName& name, const PublishFrame& frame, TimePoint now) {
  const uint64_t nonce =
      mix_bits(std::to_underlying(boot_id_) + std::to_underlying(frame.publisher));
  const SpoolFile first_file{{{name.get_id(), 0, nonce}}, name, {0, nonce}};
  // No frame is admitted or proven, so neither sink is called.
  segmenters_.try_emplace(frame.publisher, config_, timers_, spool_, first_file, nullptr, nullptr)
      .first->second.hold_frame(frame, now, now);
}

void UnclaimedMedia::finish_publisher(PublisherId publisher, bool is_accepted, TimePoint now) {
  const auto entry = segmenters_.extract(publisher);
  if (entry && is_accepted) {
    entry.mapped().discard_held_frames(now);
  } else if (entry) {
    entry.mapped().finish_session(now);
    entry.mapped().resolve_held_frames(TimePoint::min(), now);
  }
}

}  // namespace zephyr::storage
