#include "agent/session/prober.hpp"

#include <set>

#include "agent/session/ping.hpp"
#include "cluster/grace.hpp"
#include "core/wire.hpp"

namespace tidelock {
namespace {

constexpr Duration kPingPeriod = 400ms;
constexpr int kPingsPerConnection = 2;  // Then it dials again, instead of waiting out TCP's growing timeouts.
constexpr int kPingsPerCheck = 10;      // At the least, between two fresh connections to a peer that answers.
constexpr int kPingsOfAStall = 3;
constexpr int kSentries = 3;
constexpr std::size_t kFewMachines = 10;  // That can all keep dialling each other.
constexpr std::size_t kSuspectsPerPing = 8;
constexpr std::size_t kJumboFrameBytes = 9000;
constexpr std::size_t kLargeTrials = 3;

// A coordinator may share nothing with anybody, so the first few machines watch it, and any that would take its place.
void add_sentry_duty(const ClusterMap& map, MachineId self, std::set<MachineId>& peers) {
  const auto works = [](const Machine& machine) { return machine.up && machine.cores > 0; };
  if (std::count_if(map.machines.begin(), map.machines.begin() + self, works) >= kSentries) return;
  for (MachineId id = 0; id < map.machines.size(); ++id) {
    const Machine& machine = map.machines[id];
    if (id != self && (machine.cores == 0 || machine.name == map.coordinator.name)) peers.insert(id);
  }
}

void add_peers(const Graph& graph, const Plan& plan, MachineId self, std::set<MachineId>& peers) {
  const auto join = [&](MachineId one, MachineId other) {
    if (one != other && (one == self || other == self)) peers.insert(one == self ? other : one);
  };
  for (LogId log = 0; log < plan.logs.size(); ++log) {
    const Tail& tail = plan.logs[log].tail;
    const std::vector<Holder> holders = tail.as_segment().holders;
    if (tail.state == TailState::open) join(plan.placement[graph.log(log).node], tail.head());
    if (tail.state == TailState::open && tail.successor) {
      for (const Member& member : tail.successor->ensemble.members) join(tail.head(), member.machine);
    }
    for (const Holder& holder : holders) {
      if (tail.state == TailState::open) join(tail.head(), holder.machine);
      if (tail.state != TailState::copying) continue;
      for (const Holder& other : holders) join(holder.machine, other.machine);
    }
  }
}

}  // namespace

bool Prober::Peer::unreachable() const { return unanswered > kPingsPerConnection; }

Prober::Prober(Loop& loop, Network& network, NotingNetwork& others, const ClusterMap& map, Incarnation self)
    : network_(network), others_(others), map_(map), members_(loop, network, map), ticker_(loop, kPingPeriod, [this] {
        ping_all();
      }) {
  network.serve(Lane::echo, [this, self](ConnectionPtr accepted) {
    auto& caller = callers_.add(std::move(accepted));
    caller.connection->on_message = [this, &caller, self](const Message& ping) {
      if (ping.type == AskTrial::kType)
        return void(caller.trial = members_.try_path(expect<AskTrial>(ping), *caller.connection));
      const auto asked = expect<Ping>(ping);
      if (asked.to != self) return callers_.close(caller);
      if (asked.asks_of_large_packets) try_large_packets();
      const std::uint8_t answer = asked.asks_of_large_packets && passes_large_packets() ? kLargePacketsPass : 0;
      if (caller.connection->queued_bytes() == 0) caller.connection->send(answer, {}, {});
    };
  });
}

void Prober::say_yes(ConnectionPtr connection) {
  auto& caller = callers_.add(std::move(connection));
  caller.connection->on_message = [this, &caller](const Message&) { callers_.close(caller); };
  caller.connection->send(0, {}, {});
}

Prober::~Prober() { network_.serve(Lane::echo, nullptr); }

// A peer that has been set aside because of this machine stays watched, or it would be taken back at once.
void Prober::follow_map(const RunGraphs& graphs, MachineId self) {
  self_ = self;
  if (self == kNoMachine || map_.phase != Phase::normal) return peers_.clear(), suspects_.clear();
  ticker_.set_period(kPingPeriod +
                     (grace_for_logs(map_) + grace_for_peers(map_.machines.size())) / kPingsPerConnection);
  guarded_.clear();
  add_sentry_duty(map_, self, guarded_);
  std::set<MachineId> wanted = guarded_;
  for (const auto& [run, plan] : map_.runs) {
    if (const auto graph = graphs.find(run); graph && plan.has_started()) add_peers(*graph, plan, self, wanted);
  }
  std::erase_if(peers_, [&](const auto& entry) {
    const auto& [id, peer] = entry;
    if (id >= map_.machines.size()) return true;
    const Machine& machine = map_.machines[id];
    return peer.incarnation != machine.incarnation ||
           !(peer.unreachable() ||
             (machine.up && (peer.is_suspect || wanted.contains(id) || pings_ < peer.kept_until)));
  });
  for (const MachineId id : wanted) watch(id);
}

Prober::Peer* Prober::watch(MachineId id) {
  if (id >= map_.machines.size() || !map_.machines[id].up) return nullptr;
  Peer& peer = peers_.try_emplace(id, Peer{map_.machines[id].incarnation}).first->second;
  peer.is_suspect = false;
  return &peer;
}

void Prober::also_watch(MachineId peer) {
  if (Peer* watched = watch(peer)) watched->kept_until = pings_ + kPingsPerCheck;
}

// The machine may have no peers of its own. And it takes two to show that the fault is at this end.
void Prober::note_standstill(bool is_so, MachineId self) {
  has_standstill_ = is_so && self != kNoMachine;
  for (std::size_t step = 1; has_standstill_ && step < map_.machines.size() && peers_.size() < 2; ++step)
    also_watch(static_cast<MachineId>((self + step) % map_.machines.size()));
}

// A few at a time: when a generation starts, every trunk is silent.
void Prober::take_up_suspects() {
  std::erase_if(peers_, [](const auto& entry) { return entry.second.is_suspect && entry.second.unanswered == 0; });
  for (std::size_t count = 0; count < std::min(kSuspectsPerPing, suspects_.size()); ++count) {
    const MachineId id = suspects_[next_suspect_++ % suspects_.size()];
    if (id < map_.machines.size() && map_.machines[id].up)
      peers_.try_emplace(id, Peer{map_.machines[id].incarnation, true}).first->second.owes_check = true;
  }
}

void Prober::check_oldest_connection() {
  const std::set<Address> in_vain = others_.take_unanswered();
  for (auto& [id, peer] : peers_)
    peer.owes_check |= map_.machines.size() <= kFewMachines || guarded_.contains(id) ||
                       (peer.connection && in_vain.contains(map_.machines[id].address));
  const auto age = [&](const auto& entry) {
    return entry.second.owes_check && entry.second.unanswered == 0 ? pings_ - entry.second.dialled_at : 0;
  };
  const auto oldest = std::ranges::max_element(peers_, {}, age);
  if (oldest != peers_.end() && age(*oldest) >= kPingsPerCheck) dial(oldest->first, oldest->second);
}

void Prober::try_large_packets() {
  if (self_ == kNoMachine || pings_ < next_large_trial_) return;
  next_large_trial_ = pings_ + kPingsPerCheck / 2;
  large_trials_.clear();
  for (std::size_t step = 1; step < map_.machines.size() && large_trials_.size() < kLargeTrials; ++step) {
    const Machine& machine = map_.machines[(self_ + step) % map_.machines.size()];
    if (!machine.up) continue;
    Connection& trial = *large_trials_.emplace_back(network_.dial(machine.address, Lane::echo));
    trial.on_message = [this](const Message&) { large_packets_pass_until_ = pings_ + kPingsPerCheck; };
    trial.on_close = [](const std::string&) {};
    send(trial, Ping{machine.incarnation, std::string(kJumboFrameBytes, ' ')});
  }
}

void Prober::ping_all() {
  ++pings_;
  if (has_standstill_) try_large_packets();
  if (pings_ > next_large_trial_) large_trials_.clear();
  members_.tick();
  take_up_suspects();
  check_oldest_connection();
  for (auto& [id, peer] : peers_) {
    if (peer.unanswered == 0) peer.previous.reset();
    if (!peer.connection || (peer.unanswered > 0 && peer.unanswered % kPingsPerConnection == 0)) dial(id, peer);
    // A path may lose only large packets. So where work stands a ping fills one, as do all after it until an answer.
    const bool may_be_the_path = has_standstill_ && (passes_large_packets() || peer.passes_large_packets);
    const bool stands = has_stalled_log_ || may_be_the_path || std::ranges::count(suspects_, id) > 0;
    peer.stood_for = stands ? peer.stood_for + 1 : 0;
    peer.gets_large_pings =
        (peer.gets_large_pings && peer.unanswered > 0) || peer.stood_for % kPingsPerCheck == kPingsOfAStall;
    const std::size_t padding = peer.gets_large_pings ? kJumboFrameBytes : 0;
    send(*peer.connection, Ping{peer.incarnation, std::string(padding, ' '), has_standstill_});
    ++peer.unanswered;
  }
}

void Prober::dial(MachineId id, Peer& peer) {
  peer.dialled_at = pings_;
  peer.owes_check = false;
  peer.previous = std::exchange(peer.connection, network_.dial(map_.machines[id].address, Lane::echo));
  if (peer.previous) peer.previous->on_close = [](const std::string&) {};
  peer.connection->on_message = [&peer](const Message& answer) {
    peer.unanswered = 0;
    peer.passes_large_packets = answer.type == kLargePacketsPass;
  };
  peer.connection->on_close = [&peer](const std::string&) { peer.connection.reset(); };
}

std::vector<Incarnation> Prober::unreachable() const {
  std::vector<Incarnation> silent;
  for (const auto& [id, peer] : peers_) {
    if (peer.unreachable()) silent.push_back(peer.incarnation);
  }
  return silent;
}

}  // namespace tidelock
