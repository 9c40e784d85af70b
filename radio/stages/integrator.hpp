// Sums the products of all pairs of inputs in one channel, exactly, and counts how many went into each sum.
#pragma once

#include <bitset>
#include <tidelock/stage.hpp>

#include "radio/stages/kernels/kernels.hpp"

namespace tidelock::radio {

// The weights fit in 32 bits, and the sums, at 15 bits a product, in far fewer than 64.
inline constexpr std::int64_t kMaxIntegrationRounds = std::int64_t{1} << 27;

class Integrator {
 public:
  explicit Integrator(std::size_t inputs);

  // Fill every input's series, then add them.
  Series& series(std::size_t input) { return batch_[input]; }
  void add_batch();
  // Writes each baseline, and starts again from nothing.
  void finish(std::span<Visibility> baselines);

  void state(State& state) { state(batch_, tiles_, carried_, both_flagged_, spectra_); }

 private:
  struct Sum {
    std::int64_t re = 0;
    std::int64_t im = 0;
  };
  struct Flags {
    std::size_t input = 0;
    std::bitset<kBatchSpectra> spectra;
  };

  void take_out_flags();
  void carry();
  template <class Visit>
  void drain_tiles(Visit visit);

  const Kernels& kernels_ = chosen_kernels();
  std::size_t inputs_;
  std::vector<Flags> flags_;

  std::vector<Series> batch_;
  std::vector<Tile> tiles_;
  // These two are by baseline, and empty until needed, which keeps checkpoints small.
  std::vector<Sum> carried_;
  std::vector<std::uint32_t> both_flagged_;
  std::uint32_t spectra_ = 0;
};

}  // namespace tidelock::radio
