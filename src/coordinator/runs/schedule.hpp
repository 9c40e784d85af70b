// When round 0 was due, on this machine's steady clock. The plan gives that moment only as a date, and wall clocks may
// be wrong. So a coordinator that inherits a schedule takes it from the agents, who have kept it on steady clocks.
#pragma once

#include "cluster/plan.hpp"
#include "cluster/report.hpp"
#include "coordinator/facts/progress.hpp"
#include "core/loop.hpp"

namespace tidelock {

// Since round 0 was due. Times are counted in nanoseconds, so a late round cannot be given a very low rate.
inline constexpr Duration kOldestSchedule = std::chrono::years(60);
// Empty if a schedule at that rate can have got to that round.
std::string why_rate_is_too_low(double rate, Round round);

class Schedule {
 public:
  Schedule(Loop& loop, const Plan& inherited) : loop_(loop), date_ns_(inherited.origin_unix_ns) {}

  void hear(const Report& report, const ScheduleReport& told);
  // `furthest` is the latest round that is known to have come due, since some node has run it.
  void update(const Plan& plan, bool calling_roll, Round furthest);
  // A schedule begins when its run is submitted or resumed, but the sky does not wait. So once a feed has input that
  // was sampled just now, by the graph's `start`, rounds become due when they are sampled.
  void keep_up_with_live_input(Plan& plan, const Graph& graph, const Progress& progress);
  // A guest's is its host's, once their plans agree.
  void follow(const Schedule& host) {
    if (host.date_ns_ == date_ns_) std::tie(origin_, settled_) = std::tie(host.origin_, host.settled_);
  }
  // Since round 0 was due. Nothing until that is known.
  std::optional<Duration> age() const;
  // The same, but only once every machine has had its say.
  std::optional<Duration> settled_age() const { return settled_ ? age() : std::nullopt; }

 private:
  std::optional<Time> by_wall_clocks() const;

  Loop& loop_;
  std::int64_t date_ns_;  // The plan's.
  std::optional<Time> origin_;
  std::optional<std::optional<std::int64_t>> start_s_;  // The graph's, once it has been looked up.
  bool settled_ = false;
  std::map<std::string, Time> by_wall_clock_;  // Of each machine.
};

}  // namespace tidelock
