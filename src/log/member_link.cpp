#include "log/member_link.hpp"

#include "core/wire.hpp"

namespace tidelock {
namespace {
constexpr Duration kRedialPeriod = 20ms;
constexpr Duration kQuietPeriod = 1s;  // While the member answers.
constexpr Duration kPatience = 5s;
}  // namespace

MemberLink::MemberLink(LogAccess access, MachineId machine, const Replicate& opening, Task on_answer)
    : access_(access),
      machine_(machine),
      opening_(opening),
      on_answer_(std::move(on_answer)),
      answer_{opening.first},
      sent_end_(opening.first),
      ticker_(access.loop, kQuietPeriod, [this] { tick(); }) {}

void MemberLink::send_records(const Frames& batch) {
  TL_ASSERT(batch.first == sent_end_);
  sent_end_ = unsynced_.emplace_back(batch).end();
  if (unsynced_.size() == 1) heard_at_ = access_.loop.now();
  if (connection_) {
    replicate(batch.first, {batch.records}, static_cast<Slot>(batch.format.frame_bytes()));
  } else if (unsynced_.size() == 1) {
    connect();
  }
}

void MemberLink::send_probe(std::uint64_t probe) {
  if (!awaits_answer()) heard_at_ = access_.loop.now();
  opening_.probe = probe;
  connection_ ? replicate(sent_end_, {}) : connect();
}

void MemberLink::ask_to_witness(Round end) {
  if (!awaits_answer()) heard_at_ = access_.loop.now();
  opening_.witness = end;
  if (connection_) {
    replicate(sent_end_, {});
  } else if (unsynced_.empty()) {
    connect();
  }
}

void MemberLink::cut_off() {
  opening_.witness = 0;
  opening_.probe = answer_.probe;
  connection_.reset();
  unsynced_.clear();
}

void MemberLink::tick() {
  if (awaits_answer() && (!connection_ || access_.loop.now() - heard_at_ > kPatience)) connect();
}

void MemberLink::connect() {
  heard_at_ = access_.loop.now();
  connection_ = access_.network.dial(access_.directory.machines[machine_].address, Lane::log);
  connection_->on_message = [this](const Message& message) { receive(message); };
  connection_->on_progress = [this] { heard_at_ = access_.loop.now(); };
  connection_->on_close = [this](const std::string&) {
    ticker_.set_period(kRedialPeriod);
    connection_.reset();
  };
  for (const Frames& batch : unsynced_)
    replicate(batch.first, {batch.records}, static_cast<Slot>(batch.format.frame_bytes()));
  if (unsynced_.empty()) replicate(sent_end_, {});
}

void MemberLink::replicate(Round first, Buffers records, Slot slot) {
  Replicate message = opening_;
  message.first = first;
  message.slot = slot;
  send(*connection_, message, std::move(records));
}

void MemberLink::receive(const Message& message) {
  const auto answer = expect<Replicated>(message);
  well_formed(answer.end >= answer_.end && answer.end <= sent_end_, "a member that lost count");
  answer_ = answer;
  ticker_.set_period(kQuietPeriod);
  heard_at_ = access_.loop.now();
  // While it still has to say that it has the plan, one batch stays, so that a broken connection is made again.
  const std::size_t kept = answer_.has_plan ? 0 : 1;
  while (unsynced_.size() > kept && unsynced_.front().end() <= answer_.end) unsynced_.pop_front();
  on_answer_();
}

}  // namespace tidelock
