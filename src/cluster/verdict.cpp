#include "cluster/verdict.hpp"

#include <fmt/format.h>

namespace tidelock {
namespace {

std::string counted(std::size_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

// Nothing if the evidence covers the claim.
std::string what_is_missing(const Graph& graph, const Claim& claim, const Compared& compared) {
  if (claim.span.empty()) return "there is no round that every output runs";
  for (LogId log = graph.log_of_output(0); log < graph.log_count(); ++log) {
    if (const RoundSet rounds = compared.left_out(log, claim.span); !rounds.empty())
      return fmt::format("output {} was not compared in rounds {}", graph.log(log).name, rounds.to_string());
  }
  // A state that had gone astray would be put right there, perhaps before any output showed it.
  if (const RoundSet cuts = compared.open_seams(graph.nodes.size()); !cuts.empty())
    return "it went on from checkpoints that it was not seen to reach, at rounds " + cuts.to_string();
  if (!graph.outputs.empty()) return {};
  const RoundSet rounds = compared.without_fingerprints(claim.ran).within(claim.span);
  if (rounds.empty() && claim.ran.size() == graph.nodes.size()) return {};
  return "the graph has no output, and some nodes have no fingerprints of rounds " + rounds.to_string();
}

std::string grounds_of(const Graph& graph, const Claim& claim, const Compared& compared) {
  std::string text = fmt::format("compared: {}, in every round from {} up to {}\n",
                                 counted(graph.outputs.size(), "output"), claim.span.first, claim.span.end);
  if (!compared.fingerprints.empty()) {
    const RoundSet gaps = compared.without_fingerprints(claim.ran);
    text += fmt::format("compared: the fingerprints of {}, {}\n", counted(graph.nodes.size(), "node"),
                        gaps.empty() ? "in every round that they ran" : "but not all in rounds " + gaps.to_string());
  }
  if (const Round count = compared.checkpoints(graph.nodes.size()).count(); count > 0) {
    text += fmt::format("compared: every node's state at {}", counted(count, "checkpoint"));
    text += compared.seams.empty() ? "\n" : fmt::format(", with the {} that it went on from\n", compared.seams.size());
  }
  return text;
}

}  // namespace

Verdict Verdict::judge(const Graph& graph, const Claim& claim, const Compared& compared) {
  const std::string missing = what_is_missing(graph, claim, compared);
  if (!missing.empty()) return {Kind::unknown, "could not tell: " + missing, missing};
  return {Kind::identical, "identical", {}, grounds_of(graph, claim, compared)};
}

}  // namespace tidelock
