// `audit` and `replay` of a run on its own cluster. They submit runs that read its logs, and watch them; no frame comes
// here.
#pragma once

#include "cli/archive/archive_options.hpp"
#include "cli/common/cluster_options.hpp"
#include "cli/common/span_options.hpp"

namespace tidelock::cli {

struct ClusterRerun {
  ClusterOptions cluster;
  SpanOptions span;
  std::vector<std::string> plugins;  // Each replaces the run's plugin of the same file name.
  std::uint32_t at_once = 0;         // For an audit.
  std::string name;                  // For a replay,
  std::string graph;                 // and this too.
  bool other_code = false;           // This program's built-in stages replace those that the run carries.
  std::string graph_text;            // With this, `graph` is only its name in messages.
  bool to_end_of_input = false;      // See RerunWish.
  bool json = false;                 // For an audit.
  std::string orders = {};           // A file of them, for a replay.
  bool drops_orders = false;         // The user has said that the graph is to lack those that were logged.

  // With the options that both forms of the commands have.
  ClusterRerun with(const ArchiveOptions& shared) const {
    return {cluster, shared.span, shared.plugins, at_once, name, shared.graph, shared.other_code, {}, false, json};
  }
};

// Both return the exit code.
int audit_on_cluster(const ClusterRerun& options);
int replay_on_cluster(const ClusterRerun& options);

}  // namespace tidelock::cli
