// The options that a submission may leave out. A run that is submitted again then goes on with its own.
#pragma once

#include "clock/rest.hpp"
#include "cluster/plan.hpp"

namespace tidelock {

struct RunWishes {
  std::optional<double> rate;  // 0 for no schedule.
  std::optional<double> latency_s;
  std::optional<Pacing> pacing;
  std::optional<Round> retain;
  std::optional<Round> stride;
  std::optional<std::uint32_t> bridge_s;
  std::optional<bool> fixed_heads;

  // Fills in what is left out, from a run of that graph.
  RunWishes or_those_of(const RunOptions& run, const Graph& graph) const {
    RunWishes all{rate.value_or(run.clock.rate),
                  latency_s,
                  pacing.value_or(run.is_original() ? run.clock.pacing : Pacing::elastic),
                  retain.value_or(run.retain),
                  stride.value_or(run.stride),
                  bridge_s ? bridge_s : run.bridge_s,
                  fixed_heads.value_or(run.fixed_heads)};
    const std::uint32_t latency_ms = run.clock.latency_ms;
    const bool was_asked_for = latency_ms > 0 && latency_ms < choose_latency_ms(graph, run.clock.rate, std::nullopt);
    if (!latency_s && was_asked_for && all.rate > 0) all.latency_s = latency_ms / 1000.0;
    return all;
  }

  // With the defaults for the rest. `amend` may set another rate. Throws BadInput.
  RunOptions applied_to(RunOptions options, const Graph& graph,
                        const std::function<void(RunOptions&)>& amend = nullptr) const {
    options.clock = {pacing.value_or(Pacing::elastic), rate.value_or(graph.rate)};
    options.retain = std::min(retain.value_or(kForever), kForever);
    options.stride = stride.value_or(0);
    options.bridge_s = bridge_s;
    options.fixed_heads = fixed_heads.value_or(false);
    options.sources = graph.sources;
    if (amend) amend(options);
    options.clock.latency_ms = choose_latency_ms(graph, options.clock.rate, latency_s);
    return options;
  }
};

}  // namespace tidelock
