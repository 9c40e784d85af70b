#include "log/witness.hpp"

#include "core/checked_file.hpp"

namespace tidelock {
namespace {
constexpr const char* kFileName = "witnessed";
constexpr Duration kReadRetry = 1s;
constexpr int kMarksPerMs = 64;  // Each save copies them all, so a file of hundreds rests after it.
}  // namespace

Witness::Witness(Loop& loop, Disk& disk, RunId run, std::function<void(LogId)> on_change)
    : loop_(loop), disk_(disk), path_(run_folder(run) + "/" + kFileName), on_change_(std::move(on_change)) {
  const std::vector<FileInfo> files = disk.list(run_folder(run));
  const auto file = std::ranges::find(files, kFileName, &FileInfo::name);
  if (file == files.end()) return;
  loaded_ = false;
  read(file->size);
}

void Witness::read(std::uint64_t size) {
  disk_.read(path_, 0, size, life_.guard([this, size](const Buffer& bytes) { load(bytes, size); }));
}

void Witness::load(const Buffer& bytes, std::uint64_t size) {
  if (has_written_) return;
  synced_ = decode_file<File>(bytes).value_or(File{{{kAllOthers, kForever}}}).marks;
  loaded_ = true;
  wanted_.erase(kAllOthers);
  for (const auto& [log, end] : synced_) wanted_[log] = std::max(wanted_[log], end);
  for (const auto& [log, end] : synced_) {
    if (log != kAllOthers) on_change_(log);
  }
  if (bytes.size() < size) loop_.after(kReadRetry, life_.guard([this, size] { read(size); }));
  save();
}

void Witness::note_role(LogId log) {
  if (roles_.insert(log).second) save();
}

void Witness::raise(LogId log, Round end) {
  if (end <= (wanted_.contains(log) ? wanted_.at(log) : 0)) return;
  wanted_[log] = end;
  save();
}

void Witness::save() {
  if (saving_ || !loaded_) return;
  if (wanted_.contains(kAllOthers)) {
    for (const LogId log : roles_) wanted_.try_emplace(log, 0);
  }
  if (wanted_ == synced_) return;
  saving_ = has_written_ = true;
  disk_.replace_often(path_, encode_file(File{wanted_}),
                      life_.guard([this, marks = wanted_](DiskResult result) { saved(marks, result); }));
}

void Witness::saved(const Marks& marks, DiskResult result) {
  std::vector<LogId> changed;
  for (const auto& [log, end] : marks) {
    if (end > synced(log)) changed.push_back(log);
  }
  disk_full_ = result == DiskResult::full;
  if (!disk_full_) synced_ = marks;
  for (const LogId log : changed) on_change_(log);
  loop_.after(disk_full_ ? kFullDiskRetry : std::ssize(marks) / kMarksPerMs * 1ms, life_.guard([this] {
    saving_ = false;
    save();
  }));
}

}  // namespace tidelock
