// The fingerprints of a node's latest rounds, enough for a stretch. They lie after its control block, so they outlive
// its process, and the agent can take the last of them when the run ends.
#pragma once

#include "checkpoint/stretch_record.hpp"
#include "graph/fingerprint.hpp"
#include "node/control_block.hpp"

namespace tidelock {

class FingerprintRing {
 public:
  static std::size_t bytes(Stretches stretches) { return slots(stretches) * sizeof(std::uint32_t); }

  FingerprintRing(const SharedMemory& memory, bool audited, Stretches stretches)
      : control_(memory.at<ControlBlock>(0)),
        stretches_(stretches),
        ring_(&memory.at<std::uint32_t>(control_block_bytes(audited)), slots(stretches)) {
    TL_ASSERT(control_block_bytes(audited) + ring_.size_bytes() <= memory.bytes().size());
  }

  // Puts the control block at `round`. What it knows of the rounds just before stays.
  void restart_at(Round round) {
    const Rounds known = this->known();
    control_.fingerprinted_from = kForever;  // The process may be killed between any two of these.
    control_.round = round;
    control_.fingerprinted_from = known.first <= round && round <= known.end ? known.first : round;
    next_ = round % ring_.size();
  }

  void add(const Step& step) {
    const std::size_t before_wrap = std::min(step.rounds, ring_.size() - next_);
    fingerprint(step.ports, 0, ring_.subspan(next_, before_wrap));
    next_ += before_wrap;
    if (next_ < ring_.size()) return;
    next_ = step.rounds - before_wrap;
    fingerprint(step.ports, before_wrap, ring_.first(next_));
  }

  // As many as it still has, of rounds that the node has run.
  std::vector<std::uint32_t> last_of(Rounds rounds) const {
    rounds.first = std::clamp(known().first, rounds.first, rounds.end);
    std::vector<std::uint32_t> sums(rounds.count());
    const std::size_t slot = rounds.first % ring_.size();
    const std::size_t before_wrap = std::min(sums.size(), ring_.size() - slot);
    std::ranges::copy(ring_.first(sums.size() - before_wrap),
                      std::ranges::copy(ring_.subspan(slot, before_wrap), sums.begin()).out);
    // If this is the agent, the node may have gone on meanwhile.
    const Round sure = std::clamp(known().first, rounds.first, rounds.end);
    sums.erase(sums.begin(), sums.begin() + std::ptrdiff_t(sure - rounds.first));
    return sums;
  }

  // The beginning of that stretch's record, as far as the node has got.
  std::vector<std::byte> begin_record(StretchId id) const {
    const Rounds rounds = known().within({stretches_.end_of(id - 1), stretches_.end_of(id)});
    const std::vector<std::uint32_t> sums = last_of({std::min(rounds.first, rounds.end), rounds.end});
    return tidelock::begin_record({rounds.end - sums.size(), rounds.end}, sums);
  }

 private:
  // A step that is under way has written ahead of the control block's round.
  static std::size_t slots(Stretches stretches) { return stretches.end_of(1) + kMostRoundsInAStep; }

  Rounds known() const {
    const Round end = control_.round;
    return {std::max<Round>(control_.fingerprinted_from, end - std::min(end, stretches_.end_of(1))), end};
  }

  ControlBlock& control_;
  Stretches stretches_;
  std::span<std::uint32_t> ring_;
  std::size_t next_ = 0;
};

}  // namespace tidelock
