// Whether this process could get more descriptors or processes just now.
#pragma once

namespace tidelock {

// They are counted and not taken, since another thread may be about to open a file.
bool has_spare_descriptors(int count);
// The limits on processes count threads too, and those are far cheaper to try.
bool has_spare_processes(int count);

}  // namespace tidelock
