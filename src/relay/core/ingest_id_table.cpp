#include "relay/core/ingest_id_table.h"

namespace zephyr {

bool IngestIdTable::try_reserve_ids(PublisherId publisher, const StreamName& name) {
  release_ids(publisher);
  for (RenditionIndex rendition = 0; rendition < max_rendition_count; ++rendition) {
    const auto entry = reservations_.find(get_rendition_id(name.get_id(), rendition));
    if (entry != reservations_.end() && entry->second.name != name.get_text()) {
      return false;
    }
  }
  main_ids_.emplace(publisher, name.get_id());
  for (RenditionIndex rendition = 0; rendition < max_rendition_count; ++rendition) {
    Reservation& reservation = reservations_[get_rendition_id(name.get_id(), rendition)];
    reservation.name = name.get_text();
    ++reservation.publisher_count;
  }
  return true;
}

void IngestIdTable::release_ids(PublisherId publisher) {
  const auto main_id = main_ids_.extract(publisher);
  for (RenditionIndex rendition = 0; main_id && rendition < max_rendition_count; ++rendition) {
    const StreamId id = get_rendition_id(main_id.mapped(), rendition);
    if (--reservations_.at(id).publisher_count == 0) {
      reservations_.erase(id);
    }
  }
}

}  // namespace zephyr
