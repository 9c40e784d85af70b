// Keeps an order from undoing one that was given after it, however long the network holds it up.
//
// A client draws a ticket from the coordinator before it sends an order, and only that coordinator honours it. So
// tickets rank the orders as they were given, with no clock, and a command that has ended can draw no later one.
#pragma once

#include "cluster/request.hpp"

namespace tidelock {

class OrderBook {
 public:
  Ticket draw() { return ++drawn_; }

  // `run_name` is that of the run which it is for, if any. To enter it again does nothing.
  void enter(const Request& order, const std::string& run_name);
  // It may be in a proposal that follows from that map, and etcd may write that for as long as it has the map.
  void note_proposed(const Request& order, Position map);
  bool may_yet_be_written(const Request& order, Position map) const;

  // Whether it would undo a later one.
  bool is_overtaken(const Request& order) const;
  // Whether that run has been submitted by a later one.
  bool is_submitted_after(const std::string& run_name, const Request& order) const;
  // Whether an earlier one that would undo it may yet be written.
  bool may_yet_be_undone(const Request& order, Position map) const;

 private:
  using Rank = std::pair<bool, Ticket>;  // Those that were first given to an earlier coordinator come first.
  struct Entry {
    Verb verb = Verb::status;
    std::string run_name;
    std::string item;            // The pin or the machine.
    std::string wish;            // Two submissions, or two standings, agree if this does.
    std::uint32_t machines = 0;  // That a recovery waits for.
    Rank rank;
    std::optional<Position> proposed_on;

    bool undoes(const Entry& later) const;
  };

  Ticket drawn_ = 0;
  std::map<Ticket, Entry> entries_;  // The latest. An order that is older than all of them counts as overtaken.
};

}  // namespace tidelock
