// What each run needs on the disks, and where that has been seen. Both verdicts for an operator follow from it:
//
//   - status is clean only if every need is met;
//   - a drained machine can be switched off only if no need relies on it.
//
// A need is met by copies that machines have reported, and never by the lack of a complaint. One that is not met relies
// on every machine that has not been heard, since the rest may be there. See journal/recovery/what-a-run-needs.md.
#pragma once

#include "cluster/index_entry.hpp"
#include "coordinator/logs/log_count.hpp"
#include "coordinator/runs/open_run.hpp"

namespace tidelock {

enum class Finding : std::uint8_t {
  unknown,  // It has not been seen in full, and some disk has not been looked at.
  lacking,  // Every disk has been looked at, and it has too few copies.
  met,      // It has been seen on enough disks, of machines that are staying.
};

struct Need {
  enum class Kind : std::uint8_t {
    log,             // The rounds that it keeps.
    samples,         // Of a feed, which its receivers have and its log lacks.
    kept_samples,    // Those that its log has passed without them. Nothing copies them to another machine.
    start,           // Some checkpoint to go on from, now.
    checkpoint,      // One to resume from, or an old one to compute output again from.
    pin_checkpoint,  // The record that a pin starts from,
    pin_records,     // and those that an audit of it compares with.
    records,         // Of all other stretches.
    plan,            // With the graph.
    nodes,
    tombstone,
    whole_run,  // It is closed, or has only just been opened.
    // Whatever the runs need that cannot be listed, since:
    recovery,      // etcd is older than the disks;
    lost_records,  // it has lost some of them;
    index,         // the index is still being read;
    unheard,       // a recovery has yet to hear some disks.
  };

  Kind kind = Kind::whole_run;
  Finding finding = Finding::unknown;
  MachineSet relies_on;
  std::string name;  // The log's title, or the pin's name.
  // Without it no data is lost, and there is only more to compute. A drain moves it, but does not wait for it.
  bool is_optional = false;
  MachineSet may_have_lost_rounds;  // Of a log, or its kept samples. No copying ever releases these.

  bool is_a_problem() const { return finding != Finding::met && !is_optional; }
};

struct RunNeeds {
  RunId run = 0;
  std::string name;
  std::vector<Need> needs;
  bool is_counted = false;     // It is open, has started, and is being steered.
  std::vector<LogCount> logs;  // If so.

  bool are_met() const { return std::ranges::none_of(needs, &Need::is_a_problem); }
  MachineSet holders() const;  // The machines that any of them relies on.
};

// Of an open run, by the latest reports. `run` is null if it is not being steered.
RunNeeds needs_of(const Plan& plan, const ClusterRecord& cluster, const RunReports& reports, const OpenRun* run);
// Of a closed one, by what was found when it was last open, unless that is out of date.
RunNeeds needs_of(const IndexEntry& entry, const ClusterRecord& cluster, bool is_out_of_date);

struct Reliance {
  const RunNeeds& run;
  const Need& need;
};
// Kept samples come last, so a machine that is needed for them is needed for nothing else.
std::optional<Reliance> first_reliance_on(MachineId machine, const std::vector<RunNeeds>& runs);

}  // namespace tidelock
