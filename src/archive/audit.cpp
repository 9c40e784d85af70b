#include "archive/audit.hpp"

#include <fmt/format.h>

#include "core/checksum.hpp"

namespace tidelock::archive {
namespace {

constexpr std::size_t kMostFingerprintBytes = 64 * kMiB;  // In one file.

// Takes one output's frames, in order.
class OutputCheck {
 public:
  OutputCheck(const Archive& archive, const LogSpec& output)
      : output_(output),
        frames_(archive, output_path(output.name), output.frame_bytes),
        sums_(archive, output_sums_path(output.name), kSumBytes) {
    if (frames_.series().rounds() != sums_.series().rounds() || sums_.series().end != archive.manifest().rounds) {
      throw BadInput(fmt::format("the archive has no hashes for some rounds of output {}", output.name));
    }
  }

  Verdict take(Round round, ByteView frame) {
    if (checksum(frame) != sum_in(sums_.at(round), 0))
      return Difference{output_.node, {round, round + 1}, output_.name};
    const Rounds block = frames_.series().block_around(round);
    block_.insert(block_.end(), frame.begin(), frame.end());
    if (round + 1 < block.end) return std::nullopt;
    // A re-run from the middle may begin inside a block.
    const bool same = block_.size() < block.count() * frame.size() || sha256(block_) == frames_.hash_around(round);
    block_.clear();
    return same ? Verdict() : Difference{output_.node, block, output_.name};
  }

 private:
  const LogSpec& output_;
  SeriesReader frames_;
  SeriesReader sums_;
  std::vector<std::byte> block_;
};

// Takes the snapshots of a re-run, as they come.
class StateCheck {
 public:
  StateCheck(const Archive& archive, const Graph& graph, Rerun& rerun) : archive_(archive), graph_(graph) {
    for (const Checkpoint& checkpoint : archive.manifest().checkpoints) {
      if (rerun.want_cut(checkpoint.round())) ahead_[checkpoint.round()] = &checkpoint;
    }
  }

  Verdict take(const Snapshot& snapshot) {
    auto [recorded, is_new] = recorded_.try_emplace(snapshot.cut);
    if (is_new) {
      for (const Snapshot& each : snapshots_of(archive_, graph_, *ahead_.at(snapshot.cut)))
        recorded->second[each.node] = each.bytes;
    }
    const auto own = recorded->second.extract(snapshot.node);
    if (recorded->second.empty()) recorded_.erase(recorded);
    if (own && own.mapped() == snapshot.bytes) return std::nullopt;
    return Difference{snapshot.node, {snapshot.cut, snapshot.cut + 1}, "", false, true};
  }

 private:
  const Archive& archive_;
  const Graph& graph_;
  std::map<Round, const Checkpoint*> ahead_;
  std::map<Round, std::map<NodeId, Buffer>> recorded_;  // Of the cuts that some nodes have passed.
};

// `look` sees each round before its outputs are compared, and `take` each snapshot after them.
Verdict compare(const Archive& archive, const Graph& graph, Rerun& rerun, const std::function<Verdict(Round)>& look,
                const std::function<Verdict(const Snapshot&)>& take) {
  std::vector<OutputCheck> checks;
  checks.reserve(graph.outputs.size());
  for (const LogSpec& output : graph.outputs) {
    checks.emplace_back(archive, output);
    if (rerun.rounds_of(output.node).end < rerun.end()) {
      throw BadInput(fmt::format("the archive lacks some of the input that output {} was made from", output.name));
    }
  }
  while (!rerun.rounds().empty()) {
    const Rounds rounds = rerun.step();
    for (Round round = rounds.first; round < rounds.end; ++round) {
      if (Verdict verdict = look(round)) return verdict;
      for (std::uint32_t output = 0; output < checks.size(); ++output) {
        if (!rerun.rounds_of(graph.outputs[output].node).contains(round)) continue;
        if (Verdict verdict = checks[output].take(round, rerun.output(output, round))) return verdict;
      }
    }
    for (const Snapshot& snapshot : rerun.take_snapshots()) {
      if (Verdict verdict = take(snapshot)) return verdict;
    }
  }
  return std::nullopt;
}

}  // namespace

std::string describe(const Graph& graph, const Difference& difference) {
  const auto& [node, rounds, output, after_gap, in_state] = difference;
  const std::string when = rounds.count() == 1 ? fmt::format("round {}", rounds.first)
                                               : fmt::format("one of rounds {} to {}", rounds.first, rounds.end - 1);
  if (in_state) return fmt::format("node {} has another state at the checkpoint of {}", graph.nodes[node].name, when);
  if (after_gap)
    return fmt::format("node {} differs in {}; the cause is there, or before it", graph.nodes[node].name, when);
  if (output.empty()) return fmt::format("node {} is the first to differ, in {}", graph.nodes[node].name, when);
  return fmt::format("output {} of node {} first differs in {}", output, graph.nodes[node].name, when);
}

Verdict audit(const Archive& archive, const Graph& graph, Rerun& rerun, bool states) {
  FingerprintReader recorded(archive);
  bool after_gap = false;
  const auto look = [&](Round round) -> Verdict {
    recorded.go_to(round);
    bool is_gap = false;
    for (NodeId node = 0; node < graph.nodes.size(); ++node) {
      if (!rerun.rounds_of(node).contains(round)) continue;
      const std::optional<std::uint32_t> sum = recorded.of(node);
      if (sum && *sum != rerun.sum(node, round)) return Difference{node, {round, round + 1}, "", after_gap};
      is_gap |= !sum;
    }
    after_gap |= is_gap;
    return std::nullopt;
  };
  std::optional<StateCheck> checkpoints;
  if (states) checkpoints.emplace(archive, graph, rerun);
  return compare(archive, graph, rerun, look, [&](const Snapshot& snapshot) { return checkpoints->take(snapshot); });
}

Verdict audit(const Archive& archive, const Checkpoint& start, Round end, SavedObservation& replay) {
  const Graph& graph = replay.graph();
  const CutShape shape = cut_shape(graph);
  Verdict first;
  for (LogId log = graph.log_of_output(0); log < graph.log_count(); ++log) {
    const LogSpec& output = graph.log(log);
    const Rounds rounds{shape.round_at(output.node, start.cuts.at(shape.part[output.node])), end};
    if (const Round saved = replay.end(log, end); saved < end) {
      throw Failure(fmt::format("output {} has saved only {} rounds of {}", output.name, saved, end));
    }
    OutputCheck check(archive, output);
    Verdict verdict;
    replay.read(log, rounds, [&](Round round, ByteView frame) {
      if (!verdict) verdict = check.take(round, frame);
    });
    if (verdict && (!first || verdict->rounds.first < first->rounds.first)) first = verdict;
  }
  return first;
}

Verdict trace(Archive& archive, const Graph& graph, Rerun& rerun, unsigned checkpoints) {
  const Rounds rounds = rerun.rounds();
  for (unsigned i = 1; i <= checkpoints; ++i) rerun.want_cut(rounds.first + rounds.count() / (checkpoints + 1) * i);
  const std::size_t parts = archive.manifest().checkpoints[0].cuts.size();

  Records records;
  std::vector<std::string> sums(graph.nodes.size());
  Round first = rounds.first;
  const auto look = [&](Round round) {
    for (NodeId node = 0; node < sums.size(); ++node) {
      const std::uint32_t sum = rerun.sum(node, round);
      if (rerun.rounds_of(node).contains(round)) sums[node].append(reinterpret_cast<const char*>(&sum), sizeof sum);
    }
    if (round + 1 < rounds.end && (round + 1 - first) * sums.size() * kSumBytes < kMostFingerprintBytes)
      return Verdict();
    std::vector<NodeFingerprints> nodes(sums.size());
    for (NodeId node = 0; node < sums.size(); ++node)
      nodes[node] = {node, std::max(first, rerun.rounds_of(node).first), Buffer(std::exchange(sums[node], {}))};
    write_fingerprints(archive.files(), std::move(nodes), records);
    first = round + 1;
    return Verdict();
  };
  std::map<Round, std::vector<Snapshot>> cuts;
  Verdict verdict = compare(archive, graph, rerun, look, [&](const Snapshot& snapshot) {
    cuts[snapshot.cut].push_back(snapshot);
    if (cuts[snapshot.cut].size() == graph.nodes.size())
      write_checkpoint(archive.files(), std::vector(parts, snapshot.cut), cuts.extract(snapshot.cut).mapped(), records);
    return Verdict();
  });
  if (!verdict) archive.add(records);
  return verdict;
}

}  // namespace tidelock::archive
