#include "operators/trial.hpp"

#include "hunt/narrator.hpp"
#include "operators/analyst.hpp"
#include "operators/reckoning.hpp"
#include "world/violation.hpp"

namespace tidelock::sim {
namespace {

// Things that happen at random until the storm is over. Each seed has only some kinds, so that none hides the others.
struct Stream {
  struct Kind {
    const char* name;
    double share_of_seeds;
    std::function<std::string()> act;
  };
  std::vector<Kind> kinds;
  Duration mean_gap{};
};

class Trial {
 public:
  Trial(World& world, Tally& tally)
      : world_(world),
        random_(world.random()),
        tally_(tally),
        cluster_(world),
        computers_{&world.add_computer("c0"), &world.add_computer("c1")},
        ledger_(with_machines(cluster_)),
        outages_(cluster_, computers_),
        amnesia_(cluster_, outages_, tally),
        traffic_(ledger_, amnesia_, computers_, tally),
        operator_(cluster_, ledger_, outages_, amnesia_, computers_, tally) {}
  ~Trial() {
    for (Computer& computer : world_.computers()) computer.kill_all();
  }

  void run(bool shifts) {
    cluster_.on_new_plan = [this](const Plan&) { on_new_map(); };
    world_.fabric().on_malformed = [](const Process& receiver, const Malformed& error) {
      check(error.what() == std::string("an untimely request"), "protocol", "{} was sent {}", receiver.name(),
            error.what());
    };
    world_.run_until([&] { return cluster_.map().machines.size() == cluster_.machines().size(); }, 60s);
    operator_.submit_new();
    begin(commands(), random_.any_scale(200ms, 3s));
    begin(clients(), random_.any_scale(100ms, 500ms));
    begin(upheavals(shifts), random_.any_scale(1s, 8s));
    begin(faults(), random_.any_scale(300ms, 6s));
    look_now_and_then();
    if (analyst_) begin(analyses(), random_.any_scale(200ms, 2s));
    world_.run_for(random_.between(5s, 25s));
    storm_.renew();
    chance_after_change_ = 0;
    for (SimMachine* machine : std::exchange(away_, {})) outages_.bring_back(*machine);
    outages_.end_all();
    Reckoning(cluster_, ledger_, operator_, traffic_, tally_).run(amnesia_);
    if (analyst_) analyst_->reckon();
    tally_["simulated seconds"] += world_.now() / 1s;
  }

 protected:
  void add_analyst() { analyst_.emplace(cluster_, ledger_, operator_, amnesia_, tally_); }

 private:
  static SimCluster& with_machines(SimCluster& cluster) {
    Random& random = cluster.world().random();
    AgentConfig config{.cores = 2};
    config.log_tuning.file_bytes = 16 * random.any_scale(8, 256);
    cluster.add_machines(random.chance(0.1) ? 2 : random.between(3, 5), config);
    return cluster;
  }

  std::vector<Stream::Kind> commands() {
    return {{"submit", 1, [this] { return operator_.submit_new(); }},
            {"resume", 0.8, [this] { return operator_.resume(); }},
            {"stop", 0.9, [this] { return operator_.stop(); }},
            {"stop under a follower", 0.3, [this] { return stop_under_a_follower(); }},
            {"delete", 0.6, [this] { return operator_.remove(); }},
            {"status", 0.7, [this] { return operator_.ask_status(); }},
            {"recover", 0.3, [this] { return operator_.recover(); }}};
  }

  std::vector<Stream::Kind> analyses() {
    return {{"audit", 1, [this] { return analyst_->audit(operator_.any_run()); }},
            {"audit under feeders", 0.5, [this] { return audit_under_feeders(); }},
            {"replay", 0.7, [this] { return analyst_->replay(operator_.any_run()); }},
            {"pin", 0.8, [this] { return analyst_->pin(); }},
            {"unpin", 0.4, [this] { return analyst_->unpin(); }}};
  }

  std::vector<Stream::Kind> clients() {
    return {{"feed", 1, [this] { return start_client(true); }}, {"read", 0.8, [this] { return start_client(false); }}};
  }

  std::vector<Stream::Kind> upheavals(bool shifts) {
    return {{"lose etcd", 0.75, [this] { return amnesia_.strike(); }},
            {"a long absence", 0.6, [this] { return send_away(); }},
            {"a change of shift", shifts ? 0.25 : 0, [this] { return change_shift(); }},
            {"drain", 0.4, [this] { return operator_.drain(); }},
            {"replace a disk", 0.3, [this] { return operator_.replace_disk(); }}};
  }

  std::vector<Stream::Kind> faults() {
    const double share = static_cast<double>(random_.below(3)) / 4;
    const auto kind = [&](const char* name, std::string (Outages::*fault)()) {
      return Stream::Kind{name, share, std::bind_front(fault, &outages_)};
    };
    return {kind("kill an agent", &Outages::kill_agent),
            kind("cut the power", &Outages::cut_power),
            kind("pause a computer", &Outages::pause_computer),
            kind("restart all", &Outages::restart_everything),
            kind("cut a path", &Outages::cut_path),
            kind("isolate", &Outages::isolate),
            kind("split the network", &Outages::split),
            kind("reset connections", &Outages::reset_connections),
            kind("slow down", &Outages::slow_down),
            kind("jump a clock", &Outages::jump_clock),
            kind("stop etcd", &Outages::stop_etcd),
            kind("cut from etcd", &Outages::cut_from_etcd),
            kind("fail a sync", &Outages::fail_sync),
            {"fill a disk", share, [this] { return amnesia_.disks_fill = true, outages_.fill_disk(); }}};
  }

  void begin(std::vector<Stream::Kind> kinds, Duration mean_gap) {
    std::erase_if(kinds, [&](const Stream::Kind& kind) { return !random_.chance(kind.share_of_seeds); });
    if (!kinds.empty()) go_on(streams_.emplace_back(Stream{std::move(kinds), mean_gap}));
  }

  void go_on(const Stream& stream) {
    world_.after(random_.between(0ms, 2 * stream.mean_gap), storm_.guard([this, &stream] {
      act(stream);
      go_on(stream);
    }));
  }

  void act(const Stream& stream) {
    const Stream::Kind& kind = random_.pick(stream.kinds);
    const std::string what = kind.act();
    if (what.empty()) return;
    spdlog::warn("ACT {}: {}", kind.name, what);
    ++tally_[std::string("act: ") + kind.name];
  }

  std::string start_client(bool feeds) {
    Account* account = operator_.any_run();
    if (account == nullptr || amnesia_.is_old_etcd_served() || (feeds && account->graph()->feeds.empty())) return {};
    const auto log = static_cast<LogId>(random_.below(feeds ? account->graph()->feeds.size() : account->logs.size()));
    const Account::Log& known = account->logs[log];
    const Round first = random_.between(std::min(known.trim_ordered, known.confirmed), known.confirmed);
    const Round end = std::min(kMostRounds - 20, account->first_unseen(log) + random_.any_scale(1, 32));
    Process& client = feeds ? traffic_.feed(*account, log, end, random_.any_scale(2ms, 100ms))
                            : traffic_.read(*account, log, first, random_.chance(0.6));
    clients_.push_back(&client);
    world_.after(random_.any_scale(100ms, 8s), [&client] { client.kill(); });
    return account->title(log);
  }

  std::string send_away() {
    std::string names;
    for (std::uint64_t count = random_.between(1, 2); count > 0 && away_.size() + 2 < cluster_.machines().size();
         --count) {
      SimMachine& machine = outages_.victim();
      send_away(machine, random_.between(2s, 15s));
      names += machine.computer().name() + " ";
    }
    return names;
  }

  void send_away(SimMachine& machine, Duration absence) {
    outages_.send_away(*away_.emplace_back(&machine));
    world_.after(absence, storm_.guard([this, &machine] {
      away_.erase(std::ranges::find(away_, &machine));
      outages_.bring_back(machine);
    }));
  }

  // Two machines miss some of the night. When they return the others leave, and etcd is lost. If it is put back to when
  // they left, they go on with it, and take orders. Nobody feeds them: tests/sim/recovery/forks_test.cpp does that.
  std::string change_shift() {
    if (!away_.empty() || cluster_.machines().size() < 4) return {};
    const std::size_t first = random_.below(cluster_.machines().size() - 1);
    const auto leave = [this, first](bool the_two, Duration absence) {
      for (std::size_t i = 0; i < cluster_.machines().size(); ++i) {
        if ((i == first || i == first + 1) == the_two) send_away(cluster_.machines()[i], absence);
      }
    };
    const Duration shift = random_.between(2s, 4s);
    leave(true, shift);
    // Two machines that have never had a run would found another cluster.
    const bool is_served = random_.chance(0.4) && !amnesia_.lasts() && cluster_.map().is_established;
    world_.after(shift - 1ms, storm_.guard([this, leave, is_served, snapshot = world_.etcd().snapshot()] {
      leave(false, random_.between(5s, 10s));
      if (!is_served) return spdlog::warn("ACT lose etcd: {}", amnesia_.strike());
      spdlog::warn("ACT lose etcd: to when the two left");
      ++tally_["old snapshots that were served"];
      for (Process* client : std::exchange(clients_, {})) client->kill();
      amnesia_.mislead_with(snapshot);
    }));
    return fmt::format("m{} and the next", first);
  }

  // Clients hear of it before the agents do, which are still saving frames.
  std::string stop_under_a_follower() {
    const std::vector<RunId> running = operator_.running();
    if (running.empty()) return {};
    Account& account = ledger_.accounts().at(random_.pick(running));
    const LogId log = account.graph()->log_of_output(0);
    Process& follower = traffic_.read(account, log, account.logs[log].confirmed, true);
    world_.weather().lane_delay[Lane::control] = random_.between(50ms, 200ms);
    world_.after(300ms, storm_.guard([this, &account] { operator_.stop(account); }));
    world_.after(1500ms, [this, &follower] {
      world_.weather().lane_delay.erase(Lane::control);
      follower.kill();
    });
    return account.name;
  }

  // The feeds' heads report late, so a status counts an output's rounds and not yet the input for them.
  std::string audit_under_feeders() {
    const std::vector<RunId> running = operator_.running();
    if (running.empty() || amnesia_.is_old_etcd_served()) return {};
    Account& account = ledger_.accounts().at(random_.pick(running));
    const Plan& plan = cluster_.map().runs.at(account.run());
    for (LogId feed = 0; feed < plan.logs.size() && plan.logs[feed].is_feed; ++feed) {
      Sickness& head = cluster_.machine(plan.machines[plan.logs[feed].tail.head()].name).computer().sickness;
      head.report_delay = 200ms;
      const Round end = std::min(kMostRounds - 20, account.first_unseen(feed) + 16);
      Process& feeder = *clients_.emplace_back(&traffic_.feed(account, feed, end, 20ms));
      world_.after(1s, [&feeder, &head] { feeder.kill(), head.report_delay = 0s; });
    }
    world_.after(random_.between(50ms, 300ms), storm_.guard([this, &account] { analyst_->audit(&account); }));
    return account.name;
  }

  // Some things happen on the heels of a change, when a command or a recovery is half done.
  void on_new_map() {
    const ClusterMap& map = cluster_.map();
    narrate(narrated_, map);
    amnesia_.on_new_map();
    ledger_.judge_map(amnesia_);
    if (analyst_) analyst_->judge_map();
    if (streams_.empty() || !random_.chance(chance_after_change_)) return;
    world_.after(random_.any_scale(10us, 50ms), storm_.guard([this] { act(random_.pick(streams_)); }));
  }

  void look_now_and_then() {
    ledger_.judge_map(amnesia_);
    ledger_.check_copies(operator_.mending() ? 1 : 2, "never-lost");
    traffic_.check_followers();
    if (analyst_) analyst_->check_pins(operator_.mending() ? 1 : 2);
    world_.after(500ms, [this] { look_now_and_then(); });
  }

  World& world_;
  Random& random_;
  Tally& tally_;
  SimCluster cluster_;
  std::vector<Computer*> computers_;
  Ledger ledger_;
  Outages outages_;
  Amnesia amnesia_;
  Traffic traffic_;
  Operator operator_;
  std::optional<Analyst> analyst_;
  double chance_after_change_ = random_.chance(0.5) ? 0.1 : 0;
  std::deque<Stream> streams_;
  std::vector<SimMachine*> away_;
  std::vector<Process*> clients_;
  ClusterMap narrated_;
  Lifetime storm_;
};

struct TrialWithAnalyst : Trial {
  TrialWithAnalyst(World& world, Tally& tally) : Trial(world, tally) { add_analyst(); }
};

}  // namespace

Verdict run_analysts_trial(std::uint64_t seed, Tally& tally, bool verbose) {
  return verdict_on<TrialWithAnalyst>(seed, tally, verbose, false);
}

Verdict run_operators_trial(std::uint64_t seed, bool shifts, Tally& tally, bool verbose) {
  return verdict_on<Trial>(seed, tally, verbose, shifts);
}

}  // namespace tidelock::sim
