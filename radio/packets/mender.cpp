#include "radio/packets/mender.hpp"

#include <fmt/format.h>

#include <sstream>

#include "core/checksum.hpp"
#include "core/wire.hpp"

namespace tidelock::radio {
namespace {

constexpr Duration kRedial = 100ms;
constexpr Duration kRepeat = 250ms;  // Also with nothing to say, so that a silent connection is noticed.
constexpr Duration kPatience = 5s;   // Before it is made again.
constexpr int kMostAnswers = 64;     // At a time, since packets wait in the kernel meanwhile.
constexpr Duration kIntroduction = 1500ms;
constexpr Duration kLongAgo = 24h * 365;

struct Stream {
  std::string command;
  std::uint64_t station = 0;
  std::uint32_t age_s = 0;
  std::vector<Rival> rivals;
  TL_FIELDS(command, station, age_s, rivals)
};

}  // namespace

Mender::Mender(ClusterView& view, LogId log, Receiver& receiver)
    : view_(view),
      log_(log),
      sequencer_(receiver.sequencer()),
      backlog_(receiver.backlog()),
      began_at_(view.loop().now()),
      unvouched_bytes_(receiver.bytes_per_s() * to_seconds(kOutage)) {
  if (const SourcesByFeed& sources = view.plan().options.sources; sources.contains(log))
    command_ = sources.at(log).command;
  if (view.sender_of(log).token == 0) return;  // It was started by hand.
  mark_ = sha256(std::as_bytes(std::span(command_))).substr(0, 16);
  if (const auto& notes = view.plan().source_notes; notes.contains(log)) take_note(notes.at(log));
}

// The command's mark, the station, and its rivals.
std::string Mender::note() const {
  if (!logged_ || is_astray_ || mark_.empty()) return {};
  std::string note = fmt::format("{} {}", mark_, logged_->station);
  for (const Rival rival : rivals()) note += fmt::format(" {:x}", rival);
  return note;
}

void Mender::take_note(const std::string& note) {
  std::istringstream words(note);
  std::string mark;
  std::uint64_t station = 0;
  if (!(words >> mark >> station) || mark != mark_) return;
  logged_ = {station, began_at_ - kLongAgo};
  sequencer_.keep_to(station);
  for (Rival rival = 0; words >> std::hex >> rival;) sequencer_.bar(rival);
}

std::vector<Rival> Mender::rivals() const {
  std::set<Rival> rivals = sequencer_.barred();
  for (const Rival rival : sequencer_.rivals()) {
    if (is_vouched_for() && rivals.size() < Rivals::kMost && !sequencer_.follows(rival)) rivals.insert(rival);
  }
  return {rivals.begin(), rivals.end()};
}

bool Mender::has_compared_streams() const {
  return !is_astray_ && (has_heard_ || view_.loop().now() - began_at_ > kIntroduction);
}

void Mender::compare_streams(const Buffer& stream) {
  has_heard_ = true;
  if (stream.empty()) return;
  const auto other = decode<Stream>(stream);
  if (other.command != command_) return;
  const Time since = view_.loop().now() - other.age_s * 1s;
  if (!logged_ || (logged_->station != other.station && logged_->since > since)) {
    logged_ = {other.station, since};
    sequencer_.keep_to(other.station);
    is_astray_ |= sequencer_.station().value_or(other.station) != other.station;
  }
  if (logged_->station == other.station) bar(other.rivals);
}

// If two have each logged the other's rival, neither is believed, or both senders would be barred.
void Mender::bar(const std::vector<Rival>& rivals) {
  const bool follows_one = std::ranges::any_of(rivals, [&](Rival rival) { return sequencer_.follows(rival); });
  if (follows_one && is_vouched_for()) return;
  is_astray_ |= follows_one;
  for (const Rival rival : rivals) sequencer_.bar(rival);
}

void Mender::note_logged(Round count) {
  unvouched_bytes_ -= static_cast<double>(count * backlog_.round_bytes());
  if (!is_vouched_for()) return;
  if (const auto station = sequencer_.station(); station && !logged_) logged_ = {*station, view_.loop().now()};
}

Mend Mender::message_of(RoundSet rounds) const {
  Mend mend{.run = view_.plan().run, .log = log_, .standby = standby_, .rounds = std::move(rounds), .to = dialled_};
  if (logged_) {
    const auto age_s = static_cast<std::uint32_t>((view_.loop().now() - logged_->since) / 1s);
    mend.stream = encode(Stream{command_, logged_->station, age_s, rivals()});
  }
  return mend;
}

void Mender::keep_connected() {
  const Plan& plan = view_.plan();
  const Tail& tail = plan.logs[log_].tail;
  const MachineId self = plan.find_machine(view_.sender_of(log_).machine);
  const bool has_standby = plan.standbys.contains(log_) || plan.reserves.contains(log_);
  if (!has_standby || self == kNoMachine || tail.state == TailState::idle) return connection_.reset();
  const Machine& head = plan.machines[tail.head()];
  const MachineId standby = tail.head() == self ? kNoMachine : self;
  if (std::exchange(standby_, standby) != standby) connection_.reset(), asked_ = {}, answered_.clear();
  const Time now = view_.loop().now();
  if (head.incarnation != dialled_ || now - heard_at_ > kPatience) connection_.reset();
  if (connection_ || !head.up || now - dialled_at_ < kRedial) return;
  dialled_ = head.incarnation;
  dialled_at_ = heard_at_ = now;
  repeated_at_ = -kNever;
  connection_ = view_.network().dial(head.address, Lane::log);
  connection_->on_message = [this](const Message& message) { receive(message); };
  connection_->on_close = [this](const std::string&) { connection_.reset(); };
  send(*connection_, message_of({}));
}

void Mender::tick() {
  if (is_astray_) throw Failure("it has taken another station or sender than the one that the feed has");
  keep_connected();
  const Rounds logged{0, backlog_.first_kept()};
  for (RoundSet* rounds : {&gaps_, &fresh_, &asked_}) rounds->remove(logged);
  for (auto& [machine, rounds] : answered_) rounds.remove(logged);
  if (!connection_) return;
  const bool repeats = view_.loop().now() - repeated_at_ > kRepeat;
  if (repeats) repeated_at_ = view_.loop().now();
  if (standby_ != kNoMachine) return repeats ? send(*connection_, message_of({})) : answer();
  for (const Rounds gap : gaps_.runs()) {
    if (repeats && !is_settled(gap)) fresh_.add(gap);
  }
  if (repeats || !fresh_.empty()) send(*connection_, message_of(std::exchange(fresh_, {})));
}

// With the round after it, by which a standby that hears another stream is told.
void Mender::ask(Rounds gap) {
  gap.end = std::min(gap.end + 1, backlog_.ready());
  gaps_.add(gap);
  fresh_.add(gap);
}

bool Mender::is_settled(Rounds gap) const {
  const auto has_answered = [&](MachineId id) {
    return id == kNoMachine || (answered_.contains(id) && answered_.at(id).covers(gap));
  };
  return (has_answered(view_.plan().standby_of(log_)) && has_answered(view_.plan().reserve_of(log_))) ||
         backlog_.flagged(gap).empty();
}

void Mender::answer() {
  const Round batch = std::max<Round>(1, kLogBatchBytes / backlog_.round_bytes());
  for (int sent = 0; sent < kMostAnswers && !asked_.empty() && connection_->queued_bytes() < kLogBatchBytes; ++sent) {
    const Rounds gap = asked_.runs().front();
    const Rounds rounds = gap.within({0, gap.first + batch});
    if (rounds.end > backlog_.ready()) return;
    asked_.remove(rounds);
    Mend mend = message_of({});
    mend.rounds.add(rounds);
    mend.lacking = backlog_.lacking(rounds);
    send(*connection_, mend, {backlog_.frames(rounds.first, rounds.count())});
  }
}

void Mender::receive(const Message& message) {
  heard_at_ = view_.loop().now();
  const auto mend = expect<Mend>(message);
  compare_streams(mend.stream);
  if (standby_ != kNoMachine) return asked_.add(mend.rounds);
  if (mend.rounds.empty()) return;
  const Rounds rounds = mend.rounds.runs().front();
  well_formed(rounds.count() == message.body.size() / backlog_.round_bytes(), "frames for other rounds");
  backlog_.mend(rounds.first, message.body, mend.lacking);
  answered_[mend.standby].add(rounds);
}

}  // namespace tidelock::radio
