// The cluster's map as the coordinator's own process knows it. Learning a new one may destroy the coordinator.
#pragma once

#include "cluster/map_store.hpp"

namespace tidelock {

class MapHolder {
 public:
  // The map is null unless it is known to have been written. The holder takes it up just afterwards.
  using Committed = std::function<void(const StoredMap*, const std::vector<IndexEntry>&)>;

  virtual const StoredMap& map() const = 0;
  virtual const Buffer& encoded() const = 0;
  virtual void commit(Proposal next, Committed done) = 0;
  virtual void refresh(std::function<void(bool answered)> done) = 0;
  virtual Time read_at() const = 0;  // When the latest read that etcd has answered began.

 protected:
  ~MapHolder() = default;
};

}  // namespace tidelock
