#include "radio/stages/scatter.hpp"

#include <cstring>

namespace tidelock::radio {

Scatter::Scatter(const Setup& setup, std::size_t channels) : channels_(channels), slices_(time_slices(setup)) {
  const std::size_t rounds = cell_rounds(setup);
  const std::size_t width = divide_up(channels, rounds);
  const std::size_t channel_bytes = sizeof(Cell) / slices_;
  const std::vector<std::size_t>& ports = setup.port_bytes;
  require(ports.size() % slices_ == 0, "give it a port for each time slice of each range of channels");
  const std::string whole = "give each port whole channels, of " + std::to_string(channel_bytes) + " bytes each";
  std::size_t taken = 0;
  for (std::size_t port = 0; port < ports.size() && taken <= width; ++port) {
    require(ports[port] % channel_bytes == 0 && ports[port] == ports[port - port % slices_], whole);
    if (port % slices_ != 0) continue;
    bands_.push_back({taken % width * rounds, ports[port] / channel_bytes});
    taken = taken % width + bands_.back().width;
  }
  require(taken == width, "make its ports' frames add up to " + std::to_string(width * sizeof(Cell)) + " bytes");
}

// Port by port, so that each cache line of a thin link is written at one go. A size that the compiler knows makes each
// copy one instruction.
template <class Source>
void Scatter::deal(const Step& step, std::size_t first, std::size_t rounds, Source source) const {
  constexpr std::size_t kPortsAhead = 8;
  with_time_slices(slices_, [=, this, ports = step.ports](auto slices) {
    constexpr std::size_t kSpectra = kSpectraPerRound / slices;
    for (std::size_t port = 0; port < ports.size(); ++port) {
      if (port + kPortsAhead < ports.size()) {
        __builtin_prefetch(ports[port + kPortsAhead].later(first).data, 1);
        __builtin_prefetch(ports[port + kPortsAhead].later(first + rounds).data - 1, 1);
      }
      const Band band = bands_[port / slices];
      std::byte* to = ports[port].later(first).data;
      const auto put = [&](const Cell& cell) {
        std::memcpy(to, &cell[port % slices * kSpectra], kSpectra * sizeof(Sample));
        to += kSpectra * sizeof(Sample);
      };
      for (std::size_t round = 0; round < rounds && band.width == 1; ++round) put(*source(band, round));
      for (std::size_t round = 0; round < rounds && band.width > 1; ++round) {
        for (const Cell& cell : std::span(source(band, round), band.width)) put(cell);
      }
    }
  });
}

void Scatter::deal_rounds(std::span<const Cell> cells, const Step& step, std::size_t first, std::size_t rounds) const {
  deal(step, first, rounds, [cells, channels = channels_](Band band, std::size_t round) {
    return &cells[round * channels + band.first_channel];
  });
}

void Scatter::deal_part(std::span<const Cell> cells, std::size_t past, const Step& step, std::size_t first,
                        std::size_t rounds) const {
  deal(step, first, rounds,
       [=](Band band, std::size_t round) { return &cells[band.first_channel + (past + round) * band.width]; });
}

}  // namespace tidelock::radio
