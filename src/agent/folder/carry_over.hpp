// Makes a folder that followed one version of a plan fit another, before the machine acts on that.
//
// A log's files name their epochs, so they can mislead nobody. Checkpoints do not say what input they were computed
// from, so those that the plan's history does not share are dropped. If the plan is that of a fork, which has a folder
// of its own, it gets links to the files that are its own.
#pragma once

#include <deque>

#include "checkpoint/snapshot.hpp"
#include "cluster/plan.hpp"
#include "core/disk.hpp"
#include "core/loop.hpp"

namespace tidelock {

class CarryOver {
 public:
  // `present` is the plan that the version's own run has now. `done` runs once all is durable, and may destroy this.
  CarryOver(Loop& loop, Disk& disk, const Plan& version, const Plan& present, const Plan& plan, const Graph& graph,
            Task done);

  // By node: the rounds that it can have run on input that the two share.
  static std::vector<Round> common_rounds(const Plan& version, const Plan& plan, const Graph& graph);

 private:
  using Step = std::function<void(const Disk::Done&)>;

  void link_logs(const Plan& present, const Plan& plan);
  void list_checkpoints(Round last_common_cut, Round stride);
  void sift(const std::string& path, std::uint64_t size, const Disk::Done& done);
  bool is_common(const Snapshot& snapshot) const;
  std::string moved(const std::string& path) const { return run_folder(to_) + path.substr(run_folder(from_).size()); }
  void go_on();

  Loop& loop_;
  Disk& disk_;
  RunId from_;
  RunId to_;
  std::vector<Round> offsets_;  // By node.
  std::vector<Round> common_;   // By node.
  std::deque<Step> steps_;      // Each may be repeated.
  Task done_;
  Lifetime life_;
};

}  // namespace tidelock
