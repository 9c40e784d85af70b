// How a value is signed in etcd; see signed_store.hpp.
#pragma once

#include "linux/etcd/etcd_store.hpp"
#include "linux/keys/cluster_key.hpp"

namespace tidelock {

// While its key is being changed, the cluster's record is signed under these names, so that no agent takes it for one:
// first with the old key, and then with the new.
inline constexpr const char* kRecordLeavingKey = "cluster, leaving its key";
inline constexpr const char* kRecordBetweenKeys = "cluster, between two keys";

// `slot` is blank for all but the cluster's record.
Buffer wrap(const ClusterKey& key, const std::string& name, EtcdStore::Slot slot, const Buffer& value);
// Nothing unless it was wrapped with just those.
std::optional<Buffer> unwrap(const ClusterKey& key, const std::string& name, EtcdStore::Slot slot,
                             const Buffer& stored);
// Of a cluster's record that cannot be unwrapped.
std::string why_unsound(const ClusterKey& key, const EtcdStore::Entry& record);

}  // namespace tidelock
