#include "clocks/clock_trial.hpp"

#include "cluster/trace.hpp"

namespace tidelock::sim {

ClockTrial::ClockTrial(const Setup& setup)
    : world_(setup.seed, Weather{.network = {setup.one_way, setup.one_way / 4}, .sector_bytes = 4096}) {
  const Graph graph = setup.sketch.graph();
  const auto count = static_cast<int>(graph.nodes.size());
  for (int i = 0; i < count; ++i) {
    costs_.push_back(100us - Duration(50us) * i / std::max(1, count - 1));
    std::swap(costs_.back(), world_.random().pick(costs_));
  }
  cluster_.workload().round_cost = [this](NodeId node) {
    return world_.random().between(costs_[node] * 9 / 10, costs_[node] * 11 / 10);
  };
  cluster_.workload().wake_up = {10us, 40us};
  cluster_.add_machines(setup.machines, {.cores = setup.cores});
  RunOptions options{.clock = setup.clock, .machines = setup.machines};
  if (setup.fed) options.synthetic = 1;
  cluster_.submit(graph, options).value();
  while (!cluster_.status().value().started) continue;
}

void ClockTrial::contend(double share, Duration longest) {
  Process* loser = cluster_.node_process(static_cast<NodeId>(world_.random().below(costs_.size())));
  if (!loser->paused()) {
    loser->pause();
    world_.after(world_.random().between(0us, longest), [loser] { loser->resume(); });
  }
  const Duration longest_gap = from_seconds(to_seconds(longest) / share / static_cast<double>(costs_.size()));
  world_.after(world_.random().between(0us, longest_gap), [=, this] { contend(share, longest); });
}

void ClockTrial::share_cores(Duration longest) {
  for (NodeId node = 0; node < costs_.size(); ++node) flicker(node, costs_[node], longest);
}

void ClockTrial::flicker(NodeId node, Duration usual, Duration longest) {
  costs_[node] = world_.random().chance(0.5) ? usual * 17 / 10 : usual;
  world_.after(world_.random().between(longest / 100, longest), [=, this] { flicker(node, usual, longest); });
}

Figures ClockTrial::run_for(Duration duration) {
  samples_.clear();
  int centred = 0;
  for (const Time end = world_.now() + duration; world_.now() < end;) {
    Status sample = cluster_.status().value();
    for (const LinkStatus& link : sample.links) {
      centred += 4 * link.occupancy >= link.spec.bound && 4 * link.occupancy <= 3 * link.spec.bound ? 1 : 0;
    }
    if (trace_.empty()) trace_ = trace_heading(sample) + "\n";
    trace_ += trace_sample(sample, world_.now()) + "\n";
    samples_.emplace_back(world_.now(), std::move(sample));
  }
  const auto& [began, first] = samples_.front();
  const double seconds = to_seconds(world_.now() - began);
  Round rounds = kForever;
  double ticks = 0;
  double stalled = 0;
  for (NodeId node = 0; node < first.nodes.size(); ++node) {
    const NodeReport& before = first.nodes[node].report;
    const NodeReport& after = status().nodes[node].report;
    rounds = std::min(rounds, after.round - before.round);
    ticks += static_cast<double>(after.ticks - before.ticks);
    stalled += static_cast<double>(after.stalled_ticks - before.stalled_ticks);
  }
  return {static_cast<double>(rounds) / seconds, ticks / seconds / static_cast<double>(first.nodes.size()),
          stalled / std::max(1.0, ticks),
          centred / std::max(1.0, static_cast<double>(samples_.size() * first.links.size()))};
}

// Rounds come in batches, so a rate is the mean of 200 ms of samples. The whole of that counts as time to settle.
Duration ClockTrial::settling_time() const {
  constexpr std::size_t kWindow = 4;
  const auto rate = [&](NodeId node, std::size_t end) {
    double sum = 0;
    for (const auto& [at, sample] : std::span(samples_).subspan(end - kWindow, kWindow))
      sum += sample.nodes[node].report.rate;
    return sum / kWindow;
  };
  for (std::size_t end = samples_.size(); end >= kWindow; --end) {
    for (NodeId node = 0; node < costs_.size(); ++node) {
      const bool off = std::abs(rate(node, end) / rate(0, samples_.size()) - 1) > 0.05;
      if (off) return samples_[end - 1].first - samples_.front().first;
    }
  }
  return {};
}

std::vector<std::pair<std::string, ClockTrial::Setup>> awkward_setups() {
  const auto chain = [](int hops, std::uint32_t delay = 32, std::uint32_t bound = 64) {
    return Sketch::of_chain(hops, delay, bound);
  };
  const auto with_link = [](Sketch sketch, NodeId from, NodeId to, std::uint32_t delay, std::uint32_t bound) {
    sketch.link(from, to, delay, bound);
    return ClockTrial::Setup{sketch};
  };
  Sketch hub;
  for (int i = 0; i < 100; ++i) hub.node("noise");
  for (NodeId i = 0, centre = hub.node(); i < centre; ++i) hub.link(i, centre);
  Sketch parts = chain(5);
  parts.chain(5, 32, 64);
  return {{"delay 1, bound 64", {chain(10, 1, 64)}},
          {"delay 63, bound 64", {chain(10, 63, 64)}},
          {"delay 1, bound 2", {chain(10, 1, 2)}},
          {"delay 4, bound 8", {chain(10, 4, 8)}},
          {"delay 32, bound 1024", {chain(10, 32, 1024)}},
          {"a cycle of 10", with_link(chain(10), 10, 1, 32, 64)},
          {"a cycle of 10 with delays of 1", with_link(chain(10, 1, 64), 10, 1, 1, 64)},
          {"a cycle of 3 with delays of 2", with_link(chain(10, 2, 64), 5, 3, 2, 64)},
          {"a short cut past 8 hops", with_link(chain(10), 1, 10, 1, 64)},
          {"parallel links with delays 2 and 62", with_link(chain(10, 62, 64), 4, 5, 2, 64)},
          {"a link to itself", with_link(chain(10), 4, 4, 1, 2)},
          {"100 inputs", {hub}},
          {"two parts", {parts}},
          {"a 5 ms round trip", {.sketch = chain(10), .one_way = 2500us}},
          {"a 10 ms round trip", {.sketch = chain(10), .one_way = 5ms}}};
}

}  // namespace tidelock::sim
