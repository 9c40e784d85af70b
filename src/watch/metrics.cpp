#include "watch/metrics.hpp"

#include <fmt/format.h>

namespace tidelock {
namespace {

// The text format. Label values need no escaping, since they are names from a graph file.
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

void add_cluster(Exposition& out, const Status& status) {
  const auto total = [&](RoundSet LogStatus::*rounds) {
    Round count = 0;
    for (const LogStatus& log : status.logs) {
      for (const Rounds run : (log.*rounds).runs()) count += run.end - run.first;
    }
    return count;
  };
  const auto closed = std::ranges::count(status.logs, false, &LogStatus::open);
  out.single("running", "Whether an observation is running.", int{status.state == RunState::running});
  out.single("failed", "Whether the last observation failed.", int{status.state == RunState::failed});
  out.single("rounds_total", "Rounds that every output has saved.", status.progress());
  out.single("scheduled_rounds_per_second", "The rate of the schedule; 0 for none.", status.options.clock.rate);
  out.single("lag_seconds", "How far the saved output is behind the schedule.", status.lag_s());
  out.single("checkpoint_round", "The round that a failure now would rewind to.", status.checkpoint);
  out.single("rewinds_total", "Times that the graph went back to a checkpoint.", std::max(status.generation, 1U) - 1);
  out.single("machines_up", "Machines that the coordinator hears.", status.machines_up());
  out.single("machines_down", "Machines in service that it no longer hears.", status.machines_down());
  out.single("closed_logs", "Feeds and outputs that take no frames just now.", closed);
  out.single("one_copy_rounds", "Saved rounds that only one live machine has.", total(&LogStatus::one_copy));
  out.single("no_copy_rounds", "Saved rounds that no live machine has.", total(&LogStatus::no_copy));
  std::uint32_t segments = 0;
  for (const LogStatus& log : status.logs) segments += log.one_copy_segments;
  out.single("one_copy_segments", "Log segments of which some part is on only one live machine.", segments);
}

void add_nodes(Exposition& out, const Status& status, MachineId self) {
  Labelled<NodeReport> nodes;
  for (const NodeStatus& node : status.nodes) {
    if (node.machine == self) nodes.emplace_back(fmt::format(R"(node="{}")", node.name), &node.report);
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

void add_links(Exposition& out, const Status& status, MachineId self) {
  Labelled<LinkStatus> links;
  for (LinkId id = 0; id < status.links.size(); ++id) {
    const LinkStatus& link = status.links[id];
    const NodeStatus& writer = status.nodes.at(link.spec.from);
    if (writer.machine != self) continue;
    links.emplace_back(
        fmt::format(R"(link="{}",from="{}",to="{}")", id, writer.name, status.nodes.at(link.spec.to).name), &link);
  }
  out.each("link_occupancy_frames", "Frames handed to the link and not yet read.", links, &LinkStatus::occupancy);
  out.each("link_peak_frames", "The highest occupancy of the whole run.", links, &LinkStatus::peak);
  out.each("link_bound_frames", "The most that the link may hold.", links,
           [](const LinkStatus& link) { return link.spec.bound; });
}

void add_logs(Exposition& out, const Status& status, MachineId self) {
  Labelled<LogStatus> feeds, outputs;
  for (const LogStatus& log : status.logs) {
    if (log.machines.at(0) != self) continue;
    (log.is_feed ? feeds : outputs)
        .emplace_back(fmt::format(R"({}="{}")", log.is_feed ? "feed" : "output", log.name), &log);
  }
  out.each("feed_acked_rounds_total", "Rounds of the feed that are on two disks.", feeds, &LogStatus::committed);
  out.each("output_saved_rounds_total", "Rounds of the output that are on two disks.", outputs, &LogStatus::committed);
}

}  // namespace

std::string to_metrics(const MachineFigures& machine, const Status* status) {
  Exposition out;
  out.single("coordinator_reachable", "Whether this agent got the cluster's status.", int{status != nullptr});
  out.single("disk_free_bytes", "Room left for logs and checkpoints on this machine.", machine.free_bytes);
  out.histogram("ack_latency_seconds", "From a fed frame's arrival here until it is on two disks.",
                machine.latencies.feeds);
  out.histogram("save_latency_seconds", "From an output frame's arrival here until it is on two disks.",
                machine.latencies.outputs);
  if (status == nullptr) return out.text;

  const auto self = std::ranges::find(status->machines, machine.name, [](auto& each) { return each.machine.name; });
  add_cluster(out, *status);
  for (const auto add : {add_nodes, add_links, add_logs}) add(out, *status, self - status->machines.begin());
  return out.text;
}

}  // namespace tidelock
