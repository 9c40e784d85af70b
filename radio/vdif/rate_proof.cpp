#include "radio/vdif/rate_proof.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace tidelock::radio {
namespace {

constexpr std::int64_t kFewFrames = 8;
constexpr std::int64_t kReachFrames = 64;  // That one may overtake.
constexpr std::int64_t kLongestWaitSeconds = 8;
// A second of a slightly higher rate is exact if it loses its last frames, but hardly so many in a row.
constexpr int kExactAfterARefusal = 3;
constexpr std::size_t kMostSeconds = 64;

}  // namespace

void RateProof::see(const VdifHeader& header, const VdifExtension& extension, std::uint64_t sample_rate) {
  const std::int64_t time = header.seconds_after(0);
  // The stamp of an invalid frame may be rubbish too.
  if (header.invalid && !seconds_.contains(time) && !seconds_.contains(time - 1)) return see_damage();
  if (!header.invalid) {
    rate_ = static_cast<std::int64_t>(sample_rate);
    frame_samples_ = static_cast<std::int64_t>(header.format.samples());
    lower_rate_ = static_cast<std::int64_t>(extension.rate_below(sample_rate));
    is_stated_ = extension.sample_rate() != 0;
  }
  const std::int64_t place = header.frame * frame_samples_;
  if (place >= rate_ + (header.invalid ? 0 : kFewFrames * frame_samples_)) return see_damage();

  if (seconds_.size() == kMostSeconds && !seconds_.contains(time))
    seconds_.erase(std::ranges::min_element(seconds_, {}, [](const Entry& entry) { return entry.second.frames; }));
  Second& second = seconds_.try_emplace(time, Second{.begin = place, .first_seen = seen_}).first->second;
  second.last_seen = ++seen_;
  ++second.frames;
  second.begin = std::min(second.begin, place);
  if (place < rate_) {
    second.end = std::max(second.end, place + frame_samples_);
  } else if (!second.counts_on) {
    second.counts_on = true;
    // Even if they have passed for exact, since their last frames were overtaken by many.
    if (const auto last = seconds_.find(time - 1); last != seconds_.end() && last->second.counts_on)
      refuse_up_to(time, second);
  }
  judge();
}

void RateProof::see_damage() {
  ++seen_;
  if (!seconds_.empty()) judge();
}

RateVerdict RateProof::verdict(std::int64_t second) const {
  const auto found = seconds_.find(second);
  if (found == seconds_.end()) return standing_ == Standing::refused ? RateVerdict::refused : RateVerdict::proven;
  const bool is_believed = is_stated_ && (is_live_ ? standing_ != Standing::refused : standing_ == Standing::proven);
  return found->second.verdict == RateVerdict::waits && is_believed ? RateVerdict::proven : found->second.verdict;
}

bool RateProof::may_be_lower() const {
  return standing_ == Standing::unproven &&
         std::ranges::all_of(seconds_, [&](const Entry& entry) { return entry.second.end <= lower_rate_; });
}

// So many may be lost at the end of one second after another.
std::int64_t RateProof::few_samples() const {
  return std::clamp<std::int64_t>(frames_per_second() / 10, 1, kFewFrames) * frame_samples_;
}

bool RateProof::is_over(const Second& second) const {
  return has_ended_ || seen_ - second.last_seen >= std::clamp<std::int64_t>(frames_per_second() / 2, 1, kReachFrames);
}

bool RateProof::is_exact(const Second& second) const {
  return !second.counts_on && second.end >= rate_ - (is_stated_ ? rate_ / 10 : 0) && is_over(second);
}

// A stream of a higher rate may have been cut off just where its last second would be exact.
bool RateProof::bears_the_rate_out(const Entry& entry) const {
  const auto& [time, second] = entry;
  const auto last = seconds_.find(time - 1);
  return is_exact(second) && (standing_ == Standing::proven || seconds_.contains(time + 1) || last == seconds_.end() ||
                              !last->second.counts_on);
}

// One that no next second follows was cut off, or is a stray's.
bool RateProof::ends_elsewhere(const Entry& entry) const {
  const auto& [time, second] = entry;
  return second.counts_on || (is_over(second) && !is_exact(second) && seconds_.contains(time + 1));
}

bool RateProof::agrees_with_the_last(const Entry& entry) const {
  const auto& [time, second] = entry;
  const auto last = seconds_.find(time - 1);
  return last != seconds_.end() && !second.counts_on && last->second.end == second.end && ends_elsewhere(entry) &&
         ends_elsewhere(*last) && (standing_ == Standing::refused || rate_ - second.end > few_samples());
}

// An outage would hardly end just as a second begins.
bool RateProof::cannot_be_loss(const Entry& entry) const {
  const auto& [time, second] = entry;
  return second.counts_on || (rate_ - second.end > few_samples() && seconds_.at(time + 1).begin <= few_samples());
}

void RateProof::judge() {
  const std::int64_t longest_wait = kLongestWaitSeconds * frames_per_second();
  std::erase_if(seconds_, [&](const Entry& entry) {
    return entry.second.verdict != RateVerdict::waits && seen_ - entry.second.last_seen > 2 * longest_wait;
  });
  int exact = 0;
  const Entry* overdue = nullptr;
  const Entry* witness = nullptr;
  for (const Entry& entry : seconds_) {
    const auto& [time, second] = entry;
    if (second.verdict != RateVerdict::waits) continue;
    if (agrees_with_the_last(entry)) return refuse_up_to(time, second);
    if (bears_the_rate_out(entry) && ++exact >= (standing_ == Standing::refused ? kExactAfterARefusal : 1))
      return prove_up_to(time);
    if (ends_elsewhere(entry)) witness = &entry;
    if (seen_ - second.first_seen > longest_wait) overdue = &entry;
  }
  if (overdue == nullptr) return;
  if (witness != nullptr && !is_stated_) return refuse_up_to(witness->first, witness->second);
  seconds_.at(overdue->first).verdict = standing_ == Standing::refused ? RateVerdict::refused : RateVerdict::proven;
}

void RateProof::prove_up_to(std::int64_t time) {
  standing_ = Standing::proven;
  for (auto& [each, second] : seconds_) {
    if (each <= time && second.verdict == RateVerdict::waits) second.verdict = RateVerdict::proven;
  }
  // Strays from the future must not hold the stream up, nor vouch for their seconds when those come.
  std::erase_if(seconds_, [&](const Entry& entry) {
    const bool is_stray = entry.second.frames < kFewFrames || seen_ - entry.second.last_seen > frames_per_second() / 2;
    return entry.first > time + 1 && is_over(entry.second) && is_stray && !has_ended_;
  });
}

void RateProof::refuse_up_to(std::int64_t time, const Second& witness) {
  standing_ = Standing::refused;
  misfit_ = fmt::format(
      "its frame numbers {}; change the correlator's --bandwidth, or with no correlator --sample-rate; if that is "
      "right, give --trust-rate",
      witness.counts_on ? fmt::format("go on beyond {} samples in a second", rate_)
                        : fmt::format("start again after {} samples in a second, not {}", witness.end, rate_));
  for (auto& [each, second] : seconds_) {
    if (each <= time && second.verdict == RateVerdict::waits) second.verdict = RateVerdict::refused;
  }
}

RateProof RateProof::ended() const {
  RateProof proof = *this;
  proof.has_ended_ = true;
  for (std::size_t turn = 0; turn < seconds_.size(); ++turn) proof.judge();
  bool has_exact = false;
  for (const Entry& entry : proof.seconds_) {
    if (entry.second.verdict != RateVerdict::waits) continue;
    has_exact |= proof.bears_the_rate_out(entry);
    const bool is_vouched_for = has_exact || proof.standing_ == Standing::proven || is_stated_;
    if (!proof.ends_elsewhere(entry) || (is_vouched_for && !proof.cannot_be_loss(entry))) continue;
    proof.refuse_up_to(entry.first, entry.second);
    has_exact = false;
  }
  const bool is_refused = proof.standing_ == Standing::refused && !has_exact;
  for (auto& [time, second] : proof.seconds_) {
    if (second.verdict == RateVerdict::waits) second.verdict = is_refused ? RateVerdict::refused : RateVerdict::proven;
  }
  return proof;
}

}  // namespace tidelock::radio
