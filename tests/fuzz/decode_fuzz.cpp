// Any bytes are either refused, in memory in proportion to their size, or give a map, a plan file, a status or
// snapshots that their users can take.
#include "checkpoint/bundle.hpp"
#include "cluster/patch.hpp"
#include "cluster/reconcile.hpp"
#include "cluster/versions.hpp"
#include "core/checksum.hpp"
#include "draw.hpp"
#include "log/erasure_coder.hpp"
#include "small_cluster.hpp"
#include "watch/metrics.hpp"
#include "watch/terminal_view.hpp"

using namespace tidelock;
using namespace tidelock::fuzz;

namespace {

struct Samples {
  ClusterMap map;
  Plan plan;
  Buffer status;
};

// From after a failover, so that they have sealed segments.
const Samples& samples() {
  static const Samples kSamples = [] {
    SmallCluster small(6);
    small.world.run_for(300ms);
    small.cluster.machines()[1].computer().kill_all();
    small.world.run_for(2s);
    const Status status = small.cluster.ask({Verb::list}, 1s).value();
    return Samples{small.cluster.map(), small.cluster.plan(), encode(status)};
  }();
  return kSamples;
}

Buffer something_like(Buffer sample, Draw& draw) {
  if (draw.below(4) == 0) return Buffer(draw.ConsumeRemainingBytesAsString());
  for (std::size_t count = draw.below(4); count > 0; --count) sample = draw.mutate(sample);
  return sample;
}

void use_plan(const Plan& plan, Round round) {
  for (const LogLayout& log : plan.logs) {
    const Round kept = std::max(round, log.trimmed);
    const Segment segment = log.segment_of(kept);
    const ErasureCoder coder(plan.run, 0, segment.epoch, log.frame_bytes, segment.code);
    for (const Holder& holder : segment.holders) plan.member(holder.machine), coder.format(holder.shard);
    plan.can_vouch(log.tail.ensemble);
    log.lost.missing({0, round}).to_string();
  }
  for (NodeId node = 0; node < plan.placement.size(); ++node) plan.machines.at(plan.home.at(node));
}

// As an agent gets it from the coordinator.
void use_map(Draw& draw) {
  const Round round = draw.number();
  const Buffer before = encode_map(samples().map);
  const Buffer patch = make_patch(before, something_like(before, draw));
  const Buffer after = apply_patch(before, draw.below(8) == 0 ? draw.overwrite(patch) : patch, kMiB);
  for (const auto& [run, plan] : decode_map(after).runs) use_plan(plan, round);
}

// As a recovery takes it from a disk.
void use_plan_file(Draw& draw) {
  const Round round = draw.number();
  const std::optional<PlanFile> file =
      decode_plan_file(draw.forge(Buffer::join(encode_plan_file(samples().map, samples().plan))));
  if (!file) return;
  use_plan(file->plan, round);
  TL_ASSERT(file->plan.run == 0 ||
            PlanFileName::parse(PlanFileName::of(file->cluster, file->plan).path().substr(std::strlen("plans/"))) ==
                PlanFileName::of(file->cluster, file->plan));

  ClusterRecord cluster;
  if (draw.ConsumeBool()) cluster = samples().map;
  Plan known = renumbered({samples().map, samples().plan}, cluster);
  Plan offered = renumbered(*file, cluster);
  offered.run = known.run;
  known.machines = cluster.machines;
  for (Plan* plan : {&known, &offered}) fence(*plan, kForever);
  covers(known, offered);
  common_input(offered, known);
  if (relation_of(offered, known) == Relation::ahead) std::swap(known, offered);
  absorb(known, offered, kForever);
  check_plan(known);
  use_plan(known, round);
}

void use_status(const Buffer& bytes) {
  const Status status = decode<Status>(bytes);
  to_json(status);
  to_text(status);
  to_json(status.runs);
  to_text(status.runs);
  to_metrics({"m0"}, std::span(&status, 1));
  TerminalView view;
  view.update(status);
  view.draw(80, 24, {});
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
    switch (draw.below(4)) {
      case 0: use_map(draw); break;
      case 1: use_plan_file(draw); break;
      case 2: use_status(something_like(samples().status, draw)); break;
      default: use_bundle(draw);
    }
  } catch (const Malformed&) {
  } catch (const Failure& error) {
    TL_ASSERT(std::string_view(error.what()).starts_with("the cluster's record has format"));
  }
  return 0;
}
