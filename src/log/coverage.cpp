#include "log/coverage.hpp"

#include <algorithm>

namespace tidelock {
namespace {

RoundSet in_at_least(std::size_t count, const auto& sets) {
  std::vector<std::pair<Round, int>> edges;
  for (const RoundSet& set : sets) {
    const std::ptrdiff_t sorted = std::ssize(edges);
    for (const Rounds run : set.runs()) edges.insert(edges.end(), {{run.first, 1}, {run.end, -1}});
    std::inplace_merge(edges.begin(), edges.begin() + sorted, edges.end());
  }
  RoundSet rounds;
  std::size_t depth = 0;
  for (std::size_t i = 0; i + 1 < edges.size(); ++i) {
    depth += edges[i].second;
    if (depth >= count) rounds.add({edges[i].first, edges[i + 1].first});
  }
  return rounds;
}

}  // namespace

RoundSet Coverage::with_copies(std::size_t copies) const {
  RoundSet rounds = in_at_least(copies, wholes_);
  std::vector<RoundSet> shards;
  for (const auto& [shard, held] : shards_) shards.push_back(held);
  rounds.add(in_at_least(code_.k - 1 + copies, shards));
  return rounds;
}

}  // namespace tidelock
