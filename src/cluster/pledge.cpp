#include "cluster/pledge.hpp"

#include "cluster/cluster_map.hpp"

namespace tidelock {
namespace {

// A pledge that was cut down when two histories met is later than any version that has served.
bool has_the_say(const Plan& one, const Plan& other) {
  return one.seen.includes(other.last_served()) && other.pledges.since <= other.last_served().sequence;
}

}  // namespace

bool may_hide_input(const Plan& plan, const ClusterRecord& cluster, bool or_given_up) {
  std::vector<DiskId> missing;
  bool is_any_awaited = false;
  for (const auto& [id, disk] : cluster.unheard) {
    const bool is_awaited = cluster.standing(id) != Standing::forgotten;
    if (is_awaited || or_given_up) missing.push_back(disk);
    is_any_awaited |= is_awaited;
  }
  for (const auto& [disk, when] : cluster.given_up) {
    if (or_given_up && when > plan.served.sequence) missing.push_back(disk);
  }
  const Pledge& pledge = plan.pledges.given;
  if (missing.size() < 2) return cluster.awaits_lone_disk() && !pledge.is_coded;
  const auto stood_by = [&](DiskId disk) {
    return std::ranges::any_of(pledge.bystanders, [&](const auto& each) { return each.second == disk; });
  };
  // Only one other disk need have known that they were given work, and that one may be old.
  return !std::ranges::all_of(missing, stood_by) || (is_any_awaited && cluster.doubts_heard_disks);
}

void absorb_pledges(Plan& plan, const Plan& other, Sequence at) {
  Pledges& ours = plan.pledges;
  const Pledge& theirs = other.pledges.given;
  if (has_the_say(plan, other)) return;
  if (plan.unproven && has_the_say(other, plan)) ours.given = theirs;
  ours.given.is_coded &= theirs.is_coded;
  std::erase_if(ours.given.bystanders, [&](const auto& each) { return !theirs.bystanders.contains(each.first); });
  ours.binding.add(other.pledges.binding);
  ours.since = at;
}

void note_unsealed_tails(Plan& version) {
  for (LogLayout& log : version.logs)
    log.tail.was_never_sealed = log.is_feed && log.tail.state == TailState::open && version.pledges.given.is_coded;
}

}  // namespace tidelock
