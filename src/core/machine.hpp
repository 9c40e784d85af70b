#pragma once

#include <string>

#include "core/bandwidth.hpp"
#include "core/fields.hpp"
#include "core/network.hpp"

namespace tidelock {

using RunId = std::uint64_t;        // Random, for each run, and never used again; 0 for none.
using Incarnation = std::uint64_t;  // Random, for each start of an agent.
using DiskId = std::uint64_t;       // Random, for each folder. An emptied folder gets a new one; an old copy does not.

using ClusterId = std::uint64_t;  // Random.
using HostId = std::uint64_t;     // The same for all processes of one computer; 0 if it is not known.

// If a run's history forks, the second version becomes a run whose id differs only in its top bits. The two share
// files, so what is written into those is the rest.
inline constexpr int kFamilyBits = 48;
constexpr RunId family_of(RunId run) { return run & ((RunId{1} << kFamilyBits) - 1); }

struct Machine {
  std::string name;
  Address address;
  Incarnation incarnation = 0;
  DiskId disk = 0;
  std::uint32_t cores = 1;  // 0 for one that only coordinates.
  bool up = false;
  std::uint64_t core_set = 0;  // Equal for agents that share their cores. With 0, the kernel alone schedules its nodes.
  Bandwidth bandwidth;
  HostId host = 0;
  std::string rack;       // Machines that name the same one may fail together. Empty if it names none.
  std::string processor;  // Its kind, as <tidelock/processor.hpp> names them. Empty if that is not known.
  TL_FIELDS(name, address, incarnation, disk, cores, up, core_set, bandwidth, host, rack, processor)
  bool operator==(const Machine&) const = default;
};

MachineId find_machine(const std::vector<Machine>& machines, const std::string& name);  // kNoMachine if there is none.

// Agents report less often in a large cluster, so that the coordinator's load has a bound.
inline Duration report_period(const std::vector<Machine>& machines) {
  return std::max<Duration>(25ms, machines.size() * 250us);
}

// Where a machine keeps one run's files.
inline constexpr const char* kRunsFolder = "runs";
std::string run_folder(RunId run);

}  // namespace tidelock
