// Which machines may fail together. Those that name one rack may, and one that names none is a rack of its own.
//
// Of fewer than three racks none could be lost, so each machine then counts as a rack, as where none is declared. Every
// rule about racks is thus also the rule about machines. Machines whose names follow each other probably share
// something all the same, so copies keep their distance in that order. journal/racks.md has the reasons.
#pragma once

#include <algorithm>
#include <array>
#include <functional>
#include <span>
#include <string_view>
#include <vector>

#include "core/code.hpp"

namespace tidelock {

using RackId = MachineId;  // There are never more racks than machines.

class Racks {
 public:
  static constexpr std::size_t kFewest = 3;  // Of which one can be lost.

  struct Site {
    std::string_view name;
    std::string_view rack;
    bool in_service = true;  // Whether or not it is up.
  };

  Racks() = default;
  explicit Racks(std::span<const Site> machines);  // A MachineId is a position in these.
  bool operator==(const Racks&) const = default;

  // How many have a machine in service, or 0 if none of those machines names one.
  std::size_t declared() const { return declared_; }
  bool can_lose_one() const { return declared_ >= kFewest; }
  std::size_t machines() const { return rack_.size(); }
  RackId of(MachineId id) const { return rack_[id]; }

  // How many of `others` are in that machine's rack.
  template <typename Projection = std::identity>
  std::size_t beside(MachineId id, const auto& others, Projection machine = {}) const {
    std::size_t count = 0;
    for (const auto& other : others) count += of(std::invoke(machine, other)) == of(id) ? 1 : 0;
    return count;
  }

  // The machines stand in a circle, by rack and then by name, with m9 before m10.
  std::size_t distance(MachineId one, MachineId other) const {
    const std::size_t apart = std::max(place_[one], place_[other]) - std::min(place_[one], place_[other]);
    return std::min(apart, machines() - apart);
  }
  // As `step` goes from 0 to machines() - 1, this is `id` and then each of the others, always in the widest gap that is
  // left in the circle. Any one step leads each machine to a different one, so that all are chosen equally often.
  MachineId away_from(MachineId id, std::size_t step) const { return circle_[(place_[id] + hops_[step]) % machines()]; }

 private:
  std::size_t declared_ = 0;
  std::vector<RackId> rack_;      // By machine.
  std::vector<MachineId> place_;  // By machine: where it is in the circle.
  std::vector<MachineId> circle_;
  std::vector<MachineId> hops_;  // By step.
};

// What some of the machines can hold of one round, given the racks that they are in.
class Seats {
 public:
  Seats() = default;
  Seats(const Racks& racks, const std::function<bool(MachineId)>& is_at_hand);

  std::size_t machines() const { return machines_; }
  std::size_t racks() const { return with(1); }
  // How many of the machines can be used, if no rack may have more than so many.
  std::size_t with(std::size_t most_in_a_rack) const { return seats_.at(most_in_a_rack); }
  // The least limit, from `least` up, that leaves so many. If none does, it is no limit to any code.
  std::size_t limit_for(std::size_t count, std::size_t least) const;

  // How many members an ensemble can have, so that no rack has more than its code may lose.
  std::size_t width(bool is_irreplaceable, std::size_t in_service) const;
  bool can_open(bool is_irreplaceable, std::size_t in_service) const {
    return width(is_irreplaceable, in_service) >= Code::least_machines(is_irreplaceable, in_service);
  }
  Code code(bool is_feed, std::size_t in_service) const;
  Code code(bool is_feed, bool is_from_plugin, std::size_t in_service) const {
    return is_from_plugin ? code(true, in_service).in_whole_copies() : code(is_feed, in_service);
  }

 private:
  std::size_t machines_ = 0;
  std::array<std::size_t, Code::kWidest + 1> seats_{};
  std::size_t feed_width_ = 0;
};

}  // namespace tidelock
