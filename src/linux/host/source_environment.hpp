// What an agent tells a source that it starts, in one variable of its environment. Every command of Tidelock's heeds
// it, so a source needs no CLUSTER, --run or node.
#pragma once

#include "linux/etcd/etcd_access.hpp"
#include "linux/os/fd.hpp"
#include "node/host.hpp"

namespace tidelock {

// A line on standard error, which is followed by a round: how far the source has got in a recording, where the log may
// not show that. That is believed for a second.
inline constexpr std::string_view kSourceIsAt = "source: at ";

// Says such a line to the agent that started this process, even if the command has led standard error elsewhere.
void tell_agent(std::string_view line);
std::string setting_to_tell(const Fd& pipe);  // As NAME=value. The agent reads that pipe.

struct SourceEnvironment {
  EtcdAccess etcd;
  std::string key_file;
  SourceJob job;  // Without its command.

  std::string setting() const;  // As NAME=value.
  // Null unless this process is a source, or part of one. Throws BadInput.
  static const SourceEnvironment* of_this_process();
};

}  // namespace tidelock
