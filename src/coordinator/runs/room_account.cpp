#include "coordinator/runs/room_account.hpp"

#include <cmath>
#include <numeric>

#include "cluster/room_rivals.hpp"
#include "cluster/service.hpp"
#include "coordinator/facts/survey.hpp"
#include "log/record.hpp"

namespace tidelock {
namespace {

constexpr double kFileBytes = RoomAccount::kFileBytes;
constexpr double kMarginBytes = 2 * kFileBytes;
constexpr double kReceiversLeaveBytes = 256 * kMiB;  // Beyond what they are told to; see linux/streams/shelf.cpp.
constexpr double kCopiesOfACheckpoint = 4;
constexpr double kCheckpointsInARetention = 4;

double rounds_between(Round first, Round end) { return static_cast<double>(Rounds{first, end}.count()); }

// The most that a machine has of one.
double checkpoint_bytes(const Plan& plan, const Graph& graph) {
  std::vector<double> states(plan.machines.size());
  for (NodeId node = 0; node < plan.placement.size(); ++node)
    states[plan.placement[node]] += static_cast<double>(graph.nodes[node].state_bytes);
  return std::min(kCopiesOfACheckpoint * std::ranges::max(states), std::reduce(states.begin(), states.end()));
}

// What that machine has of those rounds, or is to fetch.
double bytes_held(const LogLayout& log, Holder member, Rounds rounds) {
  const Rounds in_tail =
      log.tail.ensemble.includes(member.machine) ? rounds.within({log.tail.first, kForever}) : Rounds{};
  std::uint64_t bytes = copy_bytes(log, log.tail.ensemble.code, member.shard, in_tail.count());
  for (const Segment& segment : log.sealed) {
    const auto own = std::ranges::find(segment.holders, member.machine, &Holder::machine);
    if (own != segment.holders.end())
      bytes += copy_bytes(log, segment.code, own->shard, segment.rounds.within(rounds).count());
  }
  return static_cast<double>(bytes);
}

// Its members. On a small cluster those are all the machines, so one that is away, or has just come back, is counted.
std::vector<Holder> holders_to_come(const LogLayout& log, const RunReports& reports) {
  const Ensemble& ensemble = log.tail.ensemble;
  std::vector<Holder> holders = ensemble.holders();
  if (holders.size() >= reports.in_service() || reports.in_service() > Code::kWidest) return holders;
  const auto serves = [&](MachineId id) { return is_in_service(reports.cluster(), id); };
  const Code usual = Seats(reports.racks(), serves).code(log.is_feed, log.is_from_plugin, reports.in_service());
  if (usual.n < reports.in_service() || usual.is_mirror() != ensemble.code.is_mirror()) return holders;
  for (MachineId id = 0; id < reports.cluster().machines.size(); ++id) {
    if (serves(id) && !ensemble.includes(id)) holders.push_back({id, ensemble.code.shard_of(0)});
  }
  return holders;
}

// How much more a recording's logs will take of one disk.
struct Growth {
  double kept_bytes = 0;    // For the rounds that they are to keep.
  double vital_bytes = 0;   // With those that share a file with them,
  double most_bytes = 0;    // and those that have yet to be trimmed.
  double soon_bytes = 0;    // In the next few seconds.
  double unread_bytes = 0;  // Of the input that is there already.
  double held_bytes = 0;    // Of all that they have there.
  double bridge_bytes =
      0;  // What its receivers have yet to take of their room. The three above `unread_bytes` have it.
  double waiting_bytes = 0;  // See RoomClaim.
};

// The receivers' files are not trimmed, and take their room all through a wait.
void add_bridge(Growth& growth, double bridge_bytes, const RunReport* report, double free_bytes) {
  double taken_bytes = 0;
  for (const ReceiverReport& each :
       report != nullptr ? std::span(report->receivers) : std::span<const ReceiverReport>())
    taken_bytes += static_cast<double>(each.unlogged_bytes);
  growth.bridge_bytes = std::floor(std::max(0.0, bridge_bytes - taken_bytes));
  for (double Growth::*bytes : {&Growth::vital_bytes, &Growth::most_bytes, &Growth::soon_bytes})
    growth.*bytes += growth.bridge_bytes;
  // A bridge that is too long for the disk must not keep the logs off it.
  const double half_bytes = (free_bytes + growth.held_bytes + taken_bytes) / 2;
  const double whole_bytes = std::min(half_bytes, bridge_bytes + std::min(bridge_bytes, kReceiversLeaveBytes));
  growth.waiting_bytes = std::floor(std::max(0.0, whole_bytes - taken_bytes));
}

std::vector<Growth> growth_of(const Plan& plan, const RunSteering& run, const RunReports& reports, bool trims) {
  std::vector<Growth> growths(plan.machines.size());
  const double rate = plan.options.clock.rate > 0 ? plan.options.clock.rate : run.graph().rate;
  for (LogId id = 0; id < plan.logs.size(); ++id) {
    if (!plan.expects_more(id)) continue;
    const LogLayout& log = plan.logs[id];
    const Code code = log.tail.ensemble.code;
    const Round end = run.progress().committed(id);
    const RecordFormat format(plan.run, id, 0, code.shard_bytes(code.shard_of(0), log.frame_bytes));
    const auto each = static_cast<double>(format.record_bytes());
    const Round in_a_file = std::max<Round>(2, format.fit(LogTuning{}.file_bytes / code.k));
    const Round first_in_a_file = log.trimmed - Rounds{log.tail.first, log.trimmed}.count() % in_a_file;
    const double file_bytes = each * static_cast<double>(in_a_file);
    const double to_come = each * rounds_between(end, plan.options.rounds);
    // With no rate, the logs share two files between them, and each may write as much again as it has.
    const double share = std::min(file_bytes, kMarginBytes / static_cast<double>(plan.logs.size()));
    const double soon = std::min(to_come, rate > 0 ? each * rate * RoomAccount::kTrimLagS : share);
    const double in_an_hour = rate > 0 ? each * rate * to_seconds(1h) : std::max(share, each * rounds_between(0, end));
    for (const Holder& member : holders_to_come(log, reports)) {
      if (member.machine >= growths.size()) continue;
      const auto saved = static_cast<double>(reports.saved_bytes(member.machine, id));
      const double held = std::max(0.0, bytes_held(log, member, {first_in_a_file, end}) - saved);
      const double kept = !trims ? to_come : each * static_cast<double>(plan.options.retain) - held;
      Growth& growth = growths[member.machine];
      growth.held_bytes += held;
      growth.kept_bytes += std::clamp(kept, 0.0, to_come);
      const double to_fill_a_file = std::min(kept + file_bytes, std::max(kept, 0.0) + in_an_hour);
      growth.vital_bytes += std::clamp(to_fill_a_file, 0.0, to_come);
      growth.most_bytes += std::clamp(to_fill_a_file + soon, soon, to_come);
      growth.soon_bytes += soon;
      if (log.is_feed)
        growth.unread_bytes += each * rounds_between(run.progress().furthest[run.graph().log(id).node], end);
    }
  }
  const std::vector<double> bridges = bridge_bytes(plan, run.graph());
  for (MachineId id = 0; id < growths.size(); ++id)
    add_bridge(growths[id], bridges[id], reports.latest(id), static_cast<double>(reports.free_bytes(id).value_or(0)));
  return growths;
}

// Old ones are kept, spread over the retention.
double checkpoints_to_come(const Plan& plan, const RunSteering& run) {
  const Round retain = std::max<Round>(1, plan.options.retain);
  return kCheckpointsInARetention * rounds_between(run.progress().front(), std::min(retain, plan.options.rounds)) /
         static_cast<double>(retain);
}

}  // namespace

RoomClaims claims_of(const Plan& plan, const RunSteering& run, const RunReports& reports, const RoomClaims& before) {
  if (!is_a_recording(plan.options)) return {};
  const bool trims = plan.options.retain != kForever && !plan.ended();
  // Such a run frees room only if it can save outputs and a checkpoint, wherever it moves to, or once it is resumed.
  const double least_bytes = plan.options.retain != kForever ? kFileBytes / 2 : 0;
  const double checkpoints_bytes = trims ? checkpoints_to_come(plan, run) * checkpoint_bytes(plan, run.graph()) : 0;
  RoomClaims claims;
  for (const Growth& growth : growth_of(plan, run, reports, trims)) {
    if (!reports.free_bytes(claims.size()) && claims.size() < before.size()) {
      claims.push_back(before[claims.size()]);  // It stands while the machine is away.
      continue;
    }
    const auto free_bytes = static_cast<double>(reports.free_bytes(claims.size()).value_or(0));
    // The others write until just the claim is free, so a little more must not make it lapse.
    const bool has_fitted = claims.size() < before.size() && before[claims.size()].needed_bytes > 0;
    const double room_bytes = free_bytes + std::min(free_bytes, has_fitted ? kMarginBytes : kFileBytes / 4);
    // Files for which the disk could never have room are no reason to keep others off it.
    const bool files_fit = growth.vital_bytes <= room_bytes;
    const double logs_bytes = files_fit
                                  ? growth.most_bytes
                                  : std::min(growth.most_bytes, growth.kept_bytes + growth.soon_bytes + kMarginBytes);
    const double all_bytes = std::ceil(std::max(least_bytes, logs_bytes + checkpoints_bytes));
    const bool has_a_bound = !plan.ended() && (trims || plan.options.rounds != kForever);
    const bool fits = has_a_bound && growth.kept_bytes <= room_bytes;
    // One that nearly fits may yet be given room. A retention that is far too long for the disks is no claim.
    claims.push_back({fits ? all_bytes : 0,
                      growth.kept_bytes <= free_bytes + std::min(free_bytes, kMarginBytes)
                          ? all_bytes
                          : std::ceil(std::max(least_bytes, growth.soon_bytes)),
                      trims ? growth.unread_bytes : 0,
                      !fits       ? 0
                      : files_fit ? growth.vital_bytes
                                  : growth.kept_bytes,
                      fits ? growth.bridge_bytes : 0, growth.waiting_bytes});
  }
  return claims;
}

// Claims are whole numbers, so taking one out again leaves nothing of it.
void add_claims(RoomClaims& total, const RoomClaims& more, double times) {
  total.resize(std::max(total.size(), more.size()));
  for (std::size_t id = 0; id < more.size(); ++id) {
    total[id].needed_bytes += times * more[id].needed_bytes;
    total[id].wanted_bytes += times * more[id].wanted_bytes;
    total[id].spare_bytes += times * more[id].spare_bytes;
    total[id].vital_bytes += times * more[id].vital_bytes;
    total[id].bridge_bytes += times * more[id].bridge_bytes;
    total[id].waiting_bytes += times * more[id].waiting_bytes;
  }
}

RoomAccount::RoomAccount(const Plan& plan, const Graph& graph, const RunReports& reports, ClaimsAround claims,
                         const RoomClaims& own)
    : plan_(plan),
      reports_(reports),
      file_bytes_(claims.file_bytes),
      all_(std::move(claims.all)),
      earlier_(std::move(claims.earlier)),
      checkpoint_bytes_(checkpoint_bytes(plan, graph)) {
  all_.resize(plan.machines.size());
  earlier_.resize(plan.machines.size());
  others_ = all_;
  add_claims(others_, own, -1);
}

// Receivers get their bridge only if their margin is left too. Where not even that is free, they could write nothing.
double RoomAccount::left_for_others(MachineId id) const {
  const RoomClaim& others = others_[id];
  const auto free_bytes = static_cast<double>(reports_.free_bytes(id).value_or(0));
  const bool has_bridge =
      others.waiting_bytes > 0 && free_bytes >= others.needed_bytes - others.bridge_bytes + kReceiversLeaveBytes;
  const double margin_bytes = has_bridge ? kReceiversLeaveBytes : 0;
  if (plan_.options.guest) return others.wanted_bytes + margin_bytes + kFileBytes / 2;  // Its host may be resumed.
  if (!is_a_recording(plan_.options)) return others.wanted_bytes + margin_bytes;
  if (fits(id)) return 0;
  return has_bridge ? others.wanted_bytes + margin_bytes : others.needed_bytes;
}

// They stop short of the run's own checkpoint, without which nothing could be trimmed.
double RoomAccount::left_by_logs(MachineId id) const {
  const double bytes = left_for_others(id);
  return bytes > 0 && plan_.options.guest ? bytes + std::max(kFileBytes / 2, checkpoint_bytes_) : bytes;
}

double RoomAccount::left_by_feeds(MachineId id) const {
  return std::max({left_by_logs(id), earlier_[id].vital_bytes, fits(id) ? 0 : left_for_waiting(id)});
}

// They may borrow from earlier recordings as much as computing them will free of the input.
double RoomAccount::left_by_outputs(MachineId id) const {
  return std::max(left_by_logs(id), earlier_[id].vital_bytes - (all_[id].spare_bytes - others_[id].spare_bytes));
}

// A run can do without its records, so they take no room that its own logs would soon miss.
std::vector<RoomToLeave> RoomAccount::left_by_the_rest() const {
  const auto whole = [](double bytes) { return static_cast<std::uint64_t>(std::clamp<double>(bytes, 0, kForever)); };
  std::vector<RoomToLeave> rooms;
  for (MachineId id = 0; id < plan_.machines.size(); ++id) {
    const double by_logs = left_by_logs(id);
    rooms.push_back({.by_repairs = whole(all_[id].wanted_bytes),
                     .by_last_copies = whole(std::min(all_[id].needed_bytes, all_[id].vital_bytes + kMarginBytes)),
                     .by_checkpoints = whole(left_for_others(id)),
                     .by_records = whole(by_logs > 0 ? by_logs + kFileBytes : all_[id].needed_bytes),
                     .by_receivers = whole(all_[id].needed_bytes - all_[id].bridge_bytes)});
  }
  return rooms;
}

// Room comes and goes by whole files, so a disk that was left must have gained more than that.
MachineSet RoomAccount::disks_to_go_round(const MachineSet& before) const {
  if (!plan_.under_way()) return {};
  double least_bytes = LogTuning{}.write_bytes;
  for (const LogLayout& log : plan_.logs) least_bytes += log.borrowed ? 0 : shares() * log.frame_bytes;
  MachineSet tight = MachineSet::where(plan_.machines.size(), [&](MachineId id) {
    const std::optional<std::uint64_t> free_bytes = reports_.free_bytes(id);
    const double left_bytes = std::max(left_by_feeds(id), left_for_waiting(id));
    return free_bytes && left_bytes > 0 &&
           static_cast<double>(*free_bytes) < left_bytes + least_bytes + (before.contains(id) ? 2 * kFileBytes : 0);
  });
  const Seats others(reports_.racks(), [&](MachineId id) {
    return reports_.takes_work(id) && !reports_.short_of_disk(id) && !tight.contains(id);
  });
  const auto goes_on = [&](const LogLayout& log) {
    return log.borrowed || others.can_open(log.is_irreplaceable(), reports_.in_service());
  };
  return !tight.empty() && std::ranges::all_of(plan_.logs, goes_on) ? tight : MachineSet{};
}

double RoomAccount::room_in_place_of(MachineId member, const LogLayout& feed) const {
  return std::max(static_cast<double>(reports_.free_bytes(member).value_or(0)),
                  feed.tail.ensemble.code.w > 2 ? room_on_three_ : room_on_two_);
}

// Of the roomiest that take work, and are not all in one rack.
double RoomAccount::room_on_each_of(std::size_t machines) const {
  std::vector<MachineId> chosen;
  std::uint64_t most = 0;
  while (chosen.size() < machines) {
    MachineId best = kNoMachine;
    most = 0;
    for (MachineId id = 0; id < plan_.machines.size(); ++id) {
      const std::uint64_t free_bytes = reports_.free_bytes(id).value_or(0);
      if (free_bytes <= most || !reports_.takes_work(id) || std::ranges::count(chosen, id) > 0) continue;
      if (reports_.racks().beside(id, chosen) < machines - 1) std::tie(best, most) = std::pair(id, free_bytes);
    }
    if (best == kNoMachine) return 0;
    chosen.push_back(best);
  }
  return static_cast<double>(most);
}

}  // namespace tidelock
