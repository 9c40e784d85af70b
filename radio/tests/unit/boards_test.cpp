#include "radio/correlator/boards.hpp"

#include <gmock/gmock.h>

#include <cstring>
#include <random>

#include "radio/packets/own_packets.hpp"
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

// The same with any number of inputs, whose packets are written here word by word. Every sample is (3, 5).
struct BoardThreads : testing::Test {
  static constexpr std::size_t kSamples = 32;
  static constexpr std::uint32_t kFrames = 100;  // In a second.
  using Words = std::array<std::uint32_t, 4>;
  static constexpr Words kUpper = {3 << 24, 0xACABFEED, 0, 1 << 16};
  static constexpr Words kLower = {3 << 24, 0xACABFEED};

  void start(std::size_t inputs, bool is_live = true) {
    vdif.shape = {0, inputs, 0, 1, kSamples};
    const std::size_t round_bytes = inputs * kSamples * sizeof(Sample);
    const SequencerOptions sequence = {.bytes_per_s = static_cast<double>(kFrames * round_bytes), .hold = 1min};
    receiver.emplace(ReceiverOptions{round_bytes, 0, sequence, {{IpAddress().next()}}, is_live, is_live},
                     std::make_unique<VdifDepacketiser>(vdif, is_live));
  }
  void send(std::uint32_t round, std::uint32_t thread, const Words& extended = {}, std::uint32_t log_channels = 0) {
    const std::uint32_t words = 8 + (kSamples / 2 << log_channels);
    std::vector<std::uint32_t> packet = {round / kFrames, 40 << 24 | round % kFrames, log_channels << 24 | words / 2,
                                         1U << 31 | 7 << 26 | thread << 16};
    packet.insert(packet.end(), extended.begin(), extended.end());
    packet.resize(words, 0x85838583);
    receiver->take({std::as_bytes(std::span(packet)), 1h + round * 10ms, IpAddress().next()});
  }
  void rounds(std::uint32_t count, const std::function<bool(std::uint32_t round, std::uint32_t thread)>& is_sent) {
    for (std::uint32_t round = 0; round < count; ++round) {
      for (std::uint32_t thread = 0; thread < vdif.shape.inputs; ++thread) {
        if (is_sent(round, thread)) send(round, thread, extensions[thread]);
      }
    }
  }
  static bool all(std::uint32_t /*round*/, std::uint32_t /*thread*/) { return true; }
  // The first sample of each input.
  std::vector<Sample> logged(Round round) {
    std::vector<Sample> samples(vdif.shape.inputs, kFlagged);
    if (round >= receiver->backlog().ready()) return samples;
    const Buffer frame = receiver->backlog().frames(round, 1);
    for (std::size_t input = 0; input < samples.size(); ++input)
      std::memcpy(&samples[input], frame.data() + input * kSamples * sizeof(Sample), sizeof(Sample));
    return samples;
  }

  VdifOptions vdif = {.choice = {.trusts_coding = true}, .sample_rate = kFrames * kSamples, .start = k2020};
  std::map<std::uint32_t, Words> extensions;  // By thread.
  std::optional<Receiver> receiver;
};

TEST_F(BoardThreads, NoneOfAnotherRateIsTakenHoweverManyTheyAre) {
  for (const std::size_t threads : {2, 3, 6, 8, 16, 64}) {
    start(threads);
    rounds(1500, [](std::uint32_t round, std::uint32_t) { return round % kFrames < 80; });
    EXPECT_EQ(receiver->tally().taken, 0) << threads;
    EXPECT_THAT(receiver->tally().complaint, testing::HasSubstr("start again")) << threads;
  }
}

TEST_F(BoardThreads, NorIfTheyTakeLongTurns) {
  start(16);
  for (std::uint32_t turn = 0; turn < 1500; turn += kFrames / 2) {
    for (std::uint32_t thread = 0; thread < 16; ++thread) {
      for (std::uint32_t round = turn; round < turn + kFrames / 2 && round % kFrames < 80; ++round) send(round, thread);
    }
  }
  EXPECT_EQ(receiver->tally().taken, 0);
}

TEST_F(BoardThreads, OneOfAnotherRateIsFlaggedAndTheOthersAreTaken) {
  start(3);
  rounds(1500, [](std::uint32_t round, std::uint32_t thread) { return thread != 1 || round % kFrames < 80; });
  for (const Round round : {0, 150, 1210})
    EXPECT_THAT(logged(round), testing::ElementsAre(Sample{3, 5}, kFlagged, Sample{3, 5})) << round;
}

TEST_F(BoardThreads, ASecondThatHasLostItsEndCostsNothingElse) {
  for (const std::size_t threads : {2, 4, 6, 16, 64}) {
    start(threads);
    rounds(1060, [](std::uint32_t round, std::uint32_t) { return round != 299; });
    EXPECT_EQ(receiver->tally().taken, 999 * threads) << threads;
  }
}

TEST_F(BoardThreads, OneThatDiesOrLosesMostHoldsTheOthersUpNoLongerThanAProofMay) {
  start(4);
  rounds(460, [](std::uint32_t round, std::uint32_t thread) { return thread != 2 || round < 230; });
  EXPECT_THAT(logged(229), testing::Each(Sample{3, 5}));
  EXPECT_THAT(logged(380), testing::ElementsAre(Sample{3, 5}, Sample{3, 5}, kFlagged, Sample{3, 5}));
  start(64);
  rounds(460, [](std::uint32_t round, std::uint32_t thread) { return thread == 0 || round < 230; });
  EXPECT_GE(receiver->backlog().ready(), 380);
  start(4);
  rounds(2000, [](std::uint32_t round, std::uint32_t thread) { return thread != 2 || round % 17 == 0; });
  EXPECT_GE(receiver->backlog().ready(), 1000);
}

TEST_F(BoardThreads, EachChannelIsAsValidAsItsOwnBitSays) {
  for (std::uint32_t mask = 0; mask < 16; ++mask) {
    start(4);
    for (std::uint32_t round = 0; round < 260; ++round) send(round, 0, {4 << 24 | 4 << 16, 0xACABFEED, mask}, 2);
    for (std::size_t input = 0; input < 4; ++input)
      EXPECT_EQ(logged(50)[input], ((mask >> input & 1) != 0 ? Sample{3, 5} : kFlagged)) << mask << " " << input;
  }
}

TEST_F(BoardThreads, OnlyTheLowerSidebandsAreTurnedOver) {
  vdif.choice.lower_sideband = true;
  extensions = {{0, kUpper}, {1, kLower}};
  for (const bool is_live : {true, false}) {
    start(3, is_live);
    rounds(260, all);
    EXPECT_THAT(logged(0), testing::ElementsAre(Sample{3, 5}, Sample{3, -5}, Sample{3, -5}));
  }
}

TEST_F(BoardThreads, TheUpperSidebandsAreTakenThoughTheLowerIsDead) {
  vdif.choice.lower_sideband = true;
  extensions = {{0, kUpper}, {1, kUpper}};
  start(3);
  rounds(260, [](std::uint32_t, std::uint32_t thread) { return thread != 2; });
  EXPECT_THAT(logged(0), testing::ElementsAre(Sample{3, 5}, Sample{3, 5}, kFlagged));
}

TEST_F(BoardThreads, ALowerSidebandThatEveryHeaderDeniesIsRefused) {
  vdif.choice.lower_sideband = true;
  extensions = {{0, kUpper}, {1, kUpper}};
  for (const std::size_t threads : {1, 2}) {
    start(threads);
    rounds(260, all);
    EXPECT_EQ(receiver->tally().taken, 0);
    EXPECT_THAT(receiver->tally().complaint, testing::HasSubstr("--ignore-extended"));
  }
  vdif.choice.ignore_extended = true;
  start(2);
  rounds(260, all);
  EXPECT_THAT(logged(0), testing::Each(Sample{3, -5}));
}

TEST_F(BoardThreads, OneThatCannotBeReadIsAnOmissionOfItsCapture) {
  for (std::uint32_t thread = 0; thread <= 4; ++thread) {
    extensions = {{thread, kLower}};
    start(4, false);
    rounds(50, all);
    EXPECT_EQ(receiver->omissions().first().has_value(), thread < 4) << thread;
  }
}

TEST(OwnPackets, FindTheirPlaceThoughNoDoubleIsTheirRate) {
  struct Format final : PacketFormat {
    std::optional<Payload> read(std::span<const std::byte> /*packet*/) const override { return payload; }
    void decode(std::span<const std::byte> /*packet*/, const Payload& /*payload*/,
                std::span<Sample> /*samples*/) const override {}
    Payload payload = {.samples = 1, .is_valid = false};
  } format;
  OwnDepacketiser packets(format, {}, k2020, 1e9 / 1080);
  for (const std::int64_t seconds : {27LL, 2700LL, 27 * 58'000'000LL}) {
    Tally tally;
    format.payload.second = k2020 - seconds;
    format.payload.first_sample = seconds / 27 * 25'000'000 + 7;
    EXPECT_EQ(packets.take({}, tally).value_or(Samples{}).position, 7 * sizeof(Sample)) << seconds;
    ++format.payload.second;
    EXPECT_FALSE(packets.take({}, tally)) << seconds;
  }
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
