// A proof of the sample rate for each thread of a stream, since one thread says nothing of another's rate.
//
// Their packets wait in one queue, so they share a clock, which is the frames of all. A thread that loses many is
// overdue as soon as any other, and one that has been silent for a second of the others' is judged as if it had ended.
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
    std::int64_t heard_at = 0;
    mutable std::optional<RateProof> ended;  // Kept while the thread is silent.
  };

  std::int64_t frames_missed_by(const Thread& thread) const {
    return (frames_ - thread.heard_at) / std::ssize(threads_);
  }
  bool is_silent(const Thread& thread) const { return frames_missed_by(thread) > frames_per_second_; }

  bool is_live_;
  std::map<std::uint32_t, Thread> threads_;
  std::int64_t frames_ = 0;             // Of all threads.
  std::int64_t frames_per_second_ = 0;  // Of one.
};

}  // namespace tidelock::radio
