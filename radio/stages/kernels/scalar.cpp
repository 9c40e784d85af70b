// For any CPU, and the plainest statement of what the others must compute.
#include <cstring>

#include "radio/stages/kernels/kernels.hpp"

namespace tidelock::radio {
namespace {

constexpr std::uint32_t kLanes = 1;
#include "radio/stages/kernels/lanes.inl"

void cross_multiply(std::span<const Series> inputs, Tile* tile) {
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

}  // namespace

const Kernels kScalarKernels = {"scalar",   channelise,   cross_multiply, count_both_bad,
                                make_noise, add_filtered, digitise};

}  // namespace tidelock::radio
