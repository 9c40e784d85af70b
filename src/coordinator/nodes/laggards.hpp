// Finds the machines whose nodes have used up most of the slack that their siblings still have, whatever the cause.
//
// Deep links let siblings drift far apart, so one that is the limit shows plainly, even in a run with no schedule. But
// flat out some machine always is. So it counts only if it is not gaining, and is clearly slower than its siblings
// have shown themselves to be. A node that lags on one machine after another is itself the cause, and is left alone.
#pragma once

#include "coordinator/facts/progress.hpp"
#include "core/fading_peak.hpp"
#include "graph/cut.hpp"

namespace tidelock {

class Laggards {
 public:
  Laggards(const Graph& graph, const CutShape& shape);

  // The furthest behind is first.
  const std::vector<MachineId>& update(const Plan& plan, const RunReports& reports, const Progress& progress, Time now);

 private:
  struct Sibling {
    NodeId node = 0;
    double slack = 0;  // The most rounds that its links let it fall behind.
    // As of the last look:
    MachineId machine = kNoMachine;
    Generation cell = 0;
    Round round = 0;
    double lag = 0;      // As a share of its slack.
    int slow_looks = 0;  // At which it was behind at all, and not gaining,
    int strikes = 0;     // and far behind.
    bool is_laggard = false;
    int moves = 0;  // That it has made while it lagged.
    Time moved_at{};
  };
  // Nodes that run the same stage at the same depth.
  struct Family {
    std::vector<Sibling> siblings;
    std::optional<double> middle_round;
    double rate = 0;  // Of the middle one.
    int looks = 0;    // At which it had gone on, until they are enough.
    FadingPeak best_rate{120s};
  };

  void look_at(Family& family, const Plan& plan, const Progress& progress, Duration elapsed, Time now);
  bool awaits_its_sender(const Sibling& sibling, const RunReports& reports, const Progress& progress) const;

  const Graph& graph_;
  std::vector<Family> families_;
  std::optional<Time> looked_at_;
  std::vector<MachineId> found_;
};

}  // namespace tidelock
