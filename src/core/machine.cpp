#include "core/machine.hpp"

#include <fmt/format.h>

namespace tidelock {

MachineId find_machine(const std::vector<Machine>& machines, const std::string& name) {
  const auto found = std::ranges::find(machines, name, &Machine::name);
  return found == machines.end() ? kNoMachine : static_cast<MachineId>(found - machines.begin());
}

std::string run_folder(RunId run) { return fmt::format("{}/{:016x}", kRunsFolder, run); }

}  // namespace tidelock
