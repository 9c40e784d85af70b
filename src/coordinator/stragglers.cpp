#include "coordinator/stragglers.hpp"

namespace tidelock {
namespace {
constexpr Duration kRestAfterSilence = 1s;
constexpr Duration kRest = 30s;  // The other symptoms show only under load, so each try may cost a rewind.
constexpr int kMostDoublings = 6;
constexpr Duration kOffenceMemory = 1h;
constexpr Duration kTimeToTell = 1s;  // Whether a smaller share is enough.
constexpr Duration kLongestFailover = 2s;
constexpr std::size_t kMachinesPerStraggler = 50;
}  // namespace

Stragglers::Stragglers(const ClusterRecord& cluster, Time now) : unstuck_at_(now) {
  for (const auto& [id, sentence] : cluster.stragglers) records_[id] = {sentence, now, 1};
}

Duration Stragglers::Record::rest() const {
  return (sentence->symptom == Symptom::silence ? kRestAfterSilence : kRest) *
         (1 << std::min(offences - 1, kMostDoublings));
}

void Stragglers::note_late(MachineId id, Time now) {
  if (records_.contains(id) && records_.at(id).sentence) records_.at(id).rests_since = now;
}

bool Stragglers::is_stuck(const ClusterMap& map, Time now) {
  const auto is_failing_over = [](const auto& run) {
    const auto is_closed = [](const LogLayout& log) { return log.tail.is_being_sealed(); };
    return (run.second.halted && !run.second.ended()) || std::ranges::any_of(run.second.logs, is_closed);
  };
  if (map.phase == Phase::normal && std::ranges::none_of(map.runs, is_failing_over)) unstuck_at_ = now;
  return map.phase != Phase::normal || now - unstuck_at_ > kLongestFailover;
}

// Input survives two losses where it is coded, and otherwise one. A large cluster has mended those before the next.
std::size_t Stragglers::room_to_set_aside(const ClusterRecord& cluster,
                                          const std::vector<const Report*>& reports) const {
  std::size_t workers = 0;
  std::size_t aside = 0;
  for (MachineId id = 0; id < reports.size(); ++id) {
    if (reports[id] == nullptr || reports[id]->machine.cores == 0 || cluster.standing(id) != Standing::in_service)
      continue;
    ++workers;
    const auto record = records_.find(id);
    aside += record != records_.end() && record->second.is_set_aside() ? 1 : 0;
  }
  const std::size_t most = workers < 3                               ? 0
                           : Code::choose(true, workers).is_mirror() ? 1
                                                                     : 2 + workers / kMachinesPerStraggler;
  return most - std::min(most, aside);
}

// One that was set aside a while ago may be well by now, and this one is certainly not.
bool Stragglers::make_room(Time now) {
  const auto since = [](const auto& entry) { return entry.second.is_set_aside() ? entry.second.rests_since : kNever; };
  Record& oldest = std::ranges::min_element(records_, {}, since)->second;
  if (!oldest.is_set_aside() || now - oldest.rests_since < oldest.rest() / 3) return false;
  oldest.sentence.reset();
  return true;
}

void Stragglers::update(ClusterMap& map, const std::vector<const Report*>& reports, Time now) {
  const bool stuck = is_stuck(map, now);
  for (auto& [id, record] : records_) {
    if (!record.sentence) continue;
    const bool is_gone = id >= reports.size() || reports[id] == nullptr;
    const bool restarted = !is_gone && reports[id]->machine.incarnation != record.sentence->incarnation;
    if (restarted) record.offences = 0;
    if (restarted || stuck || now - record.rests_since >= record.rest()) record.sentence.reset();
  }
  std::erase_if(records_, [&](const auto& entry) {
    return !entry.second.sentence && now - entry.second.rests_since > kOffenceMemory;
  });

  for (auto [id, symptom, percent_kept] : std::exchange(accusations_, {})) {
    if (stuck || id >= reports.size() || reports[id] == nullptr) continue;
    Record& record = records_[id];
    if (record.is_set_aside() || (record.sentence && percent_kept > 0 && now - record.rests_since < kTimeToTell))
      continue;
    if (record.sentence) percent_kept = 0;  // Even its share was too much.
    if (room_to_set_aside(map, reports) == 0 && !make_room(now)) continue;
    record = {Straggler{reports[id]->machine.incarnation, symptom, percent_kept}, now, record.offences + 1};
  }

  map.stragglers.clear();
  for (const auto& [id, record] : records_) {
    if (record.sentence && id < map.machines.size()) map.stragglers[id] = *record.sentence;
  }
}

}  // namespace tidelock
