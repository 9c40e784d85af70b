#include "cluster/cluster_map.hpp"

#include <fmt/format.h>

#include "core/codec.hpp"

namespace tidelock {
namespace {

struct WholeMap {
  Buffer record;
  std::map<RunId, Plan> runs;
  TL_FIELDS(record, runs)
};

// In the first encodings a machine, such as the coordinator, had a field less.
bool is_last_of_earlier_format(const Buffer& bytes) {
  constexpr std::size_t kCoordinator = 3;
  constexpr std::size_t kMachineFields = 9;
  const msgpack::object_handle record = unpack(bytes);
  const msgpack::object_array& fields = record->via.array;
  return fields.size == std::tuple_size_v<decltype(ClusterRecord().earlier_fields())> &&
         fields.ptr[kCoordinator].type == msgpack::type::ARRAY &&
         fields.ptr[kCoordinator].via.array.size == kMachineFields;
}

struct Format {
  std::uint32_t version = 0;
  TL_FIELDS(version)
};

}  // namespace

bool ClusterRecord::has_admitted(const Machine& agent) const {
  const MachineId id = find_machine(agent.name);
  return id != kNoMachine && machines[id].incarnation == agent.incarnation;
}

std::size_t ClusterRecord::disks_missing_since(Sequence then) const {
  return unheard.size() + std::ranges::count_if(given_up, [&](const auto& disk) { return disk.second > then; });
}

bool ClusterRecord::awaits_lone_disk() const {
  if (unheard.size() != 1 || !doubts_heard_disks) return false;
  const MachineId id = unheard.begin()->first;
  return machines[id].cores > 0 && standing(id) != Standing::forgotten;
}

std::size_t ClusterRecord::in_service() const {
  std::size_t count = 0;
  for (MachineId id = 0; id < machines.size(); ++id)
    count += machines[id].cores > 0 && standing(id) == Standing::in_service ? 1 : 0;
  return count;
}

void ClusterRecord::give_up_disk(MachineId id) {
  const auto disk = unheard.extract(id);
  // One that is missing alone hides nothing, and must not count towards the next recovery's.
  if (disk && !(unheard.empty() && given_up.empty())) given_up[disk.mapped()] = sequence() + 1;
}

bool ClusterRecord::knows_disk(DiskId disk) const {
  if (is_foreign(disk)) return false;
  for (MachineId machine = 0; machine < machines.size(); ++machine) {
    if (machines[machine].disk == disk && standing(machine) != Standing::forgotten) return true;
  }
  return given_up.contains(disk) || std::ranges::any_of(unheard, [&](const auto& each) { return each.second == disk; });
}

std::uint64_t ClusterRecord::next_order(const Plan& plan, Duration unix_time) {
  const auto now_us = static_cast<std::uint64_t>(std::max(unix_time, 0ns) / 1us);
  return last_order = std::max({now_us, last_order + 1, plan.orders + 1, history.recovered_at + 1});
}

void ClusterMap::share_machines() {
  for (auto& [run, plan] : runs) plan.machines = machines;
}

void refuse_record_format(std::uint32_t format) {
  throw Failure(
      fmt::format("the cluster's record has format {}, and this tidelock reads {}{}; use one version everywhere",
                  format, kRecordFormat, format == kEarlierRecordFormat ? ", and only the last kind of that" : ""));
}

std::uint32_t format_of_record(const Buffer& bytes) { return decode<Format>(bytes).version; }

ClusterRecord decode_record(const Buffer& bytes) {
  const std::uint32_t format = format_of_record(bytes);
  if (format > kRecordFormat || format < kEarlierRecordFormat ||
      (format == kEarlierRecordFormat && !is_last_of_earlier_format(bytes)))
    refuse_record_format(format);
  auto record = decode<ClusterRecord>(bytes);
  record.format = kRecordFormat;
  const auto known = [&](const auto& entry) { return entry.first < record.machines.size(); };
  well_formed(std::ranges::all_of(record.standings, known) && std::ranges::all_of(record.unheard, known) &&
                  std::ranges::all_of(record.stragglers, known),
              "a record of no machine");
  well_formed(std::ranges::is_sorted(record.history.terms, {}, &Position::sequence), "terms out of order");
  return record;
}

ClusterMap decode_map(const Buffer& bytes) {
  auto whole = decode<WholeMap>(bytes);
  ClusterMap map{decode_record(whole.record), std::move(whole.runs)};
  map.share_machines();
  for (const auto& [run, plan] : map.runs) {
    well_formed(plan.run == run && map.open.contains(run), "a plan under another run's id");
    check_plan(plan);
  }
  return map;
}

Buffer encode_map(const ClusterMap& map) { return encode(WholeMap{encode<ClusterRecord>(map), map.runs}); }

}  // namespace tidelock
