// `--feeds-of`, `--from` and `--to`: whose feeds a new run follows, and where it begins and ends.
#pragma once

#include "cli/common/cluster_options.hpp"
#include "cli/common/span_options.hpp"
#include "linux/cluster/client_session.hpp"

namespace tidelock::cli {

// What a family of stages knows of its graphs. Like a command, each registers itself with a namespace-scope object.
struct Instrument {
  using CheckHost = void (*)(const Graph& graph, const Graph& host);    // Throws BadInput if they differ on the input.
  using OutputRounds = Rounds (*)(const Graph& graph, Rounds sampled);  // Those that have the results of that input.
  // If its stages run from round 0, or must since they would not settle in time from `begins`: the first round of the
  // outputs that has a result of that input.
  using FirstResult = std::optional<Round> (*)(const Graph& graph, Rounds sampled, Round begins);

  Instrument(CheckHost check, OutputRounds rounds, FirstResult first)
      : check_host(check), output_rounds(rounds), first_result(first) {
    all().push_back(this);
  }
  static std::vector<const Instrument*>& all() {
    static std::vector<const Instrument*> instruments;
    return instruments;
  }

  CheckHost check_host;
  OutputRounds output_rounds;
  FirstResult first_result;
};

// The rounds that a run of that graph must save, to have the results of that input.
Rounds results_of(const Graph& graph, Rounds sampled);

// Must stay where it is from add_to() until the options are parsed.
struct GuestFlags {
  std::string host;
  SpanOptions span;
  std::string after;

  void add_to(CLI::App& app);  // After the run's options.
  // Completes the graph and the options of the run of that name. Throws BadInput.
  void resolve(const ClusterLocation& cluster, Graph& graph, const std::string& name, RunOptions& options) const;
  // As submit_and_await(). If its predecessor has had an order since resolve(), a new guest is deleted again, and
  // submitted with that. From then on `operate` sees the guest.
  Status submit(const ClusterLocation& cluster, ClientSession& session, Graph graph, const std::string& name,
                const RunOptions& options, Duration timeout) const;
};

}  // namespace tidelock::cli
