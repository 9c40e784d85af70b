#include "cluster/stream_home.hpp"

namespace tidelock {

bool StreamHome::is_fixed() const {
  if (!is_fixed_) is_fixed_ = !name_.empty() && !source_.standby && !Source::from_command(source_.command).standby;
  return *is_fixed_;
}

bool StreamHome::admits(MachineId id) const {
  if (plan_.machines[id].name == name_ || !is_fixed()) return true;
  if (!machine_) machine_ = machine();
  const auto shares_host = [&](const Machine& other) { return other.host == plan_.machines[id].host; };
  // An observatory's graph may be tried on one host, whose machines have other names.
  return *machine_ != kNoMachine ? shares_host(plan_.machines[*machine_])
                                 : std::ranges::all_of(plan_.machines, shares_host);
}

}  // namespace tidelock
