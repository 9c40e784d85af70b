#include "radio/ms/order_history.hpp"

#include <fmt/format.h>

#include "radio/cli/logged_corrections.hpp"
#include "radio/correlator/first_orders.hpp"
#include "radio/stages/filter_bank.hpp"

namespace tidelock::radio {

std::vector<std::string> order_history(const ClusterLocation& cluster, const Graph& graph, Rounds sampled) {
  const auto correlator = Correlator::in(graph);
  auto [cut, logged] = logged_corrections(cluster, graph, sampled);

  const auto holds_from = [](const LoggedOrder& order) { return std::max(order.round, order.correction().from); };
  LoggedOrders earlier = logged;
  std::erase_if(earlier, [&](const LoggedOrder& order) { return order.round > sampled.first; });
  std::vector<std::string> lines = corrections_in_force(graph, &earlier, sampled.first);
  lines.insert(lines.begin(), fmt::format("# In force at round {}\n", sampled.first));
  if (cut > sampled.first)
    lines.push_back(
        fmt::format("# Orders that were replaced before round {} have been trimmed, and are left out\n", cut));
  std::erase_if(logged, [&](const LoggedOrder& order) {
    return holds_from(order) <= sampled.first || holds_from(order) >= sampled.end;
  });
  if (logged.empty()) return lines;
  const auto is_fixed = [&](const Input& input) { return fixed_fields(setup_of(graph, input.filter_bank)) != 0; };
  lines.emplace_back(std::ranges::any_of(correlator.inputs, is_fixed)
                         ? "# Since then; but for gain=0, these did not replace a value that --orders gave\n"
                         : "# Since then\n");
  std::ranges::stable_sort(logged, {}, holds_from);
  for (const LoggedOrder& order : logged) lines.back() += line_of(order, correlator);
  return lines;
}

}  // namespace tidelock::radio
