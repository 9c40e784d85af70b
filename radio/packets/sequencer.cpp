#include "radio/packets/sequencer.hpp"

#include <fmt/format.h>

namespace tidelock::radio {
namespace {

constexpr double kReachPackets = 64;
constexpr std::ptrdiff_t kWitnesses = 4;
constexpr double kClockTolerance = 1.01;
constexpr Duration kSignatureLifetime = 1s;  // So that an impostor who came first, or a replaced digitiser, gives way.

}  // namespace

Sequencer::Sequencer(const SequencerOptions& options, Backlog& backlog, Tally& tally)
    : options_(options), backlog_(backlog), tally_(tally), first_(backlog.end()) {}

// How far a packet may be ahead merely by overtaking others.
double Sequencer::reach(const Samples& samples) const {
  return std::max(options_.bytes_per_s * to_seconds(options_.patience),
                  kReachPackets * static_cast<double>(samples.size()));
}

bool Sequencer::is_far(const Samples& samples) const {
  return static_cast<double>(samples.position - backlog_.end()) > reach(samples);
}

// Of where the digitiser can have got to.
double Sequencer::seconds_ahead(const Samples& samples, Time now) const {
  const double distance = static_cast<double>(samples.position - fix_->position) - reach(samples);
  return distance / options_.bytes_per_s - kClockTolerance * to_seconds(now - fix_->time);
}

bool Sequencer::is_witnessed() const {
  if (std::ssize(waiting_) < kWitnesses) return false;
  const Samples& first = waiting_.begin()->second.samples;
  return static_cast<double>(std::next(waiting_.begin(), kWitnesses - 1)->first - first.position) <= reach(first);
}

void Sequencer::add(Samples samples, Time arrival) {
  advance(arrival);
  if (done()) return;
  const double from_next_s = static_cast<double>(samples.position - backlog_.end()) / options_.bytes_per_s;
  if (samples.end() <= first_ && !signature_) {
    tally_.leave_out(&Tally::before, fmt::format("it is {:.3f} s before round {}", -from_next_s, backlog_.ready()));
  } else if (signature_ && samples.signature != *signature_ && arrival - latest_ < kSignatureLifetime) {
    tally_.leave_out(&Tally::foreign, "it is of another sender, station or size than the stream so far");
  } else if (seconds_ahead(samples, arrival) > to_seconds(options_.hold)) {
    const char* remedy = signature_ ? "" : "; if that is right, raise --max-gap";
    tally_.leave_out(&Tally::early,
                     fmt::format("it is {:.0f} s after round {}{}", from_next_s, backlog_.ready(), remedy));
  } else if (samples.end() <= backlog_.end() || waiting_.contains(samples.position)) {
    ++tally_.stale;
  } else {
    waiting_bytes_ += footprint(samples.values);
    const Position position = samples.position;
    waiting_.emplace(position, Waiting{std::move(samples), arrival});
    advance(arrival);
  }
}

void Sequencer::advance(Time now) {
  if (!fix_) fix_ = {first_, now - options_.max_gap};
  now_ = now;
  while (!waiting_.empty() && !done() && release_or_drop_first(now)) {
  }
  if (latest_ - swept_at_ > options_.patience) drop_strays();
  while (waiting_bytes_ > options_.hold_bytes() && waiting_.size() > kWitnesses) drop(std::prev(waiting_.end()));
}

void Sequencer::finish() {
  advance(now_ + options_.hold + options_.patience);
  while (!waiting_.empty() && !done()) drop(waiting_.begin());
}

// False if it has to go on waiting.
bool Sequencer::release_or_drop_first(Time now) {
  const auto& [samples, arrival] = waiting_.begin()->second;
  if (samples.position > backlog_.end()) {
    const bool overdue =
        now - std::max(latest_, arrival) >= options_.patience || waiting_bytes_ > options_.hold_bytes();
    if (!overdue || seconds_ahead(samples, now) > 0) return false;
    if (is_far(samples) && !is_witnessed()) {
      if (std::ssize(waiting_) < kWitnesses) return false;
      return drop(waiting_.begin()), true;  // It stands in the way of those that may agree.
    }
  }
  release_first();
  return true;
}

void Sequencer::release_first() {
  const auto [samples, arrival] = std::move(waiting_.extract(waiting_.begin()).mapped());
  waiting_bytes_ -= footprint(samples.values);
  const Position gap = std::min(samples.position, options_.end) - backlog_.end();
  if (samples.end() <= backlog_.end()) return void(++tally_.stale);
  if (gap > 0) tally_.missing += divide_up(gap, samples.size());
  if (gap <= 0) fix_ = {samples.position, arrival};  // A lone packet after a gap may be an old one, sent again.
  latest_ = std::max(latest_, arrival);
  signature_ = samples.signature;

  backlog_.flag_up_to(backlog_.end() + gap);
  if (done()) return;
  const Position end = std::min(samples.end(), options_.end);
  if (samples.values.empty()) {
    ++tally_.invalid;
    return backlog_.flag_up_to(end);
  }
  const bool kept = backlog_.append(samples.values.slice(backlog_.end() - samples.position, end - backlog_.end()));
  ++(kept ? tally_.taken : tally_.overflowed);
}

Sequencer::Queue::iterator Sequencer::drop(Queue::iterator stray) {
  tally_.leave_out(&Tally::early, "it is far ahead of the stream");
  waiting_bytes_ -= footprint(stray->second.samples.values);
  return waiting_.erase(stray);
}

// Left to wait until the stream came up to it, a stray would take a true packet's place.
void Sequencer::drop_strays() {
  swept_at_ = latest_;
  for (auto entry = waiting_.begin(); entry != waiting_.end();) {
    const auto& [samples, arrival] = entry->second;
    entry = latest_ - arrival > options_.patience && is_far(samples) ? drop(entry) : std::next(entry);
  }
}

}  // namespace tidelock::radio
