#include "core/racks.hpp"

#include <gtest/gtest.h>

#include <set>

#include "graph/account.hpp"

namespace tidelock {
namespace {

// A letter for each machine's rack, or '-' for none.
Racks racks_like(std::string_view letters) {
  std::vector<Candidate> machines;
  for (const char letter : letters)
    machines.push_back(
        {.name = "m" + std::to_string(machines.size()), .rack = letter == '-' ? "" : std::string(1, letter)});
  return racks_of(machines);
}

Code code_on(std::string_view letters, bool is_feed = true, char down = ' ') {
  return Seats(racks_like(letters), [&](MachineId id) { return letters[id] != down; }).code(is_feed, letters.size());
}

TEST(Racks, NarrowTheCodeWhenTheyAreThreeOrFour) {
  EXPECT_EQ(code_on("aaaabbbbcccc"), (Code{3, 5, 6}));
  EXPECT_EQ(code_on("abcdabcdabcd"), (Code{5, 7, 8}));
  EXPECT_EQ(code_on("aabbccddee"), (Code{7, 9, 10}));
  EXPECT_EQ(code_on("aaaaaabc"), (Code{1, 3, 4}));
  EXPECT_EQ(code_on("aabc"), (Code{1, 2, 3}));
}

TEST(Racks, ChangeNoCodeWhenTheyAreFewerThanThree) {
  for (std::size_t machines = 2; machines < 40; ++machines) {
    for (const std::string& letters :
         {std::string(machines, '-'), std::string(machines, 'a'), std::string(machines - 1, 'a') + "b"})
      EXPECT_EQ(code_on(letters), Code::choose(true, machines)) << letters;
  }
}

TEST(Racks, TakeAMachineThatNamesNoneForOneOfItsOwn) {
  EXPECT_EQ(racks_like("----").declared(), 0);
  EXPECT_EQ(racks_like("aaabbb--").declared(), 4);
  EXPECT_EQ(code_on("aaabbb--"), (Code{3, 5, 6}));
}

TEST(Racks, KeepTheirLimitWhileOneIsDown) {
  EXPECT_EQ(code_on("aaaabbbbcccc", true, 'c'), (Code{1, 3, 4}));
  EXPECT_EQ(code_on("aaaabbbbcccc", false, 'c'), (Code{1, 2, 2}));
}

TEST(Racks, DoNotNeedATinyOneInEveryEnsemble) {
  EXPECT_EQ(code_on(std::string(40, 'a') + std::string(40, 'b') + std::string(40, 'c') + "dd"), (Code{3, 5, 6}));
}

TEST(Racks, LeadEachMachineToEveryOtherAndFarOnesFirst) {
  for (std::size_t size = 1; size < 70; ++size) {
    const Racks racks = racks_like(std::string(size, '-'));
    std::set<MachineId> seen;
    for (std::size_t step = 0; step < size; ++step) {
      const MachineId id = racks.away_from(size / 3, step);
      for (const MachineId earlier : seen) EXPECT_GE(racks.distance(id, earlier), step < 4 ? size / 4 : 1);
      seen.insert(id);
    }
    EXPECT_EQ(seen.size(), size);
  }
}

}  // namespace
}  // namespace tidelock
