// `--processor`, for commands that reckon with machines which they cannot ask.
#pragma once

#include <fmt/format.h>

#include "cli/command_line.hpp"
#include "graph/slow_nodes.hpp"

namespace tidelock::cli {

// Must stay where it is from add_to() until the options are parsed.
struct ProcessorFlag {
  std::string name;

  void add_to(CLI::App& app) {
    app.add_option("--processor", name, "The slowest kind that the machines have; by default, this one's")
        ->check(CLI::IsMember(std::vector<std::string>(kProcessorNames.begin(), kProcessorNames.end())));
  }

  Processor value() const { return processor_named(name).value_or(this_processor()); }

  void warn(const Graph& graph, const Catalog& catalog, double rate) const {
    const auto warning = warn_of_slow_nodes(graph, catalog, rate, [kind = value()](NodeId) { return kind; });
    if (warning) fmt::print(stderr, "{}\n", *warning);
  }
};

}  // namespace tidelock::cli
