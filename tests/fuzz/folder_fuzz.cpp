// An agent starts on a folder in which logs, checkpoints, plans and everything else have been changed, cut short, or
// copied under other names. Clients may then have to wait, but never get a wrong byte.
#include "draw.hpp"
#include "log/file_name.hpp"
#include "small_cluster.hpp"

using namespace tidelock;
using namespace tidelock::fuzz;

namespace {

// Mostly of a log and an epoch that there are.
LogFileName draw_log_name(Draw& draw) {
  if (draw.below(4) == 0)
    return {draw.make<LogId>(), draw.make<Epoch>(), draw.make<Round>(), draw.make<Shard>(), draw.make<std::uint8_t>()};
  return {static_cast<LogId>(draw.below(2)), draw.below(3), draw.make<Round>(), static_cast<Shard>(draw.below(7)),
          static_cast<std::uint8_t>(2 + draw.below(2))};
}

void spoil(sim::Drive::Image& files, RunId run, Draw& draw) {
  std::string& content = std::next(files.begin(), static_cast<long>(draw.below(files.size())))->second;
  const std::size_t at = draw.below(content.size() + 1);
  switch (draw.below(6)) {
    case 0: content.resize(at); break;
    case 1: content.insert(at, draw.bytes().text()); break;
    case 2: content.replace(at, 4, draw.ConsumeBytesAsString(4)); break;
    case 3: files[CheckpointStore::folder(run) + "/x" + std::to_string(draw.below(4))] = content; break;
    case 4:
      files[PlanFileName{draw.ConsumeBool() ? run : draw.number(), draw.make<Position>()}.path()] = content;
      break;
    default: files[draw_log_name(draw).path(run)] = content;
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const auto bytes = stretch(data, size);
  Draw draw(bytes.data(), bytes.size());
  SmallCluster small(draw);
  small.world.run_for(400ms);

  sim::SimMachine& machine = small.any_machine(draw);
  machine.computer().kill_all();
  sim::Drive::Image files = machine.computer().drive().snapshot();
  for (std::size_t count = 1 + draw.below(16); count > 0; --count) spoil(files, small.cluster.plan().run, draw);
  machine.computer().drive().restore(files);
  machine.start();

  // A plan's name is enough to show that etcd has gone back in time, even if the file turns out to be damaged.
  small.world.run_for(500ms);
  if (small.cluster.map().phase == Phase::suspended) TL_ASSERT(small.cluster.ask({Verb::recover}, 10s));

  // Whatever this machine has lost, another has.
  TL_ASSERT(small.read_output(10s) == kRounds);
  return 0;
}
