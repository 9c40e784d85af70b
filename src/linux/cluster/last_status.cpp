#include "linux/cluster/last_status.hpp"

#include <fmt/format.h>

#include <numeric>

#include "agent/folder/counter_file.hpp"
#include "checkpoint/bundle.hpp"
#include "coordinator/status/describe.hpp"
#include "core/checked_file.hpp"
#include "linux/disk/file_io.hpp"
#include "linux/disk/folder.hpp"
#include "linux/disk/stored_log.hpp"

namespace tidelock {
namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t kMostBytesReadBack = std::uint64_t{32} << 30;  // About a minute's worth.

std::string status_path(RunId run) { return fmt::format("status/{:016x}", run); }

std::optional<Status> saved_status(const fs::path& dir, RunId run) {
  return decode_file<Status>(read_if_possible(dir / status_path(run)));
}

// Makes the status of one run true of the folders as they are now. Only counts are left of what it had.
class FolderSurvey {
 public:
  FolderSurvey(fs::path dir, const Plan& plan, Status& status, std::uint64_t& budget_bytes)
      : dir_(std::move(dir)), plan_(plan), status_(status), budget_bytes_(budget_bytes) {
    workers_ = std::ranges::count_if(plan.machines, [](const Machine& each) { return each.up && each.cores > 0; });
    describe_plan();
    find_graph();
    if (!plan.has_started() || !graph_) return;
    describe_nodes();
    for (const Machine& machine : plan.machines) add_counters(dir_ / machine.name);
    status.logs.resize(plan.logs.size());
    for (LogId log = 0; log < plan.logs.size(); ++log) describe_log(log);
    if (!is_all_checked_)
      problem("its logs are too large for status to read them all back; start the cluster, or `read` them");
    for (const Machine& machine : plan.machines) add_flagged(dir_ / machine.name);
    check_checkpoints();
  }

  bool has_graph() const { return graph_.has_value(); }

 private:
  using Copies = std::map<NodeId, std::set<std::string>>;  // The machines that have each node's snapshot.

  void problem(std::string text) { status_.problems.push_back(std::move(text)); }

  void describe_plan() {
    const bool saw_it_end = plan_.ended() && status_.state == plan_.state && status_.generation == plan_.generation;
    std::tie(status_.name, status_.run, status_.state, status_.failure, status_.options, status_.generation) =
        std::tie(plan_.name, plan_.run, plan_.state, plan_.failure, plan_.options, plan_.generation);
    std::tie(status_.pins, status_.unproven) = std::tie(plan_.pins, plan_.unproven);
    if (!saw_it_end) std::tie(status_.started, status_.held_back_by) = std::pair(plan_.has_started(), std::nullopt);
    status_.problems.clear();
    status_.topics.clear();
    status_.machines.resize(plan_.machines.size());
    for (MachineId id = 0; id < plan_.machines.size(); ++id) {
      Machine& machine = status_.machines[id].machine;
      if (saw_it_end && machine.up && exists(dir_ / machine.name / run_folder(plan_.run))) continue;  // As it was then.
      machine = plan_.machines[id];
      machine.up = false;
    }
    if (plan_.unproven) problem("a recovery has yet to prove where the run ends; see `tidelock recover --help`");
    if (plan_.state == RunState::done && plan_.awaits_comparison())
      problem("its outputs have not been found identical to its archive's; run `tidelock import` again");
  }

  void find_graph() {
    const auto is_its_plan = [&](const fs::path& path) {
      const auto name = PlanFileName::parse(path.filename());
      return name && name->run == plan_.run && decode_plan_file(read_if_possible(path));
    };
    int copies = 0;
    for (MachineId id = 0; id < plan_.machines.size() && copies < 2; ++id) {
      const fs::path folder = dir_ / plan_.machines[id].name;
      const Buffer blob = read_if_possible(folder / graph_path(plan_.run));
      if (sha256(blob.view()) != plan_.graph.sha256) continue;
      if (!graph_) graph_ = graph_in(blob);
      copies += std::ranges::any_of(entries_of(folder / PlanFileName::kFolder), is_its_plan) ? 1 : 0;
    }
    if (copies < 2) problem("the run's graph and plan are not on two disks");
  }

  void describe_nodes() {
    status_.nodes.resize(graph_->nodes.size());
    for (NodeId id = 0; id < graph_->nodes.size(); ++id) {
      NodeStatus& node = status_.nodes[id];
      std::tie(node.name, node.machine) = std::tie(graph_->nodes[id].name, plan_.placement.at(id));
      if (id < plan_.processes.size()) node.report.processes = std::max(node.report.processes, plan_.processes[id]);
      if (id < plan_.furthest.size()) node.report.round = std::max(node.report.round, plan_.furthest[id]);
    }
    status_.links.resize(graph_->links.size());
    for (LinkId id = 0; id < graph_->links.size(); ++id)
      std::tie(status_.links[id].spec, status_.links[id].id) = std::tie(graph_->links[id], id);
    for (const auto& [writer, peaks] : plan_.peaks.by_writer) {
      for (std::size_t port = 0; port < peaks.size(); ++port) {
        LinkStatus& link = status_.links.at(graph_->nodes.at(writer).links.at(port));
        link.peak = std::max<decltype(link.peak)>(link.peak, peaks[port]);
      }
    }
  }

  void describe_log(LogId log) {
    const LogLayout& layout = plan_.logs[log];
    LogStatus& entry = status_.logs[log];
    const NodeId node = graph_->log(log).node;
    // Rounds that were shown are owed, even if the files that had them are gone.
    const Round shown = entry.epoch == layout.tail.epoch || !layout.is_feed ? entry.committed : 0;
    if (entry.epoch != layout.tail.epoch || entry.machines.empty()) entry.machines = layout.tail.ensemble.machines();
    entry.open |= entry.name.empty();
    std::tie(entry.name, entry.is_feed, entry.node, entry.trimmed, entry.pinned) =
        std::tie(layout.name, layout.is_feed, node, layout.trimmed, layout.pinned);
    if (plan_.flagged.contains(log)) entry.flagged = std::max(entry.flagged, plan_.flagged.at(log).total);
    if (plan_.options.rerun && layout.is_feed) entry.committed = plan_.end_of(node);
    if (plan_.options.guest && layout.borrowed) entry.committed = std::max(shown, status_.nodes[node].report.round);
    if (layout.borrowed) return;

    const StoredLog stored(dir_, plan_, log);
    entry.committed = std::max(shown, stored.saved_end());
    Round& round = status_.nodes[node].report.round;
    if (!layout.is_feed) round = std::max(round, entry.committed);
    // Rounds that do not count yet can be read, so their lack of copies is a problem too.
    const StoredLog::Copies copies = stored.count_copies(std::max(shown, stored.end()), workers_, budget_bytes_);
    is_all_checked_ &= copies.are_checked;
    std::tie(entry.no_copy, entry.one_copy) = std::tie(copies.none, copies.one);
    entry.no_copy.add(layout.lost);
    entry.no_copy.add(layout.recompute);
    if (!entry.no_copy.empty()) {
      problem(layout.title() + " has no copy of rounds " + entry.no_copy.to_string() + " in any folder");
    } else if (!copies.one.empty()) {
      problem(layout.title() + " has only one copy of rounds " + copies.one.to_string());
    } else if (!copies.are_full) {
      problem(layout.title() + " lacks its full redundancy until the cluster is started");
    }
    try {
      stored.check_end_is_known();
    } catch (const Failure& doubt) {
      problem(doubt.what());
    }
  }

  // The plan has them only as of the last rewind. Each machine has its own, and a few have everybody's.
  void add_counters(const fs::path& machine) {
    const auto counters = decode_file<CounterFile::Counters>(read_if_possible(machine / CounterFile::path(plan_.run)));
    if (!counters) return;
    for (const auto& [node, count] : counters->processes) {
      std::uint32_t& processes = status_.nodes.at(node).report.processes;
      processes = std::max(processes, count);
    }
    for (const auto& [writer, peaks] : counters->peaks.by_writer) {
      for (std::size_t port = 0; port < peaks.size(); ++port) {
        LinkStatus& link = status_.links.at(graph_->nodes.at(writer).links.at(port));
        link.peak = std::max<decltype(link.peak)>(link.peak, peaks[port]);
      }
    }
  }

  // The plan is up to 2 s behind. The count of an epoch that it does not have may be of another history.
  void add_flagged(const fs::path& machine) {
    const auto ends = decode_file<CounterFile::Ends>(read_if_possible(machine / CounterFile::ends_path(plan_.run)));
    if (!ends) return;
    for (const auto& [log, end] : ends->by_log) {
      if (log < plan_.logs.size() && plan_.logs[log].has_epoch(end.epoch))
        status_.logs[log].flagged = std::max(status_.logs[log].flagged, end.flagged);
    }
  }

  // By cut, in the files of that folder whose names begin so.
  std::map<Round, Copies> snapshots_in(const std::string& folder, const std::string& prefix) const {
    std::map<Round, Copies> cuts;
    for (const Machine& machine : plan_.machines) {
      for (const fs::path& file : entries_of(dir_ / machine.name / folder)) {
        if (!file.filename().string().starts_with(prefix)) continue;
        for (const Snapshot& snapshot : open_bundle(plan_.run, read_if_possible(file)))
          cuts[snapshot.cut][snapshot.node].insert(machine.name);
      }
    }
    return cuts;
  }

  static bool are_enough(const Copies& copies, const std::vector<NodeId>& nodes, std::size_t enough) {
    return std::ranges::all_of(nodes, [&](NodeId id) { return copies.contains(id) && copies.at(id).size() >= enough; });
  }

  // Those that stand in for trimmed input. A re-run can start again from its source, and a guest from its host.
  void check_checkpoints() {
    if (plan_.options.rerun || (plan_.options.guest && plan_.trimmed_under == kForever)) return;
    const CutShape shape = cut_shape(*graph_);
    std::map<PartId, Round> trimmed;  // The furthest, of its feeds.
    for (LogId log = 0; log < plan_.logs.size(); ++log) {
      if (plan_.logs[log].trimmed == 0) continue;
      Round& round = trimmed[shape.part[graph_->log(log).node]];
      if (graph_->is_feed(log)) round = std::max(round, plan_.logs[log].trimmed);
    }
    if (trimmed.empty()) return;
    const Code code = Code::choose(true, std::max<std::size_t>(workers_, 2));
    const std::map<Round, Copies> cuts = snapshots_in(CheckpointStore::folder(plan_.run), "");
    const auto has_checkpoint = [&](const auto& part) {
      const std::vector<NodeId> nodes = shape.nodes_of(part.first);
      return std::any_of(cuts.lower_bound(part.second), cuts.end(),
                         [&](const auto& cut) { return are_enough(cut.second, nodes, code.w - code.k + 1); });
    };
    if (!std::ranges::all_of(trimmed, has_checkpoint))
      problem("a checkpoint that stands in for trimmed input is not on enough disks");

    std::vector<NodeId> all(graph_->nodes.size());
    std::iota(all.begin(), all.end(), 0);
    for (const auto& [name, pin] : plan_.pins) {
      if (!pin.cut || pin.cut == plan_.blank_cut() || pin.cut == last_of(plan_.first_cuts())) continue;
      const StretchId id = *pin.cut / plan_.stride;
      if (!are_enough(snapshots_in(StretchStore::folder(plan_.run), fmt::format("{}-", id))[record_key(id)], all, 2))
        problem(fmt::format("the checkpoint of pin {} is not on enough disks", name));
    }
  }

  fs::path dir_;
  const Plan& plan_;
  Status& status_;
  std::uint64_t& budget_bytes_;
  bool is_all_checked_ = true;
  std::size_t workers_ = 0;
  std::optional<Graph> graph_;
};

// Whoever is about to wipe a disk must hear of these too.
void describe_others(const fs::path& dir, Status& status, std::uint64_t& budget_bytes) {
  std::vector<IndexEntry> entries;
  const std::vector<RunSummary> before = std::exchange(status.runs, {});
  status.others_in_doubt = 0;
  for (const Plan& plan : stored_plans(dir)) {
    entries.push_back(IndexEntry::of(plan));
    const auto open = std::ranges::find(before, plan.run, &RunSummary::run);
    if (plan.under_way() || open != before.end())
      status.runs.push_back(
          {plan.name, plan.run, plan.state, open != before.end() ? open->bytes : 0, plan.submitted_at});
    if (plan.run == status.run || plan.is_audit()) continue;
    Status other = saved_status(dir, plan.run).value_or(Status{});
    const FolderSurvey survey(dir, plan, other, budget_bytes);
    if (!other.problems.empty() && status.others_in_doubt++ == 0)
      status.problems.push_back(fmt::format("run {0} may lack redundancy; see `tidelock status --run {0}`", plan.name));
  }
  describe_forks(entries, status);
}

// A full disk must not keep the cluster from starting, since nothing can be deleted without it.
void raise_shown_ends(const fs::path& machine, const Plan& plan, const std::map<LogId, Round>& counts) {
  if (entries_of(machine / run_folder(plan.run)).empty()) return;
  const std::string path = CounterFile::ends_path(plan.run);
  auto ends = decode_file<CounterFile::Ends>(read_if_possible(machine / path)).value_or(CounterFile::Ends{});
  bool is_news = false;
  for (const auto& [log, count] : counts) {
    ShownEnd& end = ends.by_log[log];
    is_news |= count > end.round;
    if (count > end.round) end.follow({plan.logs[log].tail.epoch, count});
  }
  if (is_news) std::ignore = Folder(machine).replace(path, encode_file(ends));
}

}  // namespace

void save_last_status(const std::string& dir, const Status& status) {
  Folder(dir).replace(status_path(status.run), encode_file(status));
}

void keep_last_counts(const std::string& dir) {
  for (const Plan& plan : stored_plans(dir)) {
    std::map<LogId, Round> counts;
    for (LogId log = 0; log < plan.logs.size(); ++log) {
      if (!plan.logs[log].borrowed && plan.logs[log].tail.state != TailState::idle)
        counts[log] = StoredLog(dir, plan, log).saved_end();
    }
    if (counts.empty()) continue;
    for (const Machine& machine : plan.machines) raise_shown_ends(fs::path(dir) / machine.name, plan, counts);
  }
}

Status load_last_status(const ClusterLocation& cluster) {
  const Plan plan = stored_plan(cluster.dir, cluster.run);
  Status status = saved_status(cluster.dir, plan.run).value_or(Status{});
  std::uint64_t budget_bytes = kMostBytesReadBack;
  if (!FolderSurvey(cluster.dir, plan, status, budget_bytes).has_graph() && plan.has_started())
    throw Failure("no machine's folder in " + cluster.dir + " has the observation's graph");
  describe_others(cluster.dir, status, budget_bytes);
  return status;
}

}  // namespace tidelock
