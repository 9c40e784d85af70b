// What an agent tells a source that it starts, in one variable of its environment. Every command of Tidelock's heeds
// it, so a source needs no CLUSTER, --run or node.
#pragma once

#include "linux/etcd/etcd_access.hpp"
#include "node/host.hpp"

namespace tidelock {

// Lines on standard error, by which a source says whether it could take over without a loss.
inline constexpr std::string_view kStandbyIsCold = "standby: cold";
inline constexpr std::string_view kStandbyIsWarm = "standby: warm";

struct SourceEnvironment {
  EtcdAccess etcd;
  std::string key_file;
  SourceJob job;  // Without its command.

  std::string setting() const;  // As NAME=value.
  // Null unless this process is a source, or part of one. Throws BadInput.
  static const SourceEnvironment* of_this_process();
};

}  // namespace tidelock
