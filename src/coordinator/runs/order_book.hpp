// Keeps an order from undoing one that was given after it, however long the network holds it up.
//
// A client draws a ticket from the coordinator before it sends an order, and keeps it. So tickets rank the orders as
// they were given, with no clock. The cluster's record has the latest, for the coordinators that follow.
#pragma once

#include "cluster/request.hpp"

namespace tidelock {

// Keeps only the latest, and of two of one kind only the later.
void remember(const TakenOrder& order, std::vector<TakenOrder>& orders);

class OrderBook {
 public:
  // The names of what an order is for, if any: see TakenOrder.
  struct Subject {
    std::string run;
    std::string other_run;
    std::string other_pin;
  };

  Ticket draw(const ClusterRecord& map, Duration unix_time);

  // It may be entered again and again.
  void enter(const Request& order, const Subject& subject);
  // It may be in a proposal that follows from that map, and etcd may write that for as long as it has the map.
  void note_proposed(const Request& order, Position map);
  bool may_yet_be_written(const Request& order, Position map) const;
  // Adds it to `next`, and says whether `map` has it, or can do without.
  bool record(const Request& order, const ClusterRecord& map, ClusterRecord& next) const;

  // Whether it would undo a later one.
  bool is_overtaken(const Request& order, const ClusterRecord& map) const;
  // Whether that run has been submitted by a later one.
  bool is_submitted_after(const std::string& run_name, const Request& order, const ClusterRecord& map) const;
  // Whether an earlier one that would undo it may yet be written.
  bool may_yet_be_undone(const Request& order, Position map) const;

 private:
  using Rank = std::pair<bool, Ticket>;  // Those that were first given to an earlier coordinator come first.
  struct Entry : TakenOrder {
    bool began_here = false;  // With this coordinator.
    std::optional<Position> proposed_on;

    Rank rank() const { return {began_here, ticket}; }
    bool undoes(const Entry& later) const;
  };

  std::uint64_t drawn_ = 0;
  std::map<Ticket, Entry> entries_;  // The latest. An order that is older than all of them counts as overtaken.
};

}  // namespace tidelock
