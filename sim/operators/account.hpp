// All that anybody has been told about one run's rounds. Whoever first sees a round fixes its bytes.
#pragma once

#include <set>

#include "cluster/history.hpp"
#include "cluster/request.hpp"
#include "operators/stock.hpp"

namespace tidelock::sim {

inline constexpr Round kMostRounds = 240;  // Of any run.

class Account {
 public:
  struct Log {
    Buffers frames = Buffers(kMostRounds);  // Empty if nobody has seen it.
    Round sent = 0;                         // No client has sent a round from here on.
    Round confirmed = 0;
    Round trim_ordered = 0;      // In etcd, at any time.
    Round owed_from = kForever;  // The plan owns that it must make the output again from here.
    Round trim_shown = 0;        // By status.
  };

  // A stop or a resumption that has been confirmed.
  struct Order {
    Verb verb = Verb::stop;
    Time asked_at{};
    std::uint64_t yields_from = UINT64_MAX;  // An earlier order may prevail if wrong clocks gave it such a number.
  };

  // What an order to delete the run knew of it.
  struct Deletion {
    Versions seen;            // By its last plan.
    std::vector<Round> ends;  // By log: the furthest of that plan and the drives of the machines that were up.
  };

  Account(RunId run, std::shared_ptr<const Graph> graph, const Catalog& catalog);
  Account(const Account&) = delete;

  RunId run() const { return run_; }
  const std::shared_ptr<const Graph>& graph() const { return graph_; }
  Round compared() const { return reference_.round(); }  // Rounds of output that the reference has vouched for.
  Round first_unseen(LogId log) const;
  bool has_rounds() const { return std::ranges::any_of(logs, &Log::confirmed); }
  bool owes_output() const {
    return std::ranges::any_of(logs, [](const Log& log) { return log.owed_from != kForever; });
  }
  // Whether some history has opened a log, made a pin or sealed rounds, of which the one that deleted the run had not
  // heard.
  bool may_outlive_deletion() const;
  std::string title(LogId log) const { return graph_->log(log).name + " of " + name; }

  // `who` has been told that the round is durable, and has these bytes.
  void confirm(LogId log, Round round, ByteView frame, const char* who);
  // Of every confirmed round that has not been trimmed, and of a checkpoint for the input that has.
  void check_copies(const Stock& stock, int copies, const char* check_name) const;

  std::vector<Log> logs;
  std::vector<Order> orders;
  std::set<Position> begun_in;  // The stamps of the plans that have opened an epoch or made a pin.
  std::map<std::pair<LogId, Round>, Position> sealed_in;  // Of the first plan that had a log sealed up to there.
  Deletion last_known;                                    // By its last plan in etcd that was no tombstone.
  std::map<std::uint64_t, Deletion> deletions;            // As each order first showed.
  std::optional<Deletion> deleted_knowing;
  std::vector<std::pair<Position, Round>> trims;    // By which plan, and under which retention.
  std::map<Position, Versions> retentions_knowing;  // What had been seen where each submission was taken.
  std::string name;                                 // As etcd last had it.
  bool doomed = false;                              // Somebody has asked for its deletion, and has not been refused.
  bool deleted = false;                             // And has been told that it is done.
  bool stays_short = false;             // It will make no more of any output that it owes, until it is resumed.
  bool has_tombstone = false;           // In etcd, at any time.
  bool has_had_fork = false;            // Likewise.
  bool is_barred = false;               // The reckoning has found that it cannot go on, and with good reason.
  Round retain = kForever;              // As etcd last had it,
  std::uint64_t last_order = 0;         // and the numbers of its last order
  std::uint64_t last_submitted_at = 0;  // and submission.

 private:
  void compare(LogId log, Round round, ByteView frame, const char* who);
  void run_reference();
  bool can_restart(const Stock& stock, int copies, PartId part) const;

  RunId run_;
  std::shared_ptr<const Graph> graph_;
  CutShape shape_;
  ReferenceRun reference_;
};

}  // namespace tidelock::sim
