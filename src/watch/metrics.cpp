#include "watch/metrics.hpp"

#include <fmt/format.h>

#include "cluster/by_stage.hpp"

namespace tidelock {
namespace {

// The text format. Label values need no escaping, since they are names of runs and from graph files.
class Exposition {
 public:
  void family(std::string_view name, std::string_view type, std::string_view help) {
    text += fmt::format("# HELP tidelock_{0} {2}\n# TYPE tidelock_{0} {1}\n", name, type, help);
  }
  void sample(std::string_view name, std::string_view labels, auto value) {
    text += labels.empty() ? fmt::format("tidelock_{} {}\n", name, value)
                           : fmt::format("tidelock_{}{{{}}} {}\n", name, labels, value);
  }
  void single(std::string_view name, std::string_view help, auto value) {
    family(name, type_of(name), help);
    sample(name, "", value);
  }
  // One sample for each of `items`, which are pairs of labels and something to measure.
  void each(std::string_view name, std::string_view help, const auto& items, auto measure) {
    family(name, type_of(name), help);
    for (const auto& [labels, item] : items) sample(name, labels, std::invoke(measure, *item));
  }
  void histogram(const std::string& name, std::string_view help, const LatencyHistogram& latency) {
    family(name, "histogram", help);
    std::uint64_t count = 0;
    for (std::size_t i = 0; i < latency.frames.size(); ++i) {
      const auto& bounds = LatencyHistogram::kBounds;
      const std::string bound = i < bounds.size() ? fmt::to_string(to_seconds(bounds[i])) : "+Inf";
      sample(name + "_bucket", fmt::format(R"(le="{}")", bound), count += latency.frames[i]);
    }
    sample(name + "_sum", "", latency.sum_s);
    sample(name + "_count", "", count);
  }

  std::string text;

 private:
  static std::string_view type_of(std::string_view name) { return name.ends_with("_total") ? "counter" : "gauge"; }
};

template <class T>
using Labelled = std::vector<std::pair<std::string, const T*>>;

// A plugin may call its stage anything.
std::string escaped(const std::string& text) {
  std::string safe;
  for (const char letter : text)
    safe += letter == '\n' ? "\\n" : letter == '"' || letter == '\\' ? std::string{'\\', letter} : std::string{letter};
  return safe;
}

std::string label_of(const std::string& run) { return fmt::format(R"(run="{}")", run); }

// Of every run, by what `tidelock runs` calls its state.
void add_all_runs(Exposition& out, const Status& status) {
  out.family("runs", "gauge", "The runs that the cluster keeps.");
  for (const std::string_view state : {"starting", "running", "done", "stopped", "failed"}) {
    const auto count =
        std::ranges::count(status.runs, state, [](const RunSummary& run) { return word_for(run.state); });
    out.sample("runs", fmt::format(R"(state="{}")", state), count);
  }
  std::uint64_t bytes = 0;
  for (const RunSummary& run : status.runs) bytes += run.bytes;
  out.single("stored_bytes", "What the logs of all runs take, with all their copies.", bytes);
  out.single("runs_in_doubt", "Runs, besides the one submitted last, that may lack redundancy.",
             status.others_in_doubt);
  out.family("failed", "gauge", "Whether the run has failed.");
  for (const RunSummary& run : status.runs) {
    const bool failed = has_failed(run.state);
    if (failed || run.state < RunState::done || run.run == status.run)
      out.sample("failed", label_of(run.name), int{failed});
  }
}

bool waits_to_begin(const Status& status) {
  const std::optional<Guest>& guest = status.options.guest;
  const bool is_due = guest && (status.options.clock.rate == 0 || status.scheduled > guest->from);
  return guest && status.lag_s() == 0 && std::ranges::none_of(status.logs, [&](const LogStatus& log) {
           return log.committed > guest->from && (!log.is_feed || (is_due && guest->follows(log.name)));
         });
}

void add_runs(Exposition& out, const Labelled<Status>& runs) {
  const auto total = [](auto measure) {
    return [measure](const Status& status) {
      std::uint64_t sum = 0;
      for (const LogStatus& log : status.logs) sum += measure(log);
      return sum;
    };
  };
  out.each("running", "Whether the run is running.", runs,
           [](const Status& status) { return int{status.state == RunState::running}; });
  out.each("waiting", "Whether it is a guest whose first round has yet to come.", runs,
           [](const Status& status) { return int{waits_to_begin(status)}; });
  out.each("logging", "Whether its feeds are being logged, which they also are after its graph has failed.", runs,
           [](const Status& status) { return int{is_logging(status.state)}; });
  out.family("room_seconds", "gauge", "For how much longer the disks can take the feeds of a run that has failed.");
  for (const auto& [labels, status] : runs) {
    if (status->room_s) out.sample("room_seconds", labels, *status->room_s);
  }
  out.each("expiring", "Whether the run is about to outlast its delay model, or has.", runs,
           [](const Status& status) { return int{status.expiring}; });
  out.each("rounds_total", "Rounds that every output has saved.", runs, &Status::progress);
  out.each("scheduled_rounds_per_second", "The rate of the schedule; 0 for none.", runs,
           [](const Status& status) { return status.options.clock.rate; });
  out.each("lag_seconds", "How far the saved output is behind the schedule.", runs, &Status::lag_s);
  out.each("overloaded", "Whether the run is too slow for its schedule, with no one machine to blame.", runs,
           [](const Status& status) { return int{status.overloaded}; });
  out.each("missing_capacity", "The share of its schedule that an overloaded run lacks the capacity for.", runs,
           &Status::missing_capacity);
  out.each("checkpoint_round", "The round that a failure now would rewind to.", runs, &Status::checkpoint);
  out.each("rewinds_total", "Times that the graph went back to a checkpoint.", runs,
           [](const Status& status) { return std::max(status.generation, 1U) - 1; });
  out.each("closed_logs", "Feeds and outputs that take no frames just now.", runs,
           total([](const LogStatus& log) { return int{!log.open}; }));
  out.each("flagged_rounds_total", "Rounds of feeds that have flags for samples that nobody could send.", runs,
           total([](const LogStatus& log) { return log.flagged; }));
  out.each("bridge_seconds", "For how long the receivers have room to wait; 0 if there are none.", runs,
           &Status::bridge_s);
  out.each(
      "unlogged_seconds", "For how long the oldest sample has waited on a receiver.", runs, [](const Status& status) {
        return status.logs.empty() ? 0 : std::ranges::max_element(status.logs, {}, &LogStatus::unlogged_s)->unlogged_s;
      });
  const auto of_receivers = [&](std::uint64_t ReceiverReport::*bytes) {
    return total([bytes](const LogStatus& log) {
      std::uint64_t sum = 0;
      for (const ReceiverStatus& each : log.receivers) sum += each.report.*bytes;
      return sum;
    });
  };
  out.each("unlogged_bytes", "Samples that wait on receivers.", runs, of_receivers(&ReceiverReport::unlogged_bytes));
  out.each("kept_bytes", "Samples that the logs did not take, and that receivers keep.", runs,
           of_receivers(&ReceiverReport::kept_bytes));
  out.each("dropped_bytes", "Samples that receivers gave up for want of room.", runs,
           of_receivers(&ReceiverReport::dropped_bytes));
  out.family("silent_feeds", "gauge", "Feeds that get no samples while others do. A label names the first few.");
  for (const auto& [labels, status] : runs) {
    const std::vector<std::string> names = status->silent_feeds();
    out.sample("silent_feeds", fmt::format(R"({},feeds="{}")", labels, first_few(names)), names.size());
  }
  out.each("one_copy_rounds", "Saved rounds that the loss of one more machine could destroy.", runs,
           total([](const LogStatus& log) { return log.one_copy.count(); }));
  out.each("no_copy_rounds", "Saved rounds that cannot be read from the live machines.", runs,
           total([](const LogStatus& log) { return log.no_copy.count(); }));
  out.each("one_copy_segments", "Log segments of which the loss of one more machine could destroy a part.", runs,
           total([](const LogStatus& log) { return log.one_copy_segments; }));
}

void add_nodes(Exposition& out, const Labelled<Status>& runs, MachineId self) {
  Labelled<NodeReport> nodes;
  for (const auto& [run, status] : runs) {
    for (const NodeStatus& node : status->nodes) {
      if (node.machine == self) nodes.emplace_back(fmt::format(R"({},node="{}")", run, node.name), &node.report);
    }
  }
  out.each("node_rounds_total", "Rounds that the node has finished.", nodes, &NodeReport::round);
  out.each("node_rounds_per_second", "The rate of the node's clock.", nodes, &NodeReport::rate);
  out.each("node_capacity_rounds_per_second", "How fast it could run if it never waited.", nodes,
           &NodeReport::capacity);
  out.each("node_ticks_total", "Wake-ups of the node's clock.", nodes, &NodeReport::ticks);
  out.each("node_stalled_ticks_total", "Wake-ups at which a link kept a due round from running.", nodes,
           &NodeReport::stalled_ticks);
  out.each("node_restarts_total", "The node's processes after its first.", nodes,
           [](const NodeReport& node) { return std::max(node.processes, 1U) - 1; });
}

// Of very many, those from one node to one stage are added up.
void add_links(Exposition& out, const Labelled<Status>& runs, MachineId self) {
  struct Sum {
    std::uint64_t occupancy = 0;
    std::uint64_t peak = 0;
    std::uint64_t bound = 0;
  };
  std::map<std::string, Sum> sums;
  for (const auto& [run, status] : runs) {
    for (const LinkStatus& link : status->links) {
      const NodeStatus& writer = status->nodes.at(link.spec.from);
      if (writer.machine != self) continue;
      const NodeStatus& reader = status->nodes.at(link.spec.to);
      Sum& sum = sums[has_many_links(*status)
                          ? fmt::format(R"({},from="{}",to_stage="{}")", run, writer.name, escaped(reader.stage))
                          : fmt::format(R"({},link="{}",from="{}",to="{}")", run, link.id, writer.name, reader.name)];
      sum = {sum.occupancy + link.occupancy, sum.peak + link.peak, sum.bound + link.spec.bound};
    }
  }
  Labelled<Sum> links;
  for (const auto& [labels, sum] : sums) links.emplace_back(labels, &sum);
  out.each("link_occupancy_frames", "Frames handed to the link and not yet read.", links, &Sum::occupancy);
  out.each("link_peak_frames", "The highest occupancy of the whole run.", links, &Sum::peak);
  out.each("link_bound_frames", "The most that the link may hold.", links, &Sum::bound);
}

void add_logs(Exposition& out, const Labelled<Status>& runs, MachineId self) {
  Labelled<LogStatus> feeds, outputs;
  for (const auto& [run, status] : runs) {
    for (const LogStatus& log : status->logs) {
      if (log.machines.at(0) != self) continue;
      (log.is_feed ? feeds : outputs)
          .emplace_back(fmt::format(R"({},{}="{}")", run, log.is_feed ? "feed" : "output", log.name), &log);
    }
  }
  out.each("feed_acked_rounds_total", "Rounds of the feed that a quorum has synced.", feeds, &LogStatus::committed);
  out.each("output_saved_rounds_total", "Rounds of the output that a quorum has synced.", outputs,
           &LogStatus::committed);
}

}  // namespace

std::string to_metrics(const MachineFigures& machine, std::span<const Status> statuses) {
  Exposition out;
  out.single("coordinator_reachable", "Whether this agent got the cluster's status.", int{!statuses.empty()});
  out.single("coordinator_lacks_etcd", "Whether the coordinator says that etcd does not answer, or takes no writes.",
             int{machine.coordinator_lacks_etcd});
  out.single("needs_recovery", "Whether the cluster waits for `tidelock recover`.", int{machine.needs_recovery});
  out.single("disk_free_bytes", "Room left for logs and checkpoints on this machine.", machine.free_bytes);
  out.histogram("ack_latency_seconds", "From a fed frame's arrival here until a quorum has synced it.",
                machine.latencies.feeds);
  out.histogram("save_latency_seconds", "From an output frame's arrival here until a quorum has synced it.",
                machine.latencies.outputs);
  if (statuses.empty()) return out.text;

  const Status& last = statuses.front();
  out.single("machines_up", "Machines that the coordinator hears.", last.machines_up());
  out.single("machines_down", "Machines in service that it no longer hears.", last.machines_down());
  out.family("headroom", "gauge", "The unused share of this machine's fullest resource, if it has shown any limit.");
  for (const MachineStatus& each : last.machines) {
    if (each.machine.name == machine.name && each.headroom()) out.sample("headroom", "", *each.headroom());
  }
  out.family("straggler_percent_kept", "gauge", "How much of its work is left to a machine that held the others back.");
  for (const MachineStatus& each : last.machines) {
    if (!each.straggler) continue;
    const auto labels = fmt::format(R"(machine="{}",symptom="{}")", each.machine.name, each.straggler->symptom_name());
    out.sample("straggler_percent_kept", labels, each.straggler->percent_kept);
  }
  if (last.phase != Phase::normal) return out.text;

  Labelled<Status> runs;
  for (const Status& status : statuses) {
    if (status.run != 0) runs.emplace_back(label_of(status.name), &status);
  }
  const auto self = std::ranges::find(last.machines, machine.name, [](auto& each) { return each.machine.name; });
  add_all_runs(out, last);
  add_runs(out, runs);
  for (const auto add : {add_nodes, add_links, add_logs}) add(out, runs, self - last.machines.begin());
  return out.text;
}

}  // namespace tidelock
