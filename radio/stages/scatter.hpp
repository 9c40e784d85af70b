// Deals one input's spectra out to ports, so that each engine gets its share and no more.
//
// Each port takes the next channels, as many as its frame holds. After the last channel comes the first again, so a
// port may also have them all. With several time slices, that many ports in a row share the same channels, and each
// takes the next few spectra of the round.
#pragma once

#include <cstring>

#include "radio/stages/cells.hpp"

namespace tidelock::radio {

// A size that the compiler knows makes each copy one instruction.
template <std::size_t kSlices>
void scatter_slices(std::span<const Cell> cells, std::span<const PortFrame> ports) {
  constexpr std::size_t kSpectra = kSpectraPerRound / kSlices;
  constexpr std::size_t kBytes = kSpectra * sizeof(Sample);
  for (std::size_t first = 0; !ports.empty(); ports = ports.subspan(kSlices)) {
    const std::size_t count = ports[0].size / kBytes;
    for (std::size_t slice = 0; slice < kSlices; ++slice) {
      std::byte* to = ports[slice].data;
      for (const Cell& cell : cells.subspan(first, count)) {
        std::memcpy(to, &cell[slice * kSpectra], kBytes);
        to += kBytes;
      }
    }
    first = first + count == cells.size() ? 0 : first + count;
  }
}

inline void scatter(std::span<const Cell> cells, std::size_t slices, std::span<const PortFrame> ports) {
  with_time_slices(slices, [&](auto known) { scatter_slices<known>(cells, ports); });
}

inline void check_scatter(const Setup& setup, std::size_t channels) {
  const std::size_t slices = time_slices(setup);
  const std::size_t channel_bytes = sizeof(Cell) / slices;
  const std::vector<std::size_t>& ports = setup.port_bytes;
  require(ports.size() % slices == 0, "give it a port for each time slice of each range of channels");
  std::size_t taken = 0;
  for (std::size_t port = 0; port < ports.size() && taken <= channels; ++port) {
    require(ports[port] % channel_bytes == 0 && ports[port] == ports[port - port % slices],
            "give each port whole channels, of " + std::to_string(channel_bytes) + " bytes each");
    if (port % slices == 0) taken = taken % channels + ports[port] / channel_bytes;
  }
  require(taken == channels,
          "make its ports' frames add up to its input's, " + std::to_string(channels * sizeof(Cell)) + " bytes");
}

}  // namespace tidelock::radio
