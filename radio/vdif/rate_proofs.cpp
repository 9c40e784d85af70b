#include "radio/vdif/rate_proofs.hpp"

#include <algorithm>

namespace tidelock::radio {

void RateProofs::see(const VdifHeader& header, const VdifExtension& extension, std::uint64_t sample_rate) {
  auto found = threads_.find(header.thread);
  if (found == threads_.end()) found = threads_.emplace(header.thread, Thread{RateProof(is_live_)}).first;
  Thread& thread = found->second;
  frames_per_second_ = static_cast<std::int64_t>(sample_rate / header.format.samples());
  const std::int64_t missed = std::max<std::int64_t>(0, clock_ - frames_per_second_ / 2 - thread.frames);
  if (!is_silent(thread)) thread.proof.miss(missed);
  thread.proof.see(header, extension, sample_rate);
  thread.frames += missed + 1;
  clock_ = std::max(clock_, thread.frames);
  thread.heard_at = clock_;
  thread.ended.reset();
}

RateProofs RateProofs::ended() const {
  RateProofs proofs = *this;
  for (auto& [number, thread] : proofs.threads_) thread.proof = thread.proof.ended();
  return proofs;
}

bool RateProofs::may_be_lower() const {
  return std::ranges::any_of(threads_, [](const auto& entry) { return entry.second.proof.may_be_lower(); });
}

bool RateProofs::has_refused() const {
  const auto is_refused = [](const auto& entry) { return entry.second.proof.has_refused(); };
  return !threads_.empty() && std::ranges::all_of(threads_, is_refused);
}

const RateProof& RateProofs::of(std::uint32_t thread) const {
  const Thread& own = threads_.at(thread);
  if (!is_silent(own)) return own.proof;
  if (!own.ended) own.ended = own.proof.ended();
  return *own.ended;
}

}  // namespace tidelock::radio
