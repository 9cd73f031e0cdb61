#include "session/entry_handover.h"

namespace zephyr {
namespace {

/// Bounds the work for one page if few entries are the requester's.
constexpr size_t max_scanned_entry_count = 20'000;

}  // namespace

void EntryHandover::add_stored_entry(std::string_view region, const RegistrarEntry& entry) {
  const CellSpec& home = context_.cell_map.get_home_cell(entry.name);
  if (home.region != region || !is_cell_member(home, context_.view.get_local_node())) {
    moved_entries_.push_back(entry);
  }
}

void EntryHandover::set_receiver(const std::string& region, MergeFunction merge_entry) {
  receivers_[region] = std::move(merge_entry);
}

void EntryHandover::write_page(NodeId requester, session_proto::SurveyReply& reply) const {
  size_t index = reply.request().first_entry_index();
  const size_t end_index = std::min(moved_entries_.size(), index + max_scanned_entry_count);
  for (size_t size = 0; index < end_index && size < context_.config.max_page_bytes; ++index) {
    const RegistrarEntry& entry = moved_entries_[index];
    if (is_cell_member(context_.cell_map.get_home_cell(entry.name), requester)) {
      session_proto::Entry* output = reply.add_moved_entries();
      to_proto(entry, output);
      size += output->ByteSizeLong();
    }
  }
  reply.set_next_entry_index(index < moved_entries_.size() ? index : 0);
}

void EntryHandover::merge_page(const session_proto::SurveyReply& reply, TimePoint now) const {
  for (const session_proto::Entry& entry : reply.moved_entries()) {
    if (const Result<StreamName> name = StreamName::parse(entry.stream_name())) {
      receivers_.at(context_.cell_map.get_home_cell(*name).region)(entry, now);
    }
  }
}

}  // namespace zephyr
