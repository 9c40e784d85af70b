#include "operators/operator.hpp"

#include <spdlog/spdlog.h>

#include "client/control_call.hpp"
#include "core/codec.hpp"
#include "graph/graph_file.hpp"
#include "hunt/random_graph.hpp"
#include "world/violation.hpp"

namespace tidelock::sim {
namespace {
constexpr std::size_t kMostRuns = 6;
constexpr const char* kNames[] = {"dusk", "night", "dawn", "noon"};

// A disagreement says nothing of redundancy.
bool is_clean(const Status& status, const MachineStatus& /*machine*/) {
  return std::ranges::all_of(status.problems, is_disagreement);
}

// Whether it has only what a blank machine was given while alone on an emptied etcd, which has since been replaced:
// graphs, and plans that name no cluster. So it has no round and no checkpoint.
bool has_only_run_alone(const SimMachine& machine, const ClusterMap& map) {
  const Drive& drive = machine.computer().drive();
  bool is_any_unknown = false;
  for (const std::string& path : drive.paths(PlanFileName::kFolder)) {
    const auto file = PlanFileName::parse(path.substr(path.find('/') + 1));
    if (file && file->cluster != 0) return false;
    is_any_unknown |= file && !map.history.includes(file->version);
  }
  const auto is_graph = [](const std::string& path) { return path.find("/graph") != std::string::npos; };
  return is_any_unknown && std::ranges::all_of(drive.paths("runs/"), is_graph);
}
}  // namespace

Operator::Operator(SimCluster& cluster, Ledger& ledger, Outages& outages, Amnesia& amnesia,
                   std::vector<Computer*> computers, Tally& tally)
    : cluster_(cluster),
      world_(cluster.world()),
      random_(world_.random()),
      ledger_(ledger),
      outages_(outages),
      amnesia_(amnesia),
      computers_(std::move(computers)),
      tally_(tally),
      chance_of_retention_(random_.chance(0.6) ? 0.6 : 0) {
  for (int i = 0; i < 3; ++i) {  // Few, so that runs share them.
    const std::string text = draw_small_graph(random_, cluster.machines().size(), 32);
    spdlog::debug("{}", text);
    Graph graph = parse_graph(text, "hunt.toml", cluster.workload().catalog);
    graph.nodes[text.size() / 3 % graph.nodes.size()].from_plugin = text.size() % 3 == 0;
    graphs_.push_back(std::make_shared<Graph>(std::move(graph)));
  }
  // Such a folder must be refused (journal, bug 170). The operator then does as the agent says, and empties it.
  for (SimMachine& machine : cluster.machines()) {
    machine.on_failure = [this, &machine, otherwise = machine.on_failure](const std::string& message) {
      const auto is_stranger = [this, &machine] { return has_only_run_alone(machine, cluster_.map()); };
      if (!message.starts_with("this folder has the runs of another cluster") || amnesia_.strikes() < 2 ||
          !is_stranger())
        return otherwise(message);
      ++tally_["folders refused that had only run alone"];
      world_.after(0s, [=, this, &machine] { is_stranger() ? wipe(machine) : outages_.restart_later(machine); });
    };
  }
  recover_when_suspended();
}

void Operator::ask(const Request& request, Answered done) {
  const int order = request.only_reads() ? 0 : 1;
  orders_ += order;
  Process& client = random_.pick(computers_)->spawn("operator");
  auto& view = client.emplace<ClusterView>(client.loop(), client.network(), client.store());
  const auto on_answer = [=, this, &client, sound = amnesia_.knows_all_orders(),
                          strikes = amnesia_.strikes()](const Answer& answer) {
    client.kill();
    if (!answer.failure.empty()) return world_.after(300ms, [=, this] { orders_ -= order, ask(request, done); });
    orders_ -= order;
    done(answer, sound && strikes == amnesia_.strikes());
  };
  const auto call = [=, &client, &view](const BlobName& graph) {
    Request named = request;
    named.graph = graph;
    client.emplace<ControlCall>(view, named, on_answer);
  };
  if (request.verb != Verb::submit) return call({});
  client.emplace<BlobUpload>(client.loop(), client.store(), to_blob(*ledger_.submission(request.submission).graph),
                             call);
}

std::vector<RunId> Operator::running() const {
  std::vector<RunId> runs;
  for (const auto& [run, plan] : cluster_.map().runs) {
    if (plan.state == RunState::running && !plan.options.rerun && ledger_.knows(run) &&
        !ledger_.accounts().at(run).doomed)
      runs.push_back(run);
  }
  return runs;
}

Account* Operator::any_run() {
  std::vector<Account*> runs;
  for (auto& [run, account] : ledger_.accounts()) {
    if (!account.doomed) runs.push_back(&account);
  }
  return runs.empty() ? nullptr : random_.pick(runs);
}

// Only the clocks can rank an order above those that the records lacked when it was given.
// Those were given before etcd was lost, so it takes a jump of about the time since then to get that wrong.
// Even then it gives way only to a rival with a higher number.
void Operator::note_order(Account& account, Verb verb, Time asked_at, bool sound) const {
  Account::Order& order = account.orders.emplace_back(Account::Order{verb, asked_at});
  const Duration spread = outages_.clock_spread();
  // Even one disk may have an order that was never confirmed.
  if ((!sound || !cluster_.map().unheard.empty()) && spread > 0s && asked_at - amnesia_.struck_at() <= spread)
    order.yields_from = verb == Verb::stop ? account.last_order + 1 : account.last_submitted_at;
}

bool Operator::may_be_barred(const Account& account) const {
  const ClusterMap& map = cluster_.map();
  const auto is_wiped = [&](const auto& entry) {
    const DiskId disk = entry.first;
    return has_wiped(ledger_.owner_of(disk)) && std::ranges::count(map.machines, disk, &Machine::disk) == 0;
  };
  return ledger_.submission(account.run()).has_met_recovery && !account.graph()->feeds.empty() &&
         std::ranges::count_if(map.given_up, is_wiped) >= 2;
}

RunOptions Operator::draw_options() {
  RunOptions options{.rounds = random_.between(10, kMostRounds - 20), .stride = stride};
  options.clock = {random_.chance(0.5) ? Pacing::elastic : Pacing::greedy,
                   static_cast<double>(random_.between(15, 60))};
  if (random_.chance(chance_of_retention_)) options.retain = random_.any_scale(1, 32);
  return options;
}

void Operator::submit(const std::string& name, std::shared_ptr<const Graph> graph, const RunOptions& options) {
  Request request{Verb::submit, 0, random_.next() | 1, name, {}, meaning_of(*graph), options};
  request.term = cluster_.map().history.now().term;  // It is sent again after a failure.
  Submission& submission = ledger_.note({request, std::move(graph)});
  const Account* holder = nullptr;  // Of the name, for sure.
  for (const auto& [run, account] : ledger_.accounts()) {
    if (account.name == name && account.has_rounds() && !account.doomed) holder = &account;
  }
  // Disks that have restarted cannot vouch for one that is unheard, at any moment from now until the answer.
  const auto is_disk_awaited = [this, holder, waits_before = amnesia_.waits_for_a_disk()] {
    const bool awaits_now = amnesia_.may_await_a_disk() && cluster_.map().doubts_heard_disks;
    return holder != nullptr && ledger_.submission(holder->run()).has_met_recovery && !holder->graph()->feeds.empty() &&
           (awaits_now || amnesia_.waits_for_a_disk() > waits_before);
  };
  ask(request, [=, this, &submission, was_disk_awaited = is_disk_awaited(), asked_at = world_.now()](
                   const Answer& answer, bool sound) {
    spdlog::warn("SUBMITTED {} as {:x}: {}", name, answer.status.run, answer.refusal);
    submission.answered_at = world_.now();
    submission.run = answer.status.run;
    const bool lacks_room = answer.refusal.find("does not fit the disks") != std::string::npos;
    constexpr Duration kOldestReport = 5s;
    check(!lacks_room || outages_.has_filled_a_disk_since(asked_at - kOldestReport), "refusal", "{}", answer.refusal);
    if (sound && !lacks_room && holder != nullptr && !holder->doomed && holder->name == name) {
      const bool resumes = meaning_of(*holder->graph()) == request.meaning;
      const bool is_barred = answer.refusal.find("takes no more input") != std::string::npos &&
                             (may_be_barred(*holder) || was_disk_awaited || is_disk_awaited());
      check(is_barred || answer.status.run == (resumes ? holder->run() : 0), "names",
            "{} was neither resumed nor refused", name);
    }
    ++tally_[answer.refusal.empty() ? "submissions confirmed" : "submissions refused"];
    if (answer.status.run == 0 || answer.status.run == request.submission)
      return;                                       // Only a resumption undoes anything.
    if (!ledger_.knows(answer.status.run)) return;  // What a deletion has spared has the name.
    note_order(ledger_.accounts().at(answer.status.run), Verb::submit, asked_at, sound);
  });
}

std::string Operator::submit_new() {
  if (ledger_.accounts().size() >= kMostRuns) return {};
  const std::string name = random_.pick(kNames);
  const auto& graph = random_.pick(graphs_);
  submit(name, graph, draw_options());
  return name;
}

std::string Operator::resume() {
  const Account* account = any_run();
  if (account == nullptr) return {};
  submit(account->name, account->graph(), draw_options());
  return account->name;
}

std::string Operator::stop() {
  Account* account = any_run();
  if (account == nullptr) return {};
  stop(*account);
  return account->name;
}

void Operator::stop(Account& of) {
  ask({Verb::stop, of.run()}, [this, account = &of, asked_at = world_.now()](const Answer& answer, bool sound) {
    spdlog::warn("STOPPED {}: {}", account->name, answer.refusal);
    check(answer.refusal.empty() || !sound || account->doomed || !account->has_rounds(), "refusal", "{}",
          answer.refusal);
    if (!answer.refusal.empty()) return;
    note_order(*account, Verb::stop, asked_at, sound);
    ++tally_["stops confirmed"];
  });
}

std::string Operator::remove() {
  Account* account = any_run();
  if (account == nullptr) return {};
  account->doomed = true;
  ask({Verb::remove, account->run()}, [=, this](const Answer& answer, bool) {
    spdlog::warn("DELETED {}: {}", account->name, answer.refusal);
    account->deleted = answer.refusal.empty();
    check(!account->deleted || amnesia_.disks_fill || has_tombstone(cluster_, account->run()), "orders-last",
          "the deletion of {} is confirmed, and on no disk", account->name);
    account->doomed = account->deleted || account->has_tombstone;  // An earlier try may be on some disk.
    ++tally_[account->deleted ? "deletions confirmed" : "deletions refused"];
  });
  return account->name;
}

std::string Operator::ask_status() {
  const Account* account = any_run();
  if (account == nullptr) return {};
  ask({Verb::status, account->run()}, [this, before = account->logs](const Answer& answer, bool sound) {
    ledger_.hear_status(answer.status, sound ? before : std::vector<Account::Log>{});
  });
  return account->name;
}

std::string Operator::recover() {
  const auto is_here = [&](const SimMachine& machine) { return !outages_.is_gone(machine.computer().name()); };
  const auto here = std::max<std::uint64_t>(2, std::ranges::count_if(cluster_.machines(), is_here));
  const auto machines = static_cast<std::uint32_t>(random_.chance(0.7) ? here : random_.between(2, here));
  ++recoveries_;
  ask({.verb = Verb::recover, .options = {.machines = machines}}, [this](const Answer&, bool sound) {
    --recoveries_;
    if (sound) ++tally_["recoveries of a current etcd"];
  });
  return fmt::format("with {} machines", machines);
}

void Operator::recover_when_suspended() {
  if (cluster_.map().phase == Phase::suspended && recoveries_ == 0) spdlog::warn("RECOVER {}", recover());
  world_.after(random_.any_scale(50ms, 4s), [this] { recover_when_suspended(); });
}

// Only a status that knows the machine's present process, or that it is off, counts. A person would see to that by
// taking longer.
void Operator::await_status(SimMachine& machine, std::function<bool(const Status&, const MachineStatus&)> wanted,
                            Task then) {
  ask({.machine = machine.computer().name()},
      [=, this, &machine, strikes = amnesia_.strikes()](const Answer& answer, bool) {
        const bool fresh = !amnesia_.lasts() && strikes == amnesia_.strikes() && answer.status.phase == Phase::normal;
        for (const MachineStatus& each : answer.status.machines) {
          if (!fresh || each.machine.name != machine.computer().name()) continue;
          const bool is_known =
              machine.running() ? each.pid == static_cast<int>(machine.agent().id()) : !each.machine.up && is_off_;
          if (is_known && wanted(answer.status, each)) return then();
        }
        world_.after(random_.any_scale(10ms, 500ms), [=, this, &machine] { await_status(machine, wanted, then); });
      });
}

void Operator::wipe(SimMachine& machine) {
  spdlog::warn("WIPE {}", machine.computer().name());
  machine.computer().cut_power();
  machine.computer().drive().wipe();
  wiped_.insert(machine.computer().name());
  outages_.restart_later(machine);
}

void Operator::set_standing(SimMachine& machine, Standing standing, Task then) {
  ask({.verb = Verb::set_standing, .machine = machine.computer().name(), .standing = standing},
      [then = std::move(then)](const Answer&, bool) { then(); });
}

void Operator::forget(const std::string& machine) {
  set_standing(cluster_.machine(machine), Standing::forgotten, [this] { ++tally_["wiped disks forgotten"]; });
}

std::string Operator::drain(bool off) {
  if (std::exchange(servicing_, true)) return {};
  SimMachine& machine = outages_.victim();
  is_off_ = off;
  if (off) outages_.send_away(machine);
  const auto may_go = std::make_shared<bool>();
  const auto is_over = [may_go](const Status&, const MachineStatus& each) {
    *may_go = each.standing == Standing::drained && each.needed_for.empty() && each.is_released;
    return *may_go || each.standing != Standing::drained;  // Refused, or lost with etcd.
  };
  set_standing(machine, Standing::drained, [=, this, &machine] {
    await_status(machine, is_over, [=, this, &machine] {
      if (*may_go) {
        wipe(machine);
        ledger_.check_copies(2, "drained");
        ++tally_[off ? "machines drained while off, and wiped" : "drained machines wiped"];
      }
      if (std::exchange(is_off_, false)) outages_.bring_back(machine);
      set_standing(machine, Standing::in_service, [this] { servicing_ = false; });
    });
  });
  return machine.computer().name();
}

std::string Operator::replace_disk() {
  if (std::exchange(servicing_, true)) return {};
  SimMachine& machine = outages_.victim();
  await_status(machine, is_clean, [this, &machine] {
    const MachineId id = cluster_.map().find_machine(machine.computer().name());
    const DiskId disk = id == kNoMachine ? 0 : cluster_.map().machines[id].disk;
    wipe(machine);
    std::tie(amnesia_.wiped_disk, amnesia_.wiped_at) = std::pair(disk, world_.now());
    await_status(machine, is_clean, [this] {
      servicing_ = false;
      amnesia_.wiped_disk.reset();
      ledger_.check_copies(2, "clean-status");
      ++tally_["disks replaced without a drain"];
    });
  });
  return machine.computer().name();
}

}  // namespace tidelock::sim
