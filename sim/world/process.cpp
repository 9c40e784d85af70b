#include "world/process.hpp"

#include <optional>

#include "world/process_disk.hpp"
#include "world/world.hpp"

namespace tidelock::sim {

Process::Process(Computer& computer, std::string name, Address address)
    : world_(computer.world()),
      computer_(computer),
      id_(++world_.processes_started_),
      name_(std::move(name)),
      address_(std::move(address)),
      network_(world_.fabric().network_for(*this)),
      disk_(std::make_unique<ProcessDisk>(*this)),
      store_(world_.etcd().store_for(*this)) {}

Time Process::now() const { return computer_.now(); }
Duration Process::unix_time() const { return computer_.unix_time(); }
std::uint64_t Process::random() { return world_.random().next(); }
void Process::after(Duration delay, Task task) { world_.at(computer_.true_time_after(delay), *this, std::move(task)); }
void Process::post(Task task) { world_.at(world_.now(), *this, std::move(task)); }

// Mostly it is back at once, but now and then the world has moved on meanwhile.
void Process::run_elsewhere(Task work, Task done) {
  work();
  const Duration longest = random() % 8 == 0 ? 100ms : 1ms;
  after(Duration(random() % longest.count()), std::move(done));
}

// Whatever the size, since frames are small here.
bool Process::would_share(std::size_t /*bytes*/) {
  return world_.weather().busy_share > 0 && world_.random().chance(world_.weather().busy_share);
}

// The work is put off too, so that it must own what it touches.
void Process::run_beside(Task work, Task done) {
  const Duration longest = random() % 32 == 0 ? 5ms : 100us;
  after(Duration(random() % longest.count()), [work = std::move(work), done = std::move(done)] {
    work();
    done();
  });
}

void Process::kill() {
  if (!std::exchange(alive_, false)) return;
  world_.fabric().drop(*this);
  if (world_.running_ != this) destroy_objects();
}

void Process::destroy_objects() {
  backlog_.clear();
  while (!objects_.empty()) objects_.pop_back();
}

void Process::resume() {
  if (std::exchange(paused_, false)) work_off_backlog();
}

// One task an event, so that checks and faults can come between any two.
void Process::work_off_backlog() {
  world_.after(0ns, [this] {
    if (paused_ || backlog_.empty()) return;
    const Task task = std::move(backlog_.front());
    backlog_.pop_front();
    work_off_backlog();
    run(task);
  });
}

void Process::deliver(Task task) {
  if (!alive_) return;
  if (paused_ || !backlog_.empty()) return backlog_.push_back(std::move(task));
  run(task);
}

void Process::run(const Task& task) {
  std::optional<std::string> failure;
  world_.running_ = this;
  try {
    task();
  } catch (const Failure& error) {
    failure = error.what();
    kill();
  } catch (...) {
    world_.running_ = nullptr;
    if (!alive_) destroy_objects();
    throw;
  }
  world_.running_ = nullptr;
  if (!alive_) destroy_objects();
  if (failure && on_failure) on_failure(*failure);
}

}  // namespace tidelock::sim
