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
  if (report.links) {
    unsaved_ |= counters_.peaks.raise_to(report.links->peaks);
    report.links->peaks = counters_.peaks;
  }
  for (const NodeReport& node : report.nodes) {
    std::uint32_t& kept = counters_.processes[node.node];
    unsaved_ |= node.processes > kept;
    kept = std::max(kept, node.processes);
  }
  save();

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
