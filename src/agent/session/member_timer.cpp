#include "agent/session/member_timer.hpp"

#include "core/wire.hpp"

namespace tidelock {
namespace {

// Both are less than it takes for a head to be blamed; see slow_heads.hpp.
constexpr Duration kLongWait = 200ms;
constexpr Duration kLasting = 1s;
constexpr Duration kTrialTime = 100ms;
constexpr Duration kTrialPeriod = 4s;
constexpr std::uint64_t kMostTrialBytes = 16 * kMiB;

}  // namespace

void MemberTimer::note(const LogLayout& log, const Holding& holding, Duration wait) {
  if (wait < kLongWait || holding.synced_end <= holding.committed || log.tail.ensemble.members.size() < 3) return;
  const Time now = loop_.now();
  if (now > std::exchange(waited_at_, now) + kLasting) std::tie(waits_since_, trial_bytes_) = std::pair(now, 0);
  const std::uint64_t waiting_bytes =
      (holding.synced_end - holding.committed) * log.frame_bytes / log.tail.ensemble.code.k;
  const std::uint64_t bytes = waiting_bytes * (kTrialTime / 1ms) / (wait / 1ms);
  if (bytes <= trial_bytes_) return;
  trial_bytes_ = bytes;
  members_ = log.tail.ensemble.machines();
  std::erase(members_, log.tail.head());
}

void MemberTimer::tick() {
  const Time now = loop_.now();
  if (trial_bytes_ == 0 || now < ask_at_ || waited_at_ < waits_since_ + kLasting || now > waited_at_ + kLasting) return;
  ask_at_ = now + kTrialPeriod;
  questions_.clear();
  for (std::size_t at = 0; at < members_.size(); ++at) ask(members_[at], members_[(at + 1) % members_.size()]);
  trial_bytes_ = 0;
}

void MemberTimer::ask(MachineId sender, MachineId receiver) {
  if (sender >= map_.machines.size()) return;
  Connection& question = *questions_.emplace_back(network_.dial(map_.machines[sender].address, Lane::echo));
  question.on_close = [](const std::string&) {};
  question.on_message = [this, receiver](const Message& message) {
    slow_until_[receiver] = loop_.now() + (expect<TrialResult>(message).is_slow ? 2 * kTrialPeriod : 0s);
  };
  send(question, AskTrial{receiver, trial_bytes_});
}

std::vector<MachineId> MemberTimer::slow() const {
  std::vector<MachineId> slow;
  for (const auto& [id, until] : slow_until_) {
    if (loop_.now() < until) slow.push_back(id);
  }
  return slow;
}

std::unique_ptr<MemberTimer::Trial> MemberTimer::try_path(const AskTrial& asked, Connection& asker) {
  if (asked.peer >= map_.machines.size()) return nullptr;
  const Machine& peer = map_.machines[asked.peer];
  auto trial = std::make_unique<Trial>();
  const auto answer = [&asker, &life = trial->life](bool is_slow) {
    life.renew();  // Only the first counts.
    send(asker, TrialResult{is_slow});
  };
  trial->connection = network_.dial(peer.address, Lane::echo);
  trial->connection->on_close = [](const std::string&) {};
  trial->connection->on_message = trial->life.guard([answer](const Message&) { answer(false); });
  send(*trial->connection, Ping{peer.incarnation, std::string(std::min(asked.bytes, kMostTrialBytes), ' ')});
  loop_.after(kTrialTime * 3 / 4, trial->life.guard([answer] { answer(true); }));
  return trial;
}

}  // namespace tidelock
