// One cell: its region, the relay's job and the pumps. Destroying it tells the nodes to let go.
#pragma once

#include <list>

#include "agent/cell/pumps.hpp"
#include "agent/cell/wiring.hpp"
#include "cluster/report.hpp"
#include "node/host.hpp"

namespace tidelock {

// The plans of the runs that a re-run reads from, by run. They are updated in place.
using Lenders = std::map<RunId, Plan>;
const Plan* lender_of(const LogLayout& log, const Plan& plan, const Lenders& lenders);  // Null until it is known.

class DataPath {
 public:
  struct Listener {
    std::function<void(LogId, const Refused&)> on_refused;
    std::function<void(LogId, Round)> on_difference;
  };
  DataPath(LogAccess access, Host& host, const Graph& graph, const Plan& plan, const Lenders& lenders, Wiring wiring,
           const Listener& listener);
  ~DataPath();

  bool is_in(const Plan& plan) const {
    return plan.cell_with(wiring_.nodes.begin()->first) == wiring_.relay.cell() && plan.fenced_at == wiring_.relay.era;
  }
  // Goes on into the plan's generation.
  void find_peers(const Graph& graph, const Plan& plan);
  // A cell that is over falls silent, which is no fault of its machine.
  void stop_watching_ended_peers(const Plan& plan);
  void report_history(const Graph& graph, const CutShape& shape, RunReport& report) const;
  bool lacks_history() const;  // That a reader is waiting for.
  const RegionPtr& region() const { return region_; }
  const std::map<NodeId, Assignment>& assignments() const { return wiring_.nodes; }
  // Moves frames between the rings and the logs. Call it when the agent's bell rings.
  void pump();
  void set_schedule_origin(Time origin);
  void set_ceiling(Round cut);
  void note_committed(LogId feed, Round end);
  void count_links(LinkReport& report) const;  // Renews its occupancies, and raises its peaks.
  std::map<LogId, Round> fetched() const;
  std::vector<TrunkLag> trunk_lags(double rounds_per_s, Time now) const;  // To other machines.
  // Those that have frames and room, whether or not they have a core.
  std::uint32_t ready_nodes() const;
  std::map<LogId, Rounds> compared() const;

 private:
  void start_relay();
  void borrow(LogAccess access, const Graph& graph, const Plan& plan, const Lenders& lenders, LogId log,
              const Listener& listener);

  Host& host_;
  Wiring wiring_;
  RegionPtr region_;
  std::map<LogId, FeedPump> feeds_;
  std::list<OutputPump> outputs_;
  std::map<LogId, ComparingPump> comparisons_;
  std::optional<Ticker> tender_;
};

}  // namespace tidelock
