#include "cluster/compared.hpp"

namespace tidelock {
namespace {

template <class Key>
const RoundSet& entry_of(const std::map<Key, RoundSet>& sets, Key key) {
  static const RoundSet kNothing;
  const auto found = sets.find(key);
  return found == sets.end() ? kNothing : found->second;
}

}  // namespace

void Compared::add(const Compared& other) {
  for (const auto& [log, rounds] : other.outputs) outputs[log].add(rounds);
  for (const auto& [node, rounds] : other.fingerprints) fingerprints[node].add(rounds);
  for (const auto& [node, numbers] : other.states) states[node].add(numbers);
  seams.insert(other.seams.begin(), other.seams.end());
}

RoundSet Compared::checkpoints(std::size_t nodes) const {
  RoundSet numbers = entry_of(states, NodeId{0});
  for (NodeId node = 1; node < nodes; ++node) numbers = numbers.within(entry_of(states, node));
  return numbers;
}

RoundSet Compared::open_seams(std::size_t nodes) const {
  const RoundSet reached = checkpoints(nodes);
  RoundSet cuts;
  for (const auto& [number, cut] : seams) {
    if (reached.next(number) != number) cuts.add({cut, cut + 1});
  }
  return cuts;
}

RoundSet Compared::without_fingerprints(const std::vector<Rounds>& ran) const {
  RoundSet rounds;
  for (NodeId node = 0; node < ran.size(); ++node) rounds.add(entry_of(fingerprints, node).missing(ran[node]));
  return rounds;
}

RoundSet Compared::left_out(LogId output, Rounds span) const { return entry_of(outputs, output).missing(span); }

}  // namespace tidelock
