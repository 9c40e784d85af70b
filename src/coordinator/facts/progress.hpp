// What the coordinator has learnt about how far the run has got. It goes to etcd about once a second, for the next
// coordinator. All of it is lower bounds, so a stale copy is safe; but when all of a log's disks are lost, it is all
// that says how much was on them.
#pragma once

#include "coordinator/facts/run_reports.hpp"

namespace tidelock {

struct Progress {
  struct Mark {
    Epoch epoch = 0;
    Round committed = 0;
    Round most_before = 0;             // In earlier epochs, which is more only if one of them was cut short.
    std::optional<Epoch> predecessor;  // As in the tail.
    Round flagged = 0;                 // How many rounds in all,
    Round flagged_before = 0;          // and in earlier epochs.
    TL_FIELDS(epoch, committed, most_before, predecessor, flagged, flagged_before)

    Round most() const { return std::max(committed, most_before); }
  };

  // The rounds that a node has been seen to run again. Each counts once.
  struct Redone {
    Generation generation = 0;
    Round before = 0;  // How far the node had got in earlier generations.
    Round count = 0;
    Round end = 0;  // All that are counted lie before this.
    TL_FIELDS(generation, before, count, end)

    void add(Rounds again);
    void raise_to(const Redone& other);
  };

  RunId run = 0;
  std::vector<Mark> logs;
  std::vector<std::uint32_t> processes;   // By node.
  std::vector<Round> furthest;            // By node.
  std::vector<Redone> redone;             // By node.
  std::vector<Round> audited;             // By node, in an audit: the plan has all that there is to find before.
  Compared compared;                      // What that audit had something to compare with.
  std::optional<Discrepancy> difference;  // The plan's, since this may outlast the plan when etcd is lost.
  Sequence switched_at = 0;               // As in the plan. The counts of another history say nothing of this one.
  TL_FIELDS(run, logs, processes, furthest, audited, compared, difference, switched_at, redone)

  // Not stored: the latest figures, kept for when their machine no longer gives any.
  std::vector<NodeReport> nodes;
  // Nor these: what the disks say that status showed before etcd was lost. Only status goes by them.
  std::map<LogId, ShownEnd> recalled;

  void update(const Plan& plan, const Graph& graph, const CutShape& shape, const RunReports& reports);
  void count_redone(const Plan& plan, const CutShape& shape, const NodeReport& node);
  void raise_to(const Progress& other);  // Wherever that is of the same run, and further on.
  // Takes in what another coordinator has shown. Says whether that was more than this would show.
  bool learn(const Progress& shown);
  void note(const std::optional<Discrepancy>& found);
  bool lacks_epochs_of(const Progress& other) const;
  bool is_of_same_history(const Progress& other) const { return other.run == run && other.switched_at == switched_at; }
  Round front() const { return furthest.empty() ? 0 : std::ranges::max(furthest); }
  Round committed(LogId log) const { return logs[log].committed; }
  Round shown_end(const LogLayout& layout, LogId log) const;  // What status gives.
  // The latest cut that every node has been compared up to, and at which all their states were. 0 if there is none.
  Round audited_cut(const CutShape& shape, Round stride) const;
};

}  // namespace tidelock
