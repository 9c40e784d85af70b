// A machine: a clock, a drive, a power switch and the processes on it.
#pragma once

#include <deque>
#include <string>

#include "world/drive.hpp"
#include "world/process.hpp"
#include "world/sickness.hpp"

namespace tidelock::sim {

class Computer {
 public:
  Computer(World& world, std::size_t index, std::string name);
  Computer(const Computer&) = delete;

  World& world() const { return world_; }
  std::size_t index() const { return index_; }
  const std::string& name() const { return name_; }
  Address address() const { return name_ + ":1"; }
  Drive& drive() { return drive_; }

  // The reference stays valid after the process dies. It serves on the computer's address, unless given its own.
  Process& spawn(std::string name, Address address = {});
  void kill_all();
  void kill_each(const std::string& name);
  void pause_all();
  void resume_all();

  // Kills every process without a word to its peers, and loses or tears what was not synced.
  void cut_power();
  void power_on();
  bool powered() const { return powered_; }
  std::uint64_t power_cuts() const { return power_cuts_; }

  Sickness sickness;
  bool short_of_memory = false;  // Its agent can make no shared memory, and start no node.

  Duration reading_takes{};  // So that, as on a real clock, no two readings of `now` need be the same.
  Time now();                // Drifts, and starts anywhere at each boot.
  Duration unix_time() const;
  void jump_unix_time(Duration by) { unix_offset_ += by; }
  // A true time by which this clock will have advanced by `delay`.
  Time true_time_after(Duration delay) const;

 private:
  Duration ticked() const;

  World& world_;
  std::size_t index_;
  std::string name_;
  bool powered_ = false;
  std::uint64_t power_cuts_ = 0;
  double clock_rate_ = 1;
  Duration boot_offset_{};
  Duration unix_offset_;
  Drive drive_;
  std::deque<Process> processes_;
};

}  // namespace tidelock::sim
