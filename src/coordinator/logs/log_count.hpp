// Counts the copies of a log's rounds that the machines report having.
#pragma once

#include "coordinator/facts/progress.hpp"

namespace tidelock {

struct LogCount {
  Round end = 0;  // Of the rounds that were counted.
  RoundSet no_copy;
  RoundSet one_copy;
  std::uint32_t one_copy_segments = 0;
  std::vector<MachineId> behind;  // Members of the open tail that have not stored what they were sent a while ago.
  bool is_full = false;           // Every round has all the copies or shards that there are machines for.
  bool is_closed = false;         // Nobody can show where it ends.
  bool may_have_more = false;     // On disks that a recovery has not heard.
};

LogCount count_log(const Plan& plan, const RunReports& reports, const Progress& progress, LogId log);

// Whether the whole log has been seen, with its full redundancy.
bool is_complete(const LogLayout& layout, const LogCount& count);

}  // namespace tidelock
