#include "radio/packets/quarantine.hpp"

#include <utility>

namespace tidelock::radio {
namespace {

constexpr Duration kLongestSilence = 3s;
constexpr std::size_t kMostUnrivalled = 16384;  // Only invalid packets, which settle nothing, can make so many.
constexpr std::size_t kOpeningPackets = 2048;   // Or those of an outage's time, if they are fewer.

}  // namespace

void Quarantine::add(std::optional<Samples> samples, Time arrival) {
  Packet packet{selector_.disputed(), std::move(samples), arrival};
  if (!packet.samples && !packet.disputed) return release(Outlook::flowing);
  if (packet.samples && !packet.samples->values.empty()) silent_since_.reset();
  if (!selector_.has_two_streams()) {
    release_unrivalled();
  } else if (packet.disputed) {
    drop(unrivalled_);
    if (std::exchange(is_opening_, false)) drop(unproven_);
  } else {
    unrivalled_.push_back(std::move(packet));
    if (unrivalled_.size() == kMostUnrivalled) release_unrivalled();
    return;
  }
  await_proof(std::move(packet));
  release(Outlook::flowing);
}

void Quarantine::advance(Time now) {
  if (oldest().empty()) return;
  silent_since_ = silent_since_.value_or(now);
  const Duration silence = now - *silent_since_;
  if (silence > kLongestSilence) release_unrivalled();
  if (silence > kOutage) release(silence > kLongestSilence && is_live_ ? Outlook::ended : Outlook::paused);
}

bool Quarantine::awaits_judgement() const {
  const RateProofs* proofs = selector_.format().rate_proofs();
  return !oldest().empty() && (proofs == nullptr || !proofs->has_refused()) && selector_.format().misfit().empty();
}

void Quarantine::await_proof(Packet packet) {
  const std::optional<Samples>& samples = unproven_.emplace_back(std::move(packet)).samples;
  if (!samples) return;
  const bool follows_on =
      samples->end() > unproven_end_ && samples->position - unproven_end_ <= kReachPackets * samples->size;
  if (follows_on || unproven_.size() == 1) unproven_end_ = samples->end();
}

// They all go into the backlog at once, which must not use up its hold.
void Quarantine::release_unrivalled() {
  for (; !unrivalled_.empty(); unrivalled_.pop_front()) {
    backlog_.add_room(unrivalled_.front().samples->size);
    await_proof(std::move(unrivalled_.front()));
  }
}

void Quarantine::drop(std::deque<Packet>& packets) {
  tally_.foreign += std::ranges::count_if(
      packets, [](const Packet& packet) { return packet.samples && packet.samples->is_first_part; });
  packets.clear();
}

// In a pause, a packet that would be refused goes on waiting, since the stream may yet speak for it.
void Quarantine::release(Outlook outlook) {
  if (unproven_.empty()) return;
  const Depacketiser& format = selector_.format();
  is_opening_ &= outlook == Outlook::flowing && unproven_.size() < kOpeningPackets &&
                 unproven_.back().arrival - unproven_.front().arrival < kOutage;
  const RateProofs* proofs = format.rate_proofs();
  std::optional<RateProofs> ended;
  if (proofs != nullptr && (outlook == Outlook::ended || (outlook == Outlook::paused && !proofs->may_be_lower())))
    proofs = &ended.emplace(proofs->ended());
  const bool all_wait = is_opening_ || (format.awaits_more() && outlook == Outlook::flowing);
  // A second goes into the backlog at once, and may overrun a hold that was not yet used up.
  const bool may_overrun = backlog_.bytes() < sequencer_.hold_bytes();
  while (!unproven_.empty() && !all_wait) {
    const std::optional<Samples>& next = unproven_.front().samples;
    const RateProof* proof = proofs != nullptr && next ? &proofs->of(next->thread) : nullptr;
    const RateVerdict verdict = proof != nullptr ? proof->verdict(next->second) : RateVerdict::proven;
    if (verdict == RateVerdict::waits || (verdict == RateVerdict::refused && outlook == Outlook::paused)) break;
    Packet packet = std::move(unproven_.front());
    unproven_.pop_front();
    if (verdict == RateVerdict::refused) {
      refuse(*packet.samples, proof->misfit());
    } else if (packet.samples && !format.misfit().empty()) {
      refuse(*packet.samples, format.misfit());
    } else {
      if (packet.samples && may_overrun && backlog_.bytes() + packet.samples->size > sequencer_.hold_bytes())
        backlog_.add_room(packet.samples->size);
      pass_on(std::move(packet));
    }
  }
  sequencer_.await_packets_since(unproven_.empty() ? std::nullopt : std::optional(unproven_.front().arrival));
}

void Quarantine::pass_on(Packet packet) {
  sequencer_.await_packets_since(packet.arrival);
  if (packet.disputed) sequencer_.withdraw(*packet.disputed);
  if (packet.samples) sequencer_.add(std::move(*packet.samples), packet.arrival);
}

void Quarantine::refuse(const Samples& samples, std::string_view misfit) {
  if (samples.is_first_part) tally_.leave_out(&Tally::malformed, std::string(misfit));
  if (is_live_ || !sequencer_.wants(samples)) return;
  unproven_.clear();
  throw BadInput("the capture does not fit: " + std::string(misfit));
}

}  // namespace tidelock::radio
