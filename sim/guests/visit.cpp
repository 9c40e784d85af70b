#include "guests/visit.hpp"

#include "client/read_client.hpp"
#include "core/checksum.hpp"
#include "graph/late_start.hpp"
#include "node/audit.hpp"
#include "reference/reference.hpp"
#include "world/violation.hpp"

namespace tidelock::sim {
namespace {

// Runs the stage `inner` from round `first` on, writes zeros before that, and breaks down in round `end`.
struct Window final : Stage {
  explicit Window(const Setup& setup)
      : inner(built_in_stages().find(setup.get<std::string>("inner"))->make(setup)),
        rounds{static_cast<Round>(setup.get("first")), static_cast<Round>(setup.get("end"))} {}
  void step(const Step& step) override {
    if (step.round >= rounds.end) throw Nondeterminism(Visit::kBreakdown);
    if (step.round >= rounds.first) return inner->step(step);
    for (const PortFrame& port : step.ports) std::ranges::fill(port.as<std::byte>(), std::byte{});
  }
  void state(State& state) override { inner->state(state); }

  std::unique_ptr<Stage> inner;
  Rounds rounds;
};

void confine(NodeSpec& node, Rounds rounds) {
  node.params["inner"] = std::exchange(node.stage, "window");
  node.params["first"] = static_cast<std::int64_t>(rounds.first);
  node.params["end"] = static_cast<std::int64_t>(rounds.end);
}

}  // namespace

void fill_feed(const std::string& name, Round round, std::span<std::byte> frame) {
  reference::fill_noise(checksum(std::as_bytes(std::span(name))), round, frame);
}

Visit::Visit(SimCluster& cluster, Computer& computer, std::string its_name, Graph its_graph)
    : name(std::move(its_name)),
      graph(std::move(its_graph)),
      cluster_(cluster),
      computer_(computer),
      sound_graph_(graph) {
  Catalog& catalog = cluster.workload().catalog;
  if (catalog.find("window") == nullptr) catalog.add({{.name = "window", .make = make<Window>}}, false);
}

void Visit::break_down_in(Round round) {
  kind = Kind::breaks;
  confine(graph.nodes[graph.outputs[0].node], {0, round});
}

void Visit::judge(LogId log, Round round, ByteView frame) {
  if (!reference_) {
    Graph roomy = graph;  // The right bytes are those of any other bounds.
    for (LinkSpec& link : roomy.links) link.bound += 1000;
    const Round from = options.guest.value().from;
    const std::vector<Round> starts = stage_starts(roomy, from - std::min(from, longest_lead(roomy)));
    for (NodeId node = 0; node < graph.nodes.size(); ++node)
      confine(sound_graph_.nodes[node], {starts[node], kForever});
    reference_.emplace(sound_graph_, cluster_.workload().catalog,
                       [this](LogId feed, Round at, std::span<std::byte> to) { fill(graph.log(feed).name, at, to); });
  }
  while (reference_->round() <= round) {
    reference_->step();
    for (std::uint32_t output = 0; output < graph.outputs.size(); ++output)
      right_[graph.log_of_output(output)].push_back(Buffer::copy_of(reference_->output(output)));
  }
  check(std::ranges::equal(frame, right_[log][round].view()), "same-bytes", "round {} of {} of {}", round,
        graph.log(log).name, name);
  seen_[log] = std::max(seen_[log], round + 1);
}

Process& Visit::read(LogId log, Round first, bool follow) {
  Process& process = computer_.spawn("reader");
  auto& view = process.emplace<ClusterView>(process.loop(), process.network(), process.store(), RunChoice{name, run});
  auto& client = process.emplace<std::optional<ReadClient>>();
  auto& take = process.emplace<std::function<void(std::optional<Frames>)>>();
  take = [=, this, &process, &client, &take](const std::optional<Frames>& frames) {
    if (!frames) {
      check(follow || client->position() >= seen_[log], "readable", "{} ends at {}", name, client->position());
      return process.kill();
    }
    for (Round round = frames->first; round < frames->end(); ++round) judge(log, round, frames->at(round));
    client->next(take);
  };
  process.emplace<Ticker>(process.loop(), 50ms, [=, &view, &client, &take] {
    if (!client && !view.plan().logs.empty()) client.emplace(view, log, Rounds{first, kForever}, follow).next(take);
  });
  process.on_failure = [this, follow](const std::string& message) {
    const bool has_failed =
        message.find(kBreakdown) != std::string::npos || message.find("fallen out") != std::string::npos;
    check(follow && (has_failed || message.ends_with("were trimmed")), "readable", "{}: {}", name, message);
  };
  return process;
}

void Visit::follow() {
  for (LogId log = graph.log_of_output(0); log < graph.log_count(); ++log) read(log, options.guest.value().from, true);
}

void Visit::read_back() {
  const Status status = cluster_.ask({.run = run}, 60s).value();
  for (LogId log = graph.log_of_output(0); log < status.logs.size(); ++log) {
    const Round first = options.retain == kForever ? options.guest.value().from : status.logs[log].trimmed;
    seen_[log] = std::max(seen_[log], status.state == RunState::done ? options.rounds : 0);
    const Process& reader = read(log, first, false);
    World& world = cluster_.world();
    check(world.run_until([&] { return !reader.alive(); }, world.now() + 60s), "readable", "{} gives nothing", name);
  }
}

}  // namespace tidelock::sim
