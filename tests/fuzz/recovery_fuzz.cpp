// etcd is emptied, put back in time, or has whatever done to its keys that can be done without the cluster's key, while
// a run is under way or after it has been closed. Once `recover` has been run, clients get all of it, and no wrong
// byte.
#include "draw.hpp"
#include "small_cluster.hpp"

using namespace tidelock;
using namespace tidelock::fuzz;

namespace {

// A signed value that has been changed counts as absent, so only those that are named by their hashes are changed here.
void spoil(sim::Etcd::Image& image, const sim::Etcd::Image& older, Draw& draw) {
  const auto any = std::next(image.keys.begin(), static_cast<long>(draw.below(image.keys.size())));
  const std::string key = any->first;
  if (key == kClusterKey) return;
  if (is_named_by_hash(key) && draw.ConsumeBool()) {
    any->second = {++image.revision, draw.mutate(any->second.value)};
  } else if (older.keys.contains(key) && draw.ConsumeBool()) {
    any->second = {++image.revision, older.keys.at(key).value};
  } else {
    image.keys.erase(any);
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const auto bytes = stretch(data, size);
  Draw draw(bytes.data(), bytes.size());
  SmallCluster small(draw);
  sim::Etcd& etcd = small.world.etcd();
  small.world.run_for(draw.below(400) * 1ms);
  const sim::Etcd::Image older = etcd.snapshot();
  if (draw.ConsumeBool()) small.any_machine(draw).computer().kill_all();
  small.world.run_for((100 + draw.below(1000)) * 1ms);
  if (small.cluster.plan().ended() && draw.ConsumeBool()) {
    small.cluster.submit(small_graph(), {.rounds = 1, .synthetic = 1}, 1s, "later");
    small.world.run_for(500ms);
  }

  etcd.on_write = nullptr;  // The simulator's own view of the map takes the records to be sound.
  sim::Etcd::Image image = etcd.snapshot();
  switch (draw.below(4)) {
    case 0: image = {}; break;
    case 1: image = older; break;
    default:
      for (std::size_t count = 1 + draw.below(4); count > 0; --count) spoil(image, older, draw);
  }
  etcd.restore(image);
  for (sim::SimMachine& machine : small.cluster.machines()) {
    machine.computer().kill_all();
    machine.start();
  }

  small.world.run_for(2s);
  const auto machines = static_cast<std::uint32_t>(small.cluster.machines().size());
  TL_ASSERT(small.cluster.ask({.verb = Verb::recover, .options = {.machines = machines}}, 10s));
  TL_ASSERT(small.read_output(10s) == kRounds);
  return 0;
}
