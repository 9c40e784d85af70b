#include "linux/os/time_slice.hpp"

#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace tidelock {

void ask_for_time_slice(Duration slice) {
  struct {  // The kernel's sched_attr, which Debian 12's C library does not declare.
    std::uint32_t size, policy;
    std::uint64_t flags;
    std::int32_t nice;
    std::uint32_t priority;
    std::uint64_t runtime_ns, deadline_ns, period_ns;
  } attributes{};
  if (syscall(SYS_sched_getattr, 0, &attributes, sizeof attributes, 0) != 0 || attributes.policy != SCHED_OTHER) return;
  attributes.runtime_ns = slice.count();
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace tidelock
