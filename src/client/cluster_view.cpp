#include "client/cluster_view.hpp"
#include "client/control_call.hpp"
#include "cluster/versions.hpp"
#include "core/codec.hpp"
#include "graph/cut.hpp"

namespace tidelock {
namespace {
constexpr int kMostMisnumbered = 3;  // Once, etcd may only have been restored between two reads.
constexpr Duration kRestingPeriod = 2s;
constexpr Duration kHurriedPeriod = 20ms;
constexpr Duration kOpeningPause = 500ms;
constexpr Duration kAskingPause = 500ms;
constexpr Duration kRestingPeriodPerLog = 20ms;
constexpr Duration kHurriedPeriodPerLog = 500us;
constexpr int kRushedPollsPerHurried = 6;
constexpr Duration kStrandedPatience = 15s;
constexpr std::uint64_t kPollsPerFullRead = 64;

// A recovery notes records that it has seen on some disk, acknowledged or not. No client was told of those.
Plan without_seen_ends(Plan plan) {
  for (LogLayout& log : plan.logs) {
    log.tail.seen_end = 0;
    if (log.tail.successor) log.tail.successor->seen_end = 0;
  }
  return plan;
}

bool awaits_a_machine(const ClusterRecord& cluster) {
  for (MachineId id = 0; id < cluster.machines.size(); ++id) {
    if (!cluster.machines[id].up && cluster.standing(id) == Standing::in_service) return true;
  }
  return false;
}

}  // namespace

ClusterView::ClusterView(Loop& loop, Network& network, Store& store, RunChoice choice)
    : loop_(loop),
      network_(network),
      store_(store),
      choice_(std::move(choice)),
      graphs_(loop, store, [] {}),
      ticker_(loop, 25ms, [this] {
        if (!polling_ && loop_.now() >= next_poll_) poll();
      }) {
  poll();
}

ClusterView::~ClusterView() = default;

// Each log has a client, so together they ask about 50 times a second. Those that began together drift apart.
Duration ClusterView::resting_period() const {
  const Duration period = std::max<Duration>(kRestingPeriod, kRestingPeriodPerLog * plan_.logs.size());
  return period * 3 / 4 + Duration(loop_.random() % (period / 2).count());
}

// And 2,000 times a second if all are held up at once, as when every disk is saturated.
Duration ClusterView::hurried_period() const {
  return std::max<Duration>(kHurriedPeriod, kHurriedPeriodPerLog * plan_.logs.size());
}

void ClusterView::choose(RunChoice choice) {
  choice_ = std::move(choice);
  life_.renew();
  loader_.reset();
  asking_.reset();
  digest_.clear();
  stranded_since_.reset();
  plan_ = {};
  told_.clear();
  told_under_plan_.clear();
  current_ = is_plan_current_ = deleted_ = is_overruled_ = false;
  misnumbered_ = 0;
  poll();
}

void ClusterView::doubt(std::set<Incarnation> agents) {
  doubted_ = std::move(agents);
  for (MachineId id = 0; id < std::min(plan_.machines.size(), cluster_.machines.size()); ++id) {
    Machine& machine = plan_.machines[id];
    if (machine.incarnation == cluster_.machines[id].incarnation)
      machine.up = cluster_.machines[id].up && !doubted_.contains(machine.incarnation);
  }
}

void ClusterView::check_run_exists() const {
  if (deleted_) throw Failure("run " + choice_.name + " has been deleted");
  if (is_overruled_ || (stranded_since_ && loop_.now() - *stranded_since_ > kStrandedPatience))
    throw Failure("the disks disagree on the input of run " + choice_.name +
                  ", and another version has that name now; see `tidelock status`");
  if (loader_ && (loader_->damaged() || misnumbered_ >= kMostMisnumbered) && plan_.run == 0) {
    throw Failure("etcd has lost that run's records; `tidelock recover` rebuilds them");
  }
}

void ClusterView::poll_after(Duration period) {
  next_poll_ = std::min(next_poll_, polled_at_ + period);
  if (!polling_ && loop_.now() >= next_poll_) poll();
}

void ClusterView::rush() { poll_after(std::max(kHurriedPeriod, hurried_period() / kRushedPollsPerHurried)); }

void ClusterView::hurry() {
  poll_after(hurried_period());
  if (current_ && choice_.run != 0 && !deleted_ && !cluster_.open.contains(choice_.run)) ask_to_open(std::nullopt);
  if (store_is_silent_ && plan_.run != 0) ask_for_plan();
}

bool ClusterView::read_since(Time time) {
  if (read_at_ < time && !polling_ && (polled_at_ < time || loop_.now() >= polled_at_ + hurried_period())) poll();
  return read_at_ >= time;
}

void ClusterView::ask_for_plan() {
  if (asking_ || loop_.now() < ask_again_at_) return;
  ask_again_at_ = loop_.now() + kAskingPause;
  const Request request{.verb = Verb::plan, .run = plan_.run, .known = plan_.version.sequence};
  asking_ = std::make_unique<ControlCall>(*this, request, [this](const Answer& answer) {
    asking_.reset();
    if (answer.plan.empty()) return;
    ClusterRecord cluster = decode_record(answer.cluster);
    auto plan = decode<Plan>(answer.plan);
    if (!cluster.history.includes(cluster_.history.now()) || plan.run != plan_.run) return;
    if (!is_later(plan) || has_all_told(plan) != true) return;
    cluster_ = std::move(cluster);
    digest_.clear();
    adopt(std::move(plan));
  });
}

void ClusterView::wake_feed(LogId log) {
  if (!plan_.under_way()) ask_to_open(log);
}

void ClusterView::ask_to_open(std::optional<LogId> feed) {
  if (opening_ || loop_.now() < open_again_at_ || cluster_.phase != Phase::normal) return;
  open_again_at_ = loop_.now() + kOpeningPause;
  const Request request{.verb = Verb::open, .run = choice_.run, .log = feed};
  opening_ = std::make_unique<ControlCall>(*this, request, [this](const Answer& answer) {
    opening_.reset();
    if (answer.needs_full_key) throw BadInput(answer.refusal);
  });
}

void ClusterView::poll() {
  polling_ = true;
  polled_at_ = loop_.now();
  told_at_poll_ = told_;
  next_poll_ = polled_at_ + resting_period();
  // After a restore, the same revision may have another record.
  if (++polls_ % kPollsPerFullRead == 0 || misnumbered_ > 0 || (loader_ && loader_->has_missed())) revision_ = kAbsent;
  store_.get(kClusterKey, revision_, life_.guard([this](const std::optional<Stored>& stored) {
    store_is_silent_ = !stored;
    if (!stored) return finish(current_);
    asking_.reset();
    store_answered_ = true;
    if (std::exchange(revision_, stored->revision) != revision_ || revision_ == kAbsent) {
      cluster_ = revision_ == kAbsent ? ClusterRecord{} : decode_record(stored->value);
      current_ = false;
    }
    if (current_ && is_plan_current_) told_under_plan_ = told_at_poll_;
    is_plan_current_ &= current_;
    current_ ? finish(true) : locate();
  }));
}

void ClusterView::finish(bool current) {
  polling_ = false;
  current_ = current;
  if (!store_is_silent_ && (current || plan_.run == 0)) read_at_ = polled_at_;
  if (!current || !plan_.has_started()) next_poll_ = polled_at_ + hurried_period();
}

void ClusterView::locate() {
  if (cluster_.phase != Phase::normal) return stranded_since_.reset(), finish(true);
  if (choice_.run == 0 && choice_.name.empty()) choice_.run = cluster_.latest;
  if (cluster_.open.contains(choice_.run)) return load(cluster_.open.at(choice_.run));
  if (choice_.run == 0 && choice_.name.empty()) return finish(true);
  look_up(IndexEntry::key_of(choice_.name), [this](const std::optional<IndexEntry>& entry) {
    if (entry && (choice_.run == 0 || choice_.run == entry->run)) {
      choice_.run = entry->run;
      return load(cluster_.open.contains(entry->run) ? cluster_.open.at(entry->run) : entry->digest);
    }
    look_up(IndexEntry::key_of_deleted(choice_.run), [this](const std::optional<IndexEntry>& tombstone) {
      deleted_ |= tombstone.has_value();
      finish(true);
    });
  });
}

void ClusterView::look_up(const std::string& key, std::function<void(std::optional<IndexEntry>)> done) {
  store_.get(key, kAbsent, life_.guard([this, done = std::move(done)](const std::optional<Stored>& stored) {
    if (!stored) return finish(false);
    done(stored->revision == kAbsent ? std::nullopt : std::optional(decode<IndexEntry>(stored->value)));
  }));
}

void ClusterView::load(const RecordHash& digest) {
  if (digest == digest_ && plan_.run != 0) return take(plan_);
  if (!loader_) loader_.emplace(store_, choice_.run);
  loader_->load(digest, [this, digest](std::optional<Plan> plan) {
    if (!plan) return finish(false);
    const Position before = plan_.version;
    take(std::move(*plan));
    if (plan_.version != before) digest_ = digest;
  });
}

// Readers trust that what they know to be committed is in the plan, so it never goes back, whatever etcd does. Only a
// recovery may drop an epoch.
bool ClusterView::is_later(const Plan& plan) const {
  const auto goes_on = [&](const LogLayout& before, const LogLayout& now) {
    return now.tail.epoch >= before.tail.epoch || plan.fenced_at > plan_.fenced_at;
  };
  return plan.state != RunState::deleted && plan.version.sequence >= plan_.version.sequence &&
         (plan_.logs.empty() || std::ranges::equal(plan_.logs, plan.logs, goes_on));
}

// Whether all that this client has been told comes from input that the plan has too. It is the rule by which machines
// keep their checkpoints. Nothing while the graph is being fetched, which says how far an output runs ahead of a feed.
std::optional<bool> ClusterView::has_all_told(const Plan& plan) {
  const bool is_descendant = plan.fenced_at == plan_.fenced_at && plan.seen.includes(plan_.stamp());
  if (plan_.logs.empty() || (is_descendant && !plan_.unproven)) return ends_reach_told(plan);
  if (!is_descendant && has_input_beyond(without_seen_ends(plan_), plan)) return false;
  return is_within(told_, common_input_told(plan_, plan), plan);
}

// A seal that takes the word of old disks, or of an operator, may end an epoch short of what this client has had of it.
std::optional<bool> ClusterView::ends_reach_told(const Plan& plan) {
  std::vector<Round> ends;
  for (LogId feed = 0; feed < std::min(plan_.logs.size(), plan.logs.size()) && plan.logs[feed].is_feed; ++feed) {
    const Tail& tail = plan_.logs[feed].tail;
    const auto end = plan.logs[feed].epoch_ends.find(tail.epoch);
    const bool has_ended = tail.state != TailState::idle && end != plan.logs[feed].epoch_ends.end();
    ends.push_back(has_ended && plan.fenced_at == plan_.fenced_at ? end->second.round : kForever);
  }
  std::map<LogId, Round> read = told_under_plan_;
  // What it has read since may come from a later epoch of a feed. But then its own log would still have it.
  for (const auto& [log, told] : told_) {
    if (log < std::min(plan_.logs.size(), plan.logs.size()) && has_cut_off(plan.logs[log], plan_.logs[log], told))
      read[log] = told;
  }
  for (const LogId feed : written_) read.erase(feed);  // Its head will say which rounds are to be sent again.
  return is_within(read, ends, plan);
}

std::optional<bool> ClusterView::is_within(const std::map<LogId, Round>& told_of, const std::vector<Round>& ends,
                                           const Plan& plan) {
  for (const auto& [log, told] : told_of) {
    if (ends.empty() || told <= (log < ends.size() ? ends[log] : std::ranges::min(ends))) continue;
    if (log < ends.size()) return false;
    if (plan.options.guest && told <= plan.options.guest->from) continue;  // An empty output ends there.
    const std::shared_ptr<const Graph> graph = graphs_.get(plan.graph);
    if (!graph) return std::nullopt;
    if (told > rounds_from_input(*graph, ends)[graph->log(log).node]) return false;
  }
  return true;
}

void ClusterView::take(Plan plan) {
  choice_.name = plan.name;
  deleted_ |= plan.state == RunState::deleted;
  is_overruled_ = false;
  // The cluster has gone on without what this client has seen, and no machine is left that could bring that back.
  const bool has_gone_astray = plan_.run != 0 && !plan.unproven && !plan.seen.includes(plan_.stamp()) &&
                               !plan_.seen.includes(plan.stamp()) && !awaits_a_machine(cluster_);
  stranded_since_ = has_gone_astray ? std::optional(stranded_since_.value_or(loop_.now())) : std::nullopt;
  if (deleted_ || !is_later(plan)) return finish(true);
  const std::optional<bool> has_all = has_all_told(plan);
  // Machines that serve an old snapshot may yet be overruled themselves, so only a recovery settles it.
  is_overruled_ = has_all == false && !plan.unproven &&
                  (plan.fenced_at != plan_.fenced_at || plan_.unproven || plan.seen.includes(plan_.stamp()));
  if (has_all != true) return finish(has_all.has_value());
  if (plan.version.sequence > cluster_.sequence())
    return finish(false);  // It may name machines that have joined since.
  misnumbered_ = plan.numbering.fits(cluster_.machines) ? 0 : std::min(misnumbered_ + 1, kMostMisnumbered);
  if (misnumbered_ > 0) return finish(false);
  adopt(std::move(plan));
  told_under_plan_ = told_at_poll_;
  is_plan_current_ = true;
  finish(true);
}

void ClusterView::adopt(Plan plan) {
  plan.machines = cluster_.machines;
  plan.machines.resize(std::max(plan.machines.size(), plan_.machines.size()));
  for (Machine& machine : plan.machines) machine.up &= !doubted_.contains(machine.incarnation);
  check_plan(plan);
  plan_ = std::move(plan);
  stranded_since_.reset();
}

}  // namespace tidelock
