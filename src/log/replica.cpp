#include "log/replica.hpp"

#include <spdlog/spdlog.h>

namespace tidelock {
namespace {
constexpr Duration kFullDiskPause = 200ms;
constexpr Duration kLatencyMemory = 500ms;
constexpr std::size_t kCachedBytes = 32 * kMiB;  // Enough for a replay from the latest checkpoint.
constexpr std::size_t kEvictionBytes = 8 * kMiB;

// A file that is made anew by a write beyond its start has zeros before that.
bool is_blank(const Buffer& record) {
  return std::ranges::all_of(record.view(), [](std::byte each) { return each == std::byte{0}; });
}

}  // namespace

Replica::Replica(Loop& loop, Disk& disk, const LogTuning& tuning, const ReplicaPlace& place, const FileSizes& found,
                 Task on_change)
    : loop_(loop),
      disk_(disk),
      format_(place.format()),
      files_(place, format_, tuning, found),
      on_change_(std::move(on_change)) {
  for (const Rounds file : files_.files_with({0, kForever})) {
    durable_.add(file);
    const Rounds doubtful = files_.doubtful_part(file);
    if (doubtful.empty()) continue;
    // If none of that is sound, the file may not be what its name says, and its size is no evidence of any round.
    doubt(doubtful, [this, file, doubtful] {
      if (!durable_.overlaps(doubtful)) doubt(file);
    });
  }
}

// This only finds what is sound. Whether the rest had been acknowledged is settled with the other members, at the seal.
void Replica::doubt(Rounds rounds, const Task& then) {
  const Rounds batch = readable({durable_.next(rounds.first), rounds.end});
  if (batch.empty()) return then();
  ++doubts_;
  read_file(batch, Source::cache_or_medium, [this, batch, rounds, then](const Checked& read) {
    inspect(batch, read);
    doubt({batch.end, rounds.end}, then);
    --doubts_;
    write_next();
    on_change_();
  });
}

// The rounds must all be in one file.
void Replica::read_file(Rounds rounds, Source source, std::function<void(const Checked&)> done) {
  const FileSpan span = files_.locate(files_.file_from(rounds.first), rounds);
  auto check = life_.guard([this, first = rounds.first, slot = span.slot, done = std::move(done)](
                               const Buffer& stored) { verify(first, format_.widen(stored, slot), done); });
  if (source == Source::medium) return disk_.read_afresh(span.path, span.offset, span.size, std::move(check));
  disk_.read(span.path, span.offset, span.size, std::move(check));
}

void Replica::verify(Round first, const Buffer& records, std::function<void(const Checked&)> done) {
  const auto work = [format = format_, first, records] {
    Checked read{records, format.count(format.sound_prefix(first, records))};
    for (Round i = 0; i < read.sound; ++i)
      read.commit_mark = std::max(read.commit_mark, format.commit_mark(first, records, i));
    return read;
  };
  loop_.do_or_share(records.size(), work, life_.guard(std::move(done)));
}

// Forgets the rounds whose records are unsound or absent, and returns the records before the first of them.
Buffer Replica::inspect(Rounds rounds, const Checked& read) {
  const Buffer& records = read.records;
  const Round present = format_.count(records);
  commit_mark_ = std::max(commit_mark_, read.commit_mark);
  for (Round i = read.sound; i < present; ++i) {
    if (format_.is_sound(rounds.first, records, i)) {
      commit_mark_ = std::max(commit_mark_, format_.commit_mark(rounds.first, records, i));
    } else {
      durable_.remove({rounds.first + i, rounds.first + i + 1});
      if (!format_.may_be_torn(rounds.first, records, i)) decayed_.add({rounds.first + i, rounds.first + i + 1});
    }
  }
  // The file has these, so the read failed. They may be whole, and must not be cut off as a torn write would be.
  const Rounds unread{rounds.first + present, rounds.end};
  durable_.remove(unread);
  decayed_.add(unread);
  return format_.slice(records, 0, read.sound);
}

void Replica::look_again(Rounds rounds) {
  const std::vector<Rounds> files = files_.files_with(rounds);
  const auto file = std::ranges::find(files, false, &Rounds::empty);
  if (rounds.empty() || file == files.end() || looking_again_ || disk_full_) return;
  Rounds batch = rounds.within(*file);
  batch.end = std::min(batch.end, batch.first + format_.fit(kLogBatchBytes));
  looking_again_ = true;
  read_file(batch, Source::medium, [this, batch, rounds](const Checked& read) {
    const Buffer& records = read.records;
    looking_again_ = false;
    for (Round i = 0; i < format_.count(records); ++i) {
      // Written again, since what can be read is not always synced.
      if (format_.is_sound(batch.first, records, i)) store(batch.first + i, format_.slice(records, i, 1));
    }
    look_again({batch.end, rounds.end});
  });
}

Rounds Replica::readable(Rounds wanted) const {
  wanted.end = std::min(wanted.end, durable_.reach(wanted.first));
  if (wanted.empty()) return wanted;
  return wanted.within({0, std::min(files_.file_from(wanted.first).end, wanted.first + format_.fit(kLogBatchBytes))});
}

void Replica::read(Rounds wanted, std::function<void(Buffer)> done) {
  read_sound(readable(wanted), Source::cache_or_medium, std::move(done));
}

void Replica::read_unverified(Rounds wanted, std::function<void(Buffer)> done) {
  const Rounds rounds = readable(wanted);
  if (rounds.empty() || !loaded()) return read(wanted, std::move(done));
  const FileSpan span = files_.locate(files_.file_from(rounds.first), rounds);
  const auto pass_on = [this, rounds, slot = span.slot, done = std::move(done)](const Buffer& stored) {
    const Buffer records = format_.widen(stored, slot);
    if (format_.count(records) == rounds.count()) return done(records);
    verify(rounds.first, records, [this, rounds, done](const Checked& read) { done(note_damage(rounds, read)); });
  };
  disk_.read(span.path, span.offset, span.size, life_.guard(pass_on));
}

void Replica::scrub(Rounds rounds, Task done) {
  read_sound(readable(rounds), Source::medium, [done = std::move(done)](const Buffer&) { done(); });
}

void Replica::read_sound(Rounds rounds, Source source, std::function<void(Buffer)> done) {
  if (rounds.empty() || !loaded()) return loop_.post(life_.guard([done = std::move(done)] { done({}); }));
  read_file(rounds, source,
            [this, rounds, done = std::move(done)](const Checked& read) { done(note_damage(rounds, read)); });
}

// Returns the records before the first that is unsound.
Buffer Replica::note_damage(Rounds rounds, const Checked& read) {
  const Buffer& records = read.records;
  Buffer sound = inspect(rounds, read);
  const Round reached = rounds.first + format_.count(sound);
  const Rounds file = files_.file_from(reached);  // Another, if that one has been trimmed meanwhile.
  if (reached < rounds.end && file.contains(reached)) {
    spdlog::warn("{} is damaged at round {}", files_.path(file), reached);
    if (is_blank(format_.slice(records, reached - rounds.first, 1))) distrust(file, {rounds.first, reached});
    // Damage comes in stretches, and each find may cost a rewind. A read that failed says nothing of the next.
    if (format_.count(records) == rounds.count()) scrub({durable_.next(rounds.end), kForever}, [] {});
  }
  return sound;
}

// A synced record that has vanished shows that the file was deleted or cut short, which seldom takes only the rounds
// that happened to be read. The rest counts again once it has been fetched, or the scrub has found it sound.
void Replica::distrust(Rounds file, Rounds sound) {
  RoundSet unproven = durable_.within(file);
  unproven.remove(sound);
  durable_.remove(unproven);
  decayed_.add(unproven);
  unchecked_.erase(file.first);  // That round may be mended before it is sampled, and would hide a later loss.
}

std::vector<KeptFile> Replica::kept_files(Round from, std::size_t most) const {
  std::vector<KeptFile> kept;
  for (Rounds file = files_.file_from(durable_.next(from)); !file.empty() && kept.size() < most;
       file = files_.file_from(durable_.next(file.end))) {
    const Rounds rounds{file.first, durable_.within(file).end()};
    if (!rounds.empty()) kept.push_back({rounds, {files_.path(file), files_.locate(file, rounds).size}});
  }
  return kept;
}

void Replica::note_size(const KeptFile& file, std::uint64_t size) {
  if (size >= file.expected.size || !durable_.overlaps(file.rounds)) return;  // Or it has been trimmed meanwhile.
  spdlog::warn("{} has been deleted or cut short", file.expected.name);
  // With what has been written to it since it was listed.
  const Rounds whole = files_.file_from(file.rounds.first);
  distrust(whole.contains(file.rounds.first) ? whole : file.rounds,
           {file.rounds.first, file.rounds.first + size / (file.expected.size / file.rounds.count())});
}

void Replica::check_written_files() {
  constexpr std::size_t kSampleBytes = 8;  // The end of a record has its checksum.
  for (const auto& [first, round] : std::exchange(unchecked_, {})) {
    const Rounds one{round, round + 1};
    if (!durable_.covers(one)) continue;
    const FileSpan span = files_.locate(files_.file_from(round), one);
    disk_.read_afresh(span.path, span.offset + span.size - kSampleBytes, kSampleBytes,
                      life_.guard([this, one](const Buffer& sample) {
                        if (!sample.empty() && is_blank(sample)) scrub(one, [] {});
                      }));
  }
}

void Replica::store(Frames batch) {
  if (batch.records.empty()) return;
  queue_.push_back(std::move(batch));
  // At the end of the turn, so that what arrives together is synced together.
  if (queue_.size() == 1 && !writing_) loop_.post(life_.guard([this] { write_next(); }));
}

void Replica::hold(bool held, bool for_room) {
  held_ = held;
  held_for_room_ = for_room;
  write_next();
}

std::size_t Replica::queued_bytes() const {
  std::size_t bytes = 0;
  for (const Frames& batch : queue_) bytes += batch.records.size();
  return bytes;
}

Duration Replica::write_latency() const {
  const Duration age = loop_.now() - write_began_at_;
  if (writing_ && !disk_full_) return std::max(write_took_, age);
  return age < kLatencyMemory ? write_took_ : 0ns;
}

void Replica::write_next() {
  if (writing_ || queue_.empty() || !loaded() || held_) return;
  const Round first = queue_.front().first;
  if (const auto torn = files_.tear_hidden_by(first, durable_)) return flag(*torn);

  const Rounds file = files_.make_room_for(durable_, queue_.front());
  const auto parts = dequeue({first, std::min(file.end, first + files_.records_per_write())}, files_.slot_of(file));
  if (parts.empty()) {
    // The file was made for this very record, so its name has been changed. The round stays lacking here.
    spdlog::error("{} has no room for round {}; delete it", files_.path(file), first);
    dequeue({first, first + 1}, kFullSlot);
    return loop_.post(life_.guard([this] {
      write_next();
      on_change_();
    }));
  }
  const Rounds rounds{first, parts.back().end()};
  const FileSpan span = files_.locate(file, rounds);
  writing_ = file.first;
  write_began_at_ = loop_.now();
  Disk::Done done = life_.guard([this, file, rounds, parts](DiskResult result) { wrote(file, rounds, parts, result); });
  Buffers stored;
  for (const Frames& part : parts) stored.push_back(part.format.convert(part.records, format_.narrowed(span.slot)));
  if (place().shard == kWhole) return disk_.write(span.path, span.offset, std::move(stored), std::move(done));
  for (const Frames& part : parts) files_.note_need(part.format.least_slot(part.records));
  // A shard's readers are served from the head's memory. Zeros after it look like a torn write, and start-up would have
  // to read a full file that ended so.
  const std::size_t slack = rounds.end < file.end ? format_.narrowed(span.slot).record_bytes() : 0;
  disk_.write_uncached(span.path, span.offset, std::move(stored), slack, std::move(done));
}

void Replica::flag(Rounds file) {
  const FileSpan span = files_.locate(file, file);
  writing_ = file.first;
  write_began_at_ = loop_.now();
  disk_.write(span.path, span.size, {Buffer(std::string(1, '\0'))}, life_.guard([this, file](DiskResult result) {
    if (finish_write(result)) files_.note_flagged(file);
    write_next();
    on_change_();
  }));
}

// As many of these rounds as stand in order at the front of the queue, and fit that slot.
std::vector<Frames> Replica::dequeue(Rounds rounds, Slot slot) {
  std::vector<Frames> parts;
  while (!queue_.empty() && queue_.front().first == rounds.first && !rounds.empty()) {
    Frames& batch = queue_.front();
    const RecordFormat format = batch.format;
    const Round count = format.count_fitting(format.slice(batch.records, 0, rounds.count()), slot);
    if (count == 0) break;
    parts.push_back({rounds.first, format, format.slice(batch.records, 0, count)});
    rounds.first += count;
    batch = {rounds.first, format, format.slice(batch.records, count)};
    if (batch.records.empty()) queue_.pop_front();
  }
  return parts;
}

// Whether it succeeded. After a full disk, writing goes on in a while.
bool Replica::finish_write(DiskResult result) {
  disk_full_ = result == DiskResult::full;
  if (!disk_full_) {
    writing_.reset();
    return true;
  }
  resting_ = true;
  loop_.after(kFullDiskPause, life_.guard([this] {
    resting_ = false;
    writing_.reset();
    disk_full_ = !queue_.empty();
    write_next();
    on_change_();
  }));
  return false;
}

void Replica::wrote(Rounds file, Rounds rounds, const std::vector<Frames>& parts, DiskResult result) {
  if (!finish_write(result)) {
    queue_.insert(queue_.begin(), parts.begin(), parts.end());
    return on_change_();
  }
  write_took_ += (loop_.now() - write_began_at_ - write_took_) / 8;
  files_.note_written(file, rounds.end);
  const bool follows = rounds.first > file.first && durable_.covers({rounds.first - 1, rounds.first});
  unchecked_.try_emplace(file.first, follows ? rounds.first - 1 : rounds.first);
  durable_.add(rounds);
  decayed_.remove(rounds);
  synced_end_ = std::max(synced_end_, rounds.end);
  commit_mark_ = std::max(commit_mark_, parts.back().commit_mark(rounds.end - 1));
  write_next();
  on_change_();
}

void Replica::evict_behind(Round round) {
  const Round end = round - std::min(round, format_.fit(kCachedBytes));
  if (end < evicted_end_ + format_.fit(kEvictionBytes)) return;
  for (const Rounds file : files_.files_with({std::exchange(evicted_end_, end), end})) {
    const FileSpan span = files_.locate(file, file.within({0, end}));
    disk_.evict(span.path, span.size);
  }
}

void Replica::trim(Round round, const RoundSet& pinned) {
  TL_ASSERT(round < kForever || idle());
  for (const Rounds file : files_.files_with({0, round + 1})) {
    if (file.end > round || !loaded()) return;
    // A write that has found the disk full may be waiting for the room of this very file.
    if (writing_ == file.first && !resting_) return;
    if (pinned.overlaps(file)) continue;
    disk_.remove(files_.path(file));
    durable_.remove(file);
    files_.forget(file);
  }
}

}  // namespace tidelock
