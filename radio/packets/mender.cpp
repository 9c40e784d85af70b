#include "radio/packets/mender.hpp"

#include "core/wire.hpp"
#include "log/messages.hpp"

namespace tidelock::radio {
namespace {

constexpr Duration kRedial = 100ms;
constexpr Duration kRepeat = 250ms;  // Also with nothing to say, so that a silent connection is noticed.
constexpr Duration kPatience = 5s;   // Before it is made again.
constexpr int kMostAnswers = 64;     // At a time, since packets wait in the kernel meanwhile.

}  // namespace

Mend Mender::message_of(RoundSet rounds) const {
  return {.run = view_.plan().run, .log = log_, .standby = standby_, .rounds = std::move(rounds), .to = dialled_};
}

void Mender::keep_connected() {
  const Plan& plan = view_.plan();
  const Tail& tail = plan.logs[log_].tail;
  const MachineId self = plan.find_machine(view_.sender_of(log_).machine);
  if (!plan.listed.contains(log_) || self == kNoMachine || tail.state == TailState::idle) return connection_.reset();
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
  keep_connected();
  const Rounds logged{0, backlog_.first_kept()};
  for (RoundSet* rounds : {&gaps_, &fresh_, &asked_}) rounds->remove(logged);
  for (auto& [machine, rounds] : answered_) rounds.remove(logged);
  if (!connection_) return;
  const bool repeats = view_.loop().now() - repeated_at_ > kRepeat;
  if (repeats) repeated_at_ = view_.loop().now();
  if (standby_ != kNoMachine) return repeats ? send(*connection_, message_of({})) : answer();
  const Round in_memory = backlog_.first_away(logged.end);
  for (const Rounds gap : gaps_.runs()) {
    if (!repeats || gap.first >= in_memory) break;
    if (!is_settled(gap)) fresh_.add(gap);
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
  const auto has_answered = [&](MachineId id) { return answered_.contains(id) && answered_.at(id).covers(gap); };
  return std::ranges::all_of(std::vector<MachineId>{}, has_answered) || backlog_.flagged(gap).empty();
}

void Mender::answer() {
  const Round batch = std::max<Round>(1, kLogBatchBytes / backlog_.round_bytes());
  for (int sent = 0; sent < kMostAnswers && !asked_.empty() && connection_->queued_bytes() < kLogBatchBytes; ++sent) {
    const Rounds gap = asked_.runs().front();
    const Rounds rounds = gap.within({0, gap.first + batch});
    if (rounds.end > backlog_.ready()) return;
    asked_.remove(rounds);
    if (backlog_.first_away(rounds.first) < rounds.end) continue;  // It is asked again.
    Mend mend = message_of({});
    mend.rounds.add(rounds);
    mend.lacking = backlog_.lacking(rounds);
    send(*connection_, mend, {backlog_.frames(rounds.first, rounds.count())});
  }
}

void Mender::receive(const Message& message) {
  heard_at_ = view_.loop().now();
  const auto mend = expect<Mend>(message);
  if (standby_ != kNoMachine) return asked_.add(mend.rounds);
  if (mend.rounds.empty()) return;
  const Rounds rounds = mend.rounds.runs().front();
  well_formed(rounds.count() == message.body.size() / backlog_.round_bytes(), "frames for other rounds");
  if (backlog_.first_away(rounds.first) < rounds.end) return;
  backlog_.mend(rounds.first, message.body, mend.lacking);
  answered_[mend.standby].add(rounds);
}

}  // namespace tidelock::radio
