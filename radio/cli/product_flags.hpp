// What to make of an array's voltages: the options that `correlator` and `recorrelate` share.
#pragma once

#include "cli/common/processor_flag.hpp"
#include "radio/correlator/design.hpp"

namespace tidelock::cli {

// Must stay where it is from add_to() until the options are parsed.
struct ProductFlags {
  std::optional<std::size_t> channels;
  std::vector<double> zoom_hz;
  std::optional<std::size_t> taps;
  std::string integration;
  std::vector<std::string> beams;
  std::size_t beam_average = 0;
  std::optional<double> kurtosis_sigmas;
  std::vector<std::string> kept_lines;
  ProcessorFlag processor;

  void add_to(CLI::App& app);
  void apply(radio::Design& design) const;  // What is not given stays as it is. Throws BadInput.
  // Warns of what the user may not expect. Throws BadInput.
  Graph write(radio::Design design, const Catalog& catalog) const;
};

}  // namespace tidelock::cli
