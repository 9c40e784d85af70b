#include "radio/packets/sequencer.hpp"

#include <fmt/format.h>

#include <cmath>
#include <utility>

namespace tidelock::radio {
namespace {

constexpr double kReachPackets = 64;
constexpr std::ptrdiff_t kWitnesses = 4;
constexpr double kClockTolerance = 1.001;
constexpr double kJitterSeconds = 0.25;  // Of arrivals, beyond the least delay that has been seen lately.
constexpr double kLongPathSeconds = 1;
constexpr Duration kFixLifetime = 10s;
constexpr std::ptrdiff_t kStreamPackets = kWitnesses - 1;  // So that the second is known before the first is believed.
constexpr Duration kCandidateLifetime = 1s;                // Of a mere burst.
constexpr std::ptrdiff_t kMostInABurst = 8;
constexpr std::size_t kMostCandidates = 64;
constexpr const char* kAmbiguous = "several streams come here; say which is this feed's, with --sender or --station";
constexpr const char* kNotTheFeeds =
    "it is not of the station or sender that the feed has had; to turn to it, change the source's command";
constexpr const char* kOfAnotherStream = "it is of another sender, station or size than the stream so far";

// One stream may be sent to several places, so these count as one until they are seen to differ.
Signature anywhere(Signature signature) {
  signature.destination = {};
  signature.port = 0;
  return signature;
}

}  // namespace

Sequencer::Sequencer(const SequencerOptions& options, bool is_live, Backlog& backlog, Tally& tally)
    : options_(options), is_live_(is_live), backlog_(backlog), tally_(tally), first_(backlog.end()) {}

// How far a packet may be ahead merely by overtaking others.
double Sequencer::reach(const Samples& samples) const {
  return std::max(options_.bytes_per_s * to_seconds(options_.patience),
                  kReachPackets * static_cast<double>(samples.size()));
}

bool Sequencer::is_far(const Samples& samples) const {
  return static_cast<double>(samples.position - backlog_.end()) > reach(samples);
}

// Of a stream that runs on time from that fix.
double Sequencer::lead(const Samples& samples, Time now, const Fix& fix) const {
  return static_cast<double>(samples.position - fix.position) / options_.bytes_per_s - to_seconds(now - fix.time);
}

// Of where the digitiser can have got to.
double Sequencer::seconds_ahead(const Samples& samples, Time now) const {
  const auto vouches = [&](const Fix& fix) { return std::abs(lead(samples, now, fix)) < to_seconds(options_.max_gap); };
  if (!has_flowed_ && std::ranges::any_of(expected_, vouches)) return 0;
  if (is_on_time(samples, now)) return 0;
  const double drift_s = (kClockTolerance - 1) * to_seconds(now - fix_->time);
  return lead(samples, now, *fix_) - drift_s - reach(samples) / options_.bytes_per_s;
}

bool Sequencer::is_on_time(const Samples& samples, Time arrival) const {
  if (!utc_ || !has_flowed_) return false;  // Before that, the origin itself may be wrong.
  // One that is far behind may have jumped all the same, so it has to last.
  const bool has_lasted = refused_ && refused_->time - refused_since_ > kFixLifetime;
  const double lead_s = lead(samples, arrival, *utc_);
  return lead_s < kJitterSeconds && -lead_s < (has_lasted ? to_seconds(options_.max_gap) : kLongPathSeconds);
}

// Clocks drift, so the allowance grows with time. Stamps that have been refused must not grow into it.
bool Sequencer::has_jumped(const Samples& samples, Time arrival) {
  if (is_on_time(samples, arrival)) return false;
  const bool goes_on = refused_ && arrival - refused_->time < kFixLifetime && is_far(samples) &&
                       std::abs(lead(samples, arrival, *refused_)) < kJitterSeconds / 2;
  // Arrivals say little of a stream that is outrunning the clock.
  const double allowed_s = gained_s_ > kJitterSeconds ? to_seconds(options_.hold) : kJitterSeconds;
  // A capture can be given again, so no flags may take the place of a beginning that was refused.
  const bool began_early =
      !is_live_ && !has_flowed_ && early_starts_ > kMostInABurst && samples.position > first_early_start_;
  if (!goes_on && !began_early && seconds_ahead(samples, arrival) <= allowed_s) return false;
  if (!has_flowed_) ++early_starts_, first_early_start_ = std::min(first_early_start_, samples.position);
  if (!goes_on) refused_since_ = arrival, doubted_.clear(), doubted_bytes_ = 0;
  if (has_flowed_) refused_ = {samples.position, arrival};
  doubt(samples, arrival);
  return true;
}

std::string Sequencer::why_early(const Samples& samples) const {
  const double seconds = static_cast<double>(samples.position - backlog_.end()) / options_.bytes_per_s;
  return fmt::format("it is {:.0f} s after round {}{}", seconds, backlog_.ready(),
                     has_flowed_ ? ", and ahead of this host's clock" : "; if that is right, raise --max-gap");
}

// A packet that was held up says too little, so the one that came soonest is kept, but for what clocks can drift.
void Sequencer::note_fix(const Samples& samples, Time arrival) {
  const double lead_s = lead(samples, arrival, *fix_);
  const double age_s = to_seconds(arrival - fix_->time);
  if (has_flowed_ && lead_s < -(kClockTolerance - 1) * age_s) return;
  if (std::exchange(has_flowed_, true)) gained_s_ = std::clamp(gained_s_ + lead_s - age_s / 10, 0.0, 1.0);
  fix_ = {samples.position, arrival};
  refused_since_ = arrival;
}

bool Sequencer::is_witnessed() const {
  if (std::ssize(waiting_) < kWitnesses) return false;
  const Samples& first = waiting_.begin()->second.samples;
  return static_cast<double>(std::next(waiting_.begin(), kWitnesses - 1)->first - first.position) <= reach(first);
}

bool Sequencer::has_only_repeats() const {
  return has_repeats_ && later_ <= tally_.invalid + std::min<std::uint64_t>(tally_.early, kMostInABurst);
}

void Sequencer::note_passed_stream(const Samples& samples) {
  const Signature signature = anywhere(samples.signature);
  if (is_live_ || samples.values.empty() || is_foreign(samples)) return;
  if (passed_streams_.size() == kMostCandidates && !passed_streams_.contains(signature)) return;
  if (++passed_streams_[signature] != kMostInABurst + 1) return;
  is_undecidable_ |=
      std::ranges::count_if(passed_streams_, [](const auto& each) { return each.second > kMostInABurst; }) > 1;
}

void Sequencer::note_repeat(const Samples& samples) {
  has_repeats_ = true;
  if (samples.position < 0 || samples.values.empty() || samples.values.view().front() == kFlagByte) return;
  if (!is_foreign(samples)) repeated_ = {repeated_ ? repeated_->front() : samples.position, samples.position};
}

void Sequencer::take_rate(const Signature& signature) {
  if (signature_ || signature.bytes_per_s == 0) return;
  options_.bytes_per_s = static_cast<double>(signature.bytes_per_s);
  backlog_.set_outage_bytes(static_cast<Position>(options_.bytes_per_s * to_seconds(kOutage)));
}

void Sequencer::unwrap(Samples& samples, Time arrival) const {
  for (const Fix& fix : expected_) {
    const double wrap_s = static_cast<double>(samples.wrap) / options_.bytes_per_s;
    const double behind_s = -lead(samples, arrival, fix);
    const double wraps = std::round(behind_s / wrap_s);
    if (wraps > 0 && std::abs(behind_s - wraps * wrap_s) < to_seconds(options_.max_gap))
      samples.position += static_cast<Position>(wraps) * samples.wrap;
  }
}

// A receiver that starts while two streams are under way cannot tell which the feed has had, or was meant to.
void Sequencer::note_candidate(const Signature& signature, Time arrival) {
  auto candidate = std::ranges::find(candidates_, signature, &Candidate::signature);
  if (candidate == candidates_.end()) {
    if (candidates_.size() == kMostCandidates)
      candidates_.erase(std::ranges::min_element(candidates_, {}, &Candidate::packets));
    candidate = candidates_.insert(candidates_.end(), {signature, arrival});
  }
  ++candidate->packets;
  candidate->heard_at = arrival;
  std::erase_if(candidates_, [&](const Candidate& each) {
    return arrival - each.heard_at > std::max(kCandidateLifetime, 3 * (each.heard_at - each.began_at));
  });
}

bool Sequencer::is_ambiguous() const {
  return !signature_ &&
         std::ranges::count_if(candidates_, [](const Candidate& each) { return each.packets >= kStreamPackets; }) > 1;
}

// It is not of the one stream that keeps coming.
bool Sequencer::is_stray(const Samples& samples) const {
  return !signature_ && std::ranges::any_of(candidates_, [&](const Candidate& each) {
    return each.packets >= kStreamPackets && each.signature != anywhere(samples.signature);
  });
}

void Sequencer::bar(Rival rival) {
  if (barred_.size() < Rivals::kMost && barred_.insert(rival).second) candidates_.clear();
}

bool Sequencer::is_foreign(const Samples& samples) const {
  const Signature& signature = samples.signature;
  if (station_ && signature.station != *station_) return true;
  if (!barred_.empty() &&
      (barred_.contains(rival_by_sender(signature)) || barred_.contains(rival_by_destination(signature))))
    return true;
  if (is_redirected(samples) && samples.may_be_dealt) return rivals_.proved().contains(rival_by_destination(signature));
  if (is_redirected(samples)) return rivals_.doubts(rival_by_destination(signature));
  return signature_ && signature != *signature_;
}

// A moment of packets that came alone, before any other, was not the stream after all if a longer one follows it.
void Sequencer::forget_a_mere_burst(const Samples& samples, Time arrival) {
  if (!signature_ || are_kin(samples.signature, *signature_)) return;
  const Duration packet = from_seconds(static_cast<double>(signature_->size) / options_.bytes_per_s);
  const bool is_outdone =
      ++others_ > taken_ && !has_had_company_ && taken_ <= kMostInABurst && taken_ * packet < kOutage;
  if ((taken_ > 1 && !is_outdone) || arrival - latest_ < std::max(kOutage, 2 * packet)) return;
  others_ = 0;
  signature_.reset();
  candidates_.clear();
  rivals_ = {};
  taken_ = 0;
  has_flowed_ = false;
  fix_ = {backlog_.end(), arrival - options_.max_gap};
}

void Sequencer::add(Samples samples, Time arrival) {
  advance(arrival);
  if (done() && !signature_ && samples.end() > 0 && samples.end() <= std::min(first_, options_.end))
    note_repeat(samples);
  if (done()) return;
  forget_a_mere_burst(samples, arrival);
  if (samples.signature == signature_) rivals_.note_own(samples);
  if (signature_ && samples.signature != *signature_ && samples.signature.station == signature_->station) {
    const Signature& other = samples.signature;
    if (other.sender != signature_->sender) rivals_.note_other(samples, rival_by_sender(other));
    if (other.sender == signature_->sender && rival_by_destination(other) != rival_by_destination(*signature_))
      rivals_.note_other(samples, rival_by_destination(other));
  }
  take_rate(samples.signature);
  if (!has_flowed_ && samples.wrap > 0) unwrap(samples, arrival);
  const double from_next_s = static_cast<double>(samples.position - backlog_.end()) / options_.bytes_per_s;
  if (samples.end() > first_ && !is_foreign(samples)) ++later_;
  if (samples.end() <= first_ && !signature_) {
    passed_ = samples.end();
    passing_ = passing_.value_or(samples.signature);
    passes_alone_ &= passing_ == samples.signature;
    if (passed_ > 0) note_repeat(samples), note_passed_stream(samples);
    tally_.leave_out(&Tally::before, fmt::format("it is {:.3f} s before round {}", -from_next_s, backlog_.ready()));
  } else if (is_foreign(samples)) {
    tally_.leave_out(&Tally::foreign, signature_ ? kOfAnotherStream : kNotTheFeeds);
  } else if (seconds_ahead(samples, arrival) > to_seconds(options_.hold) && has_jumped(samples, arrival)) {
    tally_.leave_out(&Tally::early, why_early(samples));
  } else if (static_cast<double>(backlog_.end() - samples.end()) > std::max(reach(samples), options_.bytes_per_s / 2)) {
    tally_.leave_out(&Tally::stale, fmt::format("it is {:.3f} s before round {}", -from_next_s, backlog_.ready()));
  } else if (samples.end() <= backlog_.end()) {
    ++tally_.stale;
  } else {
    newest_ = samples.position;
    if (!signature_ && !samples.values.empty()) note_candidate(anywhere(samples.signature), arrival);
    if (const auto twin = waiting_.find(samples.position); twin != waiting_.end()) {
      ++tally_.stale;
      Samples& first = twin->second.samples;
      const bool differ = !samples.values.empty() && !std::ranges::equal(first.values.view(), samples.values.view());
      const bool is_other_path = first.signature != samples.signature && are_kin(first.signature, samples.signature);
      if (!signature_ && is_other_path && !agree(first, samples)) note_candidate(samples.signature, arrival);
      const auto is_same = [&](const Samples& each) {
        return rivals_.has_agreed(rival_by_destination(each.signature));
      };
      const bool gives_way =
          is_redirected(first) && (samples.signature == *signature_ || (is_same(samples) && !is_same(first)));
      if (!first.values.empty() && !gives_way) {
        // One of the two has a wrong stamp.
        if (differ && first.signature == samples.signature) first.values = {};
        return;
      }
      waiting_bytes_ -= twin->second.samples.size();
      waiting_.erase(twin);
    }
    waiting_bytes_ += samples.size();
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

// One that comes in on streams that are under way first hears whether there are several, even if it has no gap to wait
// at.
bool Sequencer::awaits_other_streams(const Waiting& first, Time now) const {
  if (signature_ || first.samples.values.empty() || (first_ == 0 && tally_.before == 0)) return false;
  if (passes_alone_ && passing_ == first.samples.signature && tally_.before >= kWitnesses) return false;
  const Duration waited = now - first.arrival;
  return (waited < options_.patience || std::ssize(waiting_) < 2 * kWitnesses) &&
         waited < std::min(kCandidateLifetime, options_.hold / 2) && waiting_bytes_ < options_.hold_bytes() / 2;
}

// False if it has to go on waiting.
bool Sequencer::release_or_drop_first(Time now) {
  const auto& [samples, arrival] = waiting_.begin()->second;
  if (is_foreign(samples)) return drop(waiting_.begin(), &Tally::foreign, kOfAnotherStream), true;
  is_undecidable_ |= !is_live_ && (first_ > 0 || tally_.before > 0) && is_ambiguous();
  if (is_undecidable_ && !signature_) return drop(waiting_.begin(), &Tally::foreign, kAmbiguous), true;
  if (is_stray(samples))
    return drop(waiting_.begin(), &Tally::foreign, is_ambiguous() ? kAmbiguous : kOfAnotherStream), true;
  // The stream has come up to it only now, and nothing has followed on from it.
  if (latest_ - arrival > options_.patience && !waiting_.contains(samples.end()) && samples.position == backlog_.end())
    return drop(waiting_.begin()), true;
  // One that came too soon waits until the stream has passed it, since the true packet may be the very next.
  if (arrival < latest_ && newest_ <= samples.position && now - latest_ < options_.patience) return false;
  // What was sent elsewhere stands in only for what does not come, and only if it has been seen to be the same.
  if (is_redirected(samples)) {
    const bool is_full = samples.may_be_dealt && waiting_bytes_ > options_.hold_bytes() / 2;
    if (now - arrival < options_.patience && !is_full) return false;
    if (!samples.may_be_dealt && !rivals_.has_agreed(rival_by_destination(samples.signature)))
      return drop(waiting_.begin(), &Tally::foreign, "it is sent to another address than the stream so far"), true;
  }
  if (samples.position > backlog_.end()) {
    const bool overdue =
        now - std::max(latest_, arrival) >= options_.patience || waiting_bytes_ > options_.hold_bytes();
    if (!overdue) return false;
    if (has_jumped(samples, arrival)) return drop(waiting_.begin(), &Tally::early, why_early(samples)), true;
    if (!is_on_time(samples, arrival) && seconds_ahead(samples, now) > 0) return false;
    if (is_far(samples) && !is_witnessed()) {
      if (std::ssize(waiting_) < kWitnesses) return false;
      return drop(waiting_.begin()), true;  // It stands in the way of those that may agree.
    }
  }
  if (samples.position <= backlog_.end() && awaits_other_streams(waiting_.begin()->second, now)) return false;
  // Another stream came before it, among the rounds that are logged, and so may be the feed's.
  const auto was_another = [own = anywhere(samples.signature)](const auto& passed) {
    return passed.second > kMostInABurst && passed.first != own;
  };
  if (!signature_ && std::ranges::any_of(passed_streams_, was_another)) {
    is_undecidable_ = true;
    return drop(waiting_.begin(), &Tally::foreign, kAmbiguous), true;
  }
  release_first();
  return true;
}

void Sequencer::release_first() {
  const auto [samples, arrival] = std::move(waiting_.extract(waiting_.begin()).mapped());
  waiting_bytes_ -= samples.size();
  if (!doubted_.empty()) settle_doubts(samples, arrival);
  release(samples, arrival);
}

// A jump that UTC allows is believed if it lasts, and these are then the first samples after it.
void Sequencer::doubt(const Samples& samples, Time arrival) {
  if (!utc_ || !has_flowed_ || lead(samples, arrival, *utc_) >= kJitterSeconds ||
      -lead(samples, arrival, *utc_) >= to_seconds(options_.max_gap))
    return;
  const auto [entry, is_new] = doubted_.emplace(samples.position, samples);
  if (is_new) doubted_bytes_ += samples.size();
  if (!is_new && !std::ranges::equal(entry->second.values.view(), samples.values.view())) entry->second.values = {};
  for (; doubted_bytes_ > options_.hold_bytes() + options_.hold_bytes() / 8; doubted_.erase(doubted_.begin()))
    doubted_bytes_ -= doubted_.begin()->second.size();
}

void Sequencer::settle_doubts(const Samples& believed, Time arrival) {
  const std::map<Position, Samples> doubted = std::exchange(doubted_, {});
  const std::size_t bytes = std::exchange(doubted_bytes_, 0);
  if (!is_on_time(believed, arrival) || std::abs(lead(believed, arrival, *refused_)) >= kJitterSeconds / 2) return;
  backlog_.make_room(bytes);
  const std::optional<Fix> fix = fix_;
  for (const auto& [position, samples] : doubted) {
    if (samples.end() > believed.position || done()) break;
    --tally_.early;
    release(samples, arrival);
  }
  fix_ = fix;
}

void Sequencer::release(const Samples& samples, Time arrival) {
  const Position gap = std::min(samples.position, options_.end) - backlog_.end();
  if (samples.end() <= backlog_.end()) return void(++tally_.stale);
  if (gap > 0) tally_.missing += divide_up(gap, samples.size());
  if (gap <= 0) note_fix(samples, arrival);  // A lone packet after a gap may be an old one, sent again.
  latest_ = std::max(latest_, arrival);
  take_rate(samples.signature);
  if (!samples.values.empty()) signature_ = signature_.value_or(samples.signature), ++taken_;
  has_had_company_ |= std::exchange(others_, 0) > 0 && taken_ > 1;
  if (taken_ == 1 && samples.signature == signature_) rivals_.note_own(samples);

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

Sequencer::Queue::iterator Sequencer::drop(Queue::iterator stray, std::uint64_t Tally::*kind, std::string why) {
  tally_.leave_out(kind, std::move(why));
  waiting_bytes_ -= stray->second.samples.size();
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
