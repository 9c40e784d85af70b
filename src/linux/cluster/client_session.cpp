#include "linux/cluster/client_session.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "cluster/live_run.hpp"
#include "cluster/pause.hpp"
#include "cluster/pulse.hpp"
#include "coordinator/runs/run_requests.hpp"
#include "core/codec.hpp"
#include "graph/catalog.hpp"
#include "linux/cluster/unnamed_senders.hpp"
#include "linux/host/source_environment.hpp"
#include "linux/network/handshake.hpp"
#include "linux/os/host_id.hpp"
#include "linux/os/limits.hpp"

namespace tidelock {
namespace {
constexpr const char* kNoLatestRun =
    "this cluster has no observation; submit a graph first, or name an import or a replay with --run";
constexpr Duration kFolderCheckPeriod = 1s;
constexpr Duration kPulsePollPeriod = 20ms;
constexpr Duration kFirstPulseRequest = 200ms;
constexpr Duration kPulseRequestPeriod = 1s;  // Too seldom to keep others from taking over.
constexpr Duration kPulsePatience = 10s;
constexpr Duration kRollCallPatience = 400ms;
constexpr Duration kCopyCheckPatience = 2s;  // Then it goes on as among machines that are all down.
// Anybody may listen where a dead agent did, and pass for one with another key or version. A failover takes less.
constexpr Duration kRefusalPatience = 3s;

// A source's command may also be the client of some other cluster.
std::optional<StoreBypass::Way> way_through_agent(const EtcdAccess& etcd) {
  const SourceEnvironment* source = SourceEnvironment::of_this_process();
  if (source == nullptr || source->etcd.urls != etcd.urls) return std::nullopt;
  return StoreBypass::Way{source->job.address, {.to = source->job.incarnation}};
}

}  // namespace

ClientSession::ClientSession(const ClusterAccess& access, EventLoop* shared_loop)
    : loop_(shared_loop != nullptr ? *shared_loop : own_loop_.emplace()),
      access_(access),
      may_write_(access.key.may_write()),
      dir_(access.dir),
      network_(loop_, access.key),
      etcd_(loop_, access.etcd, access.key),
      store_(loop_, network_, etcd_, [this] { return way_through_agent(access_.etcd); }),
      view_(loop_, network_, store_, access.run) {
  keep_freed_memory();
}

ClientSession& ClientSession::of_host() {
  if (host_) return *host_;
  const Guest& guest = view_.plan().options.guest.value();
  ClusterAccess access = access_;
  access.run = {guest.host_name, guest.host};
  return *(host_ = std::make_unique<ClientSession>(access, &loop_));
}

bool ClientSession::run_until(const std::function<bool()>& done, Duration timeout) {
  const Time deadline = loop_.now() + timeout;
  const auto over = [&] { return done() || loop_.now() >= deadline; };
  int checks = 0;
  Ticker ticker(loop_, 1ms, [&] {
    if (++checks == 50) ticker.set_period(20ms);
    if (over()) loop_.stop();
  });
  while (!over()) loop_.run();
  return done();
}

void ClientSession::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

void ClientSession::check_folder_is_served() const {
  if (ClusterLocation{dir_}.is_stopped())
    throw Failure("the cluster in " + dir_ + " is not running; `tidelock run` starts it");
}

void ClientSession::await_store(Duration timeout) {
  if (run_until([&] { return view_.store_answered(); }, timeout)) return;
  check_folder_is_served();
  throw Failure("cannot reach " + etcd_.last_error());
}

// The copy may have been given agents of its own since the view was read.
void ClientSession::refresh_view(Duration timeout) {
  const Time asked_at = loop_.now();
  if (!run_until([&] { return view_.read_since(asked_at); }, timeout))
    throw Failure("cannot reach " + etcd_.last_error());
}

// A folder's etcd is its own, and a source has been given its agent's.
bool ClientSession::may_be_a_copy() const { return dir_.empty() && SourceEnvironment::of_this_process() == nullptr; }

void ClientSession::await_pulse(Duration timeout, const std::function<bool()>& may_ask) {
  if (!may_write_ || !may_be_a_copy()) return;
  if (copy_check_) copy_check_->believe_no_orphans();
  const Time began = loop_.now();
  const Lifetime life;
  std::optional<Revision> first;
  std::optional<ControlCall> asking;
  Time ask_at = began + kFirstPulseRequest;
  bool is_written_to = false;
  int refusals = 0;
  for (bool has_warned = false; !has_seen_pulse_;) {
    bool answered = false;
    store_.get(kPulseKey, kAbsent, life.guard([&](const std::optional<Stored>& pulse) {
      if (pulse && !first) first = pulse->revision;
      is_written_to = pulse && pulse->revision != first;
      has_seen_pulse_ = is_written_to && !pulse->value.empty() && pulse->value.text()[0] != kPulseBeforeRoll;
      answered = true;
    }));
    run_until([&] { return answered; });
    if (has_seen_pulse_) return refresh_view(timeout);
    const Duration waited = loop_.now() - began;
    if (waited >= timeout)
      throw Failure(first ? "no agent of this cluster answers" : "cannot reach " + etcd_.last_error());
    if (waited >= kPulsePatience && !std::exchange(has_warned, true))
      spdlog::warn("no agent writes to this etcd; waiting for one");
    if (first && loop_.now() >= ask_at && may_ask()) {
      // A coordinator of an earlier release gives only empty pulses.
      refusals = is_written_to && asking && asking->was_rejected() ? refusals + 1 : 0;
      if (refusals * kPulseRequestPeriod > kRefusalPatience)
        throw Failure("no agent of this cluster answers: " + asking->last_error());
      ask_at = loop_.now() + kPulseRequestPeriod;
      asking.emplace(view_, Request{.verb = Verb::plan}, [](const Answer&) {});
    }
    run_for(std::clamp<Duration>(waited / 4, kPulsePollPeriod, 500ms));
  }
}

void ClientSession::await_observation() {
  await_store(10s);
  const auto has_logs = [&] { return view_.check_run_exists(), view_.is_current() && view_.plan().has_started(); };
  // A client may be started together with the `run` or `submit` that makes its run, or that recovers its folder.
  while (!run_until(has_logs, 5s)) {
    check_folder_is_served();
    if (view_.cluster().phase == Phase::suspended) throw Failure(kNeedsRecovery);
    if (view_.plan().state == RunState::starting || !view_.is_current() || view_.cluster().phase != Phase::normal)
      continue;
    if (view_.choice().run == 0) {
      await_choice(kPatience, true);
      if (view_.choice().run != 0 || view_.cluster().phase != Phase::normal) continue;
    }
    if (view_.plan().run == 0 && view_.cluster().is_established) throw BadInput(kNoLatestRun);
    throw Failure(view_.plan().run == 0 ? kNoLatestRun : "run " + view_.plan().name + " ended before it had started");
  }
  check_version();
  if (may_be_a_copy() && !copy_check_) {
    copy_check_.emplace(view_);
    run_until([&] { return copy_check_->has_heard(); }, kCopyCheckPatience);
    // A coordinator that has just taken over is about to hear the rest.
    run_until([&] { return std::ranges::equal(view_.plan().machines, view_.cluster().machines); }, kRollCallPatience);
  }
  const SourceEnvironment* source = SourceEnvironment::of_this_process();
  if (source == nullptr || source->job.run != view_.plan().run) return;
  for (const std::string& feed : source->job.feeds)
    view_.send_as(view_.plan().find_log(feed, true), {.token = source->job.token, .machine = source->job.machine});
}

LogId ClientSession::await_feed(const std::string& node) {
  const SourceEnvironment* source = SourceEnvironment::of_this_process();
  if (node.empty() && source == nullptr) throw BadInput("name the input node");
  await_observation();
  const LogId feed = view_.plan().find_log(node.empty() ? source->job.feeds.at(0) : node, true);
  // A coordinator that is alone marks nobody as down, so any other head may be the original's.
  await_pulse(kNever, [&] {
    const Tail& tail = view_.plan().logs[feed].tail;
    return tail.state == TailState::idle ||
           view_.plan().machines[tail.head()].incarnation == view_.cluster().coordinator.incarnation;
  });
  if (source == nullptr) view_.send_as(feed, {.host = this_host()});
  return feed;
}

// 0 if the cluster has no run, or cannot tell just now. An etcd that is empty or old lacks runs too, and looks normal
// until an agent has seen it. So to be sure that there is none takes a coordinator's word.
RunId ClientSession::await_choice(Duration timeout, bool make_sure) {
  const RunChoice& choice = view_.choice();
  const auto look_up = [&] {
    if (!run_until([&] { return choice.run != 0 || view_.is_current(); }, timeout))
      throw Failure("cannot reach " + etcd_.last_error());
  };
  look_up();
  if (choice.run == 0 && view_.cluster().phase == Phase::normal && (make_sure || !choice.name.empty())) {
    call({Verb::list}, timeout);
    refresh_view(timeout);
    look_up();
  }
  if (choice.run != 0 || choice.name.empty() || view_.cluster().phase != Phase::normal) return choice.run;
  throw BadInput(fmt::format("the cluster has no run named {}; `tidelock runs` lists them", choice.name));
}

Graph ClientSession::graph(Duration timeout) { return fetch_graph(view_.plan().graph, timeout); }

Graph ClientSession::fetch_graph(const BlobName& name, Duration timeout) {
  GraphCache cache(loop_, store_, [] {});
  std::shared_ptr<const Graph> graph;
  if (run_until([&] { return (graph = cache.get(name)) != nullptr; }, timeout)) return *graph;
  throw Failure("cannot fetch the graph from etcd");
}

// The protocols take every closed connection for a passing failure, and would try agents of another version for ever.
void ClientSession::check_version() {
  const Plan& plan = view_.plan();
  struct Probes {
    std::size_t open = 0;
    Time until;
    std::string refusal;
  };
  const std::vector<Member>& members = plan.logs[loop_.random() % plan.logs.size()].tail.ensemble.members;
  const auto probes = std::make_shared<Probes>();
  *probes = {std::min<std::size_t>(members.size(), Code::kMirrors), loop_.now() + kPatience};
  for (const Member& holder : std::span(members).first(probes->open)) {
    probes_.push_back(network_.dial(plan.machines[holder.machine].address, Lane::log));
    probes_.back()->on_close = [this, probes, &probe = *probes_.back()](const std::string& reason) {
      if (probe.rejection != Rejection::none) probes->refusal = reason;
      if (--probes->open == 0 && !probes->refusal.empty() && loop_.now() < probes->until)
        throw Failure(probes->refusal);
    };
  }
}

Status ClientSession::ask(Request request, Duration timeout) {
  await_store(std::min<Duration>(timeout, 10s));
  // A command that is under way waits, as it does through any outage.
  if (!was_answered_ && view_.cluster().phase == Phase::paused) throw Failure(kIsPaused);
  const bool is_order = request.is_an_order_for_a_run();
  const Ticker folder_watch(loop_, kFolderCheckPeriod, [this] { check_folder_is_served(); });
  if (request.run != 0 || (!is_order && request.verb != Verb::status)) return call(request, timeout);
  request.run = await_choice(timeout, is_order);
  if (request.run != 0 || (!is_order && view_.choice().name.empty())) return call(request, timeout);

  // No run can be looked up until a recovery has ended.
  if (!is_order) {
    if (Status status = call(request, timeout); status.phase != Phase::normal) return status;
  } else if (view_.cluster().phase == Phase::suspended) {
    throw Failure(kNeedsRecovery);
  }
  const auto is_recovered = [&] { return view_.hurry(), view_.is_current() && view_.cluster().phase == Phase::normal; };
  if (!run_until(is_recovered, timeout)) throw Failure("the cluster is still being recovered from its disks");
  request.run = await_choice(timeout, false);
  if (request.run != 0) return call(request, timeout);
  if (request.verb != Verb::stop) throw BadInput(kNoLatestRun);
  Status status = call({}, timeout);  // With nothing to stop, all is as it was asked to be.
  if (status.phase != Phase::normal) throw Failure(kNeedsRecovery);
  if (status.run == 0 && !status.others_under_way().empty()) throw BadInput(kNoLatestRun);
  return status;
}

Status ClientSession::run_status() {
  for (const Time deadline = loop_.now() + kPatience; loop_.now() < deadline; run_for(100ms)) {
    Status status = ask({});
    if (status.phase == Phase::normal) return status;
    if (status.phase == Phase::suspended) throw Failure(kNeedsRecovery);
  }
  throw Failure("the cluster is still being recovered from its disks");
}

Status ClientSession::call(const Request& request, Duration timeout) {
  if (!request.only_reads() || !request.machine.empty()) await_pulse(timeout);
  const Time deadline = loop_.now() + timeout;
  Answer answer = await_answer(request, timeout);
  while (!is_from_this_cluster(answer)) {
    // If etcd was put back under a coordinator that is alone, that writes to it again only when asked.
    const ControlCall asking(view_, {.verb = Verb::plan}, [](const Answer&) {});
    run_for(std::min<Duration>(kPulseRequestPeriod, deadline - loop_.now()));
    if (deadline - loop_.now() < kPulseRequestPeriod)
      throw Failure(
          "no agent of this cluster answers: those that its etcd names write to another, so it may be a copy");
    refresh_view(deadline - loop_.now());
    answer = await_answer(request, deadline - loop_.now());
  }
  return std::move(answer.status);
}

bool ClientSession::is_from_this_cluster(const Answer& answer) {
  if (!may_be_a_copy() || has_seen_pulse_ || knows_coordinator_) return true;
  const Lifetime life;
  std::optional<std::optional<bool>> verdict;
  CopyCheck::has_pulse_of(answer, store_, life.guard([&](std::optional<bool> has) {
    verdict.emplace(has);
    loop_.stop();
  }));
  run_until([&] { return verdict.has_value(); });
  return knows_coordinator_ = *verdict == true;
}

Answer ClientSession::await_answer(const Request& request, Duration timeout) {
  std::optional<Answer> answer;
  const ControlCall pending(view_, request, [&](Answer given) {
    answer = std::move(given);
    loop_.stop();
  });
  std::optional<Time> refused_at;
  const auto is_refused = [&] {
    if (was_answered_ || !pending.was_rejected()) return false;
    refused_at = refused_at.value_or(loop_.now());
    return loop_.now() - *refused_at > kRefusalPatience;
  };
  run_until([&] { return answer || is_refused(); }, timeout);
  was_answered_ |= answer.has_value();
  if (!answer && view_.cluster().phase == Phase::paused) throw Failure(kIsPaused);
  if (!answer && request.verb == Verb::recover && pending.last_error().empty()) {
    const auto up = std::ranges::count(load_map().machines, true, &Machine::up);
    throw Failure(fmt::format("the recovery has not finished; it waits for {} machines, and {} are up",
                              request.options.machines, up));
  }
  if (!answer && (request.verb == Verb::submit || request.verb == Verb::list) && pending.last_error().empty() &&
      view_.cluster().machines.size() == 1)
    throw Failure("the cluster has only one machine; start another");
  if (!answer && pending.last_error().empty()) throw Failure("no agent of this cluster answers");
  if (!answer) throw Failure("no agent of this cluster answers: " + pending.last_error());
  if (!answer->refusal.empty()) throw BadInput(answer->refusal);
  if (!answer->failure.empty()) throw Failure(answer->failure);
  return std::move(*answer);
}

Status ClientSession::submit(const Graph& graph, const std::string& name, const RunOptions& options, Duration timeout) {
  return submit(graph, prepare(graph, name, options, timeout), timeout);
}

std::optional<RunOptions> ClientSession::options_of(const std::string& name, Duration timeout) {
  await_store(std::min(timeout, kPatience));
  if (!may_write_) throw BadInput(kReadOnlyKey);
  await_pulse(timeout);
  ask({Verb::list}, timeout);
  const std::optional<RunOptions> own = options_in_etcd(name, timeout);
  if (own) retentions_seen_[name] = own->retain;
  return own;
}

std::optional<RunOptions> ClientSession::options_in_etcd(const std::string& name, Duration timeout) {
  await_store(std::min(timeout, kPatience));
  const ClusterView named(loop_, network_, store_, {name});
  const auto is_known = [&] {
    try {
      named.check_run_exists();
    } catch (const Failure&) {
      return true;  // Nothing can be submitted before a recovery.
    }
    return named.is_current() && named.cluster().phase != Phase::recovering;
  };
  if (!run_until(is_known, timeout)) {
    throw Failure(named.is_current() ? "the cluster is still being recovered from its disks"
                                     : "cannot reach " + etcd_.last_error());
  }
  const Plan& plan = named.plan();
  if (plan.run == 0 || plan.state == RunState::deleted || !plan.options.is_original()) return std::nullopt;
  return plan.options;
}

BlobName ClientSession::upload(const Graph& graph, Duration timeout) {
  std::optional<BlobName> name;
  const BlobUpload upload(loop_, store_, to_blob(graph), [&](BlobName done) { name = std::move(done); });
  if (!run_until([&] { return name.has_value(); }, timeout)) throw Failure("cannot write to " + etcd_.last_error());
  return *name;
}

Request ClientSession::prepare(const Graph& graph, const std::string& name, const RunOptions& options,
                               Duration timeout) {
  const std::string run_name = name_of_run(name, graph);
  await_store(std::min(timeout, kPatience));
  if (!may_write_) throw BadInput(kReadOnlyKey);
  Request request{Verb::submit, 0, loop_.random() | 1, run_name, upload(graph, timeout), meaning_of(graph), options};
  const auto seen = retentions_seen_.extract(run_name);
  request.keeps_retention = seen && seen.mapped() == options.retain;
  return request;
}

// Built-in stages may have gained parameters since the run began, or other fallbacks. It goes on with its own.
bool ClientSession::resumes_across_releases(const Request& request, const Plan& plan) {
  if (!request.options.is_original() || plan.name != request.name || plan.meaning == request.meaning) return false;
  const Graph begun = fetch_graph(plan.graph, kPatience);
  Graph given = fetch_graph(request.graph, kPatience);
  const Catalog catalog = built_in_stages();
  for (NodeId id = 0; id < std::min(given.nodes.size(), begun.nodes.size()); ++id) {
    NodeSpec& node = given.nodes[id];
    const StageType* type = catalog.find(node.stage);
    if (node.from_plugin || type == nullptr) continue;
    if (given.text == begun.text) node.params = begun.nodes[id].params;
    for (const Parameter& each : type->params) {
      const auto value = node.params.find(each.name);
      if (value != node.params.end() && value->second == each.fallback && !begun.nodes[id].params.contains(each.name))
        node.params.erase(value);
    }
  }
  return meaning_of(std::move(given)) == plan.meaning;
}

Status ClientSession::submit(const Graph& graph, const Request& request, Duration timeout) {
  const std::string stale = why_start_is_stale(graph, request.options, loop_.unix_time());
  std::string unnamed;
  for (const auto& [feed, source] : request.options.sources) {
    if (unnamed.empty() && !request.options.synthetic && request.options.is_original())
      unnamed = why_receiver_is_refused(source);
  }
  if (!stale.empty() || !unnamed.empty()) {
    const Status all = ask({Verb::list}, timeout);
    if (all.phase != Phase::normal) throw Failure(kNeedsRecovery);
    const auto known = std::ranges::find(all.runs, request.name, &RunSummary::name);
    if (known == all.runs.end() && !stale.empty()) throw BadInput(stale);
    if ((known == all.runs.end() || !is_under_way(known->state)) && !unnamed.empty()) throw BadInput(unnamed);
  }
  // If the last run of that graph was deleted just now, the graph has gone with it, and the answer waits for that.
  std::optional<BlobUpload> upload;
  const Ticker uploads(loop_, 5s, [&] { upload.emplace(loop_, store_, to_blob(graph), [](const BlobName&) {}); });
  Status status;
  try {
    status = ask(request, timeout);
  } catch (const BadInput&) {
    if (!request.options.is_original()) throw;
    view_.choose({request.name});
    if (!run_until([&] { return view_.is_current(); }, kPatience) || !resumes_across_releases(request, view_.plan()))
      throw;
    Request again = request;
    again.meaning = view_.plan().meaning;
    status = ask(again, timeout);
  }
  view_.choose({request.name, status.run});
  return status;
}

StoredMap ClientSession::load_map(Duration timeout) {
  const Time deadline = loop_.now() + timeout;
  const StoredMap none;
  MapStore etcd(store_);
  for (std::optional<std::optional<StoredMap>> answer;; answer.reset()) {
    etcd.load(none, [&](std::optional<StoredMap> map) { answer.emplace(std::move(map)); });
    run_until([&] { return answer.has_value(); });
    if (*answer) return **answer;
    if (loop_.now() > deadline) throw Failure("cannot reach " + etcd_.last_error());
    run_for(50ms);
  }
}

void ClientSession::apply_before_agents(const Request& request, const Task& on_accepted) {
  MapStore etcd(store_);
  for (const Time deadline = loop_.now() + kPatience; loop_.now() < deadline;) {
    const StoredMap map = load_map();
    if (map.revision == kAbsent || map.damaged) return;
    Proposal next{map};
    next.history.begin_term(loop_.random());
    for (const auto& [run, plan] : map.runs) {
      if (plan.state == RunState::deleted || !map.is_in_force(plan) || plan.unproven) continue;
      if (request.verb == Verb::stop && run == request.run) stop(next.runs.at(run), next, loop_.unix_time());
      if (request.verb == Verb::stop || plan.name != request.name) continue;
      Request fitted = request;
      if (resumes_across_releases(request, plan)) fitted.meaning = plan.meaning;
      if (const std::string refusal = tidelock::submit(fitted, run, next, loop_.unix_time()); !refusal.empty())
        throw BadInput(refusal);
      on_accepted();
    }
    std::optional<bool> written;
    etcd.commit(map, next, [&](const std::optional<StoredMap>& result, const auto&) { written = result.has_value(); });
    run_until([&] { return written.has_value(); });
    if (*written) return;
  }
  throw Failure("cannot write to " + etcd_.last_error());
}

bool ClientSession::recover(std::uint32_t machines, Duration timeout) {
  const StoredMap before = load_map();
  ask({.verb = Verb::recover, .options = {.machines = machines}}, timeout);
  return before.phase == Phase::recovering || load_map().history.recovered_at != before.history.recovered_at;
}

}  // namespace tidelock
