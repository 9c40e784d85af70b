#include "hunt/trial.hpp"

#include "hunt/aftermath.hpp"
#include "hunt/antennas.hpp"
#include "hunt/breakdown.hpp"
#include "hunt/narrator.hpp"
#include "hunt/plan_judge.hpp"
#include "hunt/rack_judge.hpp"
#include "world/violation.hpp"

namespace tidelock::sim {
namespace {

constexpr Duration kTimeToRecover = 120s;
constexpr Generation kMostRewinds = 20;  // Bad weather causes some without any fault.
constexpr Duration kLookPeriod = 500ms;
constexpr double kShareInRacks = 0.1;

class Trial {
 public:
  Trial(World& world, Tally& tally) : world_(world), tally_(tally), cluster_(world) {}
  ~Trial() {
    for (Computer& computer : world_.computers()) computer.kill_all();
  }

  void run(bool crowded, bool with_sources, bool in_racks, bool has_samples = false) {
    scenario_ = Scenario::draw(world_.random(), cluster_.workload().catalog, crowded, has_samples);
    if (in_racks || (!crowded && world_.random().chance(kShareInRacks))) scenario_.add_racks(world_.random());
    if (with_sources) Antennas::add_sources(scenario_, world_.random());
    spdlog::info("{}", scenario_.describe());
    cluster_.workload().history_budget_bytes =
        std::array<std::uint64_t, 4>{0, kKiB, 32 * kKiB, 2 * kMiB}[world_.random().below(4)];
    add_machines();
    referee_.emplace(cluster_, scenario_);
    antennas_.emplace(cluster_, scenario_, *referee_, tally_);
    judge_.emplace(cluster_, scenario_, *referee_, tally_);
    rack_judge_.emplace(cluster_, scenario_, *referee_, tally_);
    clients_.emplace(cluster_, scenario_, *referee_);
    if (with_sources && !scenario_.graph.feeds.empty() && world_.random().chance(0.3))
      breakdown_.emplace(cluster_, scenario_, tally_);
    world_.fabric().on_malformed = [](const Process& receiver, const Malformed& error) {
      check(error.what() == std::string("an untimely request"), "protocol", "{} was sent {}", receiver.name(),
            error.what());
    };
    cluster_.on_new_progress = [this](const Progress& progress) { judge_->judge_progress(progress); };
    cluster_.on_new_plan = [this](const Plan& before) { on_new_plan(before); };
    check(cluster_.submit(scenario_.graph, scenario_.options).has_value(), "finishes", "the graph was never taken");

    nemesis_.emplace(cluster_, scenario_, *referee_, *clients_, tally_);
    for (const Time end = world_.now() + scenario_.storm; world_.now() < end;) look();
    if (scenario_.lasting) outlast();
    nemesis_->relent();
    recover();
    antennas_->count_flags();
    tally_["generations"] += plan().generation;
    tally_["simulated seconds"] += world_.now() / 1s;
    tally_["turns that wrote to a borrowing link"] += referee_->borrowing_turns();
    tally_["events"] += world_.events();
  }

 private:
  const Plan& plan() const { return cluster_.plan(); }
  bool is_broken() const { return breakdown_ && breakdown_->is_for_good(); }

  void add_machines() {
    AgentConfig config{.cores = scenario_.cores, .log_tuning = scenario_.tuning};
    for (std::uint32_t i = 0; i < scenario_.options.machines; ++i) {
      if (scenario_.cores_are == Cores::each_machines_own) config.core_set = i + 1;
      if (scenario_.cores_are == Cores::shared_by_all) config.core_set = 1;
      if (scenario_.has_hosts) config.host = i + 1;
      config.rack = scenario_.rack_name(i);
      cluster_.add_machines(1, config);
    }
  }

  void look() {
    world_.run_for(kLookPeriod);
    if (!scenario_.erasure) referee_->check_nothing_lost();
    if (breakdown_) breakdown_->mend_in_time(clients_->status());
  }

  void on_new_plan(const Plan& before) {
    narrate(cluster_.map(), before, plan());
    if (plan().generation != before.generation) {
      referee_->note_generation();
      tally_["generations that kept some cells"] += plan().has_kept_cells() ? 1 : 0;
      tally_["generations that began ahead of a kept reader"] += plan().passed != plan().cuts ? 1 : 0;
    }
    if (nemesis_) nemesis_->on_new_plan();
    clients_->on_new_plan();
    judge_->judge_plan(before);
    if (breakdown_) breakdown_->judge_plan(before);
    rack_judge_->judge_plan(before);
    if (before.has_started() && before.home != plan().home && before.rebalance == plan().rebalance)
      ++tally_["feeds drawn to senders"];
    if (!nemesis_ || !nemesis_->has_struck()) judge_->judge_codes();
    const Generation rewinds = nemesis_ ? plan().generation - nemesis_->generation_at_last_fault() : 0;
    check(rewinds <= kMostRewinds, "settles", "{} rewinds since the last fault", rewinds);
  }

  void outlast() {
    nemesis_->ease_off();
    for (const Time began = world_.now(); plan().state != RunState::done && !is_broken(); look()) {
      check(world_.now() - began < kTimeToRecover, "outlasts", "one fault has held the run up for good");
    }
  }

  void recover() {
    Aftermath aftermath(cluster_, scenario_, *referee_, *clients_, *nemesis_, tally_);
    const Time began = world_.now();
    const auto still_awaited = [&] {
      const std::string awaited = aftermath.still_awaited();
      return awaited.empty() ? rack_judge_->still_awaited() : awaited;
    };
    for (std::string awaited = still_awaited(); !awaited.empty(); awaited = still_awaited()) {
      if (is_broken()) break;
      if (world_.now() - began > kTimeToRecover) {
        spdlog::info("{}\n{}", to_text(clients_->status()), to_json(clients_->status()));
        check(false, "finishes", "{}", awaited);
      }
      look();
      if (world_.now() - began > 10s) aftermath.act_as_operator();
    }
    if (world_.now() - began > 20s) ++tally_["recoveries of over 20 s"];
    for (LogId log = 0; log < scenario_.graph.log_count(); ++log) aftermath.read_back(log);
  }

  World& world_;
  Tally& tally_;
  SimCluster cluster_;
  Scenario scenario_;
  std::optional<Antennas> antennas_;
  std::optional<Referee> referee_;
  std::optional<PlanJudge> judge_;
  std::optional<RackJudge> rack_judge_;
  std::optional<Clients> clients_;
  std::optional<Breakdown> breakdown_;
  std::optional<Nemesis> nemesis_;
};

}  // namespace

Verdict run_trial(std::uint64_t seed, bool crowded, Tally& tally, bool verbose) {
  return verdict_on<Trial>(seed, tally, verbose, crowded, false, false);
}

Verdict run_sources_trial(std::uint64_t seed, Tally& tally, bool verbose) {
  return verdict_on<Trial>(seed, tally, verbose, false, true, false);
}

Verdict run_samples_trial(std::uint64_t seed, Tally& tally, bool verbose) {
  return verdict_on<Trial>(seed, tally, verbose, false, false, false, true);
}

Verdict run_racks_trial(std::uint64_t seed, bool with_sources, Tally& tally, bool verbose) {
  return verdict_on<Trial>(seed, tally, verbose, false, with_sources, true);
}

}  // namespace tidelock::sim
