// One seed: a random observation under random faults, then calm, in which it must finish and mend itself.
#pragma once

#include "hunt/narrator.hpp"
#include "hunt/tally.hpp"

namespace tidelock::sim {

struct Verdict {
  std::string violation;    // Empty if every promise was kept.
  std::uint64_t trace = 0;  // Differs between any two runs that differ.
};

// With `verbose`, it prints what every process logs, with simulated times. Otherwise it silences them.
template <class Trial>
Verdict verdict_on(std::uint64_t seed, Tally& tally, bool verbose, auto... settings) {
  World world(seed);
  const Narrator narrator(world, verbose);
  Trial trial(world, tally);
  try {
    trial.run(settings...);
  } catch (const std::exception& error) {
    return {fmt::format("{} (at {:.3f} s)", error.what(), to_seconds(world.now())), world.trace()};
  }
  return {{}, world.trace()};
}

Verdict run_trial(std::uint64_t seed, bool crowded, Tally& tally, bool verbose = false);
// The cluster starts the sources of some feeds, and the clients of the others draw their heads.
Verdict run_sources_trial(std::uint64_t seed, Tally& tally, bool verbose = false);
// Both draw racks now and then. This one always does.
Verdict run_racks_trial(std::uint64_t seed, bool with_sources, Tally& tally, bool verbose = false);
// With coded feeds of samples, whose loudness keeps changing.
Verdict run_samples_trial(std::uint64_t seed, Tally& tally, bool verbose = false);

}  // namespace tidelock::sim
