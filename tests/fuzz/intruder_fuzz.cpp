// A peer says anything at all, on every lane of every agent. With the read-only key it can change nothing, and get
// little out of proportion to what it sends. With the full key it can ruin the observation, but not crash an agent.
#include "agent/sources/pull.hpp"
#include "checkpoint/exchange.hpp"
#include "cluster/request.hpp"
#include "core/wire.hpp"
#include "draw.hpp"
#include "link/relay.hpp"
#include "log/messages.hpp"
#include "small_cluster.hpp"

using namespace tidelock;
using namespace tidelock::fuzz;

namespace {

template <class M>
void send_drawn(Connection& connection, Draw& draw) {
  auto message = draw.make<M>();
  if constexpr (requires { message.run; }) {
    if (draw.below(8) > 0) message.run = draw.known[0];
  }
  if constexpr (requires { message.to; }) {
    if (draw.below(8) > 0) message.to = draw.known[3];
  }
  if constexpr (std::is_same_v<M, Request>) {
    if (draw.below(8) > 0) message.verb = static_cast<Verb>(draw.below(static_cast<std::size_t>(Verb::open) + 1));
  }
  if constexpr (std::is_same_v<M, Report>) {
    if (draw.below(8) > 0) message.position = {draw.known[4], draw.known[5]};
    if (draw.ConsumeBool()) message.runs[draw.known[0]] = draw.make<RunReport>();
  }
  send(connection, message, {draw.bytes()});
}

template <class... Messages>
void send_one_of(Connection& connection, Draw& draw) {
  std::size_t choice = draw.below(sizeof...(Messages) + 1);
  if (((choice-- == 0 && (send_drawn<Messages>(connection, draw), true)) || ...)) return;
  const auto type = static_cast<std::uint8_t>(draw.below(8));
  const Buffer head = draw.bytes();
  connection.send(type, head, {draw.bytes()});
}

void talk(Connection& connection, Lane lane, Draw& draw) {
  switch (lane) {
    case Lane::control: return send_one_of<Request, Report, PlanOffer>(connection, draw);
    case Lane::log: return send_one_of<Fetch, Append, Replicate, Detour, Pull, Volunteering>(connection, draw);
    case Lane::checkpoint: return send_one_of<WantSnapshots, Chunk>(connection, draw);
    default: return send_one_of<TrunkHello>(connection, draw);
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const auto bytes = stretch(data, size);
  Draw draw(bytes.data(), bytes.size());
  SmallCluster small(draw);
  small.world.run_for(250ms);
  const Plan plan = small.cluster.plan();  // A copy, since the intruder may submit another run.
  const Position position = small.cluster.map().history.now();
  draw.known = {
      plan.run,          kForever,     small.cluster.status().value().checkpoint, plan.machines[0].incarnation,
      position.sequence, position.term};

  sim::Process& intruder = small.world.add_computer("intruder").spawn("intruder");
  intruder.may_write = draw.ConsumeBool();
  for (sim::SimMachine& machine : small.cluster.machines()) {
    if (intruder.may_write) machine.on_failure = [](const std::string&) {};
  }
  for (int calls = 0; calls < 100; ++calls) {
    const auto lane = static_cast<Lane>(draw.below(5));
    sim::Computer& target = small.any_machine(draw).computer();
    draw.known[3] = plan.machines.at(plan.find_machine(target.name())).incarnation;
    Connection& connection = intruder.own(intruder.network().dial(target.address(), lane));
    connection.on_message = [](const Message& answer) { TL_ASSERT(answer.body.size() < 16 * kKiB); };
    for (std::size_t count = 1 + draw.below(4); count > 0; --count) talk(connection, lane, draw);
    small.world.run_for(draw.below(3) * 1ms);
  }

  if (intruder.may_write) {
    small.world.run_for(200ms);
  } else {
    TL_ASSERT(small.read_output(1s) == kRounds && small.cluster.plan().generation == 1);
  }
  return 0;
}
