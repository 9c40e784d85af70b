#include "agent/session/coordinator_session.hpp"

#include <spdlog/spdlog.h>

#include "cluster/grace.hpp"
#include "cluster/patch.hpp"
#include "cluster/pulse.hpp"
#include "cluster/pulse_pace.hpp"
#include "cluster/request.hpp"
#include "core/wire.hpp"

namespace tidelock {
namespace {
constexpr Duration kStoreStall = 1s;
constexpr Duration kUnaskedPatience = 1500ms;
constexpr Duration kTurnLength = 150ms;
constexpr int kFirstTurns = 8;            // The rest follow each other closely.
constexpr std::size_t kFewMachines = 20;  // That can all ask etcd at every tick.
constexpr Duration kQuickPoll = 6ms;      // For those, while a graph waits and a successor is due.
constexpr int kTurnsOfWitnesses = 8;      // In one turn of the others.
constexpr Duration kRedial = 2s;
constexpr std::size_t kMostQueuedBytes = 16 * kKiB;  // Room for a few that are made in one turn of the loop.
constexpr int kLongestRestPeriods = 12;              // Less than a new coordinator waits for the next machine to call.

// The peers that it watches are a fair sample of all. Of the others, only the slowest few can tell anything.
void keep_the_telling(std::vector<TrunkLag>& trunks) {
  constexpr std::size_t kSlowest = 3;
  constexpr std::size_t kMost = 16;
  if (trunks.size() <= kMost) return;
  const auto rest = trunks.begin() + kSlowest;
  std::ranges::nth_element(trunks, rest, std::greater(), &TrunkLag::round_trip_us);
  trunks.erase(std::remove_if(rest, trunks.end(), [](const TrunkLag& trunk) { return !trunk.watched; }), trunks.end());
  trunks.resize(std::min(trunks.size(), kMost));
}

}  // namespace

CoordinatorSession::CoordinatorSession(Loop& loop, Network& network, Store& store, MapFollower& follower,
                                       const Machine& self)
    : loop_(loop),
      network_(network),
      store_(store),
      follower_(follower),
      self_(self),
      ticked_at_(loop.now()),
      heard_at_(loop.now()),
      ticker_(loop, 25ms, [this] { tick(); }) {
  poll_map();
}

void CoordinatorSession::on_new_map() {
  ticker_.set_period(follower_.map().report_period());
  hidden_ = patience_with(follower_.map(), follower_.map().find_machine(follower_.map().coordinator.name));
  const bool was_quick = std::exchange(holds_up_a_graph_, coordinator_shares_a_graph(follower_.map()));
  if (pulse_ && holds_up_a_graph_ && !was_quick) pulse_->second = loop_.now();  // No quick one was due until now.
  is_store_live_ |= followed_ != 0 || follower_.map().coordinator.incarnation == self_.incarnation;
  if (std::exchange(followed_, follower_.map().coordinator.incarnation) != followed_) {
    heard_at_ = loop_.now();
    coordinator_has_store_ = true;
    hung_up_ = false;
    trunk_.reset();
    clock_lead_.reset();
    if (followed_ != self_.incarnation) deposed_ = 0;  // The role may yet be handed to this agent, with nobody dead.
    pulse_.reset();
    connect();
  } else if (follower_.map().phase == Phase::suspended && follower_.map().history.now().term != term_) {
    connect();  // It has suspended the cluster itself, and patches to the maps that etcd lost may be on their way.
  }
  term_ = follower_.map().history.now().term;
  report_now();
}

void CoordinatorSession::connect() {
  dialled_at_ = loop_.now();
  has_asked_for_pulse_ = false;
  connection_ = network_.dial(follower_.map().coordinator.address, Lane::control);
  connection_->on_message = [this](const Message& message) { receive(message); };
  connection_->on_close = [this](const std::string& reason) {
    const bool is_news = std::exchange(close_reason_, reason) != reason;
    if (heard_at_ > dialled_at_ || is_news) spdlog::warn("lost the coordinator: {}", reason);
    is_refused_ |= connection_->rejection == Rejection::cipher_mismatch;
    // A call that hangs from an outage that is over would keep this agent from the next coordinator.
    if (!hung_up_ && polling_ && loop_.now() - polled_at_ > kPulsePatience) polling_ = false;
    if (!std::exchange(hung_up_, true)) loop_.post(life_.guard([this] { poll_if_out_of_touch(); }));
    connection_.reset();
  };
}

void CoordinatorSession::tick() {
  const Time now = loop_.now();
  const Duration period = follower_.map().report_period();
  stall_s_.add(to_seconds(std::min<Duration>(now - ticked_at_ - period, 1s)), now);
  // If this process stood still, the silence was its own.
  if (const Duration gap = now - std::exchange(ticked_at_, now); gap > 4 * period)
    heard_at_ = std::min(now, heard_at_ + gap);
  if (followed_ != 0 && (!connection_ || now - std::max(heard_at_, dialled_at_) > kRedial + grace())) {
    poll_at_ = std::min(poll_at_, now + 2 * period);
    connect();
  }
  report(false);
  poll_if_out_of_touch();
}

void CoordinatorSession::poll_if_out_of_touch() {
  const Time now = loop_.now();
  const Duration period = follower_.map().report_period();
  const bool in_touch = followed_ != 0 && coordinator_has_store_ &&
                        now - heard_at_ < (patience() < kPulsePatience ? period : 4 * period + grace() / 4);
  if (in_touch) return pulse_.reset();
  if (followed_ == self_.incarnation) return;
  if (!polling_ && now >= std::max(poll_at_, rest_until_)) poll_map();
  if (std::max(patience(), now - heard_at_) >= kPulsePatience || follower_.map().machines.size() > kFewMachines) return;
  quick_poll_.renew();
  loop_.after(kQuickPoll, quick_poll_.guard([this] { poll_if_out_of_touch(); }));
}

void CoordinatorSession::report_now() {
  if (std::exchange(report_due_, true)) return;
  loop_.post(life_.guard([this] {
    report_due_ = false;
    report(true);
  }));
}

void CoordinatorSession::report(bool urgent) {
  if (loop_.now() < reports_rest_until_) return;
  std::optional<Report> report = is_store_live_ ? make_report() : std::nullopt;
  if (!report) return;
  reports_rest_until_ = loop_.now() + rest_for_logs(follower_.map());
  const MachineId coordinator = follower_.map().find_machine(follower_.map().coordinator.name);
  trunk_.reset();
  for (auto& [run, share] : report->runs) {
    const auto trunk = std::ranges::find(share.trunks, coordinator, &TrunkLag::peer);
    if (trunk != share.trunks.end()) trunk_ = *trunk;
    keep_the_telling(share.trunks);
  }
  // Each report is whole, so on a slow path a queue of them would only make all that arrive out of date.
  if (!connection_ || connection_->queued_bytes() > kMostQueuedBytes) return;
  report->urgent = urgent;
  if (clock_lead_) report->echo_ms = static_cast<std::uint32_t>((loop_.now() + *clock_lead_) / 1ms);
  // A new coordinator counts as heard at once, so that it is given time. But only a directive shows its clock.
  report->hears_coordinator = clock_lead_ && loop_.now() - heard_at_ < 4 * follower_.map().report_period() + grace();
  report->stall_ms = static_cast<std::uint32_t>(1000 * stall_s_.at(loop_.now()));
  if (loop_.now() - heard_at_ > kRedial + grace())
    report->unreachable.push_back(followed_);  // Reports may get through one way.
  send(*connection_, *report);
}

void CoordinatorSession::receive(const Message& message) {
  if (message.type == MapUpdate::kType) return update_map(expect<MapUpdate>(message), message.body);
  if (message.type == Answer::kType && has_asked_for_pulse_) return;  // Only etcd can show whose it is.
  const auto directive = expect<Directive>(message);
  heard_at_ = loop_.now();
  hung_up_ = false;
  is_refused_ = false;
  coordinator_has_store_ = directive.has_store;
  clock_lead_ = directive.sent_ms * 1ms - loop_.now();
  tolerance_ = directive.tolerance_ms * 1ms;
  if (directive.position == follower_.map().history.now()) on_directive(directive);
}

void CoordinatorSession::update_map(const MapUpdate& update, const Buffer& patch) {
  const Position known = follower_.map().history.now();
  if (update.sequence <= known.sequence) return;
  // etcd has given it a map in between, which a new session will tell the coordinator. If etcd has been restored since,
  // that map may even have the same number.
  const bool is_whole = update.base.sequence == 0;
  if (!is_whole && update.base != known) return connect(), report_now();
  const Buffer base = is_whole ? Buffer() : follower_.encoded();
  follower_.hear(apply_patch(base, patch, kMaxMessageBytes), update.revision);
}

void CoordinatorSession::send_offer(const PlanOffer& offer) {
  if (connection_ && connection_->queued_bytes() <= kMiB) send(*connection_, offer);
}

Duration CoordinatorSession::grace() const { return grace_for_logs(follower_.map()); }

// Machines take turns to step in, so that they do not all write to etcd at once. Those in the coordinator's rack come
// last, since they may have gone with it. The few that watch its machine, and miss it, follow each other closely.
Duration CoordinatorSession::turn() const {
  const ClusterMap& map = follower_.map();
  const auto is_beside_it = [&](const Machine& machine) {
    return !machine.rack.empty() && machine.rack == map.coordinator.rack;
  };
  int rank = 0;
  bool is_earlier = true;
  for (const Machine& machine : map.machines) {
    is_earlier &= machine.name != self_.name;
    const bool goes_first = is_beside_it(machine) == is_beside_it(self_) ? is_earlier : is_beside_it(self_);
    rank += goes_first && machine.up && machine.name != map.coordinator.name ? 1 : 0;
  }
  if (trunk_ && trunk_->watched && trunk_->silent && patience() < kPulsePatience)
    return std::min(rank, kFirstTurns) * kTurnLength / kTurnsOfWitnesses;
  return std::min(rank, kFirstTurns) * kTurnLength + std::max(rank - kFirstTurns, 0) * 5ms;
}

// If hundreds ask a slow etcd without a pause, the few whose turn it is to take over cannot get through.
Duration CoordinatorSession::rest_after(Duration poll) const {
  if (turn() <= kFirstTurns * kTurnLength) return {};
  return std::min(4 * poll, kLongestRestPeriods * follower_.map().report_period());
}

// Without etcd nobody can take over, and a client that does reach an etcd has a copy of it.
bool CoordinatorSession::is_orphaned() const {
  const Time now = loop_.now();
  return now - std::max(heard_at_, store_stalled_at_) > 2s && !(polling_ && now - polled_at_ > kStoreStall);
}

// The map may be old, so one that it shows as down has a chance too.
std::optional<StoreBypass::Way> CoordinatorSession::draw_bypass() const {
  const ClusterMap& map = follower_.map();
  if (!is_store_live_) return std::nullopt;
  std::vector<const Machine*> lots;
  for (const Machine& machine : map.machines) {
    if (machine.name != self_.name && !machine.address.empty()) lots.insert(lots.end(), machine.up ? 4 : 1, &machine);
  }
  if (lots.empty()) return std::nullopt;
  const Machine& drawn = *lots[loop_.random() % lots.size()];
  return StoreBypass::Way{drawn.address, {.to = drawn.incarnation, .term = map.history.now().term}};
}

void CoordinatorSession::poll_map() {
  polling_ = true;
  polled_at_ = loop_.now();
  follower_.refresh(life_.guard([this, known = follower_.map().history.now()](bool answered) {
    polling_ = false;
    if (!answered || loop_.now() - polled_at_ > kStoreStall) store_stalled_at_ = loop_.now();
    rest_until_ = loop_.now() + rest_after(loop_.now() - polled_at_);
    poll_at_ = loop_.now() + (follower_.map().machines.size() <= kFewMachines ? 0ms
                              : turn() < 3 * kTurnLength                      ? 25ms
                                                                              : follower_.map().report_period() * 2);
    if (std::exchange(store_was_silent_, !answered) != !answered)
      spdlog::warn(answered ? "etcd answers again" : "etcd does not answer");
    if (!answered) return pulse_.reset();
    if (follower_.map().history.now() != known) return is_store_live_ || followed_ == 0 ? void() : poll_pulse();
    is_store_live_ |= followed_ == 0;  // Whoever it names later has written to it.
    if (followed_ == 0) return take_over();
    if (!is_store_live_ || !coordinator_has_store_ || loop_.now() - heard_at_ >= turn()) poll_pulse();
  }));
}

// A graph that waits for the coordinator's machine cannot wait long for a successor, and gives a second sign of its
// death.
Duration CoordinatorSession::patience() const {
  if (hung_up_ && holds_up_a_graph_) return kPulsePatienceIfGone;
  const Duration most = kPulsePatience + (hung_up_ ? 0ms : grace());
  const bool is_missed = holds_up_a_graph_ && trunk_ && trunk_->silent;
  return std::max(hung_up_ ? 0ms : hidden_, is_missed ? std::min(tolerance_, most) : most);
}

// A pulse counts as new when it is first seen. But if a graph waits, and none has been sent since the coordinator fell
// silent here, the time before this agent began to look counts too.
Time CoordinatorSession::silent_since(const Buffer& pulse) const {
  const Time now = loop_.now();
  if (!clock_lead_ || patience() >= kPulsePatience || now - store_stalled_at_ < kRedial) return now;
  const std::optional<Duration> age = pulse_age(pulse, pulse_stamp(followed_, now + *clock_lead_));
  if (!age) return now;
  const Time sent_at = now - static_cast<std::int32_t>(*age / 1ms) * 1ms;  // A directive has only so much of the clock.
  if (sent_at > heard_at_ + follower_.map().report_period()) return now;
  return std::min(now, std::max(sent_at, heard_at_) + turn());
}

// The cluster went on without this agent, which differs from it in `--no-encrypt`. As the coordinator, it would lock
// the others out when they come back.
bool CoordinatorSession::is_outsider() const {
  if (!is_refused_) return false;
  const ClusterMap& map = follower_.map();
  const MachineId self = map.find_machine(self_.name);
  return (self == kNoMachine || !map.machines[self].up) && std::ranges::count_if(map.machines, &Machine::up) >= 2;
}

void CoordinatorSession::poll_pulse() {
  polling_ = true;
  store_.get(kPulseKey, kAbsent, life_.guard([this, asked_at = loop_.now()](const std::optional<Stored>& stored) {
    polling_ = false;
    if (!stored) return pulse_.reset();
    if (!is_store_live_ && pulse_ && pulse_->first != stored->revision) return connect_afresh();
    if (!pulse_ || pulse_->first != stored->revision) pulse_ = {stored->revision, silent_since(stored->value)};
    if (!is_store_live_ && asked_at - pulse_->second >= kPulsePatience / 2) ask_for_pulse();
    // One that has not been asked cannot answer, and unless it has hung up, it may only be that etcd is slow.
    const Duration more = is_store_live_ ? 0ms : turn() + (hung_up_ ? 0ms : kUnaskedPatience);
    if (asked_at - pulse_->second >= patience() + more && !is_outsider()) take_over();
  }));
}

// A coordinator that is alone gives none by itself.
void CoordinatorSession::ask_for_pulse() {
  if (!connection_ || std::exchange(has_asked_for_pulse_, true)) return;
  Request request{.verb = Verb::plan};
  request.to = followed_;
  send(*connection_, request);
}

// The pulse may be of a coordinator that has only just taken over.
void CoordinatorSession::connect_afresh() {
  polling_ = true;
  follower_.refresh(life_.guard([this](bool answered) {
    polling_ = false;
    if (!answered || std::exchange(is_store_live_, true)) return;
    pulse_.reset();
    connect();
    report_now();
  }));
}

// Just after an outage of etcd, a sound coordinator may have neither a pulse nor the map that this agent reports under.
void CoordinatorSession::take_over() {
  const bool is_excused = !hung_up_ && loop_.now() - store_stalled_at_ < kRedial;
  deposed_ = loop_.now() - heard_at_ >= patience() && !is_excused ? followed_ : 0;
  polling_ = true;
  pulse_.reset();
  follower_.take_over(life_.guard([this] { polling_ = false; }));
}

}  // namespace tidelock
