#include "client/audit_verdict.hpp"

#include "graph/cut.hpp"

namespace tidelock {

Verdict verdict_of(const Graph& graph, Rounds span, const std::vector<Status>& pieces) {
  const Rerun& first = pieces.front().options.rerun.value();
  const Status& last = pieces.back();
  const std::optional<Discrepancy>& difference = last.findings.first;
  Compared compared;
  for (const Status& piece : pieces) {
    compared.add(piece.findings.compared);
    const Round cut = piece.options.rerun.value().cut();
    if (&piece != &pieces.front()) compared.seams[cut / piece.options.stride] = cut;
  }
  const CutShape shape = cut_shape(graph);
  Claim claim{span};
  for (NodeId node = 0; node < graph.nodes.size(); ++node) {
    const Round end = std::min(last.options.rerun.value().ends.at(node), difference ? difference->round : kForever);
    claim.ran.push_back({shape.round_at(node, first.cuts.at(shape.part[node])), end});
  }
  if (!difference) return Verdict::judge(graph, claim, compared);
  return Verdict::different(describe(last, *difference, !compared.without_fingerprints(claim.ran).empty()));
}

}  // namespace tidelock
