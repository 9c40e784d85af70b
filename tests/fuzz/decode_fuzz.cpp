// Any bytes are either refused, in memory in proportion to their size, or give a plan, a status or snapshots that their
// users can take.
#include "checkpoint/bundle.hpp"
#include "core/checksum.hpp"
#include "draw.hpp"
#include "small_cluster.hpp"

using namespace tidelock;
using namespace tidelock::fuzz;

namespace {

struct Samples {
  Buffer plan;
  Buffer status;
};

// From after a failover, so that they have sealed segments.
const Samples& samples() {
  static const Samples kSamples = [] {
    SmallCluster small;
    small.world.run_for(300ms);
    small.cluster.machines()[1].computer().kill_all();
    small.world.run_for(2s);
    return Samples{encode(small.cluster.plan()), encode(small.cluster.status().value())};
  }();
  return kSamples;
}

Buffer something_like(Buffer sample, Draw& draw) {
  if (draw.below(4) == 0) return Buffer(draw.ConsumeRemainingBytesAsString());
  for (std::size_t count = draw.below(4); count > 0; --count) sample = draw.mutate(sample);
  return sample;
}

void use_plan(const Buffer& bytes, Round round) {
  const Plan plan = decode_plan(bytes);
  for (const LogLayout& log : plan.logs) {
    const Round kept = std::max(round, log.trimmed);
    for (const MachineId machine : log.segment_of(kept).holders) plan.holder(machine);
    log.lost.missing({0, round}).to_string();
  }
  for (NodeId node = 0; node < plan.placement.size(); ++node) plan.machines.at(plan.home.at(node));
}

void use_status(const Buffer& bytes) {
  const Status status = decode<Status>(bytes);
  to_json(status);
  to_text(status);
}

// The index gets its checksum back, as it would from a hostile writer.
void use_bundle(Draw& draw) {
  const Buffer state = draw.bytes();
  Buffers parts = make_bundle(1, std::vector<Snapshot>(draw.below(4), {5, 0, checksum(state.view()), state}));
  parts[1] = something_like(parts[1], draw);
  const std::array<std::uint32_t, 3> preamble{1, static_cast<std::uint32_t>(parts[1].size()),
                                              checksum(parts[1].view())};
  parts[0] = Buffer::copy_of(std::as_bytes(std::span(preamble)));
  const Buffer bundle = Buffer::join(parts);
  const Buffer cut_short = bundle.slice(0, bundle.size() - draw.below(bundle.size()));
  BundleReader reader(1);
  for (std::size_t end = 0; end < cut_short.size(); end += 1 + draw.below(16))
    reader.check(cut_short.view().first(end));
  const std::vector<Snapshot> snapshots = reader.snapshots(cut_short);
  TL_ASSERT(snapshots.size() == open_bundle(1, cut_short).size());
  for (const Snapshot& snapshot : snapshots) TL_ASSERT(checksum(snapshot.bytes.view()) == snapshot.sum);
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  Draw draw(data, size);
  try {
    switch (draw.below(3)) {
      case 0: {
        const Round round = draw.number();
        use_plan(something_like(samples().plan, draw), round);
        break;
      }
      case 1: use_status(something_like(samples().status, draw)); break;
      default: use_bundle(draw);
    }
  } catch (const Malformed&) {
  } catch (const Failure& error) {
    TL_ASSERT(std::string_view(error.what()).starts_with("the cluster's plan has format"));
  }
  return 0;
}
