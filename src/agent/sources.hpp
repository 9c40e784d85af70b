// Keeps a source running for each feed that has one, if its head or its standby is on this machine. Noise under
// --synthetic, the attendant, and a command that the graph names are all sources.
//
// A source either is a client that writes to its feed itself, or prints frames. Each start gets a new token, which
// fences all before it, and begins at the round that the head has got to.
#pragma once

#include "agent/source_pump.hpp"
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

 private:
  struct Job {
    std::string command;
    std::vector<LogId> feeds;      // One, except that a single process makes all the noise.
    std::uint64_t submission = 0;  // Of that one, which reads the run's options once.
    auto operator<=>(const Job&) const = default;
  };
  struct State {
    std::unique_ptr<SourceProcess> process;
    std::optional<SourcePump> pump;
    bool has_printed = false;  // With no pump to take it.
    Round first = 0;
    Time started_at{};
    Time restart_at = -kNever;
    Duration pause{};
    int frozen_looks = 0;
    std::string failure;
  };

  bool is_head(LogId feed) const { return plan_.logs[feed].tail.head() == access_.self; }
  void look();
  void start(const Job& job, State& state);
  void watch(const Job& job, State& state);
  void note_failure(const Job& job, State& state, std::string failure);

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
