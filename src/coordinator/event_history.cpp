#include "coordinator/event_history.hpp"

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

void EventHistory::note_decision(const Plan& before, const Plan& after) {
  note_machines(before, after);
  if (after.run != before.run) {
    reopened_.clear();
    processes_.clear();
    rewound_at_.reset();
  }
  note_logs(before, after);
  if (after.generation == 1 && before.generation != 1) add(Event::Kind::note, "the graph starts");
  if (after.generation > 1 && after.generation != before.generation) {
    add(Event::Kind::note, fmt::format("the graph rewinds to round {}", std::ranges::min(after.cuts)));
    rewound_at_ = rewound_at_.value_or(loop_.now());
  }
  if (!after.ended() || before.ended()) return;
  if (after.failure.empty()) return add(Event::Kind::note, "the observation has ended");
  add(Event::Kind::failure, "the observation has ended: " + after.failure);
}

void EventHistory::note_machines(const Plan& before, const Plan& after) {
  std::vector<std::string> joined, lost, back;
  for (MachineId id = 0; id < after.machines.size(); ++id) {
    const Machine& now = after.machines[id];
    if (id >= before.machines.size()) {
      joined.push_back(now.name);
      continue;
    }
    const Machine& was = before.machines[id];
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
    all_open &= tail.state == TailState::open;
    if (tail.epoch == before.logs[log].tail.epoch) continue;
    reopened_.insert(after.logs[log].name);
    spdlog::info("{} goes on from round {} on {} and {}", after.logs[log].title(), tail.first,
                 after.machines[tail.pair[0].machine].name, after.machines[tail.pair[1].machine].name);
  }
  if (!all_open || reopened_.empty()) return;
  add(Event::Kind::recovery, list_of("log", {reopened_.begin(), reopened_.end()}) + " reopened on two machines");
  reopened_.clear();
}

void EventHistory::note_progress(const Plan& plan, const Graph& graph, const Progress& progress) {
  if (plan.state != RunState::running || progress.nodes.empty()) return;
  note_deaths(plan, graph, progress);
  if (!rewound_at_ || plan.halted) return;
  for (NodeId node = 0; node < progress.nodes.size(); ++node) {
    const NodeReport& report = progress.nodes[node];
    if (report.generation != plan.generation || report.round < progress.furthest[node]) return;
  }
  const double took_s = to_seconds(loop_.now() - *std::exchange(rewound_at_, std::nullopt));
  add(Event::Kind::recovery, fmt::format("every node is back where it was, {:.2f} s after the rewind", took_s));
}

// A process that dies is replaced at once, so its death shows as a missing pid or as one process more.
void EventHistory::note_deaths(const Plan& plan, const Graph& graph, const Progress& progress) {
  processes_.resize(progress.nodes.size());
  std::vector<std::string> dead;
  for (NodeId node = 0; node < progress.nodes.size(); ++node) {
    const NodeReport& report = progress.nodes[node];
    const std::uint32_t needed = report.processes + (report.pid == 0 && report.processes > 0 ? 1 : 0);
    // Those that start during a rewind have merely moved, or have lost their machine, which has been told.
    const bool was_running = processes_[node] > 0 && report.generation == plan.generation;
    if (was_running && (!rewound_at_ || report.pid == 0) && needed > processes_[node])
      dead.push_back(graph.nodes[node].name);
    processes_[node] = std::max(processes_[node], needed);
  }
  if (!dead.empty()) add(Event::Kind::failure, list_of("node", dead) + " died");
}

void EventHistory::add(Event::Kind kind, std::string text) {
  spdlog::info("{}", text);
  events_.push_back({loop_.unix_time() / 1ms, kind, std::move(text)});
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
