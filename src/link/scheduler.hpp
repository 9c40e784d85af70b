// Decides which node runs next on each core, on a machine with many more nodes than cores.
//
// The kernel runs a woken node late and anywhere, so its frames have left the cache by the time that it reads them.
// Here a node that ends its turn hands its core straight to the next. Bells are numbered depth first, each node after
// its writers, so taking the next ready bell runs a reader just after its writers and on their core. A core with
// nothing ready takes a whole branch from another.
//
// There is no scheduler process and no lock: its state is in the region, and whichever node ends a turn runs it.
// Holding a core is only a convention. If two nodes think that they hold one, the kernel shares it between them.
#pragma once

#include <functional>
#include <optional>

#include "link/region.hpp"

namespace tidelock {

class Scheduler {
 public:
  using Core = std::uint32_t;  // From 0, among the cores that it hands out.
  static constexpr Core kMostCores = 64;
  // Starts a ready node's turn on a core.
  using Resume = std::function<void(BellId, Core)>;

  static std::size_t bytes(const SchedulerPlace& place);
  Scheduler(const Region& region, Resume resume);

  // Queues the node for `core`, though another may take it. Each call leads to one Resume, provided that one of the
  // next two follows.
  void make_ready(BellId node, Core core);
  // Waking a core is dear, so this wakes one at most. The node that starts there calls it again, and so on.
  void staff_an_idle_core();
  // Ends the node's turn, and starts the next on its core.
  void hand_over(BellId node, Core core);
  // Takes back cores whose turn has not changed since the last call, so that a frozen node holds up only its own links.
  void reclaim_stuck_cores();

 private:
  using Word = std::atomic<std::uint64_t>;
  // One for each core. After it comes a bit for each bell that is ready there.
  struct alignas(kCacheLine) Desk {
    std::atomic<BellId> holder;
    std::atomic<std::uint32_t> turns;
    std::uint32_t turns_when_checked;
  };

  // A ready node that is not in the branch that its core is running.
  struct Spare {
    Core core;
    BellId node;
  };

  static std::size_t core_bytes(const SchedulerPlace& place);
  Desk& desk(Core core) const { return *reinterpret_cast<Desk*>(desks_ + core * core_bytes_); }
  Word& ready(Core core, BellId node) const;
  std::optional<BellId> first_ready(Core core, BellId begin, BellId end) const;
  std::optional<Spare> find_spare(std::uint64_t among) const;
  std::optional<BellId> take_next(Core core, BellId from);
  void move_branch(const Spare& spare, Core to);
  bool staff(Core core);
  void leave_idle(Core core);

  const Region& region_;
  Word& busy_;  // A bit for each core that has a holder.
  std::byte* desks_;
  std::size_t core_bytes_;
  BellId bells_;
  std::uint64_t all_cores_;
  Resume resume_;
};

}  // namespace tidelock
