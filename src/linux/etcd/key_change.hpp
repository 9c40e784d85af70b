// Signs all that a paused cluster has in etcd with another key.
//
// That takes many writes. The first makes the cluster's record unreadable under either key, and the last gives it the
// new one. So no agent starts on half of it, and one that is cut short is finished by doing it again.
#pragma once

#include "linux/etcd/etcd_store.hpp"
#include "linux/keys/cluster_key.hpp"
#include "linux/os/event_loop.hpp"

namespace tidelock {

// Runs the loop until it is done. Throws Failure if etcd does not answer, and BadInput unless the cluster is paused.
void change_key(EventLoop& loop, EtcdStore& etcd, const ClusterKey& from, const ClusterKey& to);

}  // namespace tidelock
