// A run as one machine last knew it, for its sources to go by while etcd cannot tell them.
#pragma once

#include <filesystem>

#include "cluster/plan.hpp"

namespace tidelock {

struct StoredRun {
  Plan plan;
  Graph graph;

  // Nothing if that machine's folder lacks a sound copy of either, or cannot be read.
  static std::optional<StoredRun> in(const std::filesystem::path& folder, RunId run);
};

}  // namespace tidelock
