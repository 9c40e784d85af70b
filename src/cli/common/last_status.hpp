// How a cluster that `run` started stood at its end, so that `status` can still answer.
#pragma once

#include "cluster/status.hpp"
#include "core/checked_file.hpp"
#include "linux/disk/folder.hpp"

namespace tidelock::cli {

inline void save_last_status(const std::string& dir, const Status& status) {
  Folder(dir).replace("status", encode_file(status));
}

inline Status load_last_status(const std::string& dir) {
  const auto status = decode_file<Status>(Folder(dir).read("status", 0, 64 * kMiB));
  if (!status) throw Failure("the cluster in " + dir + " is not running; `tidelock run` resumes it");
  return *status;
}

}  // namespace tidelock::cli
