#include "operators/stock.hpp"

#include <bit>

namespace tidelock::sim {

Stock::Stock(SimCluster& cluster, RunId run, const Graph& graph) {
  for (std::size_t machine = 0; machine < cluster.machines().size(); ++machine) {
    const Drive& drive = cluster.machines()[machine].computer().drive();
    for (const std::string& path : drive.paths(run_folder(run))) {
      const Buffer bytes{nullptr, std::as_bytes(std::span(drive.durable(path).value_or("")))};
      if (const auto file = LogFileName::parse(path.substr(path.rfind('/') + 1))) {
        const std::uint32_t frame_bytes = graph.log(file->log).frame_bytes;
        const RecordFormat format = format_of(run, *file, frame_bytes);
        for (Round i = 0; i < format.count(bytes); ++i) {
          if (!format.is_sound(file->first, bytes, i)) continue;
          rounds_[{file->log, file->first + i}][file->epoch].add(machine, *file, frame_bytes, format.frame(bytes, i));
        }
      } else if (path.starts_with(CheckpointStore::folder(run))) {
        for (const Snapshot& snapshot : open_bundle(run, bytes))
          snapshots_[{snapshot.cut, snapshot.node}] |= 1U << machine;
      }
    }
  }
}

int Stock::copies_of_round(LogId log, Round round, ByteView frame) const {
  int most = 0;
  if (!rounds_.contains({log, round})) return 0;
  for (const auto& [epoch, seen] : rounds_.at({log, round})) {
    while ((frame.empty() || seen.fits(frame)) && seen.survives(most)) ++most;
  }
  return most;
}

Round Stock::end_on(Machines drives, LogId log) const {
  Round end = 0;
  for (const auto& [key, epochs] : rounds_) {
    for (const auto& [epoch, seen] : epochs) {
      if (key.first == log && (seen.spread().machines() & drives) != 0) end = key.second + 1;
    }
  }
  return end;
}

int Stock::copies_of_snapshot(Round cut, NodeId node) const {
  return snapshots_.contains({cut, node}) ? std::popcount(snapshots_.at({cut, node})) : 0;
}

std::set<Round> Stock::cuts() const {
  std::set<Round> cuts;
  for (const auto& [key, drives] : snapshots_) cuts.insert(key.first);
  return cuts;
}

bool has_tombstone(SimCluster& cluster, RunId run) {
  return std::ranges::any_of(cluster.machines(), [&](const SimMachine& machine) {
    const Drive& drive = machine.computer().drive();
    return std::ranges::any_of(drive.paths(PlanFileName::kFolder), [&](const std::string& path) {
      const auto file = PlanFileName::parse(path.substr(path.find('/') + 1));
      return file && file->run == run && file->deleted && drive.durable(path);
    });
  });
}

void plant_copy(Drive& drive, const Drive::Image& image, RunId original, const Plan& plan) {
  for (const auto& [path, bytes] : image) {
    if (path == graph_path(original)) drive.plant(graph_path(plan.run), bytes);
    const auto file = LogFileName::parse(path.substr(path.rfind('/') + 1));
    if (!file || !path.starts_with(run_folder(original))) continue;
    const RecordFormat format = format_of(plan.run, *file, plan.logs[file->log].frame_bytes);
    const Buffer records{bytes};
    Buffers copies;
    for (Round i = 0; i < format.count(records); ++i) {
      copies.push_back(format.make(file->first + i, format.frame(records, i), file->first + i));
    }
    drive.plant(file->path(plan.run), Buffer::join(copies).text());
  }
}

}  // namespace tidelock::sim
