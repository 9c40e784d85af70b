// The options that `vdif` and `feed --vdif` share.
#pragma once

#include "cli/command_line.hpp"
#include "graph/graph.hpp"
#include "radio/cli/board_flags.hpp"
#include "radio/vdif/vdif_converter.hpp"

namespace tidelock::cli {

// Takes a whole number that is written as a frequency is, such as 2.048e6.
CLI::Validator as_whole_hertz();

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
