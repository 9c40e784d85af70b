#include "linux/cluster/cluster_location.hpp"

#include <fmt/format.h>
#include <fstream>

#include "core/checked_file.hpp"
#include "linux/disk/folder.hpp"
#include "linux/disk/stored_plans.hpp"

namespace tidelock {
namespace {
std::string status_path(RunId run) { return fmt::format("status/{:016x}", run); }
}  // namespace

bool ClusterLocation::is_stopped() const { return !dir.empty() && !Folder::is_locked(dir); }

ClusterAccess ClusterLocation::resolve() const {
  if (!etcd.urls.empty()) return {etcd, ClusterKey::load(key_file), run};
  if (dir.empty()) throw BadInput("name a cluster, with --dir DIR or with --etcd URL --key FILE");
  const std::filesystem::path folder = dir;
  std::string url;
  if (!(std::ifstream(folder / "etcd.url") >> url)) {
    throw BadInput(dir + " holds no cluster; start one with `tidelock run GRAPH --dir " + dir + "`");
  }
  return {{url}, ClusterKey::load(key_file.empty() ? folder / "key" : std::filesystem::path(key_file)), run};
}

void save_last_status(const std::string& dir, const Status& status) {
  Folder(dir).replace(status_path(status.run), encode_file(status));
}

Status load_last_status(const ClusterLocation& cluster) {
  const std::string& dir = cluster.dir;
  const auto status =
      decode_file<Status>(Folder(dir).read(status_path(stored_plan(dir, cluster.run).run), 0, 64 * kMiB));
  if (!status) throw Failure("the cluster in " + dir + " is not running; `tidelock run` resumes it");
  return *status;
}

}  // namespace tidelock
