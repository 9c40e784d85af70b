#include "coordinator/logs/ensembles.hpp"

#include <set>

namespace tidelock {
namespace {

constexpr double kDoubtedShare = 0.5;  // So work goes to a machine that is known to be better, if there is one.

// A log that is being created has no members yet.
std::span<const Member> all_but_head(const Ensemble& ensemble) {
  return std::span(ensemble.members).subspan(ensemble.members.empty() ? 0 : 1);
}

// Networks that could carry some three times their share are all alike to a run with a schedule. So what they differ
// by, which may be only noise, puts no two feeds on one machine.
double ample_bytes_per_s(const Plan& plan, const Graph& graph, std::size_t workers) {
  if (plan.options.clock.rate == 0) return INFINITY;
  double bytes = 1;
  for (const LinkSpec& link : graph.links) bytes += link.frame_bytes;
  for (LogId log = 0; log < graph.log_count(); ++log) bytes += 2.0 * graph.log(log).frame_bytes;
  const std::size_t sharers = std::max<std::size_t>(1, std::min(workers, graph.feeds.size()));
  return 2 * plan.options.clock.rate * bytes / static_cast<double>(sharers);
}

}  // namespace

std::vector<Candidate> candidates(const Plan& plan, const Graph& graph, const RunReports& reports, double scale) {
  const double ample = ample_bytes_per_s(plan, graph, reports.workers());
  std::vector<Candidate> machines;
  machines.reserve(plan.machines.size());
  for (MachineId id = 0; id < plan.machines.size(); ++id) {
    const Machine& machine = plan.machines[id];
    const std::string host = machine.address.substr(0, machine.address.rfind(':'));
    const Speed speed = reports.speed(id);
    const Wire wire{std::min(ample, speed.wire.in / scale), std::min(ample, speed.wire.out / scale)};
    const int percent = reports.percent_kept(id);
    const double share = percent == 100 && reports.is_doubted(id) ? kDoubtedShare : percent / 100.0;
    machines.push_back({machine.name, machine.cores, reports.takes_work(id), host, machine.bandwidth,
                        share * speed.share_of_cores, machine.rack, is_in_service(reports.cluster(), id), wire});
  }
  return machines;
}

Account account_of(const Plan& plan, const Graph& graph, std::span<const Candidate> machines) {
  Account account(graph, machines);
  account.add_nodes(plan.placement);
  for (const LogLayout& log : plan.logs) {
    for (const Member& member : all_but_head(log.tail.ensemble))
      account.add(member.machine, holding(log.frame_bytes, log.tail.ensemble.code));
  }
  return account;
}

bool is_crowded(const Ensemble& ensemble, const Racks& racks) {
  return racks.can_lose_one() && std::ranges::any_of(ensemble.members, [&](const Member& member) {
           return racks.beside(member.machine, ensemble.members, &Member::machine) > ensemble.code.losses();
         });
}

// The seats are counted afresh, since a disk may have filled since the failure detector counted them.
Ensembles::Ensembles(const Plan& plan, const Graph& graph, const RunReports& reports)
    : plan_(plan),
      graph_(graph),
      reports_(reports),
      in_service_(reports.in_service()),
      roomy_(reports.racks(), [&](MachineId id) { return has_room(id); }),
      quick_(reports.racks(), [&](MachineId id) { return has_room(id) && !reports.is_too_slow_to_follow(id); }),
      settled_(reports.racks(), [&](MachineId id) { return has_room(id) && reports.settled(id); }) {}

const Seats& Ensembles::seats_for(const LogLayout& log) const {
  return has_quick_enough(log) ? quick_ : has_roomy_enough(log) ? roomy_ : reports_.seats();
}

bool Ensembles::is_too_weak(const LogLayout& log) const {
  return log.tail.ensemble.code.losses() + 1 < least_machines(log) || is_crowded(log.tail.ensemble, reports_.racks());
}

Account& Ensembles::account() {
  if (!account_) account_ = account_of(plan_, graph_, candidates(plan_, graph_, reports_));
  return *account_;
}

Ensemble Ensembles::choose(const LogLayout& log, MachineId beside, std::span<const MachineId> leaving) {
  for (const Member& member : all_but_head(log.tail.ensemble))
    account().add(member.machine, Load{} - holding(log.frame_bytes, log.tail.ensemble.code));
  Ensemble ensemble{.code = code_for(log, seats_for(log))};
  std::vector<MachineId> wished = log.tail.ensemble.machines();
  wished.insert(wished.begin(), beside);
  std::set<MachineId> avoided;
  for (MachineId id = 0; id < plan_.machines.size(); ++id) {
    if (std::ranges::count(leaving, id) > 0 || reports_.is_missed(id)) avoided.insert(id);
  }
  if (!avoided.empty()) {
    const Seats others(reports_.racks(), [&](MachineId id) { return !avoided.contains(id) && may_follow(log, id); });
    if (others.width(log.is_irreplaceable(), in_service_) < ensemble.code.n) avoided.clear();
  }
  const auto fits = [&](MachineId id) {
    return id == beside ? may_lead(log, id) : !avoided.contains(id) && may_follow(log, id);
  };
  for (const MachineId id : account().add_ensemble(log.frame_bytes, ensemble.code, wished, fits))
    ensemble.members.push_back(plan_.member(id));
  return ensemble;
}

// A quorum is left, and has lately committed something. Otherwise a successor gains nothing, and might never take over.
bool Ensembles::outlasts_its_followers(const LogLayout& log, const Holding* head) const {
  const Ensemble& ensemble = log.tail.ensemble;
  if (head == nullptr || head->committed <= std::max(head->overdue_end, log.tail.first) || !can_open(log)) return false;
  const auto answers = [&](const Member& member) {
    return plan_.is_present(member) && member.machine != head->laggard;
  };
  // A mirror's head serves readers from its own disk. To a coded one, that is one shard like another.
  const bool leads = ensemble.code.is_mirror() ? answers(ensemble.head()) : plan_.is_present(ensemble.head());
  return leads && std::ranges::count_if(ensemble.members, answers) >= ensemble.code.w;
}

bool Ensembles::needs_seal(const LogLayout& log, MachineId beside, const Holding* head) const {
  const Tail& tail = log.tail;
  if (is_too_weak(log) && !can_open(log) && !reports_.calling_roll()) return true;
  MachineId laggard = head != nullptr ? head->laggard : kNoMachine;
  // A seal would only give the same head a new epoch, which a successor does with no pause.
  if (laggard == tail.head() && outlasts_its_followers(log, head)) laggard = kNoMachine;
  const auto serves = [&](const Member& member) {
    const MachineId id = member.machine;
    const bool is_bad_here = is_bad(log, id) || (id == tail.head() && !may_lead(log, id) && reports_.takes_work(id));
    return plan_.is_present(member) && id != laggard && !is_bad_here;
  };
  // The log stays closed if etcd fails during the seal, which is likeliest soon after other trouble.
  const bool follows_node = tail.head() != beside && may_lead(log, beside) && reports_.is_calm();
  // One that is being drained goes on until a successor has taken its place, and one that has gone is done without.
  const auto can_go_on = [&](const Member& member) {
    if (serves(member) || member == tail.ensemble.head()) return serves(member);
    if (!plan_.is_present(member) || member.machine == laggard) return outlasts_its_followers(log, head);
    return reports_.is_leaving(member.machine) && !reports_.short_of_disk(member.machine);
  };
  // Full disks store nothing, so no successor could take in the one machine that has room for a copy.
  const auto is_full = [&](const Member& member) { return reports_.short_of_disk(member.machine); };
  const bool leaves_out_room = roomy() == 1 && settled_.machines() == 1 &&
                               std::ranges::all_of(tail.ensemble.members, is_full) &&
                               code_for(log, reports_.seats()).n > tail.ensemble.code.n;
  return follows_node || leaves_out_room || !std::ranges::all_of(tail.ensemble.members, can_go_on) ||
         (tail.successor && !std::ranges::all_of(tail.successor->ensemble.members, serves));
}

bool Ensembles::wants_successor(const LogLayout& log) const {
  if (!can_open(log)) return false;
  if (is_too_weak(log)) return true;
  const auto goes = [&](const Member& member) {
    const MachineId id = member.machine;
    return !plan_.is_present(member) || reports_.is_leaving(id) || (reports_.takes_work(id) && !may_follow(log, id));
  };
  if (std::ranges::any_of(all_but_head(log.tail.ensemble), goes)) return true;  // A successor keeps the head.
  const Code code = log.tail.ensemble.code;
  // A newcomer must prove itself first, unless the log would survive one more loss with it.
  const Code best = code_for(log, has_quick_enough(log) ? quick_ : roomy_);
  const bool is_safer = (code.is_mirror() && !best.is_mirror()) || best.losses() > code.losses();
  return is_safer || std::min(best.n, code_for(log, settled_).n) > code.n;
}

MachineId Ensembles::pick_helper(const std::vector<Holder>& holders, std::uint32_t bytes,
                                 const Account::Filter& is_eligible) {
  std::vector<MachineId> company(holders.size());
  std::ranges::transform(holders, company.begin(), &Holder::machine);
  const auto is_free = [&](MachineId id) {
    return has_room(id) && !reports_.is_missed(id) && std::ranges::count(company, id) == 0 && is_eligible(id);
  };
  // This is asked in every step for as long as there is none.
  bool any = false;
  for (MachineId id = 0; id < plan_.machines.size() && !any; ++id) any = is_free(id);
  if (!any) return kNoMachine;
  const Load load = holding(bytes, Code{});
  account().fill(company, company.size() + 1, Code::kWidest, load, is_free);
  account().add(company.back(), load);
  return company.back();
}

}  // namespace tidelock
