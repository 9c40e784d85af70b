// `tidelock switch` as the simulator gives it. It may be killed at any moment, also with a request on its way.
#pragma once

#include "client/switch.hpp"
#include "cluster/sim_cluster.hpp"

namespace tidelock::sim {

class SimSwitchConsole final : public SwitchConsole {
 public:
  struct Killed {};

  explicit SimSwitchConsole(SimCluster& cluster) : cluster_(cluster) {}

  std::map<std::string, Graph> graphs;  // By run.
  std::string printed_time;
  Time dies_at = kNever;  // It then throws Killed.
  Task before_order = [] {};
  std::function<void(const Request&)> before_request = [](const Request&) {};

  Time now() override { return cluster_.world().now(); }
  void wait(Duration time) override;
  void tell(const std::string& line) override;
  Status ask(const Request& request) override;
  Run fetch(const Status& run) override;
  std::set<LogId> have_samples(const Status& run, const std::map<LogId, Round>& rounds) override;
  RunId start_recording(const NextRun& next, const RunOptions& old, Round from) override;
  Round start_guest(const NextRun& next, const RunOptions& old, const std::string& host,
                    const std::string& at) override;
  void submit_again(const Run& run, const RunOptions& options) override;
  Round round_at(const std::string& time, const Run& recording) override;
  Rounds results_of(const Graph&, Rounds sampled) override { return sampled; }
  void check_options(const Graph&, const RunOptions&) override {}
  void check_host(const Graph&, const Graph&) override {}

  Status status_of(const std::string& name);

 private:
  Duration time_left();
  Status answered(const std::optional<Status>& answer);
  RunId start(const NextRun& next, const RunOptions& options);

  SimCluster& cluster_;
  Computer& computer_ = cluster_.world().add_computer("operator");
};

}  // namespace tidelock::sim
