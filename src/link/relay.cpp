#include "link/relay.hpp"

#include <set>

#include "core/wire.hpp"
#include "link/barrier.hpp"

namespace tidelock {
namespace {

constexpr Duration kDialPeriod = 5ms;
constexpr Duration kPatience = 3s;
constexpr int kMostDoublings = 3;  // The silence may be one long message, which a new connection would begin again.
constexpr Duration kBeatPerTrunk = 1ms;  // So that the messages which no link insists on take little of a core.
constexpr Duration kLongestBeat = 20ms;
constexpr Duration kHoldPerTrunk = 16ms;  // Likewise, where links are deep.
constexpr std::size_t kManyTrunks = 8;
constexpr std::size_t kWorthSharingBytes = 4 * kMiB;  // That all its links can hold.

Trunk::Timing timing_for(const RelayJob& job, MachineId peer) {
  constexpr int kShares = 16;
  const bool watches = std::ranges::count(job.watchers, peer) > 0;
  return {job.rounds_per_s,
          std::min(kHoldPerTrunk * std::ssize(job.cells), kUnwatchedSilence * 3 / 4),
          watches ? job.watch_period : kUnwatchedSilence,
          (1.0 + (job.self + peer) % kShares) / kShares,
          job.peers.size() >= kManyTrunks,
          job.period_factor};
}

// The later cell does, since the other is ready for it.
bool dials(const RelayJob& job, CellId peer) {
  return job.generation == peer.began ? job.self < peer.machine : job.generation > peer.began;
}

}  // namespace

Relay::Relay(Loop& loop, Network& network)
    : loop_(loop), network_(network), ticker_(loop, kDialPeriod, [this] { keep_connected(); }) {
  network.serve(Lane::frames, [this](ConnectionPtr connection) {
    Caller& caller = callers_.add(std::move(connection));
    caller.connection->on_message = [this, &caller](const Message& message) { greet(caller, message); };
  });
}

Relay::~Relay() { network_.serve(Lane::frames, nullptr); }

void Relay::start(RelayJob job) {
  const std::pair key(job.run, job.generation);
  if (cells_.contains(key) && cells_.at(key).job.region != job.region) cells_.erase(key);
  if (!job.region) return;
  Work& work = cells_[key];
  std::erase_if(work.trunks, [&](const auto& trunk) { return !job.cells.contains(trunk.first); });
  work.job = std::move(job);
  std::set<CellId> fresh;
  for (const CellId peer : work.job.cells) {
    if (work.trunks.contains(peer)) continue;
    fresh.insert(peer);
    TrunkGauge* gauge = work.job.gauges.contains(peer) ? work.job.gauges.at(peer).get() : nullptr;
    Trunk& trunk = work.trunks.try_emplace(peer, loop_, work.job.region, gauge).first->second;
    trunk.on_announcement = [&work] { flush(work); };
    trunk.on_gathering = [this] { beat_soon(); };
  }
  for (const Crossing& crossing : work.job.crossings) {
    if (fresh.contains(crossing.peer)) work.trunks.at(crossing.peer).add(crossing);
  }
  for (auto& [peer, trunk] : work.trunks) trunk.set_timing(timing_for(work.job, peer.machine));
  keep_connected();
  flush(work);
}

void Relay::keep_connected() {
  const Time now = loop_.now();
  bool settled = true;
  for (auto& [key, work] : cells_) {
    const RelayJob& job = work.job;
    for (auto& [peer, trunk] : work.trunks) {
      const bool is_silent = trunk.connected() && now - trunk.heard_at() > kPatience * (1 << trunk.silences);
      if (dials(job, peer) && (!trunk.connected() || is_silent)) {
        if (is_silent) trunk.silences = std::min(trunk.silences + 1, kMostDoublings);
        const Machine& machine = job.peers.at(peer.machine);
        ConnectionPtr connection = network_.dial(machine.address, Lane::frames);
        send(*connection, TrunkHello{job.run, job.generation, job.self, machine.incarnation, job.era, peer.began});
        trunk.attach(std::move(connection));
      }
      settled &= trunk.answered();
      trunk.keep_alive();
    }
  }
  ticker_.set_period(settled ? kKeepAlivePeriod : kDialPeriod);
}

void Relay::greet(Caller& caller, const Message& message) {
  const auto hello = expect<TrunkHello>(message);
  ConnectionPtr connection = std::move(caller.connection);
  callers_.close(caller);
  const auto called = cells_.find({hello.run, hello.to_cell});
  if (called == cells_.end()) return;
  auto& [job, trunks] = called->second;
  const auto trunk = trunks.find({hello.from, hello.from_cell});
  if (hello.era == job.era && hello.to == job.incarnation && trunk != trunks.end() && connection->may_write())
    trunk->second.attach(std::move(connection));
}

bool Relay::has_work_to_share() const {
  std::size_t bytes = 0;
  for (const auto& [cell, work] : cells_) {
    for (const Crossing& crossing : work.job.crossings)
      bytes += std::size_t{crossing.ring.bound()} * crossing.ring.frame_bytes;
  }
  return bytes >= kWorthSharingBytes;
}

void Relay::on_bell() {
  for (auto& [key, work] : cells_) flush(work);
}

void Relay::flush(Work& work) {
  work.job.region->bell(kRelayBell).waiting_for = kAnything;
  if (work.job.barrier_root != kNoMachine) pass_barrier(work.job, work.trunks);
  for (auto& [peer, trunk] : work.trunks) trunk.flush_if_enough();
}

// One beat for all the trunks, so that they share a wake-up.
void Relay::beat_soon() {
  if (std::exchange(beat_coming_, true)) return;
  Duration period{};
  for (const auto& [key, work] : cells_) period += kBeatPerTrunk * std::ssize(work.trunks);
  loop_.after(std::min(period, kLongestBeat), life_.guard([this] {
    beat_coming_ = false;
    for (auto& [key, work] : cells_) {
      for (auto& [peer, trunk] : work.trunks) trunk.beat();
    }
  }));
}

}  // namespace tidelock
