#include "cluster/sky.hpp"

#include "agent/sources/collector.hpp"
#include "world/violation.hpp"

namespace tidelock::sim {
namespace {
constexpr Duration kPeriod = 10ms;
constexpr Duration kSlack = 1500ms;  // For the last answer before an outage, and the first after it.

// A flag is a pair of bytes, so a sample whose partner was lost is lost too.
ByteSet in_pairs(const ByteSet& bytes) {
  ByteSet pairs;
  for (const ByteSpan run : bytes.runs()) pairs.add({run.first + run.first % 2, run.end - run.end % 2});
  return pairs;
}

}  // namespace

Sky::Sky(SimCluster& cluster) : cluster_(cluster) {
  for (SimMachine& machine : cluster.machines()) {
    machine.streams().on_deleted = std::bind_front(&Sky::judge_deletion, this);
    machine.streams().on_lost = [this, &machine](const std::string& name, const ByteSet& bytes) {
      if (feeds_.contains(name)) feeds_.at(name).debts[machine.computer().name()].held.remove(bytes);
    };
  }
  tick();
}

Sky::Antenna& Sky::add(const std::string& feed_name, const Antenna& antenna) {
  return feeds_[feed_name] = {antenna, cluster_.world().now()};
}

std::optional<LogId> Sky::log_of(const std::string& feed_name) const {
  const std::vector<LogLayout>& logs = cluster_.plan().logs;
  const auto log = std::ranges::find(logs, feed_name, &LogLayout::name);
  return log != logs.end() ? std::optional<LogId>(log - logs.begin()) : std::nullopt;
}

void Sky::tick() {
  cluster_.world().after(kPeriod, life_.guard([this] { tick(); }));
  for (SimMachine& machine : cluster_.machines()) machine.streams().tick();
  for (auto& [name, feed] : feeds_) send(name, feed);
}

void Sky::send(const std::string& name, Feed& feed) {
  Duration age = std::max(0ns, cluster_.world().now() - feed.began_at - feed.lateness);
  if (feed.burst_period > 0s) age -= age % feed.burst_period;
  const Round due = static_cast<Round>(to_seconds(age) * feed.bytes_per_s) / feed.packet_bytes * feed.packet_bytes;
  for (SimMachine& machine : cluster_.machines()) {
    Debt& debt = feed.debts[machine.computer().name()];
    const bool is_counted_on = note_standing(name, debt, machine);
    for (Round first = feed.sent; first < due && !feed.is_dead; first += feed.packet_bytes) {
      const ByteSpan packet{first, first + feed.packet_bytes};
      if (!feed.reaches(machine, packet) || !machine.streams().deliver(name, packet)) continue;
      feed.heard.add(packet);
      if (is_counted_on) debt.held.add(packet);
    }
  }
  feed.sent = std::max(feed.sent, due);
}

// Says whether the head knows that the machine is listed.
bool Sky::note_standing(const std::string& name, Debt& debt, SimMachine& machine) {
  const Plan& plan = cluster_.plan();
  const std::optional<LogId> log = log_of(name);
  const MachineId id = plan.find_machine(machine.computer().name());
  if (!log || !plan.listing(*log, id)) {
    debt = {};
    return false;
  }
  const SimMachine& head = cluster_.machine(plan.machines[plan.logs[*log].tail.head()].name);
  const Fabric& fabric = cluster_.world().fabric();
  const bool is_in_reach = machine.running() && !machine.agent().paused() && plan.machines[id].up &&
                           fabric.may_open(head.computer(), machine.computer()) &&
                           fabric.passes(head.computer(), machine.computer()) &&
                           fabric.passes(machine.computer(), head.computer()) && !machine.streams().is_absent(name);
  debt.away_for = is_in_reach ? 0s : debt.away_for + kPeriod;
  // A receiver that is frozen is awaited for no longer, whatever its machine holds.
  const bool has_backlog = plan.backlog_s.contains(id) && !machine.streams().is_absent(name);
  const Duration backlog = has_backlog ? plan.backlog_s.at(id) * 1s : 0s;
  debt.is_excused |= debt.away_for > std::max<Duration>(CollectorOptions{}.hold, backlog) - kSlack;
  const Plan* known = head.running() ? head.map().find(plan.run) : nullptr;
  return known == nullptr || known->listing(*log, id);
}

void Sky::judge_frame(LogId log, Round round, ByteView frame) {
  const std::string& name = cluster_.plan().logs[log].name;
  Feed& feed = feeds_.at(name);
  ByteSet flags;
  for (std::size_t at = 0; at < frame.size(); ++at) {
    const Round byte = round * frame.size() + at;
    if (frame[at] == SimStreams::sample_at(byte)) continue;
    check(frame[at] == std::byte{0x80}, "sampled", "round {} of {} has a byte that its antenna never sent", round,
          name);
    flags.add({byte, byte + 1});
  }
  const double sampled = to_seconds(cluster_.world().now() - feed.began_at) * feed.bytes_per_s;
  check(static_cast<double>(flags.end()) <= sampled, "sampled", "round {} of {} is flagged before its time", round,
        name);
  check(in_pairs(flags) == flags, "sampled", "round {} of {} has half a flag", round, name);
  check(in_pairs(feed.deleted.within(flags)).empty(), "wanted",
        "round {} of {} is flagged, and its samples were deleted", round, name);
  for (const auto& [machine, debt] : feed.debts) {
    check(debt.is_excused || in_pairs(debt.held.within(feed.flagged.missing(flags))).empty(), "held",
          "round {} of {} is flagged, though {} heard it", round, name, machine);
  }
  feed.flagged.add(flags);
}

void Sky::judge_deletion(const std::string& name, const ByteSet& bytes) {
  const std::optional<LogId> log = log_of(name);
  if (!log || cluster_.plan().state == RunState::deleted) return;
  const LogLayout& layout = cluster_.plan().logs[*log];
  ByteSet wanted = bytes.within(bytes_of({layout.trimmed, cluster_.plan().options.rounds}, layout.frame_bytes));
  // The round in which a stream ends never becomes whole.
  if (!cluster_.plan().under_way()) wanted.remove({wanted.end() / layout.frame_bytes * layout.frame_bytes, kForever});
  if (wanted.empty()) return;
  Feed& feed = feeds_.at(name);
  const Round last = (wanted.end() - 1) / layout.frame_bytes;
  check(is_saved(*log, last), "wanted", "samples of round {} of {} were deleted before it was saved", last, name);
  check(in_pairs(feed.flagged.within(wanted)).empty(), "wanted", "samples of flagged round {} of {} were deleted",
        feed.flagged.within(wanted).next(0) / layout.frame_bytes, name);
  feed.deleted.add(wanted);
}

}  // namespace tidelock::sim
