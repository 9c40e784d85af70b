// Finds the machine that holds a run back, by where the run's frames pile up.
//
// Whatever the fault, work waits in front of it: on the wire to a machine, in a head's backlog for one, or in the rings
// of nodes that could run and do not. Some machine is always the worst, so it takes three things together: that one is
// far worse than the rest, that the run suffers, and that this lasts. When all are slow, none stands out.
//
// How long it must last comes from the links. A machine is charged with the time that the run loses while it stands
// out, and is accused once that is half of what the links hide. So a stumble costs no move, however deep it is, and a
// machine that is only a little too slow is found in the end. journal/recovery/one-policy.md has the reasons.
#pragma once

#include <map>

#include "cluster/plan.hpp"
#include "coordinator/facts/run_reports.hpp"
#include "coordinator/feeds/slow_heads.hpp"
#include "coordinator/feeds/slow_paths.hpp"
#include "coordinator/nodes/pace.hpp"
#include "core/fading_peak.hpp"
#include "core/moving_average.hpp"

namespace tidelock {

class Suspects {
 public:
  // Gives those that should lose their work, or some of it, again and again until they have.
  std::vector<Accusation> update(const Plan& plan, const RunReports& reports, const Pace& pace, Time now);

 private:
  static constexpr Duration kUsualMemory = 5s;

  using Suspect = std::pair<MachineId, Symptom>;
  struct Sign {
    Duration least{};  // It must last this long, however shallow the links are.
    double harm = 0;   // The seconds of slack that it uses up in a second.
  };
  using Signs = std::map<Suspect, Sign>;

  // How many of a machine's nodes are ready to run. Over the run's rate, that is the time that they take for a round.
  struct Readiness {
    MovingAverage nodes{300ms};
    MovingAverage any{300ms};
    MovingAverage usual_nodes{kUsualMemory};
    MovingAverage usual_rate{kUsualMemory};
  };

  Signs find_signs(const Plan& plan, const RunReports& reports, const Pace& pace, Duration elapsed);
  void add_slow_paths(Signs& signs, const Plan& plan, const RunReports& reports, const Pace& pace);
  void add_slow_head(Signs& signs, const Plan& plan, const RunReports& reports, const Pace& pace);
  void follow_recoveries(const Plan& plan, Time now);
  bool is_recovering(MachineId id, const Plan& plan) const;
  std::vector<MachineId> slow_to_reach(const Plan& plan, const RunReports& reports, Time now);
  std::vector<MachineId> slow_to_run(const Plan& plan, const RunReports& reports, const Pace& pace, Duration elapsed);
  std::vector<MachineId> slow_to_commit(const Plan& plan, const RunReports& reports, Duration elapsed);
  bool has_better_spare(MachineId id, const Plan& plan, const RunReports& reports) const;
  Accusation accusation(Suspect suspect, const Plan& plan, const Pace& pace) const;
  bool is_suspect(MachineId id, Symptom symptom) const { return guilt_.contains({id, symptom}); }

  std::map<Suspect, double> guilt_;      // Grows while the sign lasts, and is enough at 1.
  std::map<MachineId, Time> filled_at_;  // When a slow path to it last filled a link.
  std::map<MachineId, MovingAverage> commit_waits_ms_;
  std::map<MachineId, MovingAverage> backlogs_;  // In percent, for as long as each is telling.
  std::map<MachineId, Readiness> readiness_;     // Of its present cell.
  SlowPaths slow_paths_;
  SlowHeads slow_heads_;
  Generation generation_ = 0;
  std::map<MachineId, Time> recovering_until_;  // Of the cells that have lately gone back.
  FadingPeak others_round_trip_us_{1s};         // On a noisy network the quiet moments are no measure.
  std::optional<Time> updated_at_;
};

}  // namespace tidelock
