// The latest failures and recoveries, for status and the agent's log. Nothing is decided from them. They are kept in
// etcd, since the failure that an operator most wants to read about is often the last coordinator's own.
#pragma once

#include <set>

#include "cluster/event.hpp"
#include "coordinator/progress.hpp"

namespace tidelock {

inline constexpr const char* kEventsKey = "events";

class EventHistory {
 public:
  static constexpr std::size_t kMostEvents = 50;

  EventHistory(Loop& loop, Store& store);

  void note_decision(const Plan& before, const Plan& after);
  void note_progress(const Plan& plan, const Graph& graph, const Progress& progress);
  // Oldest first.
  const std::vector<Event>& events() const { return events_; }

 private:
  void note_machines(const Plan& before, const Plan& after);
  void note_logs(const Plan& before, const Plan& after);
  void note_deaths(const Plan& plan, const Graph& graph, const Progress& progress);
  void add(Event::Kind kind, std::string text);
  void keep_stored();

  Loop& loop_;
  Store& store_;
  std::vector<Event> events_;
  std::vector<std::uint32_t> processes_;  // By node: how many it is known to have needed.
  std::optional<Time> rewound_at_;        // Until every node is back where it was.
  std::set<std::string> reopened_;        // Logs, to be told of together once none is closed.
  bool loaded_ = false;
  bool unsaved_ = false;
  bool calling_ = false;
  Ticker ticker_;
  Lifetime life_;
};

}  // namespace tidelock
