// One guest, and the bytes that it must save.
#pragma once

#include "cluster/sim_cluster.hpp"

namespace tidelock::sim {

// What any feed of that name is sent.
void fill_feed(const std::string& name, Round round, std::span<std::byte> frame);

class Visit {
 public:
  enum class Kind : std::uint8_t { sound, stalls, breaks };
  static constexpr const char* kBreakdown = "the stage has broken down";

  Visit(SimCluster& cluster, Computer& computer, std::string its_name, Graph its_graph);

  void break_down_in(Round round);
  // Checks every frame of every output, as it is saved.
  void follow();
  // The same for all that is there now, which must be all that was ever seen.
  void read_back();

  std::string name;
  Graph graph;
  RunOptions options;
  Kind kind = Kind::sound;
  RunId run = 0;
  decltype(&fill_feed) fill = fill_feed;

 private:
  Process& read(LogId log, Round first, bool follow);
  void judge(LogId log, Round round, ByteView frame);

  SimCluster& cluster_;
  Computer& computer_;
  Graph sound_graph_;
  std::optional<ReferenceRun> reference_;
  std::map<LogId, Buffers> right_;  // From round 0.
  std::map<LogId, Round> seen_;
};

}  // namespace tidelock::sim
