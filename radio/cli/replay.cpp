// What `replay` and `submit --after` must do for a correlator that has a control feed, and `orders`, which reads the
// same.
#include <fmt/format.h>

#include "cli/command.hpp"
#include "cli/common/cluster_options.hpp"
#include "cli/common/handover.hpp"
#include "cli/common/orders_flag.hpp"
#include "cli/common/succession.hpp"
#include "linux/cluster/described_run.hpp"
#include "linux/graph/load_graph.hpp"
#include "radio/cli/logged_corrections.hpp"
#include "radio/correlator/correlator.hpp"
#include "radio/correlator/earlier_orders.hpp"
#include "radio/correlator/first_orders.hpp"

namespace tidelock::cli {
namespace {

radio::LoggedOrders orders_in(const std::vector<std::int64_t>& words) {
  return radio::orders_of({.params = {{"orders", words}}});
}

void hand_over(const Graph& source, Round cut, const radio::StateOf& state_of, const Handover::AllOrders& all_orders,
               Graph& graph) {
  radio::check_replay(
      source, cut, [&] { return orders_in(all_orders()); }, graph);
  if (!radio::takes_orders(graph)) return;
  radio::pass_on_orders(source, cut, state_of, graph);
  if (const std::optional<radio::Scan> scan = radio::new_centre(source, graph)) {
    fmt::print(stderr, "the new centre, {},{}, holds throughout, in place of any scans that were ordered\n",
               scan->centre.ra_deg, scan->centre.dec_deg);
  } else if (radio::plans_other_fields(source, graph)) {
    fmt::print(stderr,
               "any scans that were ordered come on top of the new schedule; one new --centre would replace them\n");
  }
}

std::vector<std::int64_t> orders_of(const Graph& source, Round cut, const radio::StateOf& state_of,
                                    const Handover::ReadFeed& read_feed) {
  radio::LoggedOrders orders = radio::orders_before(source, cut, state_of);
  read_feed(radio::Correlator::in(source).control, [&](Round round, ByteView frame) {
    radio::LoggedOrder order{round};
    std::ranges::copy(frame.first(order.frame.size()), order.frame.begin());
    if (order.is_correction() || order.is_schedule_change()) orders.push_back(order);
  });
  return std::get<std::vector<std::int64_t>>(radio::to_parameter(orders));
}

std::vector<InheritedList> inherit(const Graph& source, const std::vector<std::int64_t>& orders, Round begins,
                                   const Graph& graph) {
  return radio::inherit_orders(source, orders_in(orders), begins, graph);
}

const Handover kHandover(radio::has_filter_banks, radio::takes_orders, hand_over, orders_of, inherit,
                         {"orders", "order_grid"});

const OrdersFlag kOrdersFlag([](const Graph& graph, const std::string& path, bool throughout) {
  return radio::obey_from_the_start(
      path, [](const std::string& file) { return read_file(file); },
      throughout ? radio::Lasting::throughout : radio::Lasting::until_replaced, graph);
});

// How far the run has had orders, and those.
std::pair<Round, radio::LoggedOrders> latest_orders(const ClusterLocation& cluster, const DescribedRun& run) {
  if (run.plan.options.rerun || cluster.is_stopped()) {
    const Rounds last = radio::last_stretch(cluster);
    return {last.end, radio::logged_corrections(cluster, run.graph, last).orders};
  }
  const OrdersSoFar so_far = orders_so_far(cluster, run.plan.name, kHandover);
  const LogId control = run.plan.find_log(radio::Correlator::in(run.graph).control, true);
  return {so_far.status.logs.at(control).committed, orders_in(so_far.orders)};
}

int print_orders(ClusterLocation cluster) {
  const DescribedRun run = DescribedRun::at(cluster);
  std::ignore = radio::Correlator::in(run.graph);  // It refuses any other graph.
  const std::vector<radio::Stated> stated = radio::stated_in(run.graph);
  if (!radio::takes_orders(run.graph)) {
    fmt::print("{}", fmt::join(radio::corrections_in_force(run.graph, nullptr, 0, stated), ""));
    return 0;
  }
  radio::LoggedOrders logged;
  Round round = 0;
  std::tie(round, logged) = latest_orders(cluster, run);
  fmt::print("# In force at round {}\n{}", round,
             fmt::join(radio::corrections_in_force(run.graph, &logged, round, stated), ""));
  const auto is_to_come = [&](const radio::LoggedOrder& order) {
    return order.is_correction() && order.correction().from > round;
  };
  if (const auto count = std::ranges::count_if(logged, is_to_come); count > 0)
    fmt::print("# {} more are logged for later rounds\n", count);
  return 0;
}

Action define(CLI::App& app) {
  const auto cluster = std::make_shared<ClusterOptions>();
  cluster->add_to(app);
  app.footer("`correlator`, `submit`, `recorrelate` and `replay` take what it prints as --orders.");
  return [cluster] { return print_orders(*cluster); };
}

const Command kCommand(Group::radio, "orders", "Print the gains and delays that are in force, as a file of orders",
                       define);

}  // namespace
}  // namespace tidelock::cli
