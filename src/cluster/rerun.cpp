#include "cluster/rerun.hpp"

namespace tidelock {

std::optional<Round> KeptCheckpoints::before(Round round) const {
  const RoundSet earlier = stretches.within(Rounds{1, (round - std::min(round, depth)) / stride + 1});
  if (!earlier.empty()) return (earlier.end() - 1) * stride;
  return blank && first_round(*blank) <= round ? blank : std::nullopt;
}

std::optional<Round> KeptCheckpoints::from(Round cut) const {
  if (blank >= cut) return blank;
  const Round id = stretches.next(after(cut) / stride);
  return id < kForever / stride ? std::optional(id * stride) : std::nullopt;
}

}  // namespace tidelock
