#include "link/scheduler.hpp"

#include <algorithm>
#include <bit>
#include <utility>

namespace tidelock {
namespace {

constexpr auto kRelaxed = std::memory_order_relaxed;
constexpr std::size_t kWordBits = 64;
constexpr std::uint64_t kAllBits = UINT64_MAX;
constexpr BellId kNobody = kAgentBell;  // Whose branch is empty.

constexpr std::uint64_t bit(std::size_t index) { return std::uint64_t{1} << index % kWordBits; }
constexpr std::size_t words_for(std::size_t bits) { return (bits + kWordBits - 1) / kWordBits; }
bool take(std::atomic<std::uint64_t>& word, BellId node) { return (word.fetch_and(~bit(node)) & bit(node)) != 0; }

}  // namespace

std::size_t Scheduler::core_bytes(const SchedulerPlace& place) {
  return sizeof(Desk) + (words_for(place.bells) * sizeof(Word) + kCacheLine - 1) / kCacheLine * kCacheLine;
}

std::size_t Scheduler::bytes(const SchedulerPlace& place) { return kCacheLine + place.cores * core_bytes(place); }

Scheduler::Scheduler(const Region& region, Resume resume)
    : region_(region),
      busy_(region.at<Word>(region.header().scheduler.offset)),
      desks_(reinterpret_cast<std::byte*>(&busy_) + kCacheLine),
      core_bytes_(core_bytes(region.header().scheduler)),
      bells_(region.header().scheduler.bells),
      all_cores_(kAllBits >> (kMostCores - region.header().scheduler.cores)),
      resume_(std::move(resume)) {}

Scheduler::Word& Scheduler::ready(Core core, BellId node) const {
  return reinterpret_cast<Word*>(&desk(core) + 1)[node / kWordBits];
}

void Scheduler::make_ready(BellId node, Core core) { ready(core, node) |= bit(node); }

std::optional<BellId> Scheduler::first_ready(Core core, BellId begin, BellId end) const {
  for (BellId at = begin; at < end; at += kWordBits - at % kWordBits) {
    if (const std::uint64_t word = ready(core, at) >> at % kWordBits) {
      at += std::countr_zero(word);
      return at < end ? std::optional(at) : std::nullopt;
    }
  }
  return {};
}

// The search goes once round, so no ready node is passed over twice.
std::optional<BellId> Scheduler::take_next(Core core, BellId from) {
  for (;;) {
    std::optional<BellId> node = first_ready(core, from, bells_);
    if (!node) node = first_ready(core, 0, from);
    if (!node || take(ready(core, *node), *node)) return node;
  }
}

std::optional<Scheduler::Spare> Scheduler::find_spare(std::uint64_t among) const {
  for (; among != 0; among &= among - 1) {
    const Core core = std::countr_zero(among);
    const Seat& holder = region_.bell(desk(core).holder).seat;
    if (const auto node = first_ready(core, holder.branch_end, bells_)) return Spare{core, *node};
    if (const auto node = first_ready(core, 0, holder.branch_begin)) return Spare{core, *node};
  }
  return {};
}

void Scheduler::move_branch(const Spare& spare, Core to) {
  const BellId end = region_.bell(spare.node).seat.branch_end;
  for (std::optional<BellId> node = spare.node; node; node = first_ready(spare.core, *node + 1, end)) {
    if (take(ready(spare.core, *node), *node)) make_ready(*node, to);
  }
}

// The caller has the core. If no node wants it, it is left idle, and the answer is false.
bool Scheduler::staff(Core core) {
  Desk& mine = desk(core);
  std::optional<BellId> node = take_next(core, mine.holder + 1);
  while (!node) {
    const std::optional<Spare> spare = find_spare(all_cores_);
    if (!spare) {
      leave_idle(core);
      return false;
    }
    move_branch(*spare, core);
    node = take_next(core, spare->node);
  }
  mine.holder = *node;
  mine.turns.store(mine.turns.load(kRelaxed) + 1, kRelaxed);
  resume_(*node, core);
  return true;
}

void Scheduler::leave_idle(Core core) {
  desk(core).holder = kNobody;
  busy_ &= ~bit(core);
}

// A core goes idle and then looks for nodes; a node is made ready and then looks for cores. So they cannot miss each
// other.
void Scheduler::staff_an_idle_core() {
  while (const std::uint64_t idle = all_cores_ & ~busy_) {
    const std::optional<Spare> own = find_spare(idle);
    if (!own && !find_spare(all_cores_)) return;
    const Core core = own ? own->core : std::countr_zero(idle);
    if ((busy_.fetch_or(bit(core)) & bit(core)) == 0 && staff(core)) return;
  }
}

void Scheduler::hand_over(BellId node, Core core) {
  if (desk(core).holder.load(kRelaxed) == node) staff(core);
  staff_an_idle_core();
}

void Scheduler::reclaim_stuck_cores() {
  for (Core core = 0; core < static_cast<Core>(std::popcount(all_cores_)); ++core) {
    const std::uint32_t turns = desk(core).turns.load(kRelaxed);
    if (std::exchange(desk(core).turns_when_checked, turns) == turns) leave_idle(core);
  }
  staff_an_idle_core();
}

}  // namespace tidelock
