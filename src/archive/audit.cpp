#include "archive/audit.hpp"

#include <fmt/format.h>

#include "core/checksum.hpp"

namespace tidelock::archive {
namespace {

constexpr std::size_t kMostFingerprintBytes = 64 * kMiB;  // In one file.

struct Difference {
  NodeId node = 0;
  Rounds rounds;           // One, unless only a block's hash showed it.
  std::string output;      // Where it showed, if that is all that is known: the cause may then lie upstream.
  bool after_gap = false;  // The archive lacks some fingerprints before it, so the cause may lie upstream too.
  bool in_state = false;   // It wrote the same bytes, but did not reach the next checkpoint's state.
};
using Found = std::optional<Difference>;

// Part of a block of an output, in an archive that has no digest for each round.
struct Fragment {
  LogId log = 0;
  Rounds rounds;
  Rounds block;
  std::string hash;  // Of the whole block.
  std::vector<std::byte> frames;
};

struct Evidence : Compared {
  std::vector<Fragment> fragments;  // Only their checksums have been compared, which some frames always pass.
};

// Takes one output's frames, in order.
class OutputCheck {
 public:
  OutputCheck(const Archive& archive, LogId log, const LogSpec& output, Evidence& compared)
      : log_(log),
        output_(output),
        compared_(compared),
        frames_(archive, output_path(output.name), output.frame_bytes),
        sums_(archive, output_sums_path(output.name), kSumBytes) {
    if (frames_.series().rounds() != sums_.series().rounds() || sums_.series().end != archive.manifest().rounds) {
      throw BadInput(fmt::format("the archive has no hashes for some rounds of output {}", output.name));
    }
    if (const std::string path = output_digests_path(output.name); archive.manifest().series.contains(path))
      digests_.emplace(archive, path, kDigestBytes);
  }

  Found take(Round round, ByteView frame) {
    if (round < frames_.series().first) return std::nullopt;  // It had been trimmed, and does not count as compared.
    if (digests_) digests_->at(round);  // Damage is reported, whether or not the digest is needed.
    if (checksum(frame) != sum_in(sums_.at(round), 0))
      return Difference{output_.node, {round, round + 1}, output_.name};
    held_ = {held_.empty() ? round : held_.first, round + 1};
    block_.insert(block_.end(), frame.begin(), frame.end());
    return held_.end == frames_.series().block_around(round).end ? finish() : std::nullopt;
  }

  // A span may begin or end inside a block, whose hash is then of no use.
  Found finish() {
    if (held_.empty()) return std::nullopt;
    const Rounds rounds = std::exchange(held_, {});
    const bool is_whole = rounds == frames_.series().block_around(rounds.first);
    if (is_whole && sha256(block_) != frames_.hash_around(rounds.first))
      return Difference{output_.node, rounds, output_.name};
    if (!is_whole && !digests_) {
      compared_.fragments.push_back({log_, rounds, frames_.series().block_around(rounds.first),
                                     std::string(frames_.hash_around(rounds.first)), std::exchange(block_, {})});
      return std::nullopt;
    }
    for (Round round = rounds.first; !is_whole && round < rounds.end; ++round) {
      const ByteView frame =
          ByteView(block_).subspan((round - rounds.first) * output_.frame_bytes, output_.frame_bytes);
      if (!std::ranges::equal(digest_of(frame), digests_->at(round)))
        return Difference{output_.node, {round, round + 1}, output_.name};
    }
    block_.clear();
    compared_.outputs[log_].add(rounds);
    return std::nullopt;
  }

 private:
  LogId log_;
  const LogSpec& output_;
  Evidence& compared_;
  SeriesReader frames_;
  SeriesReader sums_;
  std::optional<SeriesReader> digests_;
  Rounds held_;
  std::vector<std::byte> block_;
};

// Takes the snapshots of a re-run, as they come.
class StateCheck {
 public:
  StateCheck(const Archive& archive, const Graph& graph, Rerun& rerun, Compared& compared)
      : archive_(archive), graph_(graph), compared_(compared) {
    for (const Checkpoint& checkpoint : archive.manifest().checkpoints) {
      if (rerun.want_cut(checkpoint.round())) ahead_[checkpoint.round()] = &checkpoint;
    }
  }

  Found take(const Snapshot& snapshot) {
    auto [recorded, is_new] = recorded_.try_emplace(snapshot.cut);
    if (is_new) {
      for (const Snapshot& each : snapshots_of(archive_, graph_, *ahead_.at(snapshot.cut)))
        recorded->second[each.node] = each.bytes;
    }
    const auto own = recorded->second.extract(snapshot.node);
    if (recorded->second.empty()) recorded_.erase(recorded);
    const auto number = static_cast<Round>(ahead_.at(snapshot.cut) - archive_.manifest().checkpoints.data());
    compared_.states[snapshot.node].add({number, number + 1});
    if (own && own.mapped() == snapshot.bytes) return std::nullopt;
    return Difference{snapshot.node, {snapshot.cut, snapshot.cut + 1}, "", false, true};
  }

 private:
  const Archive& archive_;
  const Graph& graph_;
  Compared& compared_;
  std::map<Round, const Checkpoint*> ahead_;
  std::map<Round, std::map<NodeId, Buffer>> recorded_;  // Of the cuts that some nodes have passed.
};

// `look` sees each round before its outputs are compared, and `take` each snapshot after them.
Found compare(const Archive& archive, const Graph& graph, Rerun& rerun, Evidence& compared,
              const std::function<Found(Round)>& look, const std::function<Found(const Snapshot&)>& take) {
  std::vector<OutputCheck> checks;
  checks.reserve(graph.outputs.size());
  for (LogId log = graph.log_of_output(0); log < graph.log_count(); ++log) {
    const LogSpec& output = graph.log(log);
    checks.emplace_back(archive, log, output, compared);
    if (rerun.rounds_of(output.node).end < rerun.end()) {
      throw BadInput(fmt::format("the archive lacks some of the input that output {} was made from", output.name));
    }
  }
  while (!rerun.rounds().empty()) {
    const Rounds rounds = rerun.step();
    for (Round round = rounds.first; round < rounds.end; ++round) {
      if (Found found = look(round)) return found;
      for (std::uint32_t output = 0; output < checks.size(); ++output) {
        if (!rerun.rounds_of(graph.outputs[output].node).contains(round)) continue;
        if (Found found = checks[output].take(round, rerun.output(output, round))) return found;
      }
    }
    for (const Snapshot& snapshot : rerun.take_snapshots()) {
      if (Found found = take(snapshot)) return found;
    }
  }
  for (OutputCheck& check : checks) {
    if (Found found = check.finish()) return found;
  }
  return std::nullopt;
}

// Makes the rest of each fragment's block by another re-run. If the whole then has the block's hash, the fragment is
// right, wherever the rest came from. If not, either may be at fault.
void complete(const Archive& archive, const Graph& graph, const RerunFrom& rerun_from, std::span<Fragment> fragments,
              Compared& compared) {
  Rounds wanted{kForever, 0};
  for (Fragment& each : fragments) {
    const std::size_t size = graph.log(each.log).frame_bytes;
    const Round first = each.block.first < each.rounds.first ? each.block.first : each.rounds.end;
    const Round end = each.rounds.end < each.block.end ? each.block.end : each.rounds.first;
    wanted = {std::min(wanted.first, first), std::max(wanted.end, end)};
    each.frames.insert(each.frames.begin(), (each.rounds.first - each.block.first) * size, std::byte{});
    each.frames.resize(each.block.count() * size);
  }
  if (wanted.empty()) return;
  const Manifest& manifest = archive.manifest();
  Rerun rerun = rerun_from(checkpoint_before(manifest, graph, std::max(wanted.first, manifest.checkpoints[0].round())),
                           wanted.end);
  while (!rerun.rounds().empty()) {
    const Rounds stepped = rerun.step();
    for (Fragment& each : fragments) {
      const Rounds rounds = stepped.within(each.block).within(rerun.rounds_of(graph.log(each.log).node));
      for (Round round = rounds.first; round < rounds.end; ++round) {
        if (each.rounds.contains(round)) continue;
        const ByteView frame = rerun.output(each.log - graph.log_of_output(0), round);
        copy_bytes(frame, &each.frames[(round - each.block.first) * frame.size()]);
      }
    }
  }
  for (const Fragment& each : fragments) {
    if (sha256(each.frames) == each.hash) compared.outputs[each.log].add(each.rounds);
  }
}

// Those at the span's start, and then those at its end, so that what lies between is not run twice.
void complete_fragments(const Archive& archive, const Graph& graph, const RerunFrom& rerun_from, Rounds span,
                        Evidence& evidence) {
  std::vector<Fragment>& all = evidence.fragments;
  std::erase_if(all, [&](const Fragment& each) { return each.rounds.within(span).empty(); });
  const auto last =
      std::partition(all.begin(), all.end(), [](const Fragment& each) { return each.block.first < each.rounds.first; });
  complete(archive, graph, rerun_from, {all.begin(), last}, evidence);
  complete(archive, graph, rerun_from, {last, all.end()}, evidence);
}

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

Claim claim_of(const Graph& graph, const Rerun& rerun, Rounds span) {
  Claim claim{span};
  for (NodeId node = 0; node < graph.nodes.size(); ++node) claim.ran.push_back(rerun.rounds_of(node));
  return claim;
}

Verdict judge(const Graph& graph, const Claim& claim, const Compared& compared, const Found& found) {
  return found ? Verdict::different(describe(graph, *found)) : Verdict::judge(graph, claim, compared);
}

}  // namespace

Verdict audit(const Archive& archive, const Graph& graph, Rerun& rerun, Rounds span, bool states,
              const RerunFrom& rerun_from) {
  Evidence compared;
  FingerprintReader recorded(archive);
  bool after_gap = false;
  const auto look = [&](Round round) -> Found {
    recorded.go_to(round);
    bool is_gap = false;
    for (NodeId node = 0; node < graph.nodes.size(); ++node) {
      if (!rerun.rounds_of(node).contains(round)) continue;
      const std::optional<std::uint32_t> sum = recorded.of(node);
      if (sum && *sum != rerun.sum(node, round)) return Difference{node, {round, round + 1}, "", after_gap};
      if (sum) compared.fingerprints[node].add({round, round + 1});
      is_gap |= !sum;
    }
    after_gap |= is_gap;
    return std::nullopt;
  };
  std::optional<StateCheck> checkpoints;
  if (states) checkpoints.emplace(archive, graph, rerun, compared);
  const Found found = compare(archive, graph, rerun, compared, look,
                              [&](const Snapshot& snapshot) { return checkpoints->take(snapshot); });
  if (!found && rerun_from) complete_fragments(archive, graph, rerun_from, span, compared);
  return judge(graph, claim_of(graph, rerun, span), compared, found);
}

Verdict audit(const Archive& archive, const Checkpoint& start, Rounds span, SavedObservation& replay,
              const RerunFrom& rerun_from) {
  const Graph& graph = replay.graph();
  const CutShape shape = cut_shape(graph);
  const Round end = span.end;
  Evidence compared;
  Found first;
  for (LogId log = graph.log_of_output(0); log < graph.log_count(); ++log) {
    const LogSpec& output = graph.log(log);
    const Round cut = start.cuts.at(shape.part[output.node]);
    const Rounds rounds{std::max(shape.round_at(output.node, cut), archive.manifest().late.from), end};
    if (const Round saved = replay.end(log, end); saved < end) {
      throw Failure(fmt::format("output {} has saved only {} rounds of {}", output.name, saved, end));
    }
    OutputCheck check(archive, log, output, compared);
    Found found;
    replay.read(log, rounds, [&](Round round, ByteView frame) {
      if (!found) found = check.take(round, frame);
    });
    if (!found) found = check.finish();
    if (found && (!first || found->rounds.first < first->rounds.first)) first = found;
  }
  if (!first) complete_fragments(archive, graph, rerun_from, span, compared);
  return judge(graph, {span}, compared, first);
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
    if (round + 1 < rounds.end && (round + 1 - first) * sums.size() * kSumBytes < kMostFingerprintBytes) return Found();
    std::vector<NodeFingerprints> nodes(sums.size());
    for (NodeId node = 0; node < sums.size(); ++node)
      nodes[node] = {node, std::max(first, rerun.rounds_of(node).first), Buffer(std::exchange(sums[node], {}))};
    write_fingerprints(archive.files(), std::move(nodes), records);
    first = round + 1;
    return Found();
  };
  std::map<Round, std::vector<Snapshot>> cuts;
  Evidence compared;
  const Found found = compare(archive, graph, rerun, compared, look, [&](const Snapshot& snapshot) {
    cuts[snapshot.cut].push_back(snapshot);
    if (cuts[snapshot.cut].size() == graph.nodes.size())
      write_checkpoint(archive.files(), std::vector(parts, snapshot.cut), cuts.extract(snapshot.cut).mapped(), records);
    return Found();
  });
  const Rounds span{first_round(archive.manifest(), graph, archive.manifest().checkpoints[0]),
                    archive.manifest().rounds};
  Verdict verdict = judge(graph, claim_of(graph, rerun, span), compared, found);
  if (verdict.is_identical()) archive.add(records);
  return verdict;
}

}  // namespace tidelock::archive
