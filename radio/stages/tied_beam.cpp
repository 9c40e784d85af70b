// tied_beam: adds the antennas up, in phase for places on the sky, and gives the power of each sum.
//
//   inputs  Cell[channels][all inputs], or one of several `time_slices` of each cell; then, with `control`, the control
//           feed: a ControlFrame
//   ports   one for each beam: float[channels][the cell's spectra / average]
//   params  those of an Observation and a Schedule; `directions`, a right ascension and a declination for each beam;
//           `positions`, three numbers for each antenna; `polarisations`; `average`; `channels`, `first_channel` and
//           `band_channels`, which is how many the whole band has; `real`; `held_back`, the samples by which the filter
//           banks delay; `time_slice`, which of them it has; `cell_rounds`; `lag`; `control`; `orders`: see orders.hpp;
//           `reach`, the degrees from the centre of the scan beyond which a beam is flagged
//
// The filter banks have pointed the antennas at the centre of the scan, and phases alone move a beam from there. The
// power is the mean of both polarisations, and the receivers' nominal noise is 1 however many inputs are flagged. It is
// 0 if all are. Its sign is turned if more than 1 in 1,000 of its values were saturated, since it is then too small.
#include <algorithm>
#include <cmath>
#include <tidelock/processor.hpp>
#include <utility>

#include "radio/stages/cells.hpp"
#include "radio/stages/geometry.hpp"
#include "radio/stages/kernels/kernels.hpp"
#include "radio/stages/orders.hpp"
#include "radio/stages/radio.hpp"
#include "radio/stages/round_by_round.hpp"

namespace tidelock::radio {
namespace {

using Reals = std::vector<double>;

// Weights serve several cells while a phase drifts by no more than this, which costs a beam under 0.02% of its power.
constexpr double kStillTurns = 4e-3;
// Beyond this, which costs 0.5%, the parts of a cell get weights of their own.
constexpr double kMostTurns = 4e-2;

class Beams : public Stage {
 public:
  explicit Beams(const Setup& setup)
      : observation_(Observation::from(setup)),
        site_(observation_.site()),
        lag_(setup.get("lag")),
        cell_rounds_(cell_rounds(setup)),
        channels_(setup.get("channels")),
        width_(divide_up(channels_, cell_rounds_)),
        spectra_(kSpectraPerRound / time_slices(setup)),
        first_spectrum_(value_or<std::int64_t>(setup, "time_slice", 0) * spectra_),
        average_(setup.get("average")),
        polarisations_(setup.get("polarisations")),
        channel_hz_(observation_.bandwidth_hz / static_cast<double>(setup.get("band_channels"))),
        first_hz_(observation_.frequency_hz - (setup.get<bool>("real") ? 0 : observation_.bandwidth_hz / 2) +
                  static_cast<double>(setup.get("first_channel")) * channel_hz_),
        held_back_s_(static_cast<double>(setup.get("held_back")) / observation_.bandwidth_hz),
        reach_deg_(value_or(setup, "reach", 180.0)),
        schedule_(setup) {
    const auto& places = setup.get<Reals>("positions");
    for (std::size_t i = 0; i < places.size(); i += 3) {
      const Vector& place =
          positions_.emplace_back(observation_.earth_fixed({places[i], places[i + 1], places[i + 2]}));
      furthest_m_ = std::max(furthest_m_, std::sqrt(dot(place, place)));
    }
    const auto& angles = setup.get<Reals>("directions");
    for (std::size_t i = 0; i < angles.size(); i += 2) directions_.push_back({angles[i], angles[i + 1]});
    for (const Direction& direction : directions_) vectors_.push_back(unit_vector(direction));
    catch_up(schedule_, orders_of(setup));
  }

  void step(const Step& step) override {
    for (const PortFrame& port : step.ports) std::ranges::fill(port.as<float>(), 0.0F);
    if (step.round < lag_) return;
    for (const InputFrame& control : step.inputs.subspan(1))
      schedule_.receive(control.as<ScheduleChange>()[0], step.round - lag_);
    if (step.round - lag_ < cell_rounds_ - 1) return;
    const Round round = step.round - lag_ - (cell_rounds_ - 1);
    const Scan& scan = schedule_.at(round);
    if (scan.intent == Intent::idle) return;
    steer(scan.centre, round / cell_rounds_);

    const std::size_t first = round % cell_rounds_ * width_;
    for (std::size_t i = 0; i < width_ && first + i < channels_; ++i) {
      const Sample* cells = &step.inputs[0].as<Sample>()[i * positions_.size() * polarisations_ * spectra_];
      for (std::size_t beam = 0; beam < directions_.size(); ++beam) {
        if (is_in_reach_[beam])
          detect(add_up(cells, beam, first + i), &step.ports[beam].as<float>()[i * spectra_ / average_]);
      }
    }
  }

  void state(State& state) override { schedule_.state(state); }

 private:
  double cell_seconds() const { return kSpectraPerRound / channel_hz_; }

  // The weights depend on nothing but the centre and the cell, and so are no part of the state.
  void steer(Direction centre, std::uint64_t cell) {
    if (centre_ == centre && cell - first_held_ < hold_) return;
    centre_ = centre;
    is_in_reach_.clear();
    for (const Direction& direction : directions_) is_in_reach_.push_back(is_within(centre, direction, reach_deg_));
    const Vector field = unit_vector(centre);
    const double turns = turns_a_second(field);
    hold_ = static_cast<std::uint64_t>(std::max(1.0, kStillTurns / std::max(turns, kStillTurns) / cell_seconds()));
    first_held_ = cell - cell % hold_;
    weights_.clear();
    std::size_t together = kSpectraPerRound;
    while (together > 1 && turns * static_cast<double>(together) / channel_hz_ > kMostTurns) together /= 2;
    part_spectra_ = std::min(together, spectra_);
    for (std::size_t first = first_spectrum_; first < first_spectrum_ + spectra_; first += part_spectra_) {
      const double spectra = static_cast<double>(first - first % together) + static_cast<double>(hold_ * together) / 2;
      add_weights(field,
                  (static_cast<double>(first_held_) + spectra / kSpectraPerRound) * cell_seconds() - held_back_s_);
    }
  }

  void add_weights(const Vector& field, double seconds) {
    const Earth earth(observation_, site_, seconds);
    const Vector from = earth.apparent(field);
    for (const Vector& direction : vectors_) {
      const Vector to = earth.apparent(direction);
      turns_.clear();
      for (const Vector& place : positions_) {
        const double early = (dot(place, to) - dot(place, from)) / kLightSpeed;
        turns_.emplace_back(phasor(-early * first_hz_), phasor(-early * channel_hz_));
      }
      for (std::size_t channel = 0; channel < channels_; ++channel) {
        for (auto& [turn, slope] : turns_) weights_.push_back(narrowed(std::exchange(turn, turn * slope)));
      }
    }
  }

  // At most, for any antenna in any beam.
  double turns_a_second(const Vector& field) const {
    double chord = 0;
    for (std::size_t beam = 0; beam < vectors_.size(); ++beam) {
      if (is_in_reach_[beam]) chord = std::max(chord, std::sqrt(std::abs(2 - 2 * dot(vectors_[beam], field))));
    }
    const double top_hz = observation_.frequency_hz + observation_.bandwidth_hz;
    return furthest_m_ * chord * kEarthRadiansASecond / kLightSpeed * top_hz;
  }

  BeamSums add_up(const Sample* cells, std::size_t beam, std::size_t channel) const {
    const auto with_weights_of = [&](std::size_t part) {
      const auto weights = std::span(weights_).subspan(
          ((part * directions_.size() + beam) * channels_ + channel) * positions_.size(), positions_.size());
      BeamSums sums;
      for (std::size_t feed = 0; feed < polarisations_; ++feed)
        kernels_.add_beam(cells + feed * spectra_, spectra_, polarisations_ * spectra_, weights, sums);
      return sums;
    };
    BeamSums sums = with_weights_of(0);
    for (std::size_t first = part_spectra_; first < spectra_; first += part_spectra_) {
      const BeamSums part = with_weights_of(first / part_spectra_);
      std::copy_n(&part.power[first], part_spectra_, &sums.power[first]);
    }
    return sums;
  }

  void detect(const BeamSums& sums, float* powers) const {
    constexpr std::int32_t kOneIn = 1000;
    for (std::size_t first = 0; first < spectra_; first += average_) {
      float power = 0;
      std::int32_t good = 0;
      std::int32_t saturated = 0;
      for (std::size_t spectrum = first; spectrum < first + average_; ++spectrum) {
        power += sums.power[spectrum];
        good += sums.good[spectrum];
        saturated += sums.saturated[spectrum];
      }
      power = good == 0 ? 0 : power / static_cast<float>(good * kNominalPower);
      *powers++ = saturated * kOneIn > good + saturated ? -power : power;
    }
  }

  const Kernels& kernels_ = chosen_kernels();
  const Observation observation_;
  const Vector site_;
  const Round lag_;
  const std::size_t cell_rounds_;
  const std::size_t channels_;
  const std::size_t width_;    // Channels in each round.
  const std::size_t spectra_;  // Of each cell.
  const std::size_t first_spectrum_;
  const std::size_t average_;
  const std::size_t polarisations_;
  const double channel_hz_;
  const double first_hz_;
  const double held_back_s_;
  const double reach_deg_;
  std::vector<Vector> positions_;
  double furthest_m_ = 0;
  std::vector<Direction> directions_;
  std::vector<Vector> vectors_;  // Of those.

  std::optional<Direction> centre_;
  std::vector<bool> is_in_reach_;
  std::uint64_t first_held_ = 0;
  std::uint64_t hold_ = 0;
  std::size_t part_spectra_ = 0;
  std::vector<Complex> weights_;  // [parts of a cell][beams][channels][antennas]
  std::vector<std::pair<Phasor, Phasor>> turns_;

  Schedule schedule_;
};

void check(const Setup& setup) {
  Observation::from(setup);
  scans_of(setup);
  orders_of(setup);
  const auto& places = setup.get<Reals>("positions");
  const auto& angles = setup.get<Reals>("directions");
  require(places.size() % 3 == 0 && std::ranges::all_of(places, [](double metres) { return std::abs(metres) <= 2e7; }),
          "give positions as east, north and up for each antenna, in metres");
  require(angles.size() == 2 * setup.port_bytes.size(),
          "give directions a right ascension and a declination for each port");
  for (std::size_t i = 0; i < angles.size(); i += 2)
    require(in_range({.centre = {angles[i], angles[i + 1]}}), "give directions in degrees");

  require(setup.input_bytes.size() == (setup.get<bool>("control") ? 2 : 1),
          "give it one input, and with `control` a second");
  if (setup.get<bool>("control")) check_control_input(setup.input_bytes[1]);
  const std::size_t spectra = kSpectraPerRound / time_slices(setup);
  require(spectra % setup.get("average") == 0, "make average divide " + std::to_string(spectra));
  const std::size_t values = divide_up(setup.get("channels"), cell_rounds(setup)) * spectra;
  const std::size_t input_bytes = values * places.size() / 3 * setup.get("polarisations") * sizeof(Sample);
  const std::size_t port_bytes = values / setup.get("average") * sizeof(float);
  require(setup.input_bytes[0] == input_bytes,
          "give its first input a frame of " + std::to_string(input_bytes) + " bytes");
  for (const std::size_t bytes : setup.port_bytes)
    require(bytes == port_bytes, "give each port a frame of " + std::to_string(port_bytes) + " bytes");
}

Cost cost(const Setup& setup) {
  const std::size_t cells = setup.input_bytes[0] * time_slices(setup) / sizeof(Cell);
  const std::size_t width = divide_up(setup.get("channels"), cell_rounds(setup));
  const double beam_ns = by_processor(setup, 40, 4, 2.5) * static_cast<double>(cells) + 20 * static_cast<double>(width);
  return {.round_ns = beam_ns * static_cast<double>(setup.port_bytes.size())};
}

}  // namespace

StageType tied_beam_type() {
  const std::vector<Parameter> own = {{"directions", Kind::reals},
                                      {"positions", Kind::reals},
                                      {"reach", Kind::real, 180.0},
                                      {"polarisations", Kind::integer, 1, 1, 2},
                                      {"average", Kind::integer, 1, 1, kSpectraPerRound},
                                      channels_parameter(),
                                      {"first_channel", Kind::integer, std::nullopt, 0, kMaxTransform},
                                      {"band_channels", Kind::integer, std::nullopt, 1, kMaxTransform},
                                      {"real", Kind::boolean, false},
                                      {"held_back", Kind::integer, std::nullopt, 0, 1 << 30},
                                      time_slices_parameter(),
                                      {"time_slice", Kind::integer, 0, 0, kMaxTimeSlices - 1},
                                      cell_rounds_parameter(),
                                      lag_parameter(),
                                      {"control", Kind::boolean, false},
                                      orders_parameter()};
  return {.name = "tied_beam",
          .inputs = {1, 2},
          .ports = {1},
          .params = Observation::parameters(Schedule::parameters(own)),
          .check = check,
          .cost = cost,
          .make = make<RoundByRound<Beams>>,
          .most_rounds = kMostRounds};
}

}  // namespace tidelock::radio
