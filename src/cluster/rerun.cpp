#include "cluster/rerun.hpp"

namespace tidelock {

Round KeptCheckpoints::first_round(Round cut) const {
  if (!first.empty() && cut == last_of(first)) return first_outputs;
  return cut == 0 ? 0 : cut + depth;
}

std::optional<Round> KeptCheckpoints::before(Round round) const {
  const RoundSet earlier = stretches.within(Rounds{1, (round - std::min(round, depth)) / stride + 1});
  if (!earlier.empty()) return (earlier.end() - 1) * stride;
  if (!first.empty() && first_round(last_of(first)) <= round) return last_of(first);
  return blank && first_round(*blank) <= round ? blank : std::nullopt;
}

std::optional<Round> KeptCheckpoints::from(Round cut) const {
  if (blank >= cut) return blank;
  if (!first.empty() && last_of(first) >= cut) return last_of(first);
  const Round id = stretches.next(after(cut) / stride);
  return id < kForever / stride ? std::optional(id * stride) : std::nullopt;
}

std::vector<Round> KeptCheckpoints::cuts_at(Round cut, std::size_t parts) const {
  return first.size() == parts && cut == last_of(first) ? first : std::vector(parts, cut);
}

}  // namespace tidelock
