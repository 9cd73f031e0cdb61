#pragma once

#include "base/timed_metadata.h"
#include "media/metadata_reader.h"

/// Converts between timed metadata and FLV script tags.
namespace zephyr {

/// Returns an `onTextData` or `onCuePoint` tag as an item of that name, with its value as JSON.
/// The data of an item that exceeds `MetadataItem::max_data_bytes` is incomplete.
std::optional<MetadataItem> parse_metadata_tag(ByteSpan body);

/// The records of one frame, each with the name and the body of its script tag.
struct FlvMetadataTags {
  struct Tag {
    MetadataRecord record;
    std::string name;
    Bytes body;
  };

  std::vector<Tag> tags;
};

/// Reverses `parse_metadata_tag`. Any other item becomes an `onTimedMetadata` tag. Returns null for
/// a frame without records.
std::shared_ptr<const FlvMetadataTags> create_metadata_tags(const CodecConfiguration& configuration,
                                                            ByteSpan payload);

}  // namespace zephyr
