// A node's process, as its agent sees it.
#pragma once

#include "linux/host/mapped_region.hpp"
#include "linux/host/node_channel.hpp"
#include "linux/os/process.hpp"
#include "node/host.hpp"

namespace tidelock {

// Those that came in shared memory, so that a rewind can hand one back without a copy, also to a new process.
using MappedSnapshots = std::vector<std::weak_ptr<Mapping>>;

class ChildNode final : public NodeProcess {
 public:
  ChildNode(EventLoop& loop, const NodeSetup& setup, int control, MappedRegion::LoopBells bells,
            MappedSnapshots& large_snapshots);

  int pid() const override { return process_->pid(); }
  bool frozen() const override;
  void assign(const Assignment& assignment, const RegionPtr& region, const Buffer& snapshot) override;

 private:
  void drain();
  void exited(ExitStatus status);

  NodeId node_;
  MappedSnapshots& large_snapshots_;
  Fd channel_;
  Watch watch_;
  std::unique_ptr<Process> process_;
  std::optional<NodeExit> last_words_;
};

}  // namespace tidelock
