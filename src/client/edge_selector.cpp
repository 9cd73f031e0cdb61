#include "client/edge_selector.h"

namespace zephyr {

EdgeSelector::EdgeSelector(Client& client, EdgeList edges, ConnectCallback connect)
    : client_(client),
      edges_(std::move(edges)),
      connect_(std::move(connect)),
      retry_timer_(client, [this](TimePoint now) { connect_((*edges_)[index_], now); }) {}

void EdgeSelector::connect_best_edge(TimePoint now) {
  cancel_retry();
  index_ = client_.find_healthy_edge(edges_, 0, now).value_or(0);
  connect_((*edges_)[index_], now);
}

void EdgeSelector::connect_next_edge(TimePoint now) {
  cancel_retry();
  // After a success the search restarts at the best rank, so a client does not drift away.
  std::optional<size_t> healthy = client_.find_healthy_edge(edges_, 0, now);
  if (failure_count_ > 0 || healthy == index_) {
    healthy = client_.find_healthy_edge(edges_, index_ + 1, now);
  }
  index_ = healthy.value_or((index_ + 1) % edges_->size());
  if (++failure_count_ < edges_->size() && healthy) {
    connect_((*edges_)[index_], now);
  } else {
    retry_timer_.set_expiry(now + client_.get_config().retry_delay);
  }
}

void EdgeSelector::add_alternate_edge(const std::string& address) {
  const bool is_downgrade =
      (*edges_)[index_].starts_with(tls_address_prefix) && !address.starts_with(tls_address_prefix);
  if (address.empty() || is_downgrade || std::ranges::count(*edges_, address) > 0) {
    return;
  }
  std::vector<std::string> addresses = *edges_;
  if (addresses.size() >= max_edge_count) {
    addresses.erase(addresses.end() - (index_ + 1 == addresses.size() ? 2 : 1));
    index_ = std::min(index_, addresses.size() - 1);
  }
  addresses.insert(addresses.begin() + static_cast<std::ptrdiff_t>(index_) + 1, address);
  edges_ = make_edge_list(std::move(addresses));
}

void EdgeSelector::set_edges(EdgeList edges) {
  edges_ = std::move(edges);
  index_ = 0;
  failure_count_ = 0;
}

bool EdgeSelector::has_healthy_alternative(TimePoint now) const {
  return client_.find_healthy_edge(edges_, index_ + 1, now).value_or(index_) != index_;
}

}  // namespace zephyr
