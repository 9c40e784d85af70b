#include "radio/packets/forwarder.hpp"

#include "cluster/live_receiver.hpp"
#include "log/frame_joiner.hpp"

namespace tidelock::radio {
namespace {

constexpr Duration kSendPeriod = 4ms;
constexpr int kMostBatches = 4;  // At a time, since packets wait in the kernel meanwhile.
constexpr Duration kStandbyPeriod = 100ms;
constexpr Duration kRetry = 20ms;
constexpr Duration kCatchUpPeriod = 250ms;
constexpr Duration kHandOverTime = 1500ms;  // For the cluster to turn to a standby that has what this one lacks.
constexpr Duration kRestartTime = 10s;      // For an agent, and then its receiver.
constexpr Duration kStorePatience = 1s;
constexpr Duration kLeastSilence = 400ms;
constexpr Duration kMostSilence = 2s;
constexpr Duration kHoldingPeriod = 300ms;
constexpr Duration kFlagsLookedAt = 2s;
constexpr int kMostUnanswered = 3;  // Waits at old gaps, after which it waits at no more.
constexpr int kLooksAtFlags = 8;    // In a row, since a digitiser sends flags too.

}  // namespace

void EndFinder::find(std::function<void(Round)> done) {
  reader_.ask_end([this, done = std::move(done)](std::optional<LogReader::End> end) {
    if (end) return done(end->committed);
    view_.hurry();
    view_.loop().after(kRetry, life_.guard([this, done] { find(done); }));
  });
}

Forwarder::Forwarder(ClusterView& view, LogId log, Receiver& receiver, bool is_attended)
    : view_(view),
      log_(log),
      is_attended_(is_attended),
      sequence_(receiver.sequence()),
      sequencer_(receiver.sequencer()),
      quarantine_(receiver.quarantine()),
      backlog_(receiver.backlog()),
      acked_(backlog_.first_kept()),
      heard_end_(backlog_.end()),
      finder_(view, log),
      reader_(view.access(), log),
      mender_(view, log, backlog_),
      ticker_(view.loop(), kSendPeriod, [this] { send(); }) {
  open();
}

void Forwarder::open() {
  lacks_end_ = false;
  client_.emplace(view_, log_, acked_);
  client_->on_acked = [this](const Acked& acked) {
    notice_ = acked.notice;
    note_acked(acked.end);
  };
  client_->on_refused = [this](const Refused& refused) {
    if (refused.reason != Refusal::conflict && refused.reason != Refusal::trimmed) throw BadInput(explain(refused));
    ++conflicts_;
    lacks_end_ = true;
    catch_up();
  };
}

void Forwarder::note_acked(Round end) {
  acked_ = std::max(acked_, end);
  backlog_.forget_before(acked_);
}

Warmth Forwarder::warmth() const {
  if (view_.loop().now() - heard_at_ > std::clamp(2 * heard_after_, kLeastSilence, kMostSilence)) return Warmth::deaf;
  // Only the head tells it which rounds to forget, so its hold fills if it is cut off from that.
  const bool is_filling = backlog_.is_half_full() && view_.loop().now() - found_at_ > kMostSilence;
  if (client_->stands_by() && is_filling) return Warmth::cold;
  if ((client_->stands_by() || has_others()) && backlog_.lacks_dropped_samples()) return Warmth::cold;
  if (!backlog_.is_unbroken() || backlog_.is_very_lossy()) return Warmth::cold;
  return backlog_.is_lossy() ? Warmth::lossy : Warmth::warm;
}

// A standby tells of them late, so that it does not seem to be ahead of a head that has them too.
Rounds Forwarder::held() const {
  Round first = acked_;
  auto gap = gaps_.begin();
  for (; gap != gaps_.end() && gap->rounds.first <= first; ++gap) first = std::max(first, gap->rounds.end);
  return Rounds{first, gap != gaps_.end() ? gap->rounds.first : std::max(first, scanned_)}.within(
      {0, client_->stands_by() ? ready_earlier_ : kForever});
}

void Forwarder::watch_backlog() {
  const Time now = view_.loop().now();
  if (std::exchange(heard_end_, backlog_.end()) != backlog_.end())
    heard_after_ = std::min(now - std::exchange(heard_at_, now), kMostSilence);
  if (now - ready_at_ > kHoldingPeriod) ready_earlier_ = std::exchange(ready_, backlog_.ready()), ready_at_ = now;
  outages_seen_.erase(outages_seen_.begin(), outages_seen_.upper_bound(acked_));
  if (client_->stands_by() || is_closed()) outages_seen_.clear();  // No head can go to a standby meanwhile.
  const auto newest = [&] { return outages_seen_.empty() ? acked_ : outages_seen_.rbegin()->first; };
  while (const auto outage = backlog_.outage_after(newest())) outages_seen_[outage->end] = now;
  if (const auto outage = next_outage(); outage && outage->end > acked_) outages_seen_.try_emplace(outage->end, now);

  while (!gaps_.empty() && gaps_.front().rounds.end <= acked_) gaps_.pop_front();
  const Rounds fresh{std::max(acked_, scanned_), backlog_.ready()};
  if (fresh.empty()) return;
  const RoundSet flagged = backlog_.flagged(fresh);
  for (const Rounds gap : flagged.runs()) {
    const bool is_short = backlog_.outage_after(gap.first).value_or(Rounds{kForever}).first >= gap.end;
    gaps_.push_back({gap, now, is_short});
    if (is_short) mender_.ask(gap);
  }
  scanned_ = fresh.end;
}

// No head moves without etcd, so the wait for a standby goes on until that is back, or half the hold is used.
void Forwarder::watch_cluster() {
  const bool waits = !outages_seen_.empty() || (backlog_.is_lossy() && !gaps_.empty());
  if (!waits || client_->stands_by() || !has_others()) return void(waiting_since_ = kNever);
  const Time now = view_.loop().now();
  waiting_since_ = std::min(waiting_since_, now);
  const bool is_fresh = view_.read_since(now - kStorePatience / 2) || view_.read_since(now - kStorePatience);
  if (!is_fresh && now - waiting_since_ > kStorePatience) store_was_silent_at_ = now;
  for (const MachineId id : std::vector<MachineId>{}) {
    if (!view_.plan().machines[id].up) other_was_down_at_ = now;
  }
}

void Forwarder::watch_old_gaps() {
  const Time now = view_.loop().now();
  const bool cannot_send = is_closed() || lacks_end_;
  if (!is_closed()) was_open_at_ = now;
  if (is_closed() && (backlog_.is_half_full() || was_open_at_ <= now - kUsualClosure))
    waited_end_ = backlog_.ready() + 1, unanswered_ = 0;  // If it is deaf now, an outage begins with its next round.
  const bool is_held_up = !cannot_send && client_->acked() < waited_end_ && first_awaited_gap() == client_->acked();
  held_up_since_ = is_held_up && std::exchange(held_up_at_, acked_) == acked_ ? std::min(held_up_since_, now) : kNever;
  if (held_up_since_ < now - kHandOverTime) ++unanswered_, held_up_since_ = now;
}

bool Forwarder::awaits_store() const {
  return view_.loop().now() - store_was_silent_at_ < 2 * kHandOverTime && !backlog_.is_half_full();
}

// Each is waited for from when it was seen, so the waits do not add up. A receiver that is losing packets waits even
// at one that the standby has filled, so that the head goes there, but not until the standby runs out of room.
Round Forwarder::first_awaited_gap() const {
  if (!has_others()) return kForever;
  const Time since = view_.loop().now() - kHandOverTime;
  const Round in_memory = backlog_.first_away(client_->end());
  const auto gap = std::ranges::find_if(gaps_, [&](const Gap& each) {
    if (each.rounds.first < client_->end()) return false;
    if (each.rounds.first >= in_memory) return true;
    if (each.is_asked_for && each.rounds.first < waited_end_ && unanswered_ < kMostUnanswered &&
        !mender_.is_settled(each.rounds))
      return true;
    const bool is_recent = each.seen_at >= since || awaits_store();
    if (!mender_.is_settled(each.rounds))
      return each.is_asked_for ? is_recent || stood_by_at_ >= since : is_recent && backlog_.is_lossy();
    return is_recent && backlog_.is_lossy() && !backlog_.is_half_full() && backlog_.flagged(each.rounds).empty();
  });
  return gap != gaps_.end() ? gap->rounds.first : kForever;
}

bool Forwarder::awaits_standby(Rounds outage) const {
  const auto seen = outages_seen_.find(outage.end);
  if (!has_others()) return false;
  if (seen == outages_seen_.end() || awaits_store()) return true;
  const Time now = view_.loop().now();
  const bool is_one_down = now - other_was_down_at_ < 2 * kHandOverTime;
  const Round held = rounds_in(sequence_.hold + kHandOverTime);
  const bool may_be_spooled = outage.count() >= rounds_in(std::max(sequence_.hold / 2, 2 * kHandOverTime));
  if (is_one_down && may_be_spooled && now - seen->second < kRestartTime) return true;
  const bool may_wake = is_one_down && backlog_.ready() - outage.first < held;
  return now - seen->second < kHandOverTime + (may_wake ? sequence_.hold : 0s);
}

std::optional<Round> Forwarder::first_held_back() const {
  if (const auto outage = backlog_.outage_after(acked_)) return backlog_.first_with_samples(outage->end - 1);
  const std::optional<Position> resumed_at = sequencer_.resumed_at();
  return resumed_at ? std::optional<Round>(*resumed_at / backlog_.round_bytes()) : std::nullopt;
}

// The antenna may have fallen silent again within that round, which then never becomes whole.
std::optional<Round> Forwarder::round_to_claim() {
  const std::optional<Round> round = first_held_back();
  const Time now = view_.loop().now();
  if (std::exchange(held_back_, round) != round || round < backlog_.ready()) unfinished_since_ = now;
  if (awaited_round_ >= acked_ && now - heard_at_ < kMostSilence) return awaited_round_;
  return round && now - unfinished_since_ < sequence_.patience + kHandOverTime ? round : quarantine_.first_round();
}

void Forwarder::send() {
  mender_.tick();
  watch_backlog();
  on_scanned();
  watch_cluster();
  watch_old_gaps();
  const Round seasoned = std::exchange(seasoned_, backlog_.ready());
  if (client_->stands_by()) return stand_by();
  if (lacks_end_) return catch_up();
  client_->claim(round_to_claim());
  const Round awaited = std::min(next_outage().value_or(Rounds{kForever}).first, first_awaited_gap());
  if (awaited <= client_->end() && client_->acked() == client_->end())
    backlog_.make_room(rounds_in(sequence_.hold + 2 * kHandOverTime) * backlog_.round_bytes());
  const Round end = std::min({seasoned, awaited, backlog_.first_away(client_->end())});
  for (int batch = 0; batch < kMostBatches && client_->end() < end && client_->room() > 0; ++batch) {
    const Round count = std::min(client_->room(), end - client_->end());
    client_->flag(backlog_.flagged({client_->end(), client_->end() + count}));
    client_->push_parts(backlog_.parts(client_->end(), count));
  }
  if ((client_->end() < seasoned || is_behind_log()) && view_.loop().now() - found_at_ > kCatchUpPeriod) catch_up();
}

// A log that stands still while packets come may be about to move here.
void Forwarder::stand_by() {
  lacks_end_ = true;
  const Time now = stood_by_at_ = view_.loop().now();
  if (now - found_at_ > kStandbyPeriod) catch_up();
  if (backlog_.ready() > acked_ && now - grew_at_ > kCatchUpPeriod) view_.hurry();
}

// Skips what others have logged. Sending it too would be harmless, but a receiver that is behind would stay behind.
void Forwarder::catch_up() {
  if (std::exchange(finding_, true)) return;
  finder_.find([this, asked_at = view_.loop().now()](Round end) {
    finding_ = false;
    // A slow answer means that the log had no head, and the others may not have found the new one yet. Two in a row
    // mean only that it is far away.
    const Time now = view_.loop().now();
    const Duration round_trip = std::min(std::exchange(answered_after_, now - asked_at), now - asked_at);
    const bool prompt = now - std::exchange(found_at_, now) < 2 * (kCatchUpPeriod + round_trip);
    if (end > found_) grew_at_ = found_at_;
    const bool still = std::exchange(found_, end) == end && prompt;
    if (on_found_) first_found_ = end, outages_seen_.clear(), std::exchange(on_found_, {})(end);
    if (client_->stands_by()) return note_acked(end);
    if (lacks_end_ || end > client_->end()) {
      backlog_.pass_over(end);
      note_acked(end);
      open();
    }
    if (const auto outage = next_outage(); outage && outage->first <= end) consider_flagging(*outage, end, still);
    if (end <= backlog_.ready()) flags_seen_ = 0;
    if (is_behind_log()) show_life(end);
  });
}

bool Forwarder::is_behind_log() const {
  return is_attended_ && acked_ > backlog_.ready() && view_.loop().now() - heard_at_ < kLeastSilence;
}

// If its packets come later than the others', the attendant's flags would stay ahead of them for good. So this
// claims the log's next round, for as long as they keep coming. Flags that it has too, or would have,
// may be a faster receiver's. Those that stand where it has had samples are not.
void Forwarder::show_life(Round log_end) {
  const std::optional<Round> sound = backlog_.last_sound_round();
  if (reader_.busy() || !sound || *sound < showed_life_at_ || *sound >= log_end) return;
  showed_life_at_ = std::max(backlog_.ready(), *sound + 1);
  reader_.note_committed(log_end);
  reader_.read({*sound, *sound + 1}, [this, sound = *sound, log_end](const Frames& frames) {
    const bool is_kept = frames.end() == sound + 1;
    if (is_kept && !is_flagged(frames.at(sound))) return void(flags_seen_ = 0);
    claim_after_flags(log_end);
  });
}

void Forwarder::claim_after_flags(Round log_end) {
  reader_.read({log_end - 1, log_end}, [this, log_end](const Frames& last) {
    if (last.end() != log_end) return;
    flags_seen_ = is_flagged(last.at(log_end - 1)) ? flags_seen_ + 1 : 0;
    if (flags_seen_ >= kLooksAtFlags) awaited_round_ = log_end;
  });
}

// Whoever has logged a part of the outage may have the rest, and be only held up. But the attendant is not waited for,
// or it would run on past the outage and flag true samples.
void Forwarder::consider_flagging(Rounds outage, Round log_end, bool log_is_still) {
  if (is_closed()) return;
  outage.first = std::max(outage.first, first_found_);
  const bool is_shared = log_end > outage.first;
  // The cluster looks for another who has an outage from a wait only when the log has got there.
  const Duration hand_over = has_others() && outage.first < waited_end_ ? kHandOverTime : 0s;
  const Duration patience = is_shared ? std::max(sequence_.hold / 2, kHandOverTime) : hand_over;
  if (log_is_still && view_.loop().now() - grew_at_ >= patience && !awaits_standby(outage)) conceded_ = outage.end;
  if (!is_shared || reader_.busy() || !(is_attended_ || (log_is_still && !awaits_standby(outage)))) return;
  const Round count = std::min(log_end - outage.first, rounds_in(kFlagsLookedAt));
  reader_.note_committed(log_end);
  concede_if_only_flags(outage, {log_end - count, log_end}, divide_up(count, kLooksAtFlags));
}

// One look would not do, since a receiver logs flags too.
void Forwarder::concede_if_only_flags(Rounds outage, Rounds logged, Round step) {
  if (logged.empty()) return void(conceded_ = std::max(conceded_, outage.end));
  reader_.read({logged.end - 1, logged.end}, [this, outage, logged, step](const Frames& last) {
    if (last.end() != logged.end || is_flagged(last.at(logged.end - 1)))
      concede_if_only_flags(outage, {logged.first, logged.end - std::min(step, logged.count())}, step);
  });
}

Round Forwarder::rounds_in(Duration time) const {
  return static_cast<Round>(sequence_.bytes_per_s * to_seconds(time) / static_cast<double>(backlog_.round_bytes())) + 1;
}

}  // namespace tidelock::radio
