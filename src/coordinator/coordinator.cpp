#include "coordinator/coordinator.hpp"

#include <spdlog/spdlog.h>
#include "cluster/by_stage.hpp"
#include "cluster/directive.hpp"
#include "cluster/grace.hpp"
#include "cluster/pulse.hpp"
#include "cluster/pulse_pace.hpp"
#include "coordinator/checkpoints/pins.hpp"
#include "coordinator/runs/guest_pins.hpp"
#include "coordinator/status/describe.hpp"
#include "core/wire.hpp"

namespace tidelock {
namespace {
constexpr Duration kStorePatience = 2s;
constexpr Duration kProposalRetry = 50ms;
constexpr Duration kLenderLinger = 5s;   // How long a run stays open after a re-run of it.
constexpr std::size_t kFewLinks = 8192;  // To encode a status of more would hold up this machine's logs.

// A pin can only add to what is kept: one that exists is never changed by another of its name.
std::string why_key_is_refused(const Request& request, const Connection& caller) {
  if (request.only_reads() || caller.may_write()) return "";
  if (!caller.is_astronomers) return kReadOnlyKey;
  return request.verb == Verb::pin && !request.leased ? "" : "this key may only read, pin and dump";
}
}  // namespace

Coordinator::Coordinator(Loop& loop, Network& network, Store& store, MapHolder& holder, const RunGraphs& graphs,
                         const LogTuning& tuning, Incarnation presumed_dead, std::function<bool()> holds_trims)
    : loop_(loop),
      network_(network),
      store_(store),
      holder_(holder),
      graphs_(graphs),
      self_(map().coordinator.incarnation),
      state_(loop, network, store, map(), presumed_dead, tuning.file_bytes),
      patches_({map().history.now(), holder.encoded()}),
      expected_(map().history.now()),
      store_heard_at_(loop.now()),
      began_at_(loop.now()),
      holds_trims_(std::move(holds_trims)),
      steps_(loop, 25ms, [this] { step(); }),
      pulses_(loop, pulse_period(map()), [this] { pulse(); }) {
  spdlog::info("this machine now coordinates the cluster");
  network.serve(Lane::control, [this](ConnectionPtr connection) {
    Session& session = sessions_.add(std::move(connection));
    session.connection->on_message = [this, &session](const Message& message) { receive(session, message); };
  });
  sessions_.on_close = [this](const Session& session) {
    if (!session.machine) return;
    state_.detector.hung_up(session.machine->name, session.machine->incarnation);
    call_back(*session.machine);
  };
  state_.history.note_takeover(map());
  follow_runs();
  pulse();
}

Coordinator::~Coordinator() { network_.serve(Lane::control, nullptr); }

void Coordinator::receive(Session& session, const Message& message) {
  if (message.type != Request::kType) {
    well_formed(session.connection->may_write(), "a report under a read-only key");
    if (message.type == Report::kType) return hear(session, expect<Report>(message));
    state_.recovery.hear(expect<PlanOffer>(message));
    return step_soon();
  }
  well_formed(session.connection->queued_bytes() == 0, "a client that does not read");
  const auto request = expect<Request>(message);
  if (request.to != self_) return sessions_.close(session);
  if (const std::string refusal = why_key_is_refused(request, *session.connection); !refusal.empty())
    return send(*session.connection, Answer{.refusal = refusal, .needs_full_key = true});
  if (request.verb == Verb::ticket) {
    const Ticket ticket = state_.orders.draw(map(), loop_.unix_time());
    return send(*session.connection, Answer{.ticket = ticket});
  }
  if (is_overtaken(request)) return sessions_.close(session);
  // With no run, it asks for a pulse, which a coordinator that is alone does not give by itself.
  if (request.verb == Verb::plan && request.run == 0 && has_recorded_roll_ && session.connection->may_write())
    write_pulse([] {});
  if (request.verb == Verb::plan) return send(*session.connection, plan_for(request));
  session.request.emplace(loop_, state_, request).on_news = [this] { step_soon(); };
  if (request.verb != Verb::status) step_soon();  // For that, the next step is soon enough, and serves all who ask.
}

// Only the last copy of an order counts. An earlier one may come, or still be here, when the operator has given the
// next.
bool Coordinator::is_overtaken(const Request& request) {
  if (request.call == 0 || request.only_reads()) return false;
  if (const auto last = resends_.find(request.call); last != resends_.end() && request.resends < last->second)
    return true;
  if (request.resends == 0) return false;
  resends_[request.call] = request.resends;
  for (auto& [id, other] : sessions_) {
    if (other.request && other.request->request().call == request.call) other.request.reset();
  }
  return false;
}

Answer Coordinator::plan_for(const Request& request) const {
  const Plan* plan = map().find(request.run);
  Answer answer{.pulse = pulse_to_name()};
  for (const Machine& machine : map().machines) {
    if (!has_heard(machine)) answer.unheard.push_back(machine.incarnation);
  }
  if (plan == nullptr || map().phase != Phase::normal || plan->version.sequence <= request.known) return answer;
  answer.cluster = encode(static_cast<const ClusterRecord&>(map()));
  answer.plan = encode(*plan);
  return answer;
}

void Coordinator::hear(Session& session, Report report) {
  // It follows a map that etcd does not have. With no answer, it will look there, and find that out.
  // Or the map is one whose writing went unanswered, and then etcd is back, however long the last pulse may yet hang.
  if (!map().history.includes(report.position)) return store_calls_ <= 2 ? refresh_map() : void();
  std::erase_if(report.runs, [&](const auto& run) { return !state_.runs.contains(run.first); });
  for (auto& [id, run] : state_.runs) run.hear(report, graphs_.find(id).get());
  for (const RunId run : report.lacking_files) state_.working_set.need(run);
  const Machine machine = report.machine;
  if (report.urgent) step_soon();
  session.map_sent = std::max(session.map_sent, report.position.sequence);
  // A stranger counts only once it has seen the present map. It may be a late message from an agent that has since
  // been restarted, and admitting that would throw out its successor.
  if (report.position.sequence < map().sequence() && map().has_other(machine)) return send_map(session);
  if (!state_.detector.hear(std::move(report))) return;
  if (!session.machine) {
    // An agent has one connection, so any other of its is dead, and its closing would say nothing.
    for (auto& [id, other] : sessions_) {
      if (other.machine && other.machine->name == machine.name) other.machine.reset();
    }
  }
  session.machine = machine;
  session.owed_directive = true;
  send_map(session);
}

// An agent whose connection was only reset is given time to dial again. One that has died need not be.
void Coordinator::call_back(const Machine& machine) {
  if (calls_back_.contains(machine.name)) return;
  Connection& call = *(calls_back_[machine.name] = network_.dial(machine.address, Lane::echo));
  call.on_message = [](const Message&) { well_formed(false, "an answer to nothing"); };
  call.on_close = [this, name = machine.name](const std::string&) {
    state_.detector.refused(name);
    loop_.after(map().report_period(), life_.guard([this] { step_soon(); }));
  };
  loop_.after(3 * map().report_period(), life_.guard([this, name = machine.name] { calls_back_.erase(name); }));
}

void Coordinator::send_map(Session& session) {
  if (session.map_sent >= map().sequence() || session.connection->queued_bytes() > kMiB) return;
  patches_.follow({map().history.now(), holder_.encoded()});
  const auto [base, patch] = patches_.from(std::exchange(session.map_sent, map().sequence()));
  send(*session.connection, MapUpdate{session.map_sent, base, map().revision}, {patch});
}

void Coordinator::on_new_map() {
  state_.history.note_map(map());
  // It came from etcd, after a write whose answer was lost or overtaken.
  if (std::exchange(expected_, map().history.now()) != expected_) state_.index.reload();
  pulses_.set_period(pulse_period(map()));
  follow_runs();
  for (auto& [id, session] : sessions_) {
    if (session.machine) send_map(session);
  }
  step_soon();
}

void Coordinator::follow_runs() {
  const auto is_steered = [&](RunId run) {
    const Plan* plan = map().find(run);
    return plan != nullptr && map().is_in_force(*plan) && plan->state != RunState::deleted;
  };
  std::erase_if(state_.runs, [&](const auto& run) {
    return !is_steered(run.first) || map().runs.at(run.first).fenced_at != run.second.fenced_at();
  });
  for (const auto& [run, plan] : map().runs) {
    if (is_steered(run)) state_.runs.try_emplace(run, loop_, store_, plan);
  }
}

// Reports come in bursts, and one step can serve them all.
void Coordinator::step_soon() {
  if (std::exchange(step_due_, true)) return;
  loop_.after(map().report_period() / 25, life_.guard([this] {
    step_due_ = false;
    step();
  }));
}

void Coordinator::step() {
  if (map().coordinator.incarnation != self_) return;
  steps_.set_period(map().report_period());
  if (loop_.now() < rests_until_) return;
  Proposal next{map()};
  steer_runs(next, state_.detector.update(next));
  if (state_.index.ready()) state_.recovery.steer(map(), next, state_.runs);
  serve_clients(next);
  direct_agents(next);
  if (state_.index.ready() && map().phase != Phase::suspended && next.phase == map().phase) {
    state_.working_set.update(map(), next, [&](const Plan& plan) {
      return examine(plan, map(), RunReports(state_.detector, map(), plan.run), state_.find(plan.run));
    });
  }
  if (state_.recovery.is_taking_in()) next.unused_graphs.clear();  // The run that is on its way may have the same.
  if (map().phase == Phase::normal) hand_over_if_better(next, state_.detector);
  const bool has_news = static_cast<const ClusterMap&>(next) != map();
  has_recorded_roll_ |= !has_news && !state_.detector.calling_roll();
  if (has_news && !proposing_) propose(std::move(next));
  rests_until_ = loop_.now() + rest_for_logs(map());
}

void Coordinator::steer_runs(Proposal& next, const std::vector<MachineId>& lost) {
  if (holds_trims_ && !holds_trims_()) holds_trims_ = nullptr;
  for (auto& [id, plan] : next.runs) {
    for (const MachineId machine : lost) {
      if (plan.computes()) plan.end_cells(machine);
    }
  }
  ClaimsAround claims{.file_bytes = state_.file_bytes};
  std::set<std::tuple<std::uint64_t, Sequence, RunId>> oldest_first;
  std::pair<double, RunId> heaviest;
  for (auto& [id, run] : state_.runs) {
    const Plan& plan = map().runs.at(id);
    if (!run.claim_room(plan, RunReports(state_.detector, next, id))) claims.unknown.insert(id);
    add_claims(claims.all, run.claims());
    if (plan.state == RunState::running && run.steering() != nullptr)
      heaviest = std::max(heaviest, {run.steering()->demand().bytes_per_s(), id});
    oldest_first.emplace(plan.under_way_since, plan.submitted_in.sequence, id);
  }
  for (const auto& [began, scheduled, id] : oldest_first) {
    OpenRun& run = state_.runs.at(id);
    const Plan& plan = map().runs.at(id);
    Ties ties = state_.ties_of(plan, next);
    ties.closes_logs = state_.pause.closes_logs();
    ties.is_heaviest = id == heaviest.second;
    ties.may_trim = !holds_trims_;
    ties.is_out_of_room = run.limits().are_near;
    if (plan.state == RunState::starting && run.steering() != nullptr)
      ties.lack_of_room = state_.why_it_has_no_room({plan.name, &run.steering()->graph(), &plan.options, &plan}, next);
    run.steer(plan, next.runs.at(id), graphs_.find(id), RunReports(state_.detector, next, id),
              state_.detector.calling_roll(), ties, claims);
    add_claims(claims.earlier, run.claims());
    for (const std::string& name : run.lapsed_pins(plan)) next.runs.at(id).pins.erase(name);
    const RunSteering* steering = run.steering();
    if (steering == nullptr) continue;
    Plan* host = plan.options.guest ? next.find(plan.options.guest->host) : nullptr;
    if (host != nullptr && next.is_in_force(*host))
      hold_pinned_input(next.runs.at(id), *steering, *host, map().history.next());
    state_.history.note_progress(plan, steering->graph(), steering->progress());
    for (const Accusation& accusation : steering->accusations()) state_.detector.accuse(accusation);
    const auto slow = run.standstills().accusation(plan, RunReports(state_.detector, next, id));
    if (slow && !steering->demand().explains_waits(loop_.now())) state_.detector.accuse(*slow);
  }
  pace_reruns();
}

void Coordinator::pace_reruns() {
  std::optional<Duration> excess;
  for (const auto& [id, run] : state_.runs) {
    const Plan& plan = map().runs.at(id);
    if (!plan.options.rerun && !plan.ended()) excess = std::max(excess.value_or(0ms), run.excess_lateness());
  }
  for (auto& [id, run] : state_.runs) {
    const Plan& plan = map().runs.at(id);
    if (!plan.borrows() && !plan.is_replay_to_be_mended() && !plan.options.guest) continue;
    if (plan.options.rerun) run.set_pace(plan, excess);
    for (const RunId lender : plan.options.lenders()) {
      const IndexEntry* entry = state_.index.find(lender);
      if (plan.borrows() || !plan.ended() || (entry != nullptr && entry->state != RunState::deleted))
        state_.working_set.want(lender, kLenderLinger);
    }
  }
}

// `seen` is the map with this step's changes, which etcd does not have yet.
void Coordinator::direct_agents(const ClusterMap& seen) {
  std::set<Incarnation> keepers;  // A status may be waiting for them.
  for (auto& [run, open] : state_.runs) {
    for (const MachineId id : open.keepers().with_orders()) keepers.insert(seen.machines.at(id).incarnation);
  }
  const std::set<MachineId> caught_up = state_.recovery.caught_up(map());
  // A kernel may queue minutes of reports on a slow path. Only a new connection gets rid of them.
  constexpr Duration kLongestStale = 10s;
  std::vector<const Session*> clogged;
  for (auto& [id, session] : sessions_) {
    if (!session.machine) continue;
    const bool is_awaited = keepers.contains(session.machine->incarnation) && session.connection->queued_bytes() == 0;
    if (!std::exchange(session.owed_directive, false) && !is_awaited) continue;
    const MachineId machine = seen.find_machine(session.machine->name);
    session.stale_since =
        state_.detector.is_far(machine) ? std::optional(session.stale_since.value_or(loop_.now())) : std::nullopt;
    // A plan and its graph may be on their way, and would never arrive.
    if (session.stale_since && loop_.now() - *session.stale_since > kLongestStale &&
        !state_.recovery.wanted_from(machine))
      clogged.push_back(&session);
    Directive directive{map().history.now(),
                        has_store(),
                        {},
                        state_.recovery.wanted_from(machine),
                        static_cast<std::uint32_t>(state_.detector.tolerance() / 1ms),
                        static_cast<std::uint32_t>(loop_.now() / 1ms),
                        caught_up.contains(machine),
                        state_.detector.beyond()};
    for (auto& [run, open] : state_.runs) {
      const Plan& plan = map().runs.at(run);
      directive.runs[run] =
          open.directive_for(machine, plan, RunReports(state_.detector, map(), run), state_.ties_of(plan, map()));
      directive.runs[run].keep = open.keepers().take_order_for(machine);
    }
    send(*session.connection, directive);
  }
  for (const Session* session : clogged) sessions_.close(*session);
}

bool Coordinator::has_store() const { return loop_.now() - store_heard_at_ < kStorePatience + grace_for_logs(map()); }

bool Coordinator::is_overdue() const {
  return loop_.now() - store_heard_at_ >= 2 * (kStorePatience + grace_for_logs(map()));
}

// The counts that are inherited can be old, if etcd was away. The machines, and logs that reopen soon, give better
// ones.
bool Coordinator::can_describe(RunId run, const ClusterMap& seen) const {
  const OpenRun* open = state_.find(run);
  if (state_.detector.calling_roll() || (open != nullptr && open->steering() == nullptr)) return false;
  if (open == nullptr) return true;
  const Plan& plan = map().runs.at(run);
  if (awaits_a_count(plan, RunReports(state_.detector, map(), run)) ||
      awaits_a_count(seen.runs.at(run), RunReports(state_.detector, seen, run)))
    return false;
  // etcd has lost its counts, and with every disk heard, only time is needed for the seals to find them again.
  const auto is_recounted = [](const LogLayout& log) { return log.tail.recovered && log.tail.is_being_sealed(); };
  const bool is_recounting = map().unheard.empty() && std::ranges::any_of(plan.logs, is_recounted);
  if (open->age() >= (is_recounting ? 4 : 1) * OpenRun::kWarmUp) return true;
  const auto closed = [](const LogLayout& log) { return log.tail.is_being_sealed(); };
  // One that is reopening in this step has its count only once etcd has the new plan.
  if (std::ranges::any_of(seen.runs.at(run).logs, closed) || std::ranges::any_of(plan.logs, closed)) return false;
  return !plan.has_started() || (state_.index.ready() && open->disks_have_followed() &&
                                 has_read_disks(plan, RunReports(state_.detector, map(), run)));
}

// Whether the last proposal may, with a request in it that would now be refused. The next map settles that.
bool Coordinator::may_yet_be_written(const ClusterMap& next) const {
  return proposed_on_ == map().history.now() && (proposing_ || next != map());
}

// Since a question of that age. A machine that has just lost its power seems well, so a status waits until each has
// either reported or is known to be late.
bool Coordinator::has_next_reports(Duration age) const {
  return age >= map().report_period() * 5 / 4 &&
         (age >= state_.detector.lateness_limit() || state_.detector.unheard_since(loop_.now() - age).empty());
}

// A status is never behind an acknowledgement that came before the question, since it waits for the next reports. Nor
// is it ever behind an earlier status, even another coordinator's, since its counts go to etcd before it goes out, and
// it is made afresh if etcd had more. They go to two disks as well, in case etcd is lost.
void Coordinator::serve_clients(Proposal& next) {
  using Kind = RequestHandler::Outcome::Kind;
  std::map<Question, std::vector<Session*>> served;
  for (auto& [id, session] : sessions_) {
    if (!session.request) continue;
    const Plan* plan = session.connection->is_astronomers ? next.find(session.request->run()) : nullptr;
    const std::string no_room = plan != nullptr ? why_no_room_for_astronomers(session.request->request(), *plan) : "";
    const auto [kind, reason] =
        no_room.empty() ? session.request->apply(map(), next) : RequestHandler::Outcome{Kind::refused, no_room};
    const Verb verb = session.request->request().verb;
    if (kind == Kind::pending) continue;
    if (kind == Kind::refused && may_yet_be_written(next)) {
      session.request->reconsider();
      continue;
    }
    if (kind != Kind::done || verb == Verb::open || verb == Verb::recover) {
      Answer answer;
      (kind == Kind::refused ? answer.refusal : answer.failure) = reason;
      send(*session.connection, answer);
      session.request.reset();
    } else if (has_next_reports(session.request->age()) && can_describe(session.request->run(), next)) {
      if (session.request->request().only_reads() && session.connection->may_write() && state_.detector.late().empty())
        state_.release(session.request->request().machine, map(), next);
      served[{session.request->run(), verb == Verb::list, session.request->request().links_of,
              session.request->request().with_telling_links}]
          .push_back(&session);
    }
  }
  for (const auto& [question, sessions] : served) answer(question, sessions);
}

void Coordinator::answer(const Question& question, const std::vector<Session*>& sessions) {
  Status status = state_.status(map(), question.run, question.lists);
  status.unix_ms = loop_.unix_time() / 1ms;
  OpenRun* run = state_.find(question.run);
  if (run != nullptr && !status.nodes.empty()) {
    const RunSteering& steering = *run->steering();
    status.links = steering.links().describe(steering.graph(), map().runs.at(question.run),
                                             question.with_telling_links ? std::nullopt : question.links_of);
    if (question.with_telling_links) keep_telling_links(status, question.links_of.value_or(""));
  }
  const bool has_links = !status.links.empty();
  const bool is_long = status.links.size() > kFewLinks;
  const Request again{.verb = question.lists ? Verb::list : Verb::status,
                      .run = question.run,
                      .links_of = question.links_of,
                      .with_telling_links = question.with_telling_links};
  std::vector<std::function<void(const Buffer*)>> answers;  // Each is given nothing if the status is outdated.
  for (Session* session : sessions) {
    answers.emplace_back(session->life.guard([this, session, again](const Buffer* bytes) {
      if (bytes != nullptr) return session->connection->send(Answer::kType, *bytes, {});
      if (!session->request) session->request.emplace(loop_, state_, again);
    }));
    session->request.reset();
  }
  const auto tell_all = [answers](const Buffer* bytes) {
    for (const auto& answer : answers) answer(bytes);
  };
  const auto whole = std::make_shared<const Answer>(Answer{.status = std::move(status), .pulse = pulse_to_name()});
  const auto send_all = [&loop = loop_, whole, is_long, tell_all](bool outdated) {
    if (outdated) return tell_all(nullptr);
    const auto work = [whole] { return encode(*whole); };
    const auto done = [tell_all](const Buffer& bytes) { tell_all(&bytes); };
    is_long ? loop.offload(work, done) : done(work());
  };
  if (run == nullptr) return send_all(false);
  run->save_progress(map().runs.at(question.run), has_links, has_store(), holder_.read_at(), send_all);
}

void Coordinator::propose(Proposal next) {
  proposing_ = true;
  proposed_on_ = map().history.now();
  const bool has_roll = !state_.detector.calling_roll();
  holder_.commit(std::move(next),
                 life_.guard([this, has_roll](const StoredMap* written, const std::vector<IndexEntry>& entries) {
                   // Otherwise the next pulse finds out what etcd has.
                   if (written == nullptr)
                     return loop_.after(kProposalRetry, life_.guard([this] { proposing_ = false; }));
                   proposing_ = false;
                   has_recorded_roll_ |= has_roll;
                   if (written->sequence() <= map().sequence()) return;
                   state_.index.note_written(entries);
                   expected_ = written->history.now();
                 }));
}

bool Coordinator::has_heard(const Machine& machine) const {
  const Report* report = state_.detector.last_words(machine.name);
  return report != nullptr && report->machine.incarnation == machine.incarnation;
}

// One that is alone marks nobody as down.
void Coordinator::write_pulse(Task done) {
  const auto is_true = [&](const Machine& machine) { return !machine.up || has_heard(machine); };
  std::string value = std::ranges::all_of(map().machines, is_true) ? kFullPulse : "-";
  if (!has_recorded_roll_) value = kPulseBeforeRoll;
  const std::int64_t stamp = pulse_stamp(self_, loop_.now());
  store_.put(kPulseKey, Buffer(value + std::to_string(stamp)), kAnyRevision,
             life_.guard([this, stamp, done = std::move(done)](PutResult result, Revision) {
               if (result == PutResult::ok) last_pulse_ = stamp;
               pulse_has_failed_ = result != PutResult::ok;
               done();
             }));
}

// A copy that is made while etcd is down has its last pulse, so it then names one that it has yet to write.
std::int64_t Coordinator::pulse_to_name() const {
  return has_store() && !store_has_failed_ ? last_pulse_ : pulse_stamp(self_, loop_.now());
}

void Coordinator::pulse() {
  if (store_calls_ > 0) return;
  if (!state_.detector.gives_way() || map().machines.size() < 2 || loop_.now() - began_at_ < 1s) {
    ++store_calls_;
    write_pulse([this] { --store_calls_; });
  } else {
    pulse_has_failed_ = false;
  }
  refresh_map();
}

void Coordinator::refresh_map() {
  if (loop_.now() < refresh_at_) return;
  refresh_at_ = loop_.now() + kPulsePeriod * 3 / 4;
  ++store_calls_;
  holder_.refresh(life_.guard([this](bool answered) {
    --store_calls_;
    if (!has_store()) state_.detector.note_store_was_away();
    store_has_failed_ = !answered;
    if (answered) store_heard_at_ = loop_.now();
  }));
}

}  // namespace tidelock
