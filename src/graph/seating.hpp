// A placement in the making: where each unit is so far, and the account that results.
#pragma once

#include "graph/units.hpp"

namespace tidelock {

class Seating {
 public:
  // Only the units that are fixed have a machine yet. The rest may go to those in `usable`. Keeps a reference to
  // `graph`.
  Seating(const Units& graph, Account empty, std::vector<MachineId> usable);

  const Units& graph() const { return *graph_; }
  const Account& account() const { return account_; }
  const std::vector<MachineId>& usable() const { return usable_; }
  const std::vector<MachineId>& where() const { return where_; }  // By unit.
  const Load& apart(UnitId unit) const { return graph_->units[unit].apart; }
  // How fast it would be with all the work and all the logs, against the fastest: 1 for that one.
  double speed(MachineId machine) const { return speed_[machine]; }

  // The machines that hold the unit's neighbours. Until the next survey or move, saved() is what the unit and a
  // machine save between them by being together.
  const std::vector<MachineId>& survey(UnitId unit);
  const Load& saved(MachineId machine) const { return saved_[machine]; }
  void move(UnitId unit, MachineId to);
  MachineId best_home_for(const Load& load) const;

 private:
  void compare_speeds();

  const Units* graph_;
  Account account_;
  std::vector<MachineId> usable_;
  std::vector<MachineId> where_;
  std::vector<double> speed_;  // By machine, as is the next.
  std::vector<Load> saved_;
  std::vector<MachineId> near_;
};

// Seats the units of `line`, which is in depth-first order, by their work.
void deal(Seating& seating, const std::vector<UnitId>& line);

// The order in which the units of `line` come together by their links, and three places to stop.
class Gathering {
 public:
  Gathering(const Seating& seating, const std::vector<UnitId>& line);

  std::size_t joins_to_fill() const { return to_fill_; }  // Until there is one group for each empty machine.
  std::size_t joins_that_pay() const;                     // Of those, the ones before the first that adds strain.
  std::size_t joins_to_fastest() const;                   // Or more, if that lowers the strain.
  void seat(Seating& seating, std::size_t joins) const;

  struct Join {
    UnitId into;  // A group is named by one of its units.
    UnitId other;
    Load load;  // Of the two together.
    double strain_added;
  };

 private:
  const std::vector<UnitId>& line_;
  std::vector<MachineId> empty_;  // The fastest first.
  Capacity capacity_;
  std::vector<Join> joins_;
  std::size_t to_fill_;
};

}  // namespace tidelock
