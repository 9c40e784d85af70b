// Keeps a command running for each feed that has one, if its head is on this machine. Noise under --synthetic, the
// attendant, and a source that the graph names are all such commands. For receivers, see receivers.hpp.
//
// A command either is a client that writes to its feed itself, or prints frames. Each start gets a new token, which
// fences all before it, and begins at the round that the head has got to.
#pragma once

#include "agent/sources/source_pump.hpp"
#include "cluster/report.hpp"
#include "log/service.hpp"

namespace tidelock {

class Sources {
 public:
  // The owner updates `plan` in place, and calls follow() when the logs have followed it.
  Sources(LogAccess access, Host& host, const Plan& plan, LogService& logs, ScheduleAge schedule_age)
      : access_(access), host_(host), plan_(plan), logs_(logs), schedule_age_(std::move(schedule_age)) {}

  void follow(const Graph& graph);
  std::vector<SourceReport> report() const;
  // One could not be started, and none runs. So it risks nothing to give their feeds to another machine.
  bool can_start_none() const;

 private:
  struct Job {
    std::string command;
    std::vector<LogId> feeds;      // One, except that a single process makes all the noise.
    std::uint64_t submission = 0;  // Of that one, which reads the run's options once.
    bool attends = false;          // It follows other feeds, and so may stand still with them.
    auto operator<=>(const Job&) const = default;
  };
  // What the head here has had from it.
  struct Supply {
    Epoch epoch = 0;
    Round committed = 0;
    Round samples = 0;  // Rounds that were committed in that epoch, and not flagged.
    Time last_at = -kNever;
    Time awaited_since{};  // Since then the head could have taken samples, and has been sent none.
  };
  struct State {
    std::unique_ptr<SourceProcess> process;
    std::optional<SourcePump> pump;
    Round first = 0;
    std::optional<std::int64_t> reached;   // The last that is known of how far it has got.
    std::optional<std::int64_t> ended_at;  // Of the last one that got anywhere.
    bool always_ends_there = false;
    Time started_at{};
    Time restart_at = -kNever;
    Duration pause{};
    int frozen_looks = 0;
    Supply supply;
    std::string failure;
    bool could_not_start = false;  // At the last try.
  };

  bool may_start(const Job& job) const;
  void look();
  void start(const Job& job, State& state);
  void watch(const Job& job, State& state);
  void watch_supply(LogId feed, Supply& supply);
  void note_failure(const Job& job, State& state, std::string failure);
  std::string complaint(const Job& job, const State& state, LogId feed) const;

  LogAccess access_;
  Host& host_;
  const Plan& plan_;
  LogService& logs_;
  ScheduleAge schedule_age_;
  std::map<Job, State> jobs_;
  std::uint64_t submission_ = 0;
  std::optional<Ticker> ticker_;  // While there are jobs.
};

}  // namespace tidelock
