// Places a run's graph off the coordinator's loop, which a large one would hold for long enough to get it deposed.
// The coordinator decides everything afresh in each step, so it simply asks again until the answer is there.
#pragma once

#include "core/loop.hpp"
#include "graph/placement.hpp"

namespace tidelock {

class Placer {
 public:
  struct Question {
    std::uint64_t occasion = 0;   // An answer is given again for as long as this stays the same.
    std::vector<MachineId> keep;  // As for place().
    std::size_t seat = 0;         // Without `keep`: as though the machines were listed from this one on.
    std::size_t seats = 0;        // And as though the list ended after so many, unless none of those is usable.
    bool operator==(const Question&) const = default;
  };

  Placer(Loop& loop, std::shared_ptr<const Graph> graph) : loop_(loop), graph_(std::move(graph)) {}

  // Nothing while it is being worked out. A placement has only machines that are usable now.
  std::optional<std::vector<MachineId>> ask(const Question& question, std::vector<Candidate> machines);

 private:
  Loop& loop_;
  std::shared_ptr<const Graph> graph_;
  bool is_at_work_ = false;
  std::optional<Question> answered_;
  std::vector<MachineId> answer_;
  std::vector<std::string> names_;  // Of the machines that it was worked out for.
  Lifetime life_;
};

}  // namespace tidelock
