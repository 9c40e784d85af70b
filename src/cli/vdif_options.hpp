// The options that `vdif` and `feed --vdif` share.
#pragma once

#include <CLI/CLI.hpp>

#include "graph/graph.hpp"
#include "radio/vdif_converter.hpp"

namespace tidelock::cli {

// Must stay where it is from add_to() until the options are parsed.
struct VdifFlags {
  radio::VdifOptions options;
  std::string start;

  std::vector<CLI::Option*> add_to(CLI::App& app);
  // What the flags leave open is taken from the graph's correlator, if it has one. Throws BadInput.
  radio::VdifOptions resolve(const Graph& graph, Round from, std::size_t round_bytes) const;
};

// Converts all of standard input, and then says on standard error what was flagged.
void convert_standard_input(const radio::VdifOptions& options, radio::VdifConverter::Sink sink);

}  // namespace tidelock::cli
