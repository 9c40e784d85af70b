// One generation on one machine: its region, the relay's job and the pumps. Destroying it tells the nodes to let go.
#pragma once

#include <list>

#include "agent/pumps.hpp"
#include "agent/wiring.hpp"
#include "cluster/report.hpp"
#include "node/host.hpp"

namespace tidelock {

class DataPath {
 public:
  using OnRefused = std::function<void(LogId, const Refused&)>;
  DataPath(LogAccess access, Host& host, const Graph& graph, Wiring wiring, Round end, const OnRefused& on_refused);
  ~DataPath();

  Generation generation() const { return wiring_.relay.generation; }
  const RegionPtr& region() const { return region_; }
  const std::map<NodeId, Assignment>& assignments() const { return wiring_.nodes; }
  // Moves frames between the rings and the logs. Call it when the agent's bell rings.
  void pump();
  void set_schedule_origin(Time origin);
  std::vector<LinkReport> links() const;
  std::map<LogId, Round> fetched() const;
  std::vector<TrunkLag> trunk_lags(double rounds_per_s, Time now) const;
  // Those that have frames and room, whether or not they have a core.
  std::uint32_t ready_nodes() const;

 private:
  Host& host_;
  Wiring wiring_;
  RegionPtr region_;
  std::map<LogId, FeedPump> feeds_;
  std::list<OutputPump> outputs_;
  std::optional<Ticker> tender_;
};

}  // namespace tidelock
