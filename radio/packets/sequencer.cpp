#include "radio/packets/sequencer.hpp"

#include <fmt/format.h>

#include <cmath>
#include <utility>

namespace tidelock::radio {
namespace {

constexpr std::size_t kWitnesses = 4;
constexpr double kDrift = 0.001;
constexpr double kJitterSeconds = 0.25;  // Of arrivals, beyond the least delay that has been seen lately.
constexpr double kLongPathSeconds = 1;
constexpr Duration kTrial = 5s;  // For which a jump must last.
// A capture loses nothing by waiting, so a slow stream's trial is made longer.
constexpr std::size_t kCaptureTrialPackets = 16384;
constexpr std::size_t kCaptureTrialBytes = 64 * kMiB;

}  // namespace

Sequencer::Sequencer(const SequencerOptions& options, bool is_live, Backlog& backlog, Tally& tally)
    : options_(options), is_live_(is_live), backlog_(backlog), tally_(tally), first_(backlog.end()) {
  if (!is_live) fix_ = {first_, heard_at_};
}

void Sequencer::Queue::put(Waiting packet) {
  bytes += packet.samples.size;
  const Position position = packet.samples.position;
  packets.emplace(position, std::move(packet));
}

Sequencer::Waiting Sequencer::Queue::take(Packets::iterator packet) {
  bytes -= packet->second.samples.size;
  return std::move(packets.extract(packet).mapped());
}

// How far a packet may be ahead merely by overtaking others.
double Sequencer::reach(const Samples& samples) const {
  return std::max(options_.bytes_per_s * to_seconds(options_.patience),
                  static_cast<double>(kReachPackets * samples.size));
}

bool Sequencer::is_far(const Samples& samples) const {
  return static_cast<double>(samples.position - backlog_.end()) > reach(samples);
}

// Its first packet is not a lone one.
bool Sequencer::is_witnessed(const Queue& queue) const {
  if (queue.packets.size() < kWitnesses) return false;
  const Samples& first = queue.packets.begin()->second.samples;
  return static_cast<double>(std::next(queue.packets.begin(), kWitnesses - 1)->first - first.position) <= reach(first);
}

// Of a stream that runs on time from that fix.
double Sequencer::lead(const Samples& samples, Time now, const Fix& fix) const {
  return seconds_of(samples.position - fix.position) - to_seconds(now - fix.time);
}

bool Sequencer::is_on_time(const Samples& samples, Time arrival) const {
  if (!utc_ || !has_flowed_) return false;  // Before that, the origin itself may be wrong.
  const double lead_s = lead(samples, arrival, *utc_);
  return lead_s < kJitterSeconds && -lead_s < kLongPathSeconds;
}

// Of where the digitiser can have got to. Only in a silence can its clock have drifted unseen.
double Sequencer::seconds_ahead(const Samples& samples, Time now) const {
  const auto vouches = [&](const Fix& fix) { return std::abs(lead(samples, now, fix)) < to_seconds(options_.max_gap); };
  if (!has_flowed_ && std::ranges::any_of(expected_, vouches)) return 0;
  if (is_on_time(samples, now)) return 0;
  return lead(samples, now, *fix_) - kDrift * to_seconds(silence_) - reach(samples) / options_.bytes_per_s;
}

// If a jump is only just too long, some of its packets seem not to be. Believed alone, they would flag the others.
bool Sequencer::has_jumped(const Samples& samples, Time arrival) const {
  const double ahead_s = seconds_ahead(samples, arrival);
  const bool follows_a_jump = !jumped_.packets.empty() && jumped_.packets.begin()->first < samples.position;
  return ahead_s > (follows_a_jump ? 0 : kJitterSeconds);
}

// A packet of a jump that is late enough seems to be on time, as if the stream had come back. But it finds its place
// empty, and that lies amid the others, or they go on after it.
bool Sequencer::is_late_for_the_jump(const Waiting& packet) const {
  const Position position = packet.samples.position;
  const auto next = jumped_.packets.lower_bound(position);
  if (next == jumped_.packets.begin() || jumped_.packets.contains(position)) return false;
  const Waiting& furthest = waiting_.packets.rbegin()->second;
  const bool lies_amid = next != jumped_.packets.end() && is_witnessed(jumped_) &&
                         static_cast<double>(position - std::prev(next)->first) <= reach(packet.samples);
  return lies_amid || (furthest.arrival > packet.arrival && has_jumped(furthest.samples, furthest.arrival));
}

// Whether a jump to there may be believed, if it lasts.
bool Sequencer::is_within_max_gap(const Waiting& packet) const {
  const double most_s = to_seconds(options_.max_gap);
  if (!is_live_) {
    const double silence_s = std::max(0.0, to_seconds(packet.captured - captured_.value_or(packet.captured)));
    return seconds_of(packet.samples.position - backlog_.end()) <= most_s + silence_s;
  }
  if (!has_flowed_) return false;  // The first fix has allowed for that much already.
  const double behind_utc_s = utc_ ? -lead(packet.samples, packet.arrival, *utc_) : HUGE_VAL;
  return behind_utc_s > -kJitterSeconds &&
         std::min(behind_utc_s, seconds_ahead(packet.samples, packet.arrival)) < most_s;
}

std::string Sequencer::why_early(const Samples& samples) const {
  return fmt::format(
      "it is {:.0f} s after round {}{}", seconds_of(samples.position - backlog_.end()), backlog_.ready(),
      is_live_ && has_flowed_ ? ", and ahead of this host's clock" : "; if that is right, raise --max-gap");
}

// A packet that was held up says too little, so the one that came soonest is kept, but for what clocks can drift.
void Sequencer::note_fix(const Samples& samples, Time arrival) {
  if (is_live_ && has_flowed_ && lead(samples, arrival, *fix_) < -kDrift * to_seconds(arrival - fix_->time)) return;
  has_flowed_ = true;
  fix_ = {samples.position, arrival};
  silence_ = {};
}

// A capture's exit code vouches for those samples too.
void Sequencer::note_settled_part(const Samples& samples) {
  if (samples.values.empty() || samples.end() <= 0 || samples.position >= std::min(backlog_.end(), options_.end))
    return;
  if (samples.position < first_)
    backlog_.on_passed_over(samples.position, samples.values.slice(0, first_ - samples.position));
  note_if_too_late(samples);
}

void Sequencer::note_if_too_late(const Samples& samples) {
  const Rounds bytes{static_cast<Round>(std::max<Position>(samples.position, 0)), static_cast<Round>(samples.end())};
  if (!samples.values.empty() && missing_.overlaps(bytes)) note_out_of_order(bytes);
}

void Sequencer::note_out_of_order(Rounds bytes) {
  out_of_order_.add({bytes.first / backlog_.round_bytes(), divide_up(bytes.end, backlog_.round_bytes())});
}

void Sequencer::take_rate(const Samples& samples) {
  if (samples.bytes_per_s != 0) options_.bytes_per_s = static_cast<double>(samples.bytes_per_s);
  if (!is_live_)
    options_.patience = std::max(options_.patience, from_seconds(seconds_of(kReachPackets * samples.size)));
}

void Sequencer::unwrap(Samples& samples, Time arrival) const {
  for (const Fix& fix : expected_) {
    const double wrap_s = seconds_of(samples.wrap);
    const double behind_s = -lead(samples, arrival, fix);
    const double wraps = std::round(behind_s / wrap_s);
    if (wraps > 0 && std::abs(behind_s - wraps * wrap_s) < to_seconds(options_.max_gap))
      samples.position += static_cast<Position>(wraps) * samples.wrap;
  }
}

void Sequencer::add(Samples samples, Time arrival) {
  if (is_live_) advance(arrival);
  if (!has_begun() && samples.end() > 0 && samples.end() <= std::min(first_, options_.end)) has_repeats_ = true;
  if (!is_live_) note_settled_part(samples);
  if (done()) return;
  if (!has_begun()) take_rate(samples);
  if (!has_flowed_ && samples.wrap > 0) unwrap(samples, arrival);
  if (samples.end() > first_) ++later_;
  const auto leave_out = [&](std::uint64_t Tally::*kind) {
    tally_.leave_out(kind, fmt::format("it is {:.3f} s before round {}", seconds_of(backlog_.end() - samples.position),
                                       backlog_.ready()));
  };
  if (samples.end() <= first_ && !has_begun()) return passed_ = samples.end(), leave_out(&Tally::before);
  if (static_cast<double>(backlog_.end() - samples.end()) > std::max(reach(samples), options_.bytes_per_s / 2))
    return leave_out(&Tally::stale);
  if (samples.end() <= backlog_.end()) return void(++tally_.stale);
  const Time now = is_live_ ? arrival : heard_at_ + from_seconds(seconds_of(samples.size));
  if (confirms_a_waiting_one(samples, now)) return newest_ = samples.position, void(++tally_.stale);

  Waiting packet{std::move(samples), now, arrival, now};
  if (is_live_ && seconds_ahead(packet.samples, now) > to_seconds(options_.hold) && !is_within_max_gap(packet))
    return void(tally_.leave_out(&Tally::early, why_early(packet.samples)));
  if (has_flowed_) silence_ = std::max(silence_, now - heard_at_);
  heard_at_ = now;
  admit(std::move(packet));
  if (has_jump_lasted(now)) believe_jump();
}

void Sequencer::advance(Time now) {
  now = std::min(now, awaited_since_.value_or(now));
  if (!fix_) fix_ = {first_, now - options_.max_gap};
  settle(now);
  if (has_jump_lasted(now)) believe_jump(), settle(now);
}

void Sequencer::finish(Round open_below) {
  open_below_ = open_below;
  const Time end = heard_at_ + options_.patience + from_seconds(2 * kJitterSeconds);
  for (settle(end); !jumped_.packets.empty() && !done(); settle(end)) believe_jump();
  if (!waiting_.packets.empty() && awaits_next_file(waiting_.packets.begin()->second)) {
    for (auto next = waiting_.packets.begin(); next != waiting_.packets.end();) {
      if (static_cast<double>(next->first - unfinished_end()) > reach(next->second.samples)) break;
      unfinished_end_ = waiting_.take(next++).samples.end();
    }
  }
  for (Queue* queue : {&waiting_, &spares_}) {
    while (!queue->packets.empty() && !done()) drop(*queue, queue->packets.begin());
  }
  RoundSet unfilled = missing_;
  unfilled.add({static_cast<Round>(backlog_.end()), static_cast<Round>(options_.end)});
  const RoundSet left_out = early_.within(unfilled);
  for (const Rounds bytes : left_out.runs()) {
    // Fewer are wrong stamps, unless they fit into the stream or onto its end.
    const Round few = kWitnesses * early_size_;
    if (bytes.count() >= few || bytes.first < static_cast<Round>(backlog_.end()) + few) note_out_of_order(bytes);
  }
}

bool Sequencer::holds_any_that_came_by(Time time) const {
  const auto came_by_then = [&](const auto& entry) { return entry.second.arrival <= time; };
  return std::ranges::any_of(waiting_.packets, came_by_then) || std::ranges::any_of(jumped_.packets, came_by_then);
}

void Sequencer::withdraw(Position position) {
  if (const auto first = waiting_.packets.find(position); first != waiting_.packets.end()) {
    first->second.is_disputed = true;
  } else if (backlog_.withdraw(position, kReachPackets)) {
    --tally_.taken, ++tally_.invalid;
  }
}

bool Sequencer::confirms_a_waiting_one(const Samples& samples, Time now) {
  for (Queue* queue : {&waiting_, &jumped_}) {
    const auto twin = queue->packets.find(samples.position);
    if (twin != queue->packets.end() && twin->second.samples.values == samples.values)
      return twin->second.last_arrival = now, true;
  }
  return false;
}

bool Sequencer::came_by_faster_path(const Waiting& packet) const {
  return faster_path_ && std::abs(lead(packet.samples, packet.arrival, *faster_path_)) < to_seconds(options_.patience);
}

bool Sequencer::is_stray(const Waiting& packet) const {
  return latest_ - packet.last_arrival > options_.patience && !came_by_faster_path(packet);
}

void Sequencer::admit(Waiting packet) {
  const Time arrival = packet.arrival;
  newest_ = packet.samples.position;
  if (const auto twin = waiting_.packets.find(newest_); twin != waiting_.packets.end()) {
    if (!jumped_.packets.empty() && has_jumped(packet.samples, arrival))  // They are judged when they come again.
      return jumped_.put(waiting_.take(twin)), jumped_.put(std::move(packet));
    ++tally_.stale;
    Buffer& first = twin->second.samples.values;
    if (packet.samples.values.empty() || first == packet.samples.values) return;
    if (!first.empty()) return void(first = {});  // One of the two has a wrong stamp.
    waiting_.take(twin);
  }
  waiting_.put(std::move(packet));
  settle(arrival);
}

void Sequencer::settle(Time now) {
  while (!waiting_.packets.empty() && !done() && settle_first(now)) {
  }
  if (latest_ - swept_at_ > options_.patience) set_strays_aside();
  while (is_live_ && waiting_.bytes > options_.hold_bytes() && waiting_.packets.size() > kWitnesses)
    drop(waiting_, std::prev(waiting_.packets.end()));
}

// That may have a packet that was overtaken, unless the user has said where the stream ends, or it is a source's. Even
// then, nothing bears out the stamp of a last packet that follows a gap, unless the user has named its very round.
bool Sequencer::awaits_next_file(const Waiting& first) const {
  const auto round_of = [&](Position end) { return divide_up(end, backlog_.round_bytes()); };
  if (!open_below_ || !(has_begun() || has_repeats_) || is_far(first.samples)) return false;
  const bool has_next_file = open_below_ > 0;
  if (has_next_file && round_of(newest_ + first.samples.size) >= open_below_) return false;
  if (has_next_file && options_.end == kFar) return heard_at_ - std::max(latest_, first.arrival) < options_.patience;
  return waiting_.packets.size() == 1 && first.arrival >= latest_ &&
         round_of(first.samples.end()) < round_of(options_.end);
}

// False if it has to go on waiting.
bool Sequencer::settle_first(Time now) {
  const auto first = waiting_.packets.begin();
  const Samples& samples = first->second.samples;
  const Time arrival = first->second.arrival;
  // The stream has come up to it only now, and nothing has followed on from it.
  if (is_stray(first->second) && !waiting_.packets.contains(samples.end()) && samples.position == backlog_.end())
    return set_aside(first), true;
  // One that came too soon waits until the stream has passed it, since the true packet may be the very next.
  if (arrival < latest_ && newest_ <= samples.position && now - latest_ < options_.patience) return false;
  if (samples.position > backlog_.end()) {
    const bool is_full = is_live_ && waiting_.bytes > options_.hold_bytes();
    if (now - std::max(latest_, arrival) < options_.patience && !is_full) return false;
    if (awaits_next_file(first->second)) return false;
    if (has_jumped(samples, arrival) || is_late_for_the_jump(first->second)) {
      if (is_live_ && !is_within_max_gap(first->second)) return drop(waiting_, first, why_early(samples)), true;
      if (jumped_.packets.empty()) gone_on_bytes_ = 0;
      return jumped_.put(waiting_.take(first)), true;
    }
    if (!is_on_time(samples, arrival) && seconds_ahead(samples, now) > 0) return false;
    if (is_far(samples) && !is_witnessed(waiting_)) {
      if (waiting_.packets.size() < kWitnesses) return false;
      return drop(waiting_, first), true;  // It stands in the way of those that may agree.
    }
  }
  use_spares_up_to(samples, arrival);
  release(waiting_.take(first));
  return true;
}

void Sequencer::use_spares_up_to(const Samples& next, Time arrival) {
  // Those that lead up to it, in their times as in their stamps, came by its path.
  Fix later{next.position, arrival};
  for (auto spare = std::reverse_iterator(spares_.packets.lower_bound(next.position)); spare != spares_.packets.rend();
       ++spare) {
    if (std::abs(lead(spare->second.samples, spare->second.arrival, later)) < to_seconds(options_.patience))
      faster_path_ = later = {spare->first, spare->second.arrival};
  }
  for (auto [twin, end] = spares_.packets.equal_range(next.position); twin != end; ++twin) {
    if (!next.values.empty() && twin->second.samples.values == next.values)
      faster_path_ = {next.position, twin->second.arrival};
  }
  while (!spares_.packets.empty() && spares_.packets.begin()->first <= next.position) {
    const auto spare = spares_.packets.begin();
    if (!came_by_faster_path(spare->second)) {
      drop(spares_, spare);
    } else if (spare->first == next.position) {
      spares_.take(spare), ++tally_.stale;
    } else {
      faster_path_ = {spare->first, spare->second.arrival};
      release(spares_.take(spare));
    }
  }
}

void Sequencer::release(const Waiting& packet) {
  const auto& [samples, arrival, captured, last_arrival, is_disputed] = packet;
  const Position gap = std::min(samples.position, options_.end) - backlog_.end();
  if (samples.end() <= backlog_.end()) return void(++tally_.stale);
  if (gap > 0) tally_.missing += divide_up(gap, samples.size);
  if (gap > 0 && !is_live_)
    missing_.add({static_cast<Round>(backlog_.end()), static_cast<Round>(backlog_.end() + gap)});
  if (gap <= 0 || !is_live_) note_fix(samples, arrival);  // A lone packet after a gap may be an old one, sent again.
  if (last_arrival > arrival) faster_path_ = {samples.position, arrival};
  latest_ = std::max(latest_, last_arrival);
  captured_ = captured;
  // A few may merely have been late. More show that the stream has not jumped after all.
  gone_on_bytes_ += samples.size;
  if (!jumped_.packets.empty() &&
      gone_on_bytes_ >= std::min<std::size_t>(kReachPackets * samples.size, trial_bytes() / 4)) {
    while (!jumped_.packets.empty()) drop(jumped_, jumped_.packets.begin());
  }

  backlog_.flag_up_to(backlog_.end() + gap);
  if (done()) return;
  const Position end = std::min(samples.end(), options_.end);
  if (samples.values.empty() || is_disputed) {
    ++tally_.invalid;
    return backlog_.flag_up_to(end);
  }
  const bool kept = backlog_.append(samples.values.slice(backlog_.end() - samples.position, end - backlog_.end()));
  ++(kept ? tally_.taken : tally_.overflowed);
}

// Live ones all go into the backlog at once, and must leave room there.
std::size_t Sequencer::trial_bytes() const {
  const std::size_t size = jumped_.packets.begin()->second.samples.size;
  const auto bytes = static_cast<std::size_t>(options_.bytes_per_s * to_seconds(std::min(kTrial, options_.hold / 2)));
  return std::max(bytes, is_live_ ? kWitnesses * size : std::min(kCaptureTrialPackets * size, kCaptureTrialBytes));
}

// If the stream has ended meanwhile, the clock has to get there, so that no true packet can still be on its way.
bool Sequencer::has_jump_lasted(Time now) const {
  if (jumped_.packets.empty() || done()) return false;
  return jumped_.bytes >= trial_bytes() ||
         (now - heard_at_ > kTrial && seconds_ahead(jumped_.packets.rbegin()->second.samples, now) <= 0);
}

// They come again as they came, but with the stream known to be there. So any further jump among them gets its trial.
void Sequencer::believe_jump() {
  while (!jumped_.packets.empty() && !is_witnessed(jumped_)) drop(jumped_, jumped_.packets.begin());
  if (jumped_.packets.empty()) return;
  const Waiting& first = jumped_.packets.begin()->second;
  if (is_live_ && !is_within_max_gap(first)) return drop(jumped_, jumped_.packets.begin(), why_early(first.samples));
  if (!is_within_max_gap(first))
    throw BadInput("the capture cannot be followed to its next packet: " + why_early(first.samples));
  fix_ = {first.samples.position, first.arrival};
  std::vector<Waiting> packets;
  for (Queue* queue : {&jumped_, &waiting_}) {
    while (!queue->packets.empty()) packets.push_back(queue->take(queue->packets.begin()));
  }
  std::ranges::stable_sort(packets, {}, &Waiting::arrival);
  for (Waiting& packet : packets) {
    note_if_too_late(packet.samples);
    admit(std::move(packet));
  }
}

void Sequencer::drop(Queue& queue, Queue::Packets::iterator stray, std::string why) {
  tally_.leave_out(&Tally::early, std::move(why));
  const Samples samples = queue.take(stray).samples;
  if (is_live_ || samples.values.empty() || samples.position < 0) return;
  early_.add({static_cast<Round>(samples.position), static_cast<Round>(samples.end())});
  early_size_ = samples.size;
}

void Sequencer::set_aside(Queue::Packets::iterator stray) {
  const Position ahead = stray->first - backlog_.end();
  if (seconds_of(std::max(ahead, static_cast<Position>(spares_.bytes))) > kLongPathSeconds)
    return drop(waiting_, stray);
  spares_.put(waiting_.take(stray));
}

// Left to wait until the stream came up to it, a stray would take a true packet's place.
void Sequencer::set_strays_aside() {
  swept_at_ = latest_;
  for (auto next = waiting_.packets.begin(); next != waiting_.packets.end();) {
    const auto entry = next++;
    if (is_stray(entry->second) && is_far(entry->second.samples)) set_aside(entry);
  }
}

}  // namespace tidelock::radio
