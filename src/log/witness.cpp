#include "log/witness.hpp"

#include "core/checked_file.hpp"

namespace tidelock {
namespace {
constexpr std::array kFileNames{"witnessed", "also-witnessed"};
constexpr Duration kReadRetry = 1s;
constexpr int kMarksPerMs = 64;  // Each save copies them all, so a file of hundreds rests after it.
}  // namespace

Witness::Witness(Loop& loop, Disk& disk, RunId run, std::function<void(LogId)> on_change)
    : loop_(loop), disk_(disk), folder_(run_folder(run)), found_(disk.list(folder_)), on_change_(std::move(on_change)) {
  std::erase_if(found_, [](const FileInfo& file) { return std::ranges::count(kFileNames, file.name) == 0; });
  if (found_.empty()) return;
  loaded_ = false;
  read({});
}

void Witness::read(const Buffers& so_far) {
  if (so_far.size() == found_.size()) return load(so_far);
  const FileInfo& file = found_[so_far.size()];
  disk_.read(folder_ + "/" + file.name, 0, file.size, life_.guard([this, so_far](const Buffer& bytes) {
    Buffers files = so_far;
    files.push_back(bytes);
    read(files);
  }));
}

void Witness::load(const Buffers& files) {
  if (has_written_) return;
  std::vector<Marks> sound;
  bool has_failed_to_read = false;
  for (std::size_t i = 0; i < files.size(); ++i) {
    if (const auto file = decode_file<File>(files[i])) sound.push_back(file->marks);
    has_failed_to_read |= files[i].size() < found_[i].size;
  }
  synced_ = sound.empty() ? Marks{{kAllOthers, kForever}} : sound.front();
  is_in_both_ = std::ranges::count(sound, synced_) == std::ssize(kFileNames);
  loaded_ = true;
  wanted_.erase(kAllOthers);
  for (const auto& [log, end] : synced_) wanted_[log] = std::max(wanted_[log], end);
  for (const auto& [log, end] : synced_) {
    if (log != kAllOthers) on_change_(log);
  }
  if (sound.empty() && has_failed_to_read) loop_.after(kReadRetry, life_.guard([this] { read({}); }));
  save();
}

void Witness::note_role(LogId log, Code code) {
  roles_.insert(log);
  wants_files_ |= !code.is_mirror();
  save();
}

void Witness::raise(LogId log, Round end) {
  if (end <= synced(log)) return;
  wanted_[log] = std::max(wanted_[log], end);
  wants_files_ = true;
  save();
}

void Witness::save() {
  if (saving_ || !loaded_) return;
  if (wanted_.contains(kAllOthers)) {
    for (const LogId log : roles_) wanted_.try_emplace(log, 0);
  }
  if (wanted_ == synced_ && (is_in_both_ || !wants_files_)) return;
  saving_ = has_written_ = true;
  const Buffers bytes = encode_file(File{wanted_});
  const auto note = [this, marks = wanted_, results = std::make_shared<std::vector<DiskResult>>()](DiskResult result) {
    results->push_back(result);
    if (results->size() == kFileNames.size()) saved(marks, result == DiskResult::ok ? results->front() : result);
  };
  for (const char* name : kFileNames) disk_.replace_often(folder_ + "/" + name, bytes, life_.guard(note));
}

void Witness::saved(const Marks& marks, DiskResult result) {
  std::vector<LogId> changed;
  for (const auto& [log, end] : marks) {
    if (end > synced(log)) changed.push_back(log);
  }
  disk_full_ = result == DiskResult::full;
  if (!disk_full_) synced_ = marks, is_in_both_ = true;
  for (const LogId log : changed) on_change_(log);
  loop_.after(disk_full_ ? kFullDiskRetry : std::ssize(marks) / kMarksPerMs * 1ms, life_.guard([this] {
    saving_ = false;
    save();
  }));
}

}  // namespace tidelock
