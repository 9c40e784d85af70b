// Sums the products of all pairs of inputs in one channel, exactly, and counts how many went into each sum.
#pragma once

#include <tidelock/stage.hpp>

#include "radio/stages/kernels/kernels.hpp"

namespace tidelock::radio {

// The weights fit in 32 bits, and the sums, at 15 bits a product, in far fewer than 64.
inline constexpr std::int64_t kMaxIntegrationRounds = std::int64_t{1} << 27;

inline Parameter integration_parameter() {
  return {"integration", Kind::integer, std::nullopt, kBatchRounds, kMaxIntegrationRounds};
}

// What an engine hands to `combine`: a channel's result with 64 bits in place of every 32, and nothing rounded.
struct ExactVisibility {
  std::int64_t re = 0;
  std::int64_t im = 0;
  std::int64_t weight = 0;
};

class Integrator {
 public:
  explicit Integrator(std::size_t inputs);

  // Fill every input's series, then add them.
  Series& series(std::size_t input) { return batch_[input]; }
  void add_batch(std::size_t spectra = kBatchSpectra);  // Only the last of an integration may be short.
  // Writes each baseline, and how often each input was saturated, and starts again from nothing.
  void finish(std::span<Visibility> baselines, std::span<std::uint32_t> saturated);
  void finish(std::span<ExactVisibility> baselines, std::span<std::int64_t> saturated);

  void state(State& state);

 private:
  struct Sum {
    std::int64_t re = 0;
    std::int64_t im = 0;
  };

  void take_out_bad_spectra();
  void multiply();
  void carry();
  template <class Visit>
  void drain_tiles(Visit visit);
  template <class Baseline, class Count>
  void finish_as(std::span<Baseline> baselines, std::span<Count> saturated);

  const Kernels& kernels_ = chosen_kernels();
  std::size_t inputs_;
  std::vector<BadSpectra> bad_;
  Factors waiting_;
  std::vector<FactorLine> lines_;  // Of those, unless each batch is multiplied at once.

  std::vector<Series> batch_;
  std::vector<Tile> tiles_;
  // These two are by baseline, and empty until needed, which keeps checkpoints small.
  std::vector<Sum> carried_;
  std::vector<std::uint32_t> both_bad_;
  std::vector<std::uint32_t> saturated_;  // By input.
  std::uint32_t spectra_ = 0;
};

}  // namespace tidelock::radio
