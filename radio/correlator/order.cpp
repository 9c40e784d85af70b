#include "radio/correlator/order.hpp"

#include <bit>
#include <cmath>

#include "radio/correlator/beams.hpp"
#include "radio/correlator/fringes.hpp"
#include "radio/correlator/gains.hpp"
#include "radio/correlator/layout.hpp"
#include "radio/correlator/utc.hpp"

namespace tidelock::radio {
namespace {

using Settings = std::map<std::string, std::string>;

void expect(bool holds, const std::string& problem) {
  insist(holds, fmt::format("{}; write one of\n{}", problem, kOrders));
}

Settings read_settings(Words words, const std::vector<std::string>& keys) {
  Settings settings;
  for (const std::string& word : words) {
    const std::string key = word.substr(0, word.find('='));
    expect(key != word && std::ranges::count(keys, key) > 0 && !settings.contains(key),
           fmt::format("'{}' does not belong here", word));
    settings[key] = word.substr(key.size() + 1);
  }
  return settings;
}

Round first_round(const Settings& settings) {
  return settings.contains("from") ? number_in<Round>(settings.at("from")) : 0;
}

Order parse_absence(Words words, const Correlator& correlator) {
  const bool back = words[0] == "back";
  expect(words[1] != "all" && (back || words.size() == 2), fmt::format("'{}' takes one antenna", words[0]));
  Order order = {.verb = back ? Order::Verb::back : Order::Verb::missing,
                 .from = first_round(read_settings(words.subspan(2), {"from"}))};
  const std::vector<std::string> feeds = correlator.feed_names();
  for (const std::size_t feed : inputs_named(feeds, words[1])) order.inputs.push_back(feeds[feed]);
  return order;
}

bool suits_made_spectra(const Correlator& correlator, double delay_s) {
  constexpr double kMostLoss = 0.02;
  return loss_of_made_spectra(correlator, delay_s) <= loss_of_made_spectra(correlator, 0) + kMostLoss;
}

// A line that `tidelock orders` printed says which frequencies its channels had in that run.
void check_frequencies(const std::string& stated, const Correction& correction, const Correlator& correlator) {
  const std::size_t comma = stated.find(',');
  expect(comma != std::string::npos && (correction.fields & Correction::kChannels) != 0,
         "hz= gives the two edges of channels=");
  const auto [low, high] = edges_hz(correction, correlator);
  const double width_hz = correlator.observation.bandwidth_hz * static_cast<double>(correlator.bands()) /
                          static_cast<double>(correlator.gain_channels);
  const double error_hz = std::abs(number_in<double>(stated.substr(0, comma)) - low) +
                          std::abs(number_in<double>(stated.substr(comma + 1)) - high);
  insist(error_hz < width_hz / 100,
         fmt::format("here those channels are hz={},{}, so the line is for another tuning or other channels; number "
                     "them anew, and leave out hz=",
                     low, high));
}

Order parse_correction(Words words, const Correlator& correlator) {
  const Settings settings =
      read_settings(words.subspan(2), {"from", "gain", "phase", "delay", "rate", "epoch", "channels", "hz"});
  Correction correction = {.tag = Correction::kTag, .input = Correction::kAllInputs, .from = first_round(settings)};
  const auto take = [&](const char* key, double& value, std::uint16_t field) {
    if (!settings.contains(key)) return;
    value = number_in<double>(settings.at(key));
    correction.fields |= field;
  };
  take("gain", correction.gain, Correction::kGain);
  take("phase", correction.phase_deg, Correction::kPhase);
  take("delay", correction.delay_s, Correction::kDelay);
  take("rate", correction.delay_rate, 0);
  expect(!settings.contains("rate") || settings.contains("delay"), "a rate needs the delay that it starts from");
  expect(correction.delay_rate == 0 || settings.contains("from") || settings.contains("epoch"),
         "a rate needs the round that it starts from");
  expect(!settings.contains("epoch") || settings.contains("rate"), "an epoch is that of a delay and its rate");
  if (settings.contains("epoch")) {
    const double epoch_s = seconds_from(correlator.observation.start, parse_exact_utc(settings.at("epoch")));
    const double from_s = static_cast<double>(correction.from) * correlator.round_seconds();
    correction.delay_s += correction.delay_rate * (from_s - epoch_s);
  }
  expect(!settings.contains("channels") || !settings.contains("delay"), "a delay is for all channels");
  if (settings.contains("delay") && !settings.contains("rate") && correlator.keeps_rates)
    correction.fields |= Correction::kKeepsRate;
  expect(correction.fields != 0, "that corrects nothing");
  insist(correction.in_range(), "keep gain within 0 to 1e6, phase within 360, delay within 1 and rate within 0.001");
  if (settings.contains("channels")) set_channels(correction, settings.at("channels"), correlator.gain_channels);
  if (settings.contains("hz")) check_frequencies(settings.at("hz"), correction, correlator);
  for (const std::size_t input : inputs_named(correlator.input_names(), words[1]))
    check_delay(correlator, input, correction.delay_s);
  if (correlator.is_channelised && correction.delay_rate != 0) {  // No ring would flag the input when it got too far.
    const double left_s =
        correlator.observation.lasts_seconds() - static_cast<double>(correction.from) * correlator.round_seconds();
    insist(suits_made_spectra(correlator, correction.delay_s + correction.delay_rate * left_s),
           "at that rate, spectra that were made already would lose over 2% of their flux within the graph's --days");
  }
  // Any antenna may be given as much the other way, also after an order for all.
  if (correction.delay_rate != 0) check_fringes(correlator, 2 * correction.delay_rate);

  Order order = {.from = correction.from, .effect = words[1] + " is corrected"};
  if (words[1] == "all") {
    order.frames = {std::bit_cast<ControlFrame>(correction)};
    return order;
  }
  for (const std::size_t input : inputs_named(correlator.input_names(), words[1])) {
    correction.input = correlator.inputs[input].known_as.value_or(input);
    order.frames.push_back(std::bit_cast<ControlFrame>(correction));
  }
  return order;
}

Order parse_gains_order(Words words, const Correlator& correlator, const Order::ReadFile& read_file) {
  const std::string& path = words[1];
  Order order = {.from = first_round(read_settings(words.subspan(2), {"from"})), .effect = path + " holds"};
  for (Correction& correction :
       parse_gains(read_file(path), path, correlator.input_names(), correlator.gain_channels)) {
    correction.from = order.from;
    correction.input = correlator.inputs[correction.input].known_as.value_or(correction.input);
    order.frames.push_back(std::bit_cast<ControlFrame>(correction));
  }
  insist(!order.frames.empty(), path + " has no gains");
  return order;
}

Order parse_schedule_change(Words words, const Correlator& correlator) {
  const bool now = words[1] == "now";
  Order order = {.from = now ? 0 : correlator.clock().round_at(words[1]), .step = correlator.integration_rounds};
  order.is_for_now = now;
  ScheduleChange change = {ScheduleChange::kTag, ScheduleChange::kCancel, {.from = order.from}};
  if (words[0] == "cancel") {
    expect(words.size() == 2, "'cancel' takes a time");
    order.effect = "the schedule is cancelled";
    order.step = correlator.scan_step;
  } else {
    change.kind = ScheduleChange::kAdd;
    change.scan = parse_scan(order.from, words.subspan(2), correlator.observation);
    order.effect = fmt::format("the scan is {}", field_name(change.scan));
    order.scan = change.scan;
  }
  order.frames = {std::bit_cast<ControlFrame>(change)};
  return order;
}

}  // namespace

// Beyond what its ring holds, a filter bank can only flag the input.
void check_delay(const Correlator& correlator, std::size_t input, double delay_s) {
  if (correlator.is_channelised) {
    return insist(suits_made_spectra(correlator, delay_s),
                  "spectra that were made already would lose over 2% of their flux by such a delay");
  }
  const std::size_t ring = correlator.held_back - (correlator.taps - 1) * correlator.transform.channels / 2;
  const Vector& place = correlator.inputs[input].position;
  const double spare_s =
      static_cast<double>(ring) / correlator.observation.bandwidth_hz - std::sqrt(dot(place, place)) / kLightSpeed;
  insist(delay_s == 0 || std::abs(delay_s) <= spare_s,
         fmt::format("{} can be delayed by at most {:.3g} s; more needs a graph with a larger --spare-delay",
                     correlator.inputs[input].name, spare_s));
}

std::array<double, 2> edges_hz(const Correction& correction, const Correlator& correlator) {
  const std::size_t channels = correlator.gain_channels / correlator.bands();
  const auto at = [&](std::size_t channel, double offset) {
    const double share = (static_cast<double>(channel % channels) + offset) / static_cast<double>(channels);
    return correlator.band_hz(channel / channels) +
           (share - (correlator.real ? 0 : 0.5)) * correlator.observation.bandwidth_hz;
  };
  return {at(correction.first_channel, -0.5), at(correction.last_channel, 0.5)};
}

Order Order::parse(Words words, const Correlator& correlator, const ReadFile& read_file) {
  const std::string& verb = words[0];
  const bool is_absence = verb == "missing" || verb == "back";
  expect(is_absence || verb == "correct" || verb == "gains" || verb == "scan" || verb == "cancel",
         fmt::format("'{}' is no order", verb));
  expect(words.size() >= 2, fmt::format("'{}' needs more", verb));
  if (is_absence) return parse_absence(words, correlator);
  insist(!correlator.control.empty(), "the graph has no control feed; write it with `correlator --control`");
  if (verb == "correct") return parse_correction(words, correlator);
  return verb == "gains" ? parse_gains_order(words, correlator, read_file) : parse_schedule_change(words, correlator);
}

std::string Order::confirmation(Round carrier, const Correlator& correlator) const {
  const Round round = divide_up(std::max(from, carrier), step) * step;
  std::string text = fmt::format("{} from round {}", effect, round);
  if (from != 0 && from < carrier) text += fmt::format(", since round {} was logged already", from);
  if (const std::string far = scan ? beams_flagged_in(*scan, correlator) : ""; !far.empty()) text += "; " + far;
  const std::string doubt = scan ? doubt_about(*scan, round, correlator.clock()) : "";
  return doubt.empty() ? text : fmt::format("{}, but {}", text, doubt);
}

}  // namespace tidelock::radio
