// Lets only so many handshakes with one peer be under way at once. Thousands of them would make one turn of the loop
// outlast the listener's patience, so that none would ever finish.
#pragma once

#include <list>
#include <map>

#include "core/loop.hpp"
#include "core/network.hpp"

namespace tidelock {

class DialQueue {
 public:
  // Holds a place in the queue, and then a turn, until it is destroyed.
  using Ticket = std::shared_ptr<void>;

  explicit DialQueue(Loop& loop) : loop_(loop) {}
  // Never calls back inside the call. `on_turn` must be guarded, since it may run after the ticket has gone.
  [[nodiscard]] Ticket join(const Address& address, Lane lane, Task on_turn);
  std::size_t under_way(const Address& address, Lane lane) const;

 private:
  struct Line {
    std::list<Task> started;
    std::list<Task> waiting;
  };
  void advance(Line& line);

  Loop& loop_;
  // A line for each lane, so that reports do not wait behind logs.
  std::map<std::pair<Address, Lane>, Line> lines_;
  Lifetime life_;
};

}  // namespace tidelock
