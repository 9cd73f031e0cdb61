#include "client/c_api/handles.h"
#include "client/c_api/media_conversion.h"
#include "media/metadata_reader.h"

using namespace zephyr;

struct ZephyrMetadataReader {
  MetadataReader reader;
  /// Of the latest frame. `items` points into `records`.
  std::vector<MetadataRecord> records;
  std::vector<ZephyrMetadata> items;
};

ZephyrMetadataReader* zephyr_create_metadata_reader(ZephyrError* error) {
  return catch_exceptions(error, [] { return new ZephyrMetadataReader(); });
}

bool zephyr_read_metadata(ZephyrMetadataReader* reader, const ZephyrMediaFrame* frame,
                          ZephyrMetadataList* list, ZephyrError* error) {
  return catch_exceptions(error, [&] {
    require_pointer(reader, "reader")->items.clear();
    reader->records = reader->reader.read_frame(copy_c_frame(*require_pointer(frame, "frame")));
    for (const MetadataRecord& record : reader->records) {
      reader->items.push_back({record.name.c_str(),
                               {to_byte_span(record.data).data(), record.data.size()},
                               record.delay / 1us});
    }
    *require_pointer(list, "list") = {reader->items.data(), reader->items.size(),
                                      reader->reader.get_lost_count()};
    return true;
  });
}

void zephyr_destroy_metadata_reader(ZephyrMetadataReader* reader) {
  delete reader;
}
