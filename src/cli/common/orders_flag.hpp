// `--orders FILE`, for `submit` and `replay`. The family of stages that knows what orders mean registers itself with a
// namespace-scope object.
#pragma once

#include "cli/command_line.hpp"
#include "graph/graph.hpp"

namespace tidelock::cli {

struct OrdersFlag {
  // The graph's text with the file's orders in its parameters. With `throughout`, the orders that a run has logged do
  // not replace them. Throws BadInput.
  using Obey = std::string (*)(const Graph& graph, const std::string& path, bool throughout);

  explicit OrdersFlag(Obey given) { obey = given; }

  static void add_to(CLI::App& app, std::string& path, const std::string& excluded) {
    if (obey == nullptr) return;
    app.add_option("--orders", path, "A correlator's `correct` and `gains`, which hold from the first round")
        ->type_name("FILE")
        ->excludes(excluded);
  }

  static inline Obey obey = nullptr;
};

}  // namespace tidelock::cli
