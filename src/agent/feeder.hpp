// Keeps one process running that feeds this machine's input nodes: all under --synthetic, or else the attended ones.
#pragma once

#include "cluster/plan.hpp"
#include "node/host.hpp"

namespace tidelock {

class Feeder {
 public:
  Feeder(Loop& loop, Host& host) : loop_(loop), host_(host) {}

  // Starts the process again if it has crashed, or has the wrong feeds.
  void follow(const Plan& plan, const Graph& graph, MachineId self) {
    std::vector<LogId> feeds;
    for (LogId log = 0; graph.is_feed(log); ++log) {
      const NodeId node = graph.log(log).node;
      const bool fed_here =
          plan.options.synthetic || (graph.nodes[node].is_attended() && !plan.options.replay && !plan.options.rerun);
      if (fed_here && plan.placement[node] == self) feeds.push_back(log);
    }
    const bool same_job = process_ && plan.submission == submission_ && feeds == feeds_;
    if (same_job && (!crashed() || loop_.now() < restart_at_)) return;
    restart_at_ = loop_.now() + kRestartPause;
    submission_ = plan.submission;
    feeds_ = std::move(feeds);
    process_.reset();
    if (!feeds_.empty()) process_ = host_.start_feeder(plan.run, feeds_);
  }
  bool crashed() const { return process_ && process_->crashed(); }
  void stop() { process_.reset(); }

 private:
  static constexpr Duration kRestartPause = 500ms;

  Loop& loop_;
  Host& host_;
  std::unique_ptr<FeederProcess> process_;
  std::uint64_t submission_ = 0;
  std::vector<LogId> feeds_;
  Time restart_at_{};
};

}  // namespace tidelock
