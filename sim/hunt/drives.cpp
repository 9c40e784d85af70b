#include "hunt/drives.hpp"

#include <bit>

#include "world/violation.hpp"

namespace tidelock::sim {
namespace {

Buffer borrow(std::string_view bytes) { return {nullptr, std::as_bytes(std::span(bytes))}; }

std::optional<LogFileName> log_file(const std::string& path) {
  return LogFileName::parse(path.substr(path.rfind('/') + 1));
}

RecordFormat format_of(const Plan& plan, const LogFileName& file) {
  return {plan.run, file.log, file.epoch, plan.logs[file.log].frame_bytes};
}

// The segments as far as they have not been trimmed, the tail last.
std::vector<Segment> kept_segments(const LogLayout& layout) {
  std::vector<Segment> segments = layout.sealed;
  segments.push_back({layout.tail.epoch, {layout.tail.first, kForever}, layout.tail.holders()});
  for (Segment& segment : segments) segment.rounds.first = std::max(segment.rounds.first, layout.trimmed);
  return segments;
}

}  // namespace

Drives::Drives(SimCluster& cluster) : cluster_(cluster) {
  for (std::size_t i = 0; i < cluster.machines().size(); ++i) {
    cluster.machines()[i].computer().drive().on_durable = std::bind_front(&Drives::note_synced, this, i);
  }
}

void Drives::note_synced(std::size_t machine, const std::string& path, std::uint64_t offset, std::size_t size) {
  const Buffer bytes = borrow(cluster_.machines()[machine].computer().drive().durable(path)->substr(offset, size));
  const auto file = log_file(path);
  if (!file) {
    for (const Snapshot& snapshot : open_bundle(cluster_.plan().run, bytes))
      snapshots_[{snapshot.cut, snapshot.node}] |= 1U << machine;
    return;
  }
  const RecordFormat format = format_of(cluster_.plan(), *file);
  const Round first = file->first + offset / format.record_bytes();
  std::vector<Synced>& synced = records_[{file->log, file->epoch}];
  synced.resize(std::max(synced.size(), first + format.count(bytes)));
  for (Round i = 0; i < format.count(bytes); ++i) {
    if (!format.is_sound(first, bytes, i)) continue;
    Synced& record = synced[first + i];
    const std::uint32_t sum = checksum(format.frame(bytes, i));
    check(record.on == 0 || record.sum == sum, "write-once", "{} has other bytes for round {}", path, first + i);
    record = {record.on | 1U << machine, sum};
  }
}

bool Drives::was_on_two(EpochKey key, Round round) const {
  const auto found = records_.find(key);
  return found != records_.end() && round < found->second.size() && std::popcount(found->second[round].on) >= 2;
}

bool Drives::synced_twice(LogId log, Round round, std::optional<ByteView> frame) const {
  return std::any_of(records_.lower_bound({log, 0}), records_.lower_bound({log + 1, 0}), [&](const auto& epoch) {
    return was_on_two(epoch.first, round) && (!frame || epoch.second[round].sum == checksum(*frame));
  });
}

bool Drives::snapshot_synced_twice(Round cut, NodeId node) const {
  const auto found = snapshots_.find({cut, node});
  return found != snapshots_.end() && std::popcount(found->second) >= 2;
}

Drives::Stock Drives::stock_of(const Drive::Image& image) const {
  Stock stock;
  for (const auto& [path, content] : image) {
    const Buffer bytes = borrow(content);
    if (const auto file = log_file(path)) {
      const RecordFormat format = format_of(cluster_.plan(), *file);
      RoundSet& rounds = stock.records[{file->log, file->epoch}];
      for (Round i = 0; i < format.count(bytes); ++i) {
        if (format.is_sound(file->first, bytes, i)) rounds.add({file->first + i, file->first + i + 1});
      }
    } else {
      for (const Snapshot& snapshot : open_bundle(cluster_.plan().run, bytes))
        stock.snapshots.emplace(snapshot.cut, snapshot.node);
    }
  }
  return stock;
}

std::map<std::string, Drives::Stock> Drives::all_stock() const {
  std::map<std::string, Stock> all;
  for (const SimMachine& machine : cluster_.machines()) {
    all[machine.computer().name()] = stock_of(machine.computer().drive().snapshot());
  }
  return all;
}

std::vector<RoundSet> Drives::held(int copies) const {
  std::map<std::string, Stock> all = all_stock();
  const Plan& plan = cluster_.plan();
  std::vector<RoundSet> held(plan.logs.size());
  for (LogId log = 0; log < plan.logs.size(); ++log) {
    for (const Segment& segment : kept_segments(plan.logs[log])) {
      RoundSet once;
      RoundSet twice;
      for (const MachineId holder : segment.holders) {
        const RoundSet& has = all[plan.machines[holder].name].records[{log, segment.epoch}];
        for (const Rounds run : has.runs()) {
          for (const Rounds other : once.runs()) twice.add(run.within(other));
        }
        once.add(has);
      }
      for (const Rounds run : (copies == 1 ? once : twice).runs()) held[log].add(run.within(segment.rounds));
    }
  }
  return held;
}

// Every other holder must have what is destroyed, since the coordinator may be about to forget any one of them.
bool Drives::keeps_records(const std::string& victim, std::map<std::string, Stock>& now, Stock& after,
                           bool silently) const {
  const Plan& plan = cluster_.plan();
  for (LogId log = 0; log < plan.logs.size(); ++log) {
    std::vector<Segment> segments = kept_segments(plan.logs[log]);
    for (const Abandoned& old : plan.logs[log].abandoned) {
      segments.push_back({old.epoch, {plan.logs[log].trimmed, kForever}, {old.pair[0].machine, old.pair[1].machine}});
    }
    for (const Segment& segment : segments) {
      const EpochKey key{log, segment.epoch};
      for (const Rounds run : now[victim].records[key].runs()) {
        const Rounds at_risk = run.within(segment.rounds);
        for (Round round = at_risk.first; round < at_risk.end; ++round) {
          const auto has = [&](Stock& stock) { return stock.records[key].reach(round) > round; };
          const auto lacks = [&](MachineId holder) { return !has(now[plan.machines[holder].name]); };
          if (!has(after) && (silently || was_on_two(key, round)) && std::ranges::any_of(segment.holders, lacks)) {
            return false;
          }
        }
      }
    }
  }
  return true;
}

bool Drives::can_spare(const SimMachine& machine, const Drive::Image& after, bool silently) const {
  const std::string& victim = machine.computer().name();
  std::map<std::string, Stock> now = all_stock();
  Stock left = stock_of(after);
  if (!keeps_records(victim, now, left, silently)) return false;
  if (cluster_.plan().options.retain == kForever) return true;  // Any checkpoint can be computed again.
  return std::ranges::all_of(now[victim].snapshots, [&](const SnapshotKey& snapshot) {
    const auto copies =
        std::ranges::count_if(now, [&](const auto& each) { return each.second.snapshots.contains(snapshot); });
    return left.snapshots.contains(snapshot) || copies >= 2 ||
           (!silently && !snapshot_synced_twice(snapshot.first, snapshot.second));
  });
}

bool Drives::has_trace(EpochKey key, Round round) const {
  for (const SimMachine& machine : cluster_.machines()) {
    for (const auto& [path, bytes] : machine.computer().drive().snapshot()) {
      const auto file = log_file(path);
      if (!file || EpochKey{file->log, file->epoch} != key || file->first > round) continue;
      if (round < file->first + format_of(cluster_.plan(), *file).count(borrow(bytes))) return true;
    }
  }
  return false;
}

void Drives::erase(LogId log, Round round) {
  for (const SimMachine& machine : cluster_.machines()) {
    Drive& drive = machine.computer().drive();
    drive.settle_removals();
    for (const std::string& path : drive.paths()) {
      const auto file = log_file(path);
      if (!file || file->log != log || file->first > round) continue;
      const RecordFormat format = format_of(cluster_.plan(), *file);
      const std::size_t record_bytes = format.record_bytes();
      const std::uint64_t offset = (round - file->first) * record_bytes;
      if (offset + record_bytes > drive.visible(path)->size()) continue;
      if (!format.is_sound(file->first, borrow(*drive.visible(path)), round - file->first)) continue;
      drive.flip_bit(path, 8 * offset + cluster_.world().random().below(8 * record_bytes));
    }
  }
}

}  // namespace tidelock::sim
