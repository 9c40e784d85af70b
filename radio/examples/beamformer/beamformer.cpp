// beamformer: adds all the antennas up, into one beam on the centre of the field.
//
//   inputs  Cell[channels][some inputs]; together, every input once and in order
//   ports   complex float[channels][polarisations][16 spectra]: the mean of the good samples, or 0 if there is none
//   params  `channels` and `polarisations`, which `tidelock correlator` gives it; `weights`, one for each antenna
//
// The filter banks have taken out each antenna's delay already, so a source at the centre adds up in phase.
#include <tidelock/radio/frames.hpp>
#include <tidelock/stage.hpp>

using namespace tidelock;
using namespace tidelock::radio;

namespace {

struct Voltage {
  float re = 0;
  float im = 0;
};
using Beam = std::array<Voltage, kSpectraPerRound>;

std::size_t count_antennas(const Setup& setup) {
  std::size_t cells = 0;
  for (const std::size_t bytes : setup.input_bytes) cells += bytes / sizeof(Cell);
  return cells / setup.get("channels") / setup.get("polarisations");
}

class Beamformer : public Stage {
 public:
  explicit Beamformer(const Setup& setup)
      : channels_(setup.get("channels")), polarisations_(setup.get("polarisations")) {
    for (const double weight : setup.get<std::vector<double>>("weights"))
      weights_.push_back(static_cast<float>(weight));
    weights_.resize(count_antennas(setup), 1);
  }

  void step(const Step& step) override {
    const std::span<Beam> beams = step.ports[0].as<Beam>();
    for (std::size_t beam = 0; beam < beams.size(); ++beam) {
      beams[beam] = form(step.inputs, beam / polarisations_, beam % polarisations_);
    }
  }

 private:
  Beam form(std::span<const InputFrame> frames, std::size_t channel, std::size_t polarisation) const {
    Beam sum = {};
    std::array<float, kSpectraPerRound> total = {};
    std::size_t input = 0;
    for (const InputFrame& frame : frames) {
      const std::size_t width = frame.as<Cell>().size() / channels_;
      for (const Cell& cell : frame.as<Cell>().subspan(channel * width, width)) {
        const float weight = input % polarisations_ == polarisation ? weights_[input / polarisations_] : 0;
        for (std::size_t t = 0; t < kSpectraPerRound; ++t) {
          if (!is_good(cell[t])) continue;
          sum[t] = {sum[t].re + weight * cell[t].re, sum[t].im + weight * cell[t].im};
          total[t] += weight;
        }
        ++input;
      }
    }
    for (std::size_t t = 0; t < kSpectraPerRound; ++t) {
      if (total[t] != 0) sum[t] = {sum[t].re / total[t], sum[t].im / total[t]};
    }
    return sum;
  }

  std::size_t channels_;
  std::size_t polarisations_;
  std::vector<float> weights_;
};

void check(const Setup& setup) {
  const std::size_t weights = setup.get<std::vector<double>>("weights").size();
  require(weights == 0 || weights == count_antennas(setup), "give it a weight for each antenna, or none");
  const std::size_t channel_bytes = setup.get("polarisations") * sizeof(Beam);
  require(setup.port_bytes[0] == setup.get("channels") * channel_bytes,
          "give it " + std::to_string(channel_bytes) + " bytes for each channel");
}

}  // namespace

TIDELOCK_PLUGIN({.name = "beamformer",
                 .inputs = {1},
                 .ports = {1, 1},
                 .params = {{"channels", Kind::integer, std::nullopt, 1, kMaxChannels},
                            {"polarisations", Kind::integer, 1, 1, 2},
                            {"weights", Kind::reals, std::vector<double>{}}},
                 .check = check,
                 .make = make<Beamformer>})
