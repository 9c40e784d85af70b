// A machine's node processes: starts them, hands them their assignments, and starts them again when they die.
#pragma once

#include "checkpoint/snapshot.hpp"
#include "clock/speedometer.hpp"
#include "cluster/node_report.hpp"
#include "cluster/plan.hpp"
#include "graph/cut.hpp"
#include "node/fingerprint_ring.hpp"
#include "node/host.hpp"

namespace tidelock {

class Supervisor {
 public:
  Supervisor(Loop& loop, Host& host, std::shared_ptr<const Graph> graph, const CutShape& shape, const Plan& plan);

  // Exactly these nodes run here from now on. The plan says what each has been through elsewhere.
  void employ(const std::vector<NodeId>& nodes, const Plan& plan);
  // Ends the processes, and keeps their last figures.
  void dismiss();
  void assign(NodeId node, const Assignment& assignment, RegionPtr region, Buffer snapshot);
  // At the multiples of `period` up to `limit`.
  void allow_cuts(NodeId node, Round period, Round limit);
  bool has_process(NodeId node) const { return members_.at(node).process != nullptr; }
  Round cut_taken(NodeId node) const { return members_.at(node).control().cut_taken; }
  void set_feed_lag(NodeId node, std::int64_t lag_ns);
  Round slowest_round() const;  // kForever if it has no node.
  std::vector<NodeReport> report();
  // Nothing unless the node is in that generation or a later one.
  std::optional<Round> round_of(NodeId node, Generation generation) const;
  // The record of the stretch that it is in, under that id.
  Snapshot unfinished_record(NodeId node, StretchId id) const;
  FingerprintRing fingerprints_of(NodeId node) const;  // For as long as it is employed.
  Stretches stretches_of(NodeId node) const { return {stride_, shape_.offset[node]}; }

  std::function<void(Snapshot)> on_snapshot;
  std::function<void(Generation)> on_broken;
  std::function<void(std::string, FailureCause)> on_failure;  // Starting the node again would not help.
  std::function<void(Shortage)> on_shortage;  // Of what a process needs. It tries again when next employed.

 private:
  struct Undelivered {
    Assignment assignment;
    RegionPtr region;
    Buffer snapshot;
  };
  // One after another, all in the same round.
  struct Crashes {
    Round round = 0;
    int count = 0;
  };
  // One after another, whatever the cause, with no new checkpoint between them.
  struct Deaths {
    Round cut = 0;
    std::uint32_t count = 0;
    Round round = 0;  // The furthest in which one happened.
  };
  struct Member {
    std::shared_ptr<SharedMemory> memory;
    std::unique_ptr<NodeProcess> process;
    bool wanted = false;
    int last_pid = 0;
    std::uint32_t processes = 0;  // How many it has had.
    std::optional<Undelivered> undelivered;
    Generation assigned = 0;
    Crashes crashes;
    Deaths deaths;
    Time start_at{};
    int frozen_checks = 0;
    Round checked_round = 0;
    Busy checked_busy = Busy::no;
    int busy_checks = 0;               // One after another at which it was at that same work, in that same round.
    int most_checks_outside_step = 0;  // After which it went on.
    Hangs hangs;
    Speedometer speed;

    ControlBlock& control() const { return memory->at<ControlBlock>(0); }
  };

  NodeSetup setup_for(NodeId node) const;
  void start_soon();
  void start(NodeId node, Member& member);
  static void deliver_assignment(Member& member);
  void bury(NodeId node, const NodeExit& exit);
  void back_off(Member& member);
  void replace_frozen();
  static void watch_work(Member& member);
  double patience_s(NodeId node, const Member& member) const;
  void replace_stuck(NodeId node, Member& member);

  Loop& loop_;
  Host& host_;
  std::shared_ptr<const Graph> graph_;
  const CutShape& shape_;
  Round stride_;
  bool yields_;
  std::map<NodeId, Member> members_;
  bool starting_ = false;
  Ticker ticker_;
  Lifetime life_;
};

}  // namespace tidelock
