// The float kernels, for vectors of any width. Each instruction set's file defines kLanes and then includes this
// inside its own unnamed namespace, so that no function built for one CPU can be linked in for another.

using Floats = float __attribute__((vector_size(4 * kLanes)));
using Ints = std::int32_t __attribute__((vector_size(4 * kLanes)));
using Words = std::uint32_t __attribute__((vector_size(4 * kLanes)));
using Samples = std::int16_t __attribute__((vector_size(2 * kLanes)));

template <class Vector>
Vector load(const void* from) {
  Vector vector;
  std::memcpy(&vector, from, sizeof vector);
  return vector;
}

template <class Vector>
void store(void* to, Vector vector) {
  std::memcpy(to, &vector, sizeof vector);
}

struct Complexes {
  Floats re;
  Floats im;
};

inline Complexes plus(Complexes a, Complexes b) { return {a.re + b.re, a.im + b.im}; }
inline Complexes minus(Complexes a, Complexes b) { return {a.re - b.re, a.im - b.im}; }
template <class OneOrMany>
Complexes times(Complexes a, OneOrMany b) {
  return {a.re * b.re - a.im * b.im, a.re * b.im + a.im * b.re};
}

inline Complexes load_planes(const float* re, const float* im) { return {load<Floats>(re), load<Floats>(im)}; }

constexpr std::uint32_t kSaturatedBits = __builtin_bit_cast(std::uint16_t, kSaturated);

// Adding 1.5 * 2^23 rounds to the nearest integer, and leaves it in the low bits.
inline Words rounded(Floats value) { return reinterpret_cast<Words>(value + 12582912.0F); }

inline Words round_to_byte(Floats value) {
  const Floats limit = Floats{} + 127.0F;
  value = value < limit ? value : limit;
  value = value > -limit ? value : -limit;
  return rounded(value) & 0xFF;
}

inline void store_samples(Sample* to, Complexes value) {
  store(to, __builtin_convertvector(round_to_byte(value.re) | round_to_byte(value.im) << 8, Samples));
}

// The engines.

inline void count_both_bad(std::span<const BadSpectra> inputs, std::uint32_t* counts) {
  for (std::size_t second = 0; second < inputs.size(); ++second) {
    const BadSpectra b = inputs[second];
    std::uint32_t* row = counts + baseline_count(b.input);
    for (std::size_t first = 0; first <= second; ++first) {
      const BadSpectra& a = inputs[first];
      row[a.input] += __builtin_popcountll(a.bits[0] & b.bits[0]) + __builtin_popcountll(a.bits[1] & b.bits[1]);
    }
  }
}

// Lanes beyond the last spectrum get the next input's samples, or zeros at the end, and nobody looks at them.
inline void add_beam(const Sample* inputs, std::size_t spectra, std::size_t stride, std::span<const Complex> weights, BeamSums& sums) {
  const std::size_t end = (weights.size() - 1) * stride + spectra;
  for (std::size_t first = 0; first < spectra; first += kLanes) {
    Complexes sum = {};
    Ints good = load<Ints>(&sums.good[first]);
    Ints saturated = load<Ints>(&sums.saturated[first]);
    const auto add = [&](const Sample* from, Complex weight) {
      const Ints both = __builtin_convertvector(load<Samples>(from), Ints);
      const Ints re = reinterpret_cast<Ints>(reinterpret_cast<Words>(both) << 24) >> 24;
      const Ints is_good = (re != -128) & (both >> 8 != -128);
      const Complexes value = {__builtin_convertvector(re & is_good, Floats), __builtin_convertvector(both >> 8 & is_good, Floats)};
      sum = plus(sum, times(value, weight));
      good -= is_good;
      saturated -= both == static_cast<std::uint8_t>(kSaturated.re);
    };
    std::size_t input = 0;
    for (; input < weights.size() && input * stride + first + kLanes <= end; ++input) add(&inputs[input * stride + first], weights[input]);
    for (; input < weights.size(); ++input) {
      Cell last = {};
      std::memcpy(last.data(), &inputs[input * stride], spectra * sizeof(Sample));
      add(&last[first], weights[input]);
    }
    store(&sums.good[first], good);
    store(&sums.saturated[first], saturated);
    store(&sums.power[first], load<Floats>(&sums.power[first]) + (sum.re * sum.re + sum.im * sum.im));
  }
}

// The sky.

inline void make_noise(NoiseKey key, std::uint32_t first, float scale, std::size_t count, float* values) {
  Words index = {};
  for (std::uint32_t lane = 0; lane < kLanes; ++lane) index[lane] = first + lane;
  for (std::size_t n = 0; n < count; n += kLanes, index += kLanes) {
    // With the outer key alone, every stream would be one and the same stream, shifted: a false source.
    Words x = index * 0x9E3779B9U + key.outer;
    x = (x ^ x >> 16) * 0x7FEB352DU + key.inner;
    x = (x ^ x >> 15) * 0x846CA68BU;
    x ^= x >> 16;
    x = (x & 0xFF00FFU) + (x >> 8 & 0xFF00FFU);
    const Ints centred = reinterpret_cast<Ints>((x & 0xFFFFU) + (x >> 16)) - 510;
    store(values + n, __builtin_convertvector(centred, Floats) * scale);
  }
}

inline void add_filtered(Planes signal, const float* taps, TurningGain gain, std::size_t count, Planes sum) {
  for (std::size_t n = 0; n < count; n += kLanes) {
    Complexes filtered = {};
    for (std::size_t tap = 0; tap < kDelayTaps; ++tap) {
      filtered.re += load<Floats>(signal.re + n + tap) * taps[tap];
      filtered.im += load<Floats>(signal.im + n + tap) * taps[tap];
    }
    const Complexes within = load_planes(gain.within.re + n % kBlockSamples, gain.within.im + n % kBlockSamples);
    filtered = times(filtered, times(within, gain.blocks[n / kBlockSamples]));
    store(sum.re + n, load<Floats>(sum.re + n) + filtered.re);
    store(sum.im + n, load<Floats>(sum.im + n) + filtered.im);
  }
}

inline void digitise(Planes signal, std::size_t count, Sample* samples) {
  for (std::size_t n = 0; n < count; n += kLanes) {
    store_samples(samples + n, {load<Floats>(signal.re + n), load<Floats>(signal.im + n)});
  }
}
