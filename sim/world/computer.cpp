#include "world/computer.hpp"

#include "world/world.hpp"

namespace tidelock::sim {
namespace {

constexpr Duration kUnixTimeAtStart = 1'800'000'000s;

}  // namespace

Computer::Computer(World& world, std::size_t index, std::string name)
    : world_(world),
      index_(index),
      name_(std::move(name)),
      unix_offset_(kUnixTimeAtStart + world.random().between(0ms, 50ms)),
      drive_(world.random(), world.weather()) {
  const std::uint64_t most_ppm = world.weather().most_drift_ppm;
  clock_rate_ = static_cast<double>(world.random().between(1'000'000 - most_ppm, 1'000'000 + most_ppm)) / 1e6;
  world.fabric().attach(address(), *this);
  power_on();
}

Process& Computer::spawn(std::string name, Address address) {
  TL_ASSERT(powered_);
  if (address.empty()) address = this->address();
  world_.fabric().attach(address, *this);
  return processes_.emplace_back(*this, std::move(name), std::move(address));
}

// Youngest first, since a child's object may refer to its parent's.
void Computer::kill_all() {
  for (std::size_t i = processes_.size(); i-- > 0;) processes_[i].kill();
}

void Computer::kill_each(const std::string& name) {
  for (std::size_t i = processes_.size(); i-- > 0;) {
    if (processes_[i].name() == name) processes_[i].kill();
  }
}

void Computer::pause_all() {
  for (Process& process : processes_) process.pause();
}

void Computer::resume_all() {
  for (Process& process : processes_) process.resume();
}

void Computer::cut_power() {
  powered_ = false;
  ++power_cuts_;
  kill_all();
  drive_.cut_power();
}

void Computer::power_on() {
  if (std::exchange(powered_, true)) return;
  boot_offset_ = world_.random().any_scale(1s, 1000h) - ticked();
  world_.fabric().retry_blocked();
}

Duration Computer::ticked() const {
  return Duration(static_cast<std::int64_t>(static_cast<double>(world_.now().count()) * clock_rate_));
}

Time Computer::now() { return (boot_offset_ += reading_takes) + ticked(); }
Duration Computer::unix_time() const { return unix_offset_ + ticked(); }

Time Computer::true_time_after(Duration delay) const {
  if (delay <= 0ns) return world_.now();
  constexpr Duration kRoundingSlack = 3ns;
  const double true_ns = static_cast<double>(std::min(delay, kNever).count()) / clock_rate_;
  return world_.now() + Duration(static_cast<std::int64_t>(true_ns)) + kRoundingSlack;
}

}  // namespace tidelock::sim
