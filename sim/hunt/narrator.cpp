#include "hunt/narrator.hpp"

namespace tidelock::sim {
namespace {

std::string names(const Plan& plan, const std::vector<MachineId>& ids) {
  std::string text;
  for (const MachineId id : ids) text += (text.empty() ? "" : " ") + plan.machines[id].name;
  return text;
}

std::string describe(const Plan& plan, const Segment& segment) {
  std::string text =
      fmt::format(" | e{:x} {}-{} k{}", segment.epoch, segment.rounds.first,
                  segment.rounds.end == kForever ? "" : std::to_string(segment.rounds.end), segment.code.k);
  for (const auto& [machine, shard] : segment.holders)
    text += " " + plan.machines[machine].name + (shard == kWhole ? "" : fmt::format(":{}", shard));
  return text;
}

std::string describe(const Plan& plan, const LogLayout& log) {
  static constexpr const char* kStates[] = {"open", "sealing", "copying", "idle"};
  const Tail& tail = log.tail;
  std::string text = fmt::format("{} trimmed {} lost [{}]", log.title(), log.trimmed, log.lost.to_string());
  for (const Segment& segment : log.sealed) text += describe(plan, segment);
  for (const Abandoned& old : log.abandoned) text += fmt::format(" | e{:x} abandoned below {}", old.epoch, old.ceiling);
  text += describe(plan, tail.as_segment()) + " " + kStates[static_cast<int>(tail.state)];
  if (tail.successor) text += fmt::format(", to be followed by e{:x}", tail.successor->epoch);
  return tail.state == TailState::copying ? fmt::format("{} {}-{}", text, tail.copy.first, tail.copy.end) : text;
}

}  // namespace

void narrate(const ClusterRecord& cluster, const Plan& before, const Plan& plan) {
  if (!spdlog::should_log(spdlog::level::info)) return;
  std::vector<MachineId> up;
  for (MachineId id = 0; id < plan.machines.size(); ++id) {
    if (plan.machines[id].up) up.push_back(id);
  }
  spdlog::info("PLAN by {}: up [{}], state {}, generation {}{} from {} on [{}]", cluster.coordinator.name,
               names(plan, up), static_cast<int>(plan.state), plan.generation, plan.halted ? " halted" : "",
               fmt::join(plan.cuts, ","), names(plan, plan.placement));
  for (LogId log = 0; log < plan.logs.size(); ++log) {
    if (log >= before.logs.size() || before.logs[log] != plan.logs[log])
      spdlog::info("  {}", describe(plan, plan.logs[log]));
  }
}

void narrate(ClusterMap& told, const ClusterMap& map) {
  static constexpr const char* kPhases[] = {"normal", "suspended", "recovering"};
  if (!spdlog::should_log(spdlog::level::info)) return;
  std::string machines;
  for (MachineId id = 0; id < map.machines.size(); ++id) {
    machines += fmt::format(" {}{}{}{}", map.machines[id].name, map.machines[id].up ? "" : "/down",
                            map.unheard.contains(id) ? "/unheard" : "", map.standings.contains(id) ? "/out" : "");
  }
  spdlog::info("MAP {} by {}: {},{}", map.sequence(), map.coordinator.name, kPhases[static_cast<int>(map.phase)],
               machines);
  for (const auto& [run, plan] : told.runs) {
    if (!map.runs.contains(run)) spdlog::info("CLOSED {} {:x}", plan.name, run);
  }
  for (const auto& [run, plan] : map.runs) {
    if (told.runs[run].version == plan.version) continue;
    spdlog::info("RUN {} {:x}, submission {:x}, order {}{}", plan.name, run, plan.submission, plan.orders,
                 plan.unproven ? ", unproven" : "");
    narrate(map, told.runs[run], plan);
  }
  told = map;
}

}  // namespace tidelock::sim
