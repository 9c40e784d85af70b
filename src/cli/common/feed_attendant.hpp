// What keeps an `input` node with `attended = true` fed. The node's agent runs it in a process of its own, as a client
// of the cluster, and starts it again after any failure. Like a command, each registers itself with a namespace-scope
// object.
#pragma once

#include "linux/cluster/client_session.hpp"

namespace tidelock::cli {

struct FeedAttendant {
  // Returns false at once if the graph is not of its kind. Otherwise it runs until the agent ends it.
  using Attend = bool (*)(ClientSession&, const Graph&);

  explicit FeedAttendant(Attend attend) { all().push_back(attend); }
  static std::vector<Attend>& all() {
    static std::vector<Attend> attendants;
    return attendants;
  }
};

}  // namespace tidelock::cli
