#include "storage/catalog/catalog_table.h"

namespace zephyr::storage {

CatalogTable::CatalogTable(StorageContext& context, CatalogDatabase& database,
                           std::function<void(TimePoint now)> handle_loss, TimePoint now)
    : context_(context), database_(database), handle_loss_(std::move(handle_loss)) {
  run_transaction([](RecordStore&) {}, now);
}

bool CatalogTable::run_transaction(const Body& body, TimePoint now) {
  const auto transaction = [&](WriteBuffer& buffer) {
    RecordStore records(buffer, context_.uptime.get_uptime(now));
    body(records);
    *entry_count_ = records.read_entry_count();
  };
  TransactionStatus status = database_.run_transaction(transaction);
  if (status == TransactionStatus::lost) {
    status = database_.run_transaction(transaction);
  }
  if (status == TransactionStatus::failed || status == TransactionStatus::lost) {
    throw std::runtime_error("cannot read the catalog database in metadata/catalog");
  }
  return status == TransactionStatus::synced;
}

void CatalogTable::start_body(Body body, CatalogDatabase::Callback callback, SyncMode mode,
                              TimePoint now) {
  auto transaction = [body = std::move(body), entry_count = entry_count_,
                      uptime = context_.uptime.get_uptime(now)](WriteBuffer& buffer) {
    RecordStore records(buffer, uptime);
    body(records);
    if (const std::optional<uint64_t> count = records.get_new_entry_count()) {
      *entry_count = *count;
    }
  };
  auto handle_status = [this, callback = std::move(callback), mode,
                        earlier_loss_count = loss_count_](TransactionStatus status,
                                                          TimePoint time) {
    if (status == TransactionStatus::lost) {
      ++loss_count_;
      *entry_count_ = 0;
      handle_loss_(time);
    } else if (*entry_count_ > 0) {
      context_.uptime.ensure_checkpoint(time);
    }
    const bool is_success = status == TransactionStatus::synced ||
                            (status == TransactionStatus::unsynced && mode == SyncMode::skip);
    failure_count_ += is_success ? 0 : 1;
    callback(loss_count_ == earlier_loss_count ? status : TransactionStatus::failed, time);
  };
  database_.start_transaction(std::move(transaction), mode, std::move(handle_status));
}

void CatalogTable::merge_record(RecordKey key, CatalogRecord delta,
                                Callback<CatalogRecord> callback, TimePoint now, SyncMode mode) {
  auto merge_delta = [key = std::move(key), delta = std::move(delta)](RecordStore& records) {
    records.adopt_nameless_record(key);
    return records.merge_record(key, delta);
  };
  start_transaction(std::move(merge_delta), std::move(callback), now, mode);
}

void CatalogTable::write_state(StateKind kind, Bytes value, TimePoint now) {
  start_body(
      [kind, value = std::move(value)](RecordStore& records) { records.write_state(kind, value); },
      [](TransactionStatus, TimePoint) {}, SyncMode::skip, now);
}

}  // namespace zephyr::storage
