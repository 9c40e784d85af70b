#include "radio/packets/spool.hpp"

#include <gmock/gmock.h>

#include <random>

namespace tidelock::radio {
namespace {

constexpr std::size_t kRoundBytes = 100;
constexpr Position kPacketBytes = 64;
constexpr SequencerOptions kOptions{.bytes_per_s = 64'000, .hold = 1s};

// Its operations end in any order.
struct FakeFiles final : SpoolFiles {
  std::vector<std::string> list() override {
    std::vector<std::string> names;
    for (const auto& [name, bytes] : files) names.insert(names.end(), name);
    return names;
  }
  void write(const std::string& name, Buffers bytes, std::uint64_t /*leaving_bytes*/,
             std::function<void(std::string)> done) override {
    pending.emplace_back([=, this] {
      if (random() % 100 < percent_failing) return done("full");
      files[name] = Buffer::join(bytes);
      done("");
    });
  }
  void read(const std::string& name, std::function<void(Buffer)> done) override {
    pending.emplace_back([=, this] { done(files.contains(name) ? files.at(name) : Buffer()); });
  }
  void remove(const std::string& name) override { files.erase(name); }
  void finish_one() {
    if (pending.empty()) return;
    std::swap(pending[random() % pending.size()], pending.back());
    const Task task = std::move(pending.back());
    pending.pop_back();
    task();
  }

  std::map<std::string, Buffer> files;
  std::vector<Task> pending;
  unsigned percent_failing = 0;
  std::mt19937 random{1};  // NOLINT(cert-*)
};

struct Spooling : testing::Test {
  Spooling() { restart("a"); }

  void restart(const std::string& timing) {
    spool.reset();
    disk.pending.clear();
    backlog.emplace(kRoundBytes, log.size() / kRoundBytes, kOptions.hold_bytes(), 32'000);
    spool.emplace(disk, *backlog, kOptions, timing);
  }
  void tick() {
    spool->tick(now += 1ms);
    if (disk.random() % 4 == 0) disk.finish_one();
  }
  void lose(Position packets) { sky.append(packets * kPacketBytes, static_cast<char>(kFlagByte)); }
  void receive(int packets) {
    for (; packets > 0; --packets, tick()) {
      if (disk.random() % 50 == 0) lose(1);
      const std::string values(kPacketBytes, static_cast<char>(disk.random() % 100));
      backlog->flag_up_to(static_cast<Position>(sky.size()));
      sky += values;
      overflowed += backlog->append(Buffer(values)) ? 0 : 1;
    }
  }
  void log_some() {
    const Round first = log.size() / kRoundBytes;
    const Rounds rounds{first, std::min({first + 5, backlog->ready(), backlog->first_away(first)})};
    if (rounds.empty()) return;
    log += backlog->frames(first, rounds.count()).text();
    backlog->forget_before(rounds.end);
  }
  // Says how many bytes are flags in the place of samples.
  std::size_t log_all() {
    for (int i = 0; i < 100'000; ++i) tick(), log_some();
    EXPECT_EQ(log.size() / kRoundBytes, sky.size() / kRoundBytes);
    std::size_t lost = 0;
    for (std::size_t i = 0; i < log.size(); ++i) {
      if (log[i] == sky[i]) continue;
      if (log[i] != static_cast<char>(kFlagByte)) return ADD_FAILURE() << "byte " << i << " is wrong", SIZE_MAX;
      ++lost;
    }
    return lost;
  }

  FakeFiles disk;
  std::optional<Backlog> backlog;
  std::optional<Spool> spool;
  Time now{};
  std::string sky;
  std::string log;
  int overflowed = 0;
};

TEST_F(Spooling, LeavesTheDiskAloneWhileLittleWaits) {
  receive(480);
  EXPECT_TRUE(disk.files.empty() && disk.pending.empty());
}

TEST_F(Spooling, KeepsManyTimesTheHoldWithItsGapsInPlace) {
  for (int wait = 0; wait < 3; ++wait) {
    receive(10'000), lose(2000), receive(10'000);
    EXPECT_LT(backlog->bytes(), kOptions.hold_bytes() * 3 / 4);
    for (int i = 0; i < 2000 * wait; ++i) receive(1), log_some();
  }
  EXPECT_EQ(log_all(), 0);
  EXPECT_TRUE(disk.files.empty());
  EXPECT_EQ(backlog->away_bytes(), 0);
}

TEST_F(Spooling, OverflowsOnlyWhileTheDiskIsFull) {
  receive(3000);
  disk.percent_failing = 100;
  receive(3000);
  EXPECT_EQ(spool->trouble(), "full");
  disk.percent_failing = 30;
  receive(10'000);
  disk.percent_failing = 0;
  receive(1000);
  const int before = overflowed;
  receive(5000);
  EXPECT_EQ(spool->trouble(), "");
  EXPECT_GT(before, 2000);
  EXPECT_EQ(log_all(), before * kPacketBytes);
}

TEST_F(Spooling, HandsAllButTheLastMomentToASuccessor) {
  receive(10'000);
  for (int i = 0; i < 333; ++i) receive(1), log_some();
  restart("a");
  receive(5000);
  EXPECT_LT(log_all(), 200 * kPacketBytes);
}

TEST_F(Spooling, KeepsWhatAnotherCommandLeftUnloggedUntilTheLogHasPassedIt) {
  receive(5000);
  restart("b");
  EXPECT_EQ(backlog->end(), 0);
  tick();
  restart("a");
  EXPECT_GT(backlog->away_bytes(), 4800 * kPacketBytes);
  restart("b");
  receive(1);
  EXPECT_GE(log_all(), 4999 * kPacketBytes);
  EXPECT_TRUE(disk.files.empty());
}

TEST_F(Spooling, FlagsWhatADamagedFileHeld) {
  receive(10'000);
  Buffer& file = disk.files.rbegin()->second;
  std::string text(file.text());
  text.back() ^= 1;
  file = Buffer(text);
  EXPECT_THAT(log_all(), testing::AllOf(testing::Gt(0), testing::Lt(text.size())));
  EXPECT_THAT(spool->trouble(), testing::HasSubstr("damaged"));
}

}  // namespace
}  // namespace tidelock::radio
