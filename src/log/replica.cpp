#include "log/replica.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

namespace tidelock {
namespace {
constexpr Duration kFullDiskRetry = 200ms;
constexpr std::size_t kCachedBytes = 32 * kMiB;  // Enough for a replay from the latest checkpoint.
constexpr std::size_t kEvictionBytes = 8 * kMiB;
}  // namespace

Replica::Replica(Loop& loop, Disk& disk, const LogTuning& tuning, Place place, const FileSizes& found, Task on_change)
    : loop_(loop),
      disk_(disk),
      place_(place),
      format_(place.run, place.log, place.epoch, place.frame_bytes),
      records_per_file_(std::max<Round>(2, format_.fit(tuning.file_bytes))),
      records_per_write_(format_.fit(tuning.write_bytes)),
      on_change_(std::move(on_change)) {
  // A power cut can bring back a deleted file. It must not hide the rest of one that it lies within.
  for (const auto& [first, bytes] : found) {
    const Round end = first + bytes / format_.record_bytes();
    if (files_.empty() || first >= files_.rbegin()->second || end > files_.rbegin()->second) files_[first] = end;
    if (bytes % format_.record_bytes() != 0) flagged_.insert(first);
  }
  for (auto file = files_.begin(); file != files_.end(); ++file) {
    const Round next = std::next(file) == files_.end() ? kForever : std::next(file)->first;
    file->second = std::min(file->second, next);
    const Rounds rounds{file->first, file->second};
    durable_.add(rounds);
    // A full file with a successor was synced before the successor was made. Any other may end in a torn write.
    const bool trusted = rounds.count() >= records_per_file_ && rounds.end == next && !flagged_.contains(rounds.first);
    if (!trusted) doubt(last_write(rounds));
  }
}

// This only finds what is sound. Whether the rest had been acknowledged is settled with the other holder, at the seal.
void Replica::doubt(Rounds rounds) {
  const Rounds batch = readable({durable_.next(rounds.first), rounds.end});
  if (batch.empty()) return;
  ++doubts_;
  const Round file = std::prev(files_.upper_bound(batch.first))->first;
  disk_.read(path(file), (batch.first - file) * format_.record_bytes(), batch.count() * format_.record_bytes(),
             life_.guard([this, batch, rounds](const Buffer& records) {
               inspect(batch, records);
               doubt({batch.end, rounds.end});
               --doubts_;
               write_next();
               on_change_();
             }));
}

// Forgets the rounds whose records are unsound or absent, and returns the records before the first of them.
Buffer Replica::inspect(Rounds rounds, const Buffer& records) {
  const Round present = format_.count(records);
  Round sound_prefix = present;
  for (Round i = 0; i < present; ++i) {
    if (format_.is_sound(rounds.first, records, i)) {
      commit_mark_ = std::max(commit_mark_, format_.commit_mark(rounds.first, records, i));
    } else {
      durable_.remove({rounds.first + i, rounds.first + i + 1});
      if (!format_.may_be_torn(rounds.first, records, i)) decayed_.add({rounds.first + i, rounds.first + i + 1});
      sound_prefix = std::min(sound_prefix, i);
    }
  }
  durable_.remove({rounds.first + present, rounds.end});
  return format_.slice(records, 0, sound_prefix);
}

void Replica::look_again(Rounds rounds) {
  auto file = files_.upper_bound(rounds.first);
  if (file != files_.begin() && std::prev(file)->second > rounds.first) --file;
  if (file == files_.end() || looking_again_ || disk_full_) return;
  Rounds batch = rounds.within({file->first, file->second});
  batch.end = std::min(batch.end, batch.first + format_.fit(kLogBatchBytes));
  if (batch.empty()) return;
  looking_again_ = true;
  disk_.read_afresh(path(file->first), (batch.first - file->first) * format_.record_bytes(),
                    batch.count() * format_.record_bytes(), life_.guard([this, batch, rounds](const Buffer& records) {
                      looking_again_ = false;
                      for (Round i = 0; i < format_.count(records); ++i) {
                        // Written again, since what can be read is not always synced.
                        if (format_.is_sound(batch.first, records, i))
                          store(batch.first + i, format_.slice(records, i, 1));
                      }
                      look_again({batch.end, rounds.end});
                    }));
}

Rounds Replica::readable(Rounds wanted) const {
  wanted.end = std::min(wanted.end, durable_.reach(wanted.first));
  if (wanted.empty()) return wanted;
  const Round file_end = std::prev(files_.upper_bound(wanted.first))->second;
  return wanted.within({0, std::min(file_end, wanted.first + format_.fit(kLogBatchBytes))});
}

void Replica::read(Rounds wanted, std::function<void(Buffer)> done, bool afresh) {
  wanted = readable(wanted);
  if (wanted.empty() || !loaded()) return loop_.post(life_.guard([done = std::move(done)] { done({}); }));

  const Round file = std::prev(files_.upper_bound(wanted.first))->first;
  (disk_.*(afresh ? &Disk::read_afresh : &Disk::read))(
      path(file), (wanted.first - file) * format_.record_bytes(), wanted.count() * format_.record_bytes(),
      life_.guard([this, wanted, file, done = std::move(done)](const Buffer& records) {
        const Buffer sound = inspect(wanted, records);
        if (format_.count(sound) < wanted.count() && files_.contains(file)) {
          spdlog::warn("{} is damaged at round {}", path(file), wanted.first + format_.count(sound));
        }
        done(sound);
      }));
}

void Replica::store(Round first, Buffer records) {
  if (records.empty()) return;
  queue_.push_back({first, std::move(records)});
  // At the end of the turn, so that what arrives together is synced together.
  if (queue_.size() == 1 && !writing_) loop_.post(life_.guard([this] { write_next(); }));
}

std::size_t Replica::queued_bytes() const {
  std::size_t bytes = 0;
  for (const Batch& batch : queue_) bytes += batch.records.size();
  return bytes;
}

// The file that `round` belongs in, and how far that file may grow.
Rounds Replica::file_for(Round round) {
  const auto next = files_.upper_bound(round);
  Round first = round;
  if (next != files_.begin()) {
    const auto [before, before_end] = *std::prev(next);
    if (round < before_end) return {before, before_end};
    // A file does not grow past a tear, which would put it out of start-up's sight.
    const bool follows = round == before_end && ends_soundly({before, before_end});
    if (follows && round + 1 < before + records_per_file_) first = before;
    if (follows && round + 1 == before + records_per_file_ && next == files_.end()) first = before;
  }
  files_.try_emplace(first, first);
  if (next == files_.end()) return {first, first + records_per_file_};
  // One short of full, since start-up trusts a full file that has a successor, and this one's is there already.
  return {first, std::min(next->first, first + records_per_file_ - 1)};
}

// A successor would make start-up trust a full file whose end is torn, so that file is first made one byte too long.
bool Replica::flag_tear_before(Round round) {
  const auto next = files_.lower_bound(round);
  if (next == files_.begin()) return false;
  const Rounds file{std::prev(next)->first, std::prev(next)->second};
  if (file.end != round || file.count() < records_per_file_) return false;
  if (ends_soundly(file) || flagged_.contains(file.first)) return false;
  writing_ = true;
  file_being_written_ = file.first;
  disk_.write(path(file.first), file.count() * format_.record_bytes(), {Buffer(std::string(1, '\0'))},
              life_.guard([this, file](DiskResult result) {
                if (finish_write(file.first, result)) flagged_.insert(file.first);
                write_next();
                on_change_();
              }));
  return true;
}

void Replica::write_next() {
  if (writing_ || queue_.empty() || !loaded() || flag_tear_before(queue_.front().first)) return;
  Rounds rounds{queue_.front().first, queue_.front().first};
  const Rounds file = file_for(rounds.first);
  const Round limit = std::min(file.end, rounds.first + records_per_write_);
  Buffers parts;
  while (!queue_.empty() && queue_.front().first == rounds.end && rounds.end < limit) {
    Batch& batch = queue_.front();
    const Round count = format_.count(parts.emplace_back(format_.slice(batch.records, 0, limit - rounds.end)));
    rounds.end += count;
    batch = {rounds.end, format_.slice(batch.records, count)};
    if (batch.records.empty()) queue_.pop_front();
  }
  writing_ = true;
  file_being_written_ = file.first;
  disk_.write(
      path(file.first), (rounds.first - file.first) * format_.record_bytes(), parts,
      life_.guard([this, file, rounds, parts](DiskResult result) { wrote(file.first, rounds, parts, result); }));
}

// Whether it succeeded. After a full disk, writing goes on in a while.
bool Replica::finish_write(Round file, DiskResult result) {
  if (result == DiskResult::failed) {
    throw Failure(fmt::format("cannot write or sync {}; this machine stops, and others take its work", path(file)));
  }
  disk_full_ = result == DiskResult::full;
  writing_ = disk_full_;
  if (disk_full_) {
    loop_.after(kFullDiskRetry, life_.guard([this] {
      writing_ = false;
      disk_full_ = !queue_.empty();
      write_next();
      on_change_();
    }));
  }
  return !disk_full_;
}

void Replica::wrote(Round file, Rounds rounds, const Buffers& parts, DiskResult result) {
  if (!finish_write(file, result)) {
    queue_.push_front({rounds.first, Buffer::join(parts)});
    return on_change_();
  }
  files_[file] = std::max(files_[file], rounds.end);
  durable_.add(rounds);
  decayed_.remove(rounds);
  synced_end_ = std::max(synced_end_, rounds.end);
  const Round last = format_.count(parts.back());
  commit_mark_ = std::max(commit_mark_, format_.commit_mark(rounds.end - last, parts.back(), last - 1));
  write_next();
  on_change_();
}

void Replica::evict_behind(Round round) {
  const Round end = round - std::min(round, format_.fit(kCachedBytes));
  if (end < evicted_end_ + format_.fit(kEvictionBytes)) return;
  const auto after = files_.upper_bound(std::exchange(evicted_end_, end));
  for (auto file = after == files_.begin() ? after : std::prev(after); file != files_.end() && file->first < end;
       ++file) {
    disk_.evict(path(file->first), (std::min(end, file->second) - file->first) * format_.record_bytes());
  }
}

void Replica::trim(Round round) {
  TL_ASSERT(round < kForever || idle());
  while (!files_.empty() && files_.begin()->second <= round) {
    const auto [first, end] = *files_.begin();
    if (!loaded() || (writing_ && first == file_being_written_)) return;
    disk_.remove(path(first));
    durable_.remove({first, end});
    flagged_.erase(first);
    files_.erase(files_.begin());
  }
}

}  // namespace tidelock
