#include "linux/disk/stored_log.hpp"

#include <fmt/format.h>

#include "core/checked_file.hpp"
#include "linux/disk/file_io.hpp"
#include "log/file_name.hpp"

namespace tidelock {
namespace {

namespace fs = std::filesystem;

std::uint64_t size_of(const fs::path& file) {
  std::error_code error;
  const std::uint64_t size = fs::file_size(file, error);
  return error ? 0 : size;
}

}  // namespace

StoredLog::StoredLog(const fs::path& dir, const Plan& plan, LogId log)
    : run_(plan.run), log_(log), layout_(plan.logs[log]) {
  for (MachineId machine = 0; machine < plan.machines.size(); ++machine) {
    for (const fs::path& path : entries_of(dir / plan.machines[machine].name / LogFileName::folder(run_))) {
      const auto name = LogFileName::parse(path.filename());
      if (name && name->log == log) files_[{machine, name->epoch}][name->first] = path;
    }
  }
  // The tail is saved as far as any record says so, and from there on for as long as both copies go.
  const Tail& tail = layout_.tail;
  const Round first = std::max(tail.first, layout_.trimmed);
  if (tail.state == TailState::idle) {
    end_ = first;
    has_whole_copy_ = true;
    return;
  }
  const bool complete = plan.state == RunState::done && !layout_.is_feed;
  end_ = std::max({first, complete ? plan.options.rounds : 0, commit_mark_on(tail.pair[0].machine),
                   commit_mark_on(tail.pair[1].machine)});
  const auto sound_on = [&](const Holder& holder) {
    return format(tail.epoch).count(read_copy(holder.machine, tail.epoch, {end_, kForever}));
  };
  while (const Round count = std::min(sound_on(tail.pair[0]), sound_on(tail.pair[1]))) end_ += count;

  // A copy that is gone, or that lacks a saved round, cannot show that later ones were not saved. Nor can damage.
  std::vector<MachineId> whole;
  for (const Holder& holder : tail.pair) {
    if (plan.machines[holder.machine].disk != holder.disk) continue;
    const bool reaches_end = end_ > first ? !record_on(holder.machine, end_ - 1).empty()
                                          : exists(dir / plan.machines[holder.machine].name / run_folder(run_));
    if (reaches_end) whole.push_back(holder.machine);
  }
  has_whole_copy_ = complete || !whole.empty();
  while (!whole.empty() && may_have_been_saved(end_, whole)) ++end_;
  end_ = std::min(end_, first_of_later_epochs());
}

void StoredLog::check_end_is_known() const {
  if (first_of_later_epochs() != kForever || layout_.tail.recovered != Recovered::no) {
    throw Failure(fmt::format("{} may have more from round {} on, since a failover that no folder's plan shows; {}",
                              layout_.title(), end_, "start the cluster to read it"));
  }
  if (!has_whole_copy_) throw Failure(layout_.title() + " may have had more rounds, in folders that are gone");
  if (end_ < layout_.least_sure_end()) {
    throw Failure(layout_.title() + " was still catching up, and may have had more rounds");
  }
}

// An agent acts on a plan while it is still writing it to its folder.
Round StoredLog::first_of_later_epochs() const {
  Round first = kForever;
  for (const auto& [place, files] : files_) {
    const Tail& tail = layout_.tail;
    if (place.second >= tail.epoch + (tail.state == TailState::idle ? 0 : 1))
      first = std::min(first, files.begin()->first);
  }
  return first;
}

// They all have a record for it, and one of those is sound or none is torn.
bool StoredLog::may_have_been_saved(Round round, const std::vector<MachineId>& whole) const {
  const RecordFormat records = format(layout_.tail.epoch);
  bool sound = false;
  bool torn = false;
  for (const MachineId machine : whole) {
    const Buffer record = record_on(machine, round);
    if (record.empty()) return false;
    sound |= records.is_sound(round, record, 0);
    torn |= records.may_be_torn(round, record, 0);
  }
  return sound || !torn;
}

Round StoredLog::commit_mark_on(MachineId machine) const {
  const Epoch epoch = layout_.tail.epoch;
  const auto files = files_.find({machine, epoch});
  if (files == files_.end()) return 0;
  for (auto file = files->second.rbegin(); file != files->second.rend(); ++file) {
    const auto& [first, path] = *file;
    for (Round round = first + size_of(path) / format(epoch).record_bytes(); round-- > first;) {
      const Buffer record = read_copy(machine, epoch, {round, round + 1});
      if (!record.empty()) return format(epoch).commit_mark(round, record, 0);
    }
  }
  return 0;
}

Buffer StoredLog::read_unchecked(MachineId machine, Epoch epoch, Rounds wanted) const {
  const auto files = files_.find({machine, epoch});
  if (files == files_.end() || files->second.begin()->first > wanted.first) return {};
  const auto& [first, path] = *std::prev(files->second.upper_bound(wanted.first));
  const RecordFormat records = format(epoch);
  const Round count = std::min(wanted.count(), records.fit(kLogBatchBytes));
  const std::size_t record_bytes = records.record_bytes();
  return records.slice(read_if_possible(path, (wanted.first - first) * record_bytes, count * record_bytes), 0);
}

Buffer StoredLog::read_copy(MachineId machine, Epoch epoch, Rounds wanted) const {
  return format(epoch).sound_prefix(wanted.first, read_unchecked(machine, epoch, wanted));
}

Buffer StoredLog::record_on(MachineId machine, Round round) const {
  return read_unchecked(machine, layout_.tail.epoch, {round, round + 1});
}

Frames StoredLog::read(Rounds wanted) const {
  if (wanted.first < layout_.trimmed) {
    throw Failure(fmt::format("{} starts at round {}: earlier rounds were trimmed", layout_.title(), layout_.trimmed));
  }
  const Segment segment = layout_.segment_of(wanted.first);
  const auto read_any = [&](Rounds rounds) {
    for (const auto& [place, files] : files_) {
      if (place.second != segment.epoch) continue;
      if (Buffer records = read_copy(place.first, segment.epoch, rounds); !records.empty()) return records;
    }
    return Buffer();
  };
  wanted = wanted.within(segment.rounds);
  if (const Buffer records = read_any(wanted); !records.empty()) return {wanted.first, format(segment.epoch), records};

  Rounds gap{wanted.first, wanted.first + 1};
  while (gap.end < wanted.end && read_any({gap.end, gap.end + 1}).empty()) ++gap.end;
  RoundSet lost;
  lost.add(gap);
  throw Failure(fmt::format("{} has lost both copies of rounds {}", layout_.title(), lost.to_string()));
}

}  // namespace tidelock
