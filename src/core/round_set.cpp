#include "core/round_set.hpp"

#include <fmt/format.h>

#include "core/error.hpp"

namespace tidelock {

void RoundSet::add(Rounds rounds) {
  if (rounds.empty()) return;
  auto touched = std::ranges::lower_bound(runs_, rounds.first, {}, &Rounds::end);
  auto beyond = touched;
  for (; beyond != runs_.end() && beyond->first <= rounds.end; ++beyond) {
    rounds = {std::min(rounds.first, beyond->first), std::max(rounds.end, beyond->end)};
  }
  runs_.insert(runs_.erase(touched, beyond), rounds);
}

void RoundSet::add(const RoundSet& other) {
  for (const Rounds run : other.runs_) add(run);
}

void RoundSet::remove(Rounds rounds) {
  if (rounds.empty()) return;
  std::vector<Rounds> left;
  for (const Rounds run : runs_) {
    for (const Rounds side : {run.within({0, rounds.first}), run.within({rounds.end, run.end})}) {
      if (!side.empty()) left.push_back(side);
    }
  }
  runs_ = std::move(left);
}

void RoundSet::remove(const RoundSet& other) {
  for (const Rounds run : other.runs_) remove(run);
}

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
  gaps.add(wanted);
  for (const Rounds run : runs_) gaps.remove(run);
  return gaps;
}

bool RoundSet::covers(const RoundSet& other) const {
  return std::ranges::all_of(other.runs_, [&](Rounds run) { return covers(run); });
}

RoundSet RoundSet::missing(const RoundSet& wanted) const {
  RoundSet gaps;
  for (const Rounds run : wanted.runs_) gaps.add(missing(run));
  return gaps;
}

RoundSet RoundSet::within(Rounds rounds) const {
  RoundSet common;
  for (const Rounds run : runs_) common.add(run.within(rounds));
  return common;
}

RoundSet RoundSet::within(const RoundSet& other) const {
  RoundSet common;
  for (const Rounds run : other.runs_) common.add(within(run));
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
