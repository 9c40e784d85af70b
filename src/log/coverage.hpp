// Which rounds of a segment can be read from what some machines have, and how many of those machines could be lost.
#pragma once

#include <map>
#include "core/code.hpp"
#include "core/round_set.hpp"

namespace tidelock {

class Coverage {
 public:
  explicit Coverage(Code code) : code_(code) {}

  // One call for each machine's copy.
  void add(Shard shard, const RoundSet& rounds) {
    shard == kWhole ? wholes_.push_back(rounds) : shards_[shard].add(rounds);
  }

  // The rounds that are as safe as with so many whole copies: it takes the loss of that many machines to destroy them.
  RoundSet with_copies(std::size_t copies) const;
  RoundSet readable() const { return with_copies(1); }

 private:
  Code code_;
  std::vector<RoundSet> wholes_;
  std::map<Shard, RoundSet> shards_;
};

}  // namespace tidelock
