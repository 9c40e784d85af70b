#include "log/file_map.hpp"

namespace tidelock {

FileMap::FileMap(const ReplicaPlace& place, const RecordFormat& format, const LogTuning& tuning, const FileSizes& found)
    : place_(place),
      record_bytes_(format.record_bytes()),
      records_per_file_(std::max<Round>(2, format.fit(tuning.file_bytes / (place.shard == kWhole ? 1 : place.k)))),
      records_per_write_(format.fit(tuning.write_bytes)) {
  // A power cut can bring back a deleted file. It must not hide the rest of one that it lies within.
  for (const auto& [first, bytes] : found) {
    const Round end = first + bytes / record_bytes_;
    if (end >= kForever) continue;  // No log gets so far, and a RoundSet could not tell that those rounds are unsound.
    if (bytes % record_bytes_ != 0) flagged_.insert(first);
    if (!files_.empty()) {
      Round& end_before = files_.rbegin()->second;
      if (first < end_before && end <= end_before) continue;
      end_before = std::min(end_before, first);
    }
    files_[first] = end;
  }
}

std::vector<Rounds> FileMap::files_with(Rounds rounds) const {
  std::vector<Rounds> files;
  for (auto file = files_.lower_bound(file_from(rounds.first).first); file != files_.end() && file->first < rounds.end;
       ++file) {
    files.push_back({file->first, file->second});
  }
  return files;
}

Rounds FileMap::file_from(Round round) const {
  auto file = files_.lower_bound(round);
  if (file != files_.begin() && std::prev(file)->second > round) --file;
  return file == files_.end() ? Rounds{kForever, kForever} : Rounds{file->first, file->second};
}

std::string FileMap::path(Rounds file) const {
  return LogFileName{place_.log, place_.epoch, file.first, place_.shard, place_.k}.path(place_.run);
}

FileSpan FileMap::locate(Rounds file, Rounds rounds) const {
  TL_ASSERT(rounds.first >= file.first);
  return {path(file), (rounds.first - file.first) * record_bytes_, rounds.count() * record_bytes_};
}

// A full file with a successor was synced before the successor was made.
Rounds FileMap::doubtful_part(Rounds file) const {
  return looks_complete(file) && files_.contains(file.end) ? Rounds{} : last_write(file);
}

Rounds FileMap::make_room_for(Round round, const RoundSet& sound) {
  const auto next = files_.upper_bound(round);
  Round first = round;
  if (next != files_.begin()) {
    const Rounds before{std::prev(next)->first, std::prev(next)->second};
    if (before.contains(round)) return before;
    // A file does not grow past a tear, which would put it out of start-up's sight.
    const bool follows = round == before.end && sound.covers(last_write(before));
    if (follows && before.count() < records_per_file_ - (next == files_.end() ? 0 : 1)) first = before.first;
  }
  files_.try_emplace(first, first);
  if (next == files_.end()) return {first, first + records_per_file_};
  // One short of full, since start-up trusts a full file that has a successor, and this one's is there already.
  return {first, std::min(next->first, first + records_per_file_ - 1)};
}

std::optional<Rounds> FileMap::tear_hidden_by(Round round, const RoundSet& sound) const {
  const auto next = files_.lower_bound(round);
  if (next == files_.begin()) return std::nullopt;
  const Rounds before{std::prev(next)->first, std::prev(next)->second};
  if (before.end != round || !looks_complete(before) || sound.covers(last_write(before))) return std::nullopt;
  return before;
}

void FileMap::note_written(Rounds file, Round end) { files_[file.first] = std::max(files_[file.first], end); }

void FileMap::forget(Rounds file) {
  files_.erase(file.first);
  flagged_.erase(file.first);
}

}  // namespace tidelock
