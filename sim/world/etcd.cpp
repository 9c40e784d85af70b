#include "world/etcd.hpp"

#include "world/world.hpp"

namespace tidelock::sim {

// Requests travel outside the process, so they arrive even if it is paused or killed meanwhile.
class Etcd::Client final : public Store {
 public:
  Client(Etcd& etcd, Process& process) : etcd_(etcd), world_(etcd.world_), process_(process) {}

  void get(const std::string& key, Revision known, std::function<void(std::optional<Stored>)> done) override {
    world_.after(latency(), [this, key, known, done = std::move(done)]() mutable {
      if (!reachable() || unlucky()) return give_up([done] { done(std::nullopt); });
      Stored stored = etcd_.peek(key);
      if (stored.revision == known) stored.value = {};
      answer([done = std::move(done), stored = std::move(stored)] { done(stored); });
    });
  }

  void put(const std::string& key, Buffer value, Revision expected,
           std::function<void(PutResult, Revision)> done) override {
    TL_ASSERT(value.size() <= kMaxValueBytes);
    if (!process_.alive()) return;
    const auto apply = [this, key, value, expected] { return etcd_.put(key, value, expected); };
    world_.after(latency(), [this, apply, done = std::move(done), was_reachable = reachable()] {
      if (reachable() && !unlucky()) return answer([done, result = apply()] { done(result.first, result.second); });
      if (was_reachable) leave_in_doubt(apply);
      give_up([done] { done(PutResult::unknown, kAbsent); });
    });
  }

 private:
  bool reachable() const { return etcd_.up_ && !etcd_.cut_off_.contains(process_.computer().index()); }
  bool unlucky() { return world_.random().chance(world_.weather().etcd_silence_chance); }
  Duration latency() { return world_.weather().etcd.draw(world_.random()); }

  void answer(Task task) { world_.at(world_.now() + latency(), process_, std::move(task)); }

  // A refusal comes at once and a timeout late.
  void give_up(Task task) {
    world_.at(world_.now() + world_.random().any_scale(1ms, world_.weather().etcd_timeout), process_, std::move(task));
  }

  void leave_in_doubt(const Task& apply) {
    switch (world_.random().below(3)) {
      case 0: return apply();
      case 1: return world_.after(world_.random().any_scale(1ms, 3 * world_.weather().etcd_timeout), apply);
      default: return;
    }
  }

  Etcd& etcd_;
  World& world_;
  Process& process_;
};

std::unique_ptr<Store> Etcd::store_for(Process& process) { return std::make_unique<Client>(*this, process); }

void Etcd::set_reachable(const Computer& from, bool reachable) {
  if (reachable) {
    cut_off_.erase(from.index());
  } else {
    cut_off_.insert(from.index());
  }
}

void Etcd::heal_all() {
  up_ = true;
  cut_off_.clear();
}

Stored Etcd::peek(const std::string& key) const {
  const auto it = keys_.find(key);
  return it == keys_.end() ? Stored{} : it->second;
}

std::pair<PutResult, Revision> Etcd::put(const std::string& key, const Buffer& value, Revision expected) {
  Stored& stored = keys_[key];
  if (expected != kAnyRevision && expected != stored.revision) return {PutResult::conflict, stored.revision};
  stored = {++revision_, value};
  if (on_write) on_write(key, stored);
  return {PutResult::ok, stored.revision};
}

}  // namespace tidelock::sim
