#include <gtest/gtest.h>

#include "hunt/trial.hpp"

namespace tidelock::sim {
namespace {

TEST(Hunt, ASeedReproducesItsRunExactly) {
  Tally tally;
  std::set<std::uint64_t> traces;
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    const Verdict verdict = run_trial(seed, false, tally);
    EXPECT_EQ(verdict.violation, "") << "seed " << seed;
    EXPECT_EQ(run_trial(seed, false, tally).trace, verdict.trace) << "seed " << seed;
    traces.insert(verdict.trace);
  }
  EXPECT_EQ(traces.size(), 20);
}

TEST(Hunt, CrowdedSeedsReachTheLoansAndReproduceToo) {
  Tally tally;
  for (std::uint64_t seed = 1; seed <= 5; ++seed) {
    const Verdict verdict = run_trial(seed, true, tally);
    EXPECT_EQ(verdict.violation, "") << "seed " << seed;
    EXPECT_EQ(run_trial(seed, true, tally).trace, verdict.trace) << "seed " << seed;
  }
  EXPECT_GT(tally["turns that wrote to a borrowing link"], 0U);
}

}  // namespace
}  // namespace tidelock::sim
