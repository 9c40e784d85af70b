// How a user names a cluster: by the folder that `run` keeps it in, or by its etcd and its key.
#pragma once

#include "client/cluster_view.hpp"
#include "cluster/status.hpp"
#include "linux/etcd/etcd_access.hpp"
#include "linux/keys/cluster_key.hpp"

namespace tidelock {

// All that it takes to be let in.
struct ClusterAccess {
  EtcdAccess etcd;
  ClusterKey key;
  RunChoice run;
  std::string dir;  // If that is how it was named.

  // Agents serve those who only read from a thread of their own, away from the loop that saves the output.
  ClusterAccess read_only() const { return {etcd, key.read_only(), run, dir}; }
};

// By which the cluster in that folder is reached. It is a link, which is made once etcd is fit to be read.
inline std::filesystem::path etcd_socket_in(const std::filesystem::path& dir) { return dir / "sockets" / "ready"; }

struct ClusterLocation {
  std::string dir;
  EtcdAccess etcd;
  std::string key_file;
  RunChoice run;

  // Whether it names the folder of a cluster that is not running now.
  bool is_stopped() const;
  // Throws BadInput.
  ClusterAccess resolve() const;
};

}  // namespace tidelock
