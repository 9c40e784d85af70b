// Whether this process could get more descriptors or processes just now.
#pragma once

#include <functional>

namespace tidelock {

// They are counted and not taken, since another thread may be about to open a file.
bool has_spare_descriptors(int count);
// The limits on processes count threads too, and those are far cheaper to try.
bool has_spare_processes(int count);

// The limit is on a table of descriptors, and a thread can have one of its own, with only the standard three and
// `kept`. False if no thread can be had either.
bool try_with_own_descriptors(const std::function<void()>& task, unsigned kept = 0);

}  // namespace tidelock
