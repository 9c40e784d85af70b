#include "linux/cluster/copy_check.hpp"

#include <spdlog/spdlog.h>

#include "cluster/pulse.hpp"
#include "core/wire.hpp"

namespace tidelock {
namespace {
constexpr Duration kPeriod = 50ms;
constexpr Duration kAnswerPatience = 300ms;
constexpr Duration kLongestPause = 1s;
constexpr Duration kOrphanPatience = 1500ms;
constexpr int kAsksBeforeWarning = 10;
}  // namespace

CopyCheck::CopyCheck(ClusterView& view)
    : view_(view), answered_at_(view.loop().now()), ticker_(view.loop(), kPeriod, [this] {
        const auto matters = [&](const Machine& each) { return each.up && doubted_.contains(each.incarnation); };
        if (std::ranges::none_of(view_.cluster().machines, matters)) return asking_.reset();
        ask_coordinator();
        watch_pulse();
        if (asks_orphans_) ask_orphans();
      }) {
  for (const Machine& machine : view.cluster().machines) doubted_.insert(machine.incarnation);
  view.doubt(doubted_);
  ask_coordinator();
}

void CopyCheck::has_pulse_of(const Answer& answer, Store& store, std::function<void(std::optional<bool>)> done) {
  store.get(kPulseKey, kAbsent, [last = answer.pulse, done = std::move(done)](const std::optional<Stored>& pulse) {
    // If it is absent, it has been deleted. No copy lacks it.
    done(pulse ? std::optional(pulse->revision == kAbsent || last == 0 || is_pulse_since(pulse->value, last))
               : std::nullopt);
  });
}

// One that is alone gives no pulse, and marks nobody as down, so only its answer can tell.
void CopyCheck::ask_coordinator() {
  if (asking_ || view_.loop().now() < ask_at_) return;
  const Request request{.verb = Verb::plan, .run = view_.plan().run, .known = UINT64_MAX};
  asking_.emplace(view_, request, [this](const Answer& answer) {
    has_pulse_of(answer, view_.store(), life_.guard([this, unheard = answer.unheard](std::optional<bool> is_ours) {
      asking_.reset();
      pause_ = std::min(2 * pause_ + kPeriod, kLongestPause);
      ask_at_ = view_.loop().now() + pause_;
      if (is_ours != true) return view_.hurry();
      answered_at_ = ask_at_;
      pulse_.reset();
      pulsed_at_.reset();
      believe_all_but(unheard);
    }));
  });
}

// For a client that is cut off from the coordinator. A full pulse says that the record shows as up only whom it has
// heard.
void CopyCheck::watch_pulse() {
  if (view_.loop().now() - answered_at_ < kAnswerPatience) return;
  if (pulsed_at_) {
    if (!view_.read_since(*pulsed_at_)) return;
    pulsed_at_.reset();
    std::vector<Incarnation> down;
    for (const Machine& machine : view_.cluster().machines) {
      if (!machine.up) down.push_back(machine.incarnation);
    }
    return believe_all_but(down);
  }
  if (std::exchange(is_watching_, true)) return;
  view_.store().get(kPulseKey, kAbsent, life_.guard([this](const std::optional<Stored>& pulse) {
    is_watching_ = false;
    if (!pulse) return;
    if (pulse_ && pulse_ != pulse->revision && pulse->value.text().starts_with(kFullPulse))
      pulsed_at_ = view_.loop().now();
    pulse_ = pulse->revision;
  }));
}

// If etcd takes no writes, a coordinator that dies has no successor. The agents of a cluster that has one say nothing.
void CopyCheck::ask_orphans() {
  if (view_.loop().now() < std::max(ask_orphans_at_, answered_at_ + kLongestPause)) return;
  ask_orphans_at_ = view_.loop().now() + kLongestPause;
  if (!has_heard_ && ++times_asked_ == kAsksBeforeWarning)
    spdlog::warn("no agent is known to work for this etcd; waiting for one");
  std::erase_if(orphans_, [&](const auto& each) { return view_.loop().now() - each.second.first > kOrphanPatience; });
  for (const Machine& machine : view_.cluster().machines) {
    if (!machine.up || !doubted_.contains(machine.incarnation) || orphans_.contains(machine.incarnation)) continue;
    ConnectionPtr connection = view_.network().dial(machine.address, Lane::checkpoint);
    connection->on_close = [](const std::string&) {};
    connection->on_message = [this, orphan = machine.incarnation](const Message&) {
      has_heard_ = true;
      if (doubted_.erase(orphan) > 0) believed_orphans_.insert(orphan);
      view_.doubt(doubted_);
    };
    send(*connection, AskOrphan{0, machine.incarnation, view_.cluster().history.now().term});
    orphans_[machine.incarnation] = {view_.loop().now(), std::move(connection)};
  }
}

void CopyCheck::believe_no_orphans() {
  asks_orphans_ = false;
  orphans_.clear();
  if (believed_orphans_.empty()) return;
  doubted_.merge(std::exchange(believed_orphans_, {}));
  view_.doubt(doubted_);
}

void CopyCheck::believe_all_but(const std::vector<Incarnation>& unheard) {
  has_heard_ = true;
  std::erase_if(doubted_, [&](Incarnation each) { return std::ranges::count(unheard, each) == 0; });
  view_.doubt(doubted_);
}

}  // namespace tidelock
