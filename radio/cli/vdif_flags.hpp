// The options that `vdif` and `feed --vdif` share.
#pragma once

#include "cli/command_line.hpp"
#include "graph/graph.hpp"
#include "radio/cli/board_flags.hpp"
#include "radio/vdif/vdif_converter.hpp"

namespace tidelock::cli {

// Takes a whole number that is written as a frequency is, such as 2.048e6.
CLI::Validator as_whole_hertz();

// Gives a stream the rate of its graph, in complex samples or pairs of real ones. `stream.choice.real` must be set.
// Throws BadInput if --sample-rate says otherwise.
void take_rate_of_graph(radio::VdifOptions& stream, double samples_per_s);

// Must stay where it is from add_to() until the options are parsed.
struct VdifFlags {
  radio::VdifOptions options;
  std::string start;
  BoardFlags board;  // For packets. add_to() leaves it out.

  std::vector<CLI::Option*> add_to(CLI::App& app);
  // What the flags leave open is taken from the graph's correlator, if it has one. Throws BadInput.
  radio::VdifOptions resolve(const Graph& graph, Round from, std::size_t round_bytes) const;
};

}  // namespace tidelock::cli
