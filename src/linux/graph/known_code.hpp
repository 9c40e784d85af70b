// The code that this user stands for: what they have submitted, or let run by --trust-code. A cluster can give a run
// any code, so an export vouches for no other. Each is an empty file in the user's folder, named by its SHA-256.
#pragma once

#include "archive/manifest.hpp"
#include "graph/graph.hpp"

namespace tidelock {

// A failure is ignored: the code then stays unknown.
void remember_code(const Graph& graph);

// The hashes of those parts of its code that are known, or else of all. They are taken here, and on nobody's word.
std::vector<std::string> code_to_vouch_for(const Graph& graph, bool all);

// Whether an archive's code with this hash may run with all the rights of this user, who trusts the signer.
bool may_run_freely(const archive::Manifest& manifest, const std::string& sha256);

}  // namespace tidelock
