// A proof of the sample rate for each thread of a stream, since one thread says nothing of another's rate.
//
// Their packets wait in one queue, so they share a clock: the frames of the thread that has sent most. One that loses
// many falls at most half a second behind that, and one that has been silent for a second of the others' is judged as
// if it had ended.
#pragma once

#include "radio/vdif/rate_proof.hpp"

namespace tidelock::radio {

class RateProofs {
 public:
  explicit RateProofs(bool is_live) : is_live_(is_live) {}

  // These are as for one proof.
  void see(const VdifHeader& header, const VdifExtension& extension, std::uint64_t sample_rate);
  RateProofs ended() const;
  bool may_be_lower() const;  // For any thread.
  bool has_refused() const;   // Every thread.

  const RateProof& of(std::uint32_t thread) const;  // A frame of that thread must have been seen.

 private:
  struct Thread {
    RateProof proof;
    std::int64_t frames = 0;  // Seen or missed.
    std::int64_t heard_at = 0;
    mutable std::optional<RateProof> ended;  // Kept while the thread is silent.
  };

  bool is_silent(const Thread& thread) const { return clock_ - thread.heard_at > frames_per_second_; }

  bool is_live_;
  std::map<std::uint32_t, Thread> threads_;
  std::int64_t clock_ = 0;
  std::int64_t frames_per_second_ = 0;
};

}  // namespace tidelock::radio
