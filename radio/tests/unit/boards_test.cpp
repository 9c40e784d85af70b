#include "radio/correlator/boards.hpp"

#include <gmock/gmock.h>

#include <random>

#include "radio/packets/receiver.hpp"
#include "radio/packets/vdif_packets.hpp"
#include "radio/stages/made_spectra.hpp"

namespace tidelock::radio {
namespace {

constexpr std::int64_t k2020 = 1577836800;

TEST(Shape, IsReadAsItIsWrittenAndNothingElseIs) {
  const Shape shape = {16, 8, 3, 2, 64};
  EXPECT_EQ(parse_shape(to_text(shape)), shape);
  EXPECT_EQ(parse_shape("5,0,1"), Shape{.first_input = 5});
  for (const char* text : {"", "0-15,0-3", "15-0,0,1", "0,0,0", "0-2048,0,1", "0,0-1024,1", "-1,0,1"})
    EXPECT_THROW(parse_shape(text), BadInput) << text;
}

// Live VDIF that states no rate, with a thread for each of 2 inputs in 3 bands. A round is a packet of each, and lasts
// 10 ms. A thread's samples are its number.
struct BoardPackets : testing::Test {
  static constexpr Position kBytes = 64;
  static constexpr Shape kShape = {4, 2, 0, 3, kBytes / 2};

  static Buffer packet(Position round, std::uint32_t thread) {
    VdifHeader header = VdifHeader::at(k2020);
    header.format.parts = 2;
    header.thread = thread;
    return make_vdif_packet(header, 100 * kBytes, round * kBytes, std::vector(kBytes, static_cast<std::byte>(thread)));
  }
  void take(ByteView bytes) { receiver.take({bytes, now, IpAddress().next()}); }
  void wait(Duration time) { receiver.quarantine().advance(now += time), receiver.sequencer().advance(now); }

  Time now = 1h;
  Receiver receiver = {
      {6 * kBytes, 0, {.bytes_per_s = 600 * kBytes}, {{IpAddress().next()}}},
      std::make_unique<VdifDepacketiser>(
          VdifOptions{.choice = {.trusts_coding = true}, .sample_rate = 50 * kBytes, .start = k2020, .shape = kShape})};
};

TEST_F(BoardPackets, ALaneThatIsDeadOrLateCostsTheOthersNothing) {
  for (Position round = 0; round < 500; ++round) {
    wait(10ms);
    for (const std::uint32_t thread : {5, 1, 2, 4}) take(packet(round, thread).view());
    if (round >= 2) take(packet(round - 2, 3).view());
  }
  ASSERT_GE(receiver.backlog().ready(), 390);
  const Buffer frames = receiver.backlog().frames(0, 390);
  const std::array<int, 6> by_band = {-128, 3, 1, 4, 2, 5};
  for (std::size_t at = 0; at < frames.size(); ++at)
    ASSERT_EQ(static_cast<std::int8_t>(frames.data()[at]), by_band[at / kBytes % 6]) << at;
}

TEST_F(BoardPackets, NoDamagedHeaderStopsThem) {
  std::mt19937 random;
  for (Position round = 0; round < 1000; ++round) {
    wait(10ms);
    for (std::uint32_t thread = 0; thread < 6; ++thread) take(packet(round, thread).view());
    const Buffer sound = packet(round, random() % 6);
    std::vector<std::byte> damaged(sound.view().begin(), sound.view().end());
    damaged[8 + random() % 8] = static_cast<std::byte>(random());  // Its length, channels, station, thread or coding.
    if (round % 10 == 0) take(damaged);
  }
  EXPECT_GE(receiver.backlog().ready(), 890);
}

TEST(MadeSpectra, AreTurnedAndRoundedAndWhatIsFlaggedOrTooLargeStaysOutOfTheSums) {
  std::vector<Sample> spectra(2 * kSpectraPerRound, Sample{3, -5});
  spectra[2] = kFlagged;
  spectra[4] = {-128, 1};
  spectra[6] = {0, 86};
  spectra[8] = {85, -85};
  std::array<Cell, 2> cells;
  turn_spectra(spectra, std::array{Complex{0, 1.5}, Complex{1, 0}}, nullptr, cells);
  EXPECT_THAT(std::span(cells[0]).first(5),
              testing::ElementsAre(Sample{8, 4}, kFlagged, kSaturated, kSaturated, kSaturated));
  EXPECT_THAT(cells[1], testing::Each(Sample{3, -5}));
}

}  // namespace
}  // namespace tidelock::radio
