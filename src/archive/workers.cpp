#include "archive/workers.hpp"

namespace tidelock::archive {
namespace {
constexpr Duration kRestartPause = 1s;
constexpr Duration kUsualStart = 3s;
constexpr Duration kLongestStart = 60s;
constexpr unsigned kMostDeaths = 5;  // In a row, with nothing done between them.
}  // namespace

Workers::Workers(Loop& loop, Job job)
    : loop_(loop), job_(std::move(job)), ticker_(loop, 100ms, [this] { start_absent(); }) {}

void Workers::add_here(unsigned count, const std::function<ConnectionPtr()>& start) {
  for (unsigned i = 0; i < count; ++i) workers_.push_back({kNoMachine, start});
  start_absent();
}

void Workers::add_machines(unsigned count_on_each, ClusterView& view) {
  view_ = &view;
  for (MachineId id = 0; id < view.plan().machines.size(); ++id) {
    if (!view.plan().machines[id].up || view.plan().machines[id].cores == 0) continue;
    const auto dial = [&view, id] { return view.network().dial(view.plan().machines[id].address, Lane::archive); };
    for (unsigned i = 0; i < count_on_each; ++i) workers_.push_back({id, dial});
  }
  start_absent();
}

bool Workers::is_expected(const Worker& worker) const {
  return worker.state == State::ready ||
         (worker.state == State::starting && worker.deaths == 0 && loop_.now() - worker.since < kUsualStart);
}

void Workers::start_absent() {
  for (Worker& worker : workers_) {
    if (worker.state == State::starting && loop_.now() - worker.since > kLongestStart) replace(worker);
    if (worker.state != State::away || loop_.now() - worker.since < kRestartPause) continue;
    worker.connection = worker.connect();
    worker.connection->on_message = [this, &worker](const Message& message) { hear(worker, message); };
    worker.connection->on_close = [this, &worker](const std::string& reason) {
      if (worker.is_here() && worker.deaths >= kMostDeaths) throw Failure("a worker dies again and again: " + reason);
      replace(worker);
    };
    job_.machine = worker.machine;
    job_.to = worker.is_here() ? 0 : view_->plan().machines[worker.machine].incarnation;
    send(*worker.connection, job_);
    enter(worker, State::starting);
  }
}

void Workers::replace(Worker& worker) {
  ++worker.deaths;
  enter(worker, State::away);
}

void Workers::hear(Worker& worker, const Message& message) {
  worker.since = loop_.now();
  if (message.type == Unable::kType) {
    const auto unable = expect<Unable>(message);
    if (worker.is_here() && unable.bad_input) throw BadInput(unable.reason);
    if (worker.is_here()) throw Failure(unable.reason);
    if (on_unable) on_unable(worker, unable.reason);
    return enter(worker, State::unable);
  }
  if (worker.state == State::starting) return enter(worker, State::ready);
  worker.deaths = 0;
  if (message.type != Pulse::kType && on_message) on_message(worker, message);
}

void Workers::enter(Worker& worker, State state) {
  worker.state = state;
  worker.since = loop_.now();
  if (state == State::away || state == State::unable) worker.connection.reset();
  if (on_change) on_change(worker);
}

}  // namespace tidelock::archive
