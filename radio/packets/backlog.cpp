#include "radio/packets/backlog.hpp"

namespace tidelock::radio {

Backlog::Backlog(std::size_t round_bytes, Round first, std::size_t most_bytes)
    : round_bytes_(round_bytes), most_bytes_(most_bytes), begin_(position_of_round(first, round_bytes)), end_(begin_) {}

bool Backlog::append(Buffer values) {
  Stretch stretch{end_, std::move(values)};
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

Buffer Backlog::frames(Round first, Round count) const {
  const Rounds bytes{first * round_bytes_, (first + count) * round_bytes_};
  TL_ASSERT(static_cast<Round>(begin_) <= bytes.first && bytes.end <= static_cast<Round>(end_));
  return Buffer::build(bytes.count(), [&](std::span<std::byte> values) {
    std::ranges::fill(values, kFlagByte);
    bool splits_a_pair = false;
    for (const SampleSpan& span : samples(bytes)) {
      std::ranges::copy(span.values.view(), &values[span.first - bytes.first]);
      splits_a_pair |= (span.first - bytes.first) % 2 != 0 || span.values.size() % 2 != 0;
    }
    if (splits_a_pair) complete_flags(values);
  });
}

ByteSet Backlog::held() const {
  ByteSet bytes;
  for (const Stretch& stretch : stretches_) bytes.add(stretch.span());
  return bytes;
}

std::vector<SampleSpan> Backlog::samples(ByteSpan bytes) const {
  std::vector<SampleSpan> found;
  const auto end_of = [](const Stretch& stretch) { return stretch.span().end; };
  auto stretch = std::ranges::upper_bound(stretches_, bytes.first, {}, end_of);
  for (; !bytes.empty() && stretch != stretches_.end() && stretch->span().first < bytes.end; ++stretch) {
    const ByteSpan part = stretch->span().within(bytes);
    found.push_back({part.first, stretch->values.slice(part.first - stretch->span().first, part.count())});
  }
  return found;
}

void Backlog::forget_before(Round round) {
  begin_ = std::max(begin_, position_of_round(round, round_bytes_));
  for (; !stretches_.empty() && stretches_.front().end() <= begin_; stretches_.pop_front()) {
    bytes_ -= stretches_.front().values.size();
  }
  extra_bytes_ = std::min(extra_bytes_, bytes_);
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

}  // namespace tidelock::radio
