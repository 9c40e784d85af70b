// Goes over from some runs to their successors. No run is changed: the next begins beside it, and only then does it
// end. Each step is a submission or a stop that may be repeated, so the command keeps no state of its own.
// See journal/observatory/going-over-to-the-next-run.md.
#pragma once

#include <map>
#include <set>

#include "cluster/request.hpp"

namespace tidelock {

inline constexpr Duration kLongestFailover = 5s;

struct NextRun {
  std::string old;
  std::string name;
  Graph graph;
};

struct SwitchOrder {
  std::vector<NextRun> next;
  std::string at;            // A time in UTC, or `now`.
  Duration patience = 300s;  // For a step that gets no further.
  bool gives_up = false;     // If a feed waits, the old runs are stopped short of that time.
};

// The command line or the simulator. Each call returns once it has been carried out, or throws.
class SwitchConsole {
 public:
  struct Run {
    Plan plan;
    Graph graph;
  };

  virtual ~SwitchConsole() = default;
  virtual Time now() = 0;
  virtual void wait(Duration time) = 0;
  virtual void tell(const std::string& line) = 0;
  virtual Status ask(const Request& request) = 0;
  virtual Run fetch(const Status& run) = 0;

  // Those of the feeds that have samples in their rounds; see client/sample_probe.hpp.
  virtual std::set<LogId> have_samples(const Status& run, const std::map<LogId, Round>& rounds) = 0;

  // These two give the next run those options, its end too, and return once it runs.
  virtual RunId start_recording(const NextRun& next, const RunOptions& old, Round from) = 0;
  virtual Round start_guest(const NextRun& next, const RunOptions& old, const std::string& host,
                            const std::string& at) = 0;  // Gives its first round.
  virtual void submit_again(const Run& run, const RunOptions& options) = 0;

  virtual Round round_at(const std::string& time, const Run& recording) = 0;
  // The rounds that a run of that graph must save, to have the results of that input.
  virtual Rounds results_of(const Graph& graph, Rounds sampled) = 0;
  // These two throw BadInput, as the submission would.
  virtual void check_options(const Graph& graph, const RunOptions& options) = 0;
  virtual void check_host(const Graph& guest, const Graph& recording) = 0;
};

// Throws BadInput or Failure. Nothing has then ended that has no successor.
void switch_runs(SwitchConsole& console, const SwitchOrder& order);

}  // namespace tidelock
