// What the cluster remembers of an operator's order, so that an earlier one cannot undo it.
// See coordinator/runs/order_book.hpp.
#pragma once

#include "core/position.hpp"

namespace tidelock {

enum class Verb : std::uint8_t {
  status,
  submit,
  stop,
  seal,  // The operator accepts that a log ends at what the machines that are up have of it.
  set_standing,
  rebalance,
  list,    // The status, with every run and not only the open ones.
  remove,  // The command `delete`.
  recover,
  open,  // Somebody wants to read a run that has ended, or to append to its feed.
  pin,
  unpin,
  plan,     // A client that gets no answer from etcd asks for the run's plan, if there is one after `known`.
  confirm,  // The outputs of a run that was made from an archive have been found identical to the archive's.
  ticket,   // For the order that is to follow; see coordinator/runs/order_book.hpp.
  pause,    // Unless the cluster has been paused since `known`.
};

// Those of a later coordinator are greater.
struct Ticket {
  Position drawn_at;
  std::uint64_t number = 0;  // That an order would have got then; see ClusterRecord::next_order().
  TL_FIELDS(drawn_at, number)
  auto operator<=>(const Ticket&) const = default;
};

// Names and options are given by their hashes.
struct TakenOrder {
  Ticket ticket;
  Verb verb = Verb::status;
  std::uint64_t run = 0;
  std::uint64_t item = 0;       // The pin or the machine.
  std::uint64_t wish = 0;       // Two submissions, or two standings, agree if this does. Of a recovery, its machines.
  std::uint64_t other_run = 0;  // That it bears on too: the one that its run borrows from, or a guest.
  std::uint64_t other_pin = 0;  // That guest's, of which `item` is the other half.
  TL_FIELDS(ticket, verb, run, item, wish, other_run, other_pin)
  bool operator==(const TakenOrder&) const = default;
};

}  // namespace tidelock
