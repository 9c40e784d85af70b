// zoom: correlates in channels that are sixteen times finer. A round's 16 spectra are a short time series in each
// channel, and a second Fourier transform divides that.
//
//   inputs  Cell[channels][some inputs]; together, every input once, all of one polarisation
//   ports   float[channels][16 fine channels, lowest first]: the real part of the mean visibility over all baselines
//   params  `channels`, which `tidelock correlator` gives it
#include <complex>
#include <tidelock/radio/frames.hpp>
#include <tidelock/stage.hpp>

using namespace tidelock;
using namespace tidelock::radio;

namespace {

constexpr std::size_t kFine = kSpectraPerRound;
using Spectrum = std::array<float, kFine>;

// Written out, since a library's cosine may differ from one machine to the next.
constexpr std::array<float, kFine> kCosines{
    1,  0.92387953F,  0.70710678F,  0.38268343F,  0, -0.38268343F, -0.70710678F, -0.92387953F,
    -1, -0.92387953F, -0.70710678F, -0.38268343F, 0, 0.38268343F,  0.70710678F,  0.92387953F};

std::complex<float> transform(const Cell& cell, std::size_t fine) {
  std::complex<float> sum;
  for (std::size_t t = 0; t < kFine; ++t) {
    const std::size_t turn = (fine + kFine / 2) * t % kFine;
    if (is_good(cell[t]))
      sum += std::complex<float>(cell[t].re, cell[t].im) *
             std::complex(kCosines[turn], kCosines[(turn + kFine / 4) % kFine]);
  }
  return sum;
}

struct Zoom : Stage {
  explicit Zoom(const Setup& setup) : channels(setup.get("channels")) {}

  void step(const Step& step) override {
    const std::span<Spectrum> spectra = step.ports[0].as<Spectrum>();
    for (std::size_t channel = 0; channel < channels; ++channel) {
      for (std::size_t fine = 0; fine < kFine; ++fine) spectra[channel][fine] = correlate(step.inputs, channel, fine);
    }
  }

  // The power of the sum is that of each input, and that of each pair twice.
  float correlate(std::span<const InputFrame> frames, std::size_t channel, std::size_t fine) const {
    std::complex<float> sum;
    float own = 0;
    float inputs = 0;
    for (const InputFrame& frame : frames) {
      const std::size_t width = frame.as<Cell>().size() / channels;
      for (const Cell& cell : frame.as<Cell>().subspan(channel * width, width)) {
        const std::complex<float> voltage = transform(cell, fine);
        sum += voltage;
        own += std::norm(voltage);
        ++inputs;
      }
    }
    return (std::norm(sum) - own) / (inputs * (inputs - 1) * kFine);
  }

  std::size_t channels;
};

void check(const Setup& setup) {
  require(setup.port_bytes[0] == setup.get("channels") * sizeof(Spectrum), "give it 64 bytes for each channel");
}

}  // namespace

TIDELOCK_PLUGIN({.name = "zoom",
                 .inputs = {1},
                 .ports = {1, 1},
                 .params = {{"channels", Kind::integer, std::nullopt, 1, kMaxChannels}},
                 .check = check,
                 .make = make<Zoom>})
