#include "linux/cluster/cluster_location.hpp"

#include <fstream>

#include "core/checked_file.hpp"
#include "linux/disk/folder.hpp"

namespace tidelock {

bool ClusterLocation::is_stopped() const { return !dir.empty() && !Folder::is_locked(dir); }

ClusterAccess ClusterLocation::resolve() const {
  if (!etcd.urls.empty()) return {etcd, ClusterKey::load(key_file)};
  if (dir.empty()) throw BadInput("name a cluster, with --dir DIR or with --etcd URL --key FILE");
  const std::filesystem::path folder = dir;
  std::string url;
  if (!(std::ifstream(folder / "etcd.url") >> url)) {
    throw BadInput(dir + " holds no cluster; start one with `tidelock run GRAPH --dir " + dir + "`");
  }
  return {{url}, ClusterKey::load(key_file.empty() ? folder / "key" : std::filesystem::path(key_file))};
}

void save_last_status(const std::string& dir, const Status& status) {
  Folder(dir).replace("status", encode_file(status));
}

Status load_last_status(const std::string& dir) {
  const auto status = decode_file<Status>(Folder(dir).read("status", 0, 64 * kMiB));
  if (!status) throw Failure("the cluster in " + dir + " is not running; `tidelock run` resumes it");
  return *status;
}

}  // namespace tidelock
