#include "radio/packets/comparer.hpp"

#include <fmt/format.h>

#include <cstring>

namespace tidelock::radio {
namespace {

constexpr std::size_t kTrueForEachStray = 100;  // A few packets may have wrong stamps, and were rightly left out.

std::string span_of(const RoundSet& rounds) {
  const Round first = rounds.runs().front().first;
  if (rounds.count() == 1) return fmt::format("round {}", first);
  return fmt::format("{} rounds from {} to {}", rounds.count(), first, rounds.end() - 1);
}

}  // namespace

void Comparer::add(Position position, Buffer values) {
  const Position end = position + static_cast<Position>(values.size());
  for (Position next = std::max<Position>(position, 0); next < end;) {
    const Position stop = std::min(end, position_of_round(next / round_bytes_ + 1, round_bytes_));
    waiting_.push_back({next, values.slice(next - position, stop - next)});
    bytes_ += stop - std::exchange(next, stop);
  }
  read_next();
}

void Comparer::read_next() {
  if (reader_.busy() || waiting_.empty()) return;
  const Round first = waiting_.front().position / round_bytes_;
  const Round end = std::max<Round>(first, waiting_.back().position / round_bytes_) + 1;
  reader_.note_committed(end);
  reader_.read({first, end}, [this, first](const Frames& logged) { compare(first, logged), read_next(); });
}

void Comparer::compare(Round first, const Frames& logged) {
  const auto is_settled = [&](const Stretch& stretch) {
    const Round round = stretch.position / round_bytes_;
    if (logged.records.empty() && (round == first || reader_.obstacle(round)))
      return unreadable_.add({round, round + 1}), true;
    if (logged.records.empty() || round < first || round >= logged.end()) return false;
    const ByteView own = stretch.values.view();
    const ByteView kept = logged.at(round).subspan(stretch.position % round_bytes_, own.size());
    if (std::memcmp(own.data(), kept.data(), own.size()) == 0) return ++same_, true;
    const auto agree = [](std::byte value, std::byte other) { return value == other || value == kFlagByte; };
    const auto difference = std::ranges::mismatch(own, kept, agree).in2;
    if (difference == kept.end()) return true;
    if (*difference == kFlagByte) return flagged_.add({round, round + 1}), true;
    contradicted_ = contradicted_.value_or(round);
    return ++other_, true;
  };
  std::erase_if(waiting_, [&](const Stretch& stretch) {
    if (!is_settled(stretch)) return false;
    bytes_ -= stretch.values.size();
    return true;
  });
}

std::string Comparer::shortfall() const {
  if (!flagged_.empty())
    return fmt::format("has samples for {}, but the feed has flags there, which cannot be changed", span_of(flagged_));
  if (contradicted_ && other_ * kTrueForEachStray > same_)
    return fmt::format("has other samples for round {} than the feed, which cannot be changed", *contradicted_);
  if (!unreadable_.empty())
    return fmt::format("has samples for {}, which the feed no longer keeps, so they cannot be compared",
                       span_of(unreadable_));
  return {};
}

}  // namespace tidelock::radio
