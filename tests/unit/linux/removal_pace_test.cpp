#include "linux/disk/removal_pace.hpp"

#include <gtest/gtest.h>

namespace tidelock {
namespace {

std::uint64_t bytes_paid_for(RemovalPace& pace, const RemovalPace::Ticket& ticket) {
  std::uint64_t bytes = 0;
  while (pace.await_turn(RemovalPace::kStepBytes, ticket)) bytes += RemovalPace::kStepBytes;
  return bytes;
}

TEST(RemovalPace, OneLargeWritePaysForRemovingAsMuch) {
  RemovalPace pace;
  const auto ticket = pace.ask();
  pace.note_written(100 * kMiB);
  EXPECT_GE(bytes_paid_for(pace, ticket), 100 * kMiB);
}

TEST(RemovalPace, EarlierWritesPayForNoBurst) {
  RemovalPace pace;
  pace.note_written(100 * kMiB);
  EXPECT_LE(bytes_paid_for(pace, pace.ask()), 2 * RemovalPace::kStepBytes);
}

}  // namespace
}  // namespace tidelock
