#include <gmock/gmock.h>

#include <random>

#include "radio/vdif/vdif_converter.hpp"

namespace tidelock::radio {
namespace {

using testing::ElementsAre;
using Values = std::vector<int>;

constexpr std::int64_t k2020 = 1577836800;  // Epoch 40.
constexpr int kFlag = -128;

struct Frame {
  std::uint32_t number = 0;
  std::uint32_t seconds = 0;
  std::uint32_t thread = 0;
  bool invalid = false;
  bool legacy = false;
  std::uint32_t bits = 8;
  bool complex = false;
  std::uint32_t log_channels = 0;
  std::uint32_t epoch = 40;
  std::array<std::uint32_t, 4> extended = {};
  std::string payload = std::string(8, static_cast<char>(128 + 10 * thread + number % 10));

  std::string bytes() const {
    const std::uint32_t header = legacy ? 16 : 32;
    const std::array<std::uint32_t, 8> words = {
        std::uint32_t{invalid} << 31 | std::uint32_t{legacy} << 30 | seconds,
        epoch << 24 | number,
        log_channels << 24 | (header + static_cast<std::uint32_t>(payload.size())) / 8,
        std::uint32_t{complex} << 31 | (bits - 1) << 26 | thread << 16,
        extended[0],
        extended[1],
        extended[2],
        extended[3]};
    return std::string(reinterpret_cast<const char*>(words.data()), header) + payload;
  }
};

std::string stream(const std::vector<Frame>& frames) {
  std::string bytes;
  for (const Frame& frame : frames) bytes += frame.bytes();
  return bytes;
}

Values convert(const std::string& bytes, const VdifOptions& options, std::size_t piece = 7) {
  Values values;
  VdifConverter converter(options, [&](ByteView out) {
    for (const std::byte byte : out) values.push_back(static_cast<std::int8_t>(byte));
  });
  const Buffer all(bytes);
  for (std::size_t at = 0; at < bytes.size(); at += piece) converter.push(all.slice(at, piece).view());
  converter.finish();
  converter.vouch();
  return values;
}

// Four frames a second, each a round. Gives one value for each.
Values rounds(const std::vector<Frame>& frames, VdifOptions options = {}) {
  if (options.sample_rate == 0) options.sample_rate = 32;
  options.round_bytes = 8;
  const Values values = convert(stream(frames), options);
  EXPECT_EQ(convert(stream(frames), options, 4096), values);
  Values firsts;
  for (std::size_t i = 0; i < values.size(); i += 8) firsts.push_back(values[i]);
  return firsts;
}

Values decoded(Frame frame, VdifOptions options = {}) {
  frame.payload = std::string("\x1E\xB4\x00\xFF\x80\x7F\x01\x81", 8);
  options.sample_rate = 64;
  options.round_bytes = 4;
  Values values = convert(frame.bytes(), options);
  values.resize(4);
  return values;
}

auto refusal(const std::string& text) { return testing::ThrowsMessage<BadInput>(testing::HasSubstr(text)); }

TEST(Vdif, SamplesAreOffsetBinaryFromTheLowBitsUp) {
  EXPECT_THAT(decoded({.bits = 1}, {{.trusts_coding = true}}), ElementsAre(-16, 16, 16, 16));
  EXPECT_THAT(decoded({.bits = 2}), ElementsAre(8, 24, -8, -24));
  EXPECT_THAT(decoded({.bits = 4}), ElementsAre(36, -42, -24, 18));
  EXPECT_THAT(decoded({.bits = 8}), ElementsAre(-98, 52, -127, 127));
  EXPECT_THAT(decoded({.legacy = true}), ElementsAre(-98, 52, -127, 127));
  EXPECT_THAT(decoded({}, {{.twos_complement = true}}), ElementsAre(30, -76, 0, -1));
}

TEST(Vdif, AStreamOfOneChannelGivesWhatThatChannelGivesAmongTwo) {
  for (const std::uint32_t bits : {4, 8}) {
    for (int variant = 0; variant < 8; ++variant) {
      const VdifChoice choice{.twos_complement = (variant & 1) != 0,
                              .symmetric = (variant & 2) != 0,
                              .lower_sideband = (variant & 4) != 0,
                              .trusts_coding = true};
      Frame one{.bits = bits, .complex = true, .payload = {}};
      Frame two{.bits = bits, .complex = true, .log_channels = 1, .payload = {}};
      for (int i = 0; i < 1000; ++i) {  // Every byte, among enough middling ones that it is not clipped.
        const auto byte = static_cast<char>(i % 3 == 0 ? i / 3 : 0x4B);
        one.payload += byte;
        two.payload += byte;
        if (bits == 4 || i % 2 == 1) two.payload += std::string(bits / 4, 'x');
      }
      const VdifOptions options{.choice = choice, .sample_rate = 1000, .round_bytes = 8};
      const Values values = convert(one.bytes(), options);
      EXPECT_EQ(values.size(), 8000 / bits);
      EXPECT_EQ(std::ranges::count(values, kFlag), 0);
      EXPECT_EQ(values, convert(two.bytes(), options)) << bits << " bits, variant " << variant;
    }
  }
}

// Frames of 1,000 bytes, whose values are `draw`n in steps from the code `zero`.
std::string sampled(std::uint32_t bits, double zero, bool twos_complement, const std::function<double()>& draw) {
  std::string bytes;
  for (std::uint32_t number = 0; number < 100; ++number) {
    Frame frame{.number = number, .bits = bits, .payload = std::string(1000, 0)};
    for (std::uint32_t bit = 0; bit < 8000; bit += bits) {
      const long code = std::clamp(std::lround(draw() + zero), 0L, (1L << bits) - 1);
      char& byte = frame.payload[bit / 8];
      byte = static_cast<char>(byte | (code ^ (twos_complement ? 1 << (bits - 1) : 0)) << bit % 8);
    }
    bytes += frame.bytes();
  }
  return bytes;
}

// The refusal, which must come before any value is given, or else nothing.
std::string objection_to(const std::string& bytes, VdifChoice choice, double* mean = nullptr) {
  double sum = 0;
  double count = 0;
  VdifConverter converter({.choice = choice, .sample_rate = 400'000, .round_bytes = 1000}, [&](ByteView out) {
    for (const std::byte byte : out) sum += static_cast<std::int8_t>(byte), ++count;
  });
  try {
    converter.push(Buffer(bytes).view());
    converter.finish();
  } catch (const BadInput& error) {
    EXPECT_EQ(count, 0);
    return error.what();
  }
  if (mean != nullptr) *mean = sum / count;
  return {};
}

std::function<double()> noise_of(double rms) {
  return [random = std::mt19937(), noise = std::normal_distribution(0.0, rms)]() mutable { return noise(random); };
}

TEST(Vdif, FourBitsHaveNoOffsetUnderEitherConventionAndTheWrongOneIsRefused) {
  for (const bool symmetric : {false, true}) {
    for (const bool twos : {false, true}) {
      const std::string bytes = sampled(4, symmetric ? 7.5 : 8, twos, noise_of(2.7));
      double mean = 9;
      EXPECT_EQ(objection_to(bytes, {.twos_complement = twos, .symmetric = symmetric}, &mean), "");
      EXPECT_NEAR(mean, 0, 0.2);
      EXPECT_THAT(objection_to(bytes, {.twos_complement = twos, .symmetric = !symmetric}),
                  testing::HasSubstr(symmetric ? "give --symmetric" : "leave out --symmetric"));
      EXPECT_EQ(objection_to(bytes, {.twos_complement = twos, .symmetric = !symmetric, .trusts_coding = true}), "");
    }
  }
}

TEST(Vdif, TheWrongSignBitIsRefusedAtAnyUsualLevel) {
  for (const auto& [bits, rms] : {std::pair{8U, 2.0}, {8, 16}, {8, 34}, {8, 50}, {4, 1.5}, {4, 2.7}}) {
    for (const bool twos : {false, true}) {
      const std::string bytes = sampled(bits, 1 << (bits - 1), twos, noise_of(rms));
      EXPECT_EQ(objection_to(bytes, {.twos_complement = twos}), "");
      EXPECT_THAT(objection_to(bytes, {.twos_complement = !twos}),
                  testing::HasSubstr(twos ? "give --twos-complement" : "leave out --twos-complement"))
          << bits << " " << rms;
    }
  }
}

TEST(Vdif, OneBitIsRefusedUntilItsCodingIsStated) {
  for (const bool twos : {false, true}) {
    std::string bytes = sampled(1, 0.8, twos, noise_of(1));
    bytes.resize(bytes.size() / 2);  // One second.
    EXPECT_THAT(objection_to(bytes, {}), testing::HasSubstr("--trust-coding for VDIF's own, or --twos-complement"));
    double mean = 0;
    EXPECT_EQ(objection_to(bytes, {.twos_complement = twos, .trusts_coding = !twos}, &mean), "");
    EXPECT_GT(mean, 3);
  }
}

// The outer codes begin one step from zero, which is best at about one sigma.
TEST(Vdif, TheWrongSignBitOfTwoIsRefusedAndSoIsItsTwinAHighGain) {
  for (const double rms : {0.5, 0.8, 1.0, 1.2}) {
    for (const bool twos : {false, true}) {
      const std::string bytes = sampled(2, 1.5, twos, noise_of(rms));
      EXPECT_EQ(objection_to(bytes, {.twos_complement = twos}), "");
      EXPECT_THAT(objection_to(bytes, {.twos_complement = !twos}),
                  testing::HasSubstr(twos ? "give --twos-complement" : "leave out --twos-complement"))
          << rms;
    }
  }
  const std::string loud = sampled(2, 1.5, false, noise_of(2.4));
  EXPECT_THAT(objection_to(loud, {}), testing::HasSubstr("--trust-coding"));
  EXPECT_EQ(objection_to(loud, {.trusts_coding = true}), "");
  for (const double muted : {0.0, 1.0, 2.0, 3.0})
    EXPECT_EQ(objection_to(sampled(2, muted, false, noise_of(1e-9)), {}), "");
}

TEST(Vdif, ClippedNoiseAStrongToneAndAMutedDigitiserAreNoWrongCoding) {
  for (const std::uint32_t bits : {4, 8}) {
    const double zero = 1 << (bits - 1);
    for (const double level : {0.0, 0.6, 0.9, 1.0, 1.3, 5.0, 100.0}) {
      EXPECT_EQ(objection_to(sampled(bits, zero, false, noise_of(1e-9 + level * zero)), {}), "")
          << bits << " " << level;
      const auto tone = [&, phase = 0.0]() mutable { return level * zero * std::sin(phase += 0.731); };
      EXPECT_EQ(objection_to(sampled(bits, zero, false, tone), {}), "") << bits << " " << level;
    }
  }
}

TEST(Vdif, ComplexSamplesWithZeroAtTheBandsEdgeAreMovedToItsMiddle) {
  const auto frame = [](std::uint32_t number) {  // Three samples of a tone at zero frequency.
    return Frame{.number = number, .complex = true, .log_channels = 2, .payload = std::string(24, '\x85')};
  };
  VdifOptions options{.choice = {.band_edge = true}, .sample_rate = 30, .round_bytes = 6};
  EXPECT_THAT(convert(stream({frame(0), frame(1)}), options), ElementsAre(5, 5, -5, -5, 5, 5, -5, -5, 5, 5, -5, -5));
  options.choice.lower_sideband = true;
  EXPECT_THAT(convert(stream({frame(0)}), options), ElementsAre(5, -5, -5, 5, 5, -5));
  EXPECT_THAT([&] { decoded({}, options); }, refusal("leave out --band-edge"));
}

TEST(Vdif, OtherFilesAreToldThatTheyAreNotVdif) {
  std::vector<std::string> files = {std::string(9000, '\0'), "name = \"a graph\"\nrate = 20000\n", "short"};
  for (std::mt19937 random; files.size() < 300;)
    std::ranges::generate(files.emplace_back(100'000, 0), std::ref(random));
  for (const std::string& file : files) {
    EXPECT_THAT([&] { convert(file, {.sample_rate = 32}, 4096); }, refusal("this is not VDIF"));
  }
  EXPECT_THAT([] { convert("\xD4\xC3\xB2\xA1" + std::string(99, 0), {.sample_rate = 32}); }, refusal("--pcap"));
  EXPECT_THAT([] { rounds({{0}, {.number = 1, .bits = 5}}); }, testing::Not(refusal("not VDIF")));
}

TEST(Vdif, OneChannelIsTakenWithBothItsParts) {
  EXPECT_THAT(decoded({.complex = true, .log_channels = 1}, {{.channel = 1}}), ElementsAre(-127, 127, -127, 1));
  EXPECT_THAT(decoded({.bits = 2, .complex = true, .log_channels = 1}, {{.channel = 1}}), ElementsAre(-8, -24, 24, 8));
  EXPECT_THAT(decoded({.bits = 1, .log_channels = 2}, {{.channel = 2, .trusts_coding = true}}),
              ElementsAre(16, -16, 16, -16));
  EXPECT_THAT([] { decoded({}, {{.channel = 1}}); }, refusal("only channels 0 to 0"));
}

TEST(Vdif, OneThreadIsTaken) {
  const std::vector<Frame> frames = {
      {.thread = 3}, {.thread = 1}, {.number = 1, .thread = 1}, {.number = 1, .thread = 3}};
  EXPECT_THAT(rounds(frames, {{.thread = 1}}), ElementsAre(10, 11));
  EXPECT_THAT([&] { rounds(frames); }, refusal("one of 1, 3"));
}

TEST(Vdif, InvalidAndMissingFramesAreFlagged) {
  EXPECT_THAT(rounds({{1}, {.number = 2, .invalid = true}, {1, 1}, {.number = 2, .seconds = 1, .invalid = true}},
                     {.trusts_rate = true}),
              ElementsAre(kFlag, 1, kFlag, kFlag, kFlag, 1, kFlag));
  EXPECT_THAT(rounds({{0}, {.number = 99999, .seconds = 5555, .invalid = true, .bits = 7}, {2}}, {.until = 3}),
              ElementsAre(0, kFlag, 2));
}

TEST(Vdif, TheStampsOfInvalidFramesCostNoTrueOne) {
  std::vector<Frame> frames = {{0}, {.number = 2, .invalid = true}, {2}};
  for (std::uint32_t number = 0; number < 99; ++number)
    frames.push_back({.number = number, .seconds = 5, .invalid = true});
  frames.insert(frames.end(), {{1}, {3}});
  EXPECT_THAT(rounds(frames, {.sample_rate = 800}), ElementsAre(0, 1, 2, 3));
}

TEST(Vdif, ALongOutageIsFlaggedIfSomethingVouchesForItsEnd) {
  const Values values = rounds({{0}, {1, 1000}, {2, 1000}}, {.is_logged = [](Position) { return true; }});
  EXPECT_EQ(values.size(), 4003);
}

TEST(Vdif, FramesArePutInOrderAndRepeatsDropped) {
  EXPECT_THAT(rounds({{0}, {2}, {2}, {3}, {1}, {0}}), ElementsAre(0, 1, 2, 3));
}

TEST(Vdif, AFrameThatIsTooLateStaysFlagged) {
  std::vector<Frame> frames;
  for (std::uint32_t number = 1; number <= VdifConverter::kReorderFrames + 1; ++number) frames.push_back({number});
  frames.push_back({0});
  EXPECT_EQ(rounds(frames, {.sample_rate = 800})[0], kFlag);
}

TEST(Vdif, AndThenNobodyVouchesForTheRecording) {
  std::vector<Frame> frames;
  for (std::uint32_t number = 100; number < 300; ++number) frames.push_back({number % 200});
  EXPECT_THROW(rounds(frames, {.sample_rate = 8000, .vouches_below = kForever}), Failure);
}

std::vector<Frame> at_100_a_second(std::initializer_list<Rounds> parts) {
  std::vector<Frame> frames;
  for (const Rounds part : parts) {
    for (std::uint32_t index = part.first; index < part.end; ++index) frames.push_back({index % 100, index / 100});
  }
  return frames;
}

TEST(Vdif, NorIfAPartComesFarFromItsTimeHoweverShortThatIs) {
  const auto feed = [](std::initializer_list<Rounds> parts) {
    rounds(at_100_a_second(parts), {.sample_rate = 800, .vouches_below = kForever});
  };
  for (const Round count : {1, 4, 40}) {
    for (const Round far : {1000, 9000}) {
      EXPECT_THROW(feed({{0, 200}, {far, far + count}, {200, far}}), Failure) << count << " " << far;
      EXPECT_THROW(feed({{0, 200}, {200 + count, far}, {200, 200 + count}, {far, far + 99}}), Failure) << count;
      EXPECT_NO_THROW(feed({{0, 200}, {far, far + count}, {200, far + count}})) << count << " " << far;
    }
  }
  EXPECT_NO_THROW(feed({{0, 200}, {1000, 1001}, {201, 500}}));  // A damaged stamp.
}

TEST(Vdif, AGapNearTheEndIsLeftToTheNextFile) {
  const auto feed = [](std::initializer_list<Rounds> parts, std::optional<Round> until = {}, Round end = kForever) {
    return rounds(at_100_a_second(parts), {.sample_rate = 800, .until = until, .vouches_below = end}).size();
  };
  const auto is_left_open = AllOf(refusal("ends within round 198,"), refusal("--until 200"));
  EXPECT_THAT([&] { feed({{0, 100}, {101, 198}, {199, 200}}); }, is_left_open);
  EXPECT_EQ(feed({{0, 198}, {199, 200}}, 200), 200);
  EXPECT_EQ(feed({{0, 198}, {199, 200}}, {}, 200), 200);
  EXPECT_EQ(feed({{0, 130}, {131, 200}}), 200);
  EXPECT_THAT([&] { feed({{0, 140}, {141, 200}}); }, refusal("ends within round 140,"));
  EXPECT_THAT([&] { feed({{0, 50}, {51, 70}, {50, 51}, {70, 180}, {181, 200}}); }, refusal("ends within round 180,"));
  for (const Round damaged : {1000, 9000}) EXPECT_EQ(feed({{0, 197}, {damaged, damaged + 1}, {198, 200}}, 200), 200);
}

TEST(Vdif, ALastFrameAfterAGapIsLoggedOnlyIfTheUserEndsTheStreamThere) {
  for (const std::optional<Round> end : {std::optional<Round>(999), {}}) {  // A source knows of no end.
    const auto feed = [&](std::optional<Round> until) {
      return rounds(at_100_a_second({{0, 150}, {175, 176}}),
                    {.sample_rate = 800, .until = until, .vouches_below = end});
    };
    for (const std::optional<Round> until : {std::optional<Round>(), {200}})
      EXPECT_THAT([&] { feed(until); }, AllOf(refusal("--until 176"), refusal("--until 150")));
    EXPECT_EQ(feed(176).back(), 5);
    EXPECT_EQ(feed(150).size(), 150);
  }
}

TEST(Vdif, ADamagedStampNearTheEndIsLeftOutIfAnyFrameFollowsIt) {
  for (Round bad = 15; bad < 18; ++bad) {
    const Values values =
        rounds(at_100_a_second({{0, bad}, {bad + 32, bad + 33}, {bad + 1, 20}}), {.sample_rate = 800});
    EXPECT_EQ(values.size(), 20) << bad;
    EXPECT_EQ(std::ranges::count(values, kFlag), 1) << bad;
  }
  // The one frame that follows it is then in doubt itself.
  const auto feed = [] { rounds(at_100_a_second({{0, 18}, {50, 51}, {19, 20}}), {.sample_rate = 800}); };
  EXPECT_THAT(feed, refusal("if that is right, give --until 20,"));
}

TEST(Vdif, FramesBehindAGapWaitUntilOthersWouldFlagThemButAStrayGoesOnWaiting) {
  std::size_t given = 0;
  VdifConverter converter({.sample_rate = 800, .round_bytes = 8, .flag_silent = 3s},
                          [&](ByteView out) { given += out.size() / 8; });
  converter.push(Buffer(stream(at_100_a_second({{0, 10}, {11, 20}, {22, 23}, {3000, 3001}}))).view());
  converter.pause();
  for (int tick = 0; tick < 14; ++tick) converter.tick(200ms);
  EXPECT_EQ(given, 10);
  for (int tick = 0; tick < 2; ++tick) converter.tick(200ms);
  EXPECT_EQ(given, 23);
  for (int tick = 0; tick < 99; ++tick) converter.tick(200ms);
  EXPECT_EQ(given, 23);
}

TEST(Vdif, ASlowStreamWaitsForItsRateOnlyUntilItWouldBeFlagged) {
  std::size_t given = 0;
  bool is_spared = true;
  VdifConverter converter({.sample_rate = 800, .flag_silent = 3s, .is_spared = [&] { return is_spared; }},
                          [&](ByteView out) { given += out.size() / 8; });
  for (std::uint32_t number = 0; number < 40; ++number) {
    is_spared = number < 30;
    converter.push(Buffer(Frame{number}.bytes()).view());
    converter.tick(200ms);
    EXPECT_EQ(given > 0, !is_spared) << number;
  }
  EXPECT_GE(given, 37);
}

TEST(Vdif, ALatePulseCostsOnlyItsOwnFramesButNumbersThatStayBadEndTheFeed) {
  const auto feed = [](const std::vector<Frame>& frames) { return rounds(frames, {.sample_rate = 800}); };
  for (const std::uint32_t late : {1, 5, 80}) {
    std::vector<Frame> frames = at_100_a_second({{0, 500}});
    for (std::uint32_t each = 0; each < late; ++each) frames[200 + each] = {100 + each, 1};
    EXPECT_THAT(feed(frames), testing::AllOf(testing::SizeIs(500), testing::Contains(kFlag).Times(late)));
  }
  std::vector<Frame> frames = at_100_a_second({{0, 500}});
  for (Frame& frame : std::span(frames).subspan(250)) frame.number |= 65536;
  EXPECT_THAT([&] { feed(frames); }, refusal("it is frame 65586"));
}

TEST(Vdif, OfTwoFramesWithOneStampAndOtherSamplesNotEvenTheFirstIsTaken) {
  const std::string other(8, '\x8F');
  EXPECT_THAT(rounds({{0}, {.number = 1, .payload = other}, {2}, {1}, {3}}), ElementsAre(0, kFlag, 2, 3));
  std::vector<Frame> frames;
  for (std::uint32_t number = 0; number < 99; ++number)
    frames.insert(frames.end(), {{number}, {.number = number, .payload = other}});
  EXPECT_THAT([&] { rounds(frames, {.sample_rate = 800}); }, refusal("two streams"));
}

TEST(Vdif, TimeStampsDecideTheRounds) {
  const std::vector<Frame> frames = {{3, 4}, {0, 5}, {1, 5}, {2, 5}};
  EXPECT_THAT(rounds(frames, {.start = k2020 + 5}), ElementsAre(0, 1, 2));
  EXPECT_THAT(rounds(frames, {.start = k2020 + 5, .from = 1, .until = 2}), ElementsAre(1));
  EXPECT_THAT(rounds(frames, {.start = k2020 + 4, .from = 2, .until = 8}), ElementsAre(kFlag, 3, 0, 1, 2, kFlag));
  EXPECT_THAT([&] { rounds(frames, {.start = k2020 + 6}); }, refusal("ends before round 0"));
}

TEST(Vdif, ALiveStreamBeforeRound0IsNoProgress) {
  for (const bool is_live : {false, true}) {
    std::vector<std::int64_t> skipped;
    const auto note = [&](std::int64_t round) { skipped.push_back(round); };
    convert(
        stream({{2}, {3}, {0, 1}, {1, 1}}),
        {.sample_rate = 32, .start = k2020 + 1, .round_bytes = 8, .from = 1, .on_skipped = note, .is_live = is_live});
    EXPECT_EQ(skipped, (is_live ? std::vector<std::int64_t>{1} : std::vector<std::int64_t>{-1, 0, 1}));
  }
}

TEST(Vdif, SecondsFromAnOldEpochIncludeLeapSeconds) {
  constexpr std::uint32_t kFrom2015 = 1826 * 86400 + 2;
  EXPECT_THAT(rounds({{.number = 1, .seconds = kFrom2015, .epoch = 30}}, {.start = k2020}), ElementsAre(kFlag, 1));
}

TEST(Vdif, DamageIsReportedWithItsByteOffset) {
  EXPECT_THAT([] { rounds({{0}, {.number = 1, .bits = 5}}); }, refusal("offset 40: samples have 5 bits"));
  EXPECT_THAT(
      [] {
        rounds({{0}, {1}, {.number = 2, .complex = true}, {.number = 3, .complex = true}});
      },
      refusal("offset 80: its length, station or kind"));
  EXPECT_THAT([] { rounds({{0}, {.payload = ""}}); }, refusal("offset 40: its length"));
  EXPECT_THAT([] { rounds({{0}, {40}}); }, refusal("offset 40: it is frame 40"));
  EXPECT_THAT([] { rounds({{0}, {4}}); }, refusal("offset 0: its frame numbers go on beyond 32"));
  EXPECT_THAT([] { rounds({{0}, {1, 1000}}); }, refusal("offset 40: its time"));
  EXPECT_THAT([] { rounds({{0, 1000}, {1, 0}}); }, refusal("offset 40: its time"));
  EXPECT_THAT(
      [] {
        convert(stream({{0}, {1}}).substr(0, 75), {.sample_rate = 32});
      },
      refusal("offset 40: it is cut short"));
}

// Ten frames a second, each a round, whose values count from 0 to 9.
Frame counted(std::uint32_t index) {
  return {.number = index % 10, .seconds = index / 10, .payload = std::string(64, static_cast<char>(128 + index % 10))};
}

std::string fill(std::size_t bytes) {
  std::string pattern;
  while (pattern.size() < bytes) pattern += "\x44\x33\x22\x11";
  return pattern;
}

TEST(Vdif, ARecordingGoesOnPastABadFrameWhereverThatIs) {
  std::mt19937 random;
  for (const std::uint32_t bad : {0, 1, 2, 77, 198, 199}) {
    const std::string sound = counted(bad).bytes();
    std::string noise(1001, 0);
    std::ranges::generate(noise, std::ref(random));
    Frame late = counted(bad);
    Frame odd = counted(bad);
    late.seconds += 1 << 20;
    odd.bits = 5;
    for (const std::string& damaged :
         {fill(96), sound.substr(0, 32) + fill(64), sound.substr(0, 61), sound.substr(0, 20), sound.substr(41),
          std::string(96, 0), noise, late.bytes(), odd.bytes()}) {
      std::string bytes;
      Values expected;
      for (std::uint32_t index = 0; index < 200; ++index) {
        bytes += index == bad ? damaged : counted(index).bytes();
        // The same bytes would be there if the frame before had been cut short, and the rubbish were longer.
        const bool may_be_cut = index + 1 == bad && damaged == noise;
        expected.insert(expected.end(), 64, index == bad || may_be_cut ? kFlag : static_cast<int>(index % 10));
      }
      const VdifOptions options{.sample_rate = 640, .start = k2020, .round_bytes = 64, .until = 200};
      SCOPED_TRACE(testing::Message() << "frame " << bad << " is " << testing::PrintToString(damaged));
      for (const std::size_t piece : {7, 100'000})
        EXPECT_NO_THROW(EXPECT_TRUE(convert(bytes, options, piece) == expected));
    }
  }
}

TEST(Vdif, ButNotPastAChangeThatLastsOrARateThatIsTooLow) {
  for (const std::uint32_t from : {100, 195}) {
    std::vector<Frame> later;
    std::vector<Frame> other;
    for (std::uint32_t index = 0; index < 200; ++index) {
      later.emplace_back(counted(index)).seconds += index < from ? 0 : 1000;
      other.emplace_back(counted(index)).complex = index >= from;
    }
    const std::string offset = "offset " + std::to_string(96 * from);
    EXPECT_THAT([&] { convert(stream(later), {.sample_rate = 640}); }, refusal(offset + ": its time"));
    EXPECT_THAT([&] { convert(stream(other), {.sample_rate = 640}); }, refusal(offset + ": its length, station"));
    EXPECT_THAT([&] { convert(stream(other), {.sample_rate = 576}); }, refusal("go on beyond 576"));
  }
}

TEST(Vdif, BytesThatAreNoSamplesAreFlaggedWhereverTheyBegin) {
  std::string noise(1001, 0);
  std::ranges::generate(noise, std::mt19937());
  for (const std::uint32_t bad : {0, 1, 17}) {
    const std::string sound = counted(bad).bytes();
    std::vector<std::string> cases;
    for (std::size_t kept = 32; kept < sound.size(); ++kept) {
      for (const std::string& after : {std::string(), std::string(4096, 0), std::string(512, -1), fill(200), noise})
        cases.push_back(sound.substr(0, kept) + after);
      if (kept + 16 <= sound.size()) cases.push_back(std::string(sound).replace(kept, 16, fill(16)));
    }
    for (const std::string& damaged : cases) {
      std::string bytes;
      Values expected;
      for (std::uint32_t index = 0; index < 30; ++index) {
        bytes += index == bad ? damaged : counted(index).bytes();
        expected.insert(expected.end(), 64, index == bad ? kFlag : static_cast<int>(index % 10));
      }
      ASSERT_TRUE(convert(bytes, {.sample_rate = 640, .start = k2020, .round_bytes = 64}) == expected)
          << "frame " << bad << " is " << testing::PrintToString(damaged.substr(0, 120));
    }
  }
}

TEST(Vdif, AFrameAtWhoseEndTheWriterPausesWaitsForNoOther) {
  std::size_t given = 0;
  VdifConverter converter({.sample_rate = 640, .round_bytes = 64}, [&](ByteView out) { given += out.size(); });
  converter.push(Buffer(stream({counted(0), counted(1)})).view());
  converter.pause();
  EXPECT_EQ(given, 128);
}

// Real samples, `per_second` frames of 200, whose extended headers state 1,000 a second.
std::string stating_1000(std::uint32_t version, std::uint32_t per_second, std::uint32_t count) {
  std::string bytes;
  for (std::uint32_t index = 0; index < count; ++index) {
    bytes += Frame{.number = index % per_second,
                   .seconds = index / per_second,
                   .extended = {version << 24 | 1},
                   .payload = std::string(200, 'x')}
                 .bytes();
  }
  return bytes;
}

TEST(Vdif, ARecordingOfHalfTheRateIsRefusedBeforeAnyOfItIsGiven) {
  for (const std::uint32_t frames : {6, 40}) {
    VdifConverter converter({.sample_rate = 2000}, [](ByteView) { ADD_FAILURE(); });
    const Buffer recording(stating_1000(1, 5, frames));
    EXPECT_THAT([&] { (converter.push(recording.view()), converter.finish()); }, refusal("after 1000 samples"));
  }
  EXPECT_EQ(convert(stating_1000(1, 10, 40), {.sample_rate = 2000, .round_bytes = 200}), Values(8000, 'x' - 128));
  EXPECT_EQ(convert(stating_1000(1, 10, 3), {.sample_rate = 2000, .round_bytes = 200}), Values(600, 'x' - 128));
}

TEST(Vdif, ARateThatIsTooHighIsRefusedThoughNoHeaderStatesOne) {
  EXPECT_THAT([] { convert(stating_1000(0, 5, 40), {.sample_rate = 1600}); }, refusal("after 1000 samples"));
}

TEST(Vdif, AndNoneOfThatRecordingIsGiven) {
  VdifConverter converter({.sample_rate = 1600}, [](ByteView) { ADD_FAILURE(); });
  EXPECT_THROW(converter.push(Buffer(stating_1000(0, 5, 40)).view()), BadInput);
}

TEST(Vdif, FramesOfAnOddCountAreTurnedOverAndFlaggedInPairs) {
  const auto frame = [](std::uint32_t number) {
    return Frame{.number = number, .log_channels = 3, .payload = std::string(24, static_cast<char>(129 + number))};
  };
  const VdifOptions options{.choice = {.lower_sideband = true}, .sample_rate = 30, .round_bytes = 6, .until = 2};
  EXPECT_THAT(convert(stream({frame(0), frame(1), frame(2), frame(3)}), options),
              ElementsAre(1, -1, 1, -2, 2, -2, 3, -3, 3, -4, 4, -4));
  EXPECT_THAT(convert(stream({frame(0), frame(3)}), options),
              ElementsAre(1, -1, kFlag, kFlag, kFlag, kFlag, kFlag, kFlag, kFlag, kFlag, 4, -4));
}

TEST(Vdif, SamplesOfSixteenBitsAreRefusedAsWhatTheyAre) {
  EXPECT_THAT(
      [] {
        rounds({{.bits = 16}, {.number = 1, .bits = 16}});
      },
      refusal("the VDIF frame at byte offset 0: samples have 16 bits"));
}

TEST(Vdif, TheRateInAnExtendedHeaderIsTakenOrMustBeTheOneGiven) {
  const auto in = [](std::uint32_t version, std::uint32_t rate, bool complex, VdifOptions options) {
    options.trusts_rate = true;
    const Frame first{.complex = complex, .extended = {version << 24 | rate, 0xACABFEED, 0, 1 << 16}};
    Frame second = first;
    second.seconds = 1;
    Frame third = second;
    third.number = 1;  // It bears the second out.
    return convert(stream({first, second, third}), options).size() - options.round_bytes;
  };
  EXPECT_EQ(in(3, 4, false, {.round_bytes = 8}), 8008);
  EXPECT_EQ(in(3, 1 << 23 | 1, true, {.sample_rate = 1'000'000, .round_bytes = 8}), 2'000'008);
  EXPECT_EQ(in(1, 4, false, {.sample_rate = 4000, .round_bytes = 8}), 4008);
  EXPECT_EQ(in(3, 4, false, {.choice = {.ignore_extended = true}, .sample_rate = 16, .round_bytes = 8}), 24);
  EXPECT_THAT([&] { in(3, 4, false, {.sample_rate = 4000}); }, refusal("sample rate is 8000 a second, not 4000"));
  EXPECT_THAT([&] { in(1, 4, true, {.sample_rate = 8000}); }, refusal("sample rate is 4000 a second, not 8000"));
  EXPECT_THAT([&] { in(1, 4, false, {}); }, refusal("give --sample-rate"));
}

TEST(Vdif, ALowerSidebandIsRefusedUntilItIsTurnedOver) {
  const Frame lower{.extended = {3 << 24, 0xACABFEED}};
  EXPECT_THAT([&] { decoded(lower); }, refusal("lower sideband"));
  EXPECT_THAT(decoded(lower, {{.lower_sideband = true}}), ElementsAre(-98, -52, -127, -127));
  EXPECT_THAT(decoded(lower, {{.lower_sideband = false}}), ElementsAre(-98, 52, -127, 127));
}

TEST(Vdif, AnUpperSidebandIsTurnedOverOnlyIfItsHeaderIsIgnored) {
  const Frame upper{.extended = {3 << 24, 0xACABFEED, 0, 1 << 16}};
  EXPECT_THAT([&] { decoded(upper, {{.lower_sideband = true}}); }, refusal("upper sideband"));
  EXPECT_THAT(decoded(upper, {{.lower_sideband = true, .ignore_extended = true}}), ElementsAre(-98, -52, -127, -127));
}

TEST(Vdif, AChannelThatAMultiplexedFrameLacksIsFlagged) {
  const Frame muxed{.bits = 2, .log_channels = 2, .extended = {4 << 24 | 2 << 16, 0xACABFEED, 1}};
  EXPECT_THAT(decoded(muxed, {.choice = {.channel = 1}, .start = k2020}), ElementsAre(24, -8, -24, 24));
  EXPECT_THAT(decoded(muxed, {.choice = {.channel = 2}, .start = k2020}), testing::Each(kFlag));
}

TEST(Vdif, Mark5BInsideVdifIsRefused) {
  EXPECT_THAT([] { decoded({.bits = 2, .extended = {0xABADDEED}}); }, refusal("coded as Mark 5B's"));
}

TEST(Vdif, TheWrongKindOfSampleIsRefused) {
  EXPECT_THAT([] { rounds({{0}}, {{.real = false}}); }, refusal("with --real"));
}

}  // namespace
}  // namespace tidelock::radio
