#include "operators/ledger.hpp"

#include "world/violation.hpp"

namespace tidelock::sim {

Submission& Ledger::note(Submission submission) {
  const std::uint64_t id = submission.request.submission;
  return submissions_[id] = std::move(submission);
}

namespace {

void note_beginnings(const Plan& plan, Account& account) {
  for (const auto& [name, pin] : plan.pins) account.begun_in.insert(pin.made);
  for (const LogLayout& log : plan.logs) {
    if (log.tail.state == TailState::open) account.begun_in.insert(log.tail.opened.in);
  }
}

void note_ends(const Plan& plan, Account& account) {
  account.last_known = {plan.seen};
  for (LogId log = 0; log < plan.logs.size(); ++log) {
    account.sealed_in.try_emplace({log, plan.logs[log].tail.first}, plan.stamp());
    account.last_known.ends.push_back(plan.logs[log].written_end());
  }
}

void note_deletion(SimCluster& cluster, const Plan& tombstone, Account& account) {
  const auto [entry, is_new] = account.deletions.try_emplace(tombstone.submitted_at, account.last_known);
  if (is_new) {
    Machines up = 0;
    for (const Machine& machine : cluster.map().machines) up |= machine.up ? bit_of(machine.name) : 0;
    const Stock stock(cluster, tombstone.run, *account.graph());
    std::vector<Round>& ends = entry->second.ends;
    ends.resize(account.logs.size());
    for (LogId log = 0; log < ends.size(); ++log) ends[log] = std::max(ends[log], stock.end_on(up, log));
  }
  account.deleted_knowing = entry->second;
}

// A trim gives way to a longer retention that was asked for where nobody had heard of that trim.
void allow_for_longer_retention(const Plan& plan, Account& account) {
  for (const Retention& asked : plan.retentions) {
    const Versions& knowing = account.retentions_knowing.try_emplace(asked.made, plan.seen).first->second;
    const auto is_overruled = [&](const auto& trim) {
      return trim.second < asked.rounds && !knowing.includes(trim.first);
    };
    if (std::ranges::none_of(account.trims, is_overruled)) continue;
    for (LogId log = 0; log < plan.logs.size(); ++log)
      account.logs[log].trim_shown = std::min(account.logs[log].trim_shown, plan.logs[log].trimmed);
  }
}

// For a pin or a longer retention that the other never heard of. docs/runs.md promises a fork then.
bool keeps_what_was_trimmed(const Plan& one, const Plan& other) {
  RoundSet wanted;
  for (const auto& [made, rounds] : one.retentions) {
    if (!other.seen.includes(made) && rounds > other.trimmed_under) wanted.add({0, kForever});
  }
  for (const auto& [name, pin] : one.pins) {
    if (!other.seen.includes(pin.made)) wanted.add(pin.held);
  }
  for (LogId log = 0; log < std::min(one.logs.size(), other.logs.size()); ++log) {
    if (!other.logs[log].kept({0, kForever}).covers(one.logs[log].kept({0, kForever}).within(wanted))) return true;
  }
  return false;
}

}  // namespace

Account* Ledger::origin_of(RunId fork) {
  const auto found =
      std::ranges::find(accounts_, family_of(fork), [](const auto& run) { return family_of(run.first); });
  return found == accounts_.end() ? nullptr : &found->second;
}

void Ledger::judge_map(const Amnesia& amnesia) {
  const ClusterMap& map = cluster_.map();
  const bool complete = amnesia.knows_all_orders();
  for (const Machine& machine : map.machines) owners_[machine.disk] = machine.name;
  for (auto& [id, submission] : submissions_) submission.has_met_recovery |= map.phase == Phase::recovering;
  for (const auto& [run, plan] : map.runs) {
    if (!knows(run)) judge_fork(plan, amnesia);
    if (!knows(run) || submissions_.at(run).request.options.rerun) continue;  // The analyst judges re-runs.
    Account& account =
        accounts_.try_emplace(run, run, submissions_.at(run).graph, cluster_.workload().catalog).first->second;
    std::tie(account.name, account.last_order, account.last_submitted_at) =
        std::tie(plan.name, plan.orders, plan.submitted_at);
    const auto is_out_of_reach = [&plan = plan](const LogLayout& log) {
      return log.least_sure_end() > plan.options.rounds;
    };
    account.stays_short = plan.ended() || std::ranges::any_of(plan.logs, is_out_of_reach);
    check(plan.state != RunState::failed, "finishes", "{} failed: {}", plan.name, plan.failure);
    check(plan.state != RunState::deleted || account.doomed, "never-lost", "{} was deleted unasked", plan.name);
    account.has_tombstone |= plan.state == RunState::deleted;
    if (plan.state == RunState::deleted && !account.deleted) note_deletion(cluster_, plan, account);
    if (plan.state == RunState::deleted) continue;
    note_ends(plan, account);
    note_beginnings(plan, account);
    allow_for_longer_retention(plan, account);
    judge_trims(plan, account);
    for (LogId log = 0; log < plan.logs.size() && map.is_in_force(plan); ++log) {
      Round& owed_from = account.logs[log].owed_from;
      if (complete) owed_from = kForever;
      if (plan.logs[log].catching_up()) owed_from = std::min(owed_from, plan.logs[log].tail.first);
    }
    if (complete && map.is_in_force(plan)) judge_orders(plan, account);
  }
}

void Ledger::judge_fork(const Plan& fork, const Amnesia& amnesia) {
  check(amnesia.strikes() > 0, "false-alarm", "{} has appeared, and etcd has never been lost", fork.name);
  Account* origin = origin_of(fork.run);
  const bool is_spared = origin != nullptr && origin->has_tombstone && origin->may_outlive_deletion();
  const Plan* left = cluster_.map().find(fork.forked_from);
  if (left != nullptr && (keeps_what_was_trimmed(fork, *left) || keeps_what_was_trimmed(*left, fork)))
    forks_over_trims_.insert(fork.run);
  const bool has_cause = origin != nullptr && (!origin->graph()->feeds.empty() || forks_over_trims_.contains(fork.run));
  check(is_spared || has_cause, "false-alarm", "{} is a fork of no run that takes input", fork.name);
  origin->has_had_fork = true;
}

void Ledger::judge_orders(const Plan& plan, const Account& account) const {
  const Time submitted_by = submissions_.at(plan.submission).answered_at;
  if (account.deleted && account.may_outlive_deletion()) return;  // The reckoning deletes it again.
  check(!account.deleted, "orders-last", "{} is back after its deletion", plan.name);
  for (const auto& [verb, asked_at, yields_from] : account.orders) {
    if (asked_at < submitted_by) continue;
    if (verb == Verb::stop) {
      check(plan.ended() || plan.orders >= yields_from, "orders-last", "{} goes on after its stop", plan.name);
    } else {
      check(plan.submitted_at >= yields_from, "orders-last", "{} has the options of an earlier submission", plan.name);
    }
  }
  for (LogId log = 0; log < plan.logs.size(); ++log) {
    check(plan.logs[log].trimmed >= account.logs[log].trim_shown, "orders-last", "a trim of {} has been undone",
          account.title(log));
  }
}

void Ledger::judge_trims(const Plan& plan, Account& account) const {
  std::optional<Stock> stock;
  for (LogId log = 0; log < plan.logs.size(); ++log) {
    const Round trimmed = plan.logs[log].trimmed;
    check(plan.logs[log].lost.empty(), "false-alarm", "{} is said to have lost rounds", account.title(log));
    if (trimmed <= account.logs[log].trim_ordered) continue;
    account.logs[log].trim_ordered = trimmed;
    // The plan may have had a new submission in the very change that trimmed it under the old one.
    const Round retain = std::min(submissions_.at(plan.submission).request.options.retain, account.retain);
    account.trims.emplace_back(plan.stamp(), retain);
    if (!stock) stock.emplace(cluster_, plan.run, *account.graph());
    check(retain < kMostRounds && stock->copies_of_round(log, trimmed + retain - 1, {}) > 0, "retention",
          "{} is trimmed to {}, which leaves too little", account.title(log), trimmed);
  }
  account.retain = submissions_.at(plan.submission).request.options.retain;
}

void Ledger::hear_status(const Status& status, const std::vector<Account::Log>& before) {
  for (LogId id = 0; id < status.logs.size(); ++id) {
    Account::Log& log = accounts_.at(status.run).logs[id];
    check(before.empty() || status.logs[id].trimmed >= before[id].trim_shown, "orders-last",
          "status takes back a trim of {}", status.name);
    log.confirmed = std::max(log.confirmed, status.logs[id].committed);
    log.trim_shown = std::max(log.trim_shown, status.logs[id].trimmed);
  }
}

void Ledger::check_copies(int copies, const char* check_name) {
  for (const auto& [run, account] : accounts_) {
    if (!account.doomed) account.check_copies(Stock(cluster_, run, *account.graph()), copies, check_name);
  }
}

bool Ledger::may_have_resumed(const Account& account, Time since) const {
  return std::ranges::any_of(submissions_, [&](const auto& entry) {
    const Submission& each = entry.second;
    if (each.answered_at != kNever) return each.answered_at >= since && each.run == account.run();
    return meaning_of(*each.graph) == meaning_of(*account.graph());
  });
}

}  // namespace tidelock::sim
