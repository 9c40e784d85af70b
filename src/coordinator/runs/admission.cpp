#include "coordinator/runs/admission.hpp"

#include <fmt/format.h>

#include "cluster/service.hpp"
#include "coordinator/facts/survey.hpp"
#include "coordinator/feeds/listeners.hpp"
#include "log/record.hpp"

namespace tidelock {
namespace {

constexpr double kCheckpointsAtOnce = 2;  // The last and the next. Older ones give way to the logs.
constexpr double kCopiesOfACheckpoint = 4;

double as_double(std::uint64_t count) { return static_cast<double>(count); }

// The largest leaves the fewest shards, and so the most bytes. Among equals it is the one with the least room, which a
// log would go round anyway.
RackId rack_to_do_without(const RunReports& reports) {
  std::map<RackId, std::pair<int, double>> racks;  // Its machines, and the negative of their room.
  for (MachineId id = 0; id < reports.racks().machines(); ++id) {
    if (!is_in_service(reports.cluster(), id)) continue;
    auto& [machines, lack] = racks[reports.racks().of(id)];
    ++machines;
    if (reports.takes_work(id)) lack -= as_double(reports.free_bytes(id).value_or(0));
  }
  const auto rank = [](const auto& rack) { return rack.second; };
  return racks.empty() ? 0 : std::ranges::max_element(racks, {}, rank)->first;
}

MachineSet machines_left(const RunReports& reports) {
  const RackId away = rack_to_do_without(reports);
  const auto works = [&](MachineId id) { return reports.takes_work(id); };
  const auto is_left = [&](MachineId id) { return works(id) && reports.racks().of(id) != away; };
  if (Seats(reports.racks(), is_left).can_open(true, reports.in_service()))
    return MachineSet::where(reports.racks().machines(), is_left);
  return MachineSet::where(reports.racks().machines(), works);
}

// Of those rounds, by machine.
void add_bytes_held(std::vector<double>& bytes, const LogLayout& log, Rounds rounds) {
  std::vector<Segment> segments = log.sealed;
  segments.push_back(log.tail.as_segment());
  for (const Segment& segment : segments) {
    const Round count = segment.rounds.within(rounds).count();
    for (const Holder& holder : segment.holders) {
      if (holder.machine < bytes.size())
        bytes[holder.machine] += as_double(copy_bytes(log, segment.code, holder.shard, count));
    }
  }
}

std::string in_units(double bytes) {
  if (bytes >= 1e12) return fmt::format("{:.1f} TB", bytes / 1e12);
  return bytes >= 1e9 ? fmt::format("{:.1f} GB", bytes / 1e9) : fmt::format("{:.4g} MB", bytes / 1e6);
}

}  // namespace

bool asks_for_room(const RunOptions& options) {
  return options.is_original() && !options.guest && std::min(options.rounds, options.retain) < kForever;
}

Admission::Admission(const RunReports& reports, std::size_t file_bytes)
    : reports_(reports),
      file_bytes_(file_bytes),
      left_(machines_left(reports)),
      seats_(reports.racks(), [this](MachineId id) { return left_.contains(id); }) {}

// A trim frees whole files, so a log that is trimmed has one more, or as much of one as an hour fills.
void Admission::add_log(Demand& demand, const Recording& recording, LogId log, Code code) const {
  const Graph& graph = *recording.graph;
  const RunOptions& options = *recording.options;
  const bool has_rounds = recording.progress != nullptr && log < recording.progress->logs.size();
  const Round end = has_rounds ? recording.progress->committed(log) : 0;
  const RecordFormat format(0, log, 0, code.shard_bytes(code.shard_of(0), graph.log(log).frame_bytes));
  const double rate = options.clock.rate > 0 ? options.clock.rate : graph.rate;
  double in_a_file = as_double(std::max<Round>(2, format.fit(file_bytes_ / code.k)));
  if (rate > 0) in_a_file = std::min(in_a_file, rate * to_seconds(1h));
  const double to_come = as_double(Rounds{end, options.rounds}.count());
  const double kept = as_double(options.retain) + in_a_file;
  const double bytes = as_double(format.record_bytes()) * std::min(to_come, kept);
  demand.bytes += code.n * bytes;
  demand.most_on_one += bytes;
  if (!has_rounds || !recording.plan->has_started()) return;
  const LogLayout& layout = recording.plan->logs[log];
  const auto first_kept = static_cast<Round>(std::clamp(as_double(end) + to_come - kept, 0.0, as_double(end)));
  std::vector<double> freed(demand.freed.size());
  add_bytes_held(freed, layout, {layout.trimmed, first_kept});
  const RunReports reports = reports_.of(recording.plan->run);
  for (MachineId id = 0; id < freed.size(); ++id)
    demand.freed[id] += std::max(0.0, freed[id] - as_double(reports.saved_bytes(id, log)));
}

void Admission::add(Demand& demand, const Recording& recording) const {
  const Graph& graph = *recording.graph;
  const std::vector<bool> is_from_plugin = logs_from_plugins(graph);
  for (LogId log = 0; log < graph.log_count(); ++log)
    add_log(demand, recording, log, seats_.code(graph.is_feed(log), is_from_plugin[log], reports_.in_service()));
  const bool has_started = recording.plan != nullptr && recording.plan->has_started();
  RunOptions options = *recording.options;
  if (has_started && !options.bridge_s) options.bridge_s = recording.plan->bridge_s;
  demand.spool_bytes += bridge_bytes_each(options, graph, seats_.machines());
  if (has_started) return;  // Its agents have set the room for its checkpoints aside.
  double state_bytes = 0;
  for (const NodeSpec& node : graph.nodes) state_bytes += kCheckpointsAtOnce * as_double(node.state_bytes);
  demand.bytes += std::min(kCopiesOfACheckpoint, as_double(seats_.machines())) * state_bytes;
  demand.most_on_one += state_bytes;
}

Admission::Balance Admission::balance_of(const std::vector<Recording>& recordings) const {
  Demand demand{.freed = std::vector<double>(reports_.racks().machines())};
  for (const Recording& recording : recordings) add(demand, recording);
  Balance balance{.needed_bytes = demand.bytes};
  for (MachineId id = 0; id < demand.freed.size(); ++id) {
    if (!left_.contains(id)) continue;
    const double room = as_double(reports_.free_bytes(id).value_or(0)) + demand.freed[id];
    balance.needed_bytes += demand.spool_bytes;
    balance.free_bytes += std::min(room, demand.most_on_one + demand.spool_bytes);
  }
  return balance;
}

std::string Admission::why_refused(const Recording& recording, std::vector<Recording> others) const {
  if (!asks_for_room(*recording.options)) return {};
  std::erase_if(others, [&](const Recording& other) {
    return !asks_for_room(*other.options) || !(other.has_a_claim || balance_of({other}).fits());
  });
  const bool retains = recording.options->retain < recording.options->rounds;
  if (!retains && others.empty()) return {};  // It may use all the room that there is, as a run with no end does.
  std::string beside;
  if (!others.empty()) {
    beside = fmt::format(" together with run {}{}", others.front().name,
                         others.size() > 1 ? fmt::format(" and {} more", others.size() - 1) : "");
  }
  others.push_back(recording);
  const Balance balance = balance_of(others);
  if (balance.fits()) return {};
  return fmt::format(
      "run {} does not fit the disks: on the {} machines that a failure would leave, it needs {}{}, and they have {} "
      "for that; give a smaller {}, delete a run, or add machines and wait for them with --machines",
      recording.name, seats_.machines(), in_units(balance.needed_bytes), beside, in_units(balance.free_bytes),
      retains ? "--retain" : "--rounds");
}

}  // namespace tidelock
