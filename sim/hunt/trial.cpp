#include "hunt/trial.hpp"

#include "hunt/narrator.hpp"
#include "hunt/nemesis.hpp"
#include "world/violation.hpp"

namespace tidelock::sim {
namespace {

constexpr Duration kTimeToRecover = 120s;
constexpr Generation kMostRewinds = 20;  // Bad weather causes some without any fault.
constexpr Duration kLookPeriod = 500ms;

class Trial {
 public:
  Trial(World& world, Tally& tally) : world_(world), tally_(tally), cluster_(world) {}
  ~Trial() {
    for (Computer& computer : world_.computers()) computer.kill_all();
  }

  void run(bool crowded) {
    scenario_ = Scenario::draw(world_.random(), cluster_.workload().catalog, crowded);
    spdlog::info("{}", scenario_.describe());
    add_machines();
    referee_.emplace(cluster_, scenario_);
    clients_.emplace(cluster_, scenario_, *referee_);
    world_.fabric().on_malformed = [](const Process& receiver, const Malformed& error) {
      check(error.what() == std::string("an untimely request"), "protocol", "{} was sent {}", receiver.name(),
            error.what());
    };
    cluster_.on_new_progress = [this](const Progress& progress) { judge_progress(progress); };
    cluster_.on_new_plan = [this](const Plan& before) { judge_plan(before); };
    check(cluster_.submit(scenario_.graph, scenario_.options).has_value(), "finishes", "the graph was never taken");

    nemesis_.emplace(cluster_, scenario_, *referee_, *clients_, tally_);
    for (const Time end = world_.now() + scenario_.storm; world_.now() < end;) look();
    if (scenario_.lasting) outlast();
    nemesis_->relent();
    recover();
    for (LogId log = 0; log < scenario_.graph.log_count(); ++log) read_back(log);
    tally_["generations"] += plan().generation;
    tally_["simulated seconds"] += world_.now() / 1s;
    tally_["turns that wrote to a borrowing link"] += referee_->borrowing_turns();
    tally_["events"] += world_.events();
  }

 private:
  const Plan& plan() const { return cluster_.plan(); }

  void add_machines() {
    AgentConfig config{.cores = scenario_.cores, .log_tuning = scenario_.tuning};
    for (std::uint32_t i = 0; i < scenario_.options.machines; ++i) {
      if (scenario_.cores_are == Cores::each_machines_own) config.core_set = i + 1;
      if (scenario_.cores_are == Cores::shared_by_all) config.core_set = 1;
      cluster_.add_machines(1, config);
    }
  }

  bool is_gone(MachineId id) const { return nemesis_->is_gone(plan().machines[id].name); }

  void look() {
    world_.run_for(kLookPeriod);
    if (!scenario_.erasure) referee_->check_nothing_lost();
  }

  void judge_plan(const Plan& before) {
    narrate(before, plan());
    if (nemesis_) nemesis_->on_new_plan();
    check(plan().state != RunState::failed, "finishes", "the run failed: {}", plan().failure);
    const Generation rewinds = nemesis_ ? plan().generation - nemesis_->generation_at_last_fault() : 0;
    check(rewinds <= kMostRewinds, "settles", "{} rewinds since the last fault", rewinds);
    if (plan().coordinator != before.coordinator) ++tally_["coordinators"];
    for (LogId log = 0; log < before.logs.size(); ++log) {
      const LogLayout& layout = plan().logs[log];
      const Round confirmed = referee_->confirmed(log);
      check(layout.lost.empty() || scenario_.erasure, "false-alarm", "{} is said to have lost rounds {}",
            layout.title(), layout.lost.to_string());
      judge_catching_up(before.logs[log], layout);
      if (layout.tail.epoch == before.logs[log].tail.epoch) continue;
      ++tally_["seals"];
      if (layout.catching_up()) ++tally_["seals with catching up to do"];
      if (layout.tail.first < confirmed) ++tally_["seals after which saved output was made again"];
      check(std::max(layout.tail.first, layout.least_sure_end()) >= confirmed, "never-lost",
            "{} was sealed at {} with {} confirmed", layout.title(), layout.tail.first, confirmed);
    }
  }

  // A ceiling excuses missing rounds, so the plan must have had cause to set it, and must not lower it too far.
  void judge_catching_up(const LogLayout& before, const LogLayout& layout) const {
    check(!layout.is_feed || !layout.catching_up(), "never-lost", "{} was abandoned", layout.title());
    const auto can_vouch = [&](const Holder& holder) {
      return plan().machines[holder.machine].up && plan().holder(holder.machine) == holder;
    };
    for (const Abandoned& old : layout.abandoned) {
      const bool is_new = std::ranges::count(before.abandoned, old.epoch, &Abandoned::epoch) == 0;
      check(!is_new || std::ranges::none_of(old.pair, can_vouch), "never-lost",
            "{} was abandoned though a holder could show its end", layout.title());
    }
    if (layout.least_sure_end() < before.least_sure_end() && !scenario_.erasure) referee_->check_nothing_lost();
  }

  // When two disks are lost, these marks are all that says how much was on them.
  void judge_progress(const Progress& progress) {
    marks_.resize(std::max(marks_.size(), progress.logs.size()));
    for (LogId log = 0; log < marks_.size(); ++log) {
      const Round mark = log < progress.logs.size() ? progress.committed(log) : 0;
      check(mark >= marks_[log], "marks", "etcd's mark for log {} went from {} back to {}", log, marks_[log], mark);
      marks_[log] = mark;
    }
  }

  void outlast() {
    nemesis_->ease_off();
    for (const Time began = world_.now(); plan().state != RunState::done; look()) {
      check(world_.now() - began < kTimeToRecover, "outlasts", "one fault has held the run up for good");
    }
  }

  void recover() {
    const Time began = world_.now();
    for (std::string awaited = still_awaited(); !awaited.empty(); awaited = still_awaited()) {
      if (world_.now() - began > kTimeToRecover) {
        spdlog::info("{}\n{}", to_text(clients_->status()), to_json(clients_->status()));
        check(false, "finishes", "{}", awaited);
      }
      look();
      if (world_.now() - began > 10s) act_as_operator();
    }
    if (world_.now() - began > 20s) ++tally_["recoveries of over 20 s"];
  }

  // A log stays closed if all that is left of its pair may have an old disk. Only a person can say that it has not.
  // An output needs one only if it cannot be made again.
  void act_as_operator() {
    for (LogId log = 0; log < plan().logs.size(); ++log) {
      if (!plan().logs[log].is_feed && scenario_.options.retain == kForever && !plan().ended()) continue;
      const Tail tail = plan().logs[log].tail;
      const auto gone = [&](const Holder& holder) { return is_gone(holder.machine); };
      const auto new_disk = [&](const Holder& holder) { return plan().machines[holder.machine].disk != holder.disk; };
      const auto restarted = [&](const Holder& holder) {
        return plan().holder(holder.machine) != holder || gone(holder);
      };
      if (tail.state != TailState::sealing || !std::ranges::all_of(tail.pair, restarted)) continue;
      if (std::ranges::none_of(tail.pair, gone) && !std::ranges::all_of(tail.pair, new_disk)) continue;
      spdlog::warn("the operator seals {}", plan().logs[log].title());
      ++tally_["seals by the operator"];
      cluster_.ask({.verb = Verb::seal, .log = log, .epoch = tail.epoch}, 10s);
    }
  }

  // Rounds that a machine which is gone might still have. They are reported, but the system cannot call them lost.
  RoundSet in_doubt(const LogLayout& layout, const RoundSet& no_copy) const {
    RoundSet rounds;
    for (const Rounds run : no_copy.runs()) {
      for (Round round = run.first; round < run.end; ++round) {
        const bool gone = std::ranges::any_of(layout.segment_of(round).holders, std::bind_front(&Trial::is_gone, this));
        if (gone && layout.lost.reach(round) == round) rounds.add({round, round + 1});
      }
    }
    return rounds;
  }

  std::string still_awaited() const {
    if (plan().logs.empty() || clients_->status().logs.empty()) return "the run never started";
    const std::vector<RoundSet> no_copy = referee_->short_of(1);
    const std::vector<RoundSet> not_two = referee_->short_of(2);
    bool starved = false;
    bool readers_wait = false;
    bool catching_up = false;
    for (LogId log = 0; log < plan().logs.size(); ++log) {
      const LogLayout& layout = plan().logs[log];
      if (layout.tail.state != TailState::open) return layout.title() + " is closed";
      catching_up |= layout.catching_up();
      RoundSet expected = in_doubt(layout, no_copy[log]);
      readers_wait |= !expected.empty();
      expected.add(layout.lost);
      if (expected != no_copy[log] || clients_->status().logs[log].no_copy != no_copy[log]) {
        return fmt::format("{} has lost [{}]; the plan says [{}], and status [{}]", layout.title(),
                           no_copy[log].to_string(), layout.lost.to_string(),
                           clients_->status().logs[log].no_copy.to_string());
      }
      if (not_two[log] != no_copy[log]) return layout.title() + " has one copy of " + not_two[log].to_string();
      starved |= layout.is_feed && !no_copy[log].empty();
    }
    if (!starved && plan().state != RunState::done) return "the run is not done";
    if (!starved && catching_up) return "an output is still catching up";
    return starved || readers_wait || clients_->finished() ? "" : "a client is not done";
  }

  // Everything must be there for a new reader, but for lost rounds, at each of which it must stop and say so.
  // It may wait at rounds in doubt, and at the end of an output that cannot catch up, for want of destroyed input.
  void read_back(LogId log) {
    for (Round from = plan().logs[log].trimmed;;) {
      const Round confirmed = referee_->confirmed(log);
      const auto [end, complaint] = clients_->read_back(log, from);
      const LogLayout& layout = plan().logs[log];
      if (complaint.empty()) return check(end >= confirmed, "readable", "{} ends at {}", layout.title(), end);
      if (layout.catching_up() && end >= clients_->status().logs[log].committed) return;
      const RoundSet doubtful = in_doubt(layout, referee_->short_of(1)[log]);
      from = std::max({layout.trimmed, layout.lost.reach(end), doubtful.reach(end)});
      check(from > end, "readable", "at round {}: {}", end, complaint);
      if (layout.lost.reach(end) > end) ++tally_["losses reported exactly"];
    }
  }

  World& world_;
  Tally& tally_;
  SimCluster cluster_;
  Scenario scenario_;
  std::vector<Round> marks_;
  std::optional<Referee> referee_;
  std::optional<Clients> clients_;
  std::optional<Nemesis> nemesis_;
};

}  // namespace

Verdict run_trial(std::uint64_t seed, bool crowded, Tally& tally, bool verbose) {
  World world(seed);
  const Narrator narrator(world, verbose);
  Trial trial(world, tally);
  try {
    trial.run(crowded);
  } catch (const std::exception& error) {
    return {fmt::format("{} (at {:.3f} s)", error.what(), to_seconds(world.now())), world.trace()};
  }
  return {{}, world.trace()};
}

}  // namespace tidelock::sim
