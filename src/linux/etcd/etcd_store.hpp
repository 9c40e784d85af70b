// The Store on a real etcd, 3.4 or later. Keys live under /tidelock/.
#pragma once

#include "core/store.hpp"
#include "linux/etcd/etcd_gateway.hpp"
#include "linux/os/worker_pool.hpp"

namespace tidelock {

class EtcdStore final : public Store {
 public:
  static constexpr std::size_t kSpareBytes = 256;  // Beyond kMaxValueBytes, for a signature.

  // Where a value stands in its key's life. etcd counts this, and no writer can set it.
  struct Slot {
    Revision created = kAbsent;
    std::int64_t writes = 0;
    bool operator==(const Slot&) const = default;
  };
  struct Entry : Stored {
    Slot slot;
  };

  // Throws BadInput. Connects only when first used. With a login it reads once in each `renewal`: etcd lets an idle
  // token lapse after five minutes, and every agent would need a new one just when the coordinator has failed.
  EtcdStore(Loop& loop, EtcdAccess access, Duration renewal = 1min);
  ~EtcdStore() override { gateway_.cancel(); }

  void get(const std::string& key, Revision known, std::function<void(std::optional<Stored>)> done) override;
  void scan(const Scan& scan, std::function<void(std::optional<Page>)> done) override;
  // On a conflict, the revision is the key's present one.
  void commit(const std::string& key, Buffer value, Revision expected, std::vector<Change> also, Written done) override;
  bool is_overgrown() const override { return is_overgrown_; }

  // As get(), with the slot whenever there is a value.
  void look_up(const std::string& key, Revision known, std::function<void(std::optional<Entry>)> done);
  // What the key held at a past revision. No answer if that has been compacted away.
  void look_back(const std::string& key, Revision when, std::function<void(std::optional<Entry>)> done);

  // Why the latest failure happened, such as "etcd at http://10.0.0.1:2379: cannot connect". Empty if none has.
  std::string last_error() const { return gateway_.last_error(); }

 private:
  void read(std::string request, Revision known, std::function<void(std::optional<Entry>)> done);
  void compact_if_due(Revision written);
  void check_history(Revision written);

  EtcdGateway gateway_;
  bool may_compact_ = true;  // As far as is known.
  bool is_overgrown_ = false;
  WorkerPool workers_;
  std::optional<Ticker> renewals_;
};

}  // namespace tidelock
