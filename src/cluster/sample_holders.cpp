#include "cluster/sample_holders.hpp"

#include <fmt/format.h>

#include "cluster/status.hpp"

namespace tidelock {

std::string name_sample_holders(const Plan& plan, Keeping least) {
  std::vector<std::string> names;
  for (const auto& [feed, holders] : plan.sample_holders) {
    for (const auto& [id, keeping] : holders) {
      const Machine& machine = plan.machines[id];
      if (keeping >= least || !machine.up)
        names.push_back(fmt::format("{} on {}{}", plan.logs[feed].title(), machine.name, machine.up ? "" : " (down)"));
    }
  }
  return names.empty() ? "" : first_few(std::move(names));
}

std::string samples_left_out(const Plan& plan) {
  const std::string holders = name_sample_holders(plan);
  if (holders.empty()) return {};
  return fmt::format("not in it: any samples that were never logged, of {}; `tidelock read --feed --kept` gives them\n",
                     holders);
}

}  // namespace tidelock
