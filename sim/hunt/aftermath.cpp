#include "hunt/aftermath.hpp"

#include <spdlog/spdlog.h>

#include "cluster/service.hpp"
#include "core/checked_file.hpp"
#include "world/violation.hpp"

namespace tidelock::sim {
namespace {

struct FileOfMarks {
  std::map<LogId, Round> marks;
  TL_FIELDS(marks)
};

// By the drive's own bytes: both files are damaged, or one says that they once were.
bool has_lost_marks(const SimMachine& machine, RunId run, LogId log) {
  bool is_damaged = false;
  for (const char* name : {"/witnessed", "/also-witnessed"}) {
    const auto bytes = machine.computer().drive().durable(run_folder(run) + name);
    if (!bytes) continue;
    if (const auto file = decode_file<FileOfMarks>(Buffer(std::string(*bytes))))
      return file->marks.contains(~LogId{0}) && !file->marks.contains(log);
    is_damaged = true;
  }
  return is_damaged;
}

}  // namespace

// A log stays closed if it has had all the faults that its code allows for, and the rest of its ensemble may have an
// old disk. Only a person can say that it has not. An output needs one only if it cannot be made again.
void Aftermath::act_as_operator() {
  for (MachineId id = 0; id < plan().machines.size(); ++id) {
    if (is_gone(id) && plan().machines[id].up) return;  // To forget it would be refused so far.
  }
  // Nor can the cluster know that all but two of five or more are gone for good, and that it has become smaller.
  std::vector<std::string> gone_for_good;
  for (MachineId id = 0; id < plan().machines.size(); ++id) {
    if (is_gone(id) && cluster_.map().standing(id) == Standing::in_service && plan().machines[id].cores > 0)
      gone_for_good.push_back(plan().machines[id].name);
  }
  const std::size_t in_service = cluster_.map().in_service();
  const auto is_left = [&](Machines rack) {
    for (MachineId id = 0; id < plan().machines.size(); ++id) {
      if (!is_gone(id) && is_in_service(cluster_.map(), id) && (rack & bit_of(plan().machines[id].name)) != 0)
        return true;
    }
    return false;
  };
  // Likewise if all racks but one are.
  const bool is_one_rack_left =
      racks_of(cluster_.map()).can_lose_one() && std::ranges::count_if(scenario_.racks, is_left) < 2;
  if (is_one_rack_left || (in_service >= Code::kLeastCoded && in_service - gone_for_good.size() < 3 &&
                           std::ranges::any_of(plan().logs, &LogLayout::is_irreplaceable))) {
    ++tally_["machines forgotten, so that two may take input"];
    cluster_.ask({.verb = Verb::set_standing, .machine = gone_for_good[0], .standing = Standing::forgotten}, 10s);
    return;
  }
  for (LogId log = 0; log < plan().logs.size(); ++log) {
    if (!plan().logs[log].is_irreplaceable() && scenario_.options.retain == kForever && plan().under_way()) continue;
    const Tail tail = plan().logs[log].tail;
    const auto& [members, code] = tail.ensemble;
    const auto gone = [&](const Member& then) { return is_gone(then.machine); };
    const auto wiped = [&](const Member& then) { return !gone(then) && plan().member(then.machine).disk != then.disk; };
    const auto restarted = [&](const Member& then) { return !gone(then) && plan().member(then.machine) != then; };
    const bool head_is_left = !gone(members[0]) && !restarted(members[0]);
    if (tail.state != TailState::sealing || head_is_left) continue;
    const Round confirmed = referee_.confirmed(log);
    const bool too_old = scenario_.erasure && confirmed > tail.first &&
                         referee_.drives().traces({log, tail.epoch}, confirmed - 1) < code.k;
    const int absent = std::ranges::count_if(members, gone);
    const int suspects = std::max<int>(std::ranges::any_of(members, restarted), std::ranges::count_if(members, wiped));
    // Of three whole copies one may be gone and the other two old, and then they look just like these.
    const bool all_may_be_old =
        code.w == code.n && absent > 0 && absent + std::ranges::count_if(members, restarted) == code.n;
    if (absent + suspects <= code.w - code.k && !too_old && !all_may_be_old) {
      // So do four, if two are old and one lagged. Once the absent one is known to be lost, that would be three losses.
      // And five of which two are gone, but not if only one is.
      const bool is_down_to_three = code == Code{1, 3, 4} || (code == Code{1, 4, 5} && absent == 2);
      const bool two_may_be_old = is_down_to_three && std::ranges::count_if(members, restarted) >= 2;
      // And a coded feed, if but for two old disks too few can read their marks to show that it waited for all.
      const int without_marks = std::ranges::count_if(members, [&](const Member& then) {
        return restarted(then) && has_lost_marks(cluster_.machine(plan().machines[then.machine].name), plan().run, log);
      });
      const bool lacks_marks =
          without_marks > 0 && code.n - absent - without_marks - (code.w - code.k) <= code.n - code.w;
      if (absent == 0 || !(two_may_be_old || (lacks_marks && !code.is_mirror()))) continue;
      const std::string name = plan().machines[std::ranges::find_if(members, gone)->machine].name;
      ++tally_["members forgotten by the operator"];
      cluster_.ask({.verb = Verb::set_standing, .machine = name, .standing = Standing::forgotten}, 10s);
      continue;
    }
    spdlog::warn("the operator seals {}", plan().logs[log].title());
    ++tally_["seals by the operator"];
    cluster_.ask({.verb = Verb::seal, .log = log, .epoch = tail.epoch}, 10s);
  }
}

// Rounds that a machine which is gone might still have. They are reported, but the system cannot call them lost.
RoundSet Aftermath::in_doubt(const LogLayout& layout, const RoundSet& no_copy) const {
  RoundSet rounds;
  for (const Rounds run : no_copy.runs()) {
    for (Round round = run.first; round < run.end; ++round) {
      const bool gone = std::ranges::any_of(layout.segment_of(round).holders,
                                            std::bind_front(&Aftermath::is_gone, this), &Holder::machine);
      if (gone && layout.lost.reach(round) == round) rounds.add({round, round + 1});
    }
  }
  return rounds;
}

std::string Aftermath::still_awaited() const {
  if (plan().logs.empty() || clients_.status().logs.empty()) return "the run never started";
  // Until the plan has the last faults, a log may seem open that is about to close.
  for (const Machine& known : plan().machines) {
    const SimMachine& machine = cluster_.machine(known.name);
    if (known.up && (!machine.running() || machine.incarnation() != known.incarnation))
      return known.name + " is still taken for up";
  }
  const std::vector<RoundSet> no_copy = referee_.unreadable();
  std::size_t workers = 0;
  for (MachineId id = 0; id < plan().machines.size(); ++id)
    workers += cluster_.map().standing(id) == Standing::in_service && !is_gone(id) ? 1 : 0;
  const std::vector<RoundSet> not_full = referee_.short_of([&](const Segment& segment) -> std::size_t {
    const Code code = segment.code;
    if (segment.rounds.end == kForever) return code.n - code.k;
    const std::size_t mirrored = std::clamp<std::size_t>(workers, 2, Code::kMirrors) - 1;
    return code.is_mirror() || workers < code.w ? mirrored : std::min<std::size_t>(code.n, workers) - code.k;
  });
  bool starved = false;
  bool readers_wait = false;
  bool catching_up = false;
  for (LogId log = 0; log < plan().logs.size(); ++log) {
    const LogLayout& layout = plan().logs[log];
    if (layout.tail.is_being_sealed()) return layout.title() + " is closed";
    if (layout.tail.state == TailState::open && !plan().is_present(layout.tail.ensemble.head()))
      return layout.title() + " has lost its head";
    catching_up |= layout.catching_up();
    RoundSet expected = in_doubt(layout, no_copy[log]);
    readers_wait |= !expected.empty();
    expected.add(layout.lost);
    if (expected != no_copy[log] || clients_.status().logs[log].no_copy != no_copy[log]) {
      return fmt::format("{} has lost [{}]; the plan says [{}], and status [{}]", layout.title(),
                         no_copy[log].to_string(), layout.lost.to_string(),
                         clients_.status().logs[log].no_copy.to_string());
    }
    if (not_full[log] != no_copy[log]) return layout.title() + " has too few copies of " + not_full[log].to_string();
    starved |= layout.is_feed && !no_copy[log].empty();
  }
  if (!starved && plan().state != RunState::done) return "the run is not done";
  if (!starved && catching_up) return "an output is still catching up";
  return starved || readers_wait || clients_.finished() ? "" : "a client is not done";
}

// Everything must be there for a new reader, but for lost rounds, at each of which it must stop and say so.
// It may wait at rounds in doubt, and at the end of an output that cannot catch up, for want of destroyed input.
void Aftermath::read_back(LogId log) {
  for (Round from = plan().logs[log].trimmed;;) {
    const Round confirmed = referee_.confirmed(log);
    const RoundSet lost_before = plan().logs[log].lost;
    const auto [end, complaint] = clients_.read_back(log, from);
    const LogLayout& layout = plan().logs[log];
    if (complaint.empty()) return check(end >= confirmed, "readable", "{} ends at {}", layout.title(), end);
    if (layout.catching_up() && end >= clients_.status().logs[log].committed) return;
    const RoundSet doubtful = in_doubt(layout, referee_.unreadable()[log]);
    from = std::max({layout.trimmed, layout.lost.reach(end), doubtful.reach(end)});
    // A barrier is lifted when its run ends, and more can then be computed again. The next reader must be given that.
    check(from > end || lost_before.reach(end) > end, "readable", "at round {}: {}", end, complaint);
    if (layout.lost.reach(end) > end) ++tally_["losses reported exactly"];
  }
}

}  // namespace tidelock::sim
