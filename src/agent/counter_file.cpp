#include "agent/counter_file.hpp"

#include "core/checked_file.hpp"

namespace tidelock {
namespace {
constexpr Duration kPause = 100ms;  // After a write. As a run starts, some peak rises in every report.
}  // namespace

CounterFile::CounterFile(Loop& loop, Disk& disk, RunId run, Task on_loaded)
    : loop_(loop), disk_(disk), path_(path(run)) {
  const std::vector<FileInfo> files = disk.list(run_folder(run));
  const auto file = std::ranges::find_if(files, [&](const FileInfo& each) { return path_.ends_with("/" + each.name); });
  if (file == files.end()) return;
  loaded_ = false;
  disk.read(path_, 0, file->size, life_.guard([this, on_loaded = std::move(on_loaded)](const Buffer& bytes) {
    counters_ = decode_file<Counters>(bytes).value_or(Counters{});
    loaded_ = true;
    on_loaded();
  }));
}

void CounterFile::reconcile(RunReport& report) {
  TL_ASSERT(loaded_);
  const auto raise = [this](std::uint32_t& kept, std::uint32_t now) {
    unsaved_ |= now > kept;
    return kept = std::max(kept, now);
  };
  for (LinkReport& link : report.links) link.peak = raise(counters_.peaks[link.link], link.peak);
  for (const NodeReport& node : report.nodes) raise(counters_.processes[node.node], node.processes);
  save();

  if (report.links.size() < counters_.peaks.size()) {
    std::map<LinkId, std::uint32_t> others = counters_.peaks;
    for (const LinkReport& link : report.links) others.erase(link.link);
    for (const auto& [link, peak] : others) report.links.push_back({link, 0, peak});
  }
  report.former_processes = counters_.processes;
  for (const NodeReport& node : report.nodes) {
    if (node.processes == counters_.processes.at(node.node)) report.former_processes.erase(node.node);
  }
}

void CounterFile::save() {
  if (saving_ || !unsaved_) return;
  saving_ = true;
  unsaved_ = false;
  disk_.replace(path_, encode_file(counters_), life_.guard([this](DiskResult result) {
    unsaved_ |= result == DiskResult::full;
    loop_.after(result == DiskResult::full ? kFullDiskRetry : kPause, life_.guard([this] {
      saving_ = false;
      save();
    }));
  }));
}

}  // namespace tidelock
