#include "core/round_set.hpp"

#include <fmt/format.h>

#include "core/error.hpp"

namespace tidelock {
namespace {

constexpr std::size_t kFewRuns = 4;

// Those that have any of these rounds. A damaged disk can leave very many, so nothing here looks at the others.
auto overlapping(auto& runs, Rounds rounds) {
  const auto first = std::ranges::upper_bound(runs, rounds.first, {}, &Rounds::end);
  return std::span(first, std::ranges::lower_bound(first, runs.end(), rounds.end, {}, &Rounds::first));
}

}  // namespace

void RoundSet::add(Rounds rounds) {
  if (rounds.empty()) return;
  if (runs_.empty() || runs_.back().end < rounds.first) return runs_.push_back(rounds);
  auto touched = std::ranges::lower_bound(runs_, rounds.first, {}, &Rounds::end);
  auto beyond = touched;
  for (; beyond != runs_.end() && beyond->first <= rounds.end; ++beyond) {
    rounds = {std::min(rounds.first, beyond->first), std::max(rounds.end, beyond->end)};
  }
  runs_.insert(runs_.erase(touched, beyond), rounds);
}

void RoundSet::add(const RoundSet& other) {
  if (other.runs_.size() <= kFewRuns) {
    for (const Rounds run : other.runs_) add(run);
    return;
  }
  // Most sets grow at their ends, so the runs before the other's are left as they are.
  const auto later = std::ranges::lower_bound(runs_, other.runs_.front().first, {}, &Rounds::end);
  std::vector<Rounds> all((runs_.end() - later) + other.runs_.size());
  std::ranges::merge(std::span(later, runs_.end()), other.runs_, all.begin(), {}, &Rounds::first, &Rounds::first);
  runs_.erase(later, runs_.end());
  for (const Rounds run : all) add(run);
}

void RoundSet::remove(Rounds rounds) {
  if (rounds.empty()) return;
  const auto touched = overlapping(runs_, rounds);
  if (touched.empty()) return;
  const auto first = runs_.begin() + (touched.data() - runs_.data());
  const Rounds before{touched.front().first, rounds.first};
  const Rounds after{rounds.end, touched.back().end};
  auto place = runs_.erase(first, first + std::ssize(touched));
  if (!after.empty()) place = runs_.insert(place, after);
  if (!before.empty()) runs_.insert(place, before);
}

void RoundSet::remove(const RoundSet& other) { *this = other.missing(*this); }

Round RoundSet::reach(Round round) const {
  const auto run = std::ranges::upper_bound(runs_, round, {}, &Rounds::end);
  return run != runs_.end() && run->first <= round ? run->end : round;
}

Round RoundSet::next(Round round) const {
  const auto run = std::ranges::upper_bound(runs_, round, {}, &Rounds::end);
  return run == runs_.end() ? kForever : std::max(round, run->first);
}

RoundSet RoundSet::missing(Rounds wanted) const {
  RoundSet gaps;
  if (covers(wanted)) return gaps;
  for (const Rounds run : overlapping(runs_, wanted)) {
    gaps.add({wanted.first, run.first});
    wanted.first = run.end;
  }
  gaps.add(wanted);
  return gaps;
}

bool RoundSet::covers(const RoundSet& other) const {
  return std::ranges::all_of(other.runs_, [&](Rounds run) { return covers(run); });
}

RoundSet RoundSet::missing(const RoundSet& wanted) const {
  RoundSet gaps;
  for (Rounds rest : wanted.runs_) {
    for (const Rounds run : overlapping(runs_, rest)) {
      gaps.add({rest.first, run.first});
      rest.first = run.end;
    }
    gaps.add(rest);
  }
  return gaps;
}

RoundSet RoundSet::within(Rounds rounds) const {
  RoundSet common;
  for (const Rounds run : overlapping(runs_, rounds)) common.add(run.within(rounds));
  return common;
}

RoundSet RoundSet::within(const RoundSet& other) const {
  RoundSet common;
  for (const Rounds rounds : other.runs_) {
    for (const Rounds run : overlapping(runs_, rounds)) common.add(run.within(rounds));
  }
  return common;
}

void RoundSet::check() const {
  for (std::size_t i = 0; i < runs_.size(); ++i) {
    well_formed(!runs_[i].empty() && (i == 0 || runs_[i - 1].end < runs_[i].first), "rounds out of order");
  }
}

std::string RoundSet::to_string() const {
  std::vector<std::string> parts;
  parts.reserve(runs_.size());
  for (const Rounds run : runs_) {
    parts.push_back(run.count() == 1 ? std::to_string(run.first) : fmt::format("{} to {}", run.first, run.end - 1));
  }
  return fmt::format("{}", fmt::join(parts, ", "));
}

}  // namespace tidelock
