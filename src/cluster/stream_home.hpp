// Where a feed's packets arrive.
//
// A stream to one address, whose input node names its machine, comes to that machine's host alone. Elsewhere the same
// command would hear nothing, or take the port and the samples of another antenna.
#pragma once

#include "cluster/plan.hpp"

namespace tidelock {

class StreamHome {
 public:
  StreamHome(const Plan& plan, const Graph& graph, LogId feed)
      : plan_(plan), source_(plan.options.sources.at(feed)), name_(graph.nodes[graph.log(feed).node].machine) {}

  bool is_fixed() const;
  const std::string& name() const { return name_; }
  MachineId machine() const { return plan_.find_machine(name_); }  // kNoMachine if it has never joined.
  bool admits(MachineId id) const;  // Whether what the command hears on that machine is this feed's.

 private:
  const Plan& plan_;
  const Source& source_;
  const std::string& name_;
  // Few steps need these, and they take a while to find.
  mutable std::optional<bool> is_fixed_;
  mutable std::optional<MachineId> machine_;
};

}  // namespace tidelock
