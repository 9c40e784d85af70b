// For any CPU, and the plainest statement of what the others must compute.
#include <cstring>

#include "radio/stages/kernels/kernels.hpp"

namespace tidelock::radio {
namespace {

constexpr std::uint32_t kLanes = 1;
#include "radio/stages/kernels/lanes.inl"

Floats load_parts(const std::int8_t* from) { return Floats{static_cast<float>(*from)}; }
void transpose(Floats (&/*rows*/)[kLanes]) {}

constexpr std::size_t kChannelsAtOnce = 1;
void store_spectra(Sample* const (&to)[1], const Complexes (&values)[1]) {
  const Complexes& value = values[0];
  const Floats limit = Floats{} + 127.5F;
  const Ints fits = (value.re < limit) & (value.re > -limit) & (value.im < limit) & (value.im > -limit);
  const Words both = (rounded(value.re) & 0xFF) | (rounded(value.im) & 0xFF) << 8;
  store(to[0], __builtin_convertvector(fits ? both : Words{} + kSaturatedBits, Samples));
}

#include "radio/stages/kernels/filter.inl"

std::span<Series> batch_of(const Factors& factors, std::size_t batch) {
  return {reinterpret_cast<Series*>(factors.lines) + batch * factors.inputs, factors.inputs};
}

bool split(std::span<const Series> inputs, const Factors& factors) {
  std::memcpy(batch_of(factors, factors.batches).data(), inputs.data(), inputs.size_bytes());
  return false;
}

void multiply_batch(std::span<const Series> inputs, Tile* tile) {
  for (std::size_t strip = 0; strip < inputs.size(); strip += kTileInputs) {
    for (std::size_t second = strip; second < inputs.size(); ++second, ++tile) {
      for (std::size_t column = 0; column < kTileInputs && strip + column < inputs.size(); ++column) {
        std::int32_t re = 0;
        std::int32_t im = 0;
        for (std::size_t t = 0; t < kBatchSpectra; ++t) {
          const Sample a = inputs[second][t];
          const Sample b = inputs[strip + column][t];
          re += a.re * b.re + a.im * b.im;
          im += a.im * b.re - a.re * b.im;
        }
        tile->re[column] += re;
        tile->im[column] += im;
      }
    }
  }
}

void cross_multiply(const Factors& factors, Tile* tiles) {
  for (std::size_t batch = 0; batch < factors.batches; ++batch) multiply_batch(batch_of(factors, batch), tiles);
}

}  // namespace

const Kernels kScalarKernels = {"scalar",     4,          sizeof(Series), channelise, reaches_limits,
                                take_moments, split,      cross_multiply, nullptr,    count_both_bad,
                                add_beam,     make_noise, add_filtered,   digitise};

}  // namespace tidelock::radio
