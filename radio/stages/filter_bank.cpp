// filter_bank: splits one antenna's voltages into channels, and points it at the centre of the field.
//
//   inputs  Sample[16 * channels]; then, if wanted, the control feed: a ControlFrame
//   ports   Cell[some channels], or a slice of their time: see scatter.hpp
//   params  those of an Observation and a Schedule; `position`; `input`, the number that corrections know it by; `lag`;
//           `taps`; `time_slices`; `real`, if the voltages are; `max_delay`, in samples, the same for all antennas; and
//           what holds until a correction changes it: `gain`, `phase`, `delay`, and `bandpass`, which has a first
//           channel, a last channel, a gain and a phase for each of any number of ranges; `orders`: see orders.hpp;
//           `moving_window`, which very few channels need: the window then follows the remainder of the delay too
//
// Every antenna is held back by max_delay samples, give or take its own delay. The whole samples of that are taken
// from a ring, and the remainder is a phase slope across the channels. A delay beyond max_delay flags the input, and
// so does an idle scan, or a time beyond the ephemeris. The phase follows the delay from one spectrum to the next.
#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>

#include "radio/stages/geometry.hpp"
#include "radio/stages/orders.hpp"
#include "radio/stages/phasor.hpp"
#include "radio/stages/polyphase.hpp"
#include "radio/stages/radio.hpp"
#include "radio/stages/round_by_round.hpp"
#include "radio/stages/scatter.hpp"

namespace tidelock::radio {
namespace {

std::vector<Correction> initial_corrections(const Setup& setup) {
  std::vector<Correction> corrections = {{.fields = Correction::kGain | Correction::kPhase | Correction::kDelay,
                                          .gain = setup.get<double>("gain"),
                                          .phase_deg = setup.get<double>("phase"),
                                          .delay_s = setup.get<double>("delay")}};
  const auto& ranges = setup.get<std::vector<double>>("bandpass");
  const std::size_t channels = setup.input_bytes[0] / sizeof(Cell);
  for (std::size_t i = 0; i < ranges.size(); i += 4) {
    require(i + 4 <= ranges.size() && ranges[i] >= 0 && ranges[i] <= ranges[i + 1] &&
                ranges[i + 1] < static_cast<double>(channels),
            "give each range of the bandpass a first channel, a last channel, a gain and a phase");
    corrections.push_back({.fields = Correction::kChannels,
                           .gain = ranges[i + 2],
                           .phase_deg = ranges[i + 3],
                           .first_channel = static_cast<std::uint64_t>(ranges[i]),
                           .last_channel = static_cast<std::uint64_t>(ranges[i + 1])});
  }
  require(std::ranges::all_of(corrections, &Correction::in_range),
          "keep gain within 0 to 1e6, phase within 360 degrees and delay within 1 s");
  return corrections;
}

// A whole number of frames, so that a frame is never split.
std::size_t ring_samples(const Setup& setup) {
  const std::size_t frame = setup.input_bytes[0] / sizeof(Sample);
  return (2 + divide_up(2 * setup.get("max_delay"), frame)) * frame;
}

// With a phase that advances by `turns` from each spectrum to the next, and is 0 in the middle of the round.
void fill_spectra(float (&planes)[2][kSpectraPerRound], double turns) {
  const Phasor step = phasor(turns);
  Phasor turn = phasor(-turns * (kSpectraPerRound - 1) / 2);
  for (std::size_t spectrum = 0; spectrum < kSpectraPerRound; ++spectrum, turn = turn * step) {
    planes[0][spectrum] = static_cast<float>(turn.re);
    planes[1][spectrum] = static_cast<float>(turn.im);
  }
}

class FilterBank : public Stage {
 public:
  explicit FilterBank(const Setup& setup)
      : observation_(Observation::from(setup)),
        site_(observation_.site()),
        position_(observation_.earth_fixed(position_of(setup))),
        lag_(setup.get("lag")),
        max_delay_(setup.get("max_delay")),
        time_slices_(time_slices(setup)),
        moves_window_(setup.params.contains("moving_window") && setup.get<bool>("moving_window")),
        gains_(setup.input_bytes[0] / sizeof(Cell)),
        cells_(gains_.size()),
        polyphase_(gains_.size(), setup.get("taps"), setup.get<bool>("real")),
        delayed_(polyphase_.span()),
        calibration_(static_cast<std::uint16_t>(setup.get("input")), gains_.size()),
        schedule_(setup),
        ring_(ring_samples(setup), kFlagged) {
    for (const Correction& correction : initial_corrections(setup)) calibration_.apply(correction);
    const LoggedOrders earlier = orders_of(setup);
    catch_up(calibration_, earlier);
    catch_up(schedule_, earlier);
  }

  void step(const Step& step) override {
    if (step.round < lag_ || !channelise(step.round - lag_, step.inputs, cells_)) {
      for (Cell& cell : cells_) cell.fill(kFlagged);
    }
    scatter(cells_, time_slices_, step.ports);
  }

  void state(State& state) override {
    state(ring_);
    calibration_.state(state);
    schedule_.state(state);
  }

 private:
  std::size_t frame_samples() const { return gains_.size() * kSpectraPerRound; }
  double seconds_at(Round round) const {
    return static_cast<double>(round) * static_cast<double>(frame_samples()) / observation_.bandwidth_hz;
  }

  // When the middle of a round's window was sampled. The Earth has turned on while the ring held it back.
  double sampled_at(Round round) const {
    const std::size_t age = max_delay_ + delayed_.size() / 2;
    return seconds_at(round + 1) - static_cast<double>(age) / observation_.bandwidth_hz;
  }

  // Returns false if the round has no good data.
  bool channelise(Round round, std::span<const InputFrame> inputs, std::span<Cell> cells) {
    const std::size_t head = round % (ring_.size() / frame_samples()) * frame_samples();
    std::memcpy(&ring_[head], inputs[0].data, inputs[0].size);
    for (const InputFrame& control : inputs.subspan(1)) {
      calibration_.receive(control.as<Correction>()[0]);
      schedule_.receive(control.as<ScheduleChange>()[0], round);
    }

    const Correction& correction = calibration_.at(round);
    const Scan& scan = schedule_.at(round);
    const double seconds = sampled_at(round);
    if (scan.intent == Intent::idle || seconds > observation_.lasts_seconds()) return false;

    const Vector centre = Earth(observation_, site_, seconds).apparent(unit_vector(scan.centre));
    const double late = correction.delay_s + correction.delay_rate * (seconds - seconds_at(correction.from));
    const double early = dot(position_, centre) / kLightSpeed - late;
    const double samples = early * observation_.bandwidth_hz;
    const double whole = std::floor(samples + 0.5);
    if (correction.gain == 0 || std::abs(whole) > static_cast<double>(max_delay_)) return false;

    read_ring(head + frame_samples(), max_delay_ + static_cast<std::int64_t>(whole));
    set_gains(correction.gain, correction.phase_deg / 360 - early * observation_.frequency_hz, samples - whole);
    if (moves_window_) polyphase_.shift_window(samples - whole);
    const auto fringe = fringe_turns(advance_rate(position_, centre) - correction.delay_rate);
    polyphase_.channelise(delayed_, gains_, fringe ? &*fringe : nullptr, cells);
    flag_masked_channels(cells);
    return true;
  }

  void read_ring(std::size_t end, std::size_t held_back) {
    const std::size_t begin = (end + ring_.size() - held_back - delayed_.size()) % ring_.size();
    const std::size_t before_wrap = std::min(delayed_.size(), ring_.size() - begin);
    std::copy_n(&ring_[begin], before_wrap, delayed_.data());
    std::copy_n(ring_.data(), delayed_.size() - before_wrap, delayed_.data() + before_wrap);
  }

  void set_gains(double amplitude, double turns, double samples_early) {
    const Phasor slope = phasor(-samples_early / static_cast<double>(gains_.size()));
    Phasor gain = Phasor{amplitude, 0} * phasor(turns - samples_early * polyphase_.first_channel());
    const std::span<const Phasor> bandpass = calibration_.bandpass();
    for (std::size_t channel = 0; channel < gains_.size(); ++channel, gain = gain * slope) {
      gains_[channel] = narrowed(bandpass.empty() ? gain : gain * bandpass[channel]);
    }
  }

  // The gains are right for the middle of the round. Most arrays need no more, and are spared the work: a fringe that
  // is left to drift by kStillTurns in a round loses under 7 millionths of its flux.
  std::optional<FringeTurns> fringe_turns(double seconds_a_second) const {
    constexpr double kStillTurns = 1e-3;
    const auto channels = static_cast<double>(gains_.size());
    // A spectrum lasts one cycle of the channels' spacing, so these are its turns for each channel above 0 Hz.
    const double turns = -seconds_a_second;
    const double first =
        (observation_.frequency_hz / observation_.bandwidth_hz + polyphase_.first_channel()) * channels;
    if (std::abs(turns) * (first + channels) * kSpectraPerRound < kStillTurns) return std::nullopt;
    FringeTurns fringe = {};
    fill_spectra(fringe.first, turns * first);
    fill_spectra(fringe.step, turns);
    return fringe;
  }

  void flag_masked_channels(std::span<Cell> cells) const {
    const std::span<const Phasor> bandpass = calibration_.bandpass();
    for (std::size_t channel = 0; channel < bandpass.size(); ++channel) {
      if (bandpass[channel].re == 0 && bandpass[channel].im == 0) cells[channel].fill(kFlagged);
    }
  }

  const Observation observation_;
  const Vector site_;
  const Vector position_;
  const Round lag_;
  const std::int64_t max_delay_;
  const std::size_t time_slices_;
  const bool moves_window_;
  std::vector<Complex> gains_;
  std::vector<Cell> cells_;
  Polyphase polyphase_;
  std::vector<Sample> delayed_;

  Calibration calibration_;
  Schedule schedule_;
  std::vector<Sample> ring_;
};

void check(const Setup& setup) {
  Observation::from(setup);
  position_of(setup);
  scans_of(setup);
  const std::size_t bytes = setup.input_bytes[0];
  require(std::has_single_bit(bytes) && bytes >= 4 * sizeof(Cell) && bytes <= kMaxChannels * sizeof(Cell),
          "give its first input a frame of 32 bytes for each channel, with 4, 8, 16, ... or 4096 channels");
  if (setup.input_bytes.size() > 1) check_control_input(setup.input_bytes[1]);
  check_scatter(setup, bytes / sizeof(Cell));
  initial_corrections(setup);
  orders_of(setup);
}

Cost cost(const Setup& setup) {
  return {.round_ns = 1.5 * static_cast<double>(setup.input_bytes[0]),
          .state_bytes = ring_samples(setup) * sizeof(Sample)};
}

}  // namespace

StageType filter_bank_type() {
  const std::vector<Parameter> own = {
      {"position", Kind::reals},
      {"input", Kind::integer, std::nullopt, 0, kMaxInputs - 1},
      lag_parameter(),
      {"taps", Kind::integer, 4, 1, kMaxTaps},
      time_slices_parameter(),
      {"real", Kind::boolean, false},
      // Gains up to 9% of the flux with 4 channels, and nothing worth its time with many. `correlator` turns it on
      // where 2% could be lost. See journal/bugs/366-few-channels-lose-flux.md.
      {"moving_window", Kind::boolean, false},
      {"max_delay", Kind::integer, 1024, 0, 1 << 26},
      {"gain", Kind::real, 1.0},
      {"phase", Kind::real, 0.0},
      {"delay", Kind::real, 0.0},
      {"bandpass", Kind::reals, std::vector<double>{}},
      orders_parameter()};
  return {.name = "filter_bank",
          .inputs = {1, 2},
          .ports = {1},
          .params = Observation::parameters(Schedule::parameters(own)),
          .check = check,
          .cost = cost,
          .make = make<RoundByRound<FilterBank>>,
          .most_rounds = kMostRounds};
}

}  // namespace tidelock::radio
