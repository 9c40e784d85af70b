#include "linux/os/crew.hpp"

#include <ctime>

#include "linux/os/cores.hpp"

namespace tidelock {
namespace {

constexpr std::size_t kMostThreads = 16;  // One loop cannot keep more busy.
constexpr Duration kWindow = 25ms;
// In cores. It is CPU time and not waiting that counts, since more threads do not help a host that has no core free.
constexpr double kNeededFrom = 0.65;
constexpr double kNeededDownTo = 0.55;

Duration cpu_of_this_thread() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace

Crew::Crew(Loop& loop)
    : loop_(loop),
      weighed_at_(loop.now()),
      own_cpu_(cpu_of_this_thread()),
      threads_(loop, "crew", std::min<std::size_t>(kMostThreads, usable_cores())) {}

bool Crew::is_needed_at(double cores, bool was_needed) { return cores >= (was_needed ? kNeededDownTo : kNeededFrom); }

bool Crew::is_needed() {
  const Duration elapsed = loop_.now() - weighed_at_;
  if (elapsed < kWindow) return is_needed_;
  weighed_at_ += elapsed;
  const Duration before = std::exchange(own_cpu_, cpu_of_this_thread());
  const double cores = to_seconds(own_cpu_ - before + std::exchange(lent_cpu_, {})) / to_seconds(elapsed);
  return is_needed_ = usable_cores() > 1 && is_needed_at(cores, is_needed_);
}

void Crew::run(Task work, Task done) {
  threads_.submit(
      [work = std::move(work)] {
        const Duration before = cpu_of_this_thread();
        work();
        return cpu_of_this_thread() - before;
      },
      [this, done = std::move(done)](Duration cpu) {
        lent_cpu_ += cpu;
        done();
      });
}

}  // namespace tidelock
