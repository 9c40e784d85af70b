#include "archive/stage_code.hpp"

#include <algorithm>

#include "reference/reference.hpp"

namespace tidelock::archive {

// cmake/stage_code.cmake defines the hashes.
std::map<std::string, std::string> built_in_code(const Graph& graph) {
  const std::vector<StageType> reference = reference::stages();
  std::map<std::string, std::string> hashes;
  for (const NodeSpec& node : graph.nodes) {
    if (node.from_plugin) continue;
    const bool is_reference = std::ranges::count(reference, node.stage, &StageType::name) > 0;
    hashes[node.stage] = is_reference ? TIDELOCK_CODE_reference : TIDELOCK_CODE_radio;
  }
  return hashes;
}

}  // namespace tidelock::archive
