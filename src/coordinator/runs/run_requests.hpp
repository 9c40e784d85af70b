// What an operator does to runs: submit, stop and delete. Each changes the map, and returns why not, or nothing.
#pragma once

#include "cluster/request.hpp"

namespace tidelock {

// `named` is the run that has the name already, which must be open, or 0.
std::string submit(const Request& request, RunId named, ClusterMap& map, Duration unix_time);
// Whether submit() would take it, and give that run a new schedule.
bool begins_a_schedule(const Request& request, const Plan& plan);
void stop(Plan& plan, ClusterRecord& cluster, Duration unix_time);
void begin_to_stop(Plan& plan, ClusterRecord& cluster, Duration unix_time);  // See is_stopping().
std::string remove(Plan& plan, ClusterMap& map, Duration unix_time);
// A re-run does when it is resumed, whatever checkpoints its source has by now, unless it may have failed for want of
// one.
bool keeps_its_start(const Plan& plan);

}  // namespace tidelock
