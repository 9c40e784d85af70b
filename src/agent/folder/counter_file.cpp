#include "agent/folder/counter_file.hpp"

#include "core/checked_file.hpp"

namespace tidelock {
namespace {
constexpr Duration kPause = 100ms;  // After a write. As a run starts, some peak rises in every report.
}  // namespace

CounterFile::CounterFile(Loop& loop, Disk& disk, RunId run, const Task& on_loaded, Task on_kept)
    : loop_(loop), disk_(disk), run_(run), on_kept_(std::move(on_kept)) {
  for (const FileInfo& file : disk.list(run_folder(run))) {
    if (path(run).ends_with("/" + file.name)) load(path(run), file.size, counters_, on_loaded);
    if (ends_path(run).ends_with("/" + file.name)) load(ends_path(run), file.size, ends_, on_loaded);
  }
}

template <class T>
void CounterFile::load(const std::string& path, std::uint64_t size, T& value, const Task& on_loaded) {
  ++loading_;
  disk_.read(path, 0, size, life_.guard([this, &value, on_loaded](const Buffer& bytes) {
    value = decode_file<T>(bytes).value_or(T{});
    if (--loading_ == 0) on_loaded();
  }));
}

void CounterFile::raise(NodeId node, std::uint32_t processes) {
  std::uint32_t& kept = counters_.processes[node];
  has_new_counters_ |= processes > kept;
  kept = std::max(kept, processes);
}

void CounterFile::reconcile(RunReport& report, const Plan& plan) {
  TL_ASSERT(loaded());
  if (report.links) {
    has_new_counters_ |= counters_.peaks.raise_to(report.links->peaks);
    report.links->peaks = counters_.peaks;
  }
  for (const NodeReport& node : report.nodes) raise(node.node, node.processes);
  save();

  for (const auto& [node, count] : counters_.processes) {
    if (node >= plan.processes.size() || count > plan.processes[node]) report.former_processes[node] = count;
  }
  for (const NodeReport& node : report.nodes) {
    if (node.processes == counters_.processes.at(node.node)) report.former_processes.erase(node.node);
  }
  report.counts_kept = kept_;
  for (const auto& [log, end] : ends_.by_log) {
    if (log < plan.logs.size() && plan.logs[log].is_in_doubt(end.epoch)) report.shown_ends[log] = end;
  }
}

void CounterFile::keep(const ShownCounts& order, const Graph& graph) {
  TL_ASSERT(loaded());
  well_formed(order.peaks.fit(graph) && order.processes.size() <= graph.nodes.size(), "counts of another graph");
  has_new_counters_ |= counters_.peaks.raise_to(order.peaks);
  for (NodeId node = 0; node < order.processes.size(); ++node) raise(node, order.processes[node]);
  for (const auto& [log, end] : order.ends) {
    ShownEnd& mine = ends_.by_log[log];
    const ShownEnd before = mine;
    mine.follow(end);
    has_new_ends_ |= mine != before;
  }
  ordered_ = order.serial;
  save();
}

// A status waits for an order, so only a full disk delays one.
void CounterFile::save() {
  if (writes_ > 0 || (loop_.now() < rests_until_ && (is_full_ || ordered_ == kept_))) return;
  writing_ = ordered_;
  is_full_ = false;
  const auto write = [this](const std::string& path, const auto& value, bool& is_new) {
    if (!std::exchange(is_new, false)) return;
    ++writes_;
    disk_.replace(path, encode_file(value),
                  life_.guard([this, &is_new](DiskResult result) { note_saved(result, is_new); }));
  };
  write(path(run_), counters_, has_new_counters_);
  write(ends_path(run_), ends_, has_new_ends_);
  if (writes_ == 0 && std::exchange(kept_, writing_) != kept_) on_kept_();
}

void CounterFile::note_saved(DiskResult result, bool& unsaved) {
  unsaved |= result == DiskResult::full;
  is_full_ |= result == DiskResult::full;
  if (--writes_ > 0) return;
  const Duration rest = is_full_ ? kFullDiskRetry : kPause;
  rests_until_ = loop_.now() + rest;
  loop_.after(rest, life_.guard([this] { save(); }));
  if (!is_full_ && std::exchange(kept_, writing_) != kept_) on_kept_();
  save();
}

}  // namespace tidelock
