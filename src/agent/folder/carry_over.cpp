#include "agent/folder/carry_over.hpp"

#include "agent/folder/counter_file.hpp"
#include "checkpoint/bundle.hpp"
#include "checkpoint/checkpoint_store.hpp"
#include "checkpoint/stretch_store.hpp"
#include "cluster/versions.hpp"
#include "graph/cut.hpp"
#include "log/file_name.hpp"

namespace tidelock {
namespace {
constexpr Duration kSettlePause = 5ms;
}

std::vector<Round> CarryOver::common_rounds(const Plan& version, const Plan& plan, const Graph& graph) {
  return rounds_from_input(graph, common_input(version, plan));
}

CarryOver::CarryOver(Loop& loop, Disk& disk, const Plan& version, const Plan& present, const Plan& plan,
                     const Graph& graph, Task done)
    : loop_(loop),
      disk_(disk),
      from_(version.run),
      to_(plan.run),
      offsets_(cut_shape(graph).offset),
      common_(common_rounds(version, plan, graph)),
      done_(std::move(done)) {
  if (from_ != to_) {
    link_logs(present, plan);
    steps_.emplace_back(
        [this](const Disk::Done& done) { disk_.link(CounterFile::path(from_), CounterFile::path(to_), done); });
  }
  const std::vector<Round> ends = common_input(version, plan);
  list_checkpoints(ends.empty() ? kForever : std::ranges::min(ends), version.stride);
}

void CarryOver::list_checkpoints(Round last_common_cut, Round stride) {
  // A write outlives the store that began it, and what it left after the listing would never be judged.
  const bool is_settled =
      !disk_.is_writing_in(CheckpointStore::folder(to_)) && !disk_.is_writing_in(StretchStore::folder(to_));
  if (from_ == to_ && !is_settled)
    return loop_.after(kSettlePause, life_.guard([=, this] { list_checkpoints(last_common_cut, stride); }));
  // The name of either kind of file begins with its cut, in rounds or in strides.
  for (const auto& [folder, unit] :
       {std::pair(CheckpointStore::folder(from_), Round{1}), std::pair(StretchStore::folder(from_), stride)}) {
    for (const FileInfo& file : disk_.list(folder)) {
      const std::string path = folder + "/" + file.name;
      if (std::strtoull(file.name.c_str(), nullptr, 10) > last_common_cut / unit) {
        steps_.emplace_back([this, path, size = file.size](const Disk::Done& done) { sift(path, size, done); });
      } else if (from_ != to_) {
        steps_.emplace_back([this, path](const Disk::Done& done) { disk_.link(path, moved(path), done); });
      }
    }
  }
  loop_.post(life_.guard([this] { go_on(); }));
}

void CarryOver::link_logs(const Plan& present, const Plan& plan) {
  for (const FileInfo& file : disk_.list(LogFileName::folder(from_))) {
    const auto name = LogFileName::parse(file.name);
    if (!name || name->log >= plan.logs.size() || !plan.logs[name->log].has_epoch(name->epoch)) continue;
    const std::string path = name->path(from_);
    const bool is_shared = name->log >= present.logs.size() || present.logs[name->log].has_epoch(name->epoch);
    steps_.emplace_back([this, path, is_shared](const Disk::Done& done) {
      disk_.link(path, moved(path), life_.guard([this, path, is_shared, done](DiskResult result) {
        if (result == DiskResult::ok && !is_shared) disk_.remove(path);
        done(result);
      }));
    });
  }
}

bool CarryOver::is_common(const Snapshot& snapshot) const {
  if (snapshot.node >= common_.size()) return false;
  if (!is_record_key(snapshot.cut)) return snapshot.cut + offsets_[snapshot.node] <= common_[snapshot.node];
  try {
    return open_record(snapshot).rounds.end <= common_[snapshot.node];
  } catch (const Malformed&) {
    return false;
  }
}

// A file may have nodes of several parts of the graph, and the parts drift apart.
void CarryOver::sift(const std::string& path, std::uint64_t size, const Disk::Done& done) {
  disk_.read(path, 0, size, life_.guard([this, path, done](const Buffer& bundle) {
    std::vector<Snapshot> kept = open_bundle(from_, bundle);
    const bool is_whole = std::erase_if(kept, [&](const Snapshot& each) { return !is_common(each); }) == 0;
    if (is_whole && !kept.empty()) return from_ == to_ ? done(DiskResult::ok) : disk_.link(path, moved(path), done);
    // It is emptied first, since a power cut may undo a removal.
    const auto drop = life_.guard([this, path, done](DiskResult result) {
      if (result != DiskResult::ok || from_ != to_) return done(result);
      disk_.replace(path, {}, life_.guard([this, path, done](DiskResult emptied) {
        if (emptied == DiskResult::ok) disk_.remove(path);
        done(emptied);
      }));
    });
    if (kept.empty()) return Disk::Done(drop)(DiskResult::ok);
    const std::string rest = is_record_key(kept[0].cut) ? StretchStore::path_for(to_, kept)
                                                        : CheckpointStore::path_for(to_, kept[0].cut, loop_.random());
    disk_.replace(rest, make_bundle(to_, kept), drop);
  }));
}

void CarryOver::go_on() {
  if (steps_.empty()) return Task(std::move(done_))();
  steps_.front()(life_.guard([this](DiskResult result) {
    if (result == DiskResult::ok) steps_.pop_front();
    loop_.after(result == DiskResult::ok ? 0ms : kFullDiskRetry, life_.guard([this] { go_on(); }));
  }));
}

}  // namespace tidelock
