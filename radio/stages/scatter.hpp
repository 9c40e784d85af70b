// Deals one input's spectra out to ports, so that each engine gets its share and no more.
//
// Each port takes the next channels, as many as its frames hold while a cell lasts. After the last channel comes the
// first again, so a port may also have them all. With several time slices, that many ports in a row share the same
// channels, and each takes the next few spectra of the cell.
#pragma once

#include "radio/stages/cells.hpp"

namespace tidelock::radio {

class Scatter {
 public:
  Scatter(const Setup& setup, std::size_t channels);  // Refuses, as StageType::check does, ports that do not fit.

  // Fills `rounds` frames of each port, from the step's frame `first` on. The cells are those of each round in turn.
  void deal_rounds(std::span<const Cell> cells, const Step& step, std::size_t first, std::size_t rounds) const;
  // The same for cells that last several rounds, of which `past` have been dealt already.
  void deal_part(std::span<const Cell> cells, std::size_t past, const Step& step, std::size_t first,
                 std::size_t rounds) const;

 private:
  struct Band {
    std::size_t first_channel = 0;
    std::size_t width = 0;  // In each round.
  };

  template <class Source>
  void deal(const Step& step, std::size_t first, std::size_t rounds, Source source) const;

  std::size_t channels_;
  std::size_t slices_;
  std::vector<Band> bands_;
};

}  // namespace tidelock::radio
