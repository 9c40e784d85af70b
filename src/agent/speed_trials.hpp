// Gives a machine's network a backlog for a second, so that its meter finds a limit where its work shows none.
//
// All machines do so together before their first run is placed, unless another is under way. Later a machine does so
// alone, ever more seldom, and only while it has little to send. One that was slow once would
// otherwise never be given enough work to show that it has recovered. See journal/frames/measuring-a-machine.md.
#pragma once

#include "agent/meter.hpp"
#include "cluster/cluster_map.hpp"

namespace tidelock {

class SpeedTrials {
 public:
  static constexpr Duration kLength = 1400ms;

  SpeedTrials(Loop& loop, Network& network, Meter& meter, const ClusterMap& map, std::string name)
      : loop_(loop), network_(network), meter_(meter), map_(map), name_(std::move(name)) {}

  void look();                                         // Call it now and then, and on each new map.
  bool awaits_first() const { return awaits_first_; }  // So a run that calls for one should not be placed yet.

 private:
  void look_at_first();
  bool begin();
  void fill();

  Loop& loop_;
  Network& network_;
  Meter& meter_;
  const ClusterMap& map_;
  std::string name_;
  bool awaits_first_ = true;
  bool has_had_first_ = false;
  std::vector<std::pair<Incarnation, ConnectionPtr>> peers_;  // While one is under way.
  Time began_at_{};
  Buffer filler_;
  double best_bytes_per_s_ = 0;
  bool was_low_ = false;
  Duration pause_ = 60s;  // Before the next. It doubles each time, until the limit falls.
  std::optional<Ticker> filling_;
};

}  // namespace tidelock
