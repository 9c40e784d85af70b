#include "radio/packets/backlog.hpp"

#include <cstring>
#include <utility>

namespace tidelock::radio {

Backlog::Backlog(std::size_t round_bytes, Round first, std::size_t most_bytes, Position outage_bytes)
    : round_bytes_(round_bytes),
      most_bytes_(most_bytes),
      outage_bytes_(outage_bytes),
      first_(position_of_round(first, round_bytes)),
      begin_(first_),
      end_(first_) {}

std::optional<Rounds> Backlog::outage_after(Round round) const {
  const auto outage = std::ranges::upper_bound(outages_, round, {}, &Rounds::end);
  return outage != outages_.end() ? std::optional(*outage) : std::nullopt;
}

std::optional<Round> Backlog::first_with_samples(Round from) const {
  const auto stretch = std::ranges::upper_bound(stretches_, position_of_round(from, round_bytes_), {}, &Stretch::end);
  const Round away = first_away(from);
  if (stretch == stretches_.end()) return away != kForever ? std::optional(away) : std::nullopt;
  return std::clamp<Round>(stretch->position / round_bytes_, from, away);
}

void Backlog::flag_up_to(Position position) {
  if (position <= end_) return;
  if (end_ == first_ || position - end_ >= outage_bytes_)
    outages_.push_back({ready(), divide_up(position, round_bytes_)});
  end_ = position;
}

bool Backlog::append(Buffer values) {
  Stretch stretch{end_, std::move(values)};
  if (!stretch.values.empty() && stretch.values.view().front() != kFlagByte) last_sound_round_ = ready();
  end_ = stretch.end();
  if (stretch.position < begin_) on_passed_over(stretch.position, stretch.values.slice(0, begin_ - stretch.position));
  if (end_ <= begin_) return true;
  if (is_full()) return false;
  bytes_ += stretch.values.size();
  stretches_.push_back(std::move(stretch));
  return true;
}

bool Backlog::withdraw(Position position, Position packets) {
  const auto stretch = std::ranges::lower_bound(stretches_, position, {}, &Stretch::position);
  if (stretch == stretches_.end() || stretch->position != position) return false;
  if (end_ - position > packets * (stretch->end() - position)) return false;
  bytes_ -= stretch->values.size();
  stretches_.erase(stretch);
  return true;
}

Buffers Backlog::parts(Round first, Round count) const {
  Position next = position_of_round(first, round_bytes_);
  const Position to = position_of_round(first + count, round_bytes_);
  TL_ASSERT(begin_ <= next && to <= end_);
  Buffers parts;
  const auto flag_before = [&](Position end) {
    if (next < end) parts.emplace_back(std::string(end - std::exchange(next, end), static_cast<char>(kFlagByte)));
  };
  auto stretch = std::ranges::upper_bound(stretches_, next, {}, &Stretch::end);
  for (; stretch != stretches_.end() && stretch->position < to; next = stretch++->end()) {
    flag_before(stretch->position);
    parts.push_back(stretch->values.slice(next - stretch->position, to - next));
  }
  flag_before(to);
  if (std::ranges::all_of(parts, [](const Buffer& part) { return part.size() % 2 == 0; })) return parts;
  return {Buffer::build(count * round_bytes_, [&](std::span<std::byte> values) {
    std::ranges::copy(Buffer::join(parts).view(), values.begin());
    complete_flags(values);
  })};
}

RoundSet Backlog::flagged(Rounds rounds) const {
  RoundSet flagged;
  if (rounds.empty()) return flagged;
  const RoundSet bytes = lacking(rounds);
  for (const Rounds gap : bytes.runs())
    flagged.add({rounds.first + gap.first / round_bytes_, rounds.first + divide_up(gap.end, round_bytes_)});
  return flagged;
}

RoundSet Backlog::lacking(Rounds rounds) const {
  RoundSet lacking;
  const Position from = position_of_round(rounds.first, round_bytes_);
  const Position to = position_of_round(rounds.end, round_bytes_);
  Position next = from;
  const auto flag_before = [&](Position end) {
    if (next < end) lacking.add({static_cast<Round>(next - from), static_cast<Round>(end - from)});
  };
  auto stretch = std::ranges::upper_bound(stretches_, next, {}, &Stretch::end);
  for (; stretch != stretches_.end() && stretch->position < to; next = stretch++->end()) flag_before(stretch->position);
  flag_before(to);
  const Rounds all{static_cast<Round>(from), static_cast<Round>(to)};
  for (auto away = away_.upper_bound(all.first); away != away_.end() && away->second.first < all.end; ++away)
    lacking.remove({away->second.within(all).first - all.first, away->second.end - all.first});
  return lacking;
}

void Backlog::pass_over(Round round) {
  const Position end = position_of_round(round, round_bytes_);
  for (auto stretch = stretches_.begin(); stretch != stretches_.end() && stretch->position < end; ++stretch)
    on_passed_over(stretch->position, stretch->values.slice(0, end - stretch->position));
  forget_before(round);
}

void Backlog::forget_before(Round round) {
  begin_ = std::max(begin_, position_of_round(round, round_bytes_));
  while (!outages_.empty() && outages_.front().end <= round) outages_.pop_front();
  for (; !stretches_.empty() && stretches_.front().end() <= begin_; stretches_.pop_front()) {
    bytes_ -= stretches_.front().values.size();
  }
  extra_bytes_ = std::min(extra_bytes_, bytes_);
  for (; !away_.empty() && away_.begin()->first <= static_cast<Round>(begin_); away_.erase(away_.begin()))
    away_bytes_ -= away_.begin()->second.count();
}

Position Backlog::hand_over(Position end, const std::function<std::size_t(const Stretch&)>& take) {
  for (; !stretches_.empty() && stretches_.front().position < end; stretches_.pop_front()) {
    Stretch& first = stretches_.front();
    const std::size_t taken = take(first);
    bytes_ -= taken;
    if (taken == first.values.size()) continue;
    first = {first.position + static_cast<Position>(taken), first.values.slice(taken)};
    end = first.position;
    break;
  }
  forget_before(end / round_bytes_);
  return end;
}

Round Backlog::first_away(Round from) const {
  const auto away = away_.upper_bound(from * round_bytes_);
  return away != away_.end() ? std::max(from, away->second.first / round_bytes_) : kForever;
}

Backlog::Stretches Backlog::settled(Rounds span, std::size_t bytes, Position but_last) const {
  Stretches found;
  auto next = std::ranges::lower_bound(stretches_, static_cast<Position>(span.first), {}, &Stretch::position);
  for (std::size_t size = 0; stretches_.end() - next > but_last && next->span().end <= span.end; ++next) {
    if (!found.empty() && (size >= bytes || next->position - found.back().end() >= outage_bytes_)) break;
    size += found.emplace_back(*next).values.size();
  }
  return found;
}

void Backlog::put_away(Rounds span) {
  const auto first = std::ranges::lower_bound(stretches_, static_cast<Position>(span.first), {}, &Stretch::position);
  auto end = first;
  for (; end != stretches_.end() && end->span().end <= span.end; ++end) bytes_ -= end->values.size();
  stretches_.erase(first, end);
  away_[span.end] = span;
  away_bytes_ += span.count();
}

void Backlog::append_away(Rounds span) {
  flag_up_to(static_cast<Position>(span.first));
  end_ = static_cast<Position>(span.end);
  put_away(span);
}

void Backlog::bring_back(Rounds span, const Stretches& stretches) {
  if (away_.erase(span.end) == 0) return;
  away_bytes_ -= span.count();
  if (stretches.empty()) {
    const Rounds lost{span.first / round_bytes_, divide_up(span.end, round_bytes_)};
    outages_.insert(std::ranges::upper_bound(outages_, lost.end, {}, &Rounds::end), lost);
    return;
  }
  for (const Stretch& stretch : stretches) bytes_ += stretch.values.size();
  stretches_.insert(std::ranges::lower_bound(stretches_, stretches.front().position, {}, &Stretch::position),
                    stretches.begin(), stretches.end());
  forget_before(first_kept());
}

}  // namespace tidelock::radio
