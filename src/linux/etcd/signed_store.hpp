// A Store that believes only what a holder of the full key wrote. Every value is signed together with its key's name,
// but for a run's records, which are named by their hashes.
//
// An old record of the cluster has a good signature too, and bringing one back could reopen a log that has been sealed.
// So that record is also signed with its slot: the count of writes to its key, which etcd keeps and no writer can set.
// In any later slot it is as worthless as noise, even to a process that has only just started. That also makes repair
// safe: the latest sound value in etcd's history is the true one, and whoever finds it buried may write it again.
// Nobody looks under a change of key, which buries the record on purpose (key_change.hpp).
#pragma once

#include "linux/etcd/etcd_store.hpp"
#include "linux/keys/cluster_key.hpp"

namespace tidelock {

class SignedStore final : public Store {
 public:
  SignedStore(Loop& loop, EtcdAccess access, const ClusterKey& key);

  // A record of the cluster that cannot be trusted counts as no answer. If none was ever trusted, the key is probably
  // wrong, and the loop throws Failure. Any other value that cannot be trusted counts as absent.
  void get(const std::string& key, Revision known, std::function<void(std::optional<Stored>)> done) override;
  void scan(const Scan& scan, std::function<void(std::optional<Page>)> done) override;
  // Needs the full key.
  void commit(const std::string& key, Buffer value, Revision expected, std::vector<Change> also, Written done) override;
  bool is_overgrown() const override { return etcd_.is_overgrown(); }

  std::string last_error() const { return etcd_.last_error(); }

 private:
  using Entry = EtcdStore::Entry;
  using Slot = EtcdStore::Slot;
  using Found = std::function<void(std::optional<Stored>)>;

  void dig(const Entry& top, const Entry& entry, const Found& done);
  void trust(const Entry& top, const Buffer& root, bool was_buried, const Found& done);
  void give_up(std::string reason, const Found& done);
  void put_root(const Buffer& root, Revision expected, Slot present, std::vector<Change> also, const Written& done);

  EtcdStore etcd_;
  ClusterKey key_;
  Revision revision_ = kAbsent;  // Of the cluster's record that was last trusted here,
  Slot slot_;                    // and its slot.
  std::string distrust_;         // What was last logged.
};

}  // namespace tidelock
