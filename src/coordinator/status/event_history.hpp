// The latest failures and recoveries, for status and the agent's log. Nothing is decided from them. They are kept in
// etcd, since the failure that an operator most wants to read about is often the last coordinator's own.
#pragma once

#include <set>

#include "cluster/event.hpp"
#include "coordinator/facts/progress.hpp"

namespace tidelock {

inline constexpr const char* kEventsKey = "events";

class EventHistory {
 public:
  static constexpr std::size_t kMostEvents = 50;

  EventHistory(Loop& loop, Store& store);

  void note_takeover(const ClusterMap& cluster);
  // Each new one, however it came: a coordinator may read its decision in etcd before the write is answered.
  void note_map(const ClusterMap& after);
  void note_progress(const Plan& plan, const Graph& graph, const Progress& progress);
  // Of the machines and of that run, oldest first.
  std::vector<Event> events(RunId run) const;

 private:
  struct Watched {
    std::vector<std::uint32_t> processes;  // By node: how many it is known to have needed.
    std::optional<Time> rewound_at;        // Until every node is back where it was.
    std::set<std::string> reopened;        // Logs, to be told of together once none is closed.
  };

  void note_machines(const ClusterRecord& before, const ClusterRecord& after);
  void note_run(const Plan& before, const Plan& after);
  void note_logs(const Plan& before, const Plan& after);
  void note_deaths(const Plan& plan, const Graph& graph, const Progress& progress);
  void add(Event::Kind kind, std::string text, const Plan* plan = nullptr);
  void keep_stored();

  Loop& loop_;
  Store& store_;
  ClusterMap told_;
  std::vector<Event> events_;
  std::map<RunId, Watched> runs_;
  bool loaded_ = false;
  bool unsaved_ = false;
  bool calling_ = false;
  Ticker ticker_;
  Lifetime life_;
};

}  // namespace tidelock
