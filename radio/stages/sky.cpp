// sky: what one antenna would record of some point sources.
//
//   inputs  none
//   ports   Sample[any multiple of 64], the same on each
//   params  those of an Antenna; `sources`, as right ascension, declination and flux for each, where a flux of 1 is as
//           strong as the receiver's noise; `seed`, the same for all antennas; `input`, different for each
//
// A source is white noise that is a function of time alone, so every antenna can compute the same wave by itself, and
// the stage has no state. The wave is then shifted, in time and in phase, by the antenna's geometric advance.
#include <algorithm>
#include <cmath>
#include <cstring>

#include "radio/stages/geometry.hpp"
#include "radio/stages/kernels/kernels.hpp"
#include "radio/stages/phasor.hpp"
#include "radio/stages/radio.hpp"

namespace tidelock::radio {
namespace {

constexpr std::size_t kBlock = 64;

std::uint64_t scramble(std::uint64_t x) {
  x = (x ^ x >> 30) * 0xBF58476D1CE4E5B9;
  x = (x ^ x >> 27) * 0x94D049BB133111EB;
  return x ^ x >> 31;
}

// A windowed sinc that reads a signal `fraction` of a sample after tap 7. It is true over the middle three quarters of
// the band. Towards the edges the sources fade, much as they do behind a real receiver's filter.
std::array<float, kDelayTaps> interpolator(double fraction) {
  constexpr double kReach = kDelayTaps / 2.0;
  std::array<float, kDelayTaps> taps = {};
  for (std::size_t tap = 0; tap < kDelayTaps; ++tap) {
    const double x = static_cast<double>(tap) - (kReach - 1) - fraction;
    const double taper = 1 - (x / kReach) * (x / kReach);
    taps[tap] = static_cast<float>(sinc(x) * taper * taper);
  }
  return taps;
}

class Sky : public Stage {
 public:
  explicit Sky(const Setup& setup)
      : observation_(Antenna::from(setup).observation),
        position_(observation_.earth_fixed(Antenna::from(setup).position)),
        sources_(setup.get<std::vector<double>>("sources")),
        seed_(setup.get("seed")),
        input_(setup.get("input")),
        count_(setup.port_bytes[0] / sizeof(Sample)),
        sum_(2 * count_),
        wave_(2 * (count_ + 2 * kBlock)) {}

  void step(const Step& step) override {
    make_noise(input_, step.round * count_, count_, planes(sum_));
    for (std::size_t source = 0; source < sources_.size() / 3; ++source) add_source(source, step.round * count_);
    kernels_.digitise(planes(sum_), count_, step.ports[0].as<Sample>().data());
    for (const PortFrame& port : step.ports.subspan(1)) std::memcpy(port.data, step.ports[0].data, port.size);
  }

 private:
  static Planes planes(std::vector<float>& both) { return {both.data(), both.data() + both.size() / 2}; }

  // `first` is a multiple of kBlock. The kernel counts in 32 bits, so each 2^32 samples have a key of their own.
  void make_noise(std::uint64_t stream, std::uint64_t first, std::size_t count, Planes to) const {
    const auto scale = static_cast<float>(kNominalRms / std::sqrt(kNoiseVariance));
    for (std::size_t done = 0; done < count;) {
      const std::uint64_t at = first + done;
      const std::size_t run = std::min<std::uint64_t>(count - done, (std::uint64_t{1} << 32) - (at & UINT32_MAX));
      std::uint64_t key = scramble(scramble(scramble(seed_ + 1) + stream) + (at >> 32));
      for (float* plane : {to.re, to.im}) {
        key = scramble(key + 1);
        kernels_.make_noise({static_cast<std::uint32_t>(key), static_cast<std::uint32_t>(key >> 32)},
                            static_cast<std::uint32_t>(at), scale, run, plane + done);
      }
      done += run;
    }
  }

  void add_source(std::size_t source, std::uint64_t first) {
    const Direction direction = {sources_[3 * source], sources_[3 * source + 1]};
    const std::uint64_t middle = first + count_ / 2;
    const double advance =
        observation_.advance(position_, direction, static_cast<double>(middle) / observation_.bandwidth_hz);
    const double samples = advance * observation_.bandwidth_hz;
    const double whole = std::floor(samples);
    const std::uint64_t from = first + static_cast<std::int64_t>(whole) - (kDelayTaps / 2 - 1);  // May wrap.
    const std::size_t skip = from % kBlock;

    const Planes wave = planes(wave_);
    make_noise(kMaxInputs + source, from - skip, count_ + 2 * kBlock, wave);
    const Phasor gain = Phasor{std::sqrt(sources_[3 * source + 2]), 0} * phasor(advance * observation_.frequency_hz);
    kernels_.add_filtered({wave.re + skip, wave.im + skip}, interpolator(samples - whole).data(),
                          {static_cast<float>(gain.re), static_cast<float>(gain.im)}, count_, planes(sum_));
  }

  const Kernels& kernels_ = chosen_kernels();
  const Observation observation_;
  const Vector position_;
  const std::vector<double> sources_;
  const std::uint64_t seed_;
  const std::uint64_t input_;
  const std::size_t count_;
  std::vector<float> sum_;
  std::vector<float> wave_;
};

void check(const Setup& setup) {
  Antenna::from(setup);
  const auto& sources = setup.get<std::vector<double>>("sources");
  require(sources.size() % 3 == 0, "give three numbers for each source: right ascension, declination and flux");
  for (std::size_t i = 0; i < sources.size(); ++i) {
    require(std::abs(sources[i]) <= 360 && (i % 3 != 2 || sources[i] >= 0),
            "give each source's place in degrees, and a flux from 0 to 360");
  }
  for (const std::size_t bytes : setup.port_bytes) {
    require(bytes == setup.port_bytes[0] && bytes % (kBlock * sizeof(Sample)) == 0,
            "give all its ports one frame size, a multiple of 128 bytes");
  }
}

Cost cost(const Setup& setup) {
  const std::size_t sources = setup.get<std::vector<double>>("sources").size() / 3;
  return {.round_ns = static_cast<double>(setup.port_bytes[0]) * (0.5 + 1.2 * static_cast<double>(sources))};
}

}  // namespace

StageType sky_type() {
  return {.name = "sky",
          .inputs = {0, 0},
          .ports = {1},
          .params = Antenna::parameters({{"sources", Kind::reals},
                                         {"seed", Kind::integer, 0, 0, UINT32_MAX},
                                         {"input", Kind::integer, std::nullopt, 0, kMaxInputs - 1}}),
          .check = check,
          .cost = cost,
          .make = make<Sky>};
}

}  // namespace tidelock::radio
