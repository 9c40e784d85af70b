#include "link/relay.hpp"

#include "core/wire.hpp"

namespace tidelock {
namespace {

constexpr Duration kDialPeriod = 5ms;
constexpr Duration kKeepAlivePeriod = 100ms;
constexpr Duration kPatience = 3s;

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
  trunks_.clear();
  job_ = std::move(job);
  for (const auto& [peer, address] : job_.peers) {
    trunks_.try_emplace(peer, loop_, job_.region).first->second.on_announcement = [this] { on_bell(); };
  }
  for (const Crossing& crossing : job_.crossings) trunks_.at(crossing.peer).add(crossing);
  keep_connected();
  on_bell();
}

// Of two machines, the one with the lower number dials.
void Relay::keep_connected() {
  const Time now = loop_.now();
  const bool keep_alive = now >= keep_alive_at_;
  if (keep_alive) keep_alive_at_ = now + kKeepAlivePeriod;
  bool settled = true;
  for (auto& [peer, trunk] : trunks_) {
    if (job_.self < peer && (!trunk.connected() || now - trunk.heard_at() > kPatience)) {
      ConnectionPtr connection = network_.dial(job_.peers.at(peer), Lane::frames);
      send(*connection, TrunkHello{job_.run, job_.generation, job_.self, peer});
      trunk.attach(std::move(connection));
    }
    settled &= trunk.answered();
    if (keep_alive) trunk.flush(true);
  }
  ticker_.set_period(settled ? kKeepAlivePeriod : kDialPeriod);
}

void Relay::greet(Caller& caller, const Message& message) {
  const auto hello = expect<TrunkHello>(message);
  ConnectionPtr connection = std::move(caller.connection);
  callers_.close(caller);
  const bool current = hello.run == job_.run && hello.generation == job_.generation && hello.to == job_.self;
  if (current && connection->may_write() && trunks_.contains(hello.from)) {
    trunks_.at(hello.from).attach(std::move(connection));
  }
}

void Relay::on_bell() {
  if (!job_.region) return;
  job_.region->bell(kRelayBell).waiting_for = kAnything;
  if (job_.barrier_root != kNoMachine) pass_barrier();
  for (auto& [peer, trunk] : trunks_) trunk.flush();
}

// Each machine tells the root the least round among its nodes, and the root tells each the least of all.
void Relay::pass_barrier() {
  Region& region = *job_.region;
  Round least = kForever;
  for (BellId node = 0; node < job_.node_count; ++node) {
    least = std::min(least, region.bell(kFirstNodeBell + node).round.load());
  }
  if (job_.self == job_.barrier_root) {
    for (const auto& [peer, trunk] : trunks_) least = std::min(least, trunk.peer_announced());
    for (auto& [peer, trunk] : trunks_) trunk.announce(least);
  } else {
    Trunk& root = trunks_.at(job_.barrier_root);
    root.announce(least);
    least = root.peer_announced();
  }
  if (region.header().gate.exchange(least + 1) == least + 1) return;
  for (BellId node = 0; node < job_.node_count; ++node) region.notify(kFirstNodeBell + node, kGate);
}

}  // namespace tidelock
