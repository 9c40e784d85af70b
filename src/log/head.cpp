#include "log/head.hpp"

#include <fmt/format.h>

#include "core/wire.hpp"

namespace tidelock {
namespace {
constexpr Duration kRedialPeriod = 20ms;
constexpr Duration kQuietPeriod = 250ms;  // While the backup answers.
constexpr Duration kPatience = 5s;
}  // namespace

Head::Head(LogAccess access, LogId log, Replica& replica, Task on_change)
    : access_(access),
      log_(log),
      tail_(access.directory.logs[log].tail),
      replica_(replica),
      on_change_(std::move(on_change)),
      end_(tail_.first),
      backup_{tail_.first},
      ticker_(access.loop, kQuietPeriod, [this] { tick(); }) {
  // Only a forged plan can ask for this, and to obey would give one round two values.
  if (replica.synced_end() != 0) throw Failure("the plan opens an epoch of a log that this machine has written before");
}

bool Head::has_room() const { return (end_ - committed()) * replica_.format().frame_bytes() < kLogWindowBytes; }

void Head::append(ByteView frames) {
  const Frames batch{end_, replica_.format(), replica_.format().make(end_, frames, committed())};
  end_ = batch.end();
  uncommitted_.push_back({{batch.first, end_}, access_.loop.now()});
  replica_.store(batch.first, batch.records);
  recent_.add(batch);
  recent_.shed(committed(), access_.loop.now());
  unreplicated_.push_back(batch);
  if (unreplicated_.size() == 1) heard_at_ = access_.loop.now();
  if (connection_) {
    replicate(batch);
  } else if (unreplicated_.size() == 1) {
    connect();
  }
}

void Head::time_commits(LatencyHistogram& latency) {
  for (; !uncommitted_.empty() && uncommitted_.front().rounds.end <= committed(); uncommitted_.pop_front()) {
    const auto& [rounds, time] = uncommitted_.front();
    latency.add(access_.loop.now() - time, rounds.end - rounds.first);
  }
}

void Head::tick() {
  recent_.shed(committed(), access_.loop.now());
  if (!unreplicated_.empty() && (!connection_ || access_.loop.now() - heard_at_ > kPatience)) connect();
}

void Head::connect() {
  heard_at_ = access_.loop.now();
  connection_ = access_.network.dial(access_.directory.machines[tail_.pair[1].machine].address, Lane::log);
  connection_->on_message = [this](const Message& message) { receive(message); };
  connection_->on_close = [this](const std::string&) {
    ticker_.set_period(kRedialPeriod);
    connection_.reset();
  };
  for (const Frames& batch : unreplicated_) replicate(batch);
}

void Head::replicate(const Frames& batch) {
  send(*connection_, Replicate{access_.directory.run, log_, tail_.epoch, batch.first}, {batch.records});
}

void Head::receive(const Message& message) {
  const auto answer = expect<Replicated>(message);
  well_formed(answer.end >= backup_.end && answer.end <= end_, "a backup that lost count");
  backup_ = answer;
  ticker_.set_period(kQuietPeriod);
  heard_at_ = access_.loop.now();
  while (!unreplicated_.empty() && unreplicated_.front().end() <= backup_.end) unreplicated_.pop_front();
  on_change_();
}

std::string Head::notice() const {
  if (!replica_.disk_full() && !backup_.disk_full) return {};
  const Holder& full = tail_.pair[replica_.disk_full() ? 0 : 1];
  return fmt::format("the disk of machine {} is full; nothing more is acknowledged until there is room",
                     access_.directory.machines[full.machine].name);
}

}  // namespace tidelock
