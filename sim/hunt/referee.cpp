#include "hunt/referee.hpp"

#include "world/violation.hpp"

namespace tidelock::sim {

Referee::Referee(SimCluster& cluster, const Scenario& scenario)
    : cluster_(cluster),
      scenario_(scenario),
      shape_(cut_shape(scenario.graph)),
      drives_(cluster),
      frames_(scenario.graph.log_count(), Buffers(scenario.options.rounds)),
      confirmed_(frames_.size()),
      shown_(frames_.size()),
      reference_(scenario.graph, cluster.workload().catalog,
                 [this](LogId feed, Round round, std::span<std::byte> to) {
                   std::ranges::copy(frames_[feed][round].view(), to.begin());
                 }),
      executions_(scenario.graph.nodes.size()) {
  cluster.workload().on_turn = std::bind_front(&Referee::check_links, this);
  cluster.workload().on_input = [this](NodeId node, Round round, ByteView frame) {
    const std::vector<LogSpec>& feeds = scenario_.graph.feeds;
    confirm(std::ranges::find(feeds, node, &LogSpec::node) - feeds.begin(), round, frame, "its node");
  };
  run_reference();
}

void Referee::compare(LogId log, Round round, ByteView frame, const char* who) {
  Buffer& first = frames_[log].at(round);
  if (first.empty()) first = Buffer::copy_of(frame);
  check(std::ranges::equal(first.view(), frame), "same-bytes", "{} has other bytes for round {} of {}", who, round,
        scenario_.graph.log(log).name);
}

void Referee::confirm(LogId log, Round round, ByteView frame, const char* who) {
  check(drives_.was_saved(log, round, frame), "two-drives", "{} was given round {} of {} before enough drives had it",
        who, round, scenario_.graph.log(log).name);
  if (scenario_.options.sources.contains(log)) on_sourced_frame(log, round, frame);
  compare(log, round, frame, who);
  confirmed_[log] = std::max(confirmed_[log], round + 1);
  if (scenario_.graph.is_feed(log)) run_reference();
}

void Referee::confirm_status(const Status& status) {
  for (LogId log = 0; log < status.logs.size(); ++log) {
    for (; shown_[log] < status.logs[log].committed; ++shown_[log]) {
      check(drives_.was_saved(log, shown_[log], std::nullopt), "two-drives",
            "status counts round {} of {} before enough drives had it", shown_[log], status.logs[log].name);
    }
    confirmed_[log] = std::max(confirmed_[log], shown_[log]);
  }
  // It is the least over the parts, so it must be true of one.
  std::set<PartId> unsafe;
  for (NodeId node = 0; status.checkpoint != 0 && node < shape_.part.size(); ++node) {
    if (!drives_.snapshot_synced_twice(status.checkpoint, node)) unsafe.insert(shape_.part[node]);
  }
  check(unsafe.size() < shape_.parts, "two-drives", "status counts checkpoint {} before two drives had it",
        status.checkpoint);
  for (const LinkStatus& link : status.links) {
    check(link.peak <= link.spec.bound, "bound", "status shows {} frames on a link", link.peak);
  }
}

void Referee::run_reference() {
  const Graph& graph = scenario_.graph;
  for (Round round = reference_.round(); round < scenario_.options.rounds; ++round) {
    for (LogId feed = 0; graph.is_feed(feed); ++feed) {
      if (frames_[feed][round].empty()) return;
    }
    reference_.step();
    for (std::uint32_t output = 0; output < graph.outputs.size(); ++output) {
      compare(graph.log_of_output(output), round, reference_.output(output), "the reference");
    }
  }
}

void Referee::note_generation() {
  const Plan& plan = cluster_.plan();
  for (NodeId node = 0; node < executions_.size(); ++node) {
    const Execution fresh{shape_.round_at(node, plan.cuts[shape_.part[node]])};
    executions_[node].try_emplace(plan.cell_with(node).began, fresh).first->second.last = plan.generation;
  }
}

// From the rounds that the two ends have really run, whatever any ring's counters say. A node may rely on each cell of
// its neighbour with which it has shared a generation, and on no other.
void Referee::check_links(NodeId node, const Assignment& assignment, Round round) {
  Execution& own = executions_[node].at(assignment.generation);
  own.round = round;
  if (!assignment.ports.empty() && assignment.ports[0].ring.borrows) ++borrowing_turns_;
  const auto round_of = [&](NodeId neighbour) {
    Round furthest = 0;
    for (const auto& [cell, execution] : executions_[neighbour]) {
      if (cell <= own.last && execution.last >= assignment.generation) furthest = std::max(furthest, execution.round);
    }
    return furthest;
  };
  const Graph& graph = scenario_.graph;
  for (const LinkId id : graph.nodes[node].links) {
    const LinkSpec& link = graph.links[id];
    check(round + link.delay <= round_of(link.to) + link.bound, "bound", "link {} holds over {} frames", id,
          link.bound);
  }
  for (const LinkId id : graph.nodes[node].inputs) {
    const LinkSpec& link = graph.links[id];
    check(round <= round_of(link.from) + link.delay, "bound", "link {} gave a frame that was never written", id);
  }
}

Round Referee::saved_end_of_tail(LogId log) const {
  const Tail& tail = cluster_.plan().logs[log].tail;
  Round end = tail.first;
  while (drives_.was_redundant({log, tail.epoch}, end)) ++end;
  return end;
}

std::vector<RoundSet> Referee::short_of(const Drives::Losses& losses) const {
  std::vector<RoundSet> rounds = drives_.held(losses);
  for (LogId log = 0; log < rounds.size(); ++log) {
    const LogLayout& layout = cluster_.plan().logs[log];
    rounds[log] = rounds[log].missing({layout.trimmed, confirmed_[log]});
    // The plan owns that it must make these again. Once it has, they count like any others.
    const Round owed_end = std::min(layout.least_sure_end(), confirmed_[log]);
    for (Round round = layout.tail.first; round < owed_end; ++round) {
      if (!drives_.was_redundant({log, layout.tail.epoch}, round)) rounds[log].remove({round, round + 1});
    }
  }
  return rounds;
}

void Referee::check_nothing_lost() const {
  std::vector<RoundSet> lost = unreadable();
  for (LogId log = 0; log < lost.size(); ++log) {
    const LogLayout& layout = cluster_.plan().logs[log];
    check(lost[log].empty(), "never-lost", "{} has no copy of rounds {}", layout.title(), lost[log].to_string());
  }
}

}  // namespace tidelock::sim
