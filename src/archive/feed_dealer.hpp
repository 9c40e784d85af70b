// Has each of an archive's inputs fed by the machine that runs its node, or else by a worker here, until destroyed.
// Two workers that feed one log at once do no harm: a frame that the log has already is only compared.
#pragma once

#include "archive/workers.hpp"

namespace tidelock::archive {

class FeedDealer {
 public:
  FeedDealer(Workers& workers, const Plan& plan, const Graph& graph)
      : workers_(workers), plan_(plan), graph_(graph), ticker_(workers.loop(), 100ms, [this] { deal(); }) {
    workers.on_change = [this](Workers::Worker& worker) {
      given_.erase(&worker);
      if (worker.is_here() && worker.state == Workers::State::ready)
        workers_.loop().post(life_.guard([this] { deal(); }));
    };
  }

 private:
  void deal() {
    std::map<MachineId, Workers::Worker*> there;
    std::vector<Workers::Worker*> here;
    for (Workers::Worker& worker : workers_.all()) {
      const bool is_silent = workers_.loop().now() - worker.since > 10 * kPulsePeriod;
      if (worker.state == Workers::State::ready && is_silent) workers_.replace(worker);
      if (worker.is_here()) here.push_back(&worker);
      if (!worker.is_here() && workers_.is_expected(worker)) there[worker.machine] = &worker;
    }
    std::map<Workers::Worker*, std::vector<LogId>> shares;
    for (LogId log = 0; graph_.is_feed(log); ++log) {
      const auto near = there.find(plan_.placement.at(graph_.log(log).node));
      shares[near != there.end() ? near->second : here.at(log % here.size())].push_back(log);
    }
    for (Workers::Worker& worker : workers_.all()) {
      if (worker.state != Workers::State::ready || given_[&worker] == shares[&worker]) continue;
      send(*worker.connection, FeedLogs{given_[&worker] = shares[&worker]});
    }
  }

  Workers& workers_;
  const Plan& plan_;
  const Graph& graph_;
  std::map<Workers::Worker*, std::vector<LogId>> given_;
  Ticker ticker_;
  Lifetime life_;
};

}  // namespace tidelock::archive
