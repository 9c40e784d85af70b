#include "cluster/history.hpp"

#include <algorithm>

namespace tidelock {
namespace {
constexpr std::size_t kMostTerms = 256;
}

bool Versions::includes(Position position) const {
  const auto term = last.find(position.term);
  return term != last.end() && term->second >= position.sequence;
}

bool Versions::includes_all(const Versions& other) const {
  return std::ranges::all_of(other.last, [&](const auto& term) { return includes({term.second, term.first}); });
}

void Versions::add(const Versions& other) {
  for (const auto& [term, sequence] : other.last) last[term] = std::max(last[term], sequence);
}

void Versions::go_on_to(Position position) {
  constexpr std::size_t kMostKept = 1024;
  const auto sequence_of = [](const auto& term) { return term.second; };
  while (!last.contains(position.term) && last.size() >= kMostKept)
    last.erase(std::ranges::min_element(last, {}, sequence_of));
  last[position.term] = position.sequence;
}

void History::begin_term(std::uint64_t term) {
  terms.push_back({sequence + 1, term});
  if (terms.size() > kMostTerms) terms.erase(terms.begin());
}

bool History::has_lost_term(std::uint64_t term) const {
  return term != 0 && std::ranges::count(terms, term, &Position::term) == 0;
}

bool History::includes(Position position) const {
  if (position.sequence == 0 || position.sequence > sequence) return position.sequence == 0;
  const auto later = std::ranges::upper_bound(terms, position.sequence, {}, &Position::sequence);
  // No snapshot is put back after so many terms without a machine that has seen one of them.
  if (later == terms.begin()) return position.sequence >= recovered_at;
  return std::prev(later)->term == position.term;
}

}  // namespace tidelock
