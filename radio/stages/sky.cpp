// sky: what one antenna would record of some point sources.
//
//   inputs  none
//   ports   Sample[any multiple of 64], the same on each
//   params  those of an Observation and a Schedule; `position`; `polarisation`, 0 for X and 1 for Y; `sources`, as
//           right ascension, declination and Stokes I, Q, U and V for each, where a flux of 1 is as strong as the
//           receiver's noise; `beam`, how many degrees from the centre of the scan it hears; `seed`, the same for all
//           antennas; `input`, different for each; `pulses`, as right ascension, declination, flux, the seconds at
//           which it reaches the site at the top of the band, and a dispersion measure, for each; `delay` and
//           `delay_rate`, by which its cables and clock make it late; `band`, for other noise in each;
//           `channelised`, for 16 spectra in place of voltages
//
// A source is white noise that is a function of time alone, so every antenna can compute the same wave by itself, and
// the stage has no state. The wave is then shifted, in time and in phase, by the antenna's geometric advance.
// The phase moves with every sample, and its rate is not the filter bank's formula but the difference of two
// advances, so that a filter bank that cuts a corner loses flux here as it would on a real sky.
// A polarised source is two such waves: X hears the first, and Y a mixture of both.
#include <algorithm>
#include <cmath>
#include <cstring>
#include <utility>

#include "radio/stages/cells.hpp"
#include "radio/stages/geometry.hpp"
#include "radio/stages/kernels/kernels.hpp"
#include "radio/stages/phasor.hpp"
#include "radio/stages/radio.hpp"
#include "radio/stages/schedule.hpp"
#include "radio/stages/shape.hpp"

namespace tidelock::radio {
namespace {

constexpr std::size_t kBlock = kBlockSamples;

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

struct PointSource {
  Vector direction;
  std::array<Phasor, 2> gains;  // Of its two waves.
};

// The mean of X conj(Y) is U + iV, with the IAU's V: in a right-handed wave, Y is a quarter of a turn behind X.
std::vector<PointSource> sources_of(const Setup& setup) {
  const auto& values = setup.get<std::vector<double>>("sources");
  require(values.size() % 6 == 0, "give six numbers for each source: right ascension, declination, I, Q, U and V");
  std::vector<PointSource> sources;
  for (std::size_t at = 0; at < values.size(); at += 6) {
    const double i = values[at + 2], q = values[at + 3], u = values[at + 4], v = values[at + 5];
    require(std::abs(values[at]) <= 360 && std::abs(values[at + 1]) <= 90 && i >= 0 && i <= 360,
            "give each source's place in degrees, and a flux from 0 to 360");
    require(std::abs(q) <= i && q * q + u * u + v * v <= i * i * (1 + 1e-9), "no source is more than wholly polarised");
    const double x = std::sqrt(i + q);
    const Phasor shared = x > 0 ? Phasor{u / x, -v / x} : Phasor{0, 0};
    const double own = std::sqrt(std::max(i - q - shared.re * shared.re - shared.im * shared.im, 0.0));
    using Gains = std::array<Phasor, 2>;
    sources.push_back({unit_vector({values[at], values[at + 1]}),
                       setup.get("polarisation") == 0 ? Gains{{{x, 0}, {0, 0}}} : Gains{{shared, {own, 0}}}});
  }
  return sources;
}

// An impulse that plasma has drawn out into a falling tone. At the frequency f it is late by dispersion / f^2.
struct Pulse {
  Vector direction;
  double amplitude = 0;
  double top_seconds = 0;
  double dispersion = 0;
};

std::vector<Pulse> pulses_of(const Setup& setup) {
  constexpr double kDispersion = 4.148808e15;  // In s Hz^2, for a measure of 1 pc/cm^3.
  const auto values = value_or(setup, "pulses", std::vector<double>{});
  require(values.size() % 5 == 0,
          "give five numbers for each pulse: right ascension, declination, flux, seconds and DM");
  std::vector<Pulse> pulses;
  for (std::size_t at = 0; at < values.size(); at += 5) {
    const double flux = values[at + 2], seconds = values[at + 3], measure = values[at + 4];
    require(in_range({.centre = {values[at], values[at + 1]}}) && flux >= 0 && flux <= 360 &&
                std::abs(seconds) <= 1e8 && measure > 0 && measure <= 1e5,
            "give each pulse's place in degrees, a flux from 0 to 360, and a dispersion measure above 0");
    pulses.push_back(
        {unit_vector({values[at], values[at + 1]}), std::sqrt(flux * kNominalPower), seconds, measure * kDispersion});
  }
  return pulses;
}

// How long before the site the antenna hears a source, in seconds, through one round.
struct Advance {
  double first = 0;
  double growth = 0;  // With each sample.

  double at(std::size_t sample) const { return first + growth * static_cast<double>(sample); }
};

class Sky : public Stage {
 public:
  explicit Sky(const Setup& setup)
      : observation_(Observation::from(setup)),
        site_(observation_.site()),
        position_(observation_.earth_fixed(position_of(setup))),
        scans_(scans_of(setup)),
        beam_deg_(setup.get<double>("beam")),
        sources_(sources_of(setup)),
        pulses_(pulses_of(setup)),
        delay_s_(value_or(setup, "delay", 0.0)),
        delay_rate_(value_or(setup, "delay_rate", 0.0)),
        is_channelised_(value_or(setup, "channelised", false)),
        seed_(setup.get("seed") + (value_or<std::int64_t>(setup, "band", 0) << 32)),
        input_(setup.get("input")),
        count_(setup.port_bytes[0] / sizeof(Sample)),
        sum_(2 * count_),
        wave_(2 * (count_ + 2 * kBlock)),
        block_gains_(count_ / kBlock),
        turns_within_(2 * kBlock) {}

  void step(const Step& step) override {
    make_noise(input_, step.round * count_, count_, planes(sum_));
    const Earth before = earth_at(step.round);
    const Earth after = earth_at(step.round + 1);
    const auto advance_of = [&](const Vector& direction) {
      const double first = dot(position_, before.apparent(direction)) / kLightSpeed - delay_at(step.round);
      const double last = dot(position_, after.apparent(direction)) / kLightSpeed - delay_at(step.round + 1);
      return Advance{first, (last - first) / static_cast<double>(count_)};
    };
    for (const Pulse& pulse : pulses_) {
      if (hears(pulse.direction, step.round)) add_pulse(pulse, step.round, advance_of(pulse.direction));
    }
    std::uint64_t stream = kMaxInputs;
    for (const PointSource& source : sources_) {
      const Advance advance = advance_of(source.direction);
      for (const Phasor gain : source.gains) {
        if ((gain.re != 0 || gain.im != 0) && hears(source.direction, step.round))
          is_channelised_ ? add_spectra(stream, step.round, advance, gain)
                          : add_wave(stream, step.round, advance, gain);
        ++stream;
      }
    }
    kernels_.digitise(planes(sum_), count_, step.ports[0].as<Sample>().data());
    for (const PortFrame& port : step.ports.subspan(1)) std::memcpy(port.data, step.ports[0].data, port.size);
  }

 private:
  static Planes planes(std::vector<float>& both) { return {both.data(), both.data() + both.size() / 2}; }

  double seconds_at(Round round) const { return static_cast<double>(round * count_) / observation_.bandwidth_hz; }
  Earth earth_at(Round round) const { return {observation_, site_, seconds_at(round)}; }
  double delay_at(Round round) const { return delay_s_ + delay_rate_ * seconds_at(round); }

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

  bool hears(const Vector& direction, Round round) const {
    if (beam_deg_ >= 180) return true;
    const auto next = std::ranges::upper_bound(scans_, round, {}, &Scan::from);
    return next != scans_.begin() && next[-1].intent != Intent::idle &&
           dot(unit_vector(next[-1].centre), direction) >= phasor_of_degrees(beam_deg_).re;
  }

  void add_pulse(const Pulse& pulse, Round round, Advance advance) {
    const double middle_hz = observation_.frequency_hz;
    const double rate = observation_.bandwidth_hz;
    const auto late_at = [&](double hz) { return pulse.dispersion / std::max(hz * hz, 1.0); };
    const double enters = late_at(middle_hz + rate / 2);
    const double leaves = late_at(middle_hz - rate / 2);
    const double first = static_cast<double>(round * count_) / rate - pulse.top_seconds + enters;
    const Planes sum = planes(sum_);
    for (std::size_t n = 0; n < count_; ++n) {
      const double late = first + static_cast<double>(n) / rate + advance.at(n);
      if (late < enters || late >= leaves) continue;
      const Phasor tone = phasor(2 * std::sqrt(pulse.dispersion * late) - middle_hz * (late - advance.at(n)));
      sum.re[n] += static_cast<float>(pulse.amplitude * tone.re);
      sum.im[n] += static_cast<float>(pulse.amplitude * tone.im);
    }
  }

  void set_gains(Phasor amplitude, Advance advance) {
    const Phasor step = phasor(advance.growth * observation_.frequency_hz);
    const Planes within = planes(turns_within_);
    Phasor turn;
    for (std::size_t n = 0; n < kBlock; ++n, turn = turn * step) {
      within.re[n] = static_cast<float>(turn.re);
      within.im[n] = static_cast<float>(turn.im);
    }
    Phasor gain = amplitude * phasor(advance.first * observation_.frequency_hz);
    for (Complex& block : block_gains_) block = narrowed(std::exchange(gain, gain * turn));
  }

  // The spectra of white noise are white noise, and the advance turns each channel by its own frequency.
  void add_spectra(std::uint64_t stream, Round round, Advance advance, Phasor amplitude) {
    const std::size_t channels = count_ / kSpectraPerRound;
    const Planes wave = planes(wave_);
    const Planes sum = planes(sum_);
    make_noise(stream, round * count_, count_, wave);
    for (std::size_t first = 0; first < count_; first += channels) {
      const double early_s = advance.at(first + channels / 2);
      const Phasor step = phasor(early_s * observation_.bandwidth_hz / static_cast<double>(channels));
      Phasor gain = amplitude * phasor(early_s * (observation_.frequency_hz - observation_.bandwidth_hz / 2));
      for (std::size_t n = first; n < first + channels; ++n, gain = gain * step) {
        const Complex heard = narrowed(Phasor{wave.re[n], wave.im[n]} * gain);
        sum.re[n] += heard.re;
        sum.im[n] += heard.im;
      }
    }
  }

  // In pieces, within each of which the shift in time is as good as steady.
  void add_wave(std::uint64_t stream, Round round, Advance advance, Phasor amplitude) {
    constexpr double kSteadySamples = 1e-3;
    set_gains(amplitude, advance);
    const double drift = std::abs(advance.growth) * observation_.bandwidth_hz * static_cast<double>(count_);
    const std::size_t piece = kBlock * divide_up(count_ / kBlock, 1 + static_cast<std::size_t>(drift / kSteadySamples));
    const Planes wave = planes(wave_);
    const Planes sum = planes(sum_);
    for (std::size_t first = 0; first < count_; first += piece) {
      const std::size_t count = std::min(piece, count_ - first);
      const double samples = advance.at(first + count / 2) * observation_.bandwidth_hz;
      const double whole = std::floor(samples);
      const std::uint64_t from =
          round * count_ + first + static_cast<std::int64_t>(whole) - (kDelayTaps / 2 - 1);  // May wrap.
      const std::size_t skip = from % kBlock;
      make_noise(stream, from - skip, count + 2 * kBlock, wave);
      kernels_.add_filtered({wave.re + skip, wave.im + skip}, interpolator(samples - whole).data(),
                            {&block_gains_[first / kBlock], planes(turns_within_)}, count,
                            {sum.re + first, sum.im + first});
    }
  }

  const Kernels& kernels_ = chosen_kernels();
  const Observation observation_;
  const Vector site_;
  const Vector position_;
  const std::vector<Scan> scans_;
  const double beam_deg_;
  const std::vector<PointSource> sources_;
  const std::vector<Pulse> pulses_;
  const double delay_s_;
  const double delay_rate_;
  const bool is_channelised_;
  const std::uint64_t seed_;
  const std::uint64_t input_;
  const std::size_t count_;
  std::vector<float> sum_;
  std::vector<float> wave_;
  std::vector<Complex> block_gains_;
  std::vector<float> turns_within_;
};

void check(const Setup& setup) {
  Observation::from(setup);
  position_of(setup);
  scans_of(setup);
  sources_of(setup);
  require(std::abs(value_or(setup, "delay", 0.0)) <= 1 && std::abs(value_or(setup, "delay_rate", 0.0)) <= 1e-3,
          "keep delay within 1 s, and delay_rate within 0.001");
  require(pulses_of(setup).empty() || !value_or(setup, "channelised", false), "only voltages can have pulses");
  require(setup.get<double>("beam") > 0, "give the beam's radius in degrees");
  for (const std::size_t bytes : setup.port_bytes) {
    require(bytes == setup.port_bytes[0] && bytes % (kBlock * sizeof(Sample)) == 0,
            "give all its ports one frame size, a multiple of 128 bytes");
  }
}

Cost cost(const Setup& setup) {
  const std::size_t sources = setup.get<std::vector<double>>("sources").size() / 6;
  return {.round_ns = static_cast<double>(setup.port_bytes[0]) * (0.5 + 1.2 * static_cast<double>(sources))};
}

}  // namespace

StageType sky_type() {
  const std::vector<Parameter> own = {{"position", Kind::reals},
                                      {"polarisation", Kind::integer, 0, 0, 1},
                                      {"sources", Kind::reals},
                                      {"pulses", Kind::reals, std::vector<double>{}},
                                      {"beam", Kind::real, 180.0},
                                      {"delay", Kind::real, 0.0},
                                      {"delay_rate", Kind::real, 0.0},
                                      band_parameter(),
                                      {"channelised", Kind::boolean, false},
                                      {"seed", Kind::integer, 0, 0, UINT32_MAX},
                                      {"input", Kind::integer, std::nullopt, 0, kMaxInputs - 1}};
  return {.name = "sky",
          .inputs = {0, 0},
          .ports = {1},
          .params = Observation::parameters(Schedule::parameters(own)),
          .check = check,
          .cost = cost,
          .make = make<Sky>};
}

}  // namespace tidelock::radio
