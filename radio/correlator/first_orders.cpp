#include "radio/correlator/first_orders.hpp"

#include <fmt/chrono.h>

#include <cmath>
#include <set>
#include <utility>

#include "graph/section.hpp"
#include "radio/correlator/recording.hpp"
#include "radio/stages/bandpass.hpp"
#include "radio/stages/filter_bank.hpp"

namespace tidelock::radio {
namespace {

// As much of it as an order is read against. Its rings are yet to be sized, and will hold any delay that is allowed.
Correlator listener_of(const Design& design, std::size_t channels) {
  Correlator correlator = {.observation = design.observation,
                           .higher_bands_hz = design.higher_bands_hz,
                           .real = design.real,
                           .is_channelised = design.is_channelised,
                           .transform = design.transform(),
                           .gain_channels = design.bands() * channels,
                           .taps = design.taps,
                           .held_back = SIZE_MAX,
                           .control = "control",
                           .keeps_rates = true};
  for (const std::string& name : design.input_names())
    correlator.inputs.push_back({name, 0, design.layout[correlator.inputs.size() / design.polarisations].position});
  return correlator;
}

void obey(Correction correction, Lasting lasting, Design& design) {
  Station& antenna = design.layout[correction.input / design.polarisations];
  InputGain& own = antenna.gains[correction.input % design.polarisations];
  SignalDelay& late = antenna.late[correction.input % design.polarisations];
  if ((correction.fields & Correction::kChannels) != 0) {
    design.gains.push_back(correction);
    correction.fields = Correction::kChannels;
  }
  if ((correction.fields & Correction::kGain) != 0) own.gain = correction.gain;
  if ((correction.fields & Correction::kPhase) != 0) own.phase_deg = correction.phase_deg;
  if ((correction.fields & Correction::kDelay) != 0)
    late = {correction.delay_s, (correction.fields & Correction::kKeepsRate) != 0 ? late.rate : correction.delay_rate};
  own.given |= correction.fields;
  if (lasting == Lasting::throughout) own.fixed |= correction.fields & ~Correction::kKeepsRate;
}

// Each run of channels that are set, and have the same gain. `gains` begin with channel `first`.
std::vector<Correction> ranges_of(std::span<const Phasor> gains, std::size_t first) {
  const auto is_same = [](Phasor a, Phasor b) { return a.re == b.re && a.im == b.im; };
  std::vector<Correction> ranges;
  for (std::size_t begin = 0, end = 0; begin < gains.size(); begin = end) {
    const Phasor gain = gains[begin];
    while (end < gains.size() && is_same(gains[end], gain)) ++end;
    if (is_same(gain, kUnsetGain)) continue;
    ranges.push_back({.tag = Correction::kTag,
                      .fields = Correction::kChannels,
                      .gain = std::hypot(gain.re, gain.im),
                      .phase_deg = is_mask(gain) ? 0 : std::atan2(gain.im, gain.re) * 180 / kPi,
                      .first_channel = first + begin,
                      .last_channel = first + end - 1});
  }
  return ranges;
}

// What a filter bank with those channels makes of tables of gains, each on top of the one before it.
std::vector<Correction> ranges_in(const Channels& channels, std::size_t band,
                                  const std::vector<std::span<const Phasor>>& tables) {
  if (std::ranges::all_of(tables, &std::span<const Phasor>::empty)) return {};
  std::vector<Phasor> gains(channels.in_band);
  for (const std::span<const Phasor> table : tables) overlay(table, channels, gains);
  for (std::size_t channel = 0; channel < gains.size(); ++channel) {
    const auto sets_it = [&](std::span<const Phasor> table) {
      const std::size_t nearest = (channel * table.size() + gains.size() / 2) / gains.size();
      return !table.empty() && table[std::min(nearest, table.size() - 1)].re != kUnsetGain.re;
    };
    if (gains[channel].re == 1 && gains[channel].im == 0 && std::ranges::none_of(tables, sets_it))
      gains[channel] = kUnsetGain;
  }
  return ranges_of(gains, band * gains.size());
}

// By input: its gains by channel.
std::map<std::uint16_t, std::vector<Correction>> by_input(const std::vector<Correction>& ranges) {
  std::map<std::uint16_t, std::vector<Correction>> dealt;
  for (const Correction& range : ranges) dealt[range.input].push_back(range);
  return dealt;
}

// The same gains, counted in other channels.
std::vector<Correction> recounted(const std::vector<Correction>& ranges, std::size_t from, const Channels& to,
                                  std::size_t bands) {
  std::vector<Correction> result;
  for (const auto& [input, own] : by_input(ranges)) {
    for (std::size_t band = 0; band < bands; ++band) {
      Calibration table(input, from, kUnsetGain, band);
      for (const Correction& range : own) table.apply(range);
      for (Correction range : ranges_in(to, band, {table.bandpass()})) {
        range.input = input;
        result.push_back(range);
      }
    }
  }
  return result;
}

void list_input(const std::string& input, const Correction& now, std::uint16_t set, const Correlator& correlator,
                std::string& lines) {
  std::string values;
  if (now.gain != 1 || (set & Correction::kGain) != 0) values += fmt::format(" gain={}", now.gain);
  if (now.phase_deg != 0 || (set & Correction::kPhase) != 0) values += fmt::format(" phase={}", now.phase_deg);
  const double first_s = now.delay_s - now.delay_rate * static_cast<double>(now.from) * correlator.round_seconds();
  if (now.delay_s != 0 || now.delay_rate != 0 || (set & Correction::kDelay) != 0)
    values += fmt::format(" delay={} rate={}", first_s, now.delay_rate);
  if (now.delay_rate != 0) values += fmt::format(" epoch={:%FT%T}", fmt::gmtime(correlator.observation.start));
  if (!values.empty()) lines += fmt::format("correct {}{}\n", input, values);
}

// The fields of a filter bank's input that its graph states, or that an order has set by that round.
std::uint16_t fields_set(const Setup& bank, const Stated& stated, const LoggedOrders& orders, Round round) {
  int fields = fixed_fields(bank) | (stated.contains("gain") ? Correction::kGain : 0) |
               (stated.contains("phase") ? Correction::kPhase : 0) |
               (stated.contains("delay") ? Correction::kDelay : 0);
  const std::int64_t input = known_as(bank);
  for (const LoggedOrder& order : orders) {
    const Correction given = order.correction();
    const bool is_for_it = given.input == Correction::kAllInputs || std::cmp_equal(given.input, input);
    if (is_for_it && order.is_correction() && given.from <= round && (given.fields & Correction::kChannels) == 0)
      fields |= given.fields;
  }
  return static_cast<std::uint16_t>(fields);
}

// Its corrections, each for one input.
std::vector<Correction> read_orders_file(const std::string& path, const Order::ReadFile& read_file,
                                         const Correlator& correlator) {
  std::vector<Correction> corrections;
  for_each_line(read_file(path), path, [&](Words words) {
    insist(words[0] == "correct" || words[0] == "gains",
           "only `correct` and `gains` can hold from the first round; give scans as a schedule, or a centre");
    const Order order = Order::parse(words, correlator, read_file);
    insist(order.from == 0, "these orders hold from the first round; leave out from=, or for a rate write from=0");
    for (const ControlFrame& frame : order.frames) {
      auto correction = std::bit_cast<Correction>(frame);
      insist(SignalDelay{correction.delay_s, correction.delay_rate}.is_plausible(),
             "keep a delay within 1 ms, and a rate within 1e-8");
      const bool is_for_all = correction.input == Correction::kAllInputs;
      const std::size_t end = is_for_all ? correlator.inputs.size() : correction.input + 1;
      for (correction.input = is_for_all ? 0 : correction.input; correction.input < end; ++correction.input)
        corrections.push_back(correction);
    }
  });
  return corrections;
}

bool has_channels(const Correction& correction) { return (correction.fields & Correction::kChannels) != 0; }

// Those of `ranges` that are 0 in the end, for the inputs whose channels the file sets.
std::vector<Correction> masks_beneath(const std::vector<Correction>& file, std::vector<Correction> ranges,
                                      std::size_t channels, std::size_t bands) {
  std::set<std::uint16_t> inputs;
  for (const Correction& correction : file) {
    if (has_channels(correction)) inputs.insert(correction.input);
  }
  std::erase_if(ranges, [&](const Correction& range) { return !inputs.contains(range.input); });
  std::vector<Correction> masks = recounted(ranges, channels, {.in_band = channels}, bands);
  std::erase_if(masks, [](const Correction& range) { return range.gain != 0; });
  return masks;
}

// `masks` are the graph's own.
void obey_all(const std::vector<Correction>& file, const std::vector<Correction>& masks, Lasting lasting,
              Design& design) {
  std::vector<InputGain*> flagged;
  for (Station& antenna : design.layout) {
    for (InputGain& own : antenna.gains) {
      if (own.gain == 0) flagged.push_back(&own);
    }
  }
  for (const Correction& correction : file) obey(correction, lasting, design);
  if (lasting != Lasting::throughout) return;
  for (InputGain* own : flagged) own->gain = 0;
  design.gains.insert(design.gains.end(), masks.begin(), masks.end());
}

// Those that differ from the filter bank's own. `design` has only the new gains by channel.
std::map<std::string, Value> parameters_for(const Setup& bank, const Design& design) {
  const std::size_t input = bank.get("input");
  const Station& antenna = design.layout[input / design.polarisations];
  const InputGain& own = antenna.gains[input % design.polarisations];
  const SignalDelay& late = antenna.late[input % design.polarisations];
  auto bandpass = bank.get<std::vector<double>>("bandpass");
  for (const Correction& range : design.gains) {
    const std::size_t first = std::max(range.first_channel, band_of(bank) * gain_channels(bank));
    const std::size_t last = std::min(range.last_channel, (band_of(bank) + 1) * gain_channels(bank) - 1);
    if (range.input != input || first > last) continue;
    bandpass.insert(bandpass.end(),
                    {static_cast<double>(first), static_cast<double>(last), range.gain, range.phase_deg});
  }
  std::map<std::string, Value> params = {{"gain", own.gain},      {"phase", own.phase_deg},
                                         {"delay", late.delay_s}, {"delay_rate", late.rate},
                                         {"bandpass", bandpass},  {"fixed", std::int64_t{own.fixed}}};
  std::erase_if(params, [&](const auto& param) {
    return bank.params.contains(param.first) && bank.params.at(param.first) == param.second;
  });
  return params;
}

}  // namespace

void obey_from_the_start(const std::string& path, const Order::ReadFile& read_file, Lasting lasting, Design& design,
                         std::size_t channels) {
  const std::size_t own = design.transform().channels;
  const std::size_t counted = design.gain_channels != 0 ? design.gain_channels : own;
  if (channels == 0) channels = own;
  const std::vector<Correction> file = read_orders_file(path, read_file, listener_of(design, channels));
  if (channels != counted && std::ranges::any_of(file, has_channels)) {
    insist(design.gains.empty() || channels == own,
           fmt::format("{} counts {} channels, the run's gains {} and the new run {}; change the channels and give "
                       "--orders in two steps",
                       path, channels, counted, own));
    design.gains = recounted(design.gains, counted, {channels, 0, design.taps, design.real}, design.bands());
    design.gain_channels = channels;
  }
  obey_all(file, masks_beneath(file, design.gains, channels, design.bands()), lasting, design);
}

std::string obey_from_the_start(const std::string& path, const Order::ReadFile& read_file, Lasting lasting,
                                const Graph& graph) {
  insist(!is_recording(graph), "a recording takes no orders; give them to its guests");
  Correlator correlator = Correlator::in(graph);
  correlator.control = "control";
  correlator.keeps_rates = true;
  const std::size_t channels = correlator.transform.channels;
  correlator.gain_channels = correlator.bands() * channels;
  Design design = {.layout = Layout(correlator.antennas()), .polarisations = correlator.polarisations};
  for (std::size_t input = 0; input < correlator.inputs.size(); ++input) {
    correlator.inputs[input].known_as.reset();
    read_corrections(setup_of(graph, correlator.inputs[input].filter_bank), design);
  }
  const std::vector<Correction> file = read_orders_file(path, read_file, correlator);
  const std::size_t counted = gain_channels(setup_of(graph, correlator.inputs[0].filter_bank));
  insist(counted == channels || std::ranges::none_of(file, has_channels),
         fmt::format("{} counts {} channels, and the graph's gains {}; give it to `recorrelate`", path, channels,
                     counted));
  std::vector<Correction> ranges;
  for (NodeId id = 0; id < graph.nodes.size(); ++id) {
    if (graph.nodes[id].stage != "filter_bank") continue;
    const Setup bank = setup_of(graph, id);
    for (Correction range : bandpass_of(bank)) {
      range.input = static_cast<std::uint16_t>(bank.get("input"));
      ranges.push_back(range);
    }
  }
  obey_all(file, masks_beneath(file, ranges, channels, correlator.bands()), lasting, design);
  std::map<NodeId, std::map<std::string, Value>> changes;
  for (NodeId id = 0; id < graph.nodes.size(); ++id) {
    if (graph.nodes[id].stage == "filter_bank") changes[id] = parameters_for(setup_of(graph, id), design);
  }
  return with_parameters(graph.text, changes);
}

std::vector<Stated> stated_in(const Graph& graph) {
  std::vector<Stated> stated;
  const Section file = Section::parse(graph.text, graph.name);
  const Stated for_all = file.table("defaults").table("params").values();
  for (const Section& node : file.tables("node")) {
    Stated& own = stated.emplace_back(node.table("params").values());
    for (const char* name : {"gain", "phase", "delay", "delay_rate", "bandpass"}) {
      if (for_all.contains(name)) own.try_emplace(name, for_all.at(name));
    }
  }
  stated.resize(graph.nodes.size());
  return stated;
}

void read_corrections(const Setup& bank, Design& design) {
  const std::size_t input = bank.get("input");
  Station& antenna = design.layout[input / design.polarisations];
  antenna.late[input % design.polarisations] = {bank.get<double>("delay"), value_or(bank, "delay_rate", 0.0)};
  antenna.gains[input % design.polarisations] = {bank.get<double>("gain"), bank.get<double>("phase"),
                                                 fixed_fields(bank)};
}

std::string line_of(const LoggedOrder& order, const Correlator& correlator) {
  const Correction given = order.correction();
  const auto input = std::ranges::find(correlator.inputs, given.input, &Input::known_as);
  if (input == correlator.inputs.end() && given.input != Correction::kAllInputs) return "";
  const auto has = [&](std::uint16_t field) { return (given.fields & field) != 0; };
  const Round from = std::max(given.from, order.round);
  std::string line = fmt::format("correct {} from={}", input == correlator.inputs.end() ? "all" : input->name, from);
  if (has(Correction::kChannels)) line += fmt::format(" channels={}-{}", given.first_channel, given.last_channel);
  if (has(Correction::kGain | Correction::kChannels)) line += fmt::format(" gain={}", given.gain);
  if (has(Correction::kPhase | Correction::kChannels)) line += fmt::format(" phase={}", given.phase_deg);
  if (!has(Correction::kDelay)) return line + '\n';
  const double late_s = static_cast<double>(from - given.from) * correlator.round_seconds();
  line += fmt::format(" delay={}", given.delay_s + given.delay_rate * late_s);
  return line + (has(Correction::kKeepsRate) ? "\n" : fmt::format(" rate={}\n", given.delay_rate));
}

std::vector<std::string> corrections_in_force(const Graph& graph, const LoggedOrders* logged, Round round,
                                              std::vector<Stated> stated) {
  Correlator correlator = Correlator::in(graph);
  correlator.gain_channels = correlator.bands() * correlator.transform.channels;
  const Channels channels = {correlator.transform.channels, 0, correlator.taps, correlator.real};
  stated.resize(graph.nodes.size());
  std::vector<std::string> lines(correlator.inputs.size());
  for (NodeId id = 0; id < graph.nodes.size(); ++id) {
    if (graph.nodes[id].stage != "filter_bank") continue;
    const Setup setup = setup_of(graph, id);
    const std::size_t input = setup.get("input");
    const std::size_t band = band_of(setup);
    const std::string& name = correlator.inputs.at(input).name;
    Calibration calibration(static_cast<std::uint16_t>(known_as(setup)), order_grid(setup).channels, kUnsetGain, band);
    const Calibration beneath = start_calibration(setup, calibration, kUnsetGain);
    const LoggedOrders own = logged != nullptr ? *logged : orders_of(setup);
    catch_up(calibration, own);
    const Round last = std::max(round, own.empty() ? 0 : own.back().round);
    const Correction& now = calibration.at(last);
    if (band == 0) list_input(name, now, fields_set(setup, stated[id], own, last), correlator, lines[input]);
    for (const Correction& range : ranges_in(channels, band, {beneath.bandpass(), calibration.bandpass()})) {
      lines[input] +=
          fmt::format("correct {} channels={}-{} gain={:.12g} phase={:.12g} hz={}\n", name, range.first_channel,
                      range.last_channel, range.gain, range.phase_deg, fmt::join(edges_hz(range, correlator), ","));
    }
  }
  std::erase(lines, "");
  return lines;
}

}  // namespace tidelock::radio
