// One of etcd's keys, with a value of any size that is changed by compare-and-swap.
//
// A large value lies in pages, at KEY/SIDE/N, and the key says on which of two sides. A write fills the other side, and
// then turns the key to it. Every step swaps the key, so two writers cannot mix their pages, and none is left over.
#pragma once

#include "core/loop.hpp"
#include "core/store.hpp"

namespace tidelock {

// Reads may overlap each other, but not a write.
class PagedValue {
 public:
  using Found = std::function<void(std::optional<Stored>)>;

  PagedValue(Store& store, std::string key) : store_(store), key_(std::move(key)) {}

  const std::string& key() const { return key_; }

  // As in Store. The value is empty if somebody has deleted or changed a page.
  void get(Found done);
  // `expected` is what the last call gave, or kAnyRevision if that found nothing.
  void put(const Buffer& value, Revision expected, Store::Written done);

 private:
  void get_pages(const Stored& root, Buffers pages, Found done);
  void put_pages(const Buffer& root, const Buffer& value, std::size_t page, Revision expected, Store::Written done);

  Store& store_;
  std::string key_;
  Buffer root_;  // What the key itself was last seen to have.
  Lifetime life_;
};

}  // namespace tidelock
