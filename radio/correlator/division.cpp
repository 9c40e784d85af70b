#include "radio/correlator/division.hpp"

#include <bit>

#include "radio/stages/cells.hpp"
#include "radio/stages/radio.hpp"

namespace tidelock::radio {
namespace {

std::size_t engines_for_real_time(const Design& design) {
  constexpr double kMostLoad = 0.6;  // The rest of its core is for its links, and for catching up.
  const std::size_t inputs = design.layout.size() * design.polarisations;
  const Setup one_channel = {{{"channels", 1}, {kProcessorParameter, static_cast<std::int64_t>(design.processor)}},
                             {inputs * sizeof(Cell)}};
  const double round_ns = correlate_type().cost(one_channel).round_ns * static_cast<double>(design.channels) /
                          static_cast<double>(design.transform().cell_rounds());
  return static_cast<std::size_t>(round_ns / (kMostLoad * 1e9 * design.round_seconds())) + 1;
}

// A user's stage gets whole cells.
bool can_slice(const Design& design, std::size_t slices) {
  return slices <= kMaxTimeSlices && design.spectrum_stages.empty() && design.array_stages.empty() &&
         design.triggers.empty();
}

Division divide_among_engines(const Design& design) {
  const std::size_t channels = design.transform().width();
  if (design.engines > channels) {
    const std::size_t slices = design.engines / channels;
    insist(design.engines % channels == 0 && std::has_single_bit(slices) && can_slice(design, slices),
           fmt::format("more than {0} engines divide time: give 2, 4 or 8 times {0}, and no spectrum or array stage",
                       channels));
    return {channels, channels, slices};
  }
  if (design.engines != 0) return {channels, design.engines};

  const std::size_t needed = engines_for_real_time(design);
  // Spare machines take their share of the bytes as shards. More engines would only make the links thinner.
  const std::size_t inputs = design.layout.size() * design.polarisations;
  const std::size_t share = divide_up(design.machines, design.bands());
  const std::size_t machines = needed <= inputs ? std::min(share, inputs) : share;
  const std::size_t engines = machines == 0 ? std::bit_ceil(needed) : divide_up(needed, machines) * machines;
  Division division = {channels, std::min(engines, channels)};
  // Each slice multiplies the links, so there are no more than keep an engine's traffic near the mean of the machines.
  // That mean counts a spectrum at both ends, so engines on two machines in five are enough.
  // Each also sends whole results, which with many channels would add more traffic than it evens out.
  const bool are_results_small =
      8 * slice_bytes(design.channels, inputs, design.integration) <= inputs * channels * sizeof(Cell);
  const std::size_t least = std::max(needed, are_results_small ? 2 * machines / 5 : 0);
  while (channels * division.time_slices < least && can_slice(design, 2 * division.time_slices))
    division.time_slices *= 2;
  return division;
}

// No output is more than a machine's share of the antennas' bytes.
std::size_t outputs_needed(const Design& design) {
  if (design.machines == 0) return 1;
  const std::size_t inputs = design.layout.size() * design.polarisations;
  const std::size_t share = divide_up(inputs * design.transform().frame_bytes, design.machines);
  return divide_up(slice_bytes(design.channels, inputs, design.integration), share);
}

}  // namespace

Division divide(const Design& design) {
  Division division = divide_among_engines(design);
  const std::size_t windows = division.windows = design.bands();
  const std::size_t most = windows * division.bands;
  insist(design.outputs <= most, fmt::format("give at most {} outputs, or more engines", most));
  insist(design.outputs <= windows || design.outputs % windows == 0,
         fmt::format("give up to {0} outputs, or a multiple of {0}", windows));
  const std::size_t wanted = design.outputs != 0 ? design.outputs : std::min(outputs_needed(design), most);
  division.outputs = wanted <= windows ? wanted : divide_up(wanted, windows) * windows;
  return division;
}

}  // namespace tidelock::radio
