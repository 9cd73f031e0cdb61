#pragma once

#include "storage/catalog/catalog_table.h"
#include "storage/events/event_log.h"

namespace zephyr::storage {

/// The storage thread's access to one `EventLog` in the catalog's database.
class EventTable {
 public:
  /// `name` is the region of a shard, or empty for the node's own log.
  EventTable(StorageContext& context, CatalogTable& table, BootId boot_id, std::string name)
      : context_(context), table_(table), boot_id_(boot_id), name_(std::move(name)) {}

  /// See `CatalogTable::start_transaction`; `function` takes an `EventLog&`.
  template <typename Function, typename Value = std::invoke_result_t<Function, EventLog&>>
  void start_transaction(
      Function function,
      std::type_identity_t<std::function<void(std::optional<Value>, TimePoint)>> callback,
      TimePoint now, SyncMode mode = SyncMode::skip) const {
    EventLog::Identity identity{name_, context_.view.get_local_node(), get_run_id(),
                                context_.uptime.get_uptime(now)};
    table_.start_transaction(
        [identity = std::move(identity), function = std::move(function)](RecordStore& records) {
          EventLog log(records.get_buffer(), identity);
          Value value = function(log);
          log.save_head();
          return value;
        },
        [callback = std::move(callback)](std::optional<Value> value, bool, TimePoint time) {
          callback(std::move(value), time);
        },
        now, mode);
  }

  [[nodiscard]] const std::string& get_name() const { return name_; }
  [[nodiscard]] uint64_t get_run_id() const {
    return mix_bits(std::to_underlying(boot_id_)) + table_.get_loss_count();
  }

 private:
  StorageContext& context_;
  CatalogTable& table_;
  BootId boot_id_;
  std::string name_;
};

inline int64_t get_wall_time_us(const StorageContext& context, TimePoint now) {
  return context.config.get_wall_time(now).time_since_epoch() / 1us;
}

}  // namespace zephyr::storage
