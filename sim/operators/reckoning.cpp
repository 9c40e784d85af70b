#include "operators/reckoning.hpp"

#include <spdlog/spdlog.h>

#include "world/violation.hpp"

namespace tidelock::sim {
namespace {
constexpr Duration kPatience = 120s;
}

void Reckoning::run(const Amnesia& amnesia) {
  await("finishes", [&] { return amnesia.lasts() ? "etcd has not been recovered" : ""; });
  await_commands();
  await("finishes", [&] { return forget_wiped_disks(); });
  delete_forks();
  set_aside_unprovable_runs();
  await("finishes", [&] {
    const std::string problem = needs_resuming() ? "" : any_problem();
    if (is_disagreement(problem)) delete_forks();  // A machine that has just come back may only now have been heard.
    return problem;
  });
  list_runs();
  await("frees-room", [&] { return room_not_freed(); });
  ++tally_[needs_resuming() ? "trials that ended with output to be made again" : "trials that ended clean"];
  read_all();
  std::erase_if(kept_, std::mem_fn(&Account::is_barred));
  resume_all();
  kill_one_stage();
  finish_all();
  delete_forks();  // A disk that a recovery heard, but that missed the seal, may have made one since.
  await("finishes", [&] { return any_problem(); });
  await("finishes", [&] { return amnesia.have_all_caught_up() ? "" : "a machine that restarted never catches up"; });
  for (const Account* account : kept_) check(!account->owes_output(), "stranded", "{} never caught up", account->name);
  read_all();
  ledger_.check_copies(2, "clean-status");
  if (world_.random().chance(0.5)) service_a_machine();
}

// While nobody uses the runs, so that most of them are closed.
void Reckoning::service_a_machine() {
  world_.run_for(6s);
  // As if the states were large, so that the checkpoints are the last to be moved.
  if (world_.random().chance(0.5)) world_.weather().lane_delay[Lane::checkpoint] = 500ms;
  const bool off = cluster_.machines().size() > 2 && world_.random().chance(0.5);
  spdlog::warn("SERVICE {}", world_.random().chance(0.7) ? operator_.drain(off) : operator_.replace_disk());
  await("finishes", [&] { return any_problem(); });
  // No run is under way, so every round has had time to reach its last holder.
  const std::size_t in_service = cluster_.machines().size() - cluster_.map().standings.size();
  ledger_.check_copies(static_cast<int>(std::clamp<std::size_t>(in_service, 2, 3)), "clean-status");
}

void Reckoning::await(const char* check_name, const std::function<std::string()>& obstacle) {
  const Time deadline = world_.now() + kPatience;
  for (std::string why = obstacle(); !why.empty(); why = obstacle()) {
    if (world_.now() >= deadline) check(false, check_name, "{}{}", why, problems_of_all_runs());
    world_.run_for(250ms);
  }
}

std::string Reckoning::problems_of_all_runs() {
  std::string text;
  for (const auto& [run, account] : ledger_.accounts()) {
    try {
      if (const std::optional<Status> status = cluster_.ask({.run = run}, 5s))
        text += fmt::format(" [{}: {}]", status->name, fmt::join(status->problems, "; "));
    } catch (const BadInput&) {  // It has been deleted, or was lost before it had any rounds.
    }
  }
  return text;
}

void Reckoning::await_commands() {
  await("finishes", [&] { return operator_.has_orders_out() ? "a command has had no answer" : ""; });
}

// Only a person can say that they will not be put back.
std::string Reckoning::forget_wiped_disks() {
  const ClusterMap& map = cluster_.map();
  if (map.phase == Phase::normal && map.unheard.empty()) return {};
  for (const auto& [id, disk] : map.unheard) {
    const std::string& name = map.machines[id].name;
    if (map.unheard.size() < 2 || !operator_.has_wiped(name) || disk == map.machines[id].disk) continue;
    // Until the machine is back the records may name an earlier disk, and the unheard one may be the one that it has.
    if (map.machines[id].up && cluster_.machine(name).running() && !operator_.has_orders_out()) operator_.forget(name);
  }
  return "disks that are back stay unheard";
}

// Nobody has fed two histories here, so all that was confirmed is in the run itself. A fork has at most some records
// that no quorum had, since a disk cannot tell those from the rest. The run is read once its forks have gone, so that
// none can stand in for it.
void Reckoning::delete_forks() {
  await("false-alarm", [&] {
    for (const RunSummary& run : ask({Verb::list}).runs) {
      if (ledger_.knows(run.run)) continue;
      const std::optional<Status> fork = status_unless_deleted(run.run);
      if (fork && !may_have_rounds_of_its_own(*fork, *ledger_.origin_of(run.run)))
        return run.name + " is kept, and has nothing that its run lacks";
    }
    return std::string();
  });
  for (const RunSummary& run : ask({Verb::list}).runs) {
    const auto account = ledger_.accounts().find(run.run);
    const bool is_spared =
        account != ledger_.accounts().end() && account->second.deleted && account->second.may_outlive_deletion();
    if (ledger_.knows(run.run) && !is_spared) continue;
    check(deleted_forks_.insert(run.run).second, "orders-last", "{} is back after its deletion", run.name);
    // The cluster drops a fork by itself once it has seen that the run has all of it, which may be since the list.
    const std::optional<Status> status = is_spared ? ask({.run = run.run}) : status_unless_deleted(run.run);
    if (!status) continue;
    if (status->state < RunState::done) ask({Verb::stop, run.run});
    for (const auto& [name, pin] : status->pins) ask({.verb = Verb::unpin, .run = run.run, .name = name});
    ask({Verb::remove, run.run});
    ++tally_["forks deleted"];
  }
}

// By the drives' own bytes. The two cannot be compared where the run has been trimmed, or the fork's end is not known.
bool Reckoning::may_have_rounds_of_its_own(const Status& fork, const Account& origin) {
  if (origin.doomed || !fork.cannot_go_on.empty()) return true;
  const Status run = ask({.run = origin.run()});
  // The run could compute those rounds, but until it has, the fork has the only saved copies.
  for (LogId log = origin.graph()->feeds.size(); log < std::min(fork.logs.size(), run.logs.size()); ++log) {
    if (fork.logs[log].committed > run.logs[log].committed) return true;
    const bool has_earlier = fork.logs[log].trimmed < std::min(fork.logs[log].committed, run.logs[log].trimmed);
    if (has_earlier && ledger_.was_forked_over_a_trim(fork.run)) return true;
  }
  // Nothing that is pinned is deleted, and the operator may have pinned it in the other history.
  const Plan* plan = cluster_.map().find(origin.run());
  const auto is_its_own = [&](const auto& pin) {
    const bool was_asked_again = run.pins.contains(pin.first) && run.pins.at(pin.first).made != pin.second.made;
    return plan != nullptr && !plan->seen.includes(pin.second.made) && !was_asked_again;
  };
  if (std::ranges::any_of(fork.pins, is_its_own)) return true;
  const Stock stock(cluster_, fork.run, *origin.graph());
  for (LogId feed = 0; feed < fork.logs.size() && origin.graph()->is_feed(feed); ++feed) {
    for (Round round = fork.logs[feed].trimmed; round < fork.logs[feed].committed; ++round) {
      if (run.logs.empty() || round < run.logs[feed].trimmed || round >= run.logs[feed].committed) return true;
      const Buffer& seen = origin.logs[feed].frames[round];
      if (seen.empty() || stock.copies_of_round(feed, round, seen.view()) == 0) return true;
    }
  }
  return false;
}

// Only the loss of two disks for good may keep a run from going on. It must still be read in full.
void Reckoning::set_aside_unprovable_runs() {
  for (const RunSummary& run : ask({Verb::list}).runs) {
    if (cluster_.map().given_up.size() < 2 || ask({.run = run.run}).cannot_go_on.empty()) continue;
    Account& account = ledger_.accounts().at(run.run);
    check(operator_.may_be_barred(account), "stranded", "{} cannot go on, and has no cause", run.name);
    account.name = run.name;
    check_takes_no_input(account);
    ask({Verb::stop, run.run});
    account.is_barred = true;
    ++tally_["runs that could not go on"];
  }
}

void Reckoning::check_takes_no_input(Account& account) {
  const std::vector<Account::Log> before = account.logs;
  const std::size_t orders = account.orders.size();
  operator_.submit(account.name, account.graph(), {.rounds = kMostRounds, .retain = account.retain});
  await_commands();
  check(account.orders.size() == orders, "barred", "{} cannot go on, and has been resumed", account.name);
  for (LogId feed = 0; account.graph()->is_feed(feed); ++feed) {
    Process& feeder = traffic_.feed(account, feed, kMostRounds, 1ms);
    world_.run_for(3s);
    feeder.kill();
    // Rounds that it already has may be acknowledged again.
    check(account.logs[feed].confirmed <= before[feed].sent, "barred", "{} has taken more input", account.title(feed));
  }
}

// An output that was catching up when its run ended stays short, and status says so, until the run is resumed.
bool Reckoning::needs_resuming() const {
  return std::ranges::any_of(ledger_.accounts(), [](const auto& run) {
    return !run.second.has_tombstone && run.second.stays_short && run.second.owes_output();
  });
}

Status Reckoning::ask(const Request& request) {
  std::optional<Status> status = cluster_.ask(request, kPatience);
  check(status.has_value(), "finishes", "status has had no answer");
  return std::move(status).value();
}

std::optional<Status> Reckoning::status_unless_deleted(RunId run) {
  try {
    return ask({.run = run});
  } catch (const BadInput&) {
    return std::nullopt;
  }
}

// Two runs that were submitted under one name, with a loss of etcd between them, are both kept, and status says so.
bool Reckoning::is_about_namesakes(const std::string& problem) {
  if (!is_disagreement(problem)) return false;
  std::set<std::string> names;  // As operators chose them, without what a recovery has added.
  for (const RunSummary& run : ask({Verb::list}).runs) {
    const bool is_named = problem.find(" " + run.name + " and ") != std::string::npos ||
                          problem.find(" and " + run.name + ";") != std::string::npos;
    if (!is_named || !ledger_.accounts().contains(run.run)) continue;
    const std::string& name = ledger_.submission(run.run).request.name;
    if (!names.insert(name.substr(0, name.find('-'))).second) return true;
  }
  return false;
}

std::string Reckoning::any_problem() {
  try {
    const bool was_servicing = operator_.is_servicing();
    const Status status = ask({});
    for (const std::string& problem : status.problems) {
      if (!is_about_namesakes(problem)) return problem;
    }
    return was_servicing ? "a machine's drain or replacement never ends" : "";
  } catch (const BadInput& refusal) {
    return refusal.what();  // The latest run may be being deleted.
  }
}

// A run may be missing only if it was lost with etcd before any disk had heard of it.
void Reckoning::list_runs() {
  const std::vector<RunSummary> listed = ask({Verb::list}).runs;
  std::set<std::string> names;
  for (auto& [run, account] : ledger_.accounts()) {
    const auto entry = std::ranges::find(listed, run, &RunSummary::run);
    if (entry == listed.end()) {
      check(account.doomed || !account.has_rounds(), "stranded", "{} is not listed", account.name);
      account.doomed = true;
      continue;
    }
    check(!account.deleted, "orders-last", "{} is listed after its deletion", account.name);
    check(names.insert(account.name = entry->name).second, "names", "two runs are named {}", account.name);
    account.doomed = false;
    kept_.push_back(&account);
  }
}

std::string Reckoning::room_not_freed() const {
  for (const auto& [run, account] : ledger_.accounts()) {
    for (const SimMachine& machine : cluster_.machines()) {
      const std::vector<std::string> files = machine.computer().drive().paths(run_folder(run));
      if (account.deleted && !files.empty()) return machine.computer().name() + " keeps " + files[0];
    }
  }
  return {};
}

// A run that is still under way may be trimmed under its reader, which then starts again.
void Reckoning::read_all() {
  struct Reading {
    Process* process = nullptr;
    bool done = false;
  };
  std::map<std::pair<RunId, LogId>, Reading> readings;
  await("stranded", [&] {
    std::string unread;
    for (Account* account : kept_) {
      for (LogId log = 0; log < account->logs.size(); ++log) {
        Reading& reading = readings[{account->run(), log}];
        if (reading.done || account->logs[log].owed_from != kForever || account->logs[log].confirmed == 0) continue;
        unread = account->title(log) + " cannot be read to its end";
        if (reading.process != nullptr && reading.process->alive()) continue;
        reading.process =
            &traffic_.read(*account, log, account->logs[log].trim_ordered, false, [&reading] { reading.done = true; });
      }
    }
    return unread;
  });
}

void Reckoning::resume_all() {
  spdlog::warn("RESUME all");
  for (const Account* account : kept_) {
    operator_.submit(account->name, account->graph(),
                     {.rounds = kMostRounds, .clock = {Pacing::greedy}, .retain = account->retain});
  }
  await_commands();
}

// Those with feeds now wait for input. Nodes that have yet to go home do so first.
void Reckoning::kill_one_stage() {
  const auto generations = [&] {
    std::map<RunId, Generation> running;
    for (const auto& [run, plan] : cluster_.map().runs) {
      if (plan.state == RunState::running) running[run] = plan.generation;
    }
    return running;
  };
  const auto is_home = [](const auto& run) {
    return run.second.ended() || (!run.second.halted && run.second.placement == run.second.home);
  };
  world_.run_for(750ms);
  // One rewind may lead to another, once a later checkpoint has been seen.
  std::map<RunId, Generation> before;
  await("apart", [&] {
    const auto earlier = std::exchange(before, generations());
    return earlier == before ? "" : "a run keeps rewinding";
  });
  Process* node = cluster_.node_process(0);
  if (operator_.is_servicing() || before.size() < 2 || node == nullptr ||
      !std::ranges::all_of(cluster_.map().runs, is_home))
    return;
  spdlog::warn("KILL one node");
  node->kill();
  world_.run_for(500ms);
  const auto rewound = std::ranges::count_if(
      generations(), [&](const auto& run) { return before.contains(run.first) && run.second != before.at(run.first); });
  check(rewound <= 1, "apart", "the death of one stage has rewound {} runs", rewound);
  tally_["stages killed beside another run"] += rewound;
}

void Reckoning::finish_all() {
  std::map<std::pair<RunId, LogId>, Process*> feeders;
  await("stranded", [&] {
    std::string unfinished;
    for (Account* account : kept_) {
      for (LogId feed = 0; account->graph()->is_feed(feed); ++feed) {
        Process*& feeder = feeders[{account->run(), feed}];
        if (account->first_unseen(feed) == kMostRounds) continue;
        unfinished = account->title(feed) + " takes no more";
        if (feeder == nullptr || !feeder->alive()) feeder = &traffic_.feed(*account, feed, kMostRounds, 1ms);
      }
      const Plan* plan = cluster_.map().find(account->run());
      if (plan != nullptr && !plan->ended() && unfinished.empty()) unfinished = account->name + " cannot be resumed";
    }
    return unfinished;
  });
  for (Account* account : kept_) {
    check(account->compared() == kMostRounds, "same-bytes", "the reference has not seen all of {}", account->name);
    for (Account::Log& log : account->logs) log.confirmed = kMostRounds;
    ++tally_["runs resumed to their end"];
    if (std::ranges::any_of(account->logs, &Account::Log::trim_ordered)) ++tally_["runs resumed to their end, trimmed"];
  }
}

}  // namespace tidelock::sim
