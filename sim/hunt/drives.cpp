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
  return sim::format_of(plan.run, file, plan.logs[file.log].frame_bytes);
}

// The segments as far as they have not been trimmed, the tail last.
std::vector<Segment> kept_segments(const LogLayout& layout) {
  std::vector<Segment> segments = layout.sealed;
  segments.push_back(layout.tail.as_segment());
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
  const std::string_view all = *cluster_.machines()[machine].computer().drive().durable(path);
  const auto file = log_file(path);
  if (!file) {
    for (const Snapshot& snapshot : open_bundle(cluster_.plan().run, borrow(all)))
      snapshots_[{snapshot.cut, snapshot.node}] |= 1U << machine;
    return;
  }
  const RecordFormat format = format_of(cluster_.plan(), *file);
  const Round first = file->first + offset / format.narrowed(file->slot).record_bytes();
  const Buffer bytes = format.widen(borrow(all.substr(offset, size)), file->slot);
  std::vector<Sighting>& seen = records_[{file->log, file->epoch}];
  seen.resize(std::max(seen.size(), first + format.count(bytes)));
  for (Round i = 0; i < format.count(bytes); ++i) {
    if (!format.is_sound(first, bytes, i)) continue;
    check(seen[first + i].add(machine, *file, cluster_.plan().logs[file->log].frame_bytes, format.frame(bytes, i),
                              format.is_packed(bytes, i)),
          "write-once", "{} has other bytes for round {}", path, first + i);
  }
}

bool Drives::was_redundant(EpochKey key, Round round) const {
  const auto found = records_.find(key);
  return found != records_.end() && round < found->second.size() && found->second[round].survives(1);
}

bool Drives::was_saved(LogId log, Round round, std::optional<ByteView> frame) const {
  const Epoch tail = cluster_.plan().logs[log].tail.epoch;
  return std::any_of(records_.lower_bound({log, 0}), records_.lower_bound({log + 1, 0}), [&](const auto& epoch) {
    if (!was_redundant(epoch.first, round)) return false;
    const Sighting& seen = epoch.second[round];
    // Only a seal may settle for less than the code's quorum, when few machines are left.
    return (epoch.first.second != tail || !seen.is_coded() || seen.survives(2)) && (!frame || seen.fits(*frame));
  });
}

bool Drives::snapshot_synced_twice(Round cut, NodeId node) const {
  const auto found = snapshots_.find({cut, node});
  return found != snapshots_.end() && std::popcount(found->second) >= 2;
}

std::vector<Machines> Drives::ever_synced_from(Round cut, NodeId node) const {
  std::vector<Machines> holders;
  for (auto each = snapshots_.lower_bound({cut, 0}); each != snapshots_.end(); ++each) {
    if (each->first.second == node) holders.push_back(each->second);
  }
  return holders;
}

Drives::Stock Drives::stock_of(const Drive::Image& image) const {
  Stock stock;
  for (const auto& [path, content] : image) {
    const Buffer bytes = borrow(content);
    if (const auto file = log_file(path)) {
      const RecordFormat format = format_of(cluster_.plan(), *file);
      RoundSet& rounds = stock.records[{file->log, file->epoch}][file->shard];
      const Buffer records = format.widen(bytes, file->slot);
      for (Round i = 0; i < format.count(records); ++i) {
        if (format.is_sound(file->first, records, i)) rounds.add({file->first + i, file->first + i + 1});
      }
    } else {
      for (const Snapshot& snapshot : open_bundle(cluster_.plan().run, bytes))
        stock.snapshots.emplace(snapshot.cut, snapshot.node);
    }
  }
  return stock;
}

bool Drives::Stock::has(EpochKey key, Shard shard, Round round) const {
  const auto epoch = records.find(key);
  return epoch != records.end() && epoch->second.contains(shard) && epoch->second.at(shard).reach(round) > round;
}

Drives::Stocks Drives::all_stock() const {
  Stocks all;
  for (const SimMachine& machine : cluster_.machines()) all.push_back(stock_of(machine.computer().drive().snapshot()));
  return all;
}

std::size_t Drives::index_of(const std::string& machine) const {
  const auto name = [](const SimMachine& each) { return each.computer().name(); };
  return std::ranges::find(cluster_.machines(), machine, name) - cluster_.machines().begin();
}

Spread Drives::spread_of(const Stocks& stocks, LogId log, const Segment& segment, Round round) const {
  Spread spread;
  for (const auto& [machine, shard] : segment.holders) {
    const std::size_t index = index_of(cluster_.plan().machines[machine].name);
    if (stocks[index].has({log, segment.epoch}, shard, round)) spread.on[shard] |= 1U << index;
  }
  return spread;
}

bool Drives::has_decayed_on(Machines machines, EpochKey key, Round round) const {
  if (!records_.contains(key) || round >= records_.at(key).size()) return false;
  const Stocks stocks = all_stock();
  for (std::size_t index = 0; index < stocks.size(); ++index) {
    if ((machines >> index & 1) != 0 && stocks[index].has(key, kWhole, round)) return false;
  }
  return (ever_synced(key, round).machines() & machines) != 0;
}

std::vector<RoundSet> Drives::held(const Losses& losses, Machines gone) const {
  const Stocks stocks = all_stock();
  const Plan& plan = cluster_.plan();
  std::vector<RoundSet> held(plan.logs.size());
  for (LogId log = 0; log < plan.logs.size(); ++log) {
    for (const Segment& segment : kept_segments(plan.logs[log])) {
      const auto history = records_.find({log, segment.epoch});
      const Round end = history == records_.end() ? 0 : std::min(segment.rounds.end, history->second.size());
      for (Round round = segment.rounds.first; round < end; ++round) {
        if (spread_of(stocks, log, segment, round).survives(segment.code.k, losses(segment), gone))
          held[log].add({round, round + 1});
      }
    }
  }
  return held;
}

bool Drives::each_loss(const Stocks& now, const Stocks& after, const Verdict& is_safe) const {
  const Plan& plan = cluster_.plan();
  for (LogId log = 0; log < plan.logs.size(); ++log) {
    std::vector<Segment> segments = kept_segments(plan.logs[log]);
    for (const Abandoned& old : plan.logs[log].abandoned) {
      segments.push_back({old.epoch, {plan.logs[log].trimmed, kForever}, old.ensemble.holders(), old.ensemble.code});
    }
    if (const auto& next = plan.logs[log].tail.successor)
      segments.push_back(
          {next->epoch, {plan.logs[log].trimmed, kForever}, next->ensemble.holders(), next->ensemble.code});
    for (const Segment& segment : segments) {
      const auto history = records_.find({log, segment.epoch});
      const Round end = history == records_.end() ? 0 : std::min(segment.rounds.end, history->second.size());
      for (Round round = segment.rounds.first; round < end; ++round) {
        const Spread left = spread_of(after, log, segment, round);
        if (left.on == spread_of(now, log, segment, round).on) continue;
        Machines lost = 0;  // Now or earlier. The coordinator may believe that they have it.
        for (const auto& [machine, shard] : segment.holders) {
          const Machines bit = 1U << index_of(plan.machines[machine].name);
          lost |= bit & history->second[round].spread().on[shard] & ~left.on[shard];
        }
        if (!is_safe(log, segment, round, left, lost)) return false;
      }
    }
  }
  return true;
}

bool Drives::keeps_snapshots(const Stocks& now, const Stocks& after, bool silently) const {
  if (cluster_.plan().options.retain == kForever) return true;  // Any checkpoint can be computed again.
  return std::ranges::all_of(now, [&](const Stock& stock) {
    return std::ranges::all_of(stock.snapshots, [&](const SnapshotKey& snapshot) {
      return std::ranges::any_of(after, [&](const Stock& each) { return each.snapshots.contains(snapshot); }) ||
             (!silently && !snapshot_synced_twice(snapshot.first, snapshot.second));
    });
  });
}

bool Drives::can_spare(const SimMachine& machine, const Drive::Image& image, bool silently) const {
  const Stocks now = all_stock();
  Stocks after = now;
  after[index_of(machine.computer().name())] = stock_of(image);
  const auto is_safe = [&](LogId log, const Segment& segment, Round round, const Spread& left, Machines lost) {
    return (!silently && !was_redundant({log, segment.epoch}, round)) ||
           (std::popcount(lost) == 1 && left.survives(segment.code.k, 0));
  };
  return each_loss(now, after, is_safe) && keeps_snapshots(now, after, silently);
}

bool Drives::can_spare_all(const std::vector<SimMachine*>& machines) const {
  const Stocks now = all_stock();
  Stocks after = now;
  Machines all = 0;
  for (const SimMachine* machine : machines) {
    after[index_of(machine->computer().name())] = {};
    all |= 1U << index_of(machine->computer().name());
  }
  // The coordinator may be about to forget a drained machine, a whole copy, or a second holder of some shard.
  Machines drained = 0;
  for (const auto& [id, standing] : cluster_.map().standings)
    drained |= 1U << index_of(cluster_.plan().machines[id].name);
  const auto is_safe = [&](LogId log, const Segment& segment, Round round, Spread left, Machines lost) {
    if (!was_redundant({log, segment.epoch}, round)) return true;
    if (std::popcount(lost) == 1) return left.survives(segment.code.k, 0);
    if ((lost & ~all) != 0 || (std::popcount(lost) > 2 && segment.rounds.end == kForever)) return false;
    const Spread before = spread_of(now, log, segment, round);
    if (segment.code.is_mirror()) return segment.holders.size() == 3 && left.survives(1, 0, drained);
    for (Shard shard = 0; shard <= segment.code.n; ++shard)
      left.on[shard] *= shard != kWhole && left.on[shard] == before.on[shard];
    return left.survives(segment.code.k, 0, drained);
  };
  return each_loss(now, after, is_safe) && keeps_snapshots(now, after, false);
}

std::size_t Drives::traces(EpochKey key, Round round) const {
  return std::ranges::count_if(cluster_.machines(), [&](const SimMachine& machine) {
    return std::ranges::any_of(machine.computer().drive().snapshot(), [&](const auto& entry) {
      const auto file = log_file(entry.first);
      return file && EpochKey{file->log, file->epoch} == key && file->first <= round &&
             round < file->first + format_of(cluster_.plan(), *file).narrowed(file->slot).count(borrow(entry.second));
    });
  });
}

void Drives::erase(LogId log, Round round) {
  for (const SimMachine& machine : cluster_.machines()) {
    Drive& drive = machine.computer().drive();
    drive.settle_removals();
    for (const std::string& path : drive.paths()) {
      const auto file = log_file(path);
      if (!file || file->log != log || file->first > round) continue;
      const RecordFormat format = format_of(cluster_.plan(), *file);
      const std::size_t record_bytes = format.narrowed(file->slot).record_bytes();
      const std::uint64_t offset = (round - file->first) * record_bytes;
      if (offset + record_bytes > drive.visible(path)->size()) continue;
      if (!format.is_sound(file->first, format.widen(borrow(*drive.visible(path)), file->slot), round - file->first))
        continue;
      drive.flip_bit(path, 8 * offset + cluster_.world().random().below(8 * record_bytes));
    }
  }
}

}  // namespace tidelock::sim
