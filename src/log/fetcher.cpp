#include "log/fetcher.hpp"

#include "core/wire.hpp"

namespace tidelock {
namespace {
constexpr Duration kWatchPeriod = 25ms;
constexpr Duration kPatience = 4s;  // Longer than a head makes a follower wait.
}  // namespace

Fetcher::Fetcher(LogAccess access) : access_(access) {}

void Fetcher::fetch(const Fetch& request, std::vector<MachineId> sources, Done done, Code code) {
  TL_ASSERT(!busy());
  request_ = request;
  request_.urgent = access_.urgent;
  code_ = code;
  done_ = std::move(done);
  next_held_ = kForever;
  std::erase_if(sources, [&](MachineId id) { return !access_.directory.machines[id].up; });
  // The first is the head, or was, and is spared.
  if (access_.prefers_another_holder && sources.size() > 2) std::swap(sources.back(), sources[sources.size() - 2]);
  // Asked from the back: this machine, then the one that answered last.
  for (const MachineId preferred : {source_.machine, access_.self}) {
    std::stable_partition(sources.begin(), sources.end(), [&](MachineId id) { return id != preferred; });
  }
  sources_ = std::move(sources);
  ask_next();
}

void Fetcher::ask_next(bool may_come_back) {
  asking_ = !sources_.empty();
  if (!asking_) {
    return access_.loop.post(life_.guard([this] {
      std::exchange(done_, nullptr)({.next_held = next_held_}, {request_.rounds.first, format(), {}});
    }));
  }

  const Member source = access_.directory.member(sources_.back());
  sources_.pop_back();
  if (!connection_ || source != source_) turn_to(source, may_come_back);
  request_.to = source.incarnation;
  request_.is_near = source.machine == access_.self;
  ask(false);
}

void Fetcher::ask(bool suspects_damage) {
  asking_ = true;
  request_.suspects_damage = suspects_damage;
  send(*connection_, request_);
  asked_at_ = access_.loop.now();
  if (!std::exchange(watching_, true)) access_.loop.after(kWatchPeriod, life_.guard([this] { watch(); }));
}

void Fetcher::turn_to(Member source, bool may_come_back) {
  ConnectionPtr known = std::exchange(spare_, may_come_back ? std::move(connection_) : nullptr);
  const bool is_known = known && spare_source_ == source;
  spare_source_ = std::exchange(source_, source);
  if (is_known) return void(connection_ = std::move(known));
  connection_ = access_.network.dial(access_.directory.machines[source.machine].address, Lane::log);
  const auto is_current = [this, own = connection_.get()] { return own == connection_.get(); };
  connection_->on_message = [this, is_current](const Message& message) {
    well_formed(is_current(), "an answer to nothing");
    receive(message);
  };
  connection_->on_progress = [this] { asked_at_ = access_.loop.now(); };
  connection_->on_close = [this, is_current](const std::string&) {
    is_current() ? give_up_on_source() : spare_.reset();
  };
}

RecordFormat Fetcher::format() const {
  return {request_.run, request_.log, request_.epoch,
          code_.shard_bytes(request_.shard, access_.directory.logs[request_.log].frame_bytes), request_.shard};
}

void Fetcher::receive(const Message& message) {
  well_formed(asking_, "an answer to nothing");
  const auto answer = expect<Fetched>(message);
  asking_ = false;
  const auto verify = [format = format(), rounds = request_.rounds, records = message.body] {
    return Frames{rounds.first, format, format.sound_prefix(rounds.first, format.slice(records, 0, rounds.count()))};
  };
  const auto go_on = [this, answer, size = message.body.size()](const Frames& frames) {
    // The holder must find the damage too, or it would not be mended.
    if (frames.records.size() < size && connection_ && !request_.suspects_damage) return ask(true);
    take(answer, frames);
  };
  access_.loop.do_or_share(message.body.size(), verify, life_.guard(go_on));
}

void Fetcher::take(const Fetched& answer, const Frames& frames) {
  next_held_ = std::min(next_held_, std::max(answer.next_held, request_.rounds.first + 1));
  if (frames.records.empty() && !answer.from_head) return ask_next(answer.next_held < request_.rounds.end);
  std::exchange(done_, nullptr)(answer, frames);
}

// A frozen or cut-off source says nothing, so the directory is often the first to tell.
void Fetcher::watch() {
  watching_ = asking_;
  if (!asking_) return;
  access_.loop.after(kWatchPeriod, life_.guard([this] { watch(); }));
  const Directory& directory = access_.directory;
  const bool gone = !directory.machines[source_.machine].up || directory.member(source_.machine) != source_;
  const bool sealed = request_.follow && directory.logs[request_.log].tail.epoch != request_.epoch;
  if (gone || sealed || access_.loop.now() - asked_at_ > kPatience) give_up_on_source();
}

void Fetcher::give_up_on_source() {
  connection_.reset();
  source_ = {};
  if (asking_) ask_next();
}

}  // namespace tidelock
