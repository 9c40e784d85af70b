#include "radio/correlator/spans.hpp"

#include <bit>

#include "graph/graph.hpp"

namespace tidelock::radio {
namespace {

constexpr double kLongestDefaultS = 3;
constexpr std::size_t kDefaultNodeBytes = 512 * kMiB;      // In the links on one side of it.
constexpr std::size_t kDefaultMachineBytes = 2048 * kMiB;  // In both ends of the corner turn, on average.
constexpr Round kCachedDelay = 32;

Span half_full(Round delay) { return {delay, 2 * delay}; }

// On the longest path, but for the two deep ones.
Round count_hops(const Design& design, const Division& division) {
  const std::size_t after_filter = design.spectrum_stages.size() + (design.spectrum_stages.empty() ? 0 : 1);
  const std::size_t before_filter = design.voltage_stages.size() + (design.boards().empty() ? 0 : 1);
  return before_filter + 1 + after_filter + (design.shares_spectra() ? 1 : 0) + (division.time_slices > 1 ? 1 : 0);
}

// On one host a short link keeps its frames in the cache. Between machines it must cover a round trip and a hiccup.
Round hop_delay(const Design& design, std::size_t share_bytes) {
  constexpr double kLongestS = 0.2;
  auto bound = std::min<Round>(kMiB / share_bytes, kLongestS / design.round_seconds());
  if (const std::vector<Board> boards = design.boards(); !boards.empty())
    bound = std::min<Round>(bound, kDefaultNodeBytes / 2 / (boards[0].shape.lanes() * design.transform().frame_bytes));
  return design.machines == 0 ? kCachedDelay : std::clamp<Round>(std::bit_ceil(bound) / 2, kCachedDelay, 2048);
}

Round affordable_delay(const Design& design, const Division& division, std::size_t share_bytes) {
  const std::size_t inputs = design.layout.size() * design.polarisations;
  const std::size_t frame_bytes = design.transform().frame_bytes;
  std::size_t widest =
      std::max({frame_bytes, inputs * share_bytes,
                design.bands() * slice_bytes(design.channels, inputs, design.integration) / division.outputs});
  for (const UserStage& stage : design.array_stages) widest = std::max(widest, design.channels * stage.channel_bytes);
  if (std::ranges::count(design.triggers, "", &UserStage::follows) > 0)
    widest = std::max(widest, design.bands() * inputs * frame_bytes);
  return std::min(kDefaultNodeBytes / widest,
                  kDefaultMachineBytes * design.machines / (2 * inputs * design.bands() * frame_bytes)) /
         2;
}

}  // namespace

Spans choose_spans(const Design& design, const Division& division) {
  if (design.delay != 0 || design.bound != 0) {
    const Span span{design.delay != 0 ? design.delay : design.bound / 2,
                    design.bound != 0 ? design.bound : Round{2} * design.delay};
    return {span, span};
  }
  // Stages work on a long cell all at once, and their neighbours should not have to wait for that.
  const Round cell_rounds = design.transform().cell_rounds();
  if (design.machines == 0 && !design.latency_s)
    return {half_full(std::max(kCachedDelay, 2 * cell_rounds)), half_full(std::max(kCachedDelay, cell_rounds))};

  const Round hops = count_hops(design, division);
  const double wanted = design.latency_s.value_or(kLongestDefaultS) / design.round_seconds() + 1e-6;
  insist(!design.latency_s || (wanted >= static_cast<double>(hops + 2) && wanted <= kMaxBound),
         fmt::format("give a --latency from {:.3g} to {:.3g} s", static_cast<double>(hops + 2) * design.round_seconds(),
                     kMaxBound * design.round_seconds()));
  const Round rounds = std::max(hops + 2, static_cast<Round>(std::min<double>(wanted, kMaxBound)));
  const std::size_t share_bytes = division.width(0) * sizeof(Cell) / division.time_slices;
  const Round hop = std::min(hop_delay(design, share_bytes), rounds / (hops + 2));
  Round deep = (rounds - hops * hop) / 2;
  if (!design.latency_s) deep = std::clamp(affordable_delay(design, division, share_bytes), hop, deep);
  return {half_full(deep), half_full(hop)};
}

}  // namespace tidelock::radio
