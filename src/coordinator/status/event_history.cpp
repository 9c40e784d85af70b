#include "coordinator/status/event_history.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "core/codec.hpp"

namespace tidelock {
namespace {

// One failure can touch hundreds of things, and must not push all other events out.
std::string list_of(std::string_view noun, const std::vector<std::string>& names) {
  const auto shown = std::span(names).first(std::min<std::size_t>(names.size(), 3));
  const std::string list = fmt::format("{}{} {}", noun, names.size() > 1 ? "s" : "", fmt::join(shown, ", "));
  return shown.size() == names.size() ? list : fmt::format("{} and {} more", list, names.size() - shown.size());
}

void drop_oldest(std::vector<Event>& events) {
  if (events.size() > EventHistory::kMostEvents) events.erase(events.begin(), events.end() - EventHistory::kMostEvents);
}

}  // namespace

EventHistory::EventHistory(Loop& loop, Store& store)
    : loop_(loop), store_(store), ticker_(loop, 250ms, [this] { keep_stored(); }) {
  keep_stored();
}

// What the last coordinator did as it gave way, it had no time to store.
void EventHistory::note_takeover(const ClusterMap& cluster) {
  told_ = cluster;
  if (cluster.history.terms.size() < 2 && cluster.stragglers.empty()) return;
  std::string text = fmt::format("machine {} now coordinates", cluster.coordinator.name);
  for (const auto& [id, straggler] : cluster.stragglers) {
    text += fmt::format("; machine {} {}", cluster.machines[id].name, straggler.describe());
  }
  add(cluster.stragglers.empty() ? Event::Kind::note : Event::Kind::failure, std::move(text));
}

void EventHistory::note_map(const ClusterMap& after) {
  const ClusterMap before = std::exchange(told_, after);
  if (!after.history.includes(before.history.now())) return;  // An old etcd's map tells of no change.
  note_machines(before, after);
  if (before.phase == Phase::recovering && after.phase == Phase::normal) {
    add(Event::Kind::recovery, "the records have been rebuilt from the disks");
  }
  std::erase_if(runs_, [&](const auto& run) { return !after.runs.contains(run.first); });
  for (const auto& [run, plan] : after.runs) {
    if (before.runs.contains(run) && after.phase == Phase::normal) note_run(before.runs.at(run), plan);
  }
}

void EventHistory::note_run(const Plan& before, const Plan& after) {
  note_logs(before, after);
  if (after.generation == 1 && before.generation != 1) add(Event::Kind::note, "the graph starts", &after);
  if (after.generation > 1 && after.generation != before.generation) {
    const std::string which = fmt::format(", for {} of its {} nodes", std::ranges::count(after.cells, after.generation),
                                          after.placement.size());
    add(Event::Kind::note,
        fmt::format("the graph rewinds to round {}{}", std::ranges::min(after.cuts),
                    after.has_kept_cells() ? which : ""),
        &after);
    runs_[after.run].rewound_at = runs_[after.run].rewound_at.value_or(loop_.now());
  }
  if (after.state == RunState::deleted && before.state != after.state)
    add(Event::Kind::note, "run " + after.name + " was deleted");
  if (after.state == RunState::failed_but_logging && !before.failed())
    add(Event::Kind::failure, "the graph has failed, and the feeds are still logged: " + after.failure, &after);
  if (after.under_way() || !before.under_way()) return;
  if (after.failure.empty() || before.failed()) return add(Event::Kind::note, "the observation has ended", &after);
  add(Event::Kind::failure, "the observation has ended: " + after.failure, &after);
}

std::vector<Event> EventHistory::events(RunId run) const {
  std::vector<Event> events = events_;
  std::erase_if(events, [&](const Event& event) { return event.run != 0 && event.run != run; });
  return events;
}

void EventHistory::note_machines(const ClusterRecord& before, const ClusterRecord& after) {
  std::vector<std::string> joined, lost, back;
  for (MachineId id = 0; id < after.machines.size(); ++id) {
    const Machine& now = after.machines[id];
    if (id >= before.machines.size()) {
      joined.push_back(now.name);
      continue;
    }
    const Machine& was = before.machines[id];
    const bool is_straggler = after.stragglers.contains(id);
    if (is_straggler && (!before.stragglers.contains(id) || before.stragglers.at(id) != after.stragglers.at(id))) {
      add(Event::Kind::failure, fmt::format("machine {} {}", now.name, after.stragglers.at(id).describe()));
    } else if (before.percent_kept(id) > 0 && before.stragglers.contains(id) && !is_straggler) {
      add(Event::Kind::recovery, fmt::format("machine {} may have all its work again", now.name));
    }
    const bool restarted = was.incarnation != now.incarnation;
    if (was.up && (!now.up || restarted)) lost.push_back(now.name);
    if (now.up && (!was.up || restarted)) back.push_back(now.name);
  }
  if (!joined.empty()) add(Event::Kind::note, list_of("machine", joined) + " joined");
  if (!lost.empty()) add(Event::Kind::failure, list_of("machine", lost) + " went down");
  if (!back.empty()) add(Event::Kind::recovery, list_of("machine", back) + " came back");
}

void EventHistory::note_logs(const Plan& before, const Plan& after) {
  bool all_open = true;
  for (LogId log = 0; log < std::min(before.logs.size(), after.logs.size()); ++log) {
    const Tail& tail = after.logs[log].tail;
    all_open &= !tail.is_being_sealed();
    if (tail.epoch == before.logs[log].tail.epoch || tail.state != TailState::open) continue;
    runs_[after.run].reopened.insert(after.logs[log].name);
    spdlog::info("{} goes on from round {} on {} machines, headed by {}", after.logs[log].title(), tail.first,
                 tail.ensemble.members.size(), after.machines[tail.head()].name);
  }
  if (!all_open || runs_[after.run].reopened.empty()) return;
  add(Event::Kind::recovery,
      list_of("log", {runs_[after.run].reopened.begin(), runs_[after.run].reopened.end()}) + " reopened", &after);
  runs_[after.run].reopened.clear();
}

void EventHistory::note_progress(const Plan& plan, const Graph& graph, const Progress& progress) {
  if (plan.state != RunState::running || progress.nodes.empty()) return;
  note_deaths(plan, graph, progress);
  Watched& watched = runs_[plan.run];
  if (!watched.rewound_at || plan.halted) return;
  for (NodeId node = 0; node < progress.nodes.size(); ++node) {
    const NodeReport& report = progress.nodes[node];
    if (report.generation != plan.generation || report.round < progress.furthest[node]) return;
  }
  const double took_s = to_seconds(loop_.now() - *std::exchange(watched.rewound_at, std::nullopt));
  add(Event::Kind::recovery, fmt::format("every node is back where it was, {:.2f} s after the rewind", took_s), &plan);
}

// A process that dies is replaced at once, so its death shows as a missing pid or as one process more.
void EventHistory::note_deaths(const Plan& plan, const Graph& graph, const Progress& progress) {
  Watched& watched = runs_[plan.run];
  watched.processes.resize(progress.nodes.size());
  std::vector<std::string> dead;
  for (NodeId node = 0; node < progress.nodes.size(); ++node) {
    const NodeReport& report = progress.nodes[node];
    const std::uint32_t needed = report.processes + (report.pid == 0 && report.processes > 0 ? 1 : 0);
    // Those that start during a rewind have merely moved, or have lost their machine, which has been told.
    const bool was_running = watched.processes[node] > 0 && report.generation == plan.generation;
    if (was_running && (!watched.rewound_at || report.pid == 0) && needed > watched.processes[node])
      dead.push_back(graph.nodes[node].name);
    watched.processes[node] = std::max(watched.processes[node], needed);
  }
  if (!dead.empty()) add(Event::Kind::failure, list_of("node", dead) + " died", &plan);
}

void EventHistory::add(Event::Kind kind, std::string text, const Plan* plan) {
  spdlog::info("{}{}", plan == nullptr ? "" : plan->name + ": ", text);
  constexpr std::size_t kLongestText = 4 * kKiB;  // A graph and its stages choose some of it, and all go in one value.
  if (text.size() > kLongestText) text = text.substr(0, kLongestText) + "...";
  events_.push_back({loop_.unix_time() / 1ms, kind, std::move(text), plan == nullptr ? 0 : plan->run});
  drop_oldest(events_);
  unsaved_ = true;
}

void EventHistory::keep_stored() {
  if (calling_ || (loaded_ && !unsaved_)) return;
  calling_ = true;
  if (loaded_) {
    unsaved_ = false;
    return store_.put(kEventsKey, encode(events_), kAnyRevision, life_.guard([this](PutResult result, Revision) {
      calling_ = false;
      unsaved_ |= result != PutResult::ok;
    }));
  }
  store_.get(kEventsKey, kAbsent, life_.guard([this](const std::optional<Stored>& stored) {
    calling_ = false;
    loaded_ = stored.has_value();
    if (!stored || stored->value.empty()) return;
    try {
      const auto earlier = decode<std::vector<Event>>(stored->value);
      events_.insert(events_.begin(), earlier.begin(), earlier.end());
      drop_oldest(events_);
    } catch (const Malformed& error) {
      spdlog::warn("earlier events cannot be read: {}", error.what());
    }
  }));
}

}  // namespace tidelock
