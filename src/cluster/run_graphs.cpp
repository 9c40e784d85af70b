#include "cluster/run_graphs.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "core/checksum.hpp"

namespace tidelock {

void RunGraphs::follow(const ClusterMap& map) {
  const auto needs_graph = [&](RunId run) {
    return map.phase == Phase::normal && map.runs.contains(run) && map.runs.at(run).state != RunState::deleted;
  };
  std::erase_if(entries_, [&](const auto& entry) { return !needs_graph(entry.first); });
  for (const auto& [run, plan] : map.runs) {
    if (!needs_graph(run)) continue;
    if (!entries_.contains(run)) load(run, plan.graph, entries_[run]);
    entries_.at(run).under_way = plan.under_way();
  }
}

void RunGraphs::read(Disk& disk, RunId run, const BlobName& name, std::function<void(Buffer)> done) {
  disk.read(graph_path(run), 0, name.size, [name, done = std::move(done)](const Buffer& file) {
    done(sha256(file.view()) == name.sha256 ? file : Buffer());
  });
}

void RunGraphs::load(RunId run, const BlobName& name, Entry& entry) {
  const auto take = entry.life.guard([this, run, name, &entry](std::shared_ptr<const Graph> graph) {
    entry.graph = std::move(graph);
    entry.on_disk = entry.graph != nullptr;
    if (!entry.on_disk) return fetch(run, name, entry);
    check_later(run, name, entry);
    on_change_();
  });
  disk_.read(graph_path(run), 0, name.size,
             entry.life.guard([this, name, take](const Buffer& file) { load_blob(loop_, name, file, take); }));
}

void RunGraphs::fetch(RunId run, const BlobName& name, Entry& entry) {
  const auto on_loaded = [this, run, name, &entry] {
    if (!entry.graph) entry.graph = entry.download->get(name);
    write(run, name, entry);
    on_change_();
  };
  entry.download.emplace(loop_, store_, on_loaded).get(name);
}

void RunGraphs::check_later(RunId run, const BlobName& name, Entry& entry) {
  constexpr Duration kLeastPause = 10s;
  constexpr double kBytesPerS = 100 * kKiB;
  const auto judge = entry.life.guard([this, run, name, &entry](bool is_sound) {
    if (is_sound) return check_later(run, name, entry);
    spdlog::warn("{} is damaged, and is written again", graph_path(run));
    entry.download ? write(run, name, entry) : fetch(run, name, entry);
  });
  const auto take = entry.life.guard([this, name, judge](const Buffer& file) {
    loop_.offload([name, file] { return sha256(file.view()) == name.sha256; }, judge);
  });
  loop_.after(kLeastPause + from_seconds(static_cast<double>(name.size) / kBytesPerS),
              entry.life.guard([this, run, name, take] { disk_.read_afresh(graph_path(run), 0, name.size, take); }));
}

void RunGraphs::write(RunId run, const BlobName& name, Entry& entry) {
  disk_.replace(
      graph_path(run), {entry.download->blob()}, entry.life.guard([this, run, name, &entry](DiskResult result) {
        entry.disk_full = result == DiskResult::full;
        entry.on_disk |= result == DiskResult::ok;
        if (result == DiskResult::ok) check_later(run, name, entry);
        if (entry.disk_full)
          loop_.after(kFullDiskRetry, entry.life.guard([this, run, name, &entry] { write(run, name, entry); }));
        on_change_();
      }));
}

std::shared_ptr<const Graph> RunGraphs::find(RunId run) const {
  return entries_.contains(run) ? entries_.at(run).graph : nullptr;
}

bool RunGraphs::disk_full() const {
  return std::ranges::any_of(entries_, [](const auto& entry) { return entry.second.disk_full; });
}

bool RunGraphs::stuck() const {
  return std::ranges::any_of(entries_, [](const auto& entry) {
    return entry.second.under_way && !entry.second.graph && entry.second.download && entry.second.download->stuck();
  });
}

}  // namespace tidelock
