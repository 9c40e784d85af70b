// What a cluster has saved of one observation, whether or not it is running. The calls block, and throw Failure.
#pragma once

#include <functional>
#include <memory>

#include "checkpoint/snapshot.hpp"
#include "cluster/plan.hpp"
#include "graph/cut.hpp"
#include "log/record.hpp"

namespace tidelock::archive {

class SavedObservation {
 public:
  using FrameSink = std::function<void(Round, ByteView)>;

  virtual ~SavedObservation() = default;

  virtual const Plan& plan() const = 0;
  virtual const Graph& graph() const = 0;

  // How many rounds have been saved, up to `enough`. It throws rather than give a lower bound that is short of that.
  virtual Round end(LogId log, Round enough) = 0;
  virtual void read(LogId log, Rounds rounds, const FrameSink& sink) = 0;

  // The cuts of which the part may have a checkpoint, in order, and what there is of one. In place of a cut, the
  // key of a stretch gives its records (checkpoint/stretch_record.hpp).
  virtual std::vector<Round> cuts(PartId part) = 0;
  virtual std::vector<Snapshot> snapshots(Round cut, const std::vector<NodeId>& nodes) = 0;

  // For a checkpoint that there should be. If it is not whole, `away` names a machine that may have the rest.
  struct Search {
    std::vector<Snapshot> found;
    std::string away;
  };
  virtual Search search(Round cut, const std::vector<NodeId>& nodes) { return {snapshots(cut, nodes), {}}; }

 protected:
  static void hand_over(const Frames& frames, const FrameSink& sink) {
    for (Round round = frames.first; round < frames.end(); ++round) sink(round, frames.at(round));
  }

  // A guest's archive has the feeds that it shares, as if they were its own.
  bool is_shared(LogId log) const { return plan().options.guest && plan().logs.at(log).borrowed; }
  SavedObservation& host() { return host_ ? *host_ : *(host_ = open_host()); }
  LogId log_of_host(LogId log) {
    const Plan& theirs = host().plan();  // First, since the plan may change while it is opened.
    return theirs.find_log(plan().logs[log].name, true);
  }

 private:
  virtual std::unique_ptr<SavedObservation> open_host() { throw Failure("the run's host cannot be reached"); }

  std::unique_ptr<SavedObservation> host_;
};

}  // namespace tidelock::archive
