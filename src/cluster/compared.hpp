// What an audit has compared. Each entry is made by the code that did the comparing, once it has, so whatever was
// skipped, lost or out of reach is simply not here. See cluster/verdict.hpp.
#pragma once

#include <map>

#include "core/machine.hpp"
#include "core/round_set.hpp"

namespace tidelock {

// A checkpoint goes by a number: in a run that of the stretch that it ends, and in an archive its place in the list.
struct Compared {
  std::map<LogId, RoundSet> outputs;
  std::map<NodeId, RoundSet> fingerprints;
  std::map<NodeId, RoundSet> states;  // At these checkpoints.
  // The checkpoints, with their cuts, at which it took up the recorded states again instead of going on with its own.
  std::map<std::uint64_t, Round> seams;
  TL_FIELDS(outputs, fingerprints, states, seams)
  auto earlier_fields() {  // The second is of no more use.
    return std::tuple_cat(std::tie(outputs), std::tuple<RoundSet>(), std::tie(fingerprints, states, seams));
  }
  bool operator==(const Compared&) const = default;

  void add(const Compared& other);
  // The checkpoints at which the state of every node was compared.
  RoundSet checkpoints(std::size_t nodes) const;
  // The cuts of the seams that are not among those.
  RoundSet open_seams(std::size_t nodes) const;
  // The rounds in which some node's fingerprints were not compared, of those that each node ran.
  RoundSet without_fingerprints(const std::vector<Rounds>& ran) const;
  // The rounds of the span in which that output was not.
  RoundSet left_out(LogId output, Rounds span) const;
};

}  // namespace tidelock
