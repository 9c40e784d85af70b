#include "cluster/status.hpp"

#include <fmt/format.h>

#include <map>
#include <nlohmann/json.hpp>

#include "cluster/rack_loss.hpp"

namespace tidelock {
namespace {

using Json = nlohmann::ordered_json;

const char* state_name(RunState state) {
  switch (state) {
    case RunState::running: return "running";
    case RunState::done:
    case RunState::stopped: return "done";
    case RunState::failed:
    case RunState::failed_but_logging: return "failed";
    default: return "starting";
  }
}

const char* state_name(const Status& status) {
  const bool starting = status.state == RunState::running && !status.started && status.generation <= 1;
  return starting ? "starting" : state_name(status.state);
}

Json list_of(const std::vector<RunSummary>& runs) {
  Json list = Json::array();
  for (const RunSummary& run : runs) {
    list.push_back({{"name", run.name},
                    {"state", state_name(run.state)},
                    {"bytes", run.bytes},
                    {"stopped", run.state == RunState::stopped},
                    {"logging", is_logging(run.state)},
                    {"run", fmt::format("{:016x}", run.run)}});
  }
  return list;
}

std::vector<std::string> names_of(const Status& status, const std::vector<MachineId>& ids) {
  std::vector<std::string> names;
  names.reserve(ids.size());
  for (const MachineId id : ids) names.push_back(status.machines.at(id).machine.name);
  return names;
}

Json to_json(const RoundSet& rounds) {
  Json runs = Json::array();
  for (const Rounds run : rounds.runs()) runs.push_back({{"from", run.first}, {"to", run.end}});
  return runs;
}

Json to_json(const std::optional<Holdback>& holdback) {
  if (!holdback) return nullptr;
  return {{"kind", holdback->kind}, {"name", holdback->name}, {"reason", holdback->reason}};
}

Json to_json(const RackLoss& loss) {
  return {{"count", loss.racks}, {"can_lose_one", loss.is_bearable()}, {"why_not", loss.why_not}};
}

Json to_json(const Delivery& delivery) {
  return {{"used", delivery.used}, {"limit", delivery.is_floor ? Json() : Json(delivery.limit)}};
}

Json to_json(const Measured& measured) {
  return {{"bytes_in", to_json(measured.bytes_in)},
          {"bytes_out", to_json(measured.bytes_out)},
          {"cores", to_json(measured.cores)},
          {"disk_bytes", to_json(measured.disk_bytes)}};
}

Json to_json(const std::optional<Straggler>& straggler) {
  if (!straggler) return nullptr;
  return {{"symptom", straggler->symptom_name()}, {"percent_kept", straggler->percent_kept}};
}

Json to_json(const std::map<std::string, Pin>& pins) {
  Json list = Json::array();
  for (const auto& [name, pin] : pins) {
    list.push_back({{"name", name},
                    {"from", pin.span.first},
                    {"to", pin.span.end},
                    {"checkpoint", pin.cut ? Json(*pin.cut) : Json()}});
  }
  return list;
}

Json rerun_of(const Status& status) {
  const std::optional<Rerun>& rerun = status.options.rerun;
  if (!rerun) return nullptr;
  const std::optional<Discrepancy>& first = status.findings.first;
  return {{"of", rerun->source_name},
          {"audit", rerun->audit},
          {"from", rerun->span.first},
          {"to", rerun->span.end},
          {"checkpoint", rerun->blank ? Json() : Json(rerun->cut())},
          {"difference", first ? Json{{"node", status.nodes.at(first->node).name}, {"round", first->round}} : Json()}};
}

std::uint64_t history_bytes_of(const Status& status) {
  std::uint64_t bytes = 0;
  for (const MachineStatus& machine : status.machines) bytes += machine.machine.up ? machine.history_bytes : 0;
  return bytes;
}

Json host_of(const Status& status) {
  const std::optional<Guest>& guest = status.options.guest;
  return guest ? Json{{"run", guest->host_name}, {"from", guest->from}, {"feeds", guest->feeds}} : Json();
}

Json to_json(const Status& status, const NodeStatus& node) {
  constexpr std::array kHolds{"nothing", "clock", "input", "port", "barrier", "end", "output", "ceiling"};
  const NodeReport& report = node.report;
  return {{"name", node.name},
          {"machine", status.machines.at(node.machine).machine.name},
          {"pid", report.pid},
          {"round", report.round},
          {"restarts", std::max(report.processes, 1U) - 1},
          {"redone", node.redone},
          {"ticks", report.ticks},
          {"stalled_ticks", report.stalled_ticks},
          {"rate", report.rate},
          {"capacity", report.capacity},
          {"waits_for", kHolds[std::min(static_cast<std::size_t>(report.hold), kHolds.size() - 1)]},
          {"steering", steers(report.steering)},
          {"clock", explain(report.steering)}};
}

Json to_json(const Status& status, const ReceiverStatus& receiver) {
  constexpr std::array kReceptions{"closed", "absent", "silent", "hearing"};
  const ReceiverReport& report = receiver.report;
  const auto span = [](Rounds rounds) { return rounds.empty() ? Json() : Json::array({rounds.first, rounds.end}); };
  return {{"machine", status.machines.at(receiver.machine).machine.name},
          {"listening", receiver.listing == Listing::listening},
          {"state", kReceptions.at(static_cast<std::size_t>(report.reception))},
          {"pid", report.pid},
          {"lossy", report.is_lossy},
          {"unlogged", span(report.unlogged)},
          {"unlogged_bytes", report.unlogged_bytes},
          {"kept", span(report.kept)},
          {"kept_bytes", report.kept_bytes},
          {"dropped_bytes", report.dropped_bytes}};
}

Json to_json(const Status& status, const LogStatus& log) {
  Json json = {{"name", log.name},
               {log.is_feed ? "acked" : "saved", log.committed},
               {"node", status.nodes.at(log.node).name},
               {"machines", names_of(status, log.machines)},
               {"open", log.open && !(log.is_feed && status.unproven)},
               {"first", log.trimmed},
               {"pinned", to_json(log.pinned)},
               {"one_copy", to_json(log.one_copy)},
               {"no_copy", to_json(log.no_copy)}};
  if (!log.is_feed) return json;
  json["flagged"] = log.flagged;
  json["silent"] = log.is_silent;
  json["source_pid"] = log.source_pid;
  json["standby"] = log.standby == kNoMachine ? Json() : Json(status.machines[log.standby].machine.name);
  json["unlogged_s"] = log.unlogged_s;
  json["receivers"] = Json::array();
  for (const ReceiverStatus& receiver : log.receivers) json["receivers"].push_back(to_json(status, receiver));
  return json;
}

std::string describe_flags(const Status& status) {
  Round all = 0;
  for (const LogStatus& log : status.logs) all += log.flagged;
  if (all == 0) return {};
  const LogStatus& worst = *std::ranges::max_element(status.logs, {}, &LogStatus::flagged);
  return fmt::format("flagged, for want of samples: {} rounds of feed {}{}\n", worst.flagged, worst.name,
                     all > worst.flagged ? fmt::format(", and {} of others", all - worst.flagged) : "");
}

// Samples that reached a machine, and are not in the log.
std::vector<std::string> describe_leftovers(const Status& status) {
  std::vector<std::string> kept;
  std::vector<std::string> dropped;
  std::string kept_feed;  // The first.
  for (const LogStatus& log : status.logs) {
    for (const auto& [id, listing, report] : log.receivers) {
      const std::string whose = fmt::format("of feed {} on {}", log.name, status.machines.at(id).machine.name);
      if (report.kept_bytes > 0 && kept.empty()) kept_feed = log.name;
      if (report.kept_bytes > 0)
        kept.push_back(fmt::format("rounds {} up to {} {}", report.kept.first, report.kept.end, whose));
      if (report.dropped_bytes > 0) dropped.push_back(fmt::format("{} bytes {}", report.dropped_bytes, whose));
    }
  }
  std::vector<std::string> lines;
  if (!kept.empty()) {
    lines.push_back("samples kept, which the log did not take: " + first_few(kept));
    lines.push_back(fmt::format(
        "  to log them to a new run: tidelock read --run {0} --feed {1} --kept | tidelock feed --run NEW {1}",
        status.name, kept_feed));
  }
  if (!dropped.empty()) lines.push_back("samples dropped, for want of room: " + first_few(dropped));
  return lines;
}

// A line for each thing that some clock is doing.
std::string describe_clocks(const Status& status) {
  std::map<Steering, std::vector<NodeId>> alike;
  for (NodeId node = 0; node < status.nodes.size(); ++node) alike[status.nodes[node].report.steering].push_back(node);
  std::string text;
  for (const auto& [steering, nodes] : alike) {
    text += fmt::format("the clock of {}{} {}\n", status.nodes[nodes.front()].name,
                        nodes.size() > 1 ? fmt::format(", like {} more,", nodes.size() - 1) : "", explain(steering));
  }
  return text;
}

std::string roughly(double seconds) {
  if (seconds < 120) return fmt::format("{:.0f} s", seconds);
  return seconds < 7200 ? fmt::format("{:.0f} minutes", seconds / 60) : fmt::format("{:.0f} hours", seconds / 3600);
}

// Those that it goes on with if it is submitted again.
std::string describe_options(const Status& status) {
  const RunOptions& run = status.options;
  if (!run.is_original() || status.run == 0) return {};
  std::string text = "options: --retain " + (run.retain == kForever ? "all" : std::to_string(run.retain));
  text += " --rate " + (run.clock.rate > 0 ? fmt::format("{}", run.clock.rate) : "max");
  if (run.clock.rate > 0 && run.clock.latency_ms > 0)
    text += fmt::format(" --latency {}", run.clock.latency_ms / 1000.0);
  for (const auto& [word, pacing] : kPacings) {
    if (pacing == run.clock.pacing && pacing != Pacing::elastic) text += " --pacing " + word;
  }
  if (run.bridge_s) text += fmt::format(" --bridge {}s", *run.bridge_s);
  if (run.stride != 0) text += fmt::format(" --checkpoint-every {}", run.stride);
  return text + (run.fixed_heads ? " --fixed-heads\n" : "\n");
}

}  // namespace

void Status::check() const {
  for (const NodeStatus& node : nodes) well_formed(node.machine < machines.size(), "a node on no machine");
  for (const LinkStatus& link : links) {
    well_formed(link.spec.from < nodes.size() && link.spec.to < nodes.size(), "a link to no node");
  }
  for (const LogStatus& log : logs) {
    well_formed(log.node < nodes.size(), "a log of no node");
    well_formed(log.machines.size() >= 2, "a log on fewer than two machines");
    well_formed(log.standby == kNoMachine || log.standby < machines.size(), "a standby on no machine");
    for (const ReceiverStatus& each : log.receivers)
      well_formed(each.machine < machines.size() && each.report.reception <= Reception::hearing, "an odd receiver");
    for (const MachineId id : log.machines) well_formed(id < machines.size(), "a log on no machine");
  }
  well_formed(!findings.first || findings.first->node < nodes.size(), "a difference in no node");
  for (const auto& event : events) well_formed(event.kind <= decltype(event.kind)::recovery, "an unknown event");
}

std::optional<double> MachineStatus::headroom() const {
  std::optional<double> least;
  for (const Delivery& each : {measured.bytes_in, measured.bytes_out, measured.cores, measured.disk_bytes}) {
    if (!each.is_floor && each.limit > 0) least = std::clamp(1 - each.used / each.limit, 0.0, least.value_or(1));
  }
  return least;
}

const MachineStatus* Status::fullest_machine() const {
  const auto fullest =
      std::ranges::min_element(machines, {}, [](const MachineStatus& each) { return each.headroom().value_or(2); });
  return fullest != machines.end() && fullest->headroom() ? &*fullest : nullptr;
}

void Status::add_problem(Topic topic, std::string text) {
  topics[problems.size()] = topic;
  problems.push_back(std::move(text));
}

std::vector<std::string> Status::problems_about(Topic topic) const {
  std::vector<std::string> found;
  for (const auto& [place, about] : topics) {
    if (about == topic && place < problems.size()) found.push_back(problems[place]);
  }
  return found;
}

Round Status::progress() const {
  if (options.rerun && options.rerun->audit) return std::min(audited, options.rounds);
  Round least = kForever;
  for (const LogStatus& log : logs) least = std::min(least, log.is_feed ? kForever : log.committed);
  if (least != kForever) return least;
  for (const NodeStatus& node : nodes) least = std::min(least, node.report.round);
  return least == kForever ? 0 : least;
}

double Status::lag_s() const {
  if (state != RunState::running || options.clock.rate == 0) return 0;
  const Round due = std::min(std::min(scheduled, sampled) + output_lead, options.rounds);
  return static_cast<double>(due - std::min(due, progress())) / options.clock.rate;
}

std::vector<std::string> Status::silent_feeds() const {
  std::vector<std::string> names;
  for (const LogStatus& log : logs) {
    if (log.is_silent) names.push_back(log.name);
  }
  return names;
}

std::vector<RunSummary> Status::others_under_way() const {
  std::vector<RunSummary> others = runs;
  std::erase_if(others, [&](const RunSummary& other) {
    return other.run == run || !is_under_way(other.state) || phase != Phase::normal;
  });
  return others;
}

std::size_t Status::machines_up() const {
  return std::ranges::count_if(machines, [](const MachineStatus& each) { return each.machine.up; });
}

std::vector<MachineId> Status::standing_by() const {
  if (state != RunState::running) return {};
  std::vector<bool> works(machines.size());
  for (const NodeStatus& node : nodes) works.at(node.machine) = true;
  for (const LogStatus& log : logs) {
    for (const MachineId id : log.machines) works.at(id) = true;
  }
  std::vector<MachineId> idle;
  for (MachineId id = 0; id < machines.size(); ++id) {
    const MachineStatus& each = machines[id];
    if (!works[id] && each.machine.up && each.machine.cores > 0 && each.standing == Standing::in_service &&
        !each.straggler)
      idle.push_back(id);
  }
  return idle;
}

std::size_t Status::machines_down() const {
  return std::ranges::count_if(
      machines, [](const MachineStatus& each) { return !each.machine.up && each.standing == Standing::in_service; });
}

const char* word_for(RunState state) { return state == RunState::stopped ? "stopped" : state_name(state); }

std::string to_json(const std::vector<RunSummary>& runs) {
  return list_of(runs).dump(-1, ' ', false, Json::error_handler_t::replace);
}

std::string to_text(const std::vector<RunSummary>& runs) {
  std::string text;
  for (const RunSummary& run : runs) {
    text +=
        fmt::format("{:24} {:8} {:12.1f} MB\n", run.name, word_for(run.state), static_cast<double>(run.bytes) / 1e6);
  }
  return text;
}

std::string to_json(const Status& status) {
  Json json{{"state", state_name(status)},
            {"name", status.name},
            {"run", fmt::format("{:016x}", status.run)},
            {"stopped", status.state == RunState::stopped},
            {"failure", status.failure},
            {"logging", is_logging(status.state)},
            {"room_ends_in_s", status.room_s ? Json(*status.room_s) : Json()},
            {"bridge_s", status.bridge_s},
            {"retain", status.options.retain != kForever ? Json(status.options.retain) : Json()},
            {"problems", status.problems},
            {"notes", describe_leftovers(status)},
            {"coordinator", status.coordinator},
            {"rewinds", std::max(status.generation, 1U) - 1},
            {"checkpoint", status.checkpoint},
            {"scheduled", status.scheduled},
            {"scheduled_rate", status.options.clock.rate},
            {"round", status.progress()},
            {"lag_s", status.lag_s()},
            {"feed_lag_s", status.feed_lag_s},
            {"latency_s", status.options.clock.rate > 0 ? status.options.clock.latency_ms / 1000.0 : 0},
            {"held_back_by", to_json(status.held_back_by)},
            {"overloaded", status.overloaded},
            {"missing_capacity", status.missing_capacity},
            {"unix_ms", status.unix_ms},
            {"end_is_proven", !status.unproven},
            {"needs_recovery", status.phase != Phase::normal},
            {"open_runs", list_of(status.runs)},
            {"checkpoint_every", status.kept.stride},
            {"kept_checkpoints", status.kept.stretches.count()},
            {"pins", to_json(status.pins)},
            {"standing_by", names_of(status, status.standing_by())},
            {"racks", to_json(rack_loss(status))},
            {"rerun", rerun_of(status)},
            {"feeds_of", host_of(status)},
            {"history_bytes", history_bytes_of(status)}};
  for (const char* list : {"machines", "nodes", "links", "inputs", "outputs", "events"}) json[list] = Json::array();
  for (const MachineStatus& each : status.machines) {
    const auto& [machine, pid, free_bytes, standing, needed_for, page, straggler, is_released, has_lost, history_bytes,
                 needed_by, needed_log, measured] = each;
    const std::optional<double> headroom = each.headroom();
    if (standing == Standing::forgotten) continue;
    json["machines"].push_back({{"name", machine.name},
                                {"up", machine.up},
                                {"pid", pid},
                                {"address", machine.address},
                                {"rack", machine.rack},
                                {"free_bytes", free_bytes},
                                {"history_bytes", history_bytes},
                                {"drained", standing == Standing::drained},
                                {"needed_for", needed_for},
                                {"page", page},
                                {"headroom", headroom ? Json(*headroom) : Json()},
                                {"measured", to_json(measured)},
                                {"straggler", to_json(straggler)}});
  }
  for (const NodeStatus& node : status.nodes) json["nodes"].push_back(to_json(status, node));
  for (const auto& [link, occupancy, peak, id] : status.links) {
    json["links"].push_back({{"from", status.nodes.at(link.from).name},
                             {"to", status.nodes.at(link.to).name},
                             {"delay", link.delay},
                             {"bound", link.bound},
                             {"occupancy", occupancy},
                             {"peak", peak}});
  }
  for (const LogStatus& log : status.logs) json[log.is_feed ? "inputs" : "outputs"].push_back(to_json(status, log));
  for (const auto& [unix_ms, kind, text, run] : status.events) {
    constexpr std::array kKinds{"note", "failure", "recovery"};
    json["events"].push_back({{"unix_ms", unix_ms}, {"kind", kKinds.at(static_cast<int>(kind))}, {"text", text}});
  }
  return json.dump(-1, ' ', false, Json::error_handler_t::replace);
}

std::string describe(const Status& status, const Discrepancy& difference, bool after_gap) {
  const std::string& node = status.nodes.at(difference.node).name;
  switch (difference.kind) {
    case Discrepancy::Kind::output:
      return fmt::format("an output of node {} first differs in round {}", node, difference.round);
    case Discrepancy::Kind::state:
      return fmt::format("node {} has another state after round {}", node, difference.round);
    default:
      if (after_gap)
        return fmt::format("node {} differs in round {}; the cause is there, or before it", node, difference.round);
      return fmt::format("node {} is the first to differ, in round {}", node, difference.round);
  }
}

std::string first_few(std::vector<std::string> names) {
  constexpr std::size_t kMostNamed = 8;
  const std::size_t more = names.size() - std::min(names.size(), kMostNamed);
  names.resize(names.size() - more);
  return fmt::format("{}{}", fmt::join(names, ", "), more > 0 ? fmt::format(" and {} more", more) : "");
}

std::string describe_logging(const Status& status) {
  const std::string room = status.room_s ? "; the room for them ends in " + roughly(*status.room_s) : "";
  return fmt::format("its feeds are logged until `tidelock stop --run {}`{}", status.name, room);
}

std::string headline(const Status& status) {
  if (status.phase != Phase::normal) return "the cluster waits to be recovered from its disks";
  if (status.run == 0) return "no graph has been submitted";
  return fmt::format("{}: {}, round {}", status.name,
                     status.state == RunState::stopped ? "stopped" : state_name(status), status.progress());
}

std::string head_count(const Status& status) {
  const auto known =
      std::ssize(status.machines) - std::ranges::count(status.machines, Standing::forgotten, &MachineStatus::standing);
  return fmt::format("{} of {} machines up, {} nodes, {} rewinds, checkpoint at round {}", status.machines_up(), known,
                     status.nodes.size(), std::max(status.generation, 1U) - 1, status.checkpoint);
}

std::string to_text(const Status& status) {
  constexpr std::size_t kMostLogs = 12;
  std::string text = fmt::format("{}\n{}\n", headline(status), head_count(status));
  const std::size_t hidden = status.logs.size() - std::min(status.logs.size(), kMostLogs);
  if (hidden > 0) text += fmt::format("  ({} more in --json)\n", hidden);
  for (const LogStatus& log : std::span(status.logs).subspan(hidden)) {
    text +=
        fmt::format("  {:6} {:20} {} {:>12}  on {}\n", log.is_feed ? "feed" : "output", log.name,
                    log.is_feed ? "acked" : "saved", log.committed, fmt::join(names_of(status, log.machines), ", "));
  }
  text += describe_flags(status);
  text += describe_options(status);
  for (const std::string& line : describe_leftovers(status)) text += line + '\n';
  for (const MachineStatus& each : status.machines) {
    if (each.standing != Standing::drained) continue;
    text += fmt::format("machine {} is {}{}\n", each.machine.name,
                        each.needed_for.empty() ? "drained" : "draining, and still needed for ", each.needed_for);
  }
  if (const RackLoss loss = rack_loss(status); loss.racks > 0 || status.machines.size() >= Code::kLeastCoded)
    text += fmt::format("racks: {}\n", loss.to_text());
  if (const std::vector<MachineId> idle = status.standing_by(); !idle.empty())
    text +=
        fmt::format("standing by, with no node and no log of this run: {}\n", fmt::join(names_of(status, idle), ", "));
  if (const auto& rerun = status.options.rerun) {
    text += fmt::format("{} rounds {} up to {} of run {}\n", rerun->audit ? "audits" : "replays", rerun->span.first,
                        rerun->span.end, rerun->source_name);
  }
  if (const auto& guest = status.options.guest)
    text +=
        fmt::format("follows {} of run {}, from round {}\n", first_few(guest->feeds), guest->host_name, guest->from);
  if (status.findings.first) text += fmt::format("different: {}\n", describe(status, *status.findings.first, true));
  for (const auto& [name, pin] : status.pins) {
    text += fmt::format("pin {} keeps rounds {} up to {}\n", name, pin.span.first, pin.span.end);
  }
  for (const RunSummary& run : status.others_under_way()) {
    text += has_failed(run.state) ? fmt::format("run {} has failed, but still logs its feeds\n", run.name)
                                  : fmt::format("run {} is {}\n", run.name, word_for(run.state));
  }
  const auto live = std::ranges::find_if(status.machines, [](const MachineStatus& each) { return each.machine.up; });
  if (live != status.machines.end() && status.state == RunState::running) text += fmt::format("page: {}\n", live->page);
  if (const MachineStatus* fullest = status.fullest_machine(); fullest != nullptr && status.state == RunState::running)
    text +=
        fmt::format("headroom: least on {}, with {:.0f}% unused\n", fullest->machine.name, 100 * *fullest->headroom());
  if (status.overloaded) {
    text += fmt::format("overloaded: it goes as fast as it can, and lacks the capacity for {:.0f}% of its schedule\n",
                        100 * status.missing_capacity);
  }
  if (status.state == RunState::running && status.options.clock.pacing == Pacing::elastic)
    text += describe_clocks(status);
  if (const auto& by = status.held_back_by)
    text += fmt::format("held back by {} {}, which {}\n", by->kind, by->name, by->reason);
  if (!status.failure.empty()) text += fmt::format("failure: {}\n", status.failure);
  if (status.state == RunState::failed_but_logging) text += describe_logging(status) + '\n';
  for (const std::string& problem : status.problems) text += fmt::format("problem: {}\n", problem);
  return text;
}

}  // namespace tidelock
