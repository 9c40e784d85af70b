#include "radio/correlator/first_orders.hpp"

#include <cmath>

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

}  // namespace

void obey_from_the_start(const std::string& path, const Order::ReadFile& read_file, Lasting lasting, Design& design) {
  const Correlator correlator = listener_of(design);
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
