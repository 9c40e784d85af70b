#include "radio/correlator/sample_times.hpp"

#include <fmt/format.h>

#include "core/suggest.hpp"
#include "radio/correlator/astrometry.hpp"
#include "radio/correlator/lines.hpp"

namespace tidelock::radio {
namespace {

LogId log_named(const Graph& graph, const std::string& name) {
  std::vector<std::string> names;
  for (LogId log = graph.log_count(); log-- > 0;) {
    if (names.emplace_back(graph.log(log).name) == name) return log;
  }
  throw BadInput(fmt::format("there is no output or feed '{}'; {}", name, suggest(name, names)));
}

}  // namespace

SampleClock sample_clock(const Observation& observation, double round_s, Round lag, std::size_t held_back) {
  constexpr std::int64_t kDay = 86400;
  SampleClock clock = {static_cast<double>(observation.start),
                       -static_cast<double>(lag) * round_s - static_cast<double>(held_back) / observation.bandwidth_hz,
                       round_s};
  for (auto midnight = static_cast<double>(kDay - observation.start % kDay); midnight <= observation.lasts_seconds();
       midnight += kDay) {
    if (elapsed_seconds(observation.start, midnight) < midnight + 0.5) continue;
    clock.leap_s = midnight;
    break;
  }
  return clock;
}

SampleTimes::SampleTimes(const Graph& graph, const std::string& log) {
  const auto correlator = Correlator::in(graph);
  const LogId id = log_named(graph, log);
  bool is_filtered = false;
  // Every path from the antennas is as long, so the first inputs will do.
  const NodeSpec* node = &graph.nodes[graph.log(id).node];
  for (std::size_t hops = 0; !node->inputs.empty(); ++hops) {
    insist(hops < graph.nodes.size(), fmt::format("the first inputs of '{}' lead to no antenna", log));
    is_filtered |= node->stage == "filter_bank";
    if (node->stage == "correlate") group_ = correlator.integration_rounds;
    lag_ += graph.links[node->inputs[0]].delay;
    node = &graph.nodes[graph.links[node->inputs[0]].from];
  }
  if (group_ > 1) lag_ += group_;  // An integration leaves while the next is summed.
  if (is_filtered) {
    lag_ += correlator.transform.cell_rounds() - 1;
    group_ = std::max<Round>(group_, correlator.transform.cell_rounds());
  }
  const std::size_t held_back = is_filtered ? correlator.held_back : 0;
  clock_ = sample_clock(correlator.observation, correlator.round_seconds(), lag_, held_back);
  margin_s_ = static_cast<double>(held_back) / correlator.observation.bandwidth_hz;
}

Rounds SampleTimes::span_of(const Event& event, Round round, double longest_s) const {
  const auto reach = [&](float asked_s) {
    return margin_s_ + (asked_s > 0 ? std::min<double>(asked_s, longest_s) : 0);
  };
  const auto round_at = [&](double at_s) { return static_cast<Round>(std::max(0.0, at_s / clock_.round_s)); };
  return {round_at(seconds(round) - reach(event.before_s)), round_at(seconds(round) + reach(event.after_s)) + 2};
}

std::optional<Burst> BurstFinder::add(const Event& event) {
  const Round round = next_++;
  if (event.has_happened()) {
    const Rounds span = times_.span_of(event, round, longest_s_);
    if (!open_) {
      open_ = {{}, span};
      closes_at_ = span.end;
    }
    open_->events.emplace_back(round, event);
    open_->span = {std::min(open_->span.first, span.first), std::max(open_->span.end, span.end)};
  }
  return open_ && times_.span_of({}, next_, 0).first >= closes_at_ ? finish() : std::nullopt;
}

}  // namespace tidelock::radio
