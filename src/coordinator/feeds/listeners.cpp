#include "coordinator/feeds/listeners.hpp"

#include <cmath>

#include "cluster/stream_home.hpp"

namespace tidelock {
namespace {

constexpr Duration kProof = 300ms;     // Of hearing. A report is no older than this.
constexpr Duration kTurn = 10s;        // Of each machine that is tried while none hears, or only for a better place.
constexpr Duration kLongestStop = 5s;  // For the last samples to be logged.
constexpr double kBacklogMargin = 1.5;

Duration unchanged(const ReceiverReport& report) { return report.unchanged_ms * 1ms; }

double bytes_per_s(const RunOptions& options, const Graph& graph, LogId feed) {
  return (graph.rate > 0 ? graph.rate : options.clock.rate) * graph.log(feed).frame_bytes;
}

std::vector<double> written_per_s(const Plan& plan, const Graph& graph) {
  std::vector<double> bytes(plan.machines.size());
  for (const auto& [feed, machines] : plan.listed) {
    for (const auto& [id, listing] : machines)
      bytes[id] += listing == Listing::listening ? bytes_per_s(plan.options, graph, feed) : 0;
  }
  return bytes;
}

// By machine, in seconds. One that is down or has yet to report has what it had.
std::map<MachineId, double> backlogs_of(const Plan& plan, const Graph& graph, const RunReports& reports) {
  std::map<MachineId, double> backlogs;
  for (const auto& [feed, machines] : plan.listed) {
    const double rate = bytes_per_s(plan.options, graph, feed);
    for (const auto& [id, listing] : machines) {
      const ReceiverReport* report = plan.machines[id].up ? reports.receiver(id, feed) : nullptr;
      double seconds = plan.backlog_s.contains(id) ? plan.backlog_s.at(id) / kBacklogMargin : 0;
      if (report != nullptr) seconds = rate > 0 ? static_cast<double>(report->unlogged_bytes) / rate : 0;
      backlogs[id] = std::max(backlogs[id], seconds);
    }
  }
  return backlogs;
}

// They are in the plan, since the machine that goes down may be both the head and the coordinator. All are noted at
// once, and with a margin, so that a wait changes the plan only a few times.
void note_backlogs(Plan& plan, const Graph& graph, const RunReports& reports) {
  const std::map<MachineId, double> backlogs = backlogs_of(plan, graph, reports);
  const auto is_misjudged = [&](const auto& entry) {
    const double seconds = std::min<double>(entry.second, plan.bridge_s);
    if (!plan.backlog_s.contains(entry.first)) return seconds > to_seconds(kTurn);
    return seconds > plan.backlog_s.at(entry.first) || seconds < plan.backlog_s.at(entry.first) / 3.0;
  };
  std::erase_if(plan.backlog_s, [&](const auto& entry) { return !backlogs.contains(entry.first); });
  if (std::ranges::none_of(backlogs, is_misjudged)) return;
  plan.backlog_s.clear();
  for (const auto& [id, seconds] : backlogs) {
    const double noted = std::min<double>(std::round(seconds * kBacklogMargin), plan.bridge_s);
    if (noted > to_seconds(kTurn)) plan.backlog_s[id] = static_cast<std::uint32_t>(noted);
  }
}

}  // namespace

// One feed's list, in one step.
class Listeners::Step {
 public:
  // Of all the run's feeds, by machine.
  struct Load {
    std::vector<std::size_t> streams;
    std::size_t fewest = SIZE_MAX;
  };

  Step(Plan& plan, const Graph& graph, const RunReports& reports, LogId feed, Memory& memory, Load& load, Time now)
      : plan_(plan),
        reports_(reports),
        feed_(feed),
        node_(plan.placement[graph.log(feed).node]),
        wanted_(plan.has_receiver(feed) && plan.options.sources.at(feed).standby ? 2 : 1),
        list_(plan.listed[feed]),
        memory_(memory),
        load_(load),
        now_(now) {}

  static bool is_fit(const RunReports& reports, MachineId id) {
    return reports.takes_work(id) && !reports.short_of_disk(id) && !reports.is_too_slow_to_lead(id);
  }

  // A stream may come in bursts.
  void follow_hearing() {
    const auto has_long_been = [&](MachineId id, Reception reception) {
      return on(id).reception == reception && unchanged(on(id)) >= kProof;
    };
    const bool is_sent =
        std::ranges::any_of(list_, [&](const auto& entry) { return has_long_been(entry.first, Reception::hearing); });
    std::erase_if(memory_.hears_since, [&](const auto& entry) {
      const MachineId id = entry.first;
      return plan_.listing(feed_, id) != Listing::listening || on(id).reception < Reception::silent ||
             on(id).pid == 0 || (has_long_been(id, Reception::silent) && (is_sent || unchanged(on(id)) >= kPatience));
    });
    for (const auto& [id, listing] : list_) {
      // It may have been closed a moment ago. A receiver that is on its way out gives no pid.
      if (listing == Listing::listening && on(id).reception == Reception::hearing && on(id).pid != 0 &&
          reports_.current(id) != nullptr)
        memory_.hears_since.try_emplace(id, now_ - unchanged(on(id)));
    }
  }

  void follow_log(Round committed) {
    const Tail& tail = plan_.logs[feed_].tail;
    const bool is_open = tail.state == TailState::open;
    if (memory_.mark && (!is_open || memory_.mark->epoch != tail.epoch)) memory_.mark.reset();
    Round end = 0;
    bool has_samples = false;
    for (const auto& [id, listing] : list_) {
      if (is_up(id) && reports_.latest(id) == nullptr) return;
      if (has_unlogged_rounds(on(id), committed)) end = std::max(end, on(id).unlogged.end - 1);
      if (on(id).reception != Reception::hearing) continue;
      end = std::max(end, committed + 1);  // It may hold some back.
      has_samples |= on(id).unlogged_bytes > 0;
    }
    if (!memory_.mark && (is_open || end == 0)) memory_.mark = {now_, end, tail.epoch, has_samples};
    if (!memory_.mark || (committed < memory_.mark->end && end != 0)) return;
    memory_.caught_up_at = end == 0 ? now_ : memory_.mark->at;
    memory_.has_caught_up = true;
    if (memory_.mark->is_of_samples) memory_.reached_samples_at = memory_.mark->at;
    memory_.mark.reset();
  }

  // A machine that is down may only be cut off, and the fault that did that may have taken the others' packets too.
  void unlist(bool is_whole, std::span<const MachineId> covering) {
    const bool is_heard =
        std::ranges::any_of(covering, [&](MachineId id) { return on(id).reception == Reception::hearing; });
    std::erase_if(memory_.down_at, [&](const auto& entry) { return is_up(entry.first); });
    std::erase_if(list_, [&](const auto& entry) {
      const auto [id, listing] = entry;
      if (!is_up(id)) {
        const Time down_at = memory_.down_at.try_emplace(id, now_).first->second;
        const bool is_covered = is_heard && memory_.reached_samples_at > down_at + 2 * kProof;
        return is_whole || is_covered || reports_.cluster().standing(id) == Standing::forgotten;
      }
      return listing == Listing::closing && reports_.current(id) != nullptr && !reports_.current(id)->loading &&
             on(id).reception == Reception::closed && on(id).unlogged_bytes == 0;
    });
  }

  void close_all() {
    for (auto& [id, listing] : list_) listing = Listing::closing;
  }

  void keep_listening(const StreamHome& home) {
    std::vector<MachineId> ranked = rank();
    if (reports_.calling_roll() && !ranked.empty()) return;
    if (wanted_ > 1 && restart_in_turn(ranked)) return;
    if (memory_.on_trial != kNoMachine && on(memory_.on_trial).reception == Reception::hearing)
      memory_.on_trial = kNoMachine;
    const bool lacks_one_beside = std::ranges::none_of(ranked, [&](MachineId id) { return is_beside_node(id); });
    if (lacks_one_beside && is_fit(node_) && (reports_.settled(node_) || ranked.size() < wanted_) && home.admits(node_))
      open(node_);
    for (ranked = rank(); ranked.size() < wanted_; ranked = rank()) {
      MachineId id = choose(ranked.empty() ? kNoMachine : ranked.front(), home);
      if (id == kNoMachine && home.is_fixed() && can_listen(home.machine())) id = home.machine();  // Fit or not.
      if (id == kNoMachine) return;
      open(id);
    }

    const std::span<const MachineId> best = std::span(ranked).first(wanted_);
    const auto beside = std::ranges::find_if(ranked, [&](MachineId id) { return is_beside_node(id); });
    const bool awaits_restart = std::ranges::any_of(best, [&](MachineId id) { return is_stuck(id); });
    bool is_trying = false;
    for (const MachineId id : std::span(ranked).subspan(wanted_)) {
      if (beside != ranked.end() && id == *beside) continue;
      const bool proves_the_command = awaits_restart && hears(id) && !is_stuck(id);
      if (is_spare(id, best) && !proves_the_command) close(id);
      is_trying |= id == memory_.on_trial || proves_the_command;
    }
    if (wanted_ == 1) free_the_port(ranked);
    if (!is_trying && std::ranges::none_of(ranked, [&](MachineId id) { return is_starting(id); }))
      try_another(best, home);
  }

 private:
  const ReceiverReport& on(MachineId id) const {
    static const ReceiverReport kNone;
    const ReceiverReport* report = reports_.receiver(id, feed_);
    return report != nullptr ? *report : kNone;
  }
  bool is_up(MachineId id) const { return plan_.machines[id].up; }
  bool is_fit(MachineId id) const { return is_fit(reports_, id); }
  bool can_listen(MachineId id) const { return id != kNoMachine && is_up(id) && !reports_.is_retired(id); }
  bool hears(MachineId id, Duration proof = kProof) const {
    return memory_.hears_since.contains(id) && memory_.hears_since.at(id) + proof <= now_;
  }
  // Its new command fails, perhaps only since the old one has the port.
  bool is_stuck(MachineId id) const { return on(id).is_outdated && !on(id).trouble.empty(); }
  bool anybody_hears() const {
    return std::ranges::any_of(list_, [&](const auto& entry) { return hears(entry.first); });
  }
  Time tried_at(MachineId id) const { return memory_.tried_at.contains(id) ? memory_.tried_at.at(id) : -kNever; }
  // It does not hear, and it is too soon to hold that against it.
  bool is_starting(MachineId id) const {
    if (hears(id)) return false;
    const Reception reception = on(id).reception;
    const Time since = now_ - (reception == Reception::silent && !anybody_hears() ? kTurn : kPatience);
    if (reception == Reception::absent && !on(id).trouble.empty()) return tried_at(id) > since;  // It may keep dying.
    const bool has_yet_to_listen =
        reception == Reception::absent && now_ - unchanged(on(id)) < tried_at(id) + kPatience;
    if (has_yet_to_listen) return tried_at(id) > now_ - 2 * kTurn;  // Its command may first have to set something up.
    return reception == Reception::closed || now_ - unchanged(on(id)) > since;
  }
  bool share_rack(MachineId one, MachineId other) const {
    return other != kNoMachine && reports_.racks().of(one) == reports_.racks().of(other);
  }
  bool share_host(MachineId one, MachineId other) const {
    return other != kNoMachine && plan_.machines[one].host == plan_.machines[other].host;
  }
  // Two receivers on one host may not be able to share a port.
  bool is_beside_node(MachineId id) const {
    return is_fit(id) && (id == node_ || (wanted_ == 1 && share_host(id, node_)));
  }

  // The listeners that are up, best first. The others are judged by how well they complement the first.
  std::vector<MachineId> rank() const {
    std::vector<MachineId> ids;
    for (const auto& [id, listing] : list_) {
      if (listing == Listing::listening && is_up(id)) ids.push_back(id);
    }
    const auto sort = [&](std::span<MachineId> some, MachineId first) {
      std::ranges::sort(some, {}, [&](MachineId id) {
        return std::tuple(!hears(id), id == memory_.on_trial, !is_fit(id), on(id).is_lossy, share_rack(id, first),
                          id != node_, load_.streams[id], tried_at(id), id);
      });
    };
    sort(ids, kNoMachine);
    if (ids.size() > 2) sort(std::span(ids).subspan(1), ids.front());
    return ids;
  }

  // While the antenna is silent nobody can tell where its packets will come, so only a drain or a trial ends then.
  bool is_spare(MachineId id, std::span<const MachineId> best) const {
    if (is_starting(id)) return false;
    // What a new receiver hears may be held back for a second, and then refused.
    if (std::ranges::all_of(best, [&](MachineId other) { return hears(other, kPatience / 2); })) return true;
    if (hears(id) || on(id).reception == Reception::hearing) return false;
    return id == memory_.on_trial || anybody_hears() || reports_.is_leaving(id);
  }

  // Once the new command has been seen to start somewhere, and while another listener hears. Says whether it is at it.
  bool restart_in_turn(std::span<const MachineId> ranked) {
    if (const MachineId id = memory_.restarting; id != kNoMachine) {
      const bool is_closing = plan_.listing(feed_, id) == Listing::closing && on(id).reception != Reception::closed;
      if (is_closing) return true;
      if (is_fit(id)) open(id);
      memory_.restarting = kNoMachine;
      return true;
    }
    const auto stuck = std::ranges::find_if(ranked, [&](MachineId id) { return is_stuck(id); });
    const auto has_started = [&](MachineId id) {
      return reports_.current(id) != nullptr && !on(id).is_outdated && on(id).reception >= Reception::silent;
    };
    const auto stands_in = [&](MachineId id) { return id != *stuck && hears(id, kPatience) && !on(id).is_lossy; };
    if (stuck == ranked.end() || std::ranges::none_of(ranked, stands_in)) return false;
    if (std::ranges::none_of(ranked, has_started) && reports_.workers() > wanted_) return false;
    close(*stuck);
    memory_.restarting = *stuck;
    return true;
  }

  // A machine that is leaving cannot wait for its successor to hear, if it is in that one's way.
  void free_the_port(std::span<const MachineId> ranked) {
    const MachineId holder = ranked.front();
    const auto is_barred = [&](MachineId id) {
      return share_host(id, holder) && on(id).reception == Reception::absent && !on(id).trouble.empty();
    };
    if (reports_.is_leaving(holder) && !on(holder).is_outdated && std::ranges::any_of(ranked.subspan(1), is_barred))
      close(holder);
  }

  void try_another(std::span<const MachineId> best, const StreamHome& home) {
    const auto is_down = [&](const auto& entry) { return !is_up(entry.first); };
    const bool may_be_heard_elsewhere = wanted_ > 1 || anybody_hears() || std::ranges::any_of(list_, is_down);
    const auto is_flawed = [&](MachineId id) {
      return !is_fit(id) || is_stuck(id) || on(id).is_lossy || on(id).reception == Reception::absent ||
             (!hears(id) && may_be_heard_elsewhere);
    };
    const MachineId first = wanted_ > 1 ? best.front() : kNoMachine;
    const MachineId last = best.back();
    const bool must = std::ranges::any_of(best, is_flawed);
    const bool may_gain = wanted_ > 1 && (share_rack(last, first) || load_.streams[last] > load_.fewest + 1);
    if (!must && (!may_gain || !reports_.is_calm())) return;
    const MachineId id = choose(first, home);
    // No successor can end its drain, so a silence does.
    const bool is_idle = !hears(last) && on(last).reception != Reception::hearing;
    if (id == kNoMachine && is_idle && reports_.is_leaving(last) && home.is_fixed()) return close(last);
    if (id == kNoMachine || tried_at(id) > now_ - kTurn) return;
    if (is_stuck(id)) return;  // Its old receiver has yet to free the port.
    const bool gains = std::pair(share_rack(id, first), load_.streams[id] + 1) <
                       std::pair(share_rack(last, first), load_.streams[last]);
    if (!must && !(gains && reports_.settled(id) && (last != node_ || share_rack(last, first)))) return;
    open(id);
    memory_.on_trial = id;
  }

  // All machines are tried in turn. Each receiver takes in a whole stream, so they are spread evenly.
  MachineId choose(MachineId partner, const StreamHome& home) const {
    constexpr Duration kForgiven = 60s;
    const auto cost = [&](MachineId id) {
      const MachineId after_node = (id + plan_.machines.size() - node_) % plan_.machines.size();
      return std::tuple(std::max(tried_at(id), now_ - kForgiven), share_rack(id, partner), share_host(id, partner),
                        !reports_.settled(id), load_.streams[id], tried_at(id), after_node);
    };
    MachineId best = kNoMachine;
    for (MachineId id = 0; id < plan_.machines.size(); ++id) {
      if (!is_fit(id) || plan_.listing(feed_, id) == Listing::listening || !home.admits(id)) continue;
      if (best == kNoMachine || cost(id) < cost(best)) best = id;
    }
    return best;
  }

  void open(MachineId id) {
    list_[id] = Listing::listening;
    memory_.tried_at[id] = now_;
    ++load_.streams[id];
  }
  void close(MachineId id) {
    list_[id] = Listing::closing;
    --load_.streams[id];
    if (hears(id) && !on(id).is_lossy) memory_.tried_at.erase(id);
    memory_.hears_since.erase(id);
    if (id == memory_.on_trial) memory_.on_trial = kNoMachine;
  }

  const Plan& plan_;
  const RunReports& reports_;
  LogId feed_;
  MachineId node_;
  std::size_t wanted_;
  std::map<MachineId, Listing>& list_;
  Memory& memory_;
  Load& load_;
  Time now_;
};

void Listeners::steer(Plan& plan, const Graph& graph, const RunReports& reports, const Progress& progress, Time now) {
  now_ = now;
  stopping_since_ = is_stopping(plan) ? std::min(stopping_since_, now) : kNever;
  if (plan.options.sources.empty() && plan.listed.empty()) return;
  Step::Load load{std::vector<std::size_t>(plan.machines.size())};
  for (const auto& [feed, machines] : plan.listed) {
    for (const auto& [id, listing] : machines) load.streams[id] += listing == Listing::listening ? 1 : 0;
  }
  for (MachineId id = 0; id < plan.machines.size(); ++id) {
    if (Step::is_fit(reports, id)) load.fewest = std::min(load.fewest, load.streams[id]);
    if (reports.latest(id) == nullptr) continue;
    for (const ReceiverReport& report : reports.latest(id)->receivers) {
      if (report.unlogged_bytes > 0) plan.listed[report.feed].try_emplace(id, Listing::closing);
    }
  }
  for (LogId feed = 0; graph.is_feed(feed); ++feed) {
    if (!plan.has_receiver(feed) && !plan.listed.contains(feed)) continue;
    Memory& memory = feeds_.try_emplace(feed, Memory{.caught_up_at = now}).first->second;
    Step step(plan, graph, reports, feed, memory, load, now);
    const bool is_whole = progress.committed(feed) >= plan.options.rounds;
    step.follow_hearing();
    step.follow_log(progress.committed(feed));
    step.unlist(is_whole, covering(feed));
    if (plan.has_receiver(feed) && is_logging(plan.state) && !is_stopping(plan) && !is_whole) {
      step.keep_listening(StreamHome(plan, graph, feed));
    } else {
      step.close_all();
    }
    if (plan.listed.at(feed).empty()) plan.listed.erase(feed);
  }
  if (feeds_.empty()) return;
  if (plan.options.bridge_s) plan.bridge_s = *plan.options.bridge_s;
  if (plan.bridge_s == 0 && !reports.calling_roll()) plan.bridge_s = default_bridge_s(plan, graph, reports);
  note_backlogs(plan, graph, reports);
}

std::vector<MachineId> Listeners::covering(LogId feed) const {
  std::vector<MachineId> ids;
  if (!feeds_.contains(feed) || !feeds_.at(feed).has_caught_up) return ids;
  for (const auto& [id, since] : feeds_.at(feed).hears_since) {
    if (since + kProof <= feeds_.at(feed).caught_up_at) ids.push_back(id);
  }
  return ids;
}

Guard Listeners::guard_of(const Plan& plan, const RunReports& reports, LogId feed) const {
  if (!plan.listed.contains(feed) || !plan.has_receiver(feed) || !plan.options.sources.at(feed).standby ||
      !is_logging(plan.state) || is_stopping(plan))
    return Guard::enough;
  std::vector<MachineId> silent;
  const bool is_heard = feeds_.contains(feed) && !feeds_.at(feed).hears_since.empty();
  for (const auto& [id, listing] : plan.listed.at(feed)) {
    const ReceiverReport* report = listing == Listing::listening ? reports.receiver(id, feed) : nullptr;
    if (report != nullptr && report->reception == Reception::silent) silent.push_back(id);
  }
  const std::vector<MachineId> ids = is_heard ? covering(feed) : silent;
  if (ids.size() < 2) return Guard::one_receiver;
  return reports.racks().beside(ids.front(), ids) == ids.size() ? Guard::one_rack : Guard::enough;
}

Duration Listeners::waited(LogId feed) const {
  return feeds_.contains(feed) ? now_ - feeds_.at(feed).caught_up_at : 0s;
}

// A feed that is closed, or that awaits a machine, could log nothing in the meantime but flags.
bool Listeners::have_finished(const Plan& plan, const RunReports& reports) const {
  if (stopping_since_ <= now_ - kLongestStop || plan.unproven) return true;
  return std::ranges::all_of(plan.listed, [&](const auto& entry) {
    const LogLayout& log = plan.logs[entry.first];
    const auto is_down = [&](const auto& listed) { return !plan.machines[listed.first].up; };
    const auto is_spent = [&](const auto& listed) {
      const ReceiverReport* report = reports.receiver(listed.first, entry.first);
      return reports.current(listed.first) != nullptr &&
             (report == nullptr ||
              (report->reception == Reception::closed && report->unlogged_bytes < log.frame_bytes));
    };
    return log.tail.state != TailState::open || std::ranges::any_of(entry.second, is_down) ||
           std::ranges::all_of(entry.second, is_spent);
  });
}

bool has_unlogged_rounds(const ReceiverReport& report, Round committed) {
  return report.unlogged_bytes > 0 && report.unlogged.end > committed + 1;
}

std::uint32_t default_bridge_s(const Plan& plan, const Graph& graph, const RunReports& reports) {
  const std::vector<double> rates = written_per_s(plan, graph);
  double seconds = to_seconds(1h);
  for (MachineId id = 0; id < plan.machines.size(); ++id) {
    if (rates[id] > 0 && reports.free_bytes(id))
      seconds = std::min(seconds, static_cast<double>(*reports.free_bytes(id)) / 10 / rates[id]);
  }
  return std::max(1U, static_cast<std::uint32_t>(seconds));
}

std::vector<double> bridge_bytes(const Plan& plan, const Graph& graph) {
  std::vector<double> bytes = written_per_s(plan, graph);
  for (double& each : bytes) each *= plan.bridge_s;
  return bytes;
}

double bridge_bytes_each(const RunOptions& options, const Graph& graph, std::size_t machines) {
  double streams = 0;
  double most_per_s = 0;
  for (const auto& [feed, source] : options.sources) {
    if (source.kind != SourceKind::receiver || options.synthetic || !graph.is_feed(feed)) continue;
    streams += source.standby ? 2 : 1;
    most_per_s = std::max(most_per_s, bytes_per_s(options, graph, feed));
  }
  return std::ceil(streams / static_cast<double>(std::max<std::size_t>(machines, 1))) * most_per_s *
         options.bridge_s.value_or(0);
}

}  // namespace tidelock
