#include "cli/common/succession.hpp"

#include <fmt/format.h>

#include "archive/stage_state_at.hpp"
#include "cli/common/handover.hpp"
#include "linux/cluster/cluster_reader.hpp"
#include "linux/cluster/saved_observation.hpp"

namespace tidelock::cli {
namespace {

bool follows(const RunOptions& next, const RunOptions& last) {
  return next.guest && last.guest && next.guest->host == last.guest->host && next.guest->from > last.guest->from;
}

template <class Wanted>
std::vector<Status> statuses_of(ClientSession& session, Wanted is_wanted, Duration timeout) {
  std::vector<Status> statuses;
  for (const RunSummary& run : session.ask({Verb::list}, timeout).runs) {
    if (!is_wanted(run)) continue;
    try {
      statuses.push_back(session.ask({.run = run.run, .links_of = kNoLinks}, timeout));
    } catch (const BadInput&) {  // It has just been deleted.
    }
  }
  return statuses;
}

// A run whose orders are read: from its latest record, and then from the feed that carries them.
class Predecessor {
 public:
  Predecessor(ClusterLocation cluster, const std::string& name)
      : location_(with_run(std::move(cluster), name)), session_(location_.resolve()), status_(session_.run_status()) {
    if (!session_.run_until([&] { return session_.view().plan().run != 0; }, ClientSession::kPatience))
      throw Failure("cannot fetch the plan of run " + name);
    graph_ = session_.graph();
  }

  const Graph& graph() const { return graph_; }
  const Status& status() const { return status_; }
  // Whether a round means the same time to that guest, so that the orders do.
  bool counts_rounds_as(const Guest& next) const {
    const std::optional<Guest>& own = status_.options.guest;
    if ((own ? own->host : status_.run) == next.host) return true;
    if (own && own->start) return own->start == next.start && own->rate == next.rate;
    return next.start && start_time_of(graph_) == next.start && graph_.rate == next.rate;
  }

  std::vector<std::int64_t> orders(const Handover& handover) {
    if (!handover.is_needed(graph_)) return {};
    const Round cut = status_.kept.before(kForever - 1).value_or(status_.options.late_start().cut);
    const auto state_of = [&](NodeId node) { return state_at(session_, graph_, status_, node, cut); };
    const auto read_feed = [&](const std::string& feed, const std::function<void(Round, ByteView)>& take) {
      const Round end = status_.logs.at(session_.view().plan().find_log(feed, true)).committed;
      if (end <= cut) return;
      ClusterReader reader(location_, feed, true, {cut, end}, false);
      while (const std::optional<Frames> frames = reader.next()) {
        for (Round round = frames->first; round < frames->end(); ++round) take(round, frames->at(round));
      }
    };
    return handover.orders_of(graph_, cut, state_of, read_feed);
  }

 private:
  static ClusterLocation with_run(ClusterLocation cluster, const std::string& name) {
    cluster.run = {name};
    return cluster;
  }

  ClusterLocation location_;
  ClientSession session_;
  Status status_;
  Graph graph_;
};

// Only the last of its family to begin counts: it has either inherited the orders of those before it, or was told not
// to.
void refuse_to_forget(const ClusterLocation& cluster, const Graph& graph, const RunOptions& options) {
  ClusterLocation of_host = cluster;
  of_host.run = {options.guest->host_name, options.guest->host};
  ClientSession session(of_host.resolve());
  session.await_observation();
  // To ask after a run that has ended takes long, and no guest is older than its host.
  const Plan& host = session.view().plan();
  const Sequence since = host.first_submitted_at != 0 ? host.first_submitted_at : host.submitted_at;
  const auto is_younger = [&](const RunSummary& run) { return run.submitted_at >= since; };
  std::vector<Status> earlier = statuses_of(session, is_younger, ClientSession::kPatience);
  std::erase_if(earlier, [&](const Status& run) { return !follows(options, run.options); });
  std::ranges::sort(earlier, std::greater(), [](const Status& run) { return run.options.guest->from; });
  for (const Handover* handover : Handover::all()) {
    if (!handover->is_of_family(graph)) continue;
    Round latest = 0;
    for (const Status& run : earlier) {
      if (run.options.guest->from < latest) break;
      Predecessor predecessor(cluster, run.name);
      if (!handover->is_of_family(predecessor.graph())) continue;
      latest = run.options.guest->from;
      if (predecessor.orders(*handover).empty()) {
        handover->inherit(predecessor.graph(), {}, options.guest->begins(), graph);  // What it began with.
        continue;
      }
      throw BadInput(
          fmt::format("it follows run {0}, which has had orders; give --after {0} to go on with that field and those "
                      "gains and flags, or --after none",
                      run.name));
    }
  }
}

}  // namespace

Graph graph_of_run(ClusterLocation cluster, const std::string& name) {
  return Predecessor(std::move(cluster), name).graph();
}

OrdersSoFar orders_so_far(const ClusterLocation& cluster, const std::string& name, const Handover& handover) {
  Predecessor run(cluster, name);
  return {run.graph(), run.status(), run.orders(handover)};
}

std::optional<Buffer> state_at(ClientSession& session, const Graph& graph, const Status& status, NodeId node,
                               Round cut) {
  if (cut == status.kept.blank) return std::nullopt;
  return archive::stage_state_at(*served_observation(session), graph, node, cut);
}

std::vector<InheritedList> inherit(const ClusterLocation& cluster, const std::string& after, const Graph& graph,
                                   const RunOptions& options) {
  const auto is_of_family = [&](const Handover* handover) { return handover->is_of_family(graph); };
  if (after.empty() && std::ranges::any_of(Handover::all(), is_of_family)) refuse_to_forget(cluster, graph, options);
  if (after.empty() || after == "none") return {};
  Predecessor predecessor(cluster, after);
  if (predecessor.status().options.rerun) {
    throw BadInput(
        fmt::format("run {0} is a replay; give --after the run that it repeats, or give what `tidelock "
                    "orders --run {0}` prints as --orders, with --after none",
                    after));
  }
  if (!predecessor.counts_rounds_as(*options.guest))
    throw BadInput(fmt::format("run {} does not follow the feeds of run {}, and has another start or rate", after,
                               options.guest->host_name));
  std::vector<InheritedList> lists;
  for (const Handover* handover : Handover::all()) {
    const std::vector<std::int64_t> orders = predecessor.orders(*handover);
    std::ranges::move(handover->inherit(predecessor.graph(), orders, options.guest->begins(), graph),
                      std::back_inserter(lists));
  }
  return lists;
}

std::string successor_of(ClientSession& session, const Plan& plan, Duration timeout) {
  const auto [id, own] = std::pair(plan.run, plan.options);  // The plan may change while the cluster is asked.
  const auto goes_on = [](const RunSummary& run) { return is_under_way(run.state); };
  for (const Status& run : statuses_of(session, goes_on, timeout)) {
    if (run.options.guest && run.options.guest->after == id) return run.name;
    const auto is_own_feed = [&](const LogStatus& log) { return log.is_feed && !run.options.guest->follows(log.name); };
    if (follows(run.options, own) && run.options.rounds > own.rounds && std::ranges::any_of(run.logs, is_own_feed))
      return run.name;
  }
  return {};
}

}  // namespace tidelock::cli
