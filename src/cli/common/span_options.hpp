// `--from` and `--to`, each a round or a time in UTC.
#pragma once

#include "cli/command_line.hpp"
#include "cluster/plan.hpp"

namespace tidelock::cli {

// A round, or else the time at which one was observed. Throws BadInput. With `round_up`, a time within a round gives
// the next.
Round parse_round(const std::string& text, const Plan& plan, const Graph& graph, bool round_up);

// Must stay where it is from add_to() until the options are parsed.
struct SpanOptions {
  std::string from;
  std::string to;

  void add_to(CLI::App& app) {
    app.add_option("--from", from, "The first round, or its time, such as 2027-03-01T14:00:02.5")->type_name("R|UTC");
    app.add_option("--to", to, "The round or time to stop before")->type_name("R|UTC");
  }

  bool has_times() const { return (from + to).find(':') != std::string::npos; }

  std::pair<std::optional<Round>, std::optional<Round>> resolve(const Plan& plan, const Graph& graph) const {
    const auto parse = [&](const std::string& text, bool round_up) {
      return text.empty() ? std::nullopt : std::optional(parse_round(text, plan, graph, round_up));
    };
    return {parse(from, false), parse(to, true)};
  }
  // The same, but a span that ends at a time goes on until the outputs have the results of what was sampled in it.
  std::pair<std::optional<Round>, std::optional<Round>> resolve_with_results(const Plan& plan,
                                                                             const Graph& graph) const;
};

}  // namespace tidelock::cli
