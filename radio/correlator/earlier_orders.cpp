#include "radio/correlator/earlier_orders.hpp"

#include <cmath>
#include <utility>

#include "graph/stage_state.hpp"
#include "radio/correlator/correlator.hpp"
#include "radio/correlator/first_orders.hpp"
#include "radio/correlator/scans.hpp"
#include "radio/stages/filter_bank.hpp"
#include "radio/stages/orders.hpp"

namespace tidelock::radio {
namespace {

bool is_filter_bank(const NodeSpec& node) { return node.stage == "filter_bank"; }

bool takes_orders(const NodeSpec& node) {
  if (is_filter_bank(node)) return node.inputs.size() > 1;
  return (node.stage == "label" || node.stage == "tied_beam") && node.params.at("control") == Value(true);
}

// Reads what a label stage lists first.
struct HistoryReader final : Stage {
  void step(const Step& /*step*/) override {}
  void state(State& state) override { history.state(state); }
  OrderHistory history;
};

// Corrections know an input by its number. This gives each filter bank's, by its input's name.
std::multimap<std::string, std::int64_t> inputs_of(const Graph& graph) {
  std::multimap<std::string, std::int64_t> numbers;
  for (const NodeSpec& node : graph.nodes) {
    if (!is_filter_bank(node) || !takes_orders(node)) continue;
    if (band_of({node.params}) == 0) numbers.emplace(input_of(graph, node), known_as({node.params}));
  }
  return numbers;
}

// Orders may lie anywhere in the span, or be yet to come, so it is not enough that there have been none so far.
void check_numbering(const Graph& source, const Graph& graph) {
  const auto before = inputs_of(source);
  for (const auto& input : inputs_of(graph)) {
    const auto is_same = [&](const auto& old) { return old == input; };
    const auto clashes = [&](const auto& old) { return old.first == input.first || old.second == input.second; };
    insist(std::ranges::any_of(before, is_same) || std::ranges::none_of(before, clashes),
           "the run's corrections know its antennas by their numbers; list them in the same order as it did");
  }
}

std::optional<Setup> label_setup(const Graph& graph) {
  const auto label = std::ranges::find_if(
      graph.nodes, [](const NodeSpec& node) { return node.stage == "label" && takes_orders(node); });
  if (label == graph.nodes.end()) return std::nullopt;
  return setup_of(graph, static_cast<NodeId>(label - graph.nodes.begin()));
}

bool fixes_schedule(const LoggedOrder& order) {
  return order.is_schedule_change() && order.schedule_change().kind == ScheduleChange::kFix;
}

std::optional<OrderGrid> grid_of(const Graph& graph) {
  for (NodeId id = 0; id < graph.nodes.size(); ++id) {
    if (is_filter_bank(graph.nodes[id]) && takes_orders(graph.nodes[id])) return order_grid(setup_of(graph, id));
  }
  return std::nullopt;
}

void pass_on_grid(const Graph& source, Graph& graph) {
  const std::optional<OrderGrid> night = grid_of(source);
  const std::optional<OrderGrid> own = grid_of(graph);
  if (!night || !own || night == own) return;
  for (NodeSpec& node : graph.nodes) {
    if (!takes_orders(node)) continue;
    node.params["order_grid"] =
        std::vector{static_cast<std::int64_t>(night->channels), static_cast<std::int64_t>(night->scan_step),
                    static_cast<std::int64_t>(night->integration)};
  }
  // A plan whose times were rounded in another way may fall on the other side of an order.
  const std::optional<Setup> before = label_setup(source);
  const std::optional<Setup> now = label_setup(graph);
  if (!before || !now || night->scan_step % own->scan_step == 0 || plans_other_fields(source, graph)) return;
  insist(std::ranges::equal(scans_of(*before), scans_of(*now), {}, &Scan::from, &Scan::from),
         "the graph has its scans' times only to an integration, so the run's orders could miss them; write it again "
         "with `tidelock correlator`");
}

// Of a filter bank's first corrections: the fields that it states, even at their defaults, and the old one did not so.
std::uint16_t fields_set_anew(const Stated& old, const Stated& bank) {
  const auto is_new = [&](const char* name) {
    return bank.contains(name) && (!old.contains(name) || old.at(name) != bank.at(name));
  };
  return (is_new("gain") ? Correction::kGain : 0) | (is_new("phase") ? Correction::kPhase : 0) |
         (is_new("delay") || is_new("delay_rate") ? Correction::kDelay : 0) |
         (is_new("bandpass") ? Correction::kChannels : 0);
}

// The filter bank that had the same input and band.
std::optional<NodeId> counterpart(const Graph& source, const Graph& graph, const NodeSpec& bank) {
  const std::string input = input_of(graph, bank);
  const auto old = std::ranges::find_if(source.nodes, [&](const NodeSpec& node) {
    return is_filter_bank(node) && band_of({node.params}) == band_of({bank.params}) && input_of(source, node) == input;
  });
  return old == source.nodes.end() ? std::nullopt : std::optional<NodeId>(old - source.nodes.begin());
}

// Logged orders replace a graph's own values, and nothing says which of the two was meant. Flags are always meant.
void refuse_to_override(const std::string& input, std::uint16_t fields, const LoggedOrders& orders) {
  const auto overrides = [&](const LoggedOrder& order) {
    if (!order.is_correction()) return false;
    const Correction given = order.correction();
    if ((given.fields & Correction::kChannels) != 0) return given.gain != 0 && (fields & Correction::kChannels) != 0;
    return (given.fields & fields & ~(given.gain == 0 ? Correction::kGain : 0)) != 0;
  };
  insist(std::ranges::none_of(orders, overrides),
         "the graph has a new gain, phase or delay for " + input +
             ", which the old run's orders would replace; leave that out of the graph and give it to `operate`, or "
             "submit with --after none");
}

// Of a filter bank's first corrections: those that differ from the default, and that no order has replaced by then.
Stated first_values_in_force(const NodeSpec& bank, const LoggedOrders& orders, Round round) {
  Stated values;
  for (const char* name : {"gain", "phase", "delay", "delay_rate"}) {
    const double unset = std::string_view(name) == "gain" ? 1 : 0;
    if (value_or({bank.params}, name, unset) != unset) values[name] = bank.params.at(name);
  }
  if (!value_or({bank.params}, "bandpass", std::vector<double>{}).empty())
    values["bandpass"] = bank.params.at("bandpass");
  if (values.empty() || !takes_orders(bank)) return values;
  const auto input = known_as({bank.params});
  for (const LoggedOrder& order : orders) {
    if (!order.is_correction()) continue;
    const Correction given = order.correction();
    const auto has = [&](std::uint16_t field) { return (given.fields & field) != 0; };
    if (given.input != Correction::kAllInputs && std::cmp_not_equal(given.input, input)) continue;
    if (has(Correction::kChannels) || std::max(order.round, given.from) > round) continue;
    if (has(Correction::kGain)) values.erase("gain");
    if (has(Correction::kPhase)) values.erase("phase");
    if (has(Correction::kDelay)) values.erase("delay");
    if (has(Correction::kDelay) && !has(Correction::kKeepsRate)) values.erase("delay_rate");
  }
  return values;
}

bool states(const NodeSpec& bank, const Stated& stated, const std::string& name) {
  const int field = name == "gain"       ? Correction::kGain
                    : name == "phase"    ? Correction::kPhase
                    : name == "bandpass" ? Correction::kChannels
                                         : Correction::kDelay;
  return stated.contains(name) || (name == "delay_rate" && stated.contains("delay")) ||
         (fixed_fields({bank.params}) & field) != 0;
}

// Only logged orders are handed on. What the old graph began with, the new one has to state, if only as a reset.
// This gives the reason to refuse the graph, or nothing.
std::string dropped_value(const Graph& source, const LoggedOrders& orders, Round begins, const Graph& graph) {
  std::vector<Stated> stated;
  for (const NodeSpec& old : source.nodes) {
    if (!is_filter_bank(old)) continue;
    const Stated values = first_values_in_force(old, orders, begins);
    const std::optional<NodeId> heir = values.empty() ? std::nullopt : counterpart(graph, source, old);
    if (!heir) continue;
    if (stated.empty()) stated = stated_in(graph);
    for (const auto& [name, value] : values) {
      if (states(graph.nodes[*heir], stated[*heir], name)) continue;
      return fmt::format(
          "the old run began with a {} for {}, and the graph has none; write the graph with `correlator --orders` and "
          "the old run's file, or with a file that resets it",
          name, input_of(source, old));
    }
  }
  return {};
}

void refuse_to_drop(const Graph& source, const LoggedOrders& orders, Round begins, const Graph& graph) {
  const std::string reason = dropped_value(source, orders, begins, graph);
  insist(reason.empty(), reason + ", or submit with --after none");
}

// Of the delays that were ordered for the graph's inputs: the one in force when it begins, and any later ones.
void check_delays(const LoggedOrders& orders, Round begins, const Graph& graph) {
  const auto holds_from = [](const LoggedOrder& order) { return std::max(order.round, order.correction().from); };
  LoggedOrders delays;
  std::ranges::copy_if(orders, std::back_inserter(delays), [](const LoggedOrder& order) {
    return order.is_correction() && (order.correction().fields & Correction::kDelay) != 0;
  });
  if (delays.empty() || !Correlator::is_in(graph)) return;
  std::ranges::stable_sort(delays, {}, holds_from);
  const auto correlator = Correlator::in(graph);
  for (std::size_t input = 0; input < correlator.inputs.size(); ++input) {
    const Input& own = correlator.inputs[input];
    if ((fixed_fields({graph.nodes[own.filter_bank].params}) & Correction::kDelay) != 0) continue;
    for (auto order = delays.rbegin(); order != delays.rend(); ++order) {
      const Correction given = order->correction();
      if (given.input != Correction::kAllInputs && given.input != own.known_as) continue;
      check_delay(correlator, input, given.delay_s);
      if (holds_from(*order) <= begins) break;
    }
  }
}

// Whether the graph's rings hold every delay that the source's do.
bool holds_its_delays(const Graph& source, const Graph& graph) {
  const auto old = std::ranges::find_if(source.nodes, is_filter_bank);
  const auto bank = std::ranges::find_if(graph.nodes, is_filter_bank);
  return old == source.nodes.end() || Setup{bank->params}.get("max_delay") >= Setup{old->params}.get("max_delay");
}

// How the channels of orders lie on the sky.
struct Tuning {
  std::size_t channels = 0;  // In each band.
  double width_hz = 0;
  std::map<std::size_t, double> first_hz;  // By band: the middle of its first channel.
};

Tuning tuning_of(const Graph& graph) {
  Tuning tuning;
  for (NodeId id = 0; id < graph.nodes.size(); ++id) {
    if (!is_filter_bank(graph.nodes[id]) || tuning.first_hz.contains(band_of({graph.nodes[id].params}))) continue;
    const Setup bank = setup_of(graph, id);
    const double band_hz = bank.get<double>("bandwidth");
    tuning.channels = order_grid(bank).channels;
    tuning.width_hz = band_hz / static_cast<double>(tuning.channels);
    tuning.first_hz[band_of(bank)] = bank.get<double>("frequency") - (bank.get<bool>("real") ? 0 : band_hz / 2);
  }
  return tuning;
}

// The same correction for those of its frequencies that the new tuning has.
std::vector<Correction> retuned(const Correction& correction, const Tuning& old, const Tuning& now) {
  if ((correction.fields & Correction::kChannels) == 0) return {correction};
  const bool has_its_channels = old.channels == now.channels && old.width_hz == now.width_hz;
  if (has_its_channels && old.first_hz == now.first_hz) return {correction};
  std::vector<Correction> moved;
  for (const auto& [band, first_hz] : now.first_hz) {
    const bool is_kept = std::ranges::count(old.first_hz, first_hz, [](const auto& each) { return each.second; }) > 0;
    for (const auto& [old_band, old_hz] : old.first_hz) {
      const std::size_t base = old_band * old.channels;
      const std::size_t first = std::max(correction.first_channel, base);
      const std::size_t end = std::min(correction.last_channel + 1, base + old.channels);
      if (first >= end || (is_kept && old_hz != first_hz)) continue;  // Bands may overlap.
      const double apart_hz = old_hz - first_hz;
      const auto edge = [&](std::size_t channel) {
        return (apart_hz + (static_cast<double>(channel - base) - 0.5) * old.width_hz) / now.width_hz + 0.5;
      };
      constexpr double kSlack = 0.01;
      const double low = std::max(edge(first), 0.0);
      const double high = std::min(edge(end), static_cast<double>(now.channels));
      if (high - low < kSlack) continue;
      insist(has_its_channels && std::abs(edge(first) - std::round(edge(first))) < kSlack,
             "gains were ordered for other channels than the graph has; give --after none, and order them anew");
      moved.push_back(correction);
      moved.back().first_channel = band * now.channels + static_cast<std::size_t>(std::round(low));
      moved.back().last_channel = band * now.channels + static_cast<std::size_t>(std::round(high)) - 1;
    }
  }
  return moved;
}

// As Schedule::receive() has it.
Round due_round(const LoggedOrder& order, const OrderGrid& grid) {
  const ScheduleChange change = order.schedule_change();
  const Round step = change.kind == ScheduleChange::kAdd ? grid.integration : 1;
  const Round due = change.scan.from < order.round ? divide_up(order.round, step) * step : change.scan.from;
  return divide_up(due, grid.scan_step) * grid.scan_step;
}

// The operator knew only the source's plan, so no order takes away a scan that is new in the graph's. A cancellation
// that would is left out, with the scans that were ordered before it and that it cancelled.
LoggedOrders sparing_new_scans(const LoggedOrders& orders, const Graph& source, const Graph& graph) {
  const std::optional<Setup> before = label_setup(source);
  const std::optional<Setup> now = label_setup(graph);
  const std::optional<OrderGrid> grid = grid_of(source);
  if (!before || !now || !grid) return orders;
  const std::vector<Scan> planned = scans_of(*before);
  std::vector<Scan> old_scans;
  std::vector<Scan> new_scans;
  for (const Scan& scan : scans_of(*now)) {
    Scan rounded = scan;
    rounded.from = divide_up(scan.from, grid->scan_step) * grid->scan_step;
    (std::ranges::count(planned, rounded) > 0 ? old_scans : new_scans).push_back(scan);
  }
  if (new_scans.empty()) return orders;
  LoggedOrders kept;
  for (const LoggedOrder& order : orders) {
    const bool cancels = order.is_schedule_change() && order.schedule_change().kind == ScheduleChange::kCancel;
    const Round due = order.is_schedule_change() ? due_round(order, *grid) : kForever;
    if (!cancels || due > new_scans.back().from) {
      if (due == 0 || std::ranges::count(new_scans, due, &Scan::from) == 0) kept.push_back(order);
      continue;
    }
    if (const auto old = std::ranges::lower_bound(old_scans, due, {}, &Scan::from); old != old_scans.end()) {
      throw BadInput(
          fmt::format("the new schedule still has the scan of round {}, '{}', which was cancelled; leave "
                      "that out, and order it again if it is wanted",
                      old->from, old->intent == Intent::idle ? "idle" : field_name(*old)));
    }
    std::erase_if(kept, [&](const LoggedOrder& earlier) {
      return earlier.is_schedule_change() && due_round(earlier, *grid) >= due;
    });
  }
  return kept;
}

// For each node that takes orders: those that concern it.
std::map<NodeId, LoggedOrders> deal_out(const LoggedOrders& orders, const Graph& graph) {
  LoggedOrders for_all;
  std::map<std::int64_t, LoggedOrders> for_one;
  for (const LoggedOrder& order : orders) {
    const std::uint16_t input = order.is_correction() ? order.correction().input : Correction::kAllInputs;
    (input == Correction::kAllInputs ? for_all : for_one[input]).push_back(order);
  }
  std::map<NodeId, LoggedOrders> dealt;
  for (NodeId id = 0; id < graph.nodes.size(); ++id) {
    const NodeSpec& node = graph.nodes[id];
    if (!takes_orders(node)) continue;
    if (!is_filter_bank(node)) {
      dealt[id] = node.stage == "label" ? orders : for_all;
      continue;
    }
    std::ranges::merge(for_all, for_one[known_as({node.params})], std::back_inserter(dealt[id]), {},
                       &LoggedOrder::round, &LoggedOrder::round);
  }
  return dealt;
}

// The same order, carried by an earlier round, and holding from when it did.
LoggedOrder given_in_advance(const LoggedOrder& order, Round round, const OrderGrid& grid, double rounds_per_s) {
  if (order.is_schedule_change()) {
    ScheduleChange change = order.schedule_change();
    const Round step = change.kind == ScheduleChange::kAdd ? grid.integration : 1;
    if (change.scan.from < order.round) change.scan.from = divide_up(order.round, step) * step;
    return {round, std::bit_cast<ControlFrame>(change)};
  }
  Correction correction = order.correction();
  if (correction.from < order.round) {
    if (correction.delay_rate != 0 && rounds_per_s > 0)
      correction.delay_s += correction.delay_rate * static_cast<double>(order.round - correction.from) / rounds_per_s;
    correction.from = order.round;
  }
  return {round, std::bit_cast<ControlFrame>(correction)};
}

}  // namespace

bool plans_other_fields(const Graph& source, const Graph& graph) {
  const std::optional<Setup> before = label_setup(source);
  const std::optional<Setup> now = label_setup(graph);
  const auto is_same = [](const Scan& a, const Scan& b) { return a.field == b.field && a.centre == b.centre; };
  return before && now && !std::ranges::equal(scans_of(*before), scans_of(*now), is_same);
}

std::optional<Scan> new_centre(const Graph& source, const Graph& graph) {
  const std::optional<Setup> before = label_setup(source);
  const std::optional<Setup> now = label_setup(graph);
  if (!before || !now) return std::nullopt;
  const std::vector<Scan> wanted = scans_of(*now);
  if (wanted.size() != 1 || wanted[0].intent == Intent::idle || field_name(wanted[0]) == kDefaultField)
    return std::nullopt;
  if (!plans_other_fields(source, graph) && std::ranges::none_of(orders_of(*before), fixes_schedule))
    return std::nullopt;
  return wanted[0];
}

bool has_filter_banks(const Graph& graph) { return std::ranges::any_of(graph.nodes, is_filter_bank); }

bool takes_orders(const Graph& graph) {
  return std::ranges::any_of(graph.nodes, [](const NodeSpec& node) { return takes_orders(node); });
}

void check_replay(const Graph& source, Round cut, const std::function<LoggedOrders()>& all_orders, const Graph& graph) {
  if (takes_orders(graph) && holds_its_delays(source, graph) && dropped_value(source, {}, cut, graph).empty()) return;
  const LoggedOrders orders = all_orders();
  insist(takes_orders(graph) || orders.empty(),
         "the run has had orders, and the graph takes none; write it with `correlator --control`, or pass over them "
         "with `recorrelate --no-orders`");
  const std::string reason = dropped_value(source, orders, cut, graph);
  insist(reason.empty(), reason);
  check_delays(orders, cut, graph);
}

void pass_on_orders(const Graph& source, Round cut, const StateOf& state_of, Graph& graph) {
  check_numbering(source, graph);
  pass_on_grid(source, graph);
  LoggedOrders orders = orders_before(source, cut, state_of);
  std::erase_if(orders, fixes_schedule);
  if (new_centre(source, graph)) {
    const ScheduleChange fix = {ScheduleChange::kTag, ScheduleChange::kFix};
    orders.insert(orders.begin(), {0, std::bit_cast<ControlFrame>(fix)});
  }
  if (cut == 0 && orders.empty()) return;
  for (const auto& [node, own] : deal_out(orders, graph)) graph.nodes[node].params["orders"] = to_parameter(own);
}

LoggedOrders orders_before(const Graph& source, Round cut, const StateOf& state_of) {
  const auto insist_on = [&](bool holds, const char* reason) {
    insist(holds, fmt::format("the orders that were given before round {} cannot be told, since {}; replay --from 0",
                              cut, reason));
  };
  const auto keeper = std::ranges::find_if(source.nodes, [](const NodeSpec& node) {
    return node.stage == "label" && takes_orders(node) && node.params.contains("orders");
  });
  if (cut == 0 && keeper == source.nodes.end()) return {};
  insist_on(keeper != source.nodes.end(), "the run's stages did not keep them");
  const auto node = static_cast<NodeId>(keeper - source.nodes.begin());
  const std::optional<Buffer> state = cut == 0 ? std::nullopt : state_of(node);
  if (!state) return orders_of(setup_of(source, node));
  HistoryReader reader;
  std::ignore = restore_state(reader, state->view());  // The rest of the stage's state is left over.
  insist_on(reader.history.end() == cut, "the checkpoint has those of other rounds");
  insist_on(reader.history.complete(), "they were too many");
  return reader.history.orders();
}

std::vector<InheritedList> inherit_orders(const Graph& source, const LoggedOrders& orders, Round begins,
                                          const Graph& graph) {
  if (orders.empty()) {
    refuse_to_drop(source, orders, begins, graph);
    return {};
  }
  insist(takes_orders(graph), "the graph takes no orders; write it with `correlator --control`, or give --after none");
  const OrderGrid night = grid_of(source).value_or(OrderGrid{.integration = 1});
  const Tuning old_tuning = tuning_of(source);
  const Tuning tuning = tuning_of(graph);
  const bool has_own_field = new_centre(source, graph).has_value();
  std::map<std::int64_t, std::int64_t> numbers;
  const auto before = inputs_of(source);
  for (const auto& [name, number] : inputs_of(graph)) {
    if (const auto old = before.find(name); old != before.end()) numbers[old->second] = number;
  }
  LoggedOrders inherited;
  for (const LoggedOrder& order : has_own_field ? orders : sparing_new_scans(orders, source, graph)) {
    if (!order.is_correction()) {
      if (!has_own_field) inherited.push_back(order);
      continue;
    }
    Correction correction = order.correction();
    if (correction.input != Correction::kAllInputs) {
      if (!numbers.contains(correction.input)) continue;
      correction.input = static_cast<std::uint16_t>(numbers.at(correction.input));
    }
    for (const Correction& moved : retuned(correction, old_tuning, tuning))
      inherited.push_back({order.round, std::bit_cast<ControlFrame>(moved)});
  }
  check_delays(inherited, begins, graph);
  for (LoggedOrder& order : inherited) {
    if (order.round > begins) order = given_in_advance(order, begins, night, source.rate);
  }
  std::vector<InheritedList> lists;
  const std::vector<Stated> stated_before = stated_in(source);
  const std::vector<Stated> stated = stated_in(graph);
  for (const auto& [node, own] : deal_out(inherited, graph)) {
    const NodeSpec& spec = graph.nodes[node];
    if (const auto old = is_filter_bank(spec) ? counterpart(source, graph, spec) : std::nullopt)
      refuse_to_override(input_of(graph, spec), fields_set_anew(stated_before[*old], stated[node]), own);
    if (!own.empty())
      lists.push_back({graph.nodes[node].name, "orders", std::get<std::vector<std::int64_t>>(to_parameter(own))});
  }
  refuse_to_drop(source, orders, begins, graph);
  return lists;
}

}  // namespace tidelock::radio
