#include "archive/export.hpp"

#include <fmt/format.h>

#include "archive/extent.hpp"
#include "archive/stage_code.hpp"
#include "core/checksum.hpp"

namespace tidelock::archive {
namespace {

class Exporter {
 public:
  Exporter(SavedObservation& observation, Round end)
      : observation_(observation), graph_(observation.graph()), shape_(cut_shape(graph_)), end_(end) {
    find_end();
    for (PartId part = 0; part < shape_.parts; ++part) cuts_.push_back(find_start(part));
  }

  Archive write(Files& files) {
    Manifest manifest{graph_.name, fmt::format("{:016x}", observation_.plan().run), end_, built_in_code(graph_)};
    for (const Plugin& plugin : graph_.plugins) manifest.plugins[plugin.name] = "plugins/" + plugin.sha256 + ".so";
    Archive archive(files, manifest);
    archive.add(kGraphPath, Buffer(graph_.text));
    for (const Plugin& plugin : graph_.plugins) {
      const std::string& path = manifest.plugins[plugin.name];
      if (!archive.manifest().files.contains(path)) archive.add(path, plugin.code);
    }
    add_checkpoint(archive, cuts_, snapshots_);
    for (LogId log = 0; log < graph_.log_count(); ++log) {
      graph_.is_feed(log) ? copy_feed(archive, log) : digest_output(archive, log);
    }
    archive.commit();
    return archive;
  }

 private:
  // Outputs first: a running observation's feeds can then only be longer than those need.
  void find_end() {
    if (graph_.outputs.empty()) throw Failure("the graph has no output, so there is nothing that a re-run could prove");
    for (LogId log = graph_.log_of_output(0); log < graph_.log_count(); ++log) {
      end_ = observation_.end(log, end_);
    }
    std::vector<Round> feed_ends;
    for (LogId log = 0; graph_.is_feed(log); ++log) feed_ends.push_back(observation_.end(log, end_));
    furthest_ = furthest_rounds(graph_, feed_ends, end_);
    for (const LogSpec& output : graph_.outputs) end_ = std::min(end_, furthest_[output.node]);
    for (Round& round : furthest_) round = std::min(round, end_);
  }

  bool logs_allow(PartId part, Round cut) const {
    for (LogId log = 0; log < graph_.log_count(); ++log) {
      const NodeId node = graph_.log(log).node;
      if (shape_.part[node] != part) continue;
      const Round first = shape_.round_at(node, cut);
      if (first < observation_.plan().logs[log].trimmed || first > furthest_[node]) return false;
    }
    return cut <= end_;
  }

  Round find_start(PartId part) {
    if (logs_allow(part, 0)) return 0;
    std::vector<NodeId> nodes;
    for (NodeId node = 0; node < graph_.nodes.size(); ++node) {
      if (shape_.part[node] == part) nodes.push_back(node);
    }
    for (const Round cut : observation_.cuts(part)) {
      if (!logs_allow(part, cut)) continue;
      const std::vector<Snapshot> snapshots = observation_.snapshots(cut, nodes);
      if (snapshots.size() < nodes.size()) continue;
      snapshots_.insert(snapshots_.end(), snapshots.begin(), snapshots.end());
      return cut;
    }
    throw Failure(
        fmt::format("the start of the observation has been trimmed, and no checkpoint of node {} is left "
                    "between there and round {}",
                    graph_.nodes[nodes[0]].name, end_));
  }

  Rounds rounds_of(const LogSpec& log) const {
    return {shape_.round_at(log.node, cuts_[shape_.part[log.node]]), furthest_[log.node]};
  }

  void copy_feed(Archive& archive, LogId log) {
    const LogSpec& spec = graph_.log(log);
    SeriesWriter frames(archive, input_path(spec.name), rounds_of(spec).first, spec.frame_bytes);
    observation_.read(log, rounds_of(spec), [&](Round, ByteView frame) { frames.append(frame); });
    frames.finish();
  }

  void digest_output(Archive& archive, LogId log) {
    const LogSpec& spec = graph_.log(log);
    SeriesWriter frames(archive, output_path(spec.name), rounds_of(spec).first, spec.frame_bytes, false);
    SeriesWriter sums(archive, output_sums_path(spec.name), rounds_of(spec).first, sizeof(std::uint32_t));
    observation_.read(log, rounds_of(spec), [&](Round, ByteView frame) {
      const std::uint32_t sum = checksum(frame);
      frames.append(frame);
      sums.append(std::as_bytes(std::span(&sum, 1)));
    });
    frames.finish();
    sums.finish();
  }

  SavedObservation& observation_;
  const Graph& graph_;
  CutShape shape_;
  Round end_;
  std::vector<Round> furthest_;  // By node.
  std::vector<Round> cuts_;      // By part.
  std::vector<Snapshot> snapshots_;
};

}  // namespace

Archive export_observation(SavedObservation& observation, Files& files, Round end) {
  return Exporter(observation, end).write(files);
}

}  // namespace tidelock::archive
