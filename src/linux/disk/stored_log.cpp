#include "linux/disk/stored_log.hpp"

#include <fmt/format.h>
#include "core/checked_file.hpp"
#include "linux/disk/file_io.hpp"
#include "log/coverage.hpp"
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
    : run_(plan.run), log_(log), layout_(plan.logs[log]), tail_coder_(coder(layout_.tail.as_segment())) {
  for (MachineId machine = 0; machine < plan.machines.size(); ++machine) {
    for (const fs::path& path : entries_of(dir / plan.machines[machine].name / LogFileName::folder(run_))) {
      const auto name = LogFileName::parse(path.filename());
      if (!name || name->log != log) continue;
      File& file = files_[{name->epoch, name->shard, machine}][name->first];
      const Round count = name->count(size_of(path), layout_.frame_bytes);
      if (count >= file.count) file = {path, name->slot, count};
    }
  }
  end_ = std::max(layout_.tail.first, layout_.trimmed);
  if (layout_.tail.state != TailState::idle) find_end(dir, plan);
}

// The tail is saved as far as any record says so, and from there on for as long as w members go.
void StoredLog::find_end(const fs::path& dir, const Plan& plan) {
  const Ensemble& ensemble = layout_.tail.ensemble;
  const Round first = end_;
  const bool complete = plan.state == RunState::done && !layout_.is_feed;
  if (complete) end_ = std::max(end_, plan.options.rounds);
  for (const Holder& member : ensemble.holders()) end_ = std::max(end_, commit_mark_on(member));
  for (Round before = kForever; std::exchange(before, end_) != end_;) {
    std::vector<Round> ends;
    for (const Holder& member : ensemble.holders()) ends.push_back(sound_end_on(member, end_));
    std::ranges::sort(ends, std::greater());
    end_ = ends[ensemble.code.w - 1];
  }

  // A copy that is gone, or that lacks a saved round, cannot show that later ones were not saved. Nor can damage.
  std::vector<Holder> present;
  std::vector<Holder> known;
  std::optional<Holder> slowest;
  for (std::size_t i = 0; i < ensemble.members.size(); ++i) {
    const Machine& machine = plan.machines[ensemble.members[i].machine];
    if (machine.disk != ensemble.members[i].disk || !exists(dir / machine.name / run_folder(run_))) continue;
    present.push_back(ensemble.holder(i));
    const bool reaches_end = end_ == first || !records_on(ensemble.holder(i), {end_ - 1, end_}).empty();
    reaches_end ? known.push_back(ensemble.holder(i)) : void(slowest = ensemble.holder(i));
  }
  const bool can_show = known.size() >= ensemble.code.veto();
  end_is_shown_ = complete || can_show;
  // The slowest member is no failed disk. It may be an old one, like any other whose denial is set aside.
  if (slowest && ensemble.code.losses() > 1 && ensemble.code.n > ensemble.code.w) known.push_back(*slowest);
  for (; may_have_been_saved(end_, known); ++end_) {
    if (saved_end_ == kForever && !is_on_a_quorum(end_, present)) saved_end_ = end_;
    // Only if yet another disk has gone back was this acknowledged. So it is neither counted nor ruled out.
    const auto lacks_it = [&](const Holder& member) { return records_on(member, {end_, end_ + 1}).empty(); };
    if (known.size() < ensemble.code.n &&
        std::cmp_greater_equal(std::ranges::count_if(known, lacks_it), ensemble.code.veto()) &&
        !decode(layout_.tail.as_segment(), {end_, end_ + 1})) {
      end_is_shown_ = false;
      break;
    }
  }
  end_ = std::min(end_, first_of_later_epochs());
}

void StoredLog::check_end_is_known() const {
  if (layout_.tail.recovered) {
    throw Failure(fmt::format("{} may have more from round {} on, in another history or on disks that are away; {}",
                              layout_.title(), end_, "see `tidelock recover --help`"));
  }
  if (first_of_later_epochs() != kForever) {
    throw Failure(fmt::format("{} may have more from round {} on, since a failover that no folder's plan shows; {}",
                              layout_.title(), end_, "start the cluster to read it"));
  }
  if (!end_is_shown_) throw Failure(layout_.title() + " may have had more rounds, in folders that are gone");
  if (end_ < layout_.least_sure_end()) {
    throw Failure(layout_.title() + " was still catching up, and may have had more rounds");
  }
}

StoredLog::Copies StoredLog::count_copies(Round end, std::size_t machines, std::uint64_t& budget_bytes) const {
  Copies copies;
  std::vector<Segment> segments = layout_.sealed;
  segments.push_back(layout_.tail.as_segment());
  for (const Segment& segment : segments) {
    const ErasureCoder codes = coder(segment);
    Coverage coverage(segment.code);
    for (auto place = files_.lower_bound({segment.epoch, 0, 0}); place != files_.end(); ++place) {
      const auto [epoch, shard, machine] = place->first;
      if (epoch != segment.epoch || shard > segment.code.n) break;
      RoundSet has;
      for (const auto& [first, file] : place->second) {
        const std::uint64_t bytes = size_of(file.path);
        const Rounds rounds{first, first + bytes / codes.format(shard).narrowed(file.slot).record_bytes()};
        const bool by_its_ends = bytes > budget_bytes;
        budget_bytes -= std::min(bytes, budget_bytes);
        copies.are_checked &= !by_its_ends;
        has.add(sound_rounds(place->first, codes.format(shard), rounds.within({0, std::min(end, segment.rounds.end)}),
                             by_its_ends));
      }
      coverage.add(shard, has);
    }
    const Code code = segment.code;
    const bool is_whole = code.is_mirror() || machines < code.w;
    const std::size_t wanted = is_whole ? std::clamp<std::size_t>(machines, 2, Code::kMirrors)
                                        : std::min<std::size_t>(machines, code.n) - code.k + 1;
    const RoundSet kept = layout_.kept(segment.rounds.within({0, end}));
    copies.none.add(coverage.readable().missing(kept));
    copies.one.add(coverage.with_copies(2).missing(kept));
    copies.are_full &= coverage.with_copies(wanted).covers(kept);
  }
  copies.one.remove(copies.none);
  return copies;
}

// Of one file.
RoundSet StoredLog::sound_rounds(const Place& place, const RecordFormat& format, Rounds rounds,
                                 bool by_its_ends) const {
  const auto is_sound = [&](Round round) {
    return !format.sound_prefix(round, read_unchecked(place, format, {round, round + 1})).empty();
  };
  RoundSet sound;
  if (by_its_ends && !rounds.empty() && is_sound(rounds.first) && is_sound(rounds.end - 1)) {
    sound.add(rounds);
    return sound;
  }
  while (!rounds.empty()) {
    const Buffer records = read_unchecked(place, format, rounds);
    const Round whole = format.count(format.sound_prefix(rounds.first, records));
    sound.add({rounds.first, rounds.first + whole});
    for (Round i = whole; i < format.count(records); ++i) {
      if (format.is_sound(rounds.first, records, i)) sound.add({rounds.first + i, rounds.first + i + 1});
    }
    rounds.first += std::max<Round>(1, format.count(records));
  }
  return sound;
}

// An agent acts on a plan while it is still writing it to its folder.
Round StoredLog::first_of_later_epochs() const {
  const Tail& tail = layout_.tail;
  Round first = kForever;
  for (const auto& [place, files] : files_) {
    if (std::get<0>(place) >= tail.epoch + (tail.state == TailState::idle ? 0 : 1))
      first = std::min(first, files.begin()->first);
  }
  return first;
}

// Some have a record for it, and too few lack one to rule it out. A torn one counts only beside a sound one.
// As in a seal, so many denials are set aside as there may be old disks; see coordinator/logs/seal.hpp.
bool StoredLog::may_have_been_saved(Round round, const std::vector<Holder>& known) const {
  std::size_t sound = 0;
  std::size_t torn = 0;
  std::size_t lacking = 0;
  for (const Holder& member : known) {
    const RecordFormat& format = tail_coder_.format(member.shard);
    const Buffer record = records_on(member, {round, round + 1});
    if (record.empty()) {
      ++lacking;
    } else if (format.is_sound(round, record, 0)) {
      ++sound;
    } else if (format.may_be_torn(round, record, 0)) {
      ++torn;
    }
  }
  const Code code = layout_.tail.ensemble.code;
  const std::size_t denials = lacking + (sound >= code.k ? 0 : torn);
  const std::ptrdiff_t absent = code.n - std::ssize(known);
  const std::ptrdiff_t decayed = std::ssize(known) - static_cast<std::ptrdiff_t>(sound + torn + lacking);
  const std::size_t old = std::max<std::ptrdiff_t>(0, std::max<std::ptrdiff_t>(1, code.w - code.k - absent) - decayed);
  return denials < std::min(known.size(), code.veto() + old);
}

// Folders that are gone are taken to have had it, and so is one whose record has decayed.
bool StoredLog::is_on_a_quorum(Round round, const std::vector<Holder>& present) const {
  const auto lacks_it = [&](const Holder& member) {
    const RecordFormat& format = tail_coder_.format(member.shard);
    const Buffer record = records_on(member, {round, round + 1});
    return record.empty() || (!format.is_sound(round, record, 0) && format.may_be_torn(round, record, 0));
  };
  return std::cmp_less(std::ranges::count_if(present, lacks_it), layout_.tail.ensemble.code.veto());
}

Round StoredLog::commit_mark_on(const Holder& member) const {
  const auto files = files_.find({layout_.tail.epoch, member.shard, member.machine});
  if (files == files_.end()) return 0;
  const RecordFormat& format = tail_coder_.format(member.shard);
  for (auto file = files->second.rbegin(); file != files->second.rend(); ++file) {
    const auto& [first, found] = *file;
    for (Round round = first + size_of(found.path) / format.narrowed(found.slot).record_bytes(); round-- > first;) {
      const Buffer record = format.sound_prefix(round, records_on(member, {round, round + 1}));
      if (!record.empty()) return format.commit_mark(round, record, 0);
    }
  }
  return 0;
}

Buffer StoredLog::read_unchecked(const Place& place, const RecordFormat& format, Rounds wanted) const {
  const auto files = files_.find(place);
  if (files == files_.end() || files->second.begin()->first > wanted.first) return {};
  const auto& [first, file] = *std::prev(files->second.upper_bound(wanted.first));
  const Round count = std::min(wanted.count(), format.fit(kLogBatchBytes));
  const std::size_t record_bytes = format.narrowed(file.slot).record_bytes();
  const Buffer stored = read_if_possible(file.path, (wanted.first - first) * record_bytes, count * record_bytes);
  return format.slice(format.widen(stored, file.slot), 0);
}

Buffer StoredLog::records_on(const Holder& member, Rounds wanted) const {
  return read_unchecked({layout_.tail.epoch, member.shard, member.machine}, tail_coder_.format(member.shard), wanted);
}

Round StoredLog::sound_end_on(const Holder& member, Round from) const {
  const RecordFormat& format = tail_coder_.format(member.shard);
  return from + format.count(format.sound_prefix(from, records_on(member, {from, kForever})));
}

// From any folder that has some of it, listed or not.
std::optional<Frames> StoredLog::decode(const Segment& segment, Rounds wanted) const {
  const ErasureCoder codes = coder(segment);
  std::map<Shard, Frames> shards;
  for (const auto& [place, files] : files_) {
    const auto [epoch, shard, machine] = place;
    if (epoch != segment.epoch || shard > segment.code.n || shards.contains(shard)) continue;
    const RecordFormat& format = codes.format(shard);
    const Frames frames{wanted.first, format, format.sound_prefix(wanted.first, read_unchecked(place, format, wanted))};
    if (frames.records.empty()) continue;
    if (shard == kWhole) return frames;
    shards.emplace(shard, frames);
    if (shards.size() < segment.code.k) continue;
    const Frames decoded = codes.decode(shards);
    return decoded.records.empty() ? std::nullopt : std::optional(decoded);
  }
  return std::nullopt;
}

Frames StoredLog::read(Rounds wanted) const {
  if (!layout_.keeps({wanted.first, wanted.first + 1})) {
    throw Failure(fmt::format("{} starts at round {}: earlier rounds were trimmed", layout_.title(), layout_.trimmed));
  }
  const Segment segment = layout_.segment_of(wanted.first);
  wanted = wanted.within(segment.rounds).within({0, layout_.kept(wanted).reach(wanted.first)});
  if (const auto frames = decode(segment, wanted)) return *frames;
  Rounds gap{wanted.first, wanted.first + 1};
  while (gap.end < wanted.end && !decode(segment, {gap.end, gap.end + 1})) ++gap.end;
  RoundSet lost;
  lost.add(gap);
  throw Failure(fmt::format("{} has lost every copy of rounds {}", layout_.title(), lost.to_string()));
}

}  // namespace tidelock
