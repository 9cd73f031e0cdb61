#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <functional>
#include <memory>

#include "base/prefetch_group.h"
#include "base/session_tag.h"

namespace zephyr {

/// Holds one value for each stream name, at a stable address. A `StreamId` is only the hash of a
/// name; a frame or a record finds its value by the id and the tag of its epoch. `NameMember` is
/// the member of `Value`, or its member function, that yields the name.
template <typename Value, auto NameMember>
class StreamMap {
 public:
  using ValueList = absl::InlinedVector<Value*, 2>;

  /// Constructs a value whose name the map lacks.
  template <typename... Arguments>
  Value& add_value(Arguments&&... arguments) {
    auto node = std::make_unique<Node>(std::forward<Arguments>(arguments)...);
    std::unique_ptr<Node>* link = &chains_[node->get_name().get_id()];
    while (*link) {
      link = &(*link)->next;
    }
    *link = std::move(node);
    ++size_;
    return (*link)->value;
  }

  /// Does nothing if the map lacks `name`, which may belong to the erased value.
  void erase_value(const StreamName& name) {
    const auto chain = chains_.find(name.get_id());
    if (chain == chains_.end()) {
      return;
    }
    std::unique_ptr<Node>* link = &chain->second;
    while (*link && (*link)->get_name() != name) {
      link = &(*link)->next;
    }
    if (const std::unique_ptr<Node> node = std::move(*link)) {
      *link = std::move(node->next);
      --size_;
    }
    if (!chain->second) {
      chains_.erase(chain);
    }
  }

  [[nodiscard]] Value* find_by_name(const StreamName& name) const {
    return find_in_chain(name.get_id(), [&](const Node& node) { return node.get_name() == name; });
  }

  [[nodiscard]] Value* find_by_session(StreamId id, const Epoch& epoch) const {
    return find_in_chain(
        id, [&](const Node& node) { return node.filter.accepts_session(epoch, node.get_name()); });
  }

  [[nodiscard]] Value* find_first(StreamId id) const {
    return find_in_chain(id, [](const Node& /*node*/) { return true; });
  }

  /// Starts loading the first value of each of `ids`, and returns those values.
  PrefetchGroup<const Value*> prefetch_values(std::span<const StreamId> ids) const {
    PrefetchGroup<const Value*> values;
    for (const std::unique_ptr<Node>* chain : find_group_values(chains_, ids)) {
      prefetch_object(**chain);
      values.push_back(&(*chain)->value);
    }
    return values;
  }

  /// Returns the values whose names have `id`, oldest first.
  [[nodiscard]] ValueList list_values(StreamId id) const {
    ValueList values;
    for (Node* node = find_chain(id); node != nullptr; node = node->next.get()) {
      values.push_back(&node->value);
    }
    return values;
  }

  void visit_values(const auto& visit_value) const {
    for (const auto& [id, chain] : chains_) {
      for (Node* node = chain.get(); node != nullptr; node = node->next.get()) {
        visit_value(node->value);
      }
    }
  }

  [[nodiscard]] size_t size() const { return size_; }

 private:
  struct Node {
    template <typename... Arguments>
    explicit Node(Arguments&&... arguments) : value(std::forward<Arguments>(arguments)...) {}

    [[nodiscard]] const StreamName& get_name() const { return std::invoke(NameMember, value); }

    SessionFilter filter;
    /// Another name with the same id. A third one takes about 2^43 digests to find.
    std::unique_ptr<Node> next;
    Value value;
  };

  [[nodiscard]] Node* find_chain(StreamId id) const {
    const auto chain = chains_.find(id);
    return chain == chains_.end() ? nullptr : chain->second.get();
  }

  [[nodiscard]] Value* find_in_chain(StreamId id, const auto& is_match) const {
    Node* node = find_chain(id);
    while (node != nullptr && !is_match(*node)) {
      node = node->next.get();
    }
    return node == nullptr ? nullptr : &node->value;
  }

  absl::flat_hash_map<StreamId, std::unique_ptr<Node>> chains_;
  size_t size_ = 0;
};

}  // namespace zephyr
