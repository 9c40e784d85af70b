#include "coordinator/checkpoints/cut_keeper.hpp"

#include <bit>
#include <set>

#include "clock/periods.hpp"
#include "cluster/cut_load.hpp"
#include "coordinator/checkpoints/mending_starts.hpp"

namespace tidelock {
namespace {

constexpr Duration kShortestPeriod = 150ms;  // A rewind goes back about this far.
constexpr Duration kShortestSavePeriod = 200ms;
constexpr double kSavedBytesPerS = 50e6;  // What one node's checkpoints may cost a disk.
// Among so many, two are lost together too often for that to send every cell far back.
constexpr std::size_t kManyMachines = 12;
// The frames that circulate in a loop are in every checkpoint, and placement keeps a loop on one machine.
constexpr double kHeldBytesPerS = 40e6;
constexpr Duration kLongestPeriodForFrames = 4s;
constexpr Duration kCopyPatience = 5s;  // And more for a large state.
constexpr Duration kLateMemory = 60s;
constexpr Round kRetainedPerWindow = 3;
constexpr std::size_t kMostRetained = 5;  // Trimming may lag far behind a short retention.
constexpr Duration kStallPatience = 2s;
constexpr Duration kTrimPatience = 5s;  // Until a trim that is due has freed its room.

// A disk may have room for only one checkpoint beside the safe one. If a change of coordinator or a crash has left each
// with a different one unfinished, none could be completed. So while one is pressing the others go, even from disks.
// Until no report has them, they must not count: a report that is under way could make one seem safe.
bool is_abandoned(const CutDirective& directive, Round cut) {
  return directive.is_pressing && std::ranges::count(directive.thinned, cut) > 0;
}

bool is_same(const StoredCut& one, const StoredCut& other) {
  return one.cut == other.cut && one.durable == other.durable && one.nodes == other.nodes;
}

}  // namespace

bool CutKeeper::are_enough(const std::vector<Copy>& copies, const auto& counts, std::size_t enough) const {
  std::vector<MachineId> holders;
  holders.reserve(copies.size());
  for (const Copy& copy : copies) {
    if (std::invoke(counts, copy)) holders.push_back(copy.machine);
  }
  return keepers_.are_enough(holders, enough);
}

CutKeeper::CutKeeper(Loop& loop, std::shared_ptr<const Graph> graph)
    : loop_(loop), graph_(std::move(graph)), shape_(cut_shape(*graph_)) {
  std::vector<std::vector<NodeId>> members(shape_.parts);
  for (NodeId node = 0; node < graph_->nodes.size(); ++node) members[shape_.part[node]].push_back(node);
  for (std::vector<NodeId>& nodes : members) {
    Round depth = 0;
    std::size_t state_bytes = 0;
    double held_bytes = 0;
    for (const NodeId node : nodes) {
      depth = std::max(depth, shape_.offset[node]);
      state_bytes = std::max<std::size_t>(state_bytes, graph_->nodes[node].state_bytes);
      for (const LinkId id : graph_->nodes[node].links) {
        held_bytes += static_cast<double>(shape_.frames_held(graph_->links[id])) * graph_->links[id].frame_bytes;
      }
    }
    const Duration period = std::max(kShortestPeriod * (1 + shape_.parts / 8),
                                     std::min(from_seconds(held_bytes / kHeldBytesPerS), kLongestPeriodForFrames));
    parts_.push_back({std::move(nodes), CutSchedule(depth, state_bytes, period), kShortestSavePeriod});
  }
  for (LogId log = 0; log < graph_->log_count(); ++log) parts_[shape_.part[graph_->log(log).node]].logs.push_back(log);
}

void CutKeeper::update(const Plan& plan, const RunReports& reports, const Progress& progress,
                       const std::vector<Shelf>& records, const CutKeeper* lender,
                       const std::vector<Shelf>& lent_records) {
  gather(plan, reports);
  borrow(plan, progress, records, lent_records);
  if (plan.options.rerun && has_input_ && lender != nullptr) borrow_retained(plan, *lender);
  const std::size_t without_input = copies_to_trim(plan, reports, false, late_until_.size());
  const std::size_t with_input = copies_to_trim(plan, reports, true, late_until_.size());
  keepers_ = Keepers(reports);
  const bool is_cheap = std::ranges::none_of(graph_->nodes, &NodeSpec::has_large_state);
  in_memory_ = is_cheap && reports.workers() >= kManyMachines ? 3 : 2;
  note_late_keepers();
  orders_.clear();
  wants_rewind_ = lacks_snapshots_ = false;
  const std::vector<Round> first_cuts = plan.first_cuts();
  for (PartId id = 0; id < parts_.size(); ++id) {
    Part& part = parts_[id];
    const bool has_feed = std::ranges::any_of(part.logs, [&](LogId log) { return graph_->is_feed(log); });
    enough_ = part.enough = has_feed ? with_input : without_input;
    assess(part, plan, progress);
    // With no feed it could start from round 0, and might then end before the archive's checkpoint had arrived.
    const Round first = id < first_cuts.size() ? first_cuts[id] : 0;
    if (first > 0 && plan.generation == 0 && !plan.ended() && part.usable == 0) {
      part.starts.clear();
      part.best_start = part.usable = std::nullopt;
    }
    // A recovery lists those of every plan that it has found, some of which were let go long ago.
    std::vector<Round> recorded = plan.retained.empty() ? std::vector<Round>{} : plan.retained[id];
    const auto is_gone = [&](Round cut) { return !part.has_whole(cut); };
    if (!recorded.empty() && reports.none_missing()) std::erase_if(recorded, is_gone);
    if (first > 0 && !plan.is_audit() && part.has_whole(first)) recorded = {first};  // Even if it came late.
    make_way_for_logs(part, plan, reports, progress);
    choose_retained(part, plan, recorded);
    const Round front = measure(part, plan, progress);
    const Start start = start_of(id, plan, reports);
    lacks_snapshots_ |= start.lacks_snapshots;
    wants_rewind_ |= is_stranded(id, plan, progress);
    part.directive.keep_from = start.restoring && plan.computes() ? std::min(part.safe, start.cut) : part.safe;
    part.directive.keep_from = std::min(part.directive.keep_from, part.best_start.value_or(kForever));
    part.directive.held = start.restoring && plan.computes() ? std::min(part.held, start.cut) : part.held;
    part.directive.period = part.directive.take = 0;
    if (plan.is_audit()) {  // It takes no checkpoints, since its source has one for every stretch.
      if (plan.ended()) part.directive.keep_from = kForever;
      if (start.restoring && !plan.ended()) order(part, start.cut, Medium::memory, plan, reports);
      continue;
    }
    if (plan.state != RunState::running) {
      part.passed_cut = 0;
      for (const Round cut : kept_cuts(part)) order(part, cut, Medium::disk, plan, reports);
      order(part, part.usable.value_or(0), Medium::disk, plan, reports);
      if (plan.computes() && start.restoring) order(part, start.cut, Medium::disk, plan, reports);
      continue;
    }
    choose_saving(part, plan, reports);
    const CutSchedule& schedule = part.schedule;
    part.directive.period = schedule.period();
    part.directive.most_pending = schedule.most_pending();
    go_back_for_a_cut(part, start, plan, reports, progress);
    if (reports.all_in() && !part.directive.is_pressing) thin(part, start, front);
    // A machine has come back with a checkpoint that saves replaying all the way from an old one. Until the rate
    // is known, the last generation's last cut would pass for one, and each rewind would lead to the next.
    const Round worth_a_rewind = std::max(start.cut, front + schedule.rounds_in(4 * schedule.interval()));
    wants_rewind_ |= schedule.on_track() && !start.restoring && part.best_start > worth_a_rewind;
    std::map<Round, Medium> wanted;
    for (const Round cut : {start.restoring ? start.cut : 0, part.usable.value_or(0)}) wanted[cut] = Medium::memory;
    for (const Round cut : part.directive.retained) wanted[cut] = Medium::disk;
    for (const Round cut : {part.safe, part.directive.saving}) wanted[cut] = Medium::disk;
    for (const auto& [cut, medium] : wanted) order(part, cut, medium, plan, reports);
    for (const Round cut : taken_after(id, part.held)) {
      if (!wanted.contains(cut)) order_spares(part, cut, plan, reports);
    }
  }
  enough_ = with_input;
}

CutKeeper::Start CutKeeper::start_of(PartId id, const Plan& plan, const RunReports& reports) const {
  const Part& part = parts_[id];
  Start start{.cut = plan.halted ? kForever : plan.cuts[id]};
  const auto snapshots = part.cuts.find(start.cut);
  for (const NodeId node : part.nodes) {
    const RunReport* report = reports.latest(plan.placement[node]);
    if (report == nullptr || report->started != plan.generation) {
      start.restoring = true;
      const bool has_snapshot =
          start.cut == plan.blank_cut() || (snapshots != part.cuts.end() && snapshots->second.contains(node));
      const bool is_kept = !plan.halted && !plan.starts_anew(node);
      start.lacks_snapshots |= report != nullptr && !has_snapshot && !is_kept;
    } else if (const auto miss = report->missed_cuts.find(id); miss != report->missed_cuts.end()) {
      start.has_missed |= miss->second == part.passed_cut;
    }
  }
  return start;
}

// Most of what a machine has is as it was at the last step, so only the changes are made.
void CutKeeper::gather(const Plan& plan, const RunReports& reports) {
  static const std::vector<StoredCut> kNothing;
  if (std::exchange(has_borrowed_, false) || stocks_.size() != plan.machines.size()) {
    for (Part& part : parts_) part.cuts.clear();
    stocks_.assign(plan.machines.size(), {});
  }
  for (MachineId machine = 0; machine < plan.machines.size(); ++machine) {
    const RunReport* report = reports.latest(machine);
    const std::vector<StoredCut>& now = report != nullptr ? report->checkpoints : kNothing;
    const bool leaving = reports.is_leaving(machine);
    Stock& before = stocks_[machine];
    if (before.leaving == leaving && std::ranges::equal(before.cuts, now, is_same)) continue;
    const auto is_also_in = [&](const std::vector<StoredCut>& cuts, const StoredCut& stored) {
      return before.leaving == leaving && std::ranges::any_of(cuts, std::bind_front(is_same, std::cref(stored)));
    };
    for (const StoredCut& stored : before.cuts) {
      if (!is_also_in(now, stored)) remove_copies(stored, machine);
    }
    for (const StoredCut& stored : now) {
      if (!is_also_in(before.cuts, stored)) add_copies(stored, {machine, stored.durable, leaving});
    }
    before = {now, leaving};
  }
}

void CutKeeper::add_copies(const StoredCut& stored, const Copy& copy) {
  for (const NodeId node : stored.nodes) {
    std::vector<Copy>& copies = parts_[shape_.part.at(node)].cuts[stored.cut][node];
    copies.insert(std::ranges::upper_bound(copies, copy.machine, {}, &Copy::machine), copy);
  }
}

void CutKeeper::remove_copies(const StoredCut& stored, MachineId machine) {
  const auto is_it = [&](const Copy& copy) { return copy.machine == machine && copy.durable == stored.durable; };
  for (const NodeId node : stored.nodes) {
    std::map<Round, Copies>& cuts = parts_[shape_.part.at(node)].cuts;
    Copies& by_node = cuts[stored.cut];
    const auto copies = by_node.try_emplace(node).first;
    std::erase_if(copies->second, is_it);
    if (copies->second.empty()) by_node.erase(copies);
    if (by_node.empty()) cuts.erase(stored.cut);
  }
}

void CutKeeper::add_lent_copy(Round cut, NodeId node, MachineId machine) {
  parts_[shape_.part[node]].cuts[cut][node].push_back({.machine = machine, .lent = true});
  has_borrowed_ = true;
}

// A replay needs its first. An audit goes back to the last checkpoint that it is known to have
// reached. From any other it would go on with the recorded states, and lose the difference that its own may have had.
// Any other run can always go back to its pins' records.
std::set<Round> CutKeeper::recorded_starts(PartId id, const Plan& plan, const Progress& progress) const {
  std::set<Round> cuts = parts_[id].mending;
  if (!plan.options.rerun) {
    for (const auto& [name, pin] : plan.pins) {
      const auto has_passed = [&, &pin = pin](LogId log) { return plan.logs[log].trimmed > pin.cut; };
      if (pin.cut && std::ranges::any_of(parts_[id].logs, has_passed)) cuts.insert(*pin.cut);
    }
  } else if (has_input_) {
    const Round first = plan.options.rerun->cuts[id];
    cuts.insert({first, plan.is_audit() ? std::max(first, progress.audited_cut(shape_, plan.stride)) : first});
    if (plan.is_audit() && !plan.cuts.empty()) cuts.insert(plan.cuts[id]);
  }
  std::erase_if(cuts, [&](Round cut) { return cut == plan.blank_cut() || cut % plan.stride != 0; });
  return cuts;
}

void CutKeeper::borrow(const Plan& plan, const Progress& progress, const std::vector<Shelf>& records,
                       const std::vector<Shelf>& lent_records) {
  for (PartId id = 0; id < parts_.size(); ++id) {
    parts_[id].mending =
        has_input_ ? mending_starts(plan, *graph_, shape_, parts_[id].logs, records) : std::set<Round>{};
    for (const Round cut : recorded_starts(id, plan, progress)) {
      const bool is_lent = plan.options.rerun && plan.options.rerun->borrows_record(cut);
      for (const Shelf& shelf : is_lent ? lent_records : records) {
        if (!shelf.stretches.covers({cut / plan.stride, cut / plan.stride + 1})) continue;
        for (const NodeId node : shelf.nodes) {
          if (node < shape_.part.size() && shape_.part[node] == id) add_lent_copy(cut, node, shelf.machine);
        }
      }
    }
  }
}

void CutKeeper::borrow_retained(const Plan& plan, const CutKeeper& lender) {
  const std::vector<Round> cuts = plan.first_cuts();
  if (cuts.size() != parts_.size() || lender.shape_.part != shape_.part) return;
  for (PartId id = 0; id < parts_.size(); ++id) {
    const Part& theirs = lender.parts_[id];
    if (!theirs.has_whole(cuts[id]) || std::ranges::count(theirs.directive.retained, cuts[id]) == 0) continue;
    for (const auto& [node, copies] : theirs.cuts.at(cuts[id])) {
      for (const Copy& copy : copies) {
        if (!copy.lent) add_lent_copy(cuts[id], node, copy.machine);
      }
    }
  }
}

std::vector<Round> CutKeeper::first(const Plan& plan) const {
  const std::vector<Round> cuts = plan.first_cuts();
  bool is_whole = cuts.size() == parts_.size();
  for (PartId id = 0; is_whole && id < parts_.size(); ++id) is_whole = cuts[id] == 0 || parts_[id].has_whole(cuts[id]);
  return is_whole ? cuts : std::vector<Round>{};
}

std::optional<NodeId> CutKeeper::least_saved(PartId id) const {
  const Part& part = parts_[id];
  const auto copies_of = [](const auto& node) {
    return std::pair(std::ranges::count_if(node.second, &Copy::durable), node.second.size());
  };
  for (auto cut = part.cuts.upper_bound(part.safe); cut != part.cuts.end(); ++cut) {
    if (part.has_whole(cut->first)) return std::ranges::min_element(cut->second, {}, copies_of)->first;
  }
  return std::nullopt;
}

// From the cut on, every feed must still be there. Up to it, every output must be saved, for it is not made again.
bool CutKeeper::logs_allow(const Part& part, const Plan& plan, Round cut,
                           const std::function<Round(LogId)>& saved) const {
  return std::ranges::all_of(part.logs, [&](LogId log) {
    const Round round = shape_.round_at(graph_->log(log).node, cut);
    return graph_->is_feed(log) ? plan.logs[log].trimmed <= round : saved(log) >= round;
  });
}

bool CutKeeper::would_be_usable(PartId id, const Plan& plan, const std::function<Round(LogId)>& saved) const {
  const Part& part = parts_[id];
  return has_input_ && std::ranges::any_of(part.cuts, [&](const auto& cut) {
           return part.has_whole(cut.first) && logs_allow(part, plan, cut.first, saved);
         });
}

// Such a keeper is still asked, since it may only be slow. But the next is asked as well.
void CutKeeper::note_late_keepers() {
  const Time now = loop_.now();
  std::erase_if(late_until_, [&](const auto& keeper) { return now >= keeper.second; });
  const auto before = std::exchange(ordered_at_, {});
  for (const auto& [key, nodes] : orders_) {
    const auto [keeper, cut, source, lent, medium] = key;
    if (keeper == source) continue;
    const auto found = before.find({keeper, cut});
    const Time since = ordered_at_[{keeper, cut}] = found == before.end() ? now : found->second;
    const Duration patience = kCopyPatience + 4 * parts_[shape_.part[nodes.front()]].save_period;
    if (now - since > (medium == Medium::disk ? 4 * patience : patience))  // Saving is throttled.
      late_until_[keeper] = now + kLateMemory;
  }
}

void CutKeeper::assess(Part& part, const Plan& plan, const Progress& progress) const {
  const auto is_allowed = [&](Round cut) {
    return logs_allow(part, plan, cut, [&](LogId log) { return progress.committed(log); });
  };
  part.starts.clear();
  if (const std::optional<Round> blank = plan.blank_cut(); blank && is_allowed(*blank)) part.starts.push_back(*blank);
  part.whole = part.held = part.safe = 0;
  const auto has_spare = [&](const auto& node) {
    return are_enough(node.second, std::not_fn(&Copy::lent), in_memory_);
  };
  for (const auto& [cut, copies] : part.cuts) {
    if (copies.size() < part.nodes.size() || is_abandoned(part.directive, cut)) continue;
    part.whole = cut;
    if (!is_allowed(cut)) continue;
    part.starts.push_back(cut);
    if (std::ranges::all_of(copies, has_spare)) part.held = cut;
    if (is_on_enough_disks(part, copies)) part.safe = cut;
  }
  if (!has_input_) part.starts.clear();
  part.best_start = part.usable = part.starts.empty() ? std::nullopt : std::optional(part.starts.back());
  if (part.usable || (has_input_ && plan.ended())) add_pinned_starts(part, plan);
  for (const Round cut : part.starts) {
    const auto is_ahead = [&](LogId log) {
      return shape_.round_at(graph_->log(log).node, cut) <= plan.logs[log].recompute.next(0);
    };
    if (mends_ && std::ranges::all_of(part.logs, is_ahead)) part.best_start = cut;
  }
}

// From these the part can run only as far as the pin's input goes.
void CutKeeper::add_pinned_starts(Part& part, const Plan& plan) const {
  std::set<Round> pinned = part.mending;
  for (const auto& [name, pin] : plan.pins) {
    std::optional<Round> cut = pin.cut;
    // With no record it has a retained one: see choose_retained().
    const auto retained = std::ranges::lower_bound(part.directive.retained, pin.held.first);
    if (!cut && retained != part.directive.retained.end() && *retained + shape_.depth() <= pin.span.first)
      cut = *retained;
    if (cut && !plan.options.rerun) pinned.insert(*cut);
  }
  std::set<Round> starts(part.starts.begin(), part.starts.end());
  for (const Round cut : pinned) {
    if (cut <= part.usable.value_or(kForever) && (cut == plan.blank_cut() || part.has_whole(cut))) starts.insert(cut);
  }
  part.starts.assign(starts.begin(), starts.end());
}

// It went back to a pin, has nothing left to compute there, and would wait for ever at the input that was trimmed.
bool CutKeeper::is_stranded(PartId id, const Plan& plan, const Progress& progress) const {
  const auto is_mended = [&](LogId log) { return plan.logs[log].recompute.empty(); };
  const auto is_before_a_gap = [&](LogId log) {
    const NodeReport& node = progress.nodes[graph_->log(log).node];
    if (!graph_->is_feed(log) || node.generation != plan.generation) return false;
    return !plan.logs[log].keeps({std::max(node.round, shape_.round_at(node.node, plan.cuts[id])), kForever});
  };
  const std::vector<LogId>& logs = parts_[id].logs;
  return !plan.halted && std::ranges::all_of(logs, is_mended) && std::ranges::any_of(logs, is_before_a_gap);
}

bool CutKeeper::lacks_room(const Part& part, const Plan& plan, const RunReports& reports) {
  const auto is_full = [&](const Member& member) { return reports.short_of_disk(member.machine); };
  return std::ranges::any_of(part.logs, [&](LogId log) {
    const Ensemble& ensemble = plan.logs[log].tail.ensemble;
    return std::cmp_greater_equal(std::ranges::count_if(ensemble.members, is_full), ensemble.code.veto());
  });
}

// An old checkpoint goes when trimming passes it, and that may take the very room which it has. So while full disks
// stop the logs, those go one by one. The oldest is the last, since it serves the most rounds. One that
// only some disks had room for is completed, which makes the last an old one.
void CutKeeper::make_way_for_logs(Part& part, const Plan& plan, const RunReports& reports,
                                  const Progress& progress) const {
  std::erase_if(part.given_up, [&](Round cut) { return !part.cuts.contains(cut) || cut >= part.safe; });
  Round spare = 0;
  for (const Round cut : part.directive.retained) {
    if (cut < part.safe && !part.given_up.contains(cut) && part.cuts.contains(cut)) spare = cut;
  }
  Round ends = 0;
  if (part.safe > 0 && part.bytes >= kMiB && plan.state == RunState::running && plan.options.retain != kForever &&
      lacks_room(part, plan, reports)) {
    for (const LogId log : part.logs) ends += progress.committed(log);
  }
  if (ends == 0 || ends != part.cramped.first) part.cramped = {ends, loop_.now()};
  const bool is_stuck = loop_.now() - part.cramped.second >= kTrimPatience;
  CutDirective& directive = part.directive;
  const bool is_pressing = is_stuck && spare == 0;
  const bool makes_way = is_pressing && directive.saving > part.safe && !plan.unproven;
  const auto is_on_a_disk = [](const auto& node) { return std::ranges::any_of(node.second, &Copy::durable); };
  const auto is_vouched_for = [&](LogId log) { return plan.can_vouch(plan.logs[log].tail.ensemble); };
  std::vector<Round> abandoned;
  for (const auto& [cut, copies] : part.cuts) {
    if (part.safe == 0 || cut <= part.safe || cut == directive.saving ||
        std::ranges::count(directive.retained, cut) > 0)
      continue;
    // The latest may be all that shows how far a log had got: see logs/evidence.hpp.
    const bool can_go = makes_way && (cut < directive.saving || std::ranges::all_of(part.logs, is_vouched_for));
    if (is_abandoned(directive, cut) || (can_go && std::ranges::any_of(copies, is_on_a_disk))) abandoned.push_back(cut);
  }
  directive.is_pressing = is_pressing || !abandoned.empty();
  directive.thinned = std::move(abandoned);
  if (!is_stuck || spare == 0) return;
  part.given_up.insert(spare);
  part.cramped.second = loop_.now();
}

// A part that full disks have stopped reaches no cut ahead of it, and its last may be far behind. Nothing could ever be
// trimmed then. But rounds whose output is saved can be run again with no room at all, and a cut taken on the way.
// So it is with a part whose input has come in a burst, and ended. Its cut is taken where the retention begins, since
// what is retained can be exported only from there.
void CutKeeper::go_back_for_a_cut(Part& part, const Start& start, const Plan& plan, const RunReports& reports,
                                  const Progress& progress) {
  const Round usable = part.usable.value_or(kForever);
  if (usable >= part.passed_cut || (plan.generation > part.passed_in && start.has_missed)) part.passed_cut = 0;

  Round passed = kForever;
  const auto note = [&](NodeId node, Round end) {
    passed = std::min(passed, end - std::min(end, shape_.offset[node]));
  };
  for (const NodeId node : part.nodes)
    note(node, progress.nodes[node].generation == plan.generation ? progress.nodes[node].round : 0);
  bool would_trim = false;
  bool awaits_input = false;
  for (const LogId log : part.logs) {
    const Round end = progress.committed(log);
    if (!graph_->is_feed(log)) note(graph_->log(log).node, end);
    would_trim |= end - std::min(end, plan.options.retain) > usable;
    awaits_input |= graph_->is_feed(log) && progress.nodes[graph_->log(log).node].round >= end;
  }
  const bool is_full = lacks_room(part, plan, reports);
  const bool is_idle = awaits_input && plan.options.clock.rate == 0;
  const Round wanted = is_full ? passed : passed - std::min(passed, plan.options.retain);
  const bool is_stalled = would_trim && wanted > usable && (is_full || is_idle) && part.best_start == part.usable &&
                          plan.options.is_original() && !start.restoring && !plan.halted && part.passed_cut == 0;
  if (!is_stalled || passed != part.stalled.first) part.stalled = {is_stalled ? passed : 0, loop_.now()};
  if (loop_.now() - part.stalled.second >= kStallPatience)
    std::tie(part.passed_cut, part.passed_in) = std::pair(wanted, plan.generation);
  if (part.passed_cut == 0) return;
  part.directive.take = part.passed_cut;
  wants_rewind_ |= plan.generation == part.passed_in;
}

// Full disks take no first checkpoint that is too early to let a file be trimmed, so such a one gives way to a later.
void CutKeeper::choose_saving(Part& part, const Plan& plan, const RunReports& reports) const {
  Round& saving = part.directive.saving;
  const auto frees_nothing = [&](LogId log) { return saving < LogTuning{}.file_bytes / plan.logs[log].frame_bytes; };
  bool is_refused = false;
  const bool is_overdue = part.safe == 0 && part.held > saving && loop_.now() >= part.save_at + kStallPatience;
  if (is_overdue && std::ranges::all_of(part.logs, frees_nothing)) {
    for (MachineId id = 0; id < plan.machines.size(); ++id) is_refused |= reports.short_of_disk(id);
  }
  if (part.has_whole(saving) && saving > part.safe && saving <= part.usable && !is_refused) return;
  saving = 0;
  if (part.held <= part.safe || loop_.now() < part.save_at) return;
  saving = part.held;
  part.save_at = loop_.now() + part.save_period;
}

// From any later cut, the oldest rounds that the part's outputs keep cannot be made. kForever if it has no output.
Round CutKeeper::last_start_for_outputs(const Part& part, const Plan& plan) const {
  Round last = kForever;
  for (const LogId log : part.logs) {
    const Round first = plan.logs[log].trimmed;
    const Round lead = are_records_sparse(plan) ? shape_.offset[graph_->log(log).node] : shape_.depth();
    if (!graph_->is_feed(log)) last = std::min(last, first - std::min(first, lead));
  }
  return last;
}

Round CutKeeper::start_of_outputs(PartId id, const Plan& plan) const {
  const Round last = last_start_for_outputs(parts_[id], plan);
  if (last == kForever) return kForever;
  if (!are_records_sparse(plan)) return last / plan.stride * plan.stride;
  if (parts_[id].safe <= last) return parts_[id].safe;
  const std::vector<Round>& retained = parts_[id].directive.retained;
  const auto later = std::ranges::upper_bound(retained, last);
  return later == retained.begin() ? 0 : *std::prev(later);
}

// A log that has been trimmed can be run again only from a checkpoint, and the latest leaves nothing to run. So a few
// older ones stay, spread over what is retained. Those in the plan stay even while some of their snapshots are away.
// Where no record does so, the first of them comes before all the output that is kept.
void CutKeeper::choose_retained(Part& part, const Plan& plan, const std::vector<Round>& recorded) const {
  std::vector<Round>& retained = part.directive.retained;
  if (!plan.options.is_original()) return void(retained = recorded);  // It trims nothing, and keeps its first.
  retained.clear();
  Round next = 0;
  for (const LogId log : part.logs) next = std::max(next, plan.logs[log].trimmed);
  if (plan.options.retain == kForever && next == 0) return;
  const Round last_start = are_records_sparse(plan) ? last_start_for_outputs(part, plan) : kForever;
  const Round spacing = (plan.options.retain + (last_start < kForever ? shape_.depth() : 0)) / kRetainedPerWindow + 1;
  std::set<Round> candidates(recorded.begin(), recorded.end());
  for (const auto& [cut, copies] : part.cuts) {
    if (cut <= part.safe && copies.size() == part.nodes.size()) candidates.insert(cut);
  }
  const auto has_input = [&](Round cut) { return logs_allow(part, plan, cut, [](LogId) { return kForever; }); };
  if (last_start < kForever) {
    next = last_start;
    for (const Round cut : candidates) {
      if (cut <= last_start && has_input(cut) && !part.given_up.contains(cut)) next = cut;
    }
  }
  for (const Round cut : candidates) {
    if (cut < next || !has_input(cut)) continue;
    retained.push_back(cut);
    next = cut + spacing;
  }
  // The oldest serves if the run stops now, and the newest few once trimming has caught up.
  if (retained.size() > kMostRetained) retained.erase(retained.begin() + 1, retained.end() - (kMostRetained - 1));
  std::erase_if(retained, [&](Round cut) { return part.given_up.contains(cut); });
  // A pin that has no record keeps one of these instead.
  for (const auto& [name, pin] : plan.pins) {
    const auto cut = candidates.lower_bound(pin.held.first);
    if (pin.cut || cut == candidates.end() || *cut + shape_.depth() > pin.span.first) continue;
    if (!std::ranges::binary_search(retained, *cut)) retained.insert(std::ranges::lower_bound(retained, *cut), *cut);
  }
}

// Gives the latest cut that any node has been seen to pass.
Round CutKeeper::measure(Part& part, const Plan& plan, const Progress& progress) const {
  CutSchedule::Reading reading{.back = kForever, .done = part.schedule.is_costly() ? part.held : part.whole};
  bool all_heard = true;
  for (const NodeId node : part.nodes) {
    const NodeReport& report = progress.nodes[node];
    const Round passed = report.round - std::min(report.round, shape_.offset[node]);
    all_heard &= report.generation == plan.generation;
    reading.front = std::max(reading.front, passed);
    reading.back = std::min(reading.back, passed);
  }
  CutLoad load(*graph_, plan);
  for (const NodeId node : part.nodes) load.add(node);
  part.bytes = load.bytes();
  part.save_period = std::max(period_within(plan.clock(), 4, kShortestSavePeriod),
                              from_seconds(static_cast<double>(load.bytes()) / kSavedBytesPerS));
  const Duration unnoticed = period_within(plan.clock(), 8, kShortestPeriod);  // As the length of a rewind.
  part.schedule.expect(plan.expected_rate(*graph_), std::max(3 * plan.report_period(), unnoticed), load.bytes());
  all_heard ? part.schedule.note(loop_.now(), reading, plan.options.clock.rate) : part.schedule.lose_track();
  return reading.front;
}

// The newest stays, and those that are multiples of the largest periods. Every node takes the latter, and the further
// the last one lags, the longer they last.
void CutKeeper::thin(Part& part, const Start& start, Round front) {
  CutDirective& directive = part.directive;
  const auto is_on_a_disk = [](const auto& node) { return std::ranges::any_of(node.second, &Copy::durable); };
  std::vector<Round> cuts;
  Round newest = 0;
  for (const auto& [cut, copies] : part.cuts) {
    if (!directive.is_pending(cut) || std::ranges::all_of(copies, is_on_a_disk)) continue;
    cuts.push_back(cut);
    if (cut <= front) newest = cut;
  }
  if (cuts.size() <= directive.most_pending) return;
  const auto is_needed = [&](Round cut) {
    return cut == newest || cut == part.usable || cut == directive.take || (start.restoring && cut == start.cut);
  };
  const auto worth = [&](Round cut) { return std::tuple(is_needed(cut), cut <= front, std::countr_zero(cut), cut); };
  std::ranges::sort(cuts, {}, worth);
  cuts.resize(cuts.size() - directive.most_pending);
  std::erase_if(cuts, is_needed);
  directive.thinned = std::move(cuts);
}

// If the origin's own disk is full, another stands in, as one does for a keeper that is late. A running graph never
// waits for a disk that is not full: one that is still has memory, and the room that it keeps for checkpoints.
std::vector<MachineId> CutKeeper::keepers_of(MachineId origin, Medium medium, const Plan& plan,
                                             const RunReports& reports) const {
  const std::size_t enough = medium == Medium::disk ? enough_ : in_memory_;
  std::vector<MachineId> asked{origin};
  std::vector<MachineId> trusted;
  if (medium == Medium::memory || !reports.short_of_disk(origin)) trusted.push_back(origin);
  const bool is_running = plan.state == RunState::running;
  const auto usual = is_running && !keepers_.any_has_room() ? Keepers::Disk::any : Keepers::Disk::roomy;
  while (trusted.size() < enough) {
    MachineId keeper = keepers_.next(origin, trusted, asked, enough, usual);
    if (keeper == kNoMachine && is_running && medium == Medium::disk)
      keeper = keepers_.next(origin, trusted, asked, enough, Keepers::Disk::any);
    if (keeper == kNoMachine && is_running && !keepers_.are_enough(asked, enough))
      keeper = keepers_.next(origin, asked, {}, enough, Keepers::Disk::any);
    if (keeper == kNoMachine) break;
    asked.push_back(keeper);
    if (!late_until_.contains(keeper)) trusted.push_back(keeper);
  }
  return asked;
}

void CutKeeper::order(const Part& part, Round cut, Medium medium, const Plan& plan, const RunReports& reports) {
  const auto found = part.cuts.find(cut);
  if (found == part.cuts.end()) return;
  const bool would_scatter = medium == Medium::disk && !part.has_whole(cut);  // A machine's snapshots share a file.
  for (const auto& [node, copies] : found->second) {
    if (!would_scatter || std::ranges::any_of(copies, &Copy::durable)) order(node, copies, cut, medium, plan, reports);
  }
}

// Of a pending cut, so that a node can start there even if its machine is lost.
void CutKeeper::order_spares(const Part& part, Round cut, const Plan& plan, const RunReports& reports) {
  for (const auto& [node, copies] : part.cuts.at(cut)) {
    if (!are_enough(copies, &Copy::stays, in_memory_) || graph_->nodes[node].has_large_state())
      order(node, copies, cut, Medium::memory, plan, reports);
  }
}

// A snapshot belongs on its node's machine, while there is one, and on that machine's keepers. A large one whose node
// is away from home goes there too, so as to be there before the node. No cut waits for that copy: the home may be
// slow.
void CutKeeper::order(NodeId node, const std::vector<Copy>& copies, Round cut, Medium medium, const Plan& plan,
                      const RunReports& reports) {
  const bool on_disk = medium == Medium::disk;
  const std::size_t enough = on_disk ? enough_ : in_memory_;
  const bool has_enough = are_enough(copies, on_disk ? &Copy::lasts : &Copy::stays, enough);
  MachineId machine = plan.placement[node];
  if (!plan.computes() && !reports.takes_work(machine))
    machine = keepers_.next(machine, {}, {}, enough, Keepers::Disk::roomy);
  if (machine == kNoMachine || (!plan.computes() && has_enough)) return;
  // The keepers have connections to the node's machine. One that has been set aside may be slow.
  const auto is_at_node = [&](const Copy& copy) { return copy.machine == machine && !copy.lent; };
  const auto is_at_work = [&](const Copy& copy) { return reports.takes_work(copy.machine) && !copy.lent; };
  auto source = std::ranges::find_if(copies, is_at_node);
  if (source == copies.end()) source = std::ranges::find_if(copies, is_at_work);
  if (source == copies.end()) source = copies.begin();
  const auto ask = [&](MachineId keeper) {
    const auto own =
        std::ranges::find_if(copies, [&](const Copy& copy) { return copy.machine == keeper && !copy.lent; });
    if (own != copies.end() && (own->durable || !on_disk)) return;
    std::vector<NodeId>& nodes = orders_[{keeper, cut, source->machine, source->lent, medium}];
    if (std::ranges::count(nodes, node) == 0) nodes.push_back(node);
  };
  const MachineId home = plan.home[node];
  if (!on_disk && graph_->nodes[node].has_large_state() && home != machine && reports.takes_work(home)) ask(home);
  has_enough ? ask(machine) : void(std::ranges::for_each(keepers_of(machine, medium, plan, reports), ask));
}

std::vector<Round> CutKeeper::taken_after(PartId id, Round cut) const {
  std::vector<Round> cuts;
  for (auto each = parts_[id].cuts.upper_bound(cut); each != parts_[id].cuts.end(); ++each) {
    if (parts_[id].directive.keeps(each->first, false)) cuts.push_back(each->first);
  }
  return cuts;
}

std::vector<MachineId> CutKeeper::sources(NodeId node, std::optional<Round> cut) const {
  const Part& part = parts_[shape_.part[node]];
  std::vector<MachineId> machines;
  const auto found = part.cuts.find(cut.value_or(part.usable.value_or(0)));
  if (found == part.cuts.end() || !found->second.contains(node)) return machines;
  for (const Copy& copy : found->second.at(node)) machines.push_back(copy.machine);
  return machines;
}

std::vector<Round> CutKeeper::kept_cuts(const Part& part) {
  std::vector<Round> cuts = part.directive.retained;
  if (std::ranges::count(cuts, part.safe) == 0) cuts.push_back(part.safe);
  std::erase_if(cuts, [&](Round cut) { return !part.cuts.contains(cut); });
  return cuts;
}

std::vector<Round> CutKeeper::cuts_to_resume_from(PartId id) const {
  const Part& part = parts_[id];
  std::vector<Round> cuts = part.directive.retained;
  const Round latest = part.safe > 0 ? part.safe : part.usable.value_or(0);
  if (latest > 0 && std::ranges::count(cuts, latest) == 0) cuts.push_back(latest);
  return cuts;
}

Whereabouts CutKeeper::whereabouts(PartId id, Round cut, std::size_t enough) const {
  const Part& part = parts_[id];
  if (!part.cuts.contains(cut)) return {.enough = false};
  Whereabouts seen{.enough = part.has_whole(cut)};
  for (const auto& [node, copies] : part.cuts.at(cut)) {
    const bool suffice = are_enough(copies, &Copy::lasts, enough);
    seen.enough &= suffice;
    for (const Copy& copy : copies) {
      if (!copy.lent && !(copy.leaving && suffice)) seen.holders.add(copy.machine);
    }
  }
  return seen;
}

MachineSet CutKeeper::holders(PartId id) const {
  MachineSet machines;
  for (const auto& [cut, copies] : parts_[id].cuts) machines.add(whereabouts(id, cut, enough_).holders);
  return machines;
}

bool CutKeeper::is_on_enough_disks(const Part& part, const Copies& copies) const {
  const auto suffice = [&](const auto& node) { return are_enough(node.second, &Copy::durable, enough_); };
  return copies.size() == part.nodes.size() && std::ranges::all_of(copies, suffice);
}

std::vector<std::vector<Round>> CutKeeper::retained() const {
  std::vector<std::vector<Round>> cuts;
  for (const Part& part : parts_) cuts.push_back(part.directive.retained);
  return cuts;
}

std::vector<CutDirective> CutKeeper::directives() const {
  std::vector<CutDirective> directives;
  directives.reserve(parts_.size());
  for (const Part& part : parts_) directives.push_back(part.directive);
  return directives;
}

std::vector<SnapshotOrder> CutKeeper::orders(MachineId machine) const {
  std::vector<SnapshotOrder> orders;
  for (auto order = orders_.lower_bound({machine, 0, 0, false, Medium::memory}); order != orders_.end(); ++order) {
    const auto [keeper, cut, source, lent, medium] = order->first;
    if (keeper != machine) break;
    orders.push_back({cut, source, order->second, lent, medium == Medium::disk});
  }
  return orders;
}

}  // namespace tidelock
