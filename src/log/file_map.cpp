#include "log/file_map.hpp"

namespace tidelock {
namespace {
constexpr Round kFewRecords = 512;
}

FileMap::FileMap(const ReplicaPlace& place, const RecordFormat& format, const LogTuning& tuning, const FileSizes& found)
    : place_(place),
      format_(format),
      records_per_file_(std::max<Round>(2, format.fit(tuning.file_bytes / (place.shard == kWhole ? 1 : place.k)))),
      records_per_write_(format.fit(tuning.write_bytes)) {
  // A power cut can bring back a deleted file. It must not hide the rest of one that it lies within.
  for (const auto& [first, file] : found) {
    const std::size_t record_bytes = format.narrowed(file.slot).record_bytes();
    const Round end = first + file.bytes / record_bytes;
    if (end >= kForever) continue;  // No log gets so far, and a RoundSet could not tell that those rounds are unsound.
    if (file.bytes % record_bytes != 0) flagged_.insert(first);
    if (!files_.empty()) {
      Round& end_before = files_.rbegin()->second;
      if (first < end_before && end <= end_before) continue;
      end_before = std::min(end_before, first);
    }
    files_[first] = end;
    names_[first] = file;
  }
  for (const auto& [first, end] : files_) saved_bytes_ += saved_in(first);
}

std::uint64_t FileMap::saved_in(Round first) const {
  if (!files_.contains(first)) return 0;
  const Rounds file{first, files_.at(first)};
  return file.count() * (format_.record_bytes() - format_.narrowed(slot_of(file)).record_bytes());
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
  const FoundFile name = names_.contains(file.first) ? names_.at(file.first) : FoundFile{};
  return LogFileName{place_.log, place_.epoch, file.first, place_.shard, place_.k, name.slot, name.after}.path(
      place_.run);
}

FileSpan FileMap::locate(Rounds file, Rounds rounds) const {
  TL_ASSERT(rounds.first >= file.first);
  const std::size_t record_bytes = format_.narrowed(slot_of(file)).record_bytes();
  return {path(file), (rounds.first - file.first) * record_bytes, rounds.count() * record_bytes, slot_of(file)};
}

// A full file with a successor was synced before the successor was made.
Rounds FileMap::doubtful_part(Rounds file) const {
  if (!file.empty() && names_.contains(file.end) && names_.at(file.end).after == file.count()) return {};
  return looks_complete(file) && files_.contains(file.end) ? Rounds{} : last_write(file);
}

// One short of what start-up would trust on a successor's word, if that is there already.
Round FileMap::end_of_room(Round first) const {
  const auto next = names_.upper_bound(first);
  if (next == names_.end()) return first + records_per_file_;
  const bool is_vouched_for = next->second.after > 1 && next->first - first == next->second.after;
  return std::min(next->first - (is_vouched_for ? 1 : 0), first + records_per_file_ - 1);
}

// A signal that keeps rising makes only a few short files, since the one after a short file is an eighth wider.
// After a longer one it was only noise that did not fit, by a word.
Slot FileMap::choose_slot(const Frames& batch, bool has_outgrown) const {
  if (place_.shard == kWhole) return kFullSlot;  // A whole record is never packed, whatever it says of its shards.
  const Slot need = std::max(needed_, batch.format.least_slot(batch.records));
  const Slot slot = has_outgrown ? need + need / 32 * 4 : need;
  return slot < format_.frame_bytes() ? slot : kFullSlot;
}

Rounds FileMap::make_room_for(const RoundSet& sound, const Frames& batch) {
  const Round round = batch.first;
  const auto next = files_.upper_bound(round);
  Round outgrown = 0;
  if (next != files_.begin()) {
    const Rounds before{std::prev(next)->first, std::prev(next)->second};
    if (before.contains(round)) return before;
    // A file does not grow past a tear, which would put it out of start-up's sight.
    const bool follows = round == before.end && sound.covers(last_write(before));
    if (follows && round < end_of_room(before.first)) {
      if (before.empty() || batch.format.count_fitting(batch.format.slice(batch.records, 0, 1), slot_of(before)) == 1)
        return {before.first, end_of_room(before.first)};
      outgrown = before.count();
    }
  }
  files_.emplace(round, round);
  names_.try_emplace(round, 0, choose_slot(batch, outgrown > 0 && outgrown < kFewRecords), outgrown > 1 ? outgrown : 0);
  needed_ = 0;
  return {round, end_of_room(round)};
}

std::optional<Rounds> FileMap::tear_hidden_by(Round round, const RoundSet& sound) const {
  const auto next = files_.lower_bound(round);
  if (next == files_.begin()) return std::nullopt;
  const Rounds before{std::prev(next)->first, std::prev(next)->second};
  if (before.end != round || !looks_complete(before) || sound.covers(last_write(before))) return std::nullopt;
  return before;
}

void FileMap::note_written(Rounds file, Round end) {
  saved_bytes_ -= saved_in(file.first);
  files_[file.first] = std::max(files_[file.first], end);
  saved_bytes_ += saved_in(file.first);
}

void FileMap::forget(Rounds file) {
  saved_bytes_ -= saved_in(file.first);
  files_.erase(file.first);
  names_.erase(file.first);
  flagged_.erase(file.first);
}

}  // namespace tidelock
