#include "radio/packets/forwarder.hpp"

#include "log/frame_joiner.hpp"

namespace tidelock::radio {
namespace {

constexpr Duration kSendPeriod = 4ms;
constexpr int kMostBatches = 4;  // At a time, since packets wait in the kernel meanwhile.
constexpr Duration kRetry = 20ms;
constexpr Duration kCatchUpPeriod = 250ms;
constexpr Duration kHandOverTime = 1500ms;  // For another receiver to go on where this one cannot.
constexpr Duration kLeastSilence = 400ms;
constexpr Duration kMostSilence = 2s;
constexpr Duration kFlagsLookedAt = 2s;
constexpr int kLooksAtFlags = 8;  // In a row, since a digitiser sends flags too.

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
  if (std::exchange(heard_end_, backlog_.end()) != backlog_.end() || quarantine_.awaits_judgement())
    heard_at_ = view_.loop().now();
  on_scanned();
  const Round seasoned = std::exchange(seasoned_, backlog_.ready());
  if (lacks_end_) return catch_up();
  client_->claim(round_to_claim());
  const Round awaited = next_outage().value_or(Rounds{kForever}).first;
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
    if (on_found_) first_found_ = end, std::exchange(on_found_, {})(end);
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
  if (!reader_.busy() && quarantine_.awaits_judgement()) return claim_after_flags(log_end);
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
  const Duration patience = is_shared ? std::max(sequence_.hold / 2, kHandOverTime) : 0s;
  if (log_is_still && view_.loop().now() - grew_at_ >= patience) conceded_ = outage.end;
  if (!is_shared || reader_.busy() || !(is_attended_ || log_is_still)) return;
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
