// The filter bank's loops. Each lane works on a spectrum of its own, so the FFT needs no shuffles. Whoever includes
// this has defined load_parts(), transpose() and store_spectra().
//
// The arithmetic is that of radix 2, decimation in time, however many of its steps a pass keeps in registers. Only
// products with 1 and -i are left out, which can change nothing but the sign of a zero.

using Upcoming = std::span<const std::byte* const>;

template <std::size_t kCount>
[[gnu::always_inline]] inline void fetch_some(Upcoming& lines) {
  if (lines.size() < kCount) return;
#pragma GCC unroll 8
  for (std::size_t i = 0; i != kCount; ++i) __builtin_prefetch(lines[i], 0, 2);
  lines = lines.subspan(kCount);
}

// The taps are folded while the lanes are still neighbouring parts of one spectrum, as they lie in memory.
template <std::size_t kTaps>  // Or 0 for any number.
void fold_taps(const Channelise& job, std::size_t spectrum, Upcoming& upcoming) {
  const std::size_t taps = kTaps != 0 ? kTaps : job.taps;
  const std::size_t parts = 2 * job.channels;
  const auto* first = reinterpret_cast<const std::int8_t*>(job.samples) + spectrum * parts;
  auto* scratch = reinterpret_cast<Complexes*>(job.scratch);
  const std::uint32_t* entries = job.entries;
  for (std::size_t part = 0; part < parts; part += kLanes) {
    const WindowLine* lines = job.window + part / kLineParts * taps;
    const auto weight = [&](std::size_t tap) { return load<Floats>(&lines[tap].weights[part % kLineParts]); };
    Floats sums[kLanes];
    if constexpr (kTaps != 0) {  // Spectrum by spectrum, so that only kTaps rows need registers.
      Floats rows[kLanes + kTaps - 1];
#pragma GCC unroll 32
      for (std::size_t row = 0; row < kLanes + kTaps - 1; ++row) {
        rows[row] = load_parts(first + row * parts + part);
        if (row + 1 < kTaps) continue;
        const std::size_t lane = row + 1 - kTaps;
        sums[lane] = rows[lane] * weight(0);
#pragma GCC unroll 3
        for (std::size_t tap = 1; tap < kTaps; ++tap) sums[lane] += rows[lane + tap] * weight(tap);
      }
    } else {
      Floats rows[kLanes];
#pragma GCC unroll 16
      for (std::size_t lane = 0; lane < kLanes; ++lane) {
        rows[lane] = load_parts(first + lane * parts + part);
        sums[lane] = rows[lane] * weight(0);
      }
#pragma GCC unroll 3
      for (std::size_t tap = 1; tap < taps; ++tap) {
#pragma GCC unroll 16
        for (std::size_t lane = 0; lane < kLanes; ++lane) {
          rows[lane] = lane + 1 < kLanes ? rows[lane + 1] : load_parts(first + (lane + tap) * parts + part);
          sums[lane] += rows[lane] * weight(tap);
        }
      }
    }
    fetch_some<(kLanes * kLanes + 31) / 32>(upcoming);
    transpose(sums);
#pragma GCC unroll 8
    for (std::size_t lane = 0; lane + 1 < kLanes; lane += 2) {
      if (lane >= 8 && lane >= parts) break;
      Complexes& point = scratch[entries[part / 2 + lane / 2]];
      point.re = sums[lane];
      point.im = sums[lane + 1];
    }
  }
}

// The same sums for one lane, a line at a time, so that they do not wait for each other and the compiler has a loop to
// vectorise.
inline void fold_one_spectrum(const Channelise& job, std::size_t spectrum, Upcoming& /*upcoming*/) {
  const std::size_t parts = 2 * job.channels;
  const auto* first = reinterpret_cast<const std::int8_t*>(job.samples) + spectrum * parts;
  auto* scratch = reinterpret_cast<float*>(job.scratch);
  for (std::size_t part = 0; part < parts; part += kLineParts) {
    const WindowLine* lines = job.window + part / kLineParts * job.taps;
    float sums[kLineParts];
#pragma GCC unroll 1
    for (std::size_t i = 0; i < kLineParts; ++i) sums[i] = static_cast<float>(first[part + i]) * lines[0].weights[i];
    for (std::size_t tap = 1; tap < job.taps; ++tap) {
      const std::int8_t* row = first + tap * parts + part;
#pragma GCC unroll 1
      for (std::size_t i = 0; i < kLineParts; ++i) sums[i] += static_cast<float>(row[i]) * lines[tap].weights[i];
    }
    for (std::size_t i = 0; i < kLineParts && part + i < parts; i += 2)
      std::memcpy(&scratch[2 * job.entries[(part + i) / 2]], &sums[i], 2 * sizeof(float));
  }
}

// The butterflies of one step, among points that are in registers.
template <bool kFirst, std::size_t kHalf, std::size_t kRadix>
[[gnu::always_inline]] inline void join(Complexes (&points)[kRadix], const Complex* twiddles) {
#pragma GCC unroll 16
  for (std::size_t pair = 0; pair < kRadix / 2; ++pair) {
    const std::size_t k = pair % kHalf;
    const std::size_t low = 2 * (pair - k) + k;
    const Complexes even = points[low];
    Complexes odd = points[low + kHalf];
    if (kFirst && 2 * k == kHalf) {
      odd = {odd.im, -odd.re};
    } else if (!kFirst || k != 0) {
      odd = times(odd, twiddles[kHalf - 1 + k]);
    }
    points[low] = plus(even, odd);
    points[low + kHalf] = minus(even, odd);
  }
  if constexpr (2 * kHalf < kRadix) join<kFirst, 2 * kHalf>(points, twiddles);
}

// Makes `count` transforms, which lie `apart`.
template <bool kFirst, std::size_t kRadix>
void run_pass(const FftPass pass, const std::uint32_t* exits, Complexes* at, std::size_t count, std::size_t apart) {
  const std::size_t stride = kFirst ? 1 : pass.stride;
  for (; count > 0; --count, at += apart) {
    for (std::size_t k = 0; k < (kFirst ? 1 : pass.length); ++k) {
      Complexes* first = kFirst ? at : at + exits[k];
      Complexes points[kRadix];
#pragma GCC unroll 16
      for (std::size_t i = 0; i < kRadix; ++i) points[i] = {first[i * stride].re, first[i * stride].im};
      join<kFirst, 1>(points, pass.twiddles + k * (kRadix - 1));
#pragma GCC unroll 16
      for (std::size_t i = 0; i < kRadix; ++i) {
        first[i * stride].re = points[i].re;
        first[i * stride].im = points[i].im;
      }
    }
  }
}

// Depth first, so that all but the last passes stay in the nearest cache.
inline void transform(const Channelise& job, std::size_t level, Complexes* at, std::size_t count, std::size_t apart) {
  const FftPass& pass = job.passes[level];
  if (level == 0) return (pass.radix == 4 ? run_pass<true, 4> : run_pass<true, 8>)(pass, job.exits, at, count, apart);
  const auto run = pass.radix == 2 ? run_pass<false, 2> : pass.radix == 4 ? run_pass<false, 4> : run_pass<false, 8>;
  for (; count > 0; --count, at += apart) {
    transform(job, level - 1, at, pass.radix, pass.stride);
    run(pass, job.exits, at, 1, 0);
  }
}

inline Complexes bin(const Channelise& job, std::size_t index) {
  const Complexes& value = reinterpret_cast<const Complexes*>(job.scratch)[job.exits[index]];
  return {value.re, value.im};
}

// Real voltages went in as the two parts of one complex signal. Symmetry tells their transforms apart again.
inline Complexes real_channel(const Channelise& job, std::size_t channel) {
  const Complexes up = bin(job, channel);
  const Complexes down = bin(job, (job.channels - channel) & (job.channels - 1));
  const Complexes even = {(up.re + down.re) * 0.5F, (up.im - down.im) * 0.5F};
  const Complexes odd = {(up.im + down.im) * 0.5F, (down.re - up.re) * 0.5F};
  return plus(even, times(odd, job.half_turn[channel]));
}

template <bool kReal, bool kTurns>
void store_channels(const Channelise& shared_job, std::size_t spectrum) {
  const Channelise job = shared_job;  // A copy cannot be aliased by the stores below, so it stays in registers.
  Complexes turn = {};
  Complexes step = {};
  if constexpr (kTurns) {
    turn = load_planes(&job.fringe->first[0][spectrum], &job.fringe->first[1][spectrum]);
    step = load_planes(&job.fringe->step[0][spectrum], &job.fringe->step[1][spectrum]);
  }
  // With too few channels left, the last is stored again.
  const auto store_some = [&](std::size_t first, std::size_t count) __attribute__((always_inline)) {
    Sample* to[kChannelsAtOnce];
    Complexes values[kChannelsAtOnce];
#pragma GCC unroll 2
    for (std::size_t n = 0; n < kChannelsAtOnce; ++n) {
      const std::size_t i = first + (n < count ? n : count - 1);
      const std::size_t channel = job.first_channel + i;
      to[n] = &job.cells[i][spectrum];
      values[n] = times(kReal ? real_channel(job, channel) : bin(job, channel ^ (job.channels / 2)), job.gains[i]);
      if constexpr (kTurns) {
        values[n] = times(values[n], turn);
        if (count == kChannelsAtOnce) turn = times(turn, step);
      }
    }
    store_spectra(to, values);
  };
  std::size_t first = 0;
  for (; first + kChannelsAtOnce <= job.cells.size(); first += kChannelsAtOnce) store_some(first, kChannelsAtOnce);
  if (first < job.cells.size()) store_some(first, 1);
}

inline void channelise(const Channelise& job) {
  const auto store = job.fringe != nullptr ? (job.real ? store_channels<true, true> : store_channels<false, true>)
                                           : (job.real ? store_channels<true, false> : store_channels<false, false>);
  Upcoming upcoming = job.upcoming;
  for (std::size_t spectrum = 0; spectrum < kSpectraPerRound; spectrum += kLanes) {
    (kLanes == 1 ? fold_one_spectrum : job.taps == 4 ? fold_taps<4> : fold_taps<0>)(job, spectrum, upcoming);
    transform(job, job.passes.size() - 1, reinterpret_cast<Complexes*>(job.scratch), 1, 0);
    store(job, spectrum);
  }
}

// No early exit, so that the loop is vectorised.
inline bool reaches_limits(std::span<const Sample> samples) {
  std::uint8_t least = UINT8_MAX;
  for (const std::byte part : std::as_bytes(samples)) {
    const auto beyond = static_cast<std::uint8_t>(static_cast<std::uint8_t>(part) - 127);
    least = beyond < least ? beyond : least;
  }
  return least < 3;
}

// A cell is one vector on any CPU. A power is below 2^15, so its three sums fit one word, and are added up together.
inline void take_moments(std::span<const Cell> cells, Moments* moments) {
  using Spectra = std::int16_t __attribute__((vector_size(sizeof(Cell))));
  using Powers = std::uint16_t __attribute__((vector_size(sizeof(Cell))));
  using Twos = std::uint32_t __attribute__((vector_size(sizeof(Cell))));
  using Fours = std::uint64_t __attribute__((vector_size(sizeof(Cell))));
  constexpr int kSquaresBits = 36;
  constexpr int kSumBits = 20;
  for (const Cell& cell : cells) {
    Spectra both;
    std::memcpy(&both, &cell, sizeof both);
    const Spectra is_there = both != __builtin_bit_cast(std::int16_t, kFlagged);
    const auto re = reinterpret_cast<Powers>(reinterpret_cast<Spectra>(reinterpret_cast<Powers>(both & is_there) << 8) >> 8);
    const auto im = reinterpret_cast<Powers>((both & is_there) >> 8);
    const auto powers = reinterpret_cast<Twos>(re * re + im * im);
    const Twos even = powers & 0xFFFF;
    const Twos odd = powers >> 16;
    const auto there = reinterpret_cast<Twos>(is_there);
    const auto squares = reinterpret_cast<Fours>(even * even + odd * odd);
    const auto sums = reinterpret_cast<Fours>(even + odd + (((there & 1) + (there >> 31)) << kSumBits));
    const Fours all = (squares & 0xFFFFFFFF) + (squares >> 32) + ((sums + (sums >> 32)) << kSquaresBits);
    const std::uint64_t total = all[0] + all[1] + all[2] + all[3];
    *moments++ = {static_cast<std::uint32_t>(total >> (kSquaresBits + kSumBits)),
                  static_cast<std::uint32_t>(total >> kSquaresBits) & ((1U << kSumBits) - 1),
                  total & ((std::uint64_t{1} << kSquaresBits) - 1)};
  }
}
