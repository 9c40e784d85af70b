// Some of the messages that agents and clients really send each other arrive with one field changed: reports,
// directives, maps, frames, credits, records and snapshots. That may ruin the observation, but not crash a process.
#include <set>

#include "cluster/directive.hpp"
#include "cluster/patch.hpp"
#include "draw.hpp"
#include "small_cluster.hpp"

using namespace tidelock;
using namespace tidelock::fuzz;

namespace {

// The patch is replaced by one that gives a whole map.
void tamper_with_map(Message& message, const ClusterMap& map, Draw& draw) {
  auto update = decode<MapUpdate>(message.head);
  update.base = {};
  message = {message.type, encode(update), make_patch({}, draw.mutate(encode_map(map)))};
}

void tamper(Lane lane, Message& message, Draw& draw) {
  const bool in_body = !message.body.empty() && draw.ConsumeBool();
  Buffer& part = in_body ? message.body : message.head;
  const bool encoded = lane == Lane::frames ? message.type == 1 : !in_body;
  part = encoded ? draw.mutate(part) : draw.overwrite(part);
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const auto bytes = stretch(data, size);
  Draw draw(bytes.data(), bytes.size());
  SmallCluster small(draw);
  for (sim::SimMachine& machine : small.cluster.machines()) machine.on_failure = [](const std::string&) {};

  // Only a few kinds at a time, so that the others keep the observation going.
  std::set<std::pair<Lane, std::uint8_t>> kinds;
  for (std::size_t count = 1 + draw.below(6); count > 0; --count) {
    const auto lane = static_cast<Lane>(draw.below(4));
    const auto type = static_cast<std::uint8_t>(1 + draw.below(lane == Lane::log ? 7 : lane == Lane::control ? 3 : 2));
    kinds.emplace(lane, type);
  }
  small.world.fabric().tamper = [&](Lane lane, Message& message) {
    if (!kinds.contains({lane, message.type}) || draw.below(3) != 2) return;
    const bool is_map = lane == Lane::control && message.type == MapUpdate::kType;
    is_map&& draw.ConsumeBool() ? tamper_with_map(message, small.cluster.map(), draw) : tamper(lane, message, draw);
  };
  try {
    small.world.run_for(300ms);
    small.cluster.machines()[1].computer().kill_all();  // For plans, seals and snapshots that move.
    small.world.run_for(300ms);
  } catch (const Failure&) {  // A feeder has been told that its frames are refused.
  } catch (const Malformed& error) {
    // An agent that took a forged plan, and is then shown by etcd or the graph that it was one, stops and says so.
    TL_ASSERT(std::string_view(error.what()).starts_with("a plan that does not"));
  }
  return 0;
}
