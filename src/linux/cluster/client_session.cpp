#include "linux/cluster/client_session.hpp"

#include <fmt/format.h>

#include "coordinator/run_steering.hpp"
#include "core/codec.hpp"
#include "linux/network/handshake.hpp"
#include "linux/os/limits.hpp"

namespace tidelock {

ClientSession::ClientSession(const ClusterAccess& access, EventLoop* shared_loop)
    : loop_(shared_loop != nullptr ? *shared_loop : own_loop_.emplace()),
      may_write_(access.key.may_write()),
      network_(loop_, access.key),
      store_(loop_, access.etcd, access.key),
      view_(loop_, network_, store_) {
  keep_freed_memory();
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

void ClientSession::await_store(Duration timeout) {
  if (run_until([&] { return view_.store_answered(); }, timeout)) return;
  throw Failure("cannot reach " + store_.last_error());
}

void ClientSession::await_observation() {
  await_store(10s);
  const auto has_logs = [&] { return !view_.plan().logs.empty(); };
  while (!run_until(has_logs, 5s)) {
    if (view_.plan().state != RunState::starting)
      throw Failure("this cluster has no observation; submit a graph first");
  }
  view_.pin();
  check_version();
}

Graph ClientSession::graph(Duration timeout) {
  GraphCache cache(loop_, store_, [] {});
  std::shared_ptr<const Graph> graph;
  if (run_until([&] { return (graph = cache.get(view_.plan().graph)) != nullptr; }, timeout)) return *graph;
  throw Failure("cannot fetch the graph from etcd");
}

// The protocols take every closed connection for a passing failure, and would try agents of another version for ever.
void ClientSession::check_version() {
  const Plan& plan = view_.plan();
  for (const Holder& holder : plan.logs[loop_.random() % plan.logs.size()].tail.pair) {
    probes_.push_back(network_.dial(plan.machines[holder.machine].address, Lane::log));
    probes_.back()->on_close = [](const std::string& reason) {
      if (is_refusal(reason)) throw Failure(reason);
    };
  }
}

Status ClientSession::ask(const Request& request, Duration timeout) {
  await_store(std::min<Duration>(timeout, 10s));
  std::optional<Answer> answer;
  const ControlCall call(view_, request, [&](Answer given) {
    answer = std::move(given);
    loop_.stop();
  });
  run_until([&] { return answer || is_refusal(call.last_error()); }, timeout);
  if (!answer && call.last_error().empty()) throw Failure("no agent of this cluster answers");
  if (!answer) throw Failure("no agent of this cluster answers: " + call.last_error());
  if (!answer->refusal.empty()) throw BadInput(answer->refusal);
  return std::move(answer->status);
}

Status ClientSession::submit(const Graph& graph, const RunOptions& options, bool same_run_only, Duration timeout) {
  return ask(prepare(graph, options, same_run_only, timeout), timeout);
}

Request ClientSession::prepare(const Graph& graph, const RunOptions& options, bool same_run_only, Duration timeout) {
  await_store(std::min(timeout, kPatience));
  if (!may_write_) throw BadInput("this key is read-only");
  std::optional<BlobName> name;
  const BlobUpload upload(loop_, store_, encode(graph), [&](BlobName done) { name = std::move(done); });
  if (!run_until([&] { return name.has_value(); }, timeout)) throw Failure("cannot write to " + store_.last_error());
  return {Verb::submit, loop_.random() | 1, *name, options, same_run_only};
}

void ClientSession::apply_before_agents(const Request& request) {
  Plan next = view_.plan();
  if (next.run == 0) return;
  if (const std::string refusal = apply_request(request, next); !refusal.empty()) throw BadInput(refusal);
  next.coordinator = {};  // It is gone, and its port may be another cluster's by now.
  const Time deadline = loop_.now() + kPatience;
  const Revision before = view_.revision();
  do {
    if (loop_.now() > deadline) throw Failure("cannot write to " + store_.last_error());
    store_.put(kPlanKey, encode(next), before, [](PutResult, Revision) {});
  } while (!run_until([&] { return view_.revision() > before; }, 2s));
}

}  // namespace tidelock
