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

inline Complexes load_samples(const Sample* from) {
  const Ints both = __builtin_convertvector(load<Samples>(from), Ints);
  return {__builtin_convertvector(both << 24 >> 24, Floats), __builtin_convertvector(both >> 8, Floats)};
}

inline Ints round_to_byte(Floats value) {
  const Floats limit = Floats{} + 127.0F;
  value = value < limit ? value : limit;
  value = value > -limit ? value : -limit;
  // Adding 1.5 * 2^23 rounds to the nearest integer, and leaves it in the low bits.
  return reinterpret_cast<Ints>(value + 12582912.0F) & 0xFF;
}

inline void store_samples(Sample* to, Complexes value) {
  store(to, __builtin_convertvector(round_to_byte(value.re) | round_to_byte(value.im) << 8, Samples));
}

inline void store_spectra(Sample* to, Complexes value) {
  const Floats limit = Floats{} + 127.5F;
  const Ints fits = (value.re < limit) & (value.re > -limit) & (value.im < limit) & (value.im > -limit);
  // Adding 1.5 * 2^23 rounds, as above.
  const Ints re = reinterpret_cast<Ints>(value.re + 12582912.0F);
  const Ints im = reinterpret_cast<Ints>(value.im + 12582912.0F);
  const Ints both = (re & 0xFF) | (im & 0xFF) << 8;
  store(to, __builtin_convertvector(fits ? both : Ints{} + __builtin_bit_cast(std::uint16_t, kSaturated), Samples));
}

// The filter bank. Each lane works on a spectrum of its own, so the FFT needs no shuffles.

inline Complexes get(const ChannelScratch& from) { return load_planes(from.spectra[0], from.spectra[1]); }

inline void put(ChannelScratch& to, Complexes value) {
  store(to.spectra[0], value.re);
  store(to.spectra[1], value.im);
}

inline void fold_taps(const Channelise job, std::size_t spectrum) {
  for (std::size_t point = 0; point < job.channels; ++point) {
    Complexes sum = {};
    for (std::size_t tap = 0; tap < job.taps; ++tap) {
      const Complexes sample = load_samples(&job.scratch[point].history[spectrum + tap]);
      const Complex weight = job.window[point * job.taps + tap];
      sum = plus(sum, {sample.re * weight.re, sample.im * weight.im});
    }
    put(job.scratch[job.reversed[point]], sum);
  }
}

// Radix 2, decimation in time, in place.
inline void transform(const Channelise job) {
  for (std::size_t half = 1, stride = job.channels; half < job.channels; half *= 2, stride /= 2) {
    for (std::size_t k = 0; k < half; ++k) {
      const Complex twiddle = job.twiddles[k * stride];
      for (std::size_t low = k; low < job.channels; low += 2 * half) {
        const Complexes even = get(job.scratch[low]);
        const Complexes odd = times(get(job.scratch[low + half]), twiddle);
        put(job.scratch[low], plus(even, odd));
        put(job.scratch[low + half], minus(even, odd));
      }
    }
  }
}

// Real voltages went in as the two parts of one complex signal. Symmetry tells their transforms apart again.
inline Complexes real_channel(const Channelise& job, std::size_t channel) {
  const Complexes up = get(job.scratch[channel]);
  const Complexes down = get(job.scratch[(job.channels - channel) & (job.channels - 1)]);
  const Complexes even = {(up.re + down.re) * 0.5F, (up.im - down.im) * 0.5F};
  const Complexes odd = {(up.im + down.im) * 0.5F, (down.re - up.re) * 0.5F};
  return plus(even, times(odd, job.twiddles[channel]));
}

inline Complexes with_gain(const Channelise& job, std::size_t channel) {
  const Complexes value = job.real ? real_channel(job, channel) : get(job.scratch[channel ^ (job.channels / 2)]);
  return times(value, job.gains[channel]);
}

inline void store_turned(const Channelise job, std::size_t spectrum) {
  Complexes turn = load_planes(&job.fringe->first[0][spectrum], &job.fringe->first[1][spectrum]);
  const Complexes step = load_planes(&job.fringe->step[0][spectrum], &job.fringe->step[1][spectrum]);
  for (std::size_t channel = 0; channel < job.channels; ++channel, turn = times(turn, step)) {
    store_spectra(&job.cells[channel][spectrum], times(with_gain(job, channel), turn));
  }
}

inline void channelise(const Channelise& shared_job) {
  const Channelise job = shared_job;  // A copy cannot be aliased by the stores below, so it stays in registers.
  for (std::size_t row = 0; row < job.taps - 1 + kSpectraPerRound; ++row) {
#pragma GCC unroll 8
    for (std::size_t point = 0; point < job.channels; ++point) {
      job.scratch[point].history[row] = job.samples[row * job.channels + point];
    }
  }
  for (std::size_t spectrum = 0; spectrum < kSpectraPerRound; spectrum += kLanes) {
    fold_taps(job, spectrum);
    transform(job);
    if (job.fringe != nullptr) {
      store_turned(job, spectrum);
      continue;
    }
    for (std::size_t channel = 0; channel < job.channels; ++channel) {
      store_spectra(&job.cells[channel][spectrum], with_gain(job, channel));
    }
  }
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
