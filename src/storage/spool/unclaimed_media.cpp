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

void UnclaimedMedia::create_segmenter(Publisher& publisher, const Epoch& epoch) {
  const SpoolFile first_file{
      {{publisher.name.get_id(), epoch.generation, epoch.start_nonce}}, publisher.name, epoch};
  publisher.segmenter.emplace(config_, timers_, spool_, first_file, nullptr, nullptr);
}

void UnclaimedMedia::add_frame(const StreamName& name, const PublishFrame& frame, TimePoint now) {
  Publisher& publisher = publishers_[frame.publisher];
  if (!publisher.segmenter) {
    publisher.name = name;
    create_segmenter(publisher, {0, mix_bits(std::to_underlying(boot_id_) +
                                             std::to_underlying(frame.publisher))});
  }
  publisher.frames.push_back(frame);
  publisher.segmenter.value().hold_frame(frame, now, now);
}

void UnclaimedMedia::finish_publisher(PublisherId id, const std::optional<Epoch>& recovered_epoch,
                                      TimePoint now) {
  const auto entry = publishers_.extract(id);
  if (!entry) {
    return;
  }
  Publisher& publisher = entry.mapped();
  if (!recovered_epoch || recovered_epoch->generation > 0) {
    publisher.segmenter.value().discard_held_frames(now);
  }
  if (!recovered_epoch) {
    return;
  }
  if (recovered_epoch->generation > 0) {
    // The bytes of a segment have its id.
    create_segmenter(publisher, *recovered_epoch);
    for (const PublishFrame& frame : publisher.frames) {
      publisher.segmenter.value().hold_frame(frame, now, now);
    }
  }
  publisher.segmenter.value().finish_session(now);
  publisher.segmenter.value().resolve_held_frames(TimePoint::min(), now);
}

}  // namespace zephyr::storage
