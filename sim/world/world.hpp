// Computers, a network and an etcd on one thread, in which a seed decides everything. Include this for all of them.
#pragma once

#include <deque>

#include "world/computer.hpp"
#include "world/etcd.hpp"
#include "world/event_queue.hpp"
#include "world/fabric.hpp"
#include "world/weather.hpp"

namespace tidelock::sim {

class World {
 public:
  explicit World(std::uint64_t seed);  // The seed draws the weather too.
  World(std::uint64_t seed, const Weather& weather);
  ~World();

  // It is on, and lasts as long as the world. Its address is "name:1".
  Computer& add_computer(const std::string& name);
  std::deque<Computer>& computers() { return computers_; }
  Fabric& fabric() { return fabric_; }
  Etcd& etcd() { return etcd_; }
  Random& random() { return random_; }
  Weather& weather() { return weather_; }

  // True time, from zero. No process can see it.
  Time now() const { return now_; }
  // These tasks run outside any process: they are for faults and checks.
  void at(Time time, Task task) { queue_.push(std::max(time, now_), {nullptr, std::move(task)}); }
  void after(Duration delay, Task task) { at(now_ + delay, std::move(task)); }
  // This one waits while the process is paused, and is dropped if it dies.
  void at(Time time, Process& process, Task task) { queue_.push(std::max(time, now_), {&process, std::move(task)}); }

  // Asks `done` after every event. False if the deadline came first. Exceptions from tasks come out here.
  template <class Done>
  bool run_until(Done done, Time deadline) {
    while (!done()) {
      if (!step(deadline)) return false;
    }
    return true;
  }
  void run_for(Duration duration) {
    run_until([] { return false; }, now_ + duration);
  }

  // The process whose task is running, if any. For log lines.
  const Process* running() const { return running_; }
  std::uint64_t events() const { return events_; }
  std::uint64_t processes_started() const { return processes_started_; }
  // Two runs that differ in any event, message or write have different traces.
  std::uint64_t trace() const { return trace_; }
  void note(std::uint64_t value) { trace_ = scramble(trace_ + value); }

 private:
  friend class Process;

  bool step(Time deadline);

  Random random_;
  Weather weather_;
  Time now_{};
  std::uint64_t trace_ = 0;
  std::uint64_t events_ = 0;
  std::uint64_t events_when_time_moved_ = 0;
  std::uint64_t processes_started_ = 0;
  const Process* running_ = nullptr;
  EventQueue queue_;
  Fabric fabric_{*this};
  Etcd etcd_{*this};
  std::deque<Computer> computers_;
};

}  // namespace tidelock::sim
