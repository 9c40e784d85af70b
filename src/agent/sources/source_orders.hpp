// What a source is started with, and where its spool lies.
#pragma once

#include "cluster/plan.hpp"
#include "node/host.hpp"

namespace tidelock {

// Says whether the command has that placeholder.
bool fill_in(std::string& command, std::string_view placeholder, const std::string& value);

// It lacks only {from}.
SourceJob order_for(const std::string& command, const Plan& plan, const std::vector<LogId>& feeds, const Machine& self,
                    std::uint64_t token, std::uint64_t spool);

std::string spool_path(RunId run, LogId feed, std::uint64_t number);
// The number of each feed's newest spool on this machine. It removes the others.
std::map<LogId, std::uint64_t> newest_spools(Host& host, RunId run);
inline std::uint64_t new_spool_number(Loop& loop) { return std::max<Duration>(loop.unix_time(), 1us) / 1us; }

}  // namespace tidelock
