#include "world/world.hpp"

namespace tidelock::sim {
namespace {

// Tasks take no time, so tasks that post each other for ever would keep a deadline from coming.
constexpr std::uint64_t kMostEventsInAnInstant = 2'000'000;

}  // namespace

World::World(std::uint64_t seed) : random_(seed), weather_(Weather::draw(random_)) {}
World::World(std::uint64_t seed, const Weather& weather) : random_(seed), weather_(weather) {}

// Objects and tasks may hold connections, which must go while the rest of the world is whole.
World::~World() {
  for (Computer& computer : computers_) computer.kill_all();
  while (!queue_.empty()) queue_.pop();
}

Computer& World::add_computer(const std::string& name) {
  return computers_.emplace_back(*this, computers_.size(), name);
}

bool World::step(Time deadline) {
  if (queue_.empty() || queue_.next_time() > deadline) {
    now_ = std::max(now_, deadline);
    return false;
  }
  if (queue_.next_time() > now_) {
    now_ = queue_.next_time();
    events_when_time_moved_ = events_;
  }
  if (++events_ - events_when_time_moved_ > kMostEventsInAnInstant) {
    throw BrokenInvariant("tasks keep each other busy without letting time pass");
  }
  Event event = queue_.pop();
  note(static_cast<std::uint64_t>(now_.count()) + (event.process ? event.process->id() << 44 : 0));
  if (event.process) {
    event.process->deliver(std::move(event.task));
  } else {
    event.task();
  }
  return true;
}

}  // namespace tidelock::sim
