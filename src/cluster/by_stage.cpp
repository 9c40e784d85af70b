#include "cluster/by_stage.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace tidelock {
namespace {

constexpr std::size_t kWorstFeeds = 12;

// By node, in the order in which the stages first occur.
std::vector<NodeId> number_stages(const Status& status) {
  std::map<std::string_view, NodeId> numbers;
  std::vector<NodeId> stages;
  for (const NodeStatus& node : status.nodes)
    stages.push_back(numbers.try_emplace(node.stage, numbers.size()).first->second);
  return stages;
}

double off_centre(const LinkStatus& link) {
  return std::abs(static_cast<double>(link.occupancy) / link.spec.bound - 0.5);
}

void join_nodes(Status& status) {
  const std::vector<NodeId> stages = number_stages(status);
  std::map<NodeId, std::vector<NodeStatus>> members;
  for (NodeId node = 0; node < stages.size(); ++node) members[stages[node]].push_back(status.nodes[node]);
  status.nodes.clear();
  for (const auto& [stage, nodes] : members) {
    const auto health = [](const NodeStatus& node) { return std::pair(node.report.pid != 0, node.report.round); };
    NodeStatus& worst = status.nodes.emplace_back(*std::ranges::min_element(nodes, {}, health));
    if (nodes.size() > 1) worst.name = fmt::format("{} x {}", nodes.size(), worst.stage);
    worst.report.processes = 1;
    for (const NodeStatus& node : nodes) worst.report.processes += std::max(node.report.processes, 1U) - 1;
  }
  for (LinkStatus& link : status.links)
    std::tie(link.spec.from, link.spec.to) = std::pair(stages[link.spec.from], stages[link.spec.to]);
  for (LogStatus& log : status.logs) log.node = stages[log.node];
  if (status.findings.first) status.findings.first->node = stages[status.findings.first->node];
}

void keep_worst_feeds(std::vector<LogStatus>& logs) {
  std::ranges::stable_sort(logs, {}, [](const LogStatus& log) {
    return std::tuple(log.is_feed, log.open && log.no_copy.empty(), log.one_copy.empty(),
                      log.is_feed ? log.committed : 0);
  });
  logs.resize(std::min(logs.size(), std::ranges::count(logs, false, &LogStatus::is_feed) + kWorstFeeds));
}

}  // namespace

void keep_telling_links(Status& status, const std::string& machine) {
  if (!has_many_links(status)) return;
  const std::vector<NodeId> stages = number_stages(status);
  const auto is_own = [&](const LinkStatus& link) {
    return status.machines[status.nodes[link.spec.from].machine].machine.name == machine;
  };
  std::map<std::pair<NodeId, NodeId>, LinkStatus> telling;
  for (const LinkStatus& link : status.links) {
    LinkStatus& worst = telling.try_emplace({stages[link.spec.from], stages[link.spec.to]}, link).first->second;
    if (off_centre(link) > off_centre(worst)) worst = link;
  }
  std::erase_if(status.links, std::not_fn(is_own));
  for (const auto& [ends, link] : telling) {
    if (!is_own(link)) status.links.push_back(link);
  }
}

std::string to_page_json(Status status) {
  const nlohmann::json size{{"nodes", status.nodes.size()}, {"links", status.link_count}, {"logs", status.logs.size()}};
  if (has_many_links(status)) {
    keep_telling_links(status, {});
    join_nodes(status);
    keep_worst_feeds(status.logs);
  }
  nlohmann::json json = nlohmann::json::parse(to_json(status));
  json.erase("standing_by");  // It is worked out from the nodes.
  json["size"] = size;
  return json.dump();
}

}  // namespace tidelock
