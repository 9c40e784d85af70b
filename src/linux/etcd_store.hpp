// The Store on a real etcd, 3.4 or later. Keys live under /tidelock/.
#pragma once

#include "core/store.hpp"
#include "linux/etcd_gateway.hpp"
#include "linux/worker_pool.hpp"

namespace tidelock {

class EtcdStore final : public Store {
 public:
  // Each URL is http://HOST:PORT. Throws BadInput. Connects only when first used.
  EtcdStore(Loop& loop, std::vector<std::string> urls);
  ~EtcdStore() override { gateway_.cancel(); }

  void get(const std::string& key, Revision known, std::function<void(std::optional<Stored>)> done) override;
  // On a conflict, the revision is the key's present one.
  void put(const std::string& key, Buffer value, Revision expected,
           std::function<void(PutResult, Revision)> done) override;

  // Why the latest failure happened, such as "etcd at http://10.0.0.1:2379: cannot connect". Empty if none has.
  std::string last_error() const { return gateway_.last_error(); }

 private:
  void compact_if_due(Revision written);

  EtcdGateway gateway_;
  WorkerPool workers_;
};

}  // namespace tidelock
