// Carries frames and credits between a machine's cells and all others. It has a loop to itself, so nothing slow that
// the agent does can hold up a round, and nodes never see a socket or the cluster's key.
#pragma once

#include "core/sessions.hpp"
#include "link/trunk.hpp"

namespace tidelock {

// Opens a trunk between two cells. One that has been replaced has no way in, since its credits would mislead.
struct TrunkHello {
  static constexpr std::uint8_t kType = 1;
  RunId run = 0;
  Generation from_cell = 0;
  MachineId from = 0;
  Incarnation to = 0;  // A copy of the cluster would have the same runs, and number its machines alike.
  std::uint64_t era = 0;
  Generation to_cell = 0;
  TL_FIELDS(run, from_cell, from, to, era, to_cell)
};

class Relay {
 public:
  Relay(Loop& loop, Network& network);
  ~Relay();

  // In place of any job of the same cell. Trunks between the same cells as before stay as they are.
  void start(RelayJob job);
  void on_bell();
  // Whether other cores could speed it up. Shallow links go at their bound for each round trip, to which a job for
  // another thread would add two wake-ups. See journal/frames/catching-up-and-growth.md.
  bool has_work_to_share() const;

 private:
  struct Caller {
    ConnectionPtr connection;
  };

  struct Work {
    RelayJob job;
    std::map<CellId, Trunk> trunks;
  };

  void keep_connected();
  void greet(Caller& caller, const Message& message);
  static void flush(Work& work);
  void beat_soon();

  Loop& loop_;
  Network& network_;
  std::map<std::pair<RunId, Generation>, Work> cells_;
  Sessions<Caller> callers_;
  bool beat_coming_ = false;
  Ticker ticker_;
  Lifetime life_;
};

}  // namespace tidelock
