#include "linux/cluster/cluster_location.hpp"

#include <fstream>
#include <thread>

#include "linux/disk/folder.hpp"
#include "linux/disk/private_folder.hpp"
#include "linux/disk/stored_plans.hpp"
#include "linux/etcd/unix_url.hpp"
#include "linux/host/source_environment.hpp"

namespace tidelock {

namespace {

// That named another socket. One of this release that is taking the folder over soon writes its own.
void check_is_not_run_by_earlier_release(const std::filesystem::path& folder) {
  constexpr int kLooks = 60;
  for (int look = 0; Folder::is_locked(folder); ++look, std::this_thread::sleep_for(50ms)) {
    std::string url;
    std::ifstream(folder / "etcd.url") >> url;
    if (!url.ends_with("/client:0")) return;
    if (look == kLooks)
      throw Failure(folder.string() + " is being run by a tidelock of wire version 7 or earlier; use that, or end it");
  }
}

}  // namespace

bool ClusterLocation::is_stopped() const { return !dir.empty() && !Folder::is_locked(dir); }

ClusterAccess ClusterLocation::resolve() const {
  const SourceEnvironment* source = SourceEnvironment::of_this_process();
  if (source != nullptr && etcd.urls.empty() && dir.empty())
    return {source->etcd, ClusterKey::load(source->key_file),
            run.name.empty() ? RunChoice{.run = source->job.run} : run};
  if (!etcd.urls.empty()) return {etcd, ClusterKey::load(key_file), run};
  if (dir.empty()) throw BadInput("name a cluster, with --dir DIR or with --etcd URL --key FILE");
  const std::filesystem::path folder = dir;
  check_may_use(folder);
  check_format_of_cluster(folder);
  if (!std::ifstream(folder / "etcd.url")) {
    throw BadInput(dir + " holds no cluster; start one with `tidelock run GRAPH --dir " + dir + "`");
  }
  check_is_not_run_by_earlier_release(folder);
  // Not what that file says, which in a copy is the way to the original.
  EtcdAccess own{unix_url(etcd_socket_in(folder))};
  own.locked_folder = absolute(folder);
  return {own, ClusterKey::load(key_file.empty() ? folder / "key" : std::filesystem::path(key_file)), run, dir};
}

}  // namespace tidelock
