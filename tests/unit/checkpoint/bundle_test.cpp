#include "checkpoint/bundle.hpp"

#include <gmock/gmock.h>

#include "../log/records.hpp"

namespace tidelock {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr RunId kRun = 7;

Buffer bundle_of(std::initializer_list<const char*> states) {
  std::vector<Snapshot> snapshots;
  for (const char* state : states) {
    const Buffer bytes(state);
    snapshots.push_back({500, static_cast<NodeId>(snapshots.size()), checksum(bytes.view()), bytes});
  }
  return Buffer::join(make_bundle(kRun, snapshots));
}

std::vector<std::string> contents(const Buffer& bundle, RunId run = kRun) {
  std::vector<std::string> found;
  for (const Snapshot& snapshot : open_bundle(run, bundle)) {
    found.push_back(std::to_string(snapshot.cut) + "/" + std::to_string(snapshot.node) + " " +
                    std::string(snapshot.bytes.text()));
  }
  return found;
}

TEST(Bundle, GivesBackEverySnapshotEvenOneWithoutState) {
  EXPECT_THAT(contents(bundle_of({"one", "", "three"})), ElementsAre("500/0 one", "500/1 ", "500/2 three"));
}

TEST(Bundle, OfAnotherRunIsEmpty) { EXPECT_THAT(contents(bundle_of({"one"}), kRun + 1), IsEmpty()); }

TEST(Bundle, DamageToASnapshotCostsOnlyThatSnapshot) {
  const Buffer bundle = bundle_of({"one", "two", "three"});
  EXPECT_THAT(contents(with_bit_flipped(bundle, 8 * bundle.text().find("two"))),
              ElementsAre("500/0 one", "500/2 three"));
}

TEST(Bundle, NoFlippedBitOrMissingEndYieldsAWrongSnapshot) {
  const Buffer bundle = bundle_of({"one", "two"});
  const auto expect_fewer = [&](const Buffer& harmed) {
    EXPECT_THAT(contents(harmed), testing::AnyOf(IsEmpty(), ElementsAre("500/0 one"), ElementsAre("500/1 two")));
  };
  for (std::size_t bit = 0; bit < 8 * bundle.size(); ++bit) expect_fewer(with_bit_flipped(bundle, bit));
  for (std::size_t size = 0; size < bundle.size(); ++size) expect_fewer(bundle.slice(0, size));
}

}  // namespace
}  // namespace tidelock
