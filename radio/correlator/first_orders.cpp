#include "radio/correlator/first_orders.hpp"

#include <cmath>

#include "graph/section.hpp"
#include "radio/correlator/recording.hpp"
#include "radio/stages/filter_bank.hpp"

namespace tidelock::radio {
namespace {

// As much of it as an order is read against. Its rings are yet to be sized, and will hold any delay that is allowed.
Correlator listener_of(const Design& design) {
  const std::size_t channels = design.gain_channels != 0 ? design.gain_channels : design.transform().channels;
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

void obey(Correction correction, std::size_t input, Lasting lasting, Design& design) {
  Station& antenna = design.layout[input / design.polarisations];
  InputGain& own = antenna.gains[input % design.polarisations];
  SignalDelay& late = antenna.late[input % design.polarisations];
  if ((correction.fields & Correction::kChannels) != 0) {
    correction.input = static_cast<std::uint16_t>(input);
    design.gains.push_back(correction);
    correction.fields = Correction::kChannels;
  }
  if ((correction.fields & Correction::kGain) != 0) own.gain = correction.gain;
  if ((correction.fields & Correction::kPhase) != 0) own.phase_deg = correction.phase_deg;
  if ((correction.fields & Correction::kDelay) != 0) {
    late = {correction.delay_s, (correction.fields & Correction::kKeepsRate) != 0 ? late.rate : correction.delay_rate};
    insist(late.is_plausible(), "keep a delay within 1 ms, and a rate within 1e-8");
  }
  own.given |= correction.fields;
  if (lasting == Lasting::throughout) own.fixed |= correction.fields & ~Correction::kKeepsRate;
}

void list_channels(const std::string& input, std::span<const Phasor> gains, std::size_t first, std::string& lines) {
  const auto is_same = [](Phasor a, Phasor b) { return a.re == b.re && a.im == b.im; };
  for (std::size_t begin = 0, end = 0; begin < gains.size(); begin = end) {
    const Phasor gain = gains[begin];
    while (end < gains.size() && is_same(gains[end], gain)) ++end;
    if (is_same(gain, {})) continue;
    lines +=
        fmt::format("correct {} channels={}-{} gain={:.12g} phase={:.12g}\n", input, first + begin, first + end - 1,
                    std::hypot(gain.re, gain.im), is_same(gain, {0, 0}) ? 0 : std::atan2(gain.im, gain.re) * 180 / kPi);
  }
}

void list_input(const std::string& input, const Correction& now, double round_seconds, std::string& lines) {
  std::string values;
  if (now.gain != 1) values += fmt::format(" gain={}", now.gain);
  if (now.phase_deg != 0) values += fmt::format(" phase={}", now.phase_deg);
  const double first_delay_s = now.delay_s - now.delay_rate * static_cast<double>(now.from) * round_seconds;
  if (now.delay_s != 0 || now.delay_rate != 0) values += fmt::format(" delay={}", first_delay_s);
  if (now.delay_rate != 0) values += fmt::format(" rate={} from=0", now.delay_rate);
  if (!values.empty()) lines += fmt::format("correct {}{}\n", input, values);
}

void obey_file(const std::string& path, const Order::ReadFile& read_file, const Correlator& correlator, Lasting lasting,
               Design& design) {
  for_each_line(read_file(path), path, [&](Words words) {
    insist(words[0] == "correct" || words[0] == "gains",
           "only `correct` and `gains` can hold from the first round; give scans as a schedule, or a centre");
    const Order order = Order::parse(words, correlator, read_file);
    insist(order.from == 0, "these orders hold from the first round; leave out from=, or for a rate write from=0");
    for (const ControlFrame& frame : order.frames) {
      const auto correction = std::bit_cast<Correction>(frame);
      const bool is_for_all = correction.input == Correction::kAllInputs;
      const std::size_t end = is_for_all ? correlator.inputs.size() : correction.input + 1;
      for (std::size_t input = is_for_all ? 0 : correction.input; input < end; ++input)
        obey(correction, input, lasting, design);
    }
  });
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

void obey_from_the_start(const std::string& path, const Order::ReadFile& read_file, Lasting lasting, Design& design) {
  obey_file(path, read_file, listener_of(design), lasting, design);
}

std::string obey_from_the_start(const std::string& path, const Order::ReadFile& read_file, Lasting lasting,
                                const Graph& graph) {
  insist(!is_recording(graph), "a recording takes no orders; give them to its guests");
  Correlator correlator = Correlator::in(graph);
  correlator.control = "control";
  correlator.keeps_rates = true;
  correlator.gain_channels = correlator.bands() * gain_channels(setup_of(graph, correlator.inputs[0].filter_bank));
  Design design = {.layout = Layout(correlator.antennas()), .polarisations = correlator.polarisations};
  for (std::size_t input = 0; input < correlator.inputs.size(); ++input) {
    correlator.inputs[input].known_as.reset();
    read_corrections(setup_of(graph, correlator.inputs[input].filter_bank), design);
  }
  obey_file(path, read_file, correlator, lasting, design);
  std::map<NodeId, std::map<std::string, Value>> changes;
  for (NodeId id = 0; id < graph.nodes.size(); ++id) {
    if (graph.nodes[id].stage == "filter_bank") changes[id] = parameters_for(setup_of(graph, id), design);
  }
  return with_parameters(graph.text, changes);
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

std::vector<std::string> corrections_in_force(const Graph& graph, const LoggedOrders* logged, Round round) {
  const Correlator correlator = Correlator::in(graph);
  std::vector<std::string> by_input(correlator.inputs.size());
  for (NodeId id = 0; id < graph.nodes.size(); ++id) {
    if (graph.nodes[id].stage != "filter_bank") continue;
    const Setup setup = setup_of(graph, id);
    const std::size_t input = setup.get("input");
    const std::string& name = correlator.inputs.at(input).name;
    Calibration calibration(static_cast<std::uint16_t>(known_as(setup)), gain_channels(setup), {}, band_of(setup));
    for (const Correction& correction : initial_corrections(setup)) calibration.apply(correction);
    calibration.fix(fixed_fields(setup));
    LoggedOrders own = logged != nullptr ? *logged : orders_of(setup);
    const auto is_by_channel = [](const LoggedOrder& order) {
      return order.is_correction() && (order.correction().fields & Correction::kChannels) != 0;
    };
    if (has_foreign_orders(setup) && std::erase_if(own, is_by_channel) > 0 && band_of(setup) == 0)
      by_input[input] += fmt::format("# {} may also have gains that were ordered for another run's channels\n", name);
    catch_up(calibration, own);
    const Correction& now = calibration.at(std::max(round, own.empty() ? 0 : own.back().round));
    if (band_of(setup) == 0) list_input(name, now, correlator.round_seconds(), by_input[input]);
    list_channels(name, calibration.bandpass(), band_of(setup) * gain_channels(setup), by_input[input]);
  }
  std::erase(by_input, "");
  return by_input;
}

}  // namespace tidelock::radio
