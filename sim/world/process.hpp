// What protocol code is handed in the simulator, and the unit that is killed and paused.
#pragma once

#include <deque>
#include <memory>
#include <string>
#include <utility>

#include "core/disk.hpp"
#include "core/loop.hpp"
#include "core/network.hpp"
#include "core/store.hpp"

namespace tidelock::sim {

class Computer;
class World;

class Process final : public Loop {
 public:
  Process(Computer& computer, std::string name, Address address);
  Process(const Process&) = delete;

  Loop& loop() { return *this; }
  Network& network() { return *network_; }
  Disk& disk() { return *disk_; }
  Store& store() { return *store_; }

  World& world() const { return world_; }
  Computer& computer() const { return computer_; }
  std::uint64_t id() const { return id_; }  // Unique in the world, from 1.
  const std::string& name() const { return name_; }
  const Address& address() const { return address_; }

  // Makes an object that dies with the process. The last one made is the first destroyed.
  template <class T, class... Arguments>
  T& emplace(Arguments&&... arguments) {
    return own(std::make_shared<T>(std::forward<Arguments>(arguments)...));
  }
  template <class Pointer>
  auto& own(Pointer object) {
    auto& owned = *object;
    objects_.emplace_back(std::move(object));
    return owned;
  }

  // Drops its tasks, resets its connections and destroys its objects: if it kills itself, once that task has returned.
  void kill();
  void pause() { paused_ = true; }
  void resume();
  bool alive() const { return alive_; }
  bool paused() const { return paused_; }

  // Called once the process is gone, if a Failure escaped from one of its tasks.
  std::function<void(const std::string& message)> on_failure;
  // Whether it holds the full key: what its peers' connections report.
  bool may_write = true;

  Time now() const override;
  Duration unix_time() const override;
  std::uint64_t random() override;
  void after(Duration delay, Task task) override;
  void post(Task task) override;
  bool would_share(std::size_t bytes) override;

 private:
  friend class World;

  void run_elsewhere(Task work, Task done) override;
  void run_beside(Task work, Task done) override;
  void deliver(Task task);
  void run(const Task& task);
  void work_off_backlog();
  void destroy_objects();

  World& world_;
  Computer& computer_;
  std::uint64_t id_;
  std::string name_;
  Address address_;
  bool alive_ = true;
  bool paused_ = false;
  std::deque<Task> backlog_;  // What fell due during a pause.
  std::unique_ptr<Network> network_;
  std::unique_ptr<Disk> disk_;
  std::unique_ptr<Store> store_;
  std::vector<std::shared_ptr<void>> objects_;
};

}  // namespace tidelock::sim
