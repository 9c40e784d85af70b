#include "cluster/plan.hpp"

#include <fmt/format.h>

#include "checkpoint/stretch_record.hpp"
#include "core/checksum.hpp"
#include "core/codec.hpp"
#include "graph/cut.hpp"

namespace tidelock {

std::vector<RunId> RunOptions::lenders() const {
  if (guest) return {guest->host};
  if (!rerun) return {};
  std::vector runs{rerun->source, rerun->feeds};
  if (rerun->host != 0) runs.push_back(rerun->host);
  return runs;
}

Numbering Numbering::of(std::span<const Machine> machines) {
  std::vector<std::string> all;
  for (const Machine& machine : machines) all.push_back(machine.name);
  return {all.size(), sha256(encode(all).view())};
}

bool Numbering::fits(std::span<const Machine> machines) const {
  return count == 0 || (count <= machines.size() && of(machines.first(count)) == *this);
}

// What was not recorded is taken to be whatever deletes least. So a tombstone erases nothing that has any rounds.
void Plan::fill_in() {
  if (state == RunState::deleted) return;
  retentions = {{submitted_in, options.retain}};
  trimmed_under = 0;
}

bool Plan::has_kept_cells() const {
  return std::ranges::any_of(cells, [&](Generation cell) { return cell != 0 && (halted || cell != generation); });
}

void Plan::end_cell(CellId cell) {
  if (cells.size() != placement.size()) cells.assign(placement.size(), halted ? 0 : generation);
  for (NodeId node = 0; node < cells.size(); ++node) {
    if (cell_with(node) == cell) cells[node] = 0;
  }
  halted = true;
}

void Plan::end_cells(MachineId id, std::span<const Generation> spared) {
  for (NodeId node = 0; node < placement.size(); ++node) {
    const CellId cell = cell_with(node);
    if (cell.machine == id && cell.began != 0 && std::ranges::count(spared, cell.began) == 0) end_cell(cell);
  }
}

Plan Plan::tombstone(std::uint64_t order) const {
  Plan rest{{run, RunState::deleted, machines}, name, version, graph};
  rest.fenced_at = fenced_at;
  rest.submitted_at = order;
  rest.erased.add(seen);
  constexpr std::size_t kMostEnds = 256;  // A tombstone is kept for ever.
  for (LogId log = 0; log < logs.size(); ++log) {
    for (auto [epoch, end] : logs[log].epoch_ends) {
      if (!logs[log].is_feed && !end.is_provisional)  // It has no bits if every member was heard.
        std::tie(end.heard, end.heard_end) = std::pair(end.heard != 0 ? end.heard : ~0U, end.round);
      if (end.heard == 0) continue;
      // Disks say nothing of what they have trimmed, but the deletion knew of that too.
      if (!logs[log].is_feed) end.heard_end = std::max(end.heard_end, logs[log].trimmed);
      end.is_followed = logs[log].is_feed && logs[log].tail.first > end.round;
      std::map<Epoch, EpochEnd>& kept = rest.erased.ends[log];
      kept[epoch] = end;
      if (kept.size() > std::max<std::size_t>(2, kMostEnds / logs.size())) kept.erase(kept.begin());
    }
    // So that a guest can tell whether a version that returns has the input that it read. No disk can belie this end.
    if (logs[log].is_feed && !logs[log].sealed.empty()) {
      const Segment& last = logs[log].sealed.back();
      rest.erased.ends[log].try_emplace(last.epoch, EpochEnd{.round = last.rounds.end, .heard_end = kForever});
    }
  }
  return rest;
}

bool Plan::is_replay_to_be_mended() const {
  const auto lacks_a_holder = [&](const Segment& segment) {
    return std::ranges::any_of(segment.holders, [&](const Holder& holder) { return !machines[holder.machine].up; });
  };
  return options.rerun && !is_audit() && !failed() && ended() && std::ranges::any_of(logs, [&](const LogLayout& log) {
           return !log.is_irreplaceable() &&
                  (!log.lost.empty() || !log.recompute.empty() || std::ranges::any_of(log.sealed, lacks_a_holder));
         });
}

std::optional<Round> Plan::blank_cut() const {
  if (!options.rerun) return options.late_start().cut;
  if (options.rerun->blank) return options.rerun->cut();
  return std::ranges::count(options.rerun->cuts, 0) > 0 ? std::optional<Round>(0) : std::nullopt;
}

std::vector<Round> Plan::first_cuts() const {
  if (options.rerun && !options.rerun->blank) return options.rerun->cuts;
  return options.replay && last_of(options.replay->cuts) > options.replay->late.cut ? options.replay->cuts
                                                                                    : std::vector<Round>{};
}

RoundSet Plan::stretches_wanted() const {
  const auto first_from = [&](Round round) { return std::min((round + stride - 1) / stride, kUnfinished); };
  RoundSet wanted;
  wanted.add({options.rerun ? 0 : kUnfinished, kEndOfRecords});
  for (const LogLayout& log : logs) {
    wanted.add({first_from(log.trimmed), kUnfinished});
    for (const Rounds run : log.pinned.runs()) wanted.add({first_from(run.first), first_from(run.end)});
  }
  for (const auto& [label, pin] : pins) {
    if (pin.cut) wanted.add({first_from(*pin.cut), first_from(*pin.cut + 1)});
  }
  return wanted;
}

void Plan::fail(std::string reason, FailureCause cause) {
  const auto is_own_feed = [](const LogLayout& log) { return log.is_feed && !log.borrowed; };
  const bool logs_input = is_logging(state) && options.is_original() && std::ranges::any_of(logs, is_own_feed);
  enter(logs_input ? RunState::failed_but_logging : RunState::failed);
  failure = std::move(reason);
  failure_cause = cause;
}

void Plan::note_furthest(const std::vector<Round>& rounds) {
  furthest.resize(std::max(furthest.size(), rounds.size()));
  for (NodeId node = 0; node < rounds.size(); ++node) furthest[node] = std::max(furthest[node], rounds[node]);
}

void Plan::note_flagged(LogId feed, const FlagCount& count) {
  if (count.total > (flagged.contains(feed) ? flagged.at(feed).total : 0)) flagged[feed] = count;
}

ClockSettings Plan::clock() const {
  ClockSettings clock = options.clock;
  if (ended()) clock.pacing = Pacing::greedy;
  // Rounds that were saved have been due. Those that an abandoned tail only may have saved need not be.
  if (ended() && std::ranges::none_of(logs, &LogLayout::catching_up)) clock.rate = 0;
  return clock;
}

const Source* Plan::source_of(const Graph& its_graph, LogId feed) const {
  static const Source kNoise{kSynthesize};
  static const Source kAttendant{"tidelock attend"};
  if (!options.is_original() || (options.guest && options.guest->follows(its_graph.log(feed).name))) return nullptr;
  if (options.synthetic) return &kNoise;
  if (options.sources.contains(feed)) return &options.sources.at(feed);
  return its_graph.nodes[its_graph.log(feed).node].is_attended() ? &kAttendant : nullptr;
}

bool Plan::has_receiver(LogId feed) const {
  return options.is_original() && !options.synthetic && options.sources.contains(feed) &&
         options.sources.at(feed).kind == SourceKind::receiver;
}

std::optional<Listing> Plan::listing(LogId feed, MachineId id) const {
  const auto machines = listed.find(feed);
  if (machines == listed.end() || !machines->second.contains(id)) return std::nullopt;
  return machines->second.at(id);
}

// Any of them may have a spool. Those that have none soon leave the list.
void Plan::list_earlier_sources() {
  const EarlierSources places = std::exchange(earlier, {});
  if (bridge_s != 0 || !listed.empty() || state == RunState::done) return;
  const Listing active = is_logging(state) ? Listing::listening : Listing::closing;
  for (const auto& [feed, source] : options.sources) {
    if (!has_receiver(feed) || feed >= logs.size() || logs[feed].tail.ensemble.members.empty()) continue;
    std::map<MachineId, Listing>& list = listed[feed];
    list[logs[feed].tail.head()] = active;
    if (places.second.contains(feed)) list[places.second.at(feed)] = active;
    if (places.third.contains(feed)) list[places.third.at(feed)] = active;
    if (!places.former.contains(feed)) continue;
    for (const MachineId id : places.former.at(feed)) list.try_emplace(id, Listing::closing);
  }
}

Round Plan::rounds_due(LogId feed, Round read, Duration schedule_age) const {
  constexpr std::size_t kLeadBytes = 256 * kMiB;  // Or a slow graph would let it fill the disk.
  const Round lead_end = read + std::max<Round>(2, kLeadBytes / logs[feed].frame_bytes);
  // A graph that has failed reads no more, and only noise can wait for that.
  const Round end = std::min(options.rounds, failed() && !options.synthetic ? kForever : lead_end);
  if (options.clock.rate == 0) return end;
  if (origin_unix_ns == 0) return 0;
  const double due = to_seconds(schedule_age) * options.clock.rate;
  return static_cast<Round>(std::clamp(due, 0.0, static_cast<double>(end)));
}

std::string name_of_run(const std::string& name, const Graph& graph) {
  constexpr std::size_t kLongestName = 200;
  const auto is_odd = [](unsigned char letter) { return std::isalnum(letter) == 0 && letter != '_' && letter != '-'; };
  if (name.size() > kLongestName || std::ranges::any_of(name, is_odd)) {
    throw BadInput(fmt::format("a run's name is at most {} letters, digits, _ and -", kLongestName));
  }
  std::string chosen = name.empty() ? graph.name.substr(0, kLongestName) : name;
  std::ranges::replace_if(chosen, is_odd, '-');  // A graph with no name has its file's.
  return chosen.empty() ? "graph" : chosen;
}

std::string name_beside(const std::string& name, RunId run) { return fmt::format("{}-{:08x}", name, run >> 32); }

std::string meaning_of(Graph graph) {
  graph.name.clear();
  graph.text.clear();
  graph.built_in.clear();  // A run that is resumed after an upgrade goes on with the code that it began with.
  for (NodeSpec& node : graph.nodes) node.round_ns = 0, node.state_bytes = 0;  // Estimates, which a release may change.
  for (Plugin& plugin : graph.plugins) plugin = {.sha256 = plugin.sha256};
  return sha256(encode(graph).view());
}

void check_plan(const Plan& plan) {
  const auto known = [&](const std::vector<MachineId>& ids) {
    return std::ranges::all_of(ids, [&](MachineId id) { return id < plan.machines.size(); });
  };
  well_formed(known(plan.placement) && known(plan.home), "a plan that puts a node on no machine");
  well_formed(plan.home.size() == plan.placement.size(), "a plan with a node that has no home");
  well_formed(plan.displaced.empty() || *plan.displaced.rbegin() < plan.home.size(), "a plan that displaces no node");
  for (const auto& [feed, list] : plan.listed) {
    well_formed(feed < plan.logs.size() && (list.empty() || list.rbegin()->first < plan.machines.size()),
                "a plan with a receiver on no machine");
  }
  well_formed(plan.backlog_s.empty() || plan.backlog_s.rbegin()->first < plan.machines.size(),
              "a plan with a backlog on no machine");
  for (const auto& [feed, holders] : plan.sample_holders) {
    well_formed(feed < plan.logs.size() && !holders.empty() && holders.rbegin()->first < plan.machines.size(),
                "a plan with samples on no machine");
  }
  well_formed(plan.stride > 0 && plan.stride <= kLongestStride, "a plan with an absurd stride");
  for (const LogLayout& log : plan.logs) {
    well_formed(log.frame_bytes > 0 && log.frame_bytes <= kMaxFrameBytes, "a plan with an absurd frame size");
    const auto is_placed = [&](const Segment& segment) {
      return std::ranges::all_of(segment.holders, [&](const Holder& holder) {
        return holder.machine < plan.machines.size() &&
               holder.shard <= (segment.code.is_mirror() ? kWhole : segment.code.n);
      });
    };
    const auto is_known = [&](const Ensemble& ensemble) { return ensemble.check(), known(ensemble.machines()); };
    well_formed(
        is_known(log.tail.ensemble) && is_placed(log.tail.as_segment()) && std::ranges::all_of(log.sealed, is_placed),
        "a plan that puts a log on no machine");
    well_formed(!log.returned || is_placed(*log.returned), "a plan that copies a log to no machine");
    well_formed(!log.tail.successor || is_known(log.tail.successor->ensemble), "a plan that takes a log to no machine");
    well_formed(std::ranges::all_of(log.abandoned, is_known, &Abandoned::ensemble),
                "a plan that left a log on no machine");
  }
}

void check_plan(const Plan& plan, const Graph& graph) {
  if (plan.placement.empty() && plan.logs.empty() && plan.generation == 0) return;
  const std::size_t nodes = graph.nodes.size();
  const PartId parts = cut_shape(graph).parts;
  bool fits = plan.placement.size() == nodes && plan.logs.size() == graph.log_count();
  if (plan.generation > 0 || !plan.halted) {
    fits &= plan.processes.size() == nodes && plan.cuts.size() == parts;
  }
  fits &= !plan.options.rerun || plan.options.rerun->ends.size() == nodes;
  fits &= !plan.options.rerun || plan.options.rerun->cuts.size() == parts;
  fits &= plan.peaks.fit(graph);
  fits &= plan.retained.empty() || plan.retained.size() == parts;
  fits &= plan.processes.size() <= nodes && std::ranges::all_of(plan.cuts, [](Round cut) { return cut < kForever; });
  for (LogId log = 0; fits && log < plan.logs.size(); ++log) {
    fits = plan.logs[log].frame_bytes == graph.log(log).frame_bytes;
  }
  well_formed(fits, "a plan that does not fit its graph");
}

}  // namespace tidelock
