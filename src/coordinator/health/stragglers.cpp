#include "coordinator/health/stragglers.hpp"

#include "cluster/service.hpp"

namespace tidelock {
namespace {
constexpr Duration kRestAfterSilence = 1s;
// If it had not stood still, it may be losing packets, and few of its reports are hit in a second.
constexpr Duration kRestAfterSilentNetwork = 4s;
constexpr Duration kRest = 30s;  // The other symptoms show only under load, so each try may cost a rewind.
constexpr int kMostDoublings = 6;
constexpr Duration kOffenceMemory = 1h;
constexpr Duration kDoubtAfterRest = 600s;
constexpr std::size_t kMachinesPerSlowDisk = 16;
constexpr Duration kTimeToTell = 1s;  // Whether a smaller share is enough.
constexpr int kRoomyDisksNeeded = 3;  // Two to save on, and the one that may be set aside next.
constexpr Duration kLongestFailover = 2s;
constexpr std::size_t kMachinesPerStraggler = 50;
constexpr std::uint32_t kLongStallMs = 40;
constexpr Duration kLongestBusySpell = 5s;  // Every agent is busy for a moment at a rewind.

// Machines that share a starved host are late in turn, each for long enough to stand out.
bool most_are_starved(const Roll& roll) {
  const auto starved =
      std::ranges::count_if(roll, [](const Report* each) { return each != nullptr && each->stall_ms >= kLongStallMs; });
  return starved >= 2 && std::cmp_greater_equal(2 * starved, roll.present());
}

// The machines that must be left, or the feeds of some run would wait.
std::size_t least_to_leave(const ClusterMap& map) {
  const auto takes_input = [](const auto& run) {
    const auto is_fed = [](const LogLayout& log) { return log.is_irreplaceable() && !log.borrowed; };
    return run.second.under_way() && std::ranges::any_of(run.second.logs, is_fed);
  };
  return Code::least_machines(std::ranges::any_of(map.runs, takes_input), map.in_service());
}

}  // namespace

Stragglers::Stragglers(Loop& loop, const ClusterRecord& cluster) : loop_(loop) {
  for (const auto& [id, sentence] : cluster.stragglers) {
    const Duration rested = std::clamp<Duration>(loop.unix_time() - sentence.unix_s * 1s, 0s, kOffenceMemory);
    records_[id] = {sentence, loop.now() - (sentence.symptom == Symptom::silence ? 0s : rested), sentence.offences};
  }
}

Duration Stragglers::Record::rest() const {
  const int times = 1 << std::min(offences - 1, kMostDoublings);
  if (sentence->symptom != Symptom::silence) return kRest * times;
  return std::max(kRestAfterSilence * times, stood_still ? 0s : kRestAfterSilentNetwork);
}

bool Stragglers::is_silenced(MachineId id) const {
  const auto record = records_.find(id);
  return record != records_.end() && record->second.sentence && record->second.sentence->symptom == Symptom::silence;
}

void Stragglers::note_late(MachineId id) {
  if (is_silenced(id)) records_.at(id).rests_since = loop_.now();
}

void Stragglers::note_dead(MachineId id) {
  if (is_silenced(id)) records_.at(id).sentence.reset();
}

bool Stragglers::is_doubted(MachineId id) const {
  const auto record = records_.find(id);
  return record != records_.end() && loop_.now() < record->second.doubted_until;
}

bool Stragglers::hold_logs_up(const ClusterMap& map, const Roll& roll) const {
  if (count(map, roll).aside == 0) return false;
  const Racks racks = racks_of(map);
  const auto works = [&](MachineId id) { return roll[id] != nullptr && is_in_service(map, id); };
  const Seats all(racks, works);
  const Seats left(
      racks, [&](MachineId id) { return works(id) && !(records_.contains(id) && records_.at(id).has_no_work()); });
  const auto would_open = [&](bool is_feed) {
    return all.can_open(is_feed, map.in_service()) && !left.can_open(is_feed, map.in_service());
  };
  return (least_to_leave(map) > 2 && would_open(true)) || would_open(false);
}

bool Stragglers::are_needed(const ClusterMap& map, const Roll& roll) {
  const Time now = loop_.now();
  const auto is_failing_over = [](const auto& run) {
    const auto is_closed = [](const LogLayout& log) { return log.tail.is_being_sealed(); };
    return (run.second.halted && !run.second.ended()) || std::ranges::any_of(run.second.logs, is_closed);
  };
  if (std::ranges::none_of(map.runs, is_failing_over)) unstuck_at_ = now;
  const auto has_room = [](const Report* report) { return report != nullptr && !report->disk_full; };
  const auto full =
      std::ranges::count_if(roll, [](const Report* report) { return report != nullptr && report->disk_full; });
  // With nothing to hold back, they would only keep a small cluster short of copies.
  const auto is_busy = [](const auto& run) { return run.second.under_way() || run.second.computes(); };
  const auto leaves_few = [](const Count& all) { return all.aside > 0 && all.workers - all.aside < Code::kWidest; };
  if (std::ranges::none_of(map.runs, is_busy) && leaves_few(count(map, roll))) return true;
  return hold_logs_up(map, roll) || now - unstuck_at_ > kLongestFailover || now - fed_at_ > kLongestBusySpell ||
         (full > 0 && std::ranges::count_if(roll, has_room) < std::ssize(map.stragglers) + kRoomyDisksNeeded);
}

Stragglers::Count Stragglers::count(const ClusterRecord& cluster, const Roll& roll) const {
  Count count;
  for (MachineId id = 0; id < roll.size(); ++id) {
    if (roll[id] == nullptr || roll[id]->machine.cores == 0 || cluster.standing(id) != Standing::in_service) continue;
    ++count.workers;
    const auto record = records_.find(id);
    if (record == records_.end() || !record->second.sentence) continue;
    count.aside += record->second.has_no_work() ? 1 : 0;
    count.slow_disks += record->second.sentence->loses_only_logs() ? 1 : 0;
  }
  return count;
}

// Input survives two losses where it is coded, and otherwise one. A large cluster has mended those before the next.
std::size_t Stragglers::room_to_set_aside(const ClusterMap& map, const Roll& roll) const {
  const auto [workers, aside, slow_disks] = count(map, roll);
  const std::size_t most = workers <= least_to_leave(map)            ? 0
                           : Code::choose(true, workers).is_mirror() ? 1
                                                                     : 2 + workers / kMachinesPerStraggler;
  return most - std::min(most, aside);
}

// One that was set aside a while ago may be well by now, and this one is certainly not.
bool Stragglers::make_room(Time now) {
  const auto since = [](const auto& entry) { return entry.second.has_no_work() ? entry.second.rests_since : kNever; };
  Record& oldest = std::ranges::min_element(records_, {}, since)->second;
  if (!oldest.has_no_work() || now - oldest.rests_since < oldest.rest() / 3) return false;
  oldest.sentence.reset();
  return true;
}

void Stragglers::sentence(Accusation accusation, const ClusterMap& map, const Roll& roll) {
  const Time now = loop_.now();
  auto [id, symptom, percent_kept] = accusation;
  Record& record = records_[id];
  if (record.has_no_work() && symptom == Symptom::network) record.rests_since = now;
  if (record.has_no_work() || (record.sentence && percent_kept > 0 && now - record.rests_since < kTimeToTell)) return;
  if (record.sentence && record.sentence->loses_only_logs() && symptom == Symptom::disk)
    return void(record.sentence->loses_heads = true);
  if (record.sentence) percent_kept = 0;  // Even what it was left with was too much.
  if (percent_kept == 100) {
    const auto [workers, aside, slow_disks] = count(map, roll);
    if (workers <= aside + slow_disks + least_to_leave(map) || slow_disks >= 2 + workers / kMachinesPerSlowDisk) return;
  } else if (room_to_set_aside(map, roll) == 0 && !make_room(now)) {
    return;
  }
  record.offences = static_cast<std::uint8_t>(std::min(record.offences + 1, 1 + kMostDoublings));
  const auto unix_s = static_cast<std::uint32_t>(loop_.unix_time() / 1s);
  record.sentence = {roll[id]->machine.incarnation, symptom, percent_kept, record.offences, unix_s};
  record.rests_since = now;
  record.stood_still = false;
}

void Stragglers::update(ClusterMap& map, Roll& roll, bool calling_roll) {
  const Time now = loop_.now();
  const bool are_fed = !most_are_starved(roll);
  if (are_fed) fed_at_ = now;
  // Until all have called, the cluster seems smaller than it is.
  const bool needed = (are_needed(map, roll) && !calling_roll) || map.phase != Phase::normal;
  for (auto& [id, record] : records_) {
    const bool is_gone = roll[id] == nullptr;
    if (record.sentence && !is_silenced(id))
      std::tie(record.doubted, record.doubted_until) = std::pair(record.sentence->incarnation, now + kDoubtAfterRest);
    if (!is_gone && roll[id]->machine.incarnation != record.doubted) record.doubted_until = {};
    if (!record.sentence) continue;
    const bool restarted = !is_gone && roll[id]->machine.incarnation != record.sentence->incarnation;
    record.stood_still |= !is_gone && roll[id]->stall_ms >= kLongStallMs;
    const bool has_rested =
        now - record.rests_since >= record.rest() && (is_gone ? !is_silenced(id) : roll[id]->hears_coordinator);
    if (restarted) record.offences = 0;
    if (restarted || needed || has_rested) record.sentence.reset();
  }
  std::erase_if(records_, [&](const auto& entry) {
    return !entry.second.sentence && now - entry.second.rests_since > kOffenceMemory;
  });

  for (const Accusation& accusation : std::exchange(accusations_, {})) {
    const bool is_heard = roll[accusation.machine] != nullptr;
    if (!needed && is_heard && (are_fed || accusation.symptom == Symptom::silence)) sentence(accusation, map, roll);
  }

  map.stragglers.clear();
  for (const auto& [id, record] : records_) {
    if (record.sentence && id < map.machines.size()) map.stragglers[id] = *record.sentence;
    if (is_silenced(id) && roll[id] != nullptr) roll.exclude(id, {Exclusion::Cause::straggler});
  }
}

}  // namespace tidelock
