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
  if (stretch == stretches_.end()) return {};
  return std::max<Round>(from, stretch->position / round_bytes_);
}

void Backlog::flag_up_to(Position position) {
  if (position <= end_) return;
  if (end_ == first_ || position - end_ >= outage_bytes_) {
    outages_.push_back({ready(), divide_up(position, round_bytes_)});
  } else {  // The worst is forgotten in ten seconds.
    recent_loss_ =
        std::min(recent_loss_ + static_cast<double>(position - end_), static_cast<double>(outage_bytes_) / 5);
    heavy_loss_ = std::min(heavy_loss_ + static_cast<double>(position - end_), static_cast<double>(outage_bytes_));
  }
  end_ = position;
}

bool Backlog::append(Buffer values) {
  Stretch stretch{end_, std::move(values)};
  if (!stretch.values.empty() && stretch.values.view().front() != kFlagByte) last_sound_round_ = ready();
  end_ = stretch.end();
  recent_loss_ = std::max(0.0, recent_loss_ - static_cast<double>(stretch.values.size()) / 100);
  heavy_loss_ = std::max(0.0, heavy_loss_ - static_cast<double>(stretch.values.size()) / 10);
  if (stretch.position < begin_) on_passed_over(stretch.position, stretch.values.slice(0, begin_ - stretch.position));
  if (end_ <= begin_) return true;
  if (is_full()) return dropped_end_ = end_, false;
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
  return lacking;
}

void Backlog::mend(Round first, const Buffer& frames, const RoundSet& lacking) {
  const Rounds rounds = Rounds{first, first + frames.size() / round_bytes_}.within({first_kept(), ready()});
  if (rounds.empty() || is_full()) return;
  const std::size_t skipped = (rounds.first - first) * round_bytes_;
  const Buffer own = this->frames(rounds.first, rounds.count());
  const RoundSet gaps = this->lacking(rounds);
  const RoundSet offered_in_frames = lacking.missing(Rounds{skipped, skipped + own.size()});
  RoundSet offered;
  for (const Rounds run : offered_in_frames.runs()) offered.add({run.first - skipped, run.end - skipped});
  const auto part = [&](Rounds bytes) { return frames.slice(skipped + bytes.first, bytes.count()); };

  const RoundSet shared = gaps.missing(offered);
  for (const Rounds bytes : shared.runs()) {
    if (std::memcmp(part(bytes).data(), own.data() + bytes.first, bytes.count()) != 0) return;
  }
  const RoundSet mended = gaps.within(offered);
  for (const Rounds bytes : mended.runs()) {
    const Position position = position_of_round(rounds.first, round_bytes_) + static_cast<Position>(bytes.first);
    stretches_.insert(std::ranges::upper_bound(stretches_, position, {}, &Stretch::position), {position, part(bytes)});
    bytes_ += bytes.count();
  }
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
}

}  // namespace tidelock::radio
