#include "cli/archive/rerun_on_cluster.hpp"

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include <csignal>
#include <list>

#include "cli/common/any_cluster.hpp"
#include "cli/common/guest_flags.hpp"
#include "cli/common/handover.hpp"
#include "cli/common/orders_flag.hpp"
#include "cli/common/succession.hpp"
#include "cli/common/watch_run.hpp"
#include "client/audit_verdict.hpp"
#include "client/rerun_planner.hpp"
#include "graph/graph_file.hpp"
#include "linux/cluster/last_status.hpp"
#include "linux/cluster/saved_observation.hpp"
#include "linux/graph/load_graph.hpp"
#include "linux/graph/plugin.hpp"
#include "linux/graph/stage_code.hpp"

namespace tidelock::cli {
namespace {

constexpr Duration kPatience = 300s;
constexpr Duration kReportPatience = 3s;
constexpr Duration kProgressPeriod = 500ms;

bool is_under_way(const Status& status) { return status.state < RunState::done; }

// It waits out a recovery, during which status says nothing true of a run.
Status status_of(ClientSession& session, RunId run) {
  for (bool told = false;; session.run_for(kProgressPeriod)) {
    Status status = session.ask({.run = run}, kNever);
    if (status.phase == Phase::normal) return status;
    if (!std::exchange(told, true)) fmt::print(stderr, "{}\n", kNeedsRecovery);
  }
}

// Orders that arrive together share their writes to etcd and the disks. This gives the run of each that was carried out
// promptly, and 0 for the rest, which are to be asked again in the ordinary way. The session must have given an order
// already, since that is when it makes sure of its cluster.
std::vector<RunId> try_together(ClientSession& session, std::span<const Request> orders) {
  std::vector<RunId> runs(orders.size());
  std::size_t answers = 0;
  std::list<ControlCall> calls;
  for (const Request& order : orders) {
    calls.emplace_back(session.view(), order, [&, i = calls.size()](const Answer& answer) {
      ++answers;
      if (answer.refusal.empty() && answer.failure.empty())
        runs[i] = orders[i].run != 0 ? orders[i].run : answer.status.run;
    });
  }
  session.run_until([&] { return answers == orders.size(); }, kReportPatience);
  return runs;
}

struct HostIsGone : BadInput {
  using BadInput::BadInput;
};

Status host_status(ClientSession& session, const Guest& guest) {
  if (std::ranges::count(session.ask({Verb::list}).runs, guest.host, &RunSummary::run) == 0)
    throw HostIsGone(fmt::format("its input was that of run {}, which has been deleted", guest.host_name));
  return status_of(session, guest.host);
}

void replace_plugin(Graph& graph, const std::string& file) {
  const auto file_name = [](const Plugin& plugin) { return std::filesystem::path(plugin.name).filename(); };
  const auto plugin = std::ranges::find(graph.plugins, std::filesystem::path(file).filename(), file_name);
  if (plugin == graph.plugins.end())
    throw BadInput(fmt::format("the run has no plugin with the file name of {}", file));
  plugin->code = Buffer(read_file(file));
  plugin->sha256 = sha256(plugin->code.view());
  read_params_again(graph, stages_in(*plugin), true);  // It is the user's own. None of the cluster's code is loaded.
}

void use_own_code(Graph& graph, bool was_handed_over) {
  const std::vector<NodeSpec> before = graph.nodes;
  graph.built_in = own_code_for(graph);
  for (const Plugin& family : graph.built_in) read_params_again(graph, built_in_family(family.name), false);
  // What a handover has put into them is not in the file.
  for (NodeId node = 0; was_handed_over && node < before.size(); ++node) {
    for (const Handover* handover : Handover::all()) {
      for (const std::string& parameter : handover->parameters) {
        if (const auto old = before[node].params.find(parameter); old != before[node].params.end())
          graph.nodes[node].params[old->first] = old->second;
      }
    }
  }
}

// The given graph has the fallbacks of its plugins, and of this release's built-in stages.
bool differs_only_in_code(Graph original, bool was_handed_over, const LoadedGraph& loaded) {
  if (checkpoints_fit(original, loaded.graph)) return true;
  std::vector<StageType> types;
  for (const std::string& name : loaded.catalog.names()) {
    if (loaded.catalog.from_plugin(name)) types.push_back(*loaded.catalog.find(name));
  }
  try {
    read_params_again(original, types, true);
    if (checkpoints_fit(original, loaded.graph)) return true;
    use_own_code(original, was_handed_over);
  } catch (const BadInput&) {
    return false;
  }
  return checkpoints_fit(original, loaded.graph);
}

// Another release's stages may not understand the run's checkpoints.
void keep_built_in_code(const Graph& original, Graph& graph) {
  graph.built_in = original.built_in;
  for (NodeId node = 0; node < graph.nodes.size(); ++node) {
    if (!graph.nodes[node].from_plugin) graph.nodes[node].params = original.nodes[node].params;
  }
}

// Bounds shape the cuts, and so decide whether a checkpoint fits. They must not decide whether stages start new.
void keep_cuts(const Graph& original, Graph& graph) {
  if (cut_shape(graph).offset == cut_shape(original).offset) return;
  std::tie(graph.links, graph.text) = std::tie(original.links, original.text);
  fmt::print(stderr, "the links keep the run's bounds, since its checkpoints do not fit those of this graph\n");
}

Graph with_bounds_of(const Graph& other, Graph graph) {
  for (LinkId id = 0; id < std::min(graph.links.size(), other.links.size()); ++id) {
    if (graph.links[id].delay == other.links[id].delay) graph.links[id].bound = other.links[id].bound;
  }
  return graph;
}

LoadedGraph load_other_graph(const ClusterRerun& options, const Graph& original) {
  if (options.orders.empty())
    return options.graph_text.empty() ? load_graph(options.graph) : load_graph(options.graph_text, options.graph);
  if (!options.graph.empty())
    return load_graph(OrdersFlag::obey(load_graph(options.graph).graph, options.orders, true), options.graph);
  // None of the cluster's code is loaded here.
  if (!original.plugins.empty()) throw BadInput("the run has plugins, so --orders needs its file too, as --graph");
  return load_graph(OrdersFlag::obey(original, options.orders, true), "the run's graph");
}

// A run that is to be repeated, and the graph to do that with.
class Rerunner {
 public:
  Rerunner(ClientSession& session, const ClusterRerun& options, bool audit) : session_(session), options_(options) {
    if (session.ask({}).phase != Phase::normal) throw Failure(kNeedsRecovery);
    session.await_observation();
    graph_ = original_.graph = session.graph();
    source_ = session.view().plan().run;
    const auto [from, to] = options.span.resolve_with_results(session.view().plan(), graph_);
    wish_ = {audit, from, to, options.at_once};
    wish_.to_end_of_input = options.to_end_of_input;
    bool fits = true;
    const bool has_other_graph = !options.graph.empty() || !options.orders.empty();
    if (has_other_graph) {
      LoadedGraph loaded = load_other_graph(options, original_.graph);
      const std::optional<RunOptions> begun = options_of(options.name);
      const bool began_new = begun && begun->rerun && begun->stride == 0;  // Or it would have the source's stride.
      fits = differs_only_in_code(began_new ? original_.graph : with_bounds_of(loaded.graph, original_.graph),
                                  session.view().plan().options.rerun.has_value(), loaded);
      graph_ = std::move(loaded.graph);
      for (const Instrument* instrument : Instrument::all()) instrument->check_host(graph_, original_.graph);
      if (fits) keep_cuts(original_.graph, graph_);
      if (fits && !options.other_code) keep_built_in_code(original_.graph, graph_);
    }
    if (graph_.outputs.empty()) {
      throw BadInput("a recording computes nothing; audit its guests, or replay it through a --graph with outputs");
    }
    if (options.other_code) use_own_code(graph_, !has_other_graph && session.view().plan().options.rerun);
    other_built_ins_ = options.other_code && !is_own_code(original_.graph.built_in);
    for (const std::string& file : options.plugins) replace_plugin(graph_, file);
    // A fallback is part of the code, and other code starts from the run's checkpoint.
    for (NodeId node = 0; fits && node < graph_.nodes.size(); ++node)
      original_.graph.nodes[node].params = graph_.nodes[node].params;
    std::ranges::copy_if(Handover::all(), std::back_inserter(handovers_), [&](const Handover* handover) {
      return !checkpoints_fit(original_.graph, graph_) && handover->is_of_family(graph_);
    });
    wish_.at_checkpoint =
        std::ranges::any_of(handovers_, [&](const Handover* each) { return each->is_needed(graph_); });
  }

  // Adds the requests before it submits them, so that the caller can withdraw them whatever happens.
  void submit(const std::function<std::string(std::size_t piece)>& name_of, std::vector<Request>& requests) {
    // If no first round was given, trimming may overtake the one that is chosen.
    for (int tries = wish_.from ? 1 : 3; requests.empty(); --tries) {
      look_at_source();
      std::vector<RunOptions> pieces = plan_reruns(original_, graph_, wish_);
      for (RunOptions& piece : pieces) piece.rerun->other_code = other_built_ins_;
      try {
        const Graph graph = graph_from(pieces[0].rerun->begins);
        requests.assign(pieces.size(), session_.prepare(graph, name_of(0), pieces[0], kPatience));
        for (std::size_t i = 1; i < pieces.size(); ++i) {
          requests[i].submission = session_.loop().random() | 1;
          requests[i].name = name_of(i);
          requests[i].options = pieces[i];
        }
        requests[0].run = session_.submit(graph, requests[0], kPatience).run;
        const std::span others = std::span(requests).subspan(1);
        const std::vector<RunId> runs = try_together(session_, others);
        for (std::size_t i = 0; i < others.size(); ++i)
          others[i].run = runs[i] != 0 ? runs[i] : session_.submit(graph, others[i], kPatience).run;
      } catch (const BadInput&) {
        if (tries == 1 || (!requests.empty() && requests[0].run != 0)) throw;
        requests.clear();
      }
    }
  }

  // An end that was left open moves with a live run, so the same command keeps the span that it was given at first.
  void resume(const std::string& name) {
    const std::optional<Rerun> rerun = options_of(name).value_or(RunOptions{}).rerun;
    if (rerun && rerun->source == source_ && rerun->asked == wish_.asked()) keep_whole(rerun->span);
  }

  // From now on it plans that span, in one piece.
  void keep_whole(Rounds span) { wish_ = {wish_.audit, span.first, span.end, 1, wish_.at_checkpoint}; }

  const Graph& graph() const { return graph_; }
  bool has_other_code() const { return meaning_of(graph_) != meaning_of(original_.graph); }

 private:
  // Machines that have just started take a moment to say which checkpoints they have.
  void look_at_source() {
    for (const Time deadline = session_.loop().now() + kReportPatience;; session_.run_for(100ms)) {
      original_.status = status_of(session_, source_);
      // Asked afterwards, it counts all the input that those outputs were made from.
      const std::optional<Rerun>& rerun = original_.status.options.rerun;
      original_.feeds = status_of(session_, rerun ? rerun->feeds : source_);
      if (const std::optional<Guest> guest = original_.feeds.options.guest)
        original_.feeds = with_shared_feeds(std::move(original_.feeds), host_status(session_, *guest));
      const std::optional<Round> first = late_start(original_, graph_, wish_);
      if (!first) return;
      if (session_.loop().now() < deadline) continue;
      const std::string away = missed_machine(original_.status);
      if (away.empty()) return;
      throw Failure(
          fmt::format("run {} has rounds before {}, but their checkpoint may be on a machine that is away, such as {}; "
                      "bring that back, or give --from {}",
                      original_.status.name, *first, away, *first));
    }
  }

  std::optional<RunOptions> options_of(const std::string& name) {
    const std::vector<RunSummary> runs = session_.ask({Verb::list}).runs;
    const auto named = std::ranges::find(runs, name, &RunSummary::name);
    return named == runs.end() ? std::nullopt : std::optional(status_of(session_, named->run).options);
  }

  Graph graph_from(Round cut) {
    Graph graph = graph_;
    const auto state_of = [&](NodeId node) { return state_at(session_, original_.graph, original_.status, node, cut); };
    for (const Handover* handover : handovers_) {
      const auto all_orders = [&]() -> std::vector<std::int64_t> {
        if (options_.drops_orders || !handover->is_needed(original_.graph)) return {};
        return orders_so_far(options_.cluster, original_.feeds.name, *handover).orders;
      };
      handover->hand_over(original_.graph, cut, state_of, all_orders, graph);
    }
    return graph;
  }

  ClientSession& session_;
  const ClusterRerun& options_;
  RunId source_ = 0;
  Original original_;
  Graph graph_;
  RerunWish wish_;
  bool other_built_ins_ = false;
  std::vector<const Handover*> handovers_;
};

struct Outcome {
  std::string text;
  bool is_identical = false;
  std::optional<std::pair<std::string, Round>> difference;  // The first node to differ, and where.
  std::string grounds;
};

// Gives the exit code.
int report(const Outcome& outcome, bool as_json) {
  nlohmann::ordered_json json{
      {"identical", outcome.is_identical}, {"node", nullptr}, {"round", nullptr}, {"text", outcome.text}};
  if (outcome.difference) {
    json["node"] = outcome.difference->first;
    json["round"] = outcome.difference->second;
  }
  fmt::print("{}", as_json ? json.dump() + "\n" : outcome.text);
  std::fflush(stdout);
  fmt::print(stderr, "{}", outcome.grounds);
  return outcome.is_identical ? 0 : 1;
}

// The pieces of an audit, which last no longer than this does.
class Audit {
 public:
  explicit Audit(ClientSession& session) : session_(session) {}

  std::vector<Request>& requests() { return requests_; }

  // Until all are done, or all up to the first that differs. Throws Failure.
  void watch() {
    ProgressLine progress;
    pieces_.resize(requests_.size());
    for (Time shown_at = session_.loop().now();; session_.run_for(20ms)) {
      for (std::size_t i = 0; i < pieces_.size(); ++i) {
        if (is_under_way(pieces_[i])) pieces_[i] = status_of(session_, requests_[i].run);
      }
      const auto decides = std::ranges::find_if(
          pieces_, [](const Status& piece) { return piece.state != RunState::done || piece.findings.first; });
      if (decides == pieces_.end()) return;
      if (decides->state == RunState::done) return pieces_.resize(decides - pieces_.begin() + 1);
      if (decides->state == RunState::stopped) throw Failure("somebody has stopped the audit");
      if (decides->state == RunState::failed) throw Failure(decides->failure);
      if (session_.loop().now() < shown_at + kProgressPeriod) continue;
      progress.show(as_one(*decides), shown_at = session_.loop().now());
    }
  }

  Rounds span() const { return {requests_.front().options.rerun->span.first, requests_.back().options.rounds}; }
  Verdict verdict(const Graph& graph) const { return verdict_of(graph, span(), pieces_); }

  Outcome outcome(const Verdict& verdict, bool other_code) const {
    const Rerun& first = *pieces_[0].options.rerun;
    Outcome outcome{.is_identical = verdict.is_identical(), .grounds = verdict.grounds()};
    if (const std::optional<Discrepancy>& difference = pieces_.back().findings.first)
      outcome.difference = {pieces_.back().nodes.at(difference->node).name, difference->round};
    outcome.text = fmt::format(
        "{}\nrounds {} up to {} of run {}, from {}{}{}\n", verdict.headline(), span().first, span().end,
        first.source_name,
        first.blank ? "its start" : fmt::format("its checkpoint at round {}, which was trusted", first.cut()),
        other_code ? ", with other code for a plugin" : "",
        first.other_code ? ", with this tidelock's built-in stages" : "");
    return outcome;
  }

  void withdraw() {
    std::vector<Request> orders;
    orders.reserve(requests_.size());
    for (const Request& request : requests_)
      orders.push_back({.verb = Verb::remove, .run = request.run != 0 ? request.run : request.submission});
    const bool several_began = orders.size() > 1 && requests_[1].run != 0;
    const auto removed = several_began ? try_together(session_, orders) : std::vector<RunId>(orders.size());
    for (std::size_t i = 0; i < orders.size(); ++i) {
      try {
        if (removed[i] == 0) session_.ask(orders[i]);
      } catch (const BadInput&) {  // It was never submitted.
      }
    }
    requests_.clear();
    pieces_.clear();
  }

 private:
  // For the progress line: as though the pieces were done one after another.
  Status as_one(Status status) const {
    status.name = "audit of " + status.options.rerun->source_name;
    status.options.rounds = status.audited = requests_.back().options.rounds;
    for (const Status& piece : pieces_)
      status.audited -= piece.options.rounds - std::max(piece.progress(), piece.options.rerun->span.first);
    return status;
  }

  ClientSession& session_;
  std::vector<Request> requests_;
  std::vector<Status> pieces_;
};

}  // namespace

int audit_on_cluster(const ClusterRerun& options) {
  AnyCluster cluster(options.cluster);
  ClientSession& session = cluster.ready_session();
  Rerunner rerunner(session, options, true);
  for (const int signal : {SIGINT, SIGTERM}) session.loop().on_signal(signal, [] { throw Failure("interrupted"); });
  Audit audit(session);
  const auto carry_out = [&] {
    const std::string name = fmt::format("audit-{:08x}", session.loop().random() >> 32);
    rerunner.submit([&](std::size_t piece) { return fmt::format("{}-{}", name, piece + 1); }, audit.requests());
    cluster.let_trim();
    audit.watch();
    return audit.verdict(rerunner.graph());
  };
  int code = 1;
  try {
    Verdict verdict = carry_out();
    // The machines that have a checkpoint between two pieces may have been away. One piece needs none of those.
    if (!verdict.is_identical() && !verdict.is_different() && audit.requests().size() > 1) {
      fmt::print(stderr, "{}; auditing again, in one piece\n", verdict.reason());
      rerunner.keep_whole(audit.span());
      audit.withdraw();
      verdict = carry_out();
    }
    code = report(audit.outcome(verdict, rerunner.has_other_code()), options.json);
  } catch (const HostIsGone& reason) {
    report({fmt::format("could not tell: {}\n", reason.what())}, options.json);
  } catch (const std::exception&) {
    audit.withdraw();
    throw;
  }
  audit.withdraw();
  return code;
}

int replay_on_cluster(const ClusterRerun& options) {
  if (options.name.empty()) throw BadInput("a replay is a new run; give it a --name");
  AnyCluster cluster(options.cluster);
  ClientSession& session = cluster.ready_session();
  std::vector<Request> requests;
  Rerunner rerunner(session, options, false);
  rerunner.resume(options.name);
  rerunner.submit([&](std::size_t) { return options.name; }, requests);
  cluster.let_trim();
  Status status = status_of(session, requests[0].run);
  watch_until_ended(session, status);
  await_seals(session, status);
  if (cluster.was_stopped()) save_last_status(options.cluster.dir, status);
  if (status.state == RunState::failed) throw Failure(status.failure);
  if (status.state != RunState::done) throw Failure("somebody has stopped the replay; the same command resumes it");
  const Rerun& rerun = *status.options.rerun;
  fmt::print(stderr, "{}: rounds {} up to {}, from {} at round {}\n", status.name, rerun.span.first, rerun.span.end,
             rerun.blank ? "new stages" : "the checkpoint of " + rerun.source_name, rerun.cut());
  return 0;
}

}  // namespace tidelock::cli
