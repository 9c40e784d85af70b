#include "radio/packets/quarantine.hpp"

#include <cstdlib>
#include <utility>

namespace tidelock::radio {
namespace {

constexpr Duration kLongestWait = std::chrono::seconds(kSecondsThatShowTheRate);
// Well within what the attendant's flags trail by. Streams that keep contradicting each other must not hold those up.
constexpr Duration kWorthAClaim = 1s;
constexpr std::size_t kMostUnrivalled = 16384;  // Only invalid packets, which settle nothing, can make so many.

std::int64_t second_of(const Samples& samples) {
  const auto [second, rest] = std::div(samples.position, static_cast<Position>(samples.bytes_per_s));
  return rest < 0 ? second - 1 : second;
}

}  // namespace

void Quarantine::add(std::optional<Samples> samples, Time arrival) {
  Packet packet{selector_.disputed(), std::move(samples), arrival};
  if (!packet.samples && !packet.disputed) return;
  if (packet.samples && !packet.samples->values.empty()) silent_since_.reset();
  if (!selector_.has_two_streams()) {
    release_unrivalled();
  } else if (packet.disputed) {
    drop_unrivalled();
  } else {
    unrivalled_.push_back(std::move(packet));
    if (unrivalled_.size() == kMostUnrivalled) release_unrivalled();
    return;
  }
  check_rate(std::move(packet));
}

void Quarantine::advance(Time now) {
  now_ = now;
  if (unrated_.empty() && unrivalled_.empty()) return waiting_since_.reset();
  waiting_since_ = waiting_since_.value_or(now);
  silent_since_ = silent_since_.value_or(now);
  const Duration silence = now - *silent_since_;
  if (silence > kLongestWait) release_unrivalled();
  if (unrated_.empty()) return;
  const bool is_suspect = unrated_.front().samples->rate_doubt >= RateDoubt::stated_lower;
  if (silence > (is_suspect ? kLongestWait : kOutage) || (is_live_ && now - *waiting_since_ > kLongestWait))
    release_unrated();
}

std::optional<Round> Quarantine::first_round() const {
  if (oldest().empty() || now_ - waiting_since_.value_or(now_) < kWorthAClaim) return {};
  if (oldest().front().samples->rate_doubt == RateDoubt::disproved) return {};
  return std::max(oldest().front().samples->position, backlog_.end()) / backlog_.round_bytes();
}

void Quarantine::check_rate(Packet packet) {
  const bool is_valid = packet.samples && !packet.samples->values.empty();
  if (is_valid ? packet.samples->rate_doubt <= tolerated_ : unrated_.empty()) {
    release_unrated();
    return pass_on(std::move(packet));
  }
  // The second before it has not mended matters.
  if (is_valid && packet.samples->rate_doubt == RateDoubt::disproved && !unrated_.empty() &&
      second_of(*unrated_.front().samples) != second_of(*packet.samples))
    release_unrated();
  const std::optional<Samples>& samples = unrated_.emplace_back(std::move(packet)).samples;
  if (!samples) return;
  const bool follows_on =
      samples->end() > unrated_end_ && samples->position - unrated_end_ <= kReachPackets * samples->size;
  if (follows_on || unrated_.size() == 1) unrated_end_ = samples->end();
  unrated_bytes_ += samples->size;
  if (unrated_bytes_ > kSecondsThatShowTheRate * samples->bytes_per_s) release_unrated();
}

// They all go into the backlog at once, which must not use up its hold.
void Quarantine::release_unrivalled() {
  for (Packet& packet : std::exchange(unrivalled_, {})) {
    backlog_.add_room(packet.samples->size);
    check_rate(std::move(packet));
  }
}

void Quarantine::drop_unrivalled() {
  tally_.foreign += unrivalled_.size();
  unrivalled_.clear();
  if (unrated_.empty()) waiting_since_.reset();
}

void Quarantine::release_unrated() {
  if (unrated_.empty()) return;
  waiting_since_.reset();
  unrated_bytes_ = 0;
  for (Packet& packet : std::exchange(unrated_, {})) {
    std::string misfit = packet.samples ? selector_.format().misfit_of(packet.samples->origin) : "";
    if (misfit.empty()) {
      backlog_.add_room(packet.samples ? packet.samples->size : 0);
      pass_on(std::move(packet));
    } else if (is_live_) {
      tally_.leave_out(&Tally::malformed, std::move(misfit));
    } else {
      throw BadInput("the capture does not fit: " + misfit);
    }
  }
}

void Quarantine::pass_on(Packet packet) {
  if (packet.disputed) sequencer_.withdraw(*packet.disputed);
  if (!packet.samples) return;
  if (!packet.samples->values.empty()) tolerated_ = RateDoubt::stated_lower;  // It has been taken at that rate now.
  sequencer_.add(std::move(*packet.samples), packet.arrival);
}

}  // namespace tidelock::radio
