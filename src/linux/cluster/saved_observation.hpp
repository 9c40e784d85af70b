// The two ways to reach what an observation has saved. Both throw Failure or BadInput if there is none.
#pragma once

#include <filesystem>
#include <memory>

#include "archive/saved_observation.hpp"
#include "linux/cluster/client_session.hpp"

namespace tidelock {

// From the machines' folders inside `dir`, when no cluster is running on them.
std::unique_ptr<archive::SavedObservation> stored_observation(const std::filesystem::path& dir, const RunChoice& run);

// From the agents. The session must outlive it.
std::unique_ptr<archive::SavedObservation> served_observation(ClientSession& session);

}  // namespace tidelock
