#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <thread>

#include "core/checksum.hpp"
#include "core/codec.hpp"
#include "core/machine.hpp"
#include "linux/disk/folder.hpp"
#include "linux/host/receiver_service.hpp"
#include "linux/streams/folder_streams.hpp"
#include "linux/streams/shelver.hpp"
#include "support.hpp"

namespace tidelock {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

constexpr double kRate = 100'000;
constexpr RunId kRun = 0xabc;

ByteSet set_of(std::initializer_list<ByteSpan> spans) {
  ByteSet set;
  for (const ByteSpan span : spans) set.add(span);
  return set;
}

Buffer samples_of(ByteSpan span) { return patterned(span.count(), span.first); }

// An agent, the service and a receiver, each of which can die by itself.
struct Stream : testing::Test {
  Stream() { start_agent(); }

  void start_agent() { agent.emplace(loop, folder.path); }
  void open() {
    agent->mark(id, {kRun, 1, {0, kForever}});
    agent->open(job, kRun, 1);
    agent->tick();
    start_service();
    start_receiver();
  }
  void start_service() {
    shelver.emplace(loop, places.emplace(folder.path), id);
    shelving.emplace(loop, 5ms, [this] { shelver->tick(); });
  }
  void stop_service() { shelving.reset(), shelver.reset(), places.reset(); }
  void start_receiver() {
    receiver.emplace(agent->places().memory(id) / kRingFile, kRate, 2s);
    agent->tick();
  }
  std::uint64_t opening() { return JobFile::parse(content_of(agent->places().memory(id) / JobFile::kName)).opening; }
  void cut_power() {
    const fs::path memory = agent->places().memory();
    stop_service(), receiver.reset(), agent.reset();
    fs::remove_all(memory);
    start_agent();
  }
  std::size_t hear(ByteSpan span, Duration age = 0s) {
    return receiver->add(span.first, samples_of(span).view(), loop.now() - age);
  }
  void mark(ByteSpan wanted, const ByteSet& kept = {}) { agent->mark(id, {kRun, 1, wanted, kept}); }
  void wait(Duration time) {
    ASSERT_TRUE(run_until(loop, [&, end = loop.now() + time] { return loop.now() > end; }));
  }
  ByteSet on_disk() const {
    StreamShelf shelf(folder.path / kStreamsFolder / fmt::format("{:016x}", id));
    shelf.list();
    return shelf.bytes();
  }
  [[nodiscard]] bool comes_to_disk(const ByteSet& bytes) {
    return run_until(loop, [&] { return on_disk() == bytes; });
  }
  // The bytes that it gives, each of which must be right.
  ByteSet read(ByteSpan span = {0, kForever}) {
    const auto spans = await<std::vector<SampleSpan>>(loop, [&](auto done) { agent->read(id, span, done); });
    for (const SampleSpan& each : spans)
      EXPECT_TRUE(each.values == samples_of({each.first, each.first + each.values.size()})) << each.first;
    EXPECT_EQ(spans.size(), bytes_of(spans).runs().size());
    return bytes_of(spans);
  }

  ScratchFolder folder;
  EventLoop loop;
  const StreamJob job{"tidelock receive --listen 'a\nb'", 1000, 100, 1'800'000'000, true, 17};
  StreamId id = FolderStreams(loop, folder.path).name_of(job);
  std::optional<FolderStreams> agent;
  std::optional<StreamPlaces> places;
  std::optional<Shelver> shelver;
  std::optional<Ticker> shelving;
  std::optional<SampleRingWriter> receiver;
};

TEST_F(Stream, AMachineWithNoStreamMakesNoFolder) {
  agent->leave_room(5);
  agent->close(id, kRun, 1);
  EXPECT_EQ(agent->look(id).reception, Reception::closed);
  wait(120ms);
  EXPECT_TRUE(fs::is_empty(folder.path));
}

TEST_F(Stream, SamplesAreReadFromMemoryWithTheirGaps) {
  open();
  hear({100, 9000}), hear({9000, 9500}), hear({12'000, 13'000});
  EXPECT_EQ(agent->look(id).held, set_of({{100, 9500}, {12'000, 13'000}}));
  EXPECT_EQ(read({5000, 12'001}), set_of({{5000, 9500}, {12'000, 12'001}}));
}

TEST_F(Stream, SamplesThatAreLoggedInTimeNeverReachTheDiskAndLeaveTheirRoom) {
  open();
  for (Round first = 0; first < 2'000'000; first += 100'000) {
    ASSERT_EQ(hear({first, first + 100'000}), 100'000);
    ASSERT_EQ(read({first, kForever}), set_of({{first, first + 100'000}}));
    mark({first + 100'000, kForever});
    agent->tick();
    shelver->tick();
  }
  EXPECT_TRUE(on_disk().empty());
}

TEST_F(Stream, SamplesThatHaveWaitedOutlastAPowerCut) {
  open();
  hear({0, 50'000}, 2s), hear({60'000, 70'000});
  ASSERT_TRUE(comes_to_disk(set_of({{0, 50'000}, {60'000, 70'000}})));
  cut_power();
  EXPECT_EQ(agent->list(), std::vector{id});
  EXPECT_EQ(agent->bookmarks(id), (std::vector<Bookmark>{{kRun, 1, {0, kForever}}}));
  EXPECT_EQ(JobFile::parse(content_of(agent->places().memory(id) / JobFile::kName)).job, job);
  EXPECT_EQ(agent->look(id).reception, Reception::absent);
  EXPECT_EQ(read(), set_of({{0, 50'000}, {60'000, 70'000}}));
}

TEST_F(Stream, WhileItsFeedWaitsTheNewestSamplesGoToTheDiskAtOnce) {
  open();
  hear({0, 5000});
  ASSERT_TRUE(comes_to_disk(set_of({{0, 5000}})));
  wait(100ms);
  shelving.reset();  // It looks only once from now on, so they do not grow old.
  hear({6000, 7000}, 200ms);
  shelver->tick();
  ASSERT_TRUE(comes_to_disk(set_of({{0, 5000}, {6000, 7000}})));

  mark({6500, kForever});  // The log has all but caught up.
  agent->tick();
  hear({8000, 9000}, 200ms);
  shelver->tick();
  wait(200ms);
  EXPECT_FALSE(on_disk().overlaps(ByteSpan{8000, 9000}));
}

TEST_F(Stream, MemoryOutlastsTheReceiverTheServiceAndTheAgent) {
  open();
  stop_service();
  hear({0, 50'000});
  receiver.reset(), agent.reset();
  start_agent();
  EXPECT_EQ(read(), set_of({{0, 50'000}}));
  start_receiver();
  hear({70'000, 90'000});
  EXPECT_EQ(read(), set_of({{0, 50'000}, {70'000, 90'000}}));
}

TEST_F(Stream, NoSampleIsDeniedOnItsWayToTheDisk) {
  open();
  std::minstd_rand random(1);
  for (Round end = 10'000; end < 1'500'000; end += 10'000) {
    ASSERT_TRUE(run_until(loop, [&] { return receiver->ring().stretches().size() < 20; }));
    ASSERT_EQ(hear({end - 10'000, end}, 2s), 10'000);
    receiver->tell({loop.now(), loop.now(), end, true});
    wait(random() % 15 * 1ms);
    if (random() % 3 != 0) continue;
    const StreamState state = agent->look(id);
    ASSERT_TRUE(state.held.covers(ByteSpan{0, state.settled})) << state.held.to_string() << " " << state.settled;
    ASSERT_EQ(read(), set_of({{0, end}}));
  }
  EXPECT_TRUE(run_until(loop, [&] { return agent->look(id).settled == 1'490'000; }));
}

TEST_F(Stream, APieceGoesOnlyWhenNoBookmarkHasAnyOfIt) {
  open();
  agent->mark(id, {kRun + 1, 0, {20'000, 21'000}});
  for (Round first = 0; first < 40'000; first += 10'000) {
    hear({first, first + 10'000}, 2s);
    ASSERT_TRUE(comes_to_disk(set_of({{0, first + 10'000}})));
  }
  mark({40'000, kForever}, set_of({{5, 6}}));
  ASSERT_TRUE(comes_to_disk(set_of({{0, 10'000}, {20'000, 30'000}})));
  agent->unmark(id, kRun + 1, 0);
  ASSERT_TRUE(comes_to_disk(set_of({{0, 10'000}})));
}

TEST_F(Stream, SamplesThatComeAfterTheirFlagsAreKept) {
  open();
  mark({90'000, kForever}, set_of({{10'000, 20'000}}));
  agent->tick();
  hear({0, 30'000}, 2s);
  EXPECT_TRUE(comes_to_disk(set_of({{10'000, 20'000}})));
}

TEST_F(Stream, AFullDiskDropsTheOldestOnlyBeyondTheHoldAndCountsThem) {
  agent->leave_room(kForever);
  open();
  ASSERT_TRUE(run_until(loop, [&] { return fs::exists(places->disk()); }));  // A thread of the agent makes it.
  hear({0, 200'000}, 2s);
  ASSERT_TRUE(run_until(loop, [&] { return !shelver->trouble().empty(); }));
  EXPECT_THAT(shelver->trouble(), HasSubstr("no room"));
  wait(50ms);
  EXPECT_EQ(read(), set_of({{0, 200'000}}));
  for (Round end = 200'000; end < 900'000; shelver->tick()) end += hear({end, 900'000}, 2s);
  agent->leave_room(0);
  ASSERT_TRUE(run_until(loop, [&] { return on_disk().end() == 900'000; }));
  const ByteSet held = read();
  EXPECT_TRUE(held.covers(ByteSpan{700'000, 900'000}));
  EXPECT_TRUE(run_until(loop, [&] { return agent->look(id).dropped_bytes == 900'000 - held.count(); }));
}

TEST_F(Stream, AtTheEndItsLastSamplesTakeTheRoomThatItWasToLeave) {
  agent->leave_room(kForever / 2);
  open();
  ASSERT_TRUE(run_until(loop, [&] { return fs::exists(places->disk()); }));  // A thread of the agent makes it.
  hear({0, 200'000}, 2s);
  ASSERT_TRUE(run_until(loop, [&] { return !shelver->trouble().empty(); }));
  receiver.reset();
  shelver->finish();
  ASSERT_TRUE(run_until(loop, [&] { return shelver->is_done(); }));
  cut_power();
  EXPECT_EQ(read(), set_of({{0, 200'000}}));
}

TEST_F(Stream, ADamagedPieceIsNeverGivenOutAndIsNamed) {
  open();
  hear({0, 5000}, 2s);
  ASSERT_TRUE(comes_to_disk(set_of({{0, 5000}})));
  cut_power();
  std::fstream(agent->places().disk(id) / "0-5000-5000").seekp(999) << '\xff';
  EXPECT_TRUE(read().empty());
  EXPECT_TRUE(agent->look(id).held.empty());
  EXPECT_THAT(agent->look(id).trouble, HasSubstr("0-5000-5000 of its samples is damaged"));
}

TEST_F(Stream, APieceWithADamagedIndexIsNamedUntilItsFileIsDeleted) {
  open();
  hear({0, 5000}, 2s), hear({6000, 7000}, 2s);
  ASSERT_TRUE(comes_to_disk(set_of({{0, 5000}, {6000, 7000}})));
  const fs::path piece = agent->places().disk(id) / "0-7000-6000";
  std::fstream(piece).seekp(19) << '\x7f';  // The first run's start.
  for (int boot = 0; boot < 2; ++boot) {
    cut_power();
    EXPECT_TRUE(agent->look(id).held.empty());
    EXPECT_THAT(agent->look(id).trouble, HasSubstr("0-7000-6000 of its samples is damaged"));
  }
  fs::remove(piece.string() + ".damaged");
  EXPECT_TRUE(run_until(loop, [&] { return agent->look(id).trouble.empty(); }));
}

TEST_F(Stream, AShelfThatCannotBeReadIsNamedAndHoldsUpNoSampleInMemory) {
  open();
  hear({0, 5000}, 2s);
  ASSERT_TRUE(comes_to_disk(set_of({{0, 5000}})));
  cut_power();
  start_receiver();
  hear({5000, 6000});
  const fs::path disk = agent->places().disk(id);
  ASSERT_TRUE(run_until(loop, [&] { return fs::exists(disk / JobFile::kName); }));
  // In one step, or the agent could find the folder gone, or make a new one.
  const fs::path away = folder.path / "away";
  const auto swap = [&] { return renameat2(AT_FDCWD, disk.c_str(), AT_FDCWD, away.c_str(), RENAME_EXCHANGE); };
  fs::create_directory_symlink(disk, away);
  ASSERT_EQ(swap(), 0);
  EXPECT_EQ(read(), set_of({{5000, 6000}}));
  EXPECT_THAT(agent->look(id).trouble, HasSubstr("cannot list"));
  ASSERT_EQ(swap(), 0);
  EXPECT_EQ(read(), set_of({{0, 6000}}));
}

// Bugs: 4107, 4400, 4401
TEST_F(Stream, TheGapsOfADeadInputMakeNoQuadraticWork) {
  constexpr Round kBlocks = 100'000;
  std::vector<SampleSpan> blocks;
  for (Round first = 0; first < 16 * kBlocks; first += 16) blocks.push_back({first, samples_of({first, first + 8})});
  const ByteSet bytes = bytes_of(blocks);
  open();
  fs::create_directories(agent->places().disk());
  StreamShelf(agent->places().disk(id)).write(blocks, 0);
  ASSERT_TRUE(run_until(loop, [&] { return agent->look(id).held.end() == bytes.end(); }));

  const StreamState state = agent->look_from(id, 8 * kBlocks);
  const ByteSpan exact{8 * kBlocks, state.exact_end};
  EXPECT_LE(state.held.runs().size(), 2 * kMostExactRuns + 2);
  EXPECT_TRUE(state.held.covers(bytes));
  EXPECT_EQ(exact.count(), 16 * kMostExactRuns);
  EXPECT_TRUE(state.held.within(exact) == bytes.within(exact));

  StreamShelf shelf(agent->places().disk(id));
  shelf.list();
  const std::clock_t began = std::clock();
  EXPECT_TRUE(bytes_of(shelf.read(set_of({hull_of(bytes)}))) == bytes);
  EXPECT_LT(std::clock() - began, 10 * CLOCKS_PER_SEC);
}

// The service is played by hand: it has let the ring go on, and its write has yet to end.
TEST_F(Stream, SamplesThatASlowDiskIsStillWritingAreNotDenied) {
  open();
  stop_service();
  hear({0, 5000}), hear({6000, 7000});
  receiver->tell({loop.now(), loop.now(), 7000, true});
  ASSERT_EQ(agent->look(id).settled, 7000);
  receiver->ring().set_awaits_disk(true);
  receiver->ring().release_before(receiver->ring().stretches().back().number, true);
  wait(1200ms);
  EXPECT_TRUE(agent->look(id).held.covers(ByteSpan{0, 5000}));
  loop.after(100ms, [&] {
    StreamShelf(agent->places().disk(id)).write({{0, samples_of({0, 5000})}}, 0);
    receiver->ring().set_awaits_disk(false);
  });
  EXPECT_EQ(read(), set_of({{0, 5000}, {6000, 7000}}));
}

TEST_F(Stream, PiecesThatTheServiceOfAnEarlierRingWritesAreFound) {
  open();
  fs::create_directories(agent->places().disk());
  wait(120ms);
  StreamShelf(agent->places().disk(id)).write({{0, samples_of({0, 5000})}}, 0);
  EXPECT_TRUE(run_until(loop, [&] { return agent->look(id).held == set_of({{0, 5000}}); }));
}

TEST_F(Stream, ARingThatCannotBeOpenedIsNotTakenForAClosedStream) {
  mark({0, kForever});
  agent->tick();
  ASSERT_TRUE(run_until(loop, [&] { return agent->look(id).reception == Reception::closed; }));
  const fs::path ring = agent->places().memory(id) / kRingFile;
  fs::create_symlink(ring, ring);
  EXPECT_EQ(agent->look(id).reception, Reception::absent);
  fs::remove(ring);
}

// The removal waits behind the saving of another stream, whose bookmarks are a pipe.
TEST_F(Stream, OneThatIsOpenedAgainWhileItIsBeingRemovedKeepsItsNewSamples) {
  open();
  stop_service(), receiver.reset();
  agent->close(id, kRun, 1);
  const fs::path disk = agent->places().disk(id);
  ASSERT_TRUE(run_until(loop, [&] { return !content_of(disk / JobFile::kName).empty(); }));
  ASSERT_TRUE(run_until(loop, [&] { return JobFile::parse(content_of(disk / JobFile::kName)).feeds.empty(); }));
  wait(200ms);
  const fs::path pipe = agent->places().disk(id + 1) / BookmarkFile::kName;
  fs::create_directory(pipe.parent_path());
  ASSERT_EQ(mkfifo(pipe.c_str(), 0600), 0);
  agent->unmark(id, kRun, 1);
  agent->mark(id + 1, {kRun, 2, {0, kForever}});
  agent->tick();
  EXPECT_TRUE(run_until(loop, [&] { return content_of(disk / BookmarkFile::kName) == BookmarkFile{}.text(); }));
  wait(200ms);
  open();
  hear({0, 5000}, 2s);
  EXPECT_TRUE(comes_to_disk(set_of({{0, 5000}})));
  hear({5000, 6000});
  const Fd unblocking(::open(pipe.c_str(), O_RDWR | O_CLOEXEC));
  fs::remove(pipe);
  ASSERT_TRUE(run_until(loop, [&] { return fs::exists(pipe); }));
  EXPECT_EQ(read(), set_of({{0, 6000}}));
}

TEST_F(Stream, TheRoomToLeaveOutlastsAPowerCutThoughNoBookmarkMoves) {
  open();
  const fs::path saved = agent->places().disk() / kRoomFile;
  for (const std::uint64_t bytes : {300 * kMiB, 400 * kMiB}) {
    agent->leave_room(bytes);
    ASSERT_TRUE(run_until(loop, [&] { return read_text(saved) == std::to_string(bytes); }));
  }
  cut_power();
  EXPECT_EQ(read_text(agent->places().memory() / kRoomFile), std::to_string(400 * kMiB));
}

TEST_F(Stream, BookmarksThatCannotBeReadStopNoShelving) {
  open();
  mark({0, 10});
  wait(120ms);
  const fs::path marks = agent->places().memory(id) / BookmarkFile::kName;
  fs::remove(marks);
  fs::create_symlink(marks, marks);
  hear({0, 5000}, 2s);
  EXPECT_TRUE(comes_to_disk(set_of({{0, 5000}})));
}

// The command is too long to be started, so the attempt shows, and no process is made.
TEST_F(Stream, AShelverThatFailsStopsNoReceiver) {
  const StreamJob endless{std::string(kMiB, 'x'), 1000, 100};
  id = agent->name_of(endless);
  mark({0, kForever});
  agent->open(endless, kRun, 1);
  agent->tick();
  const fs::path memory = agent->places().memory(id);
  fs::create_symlink(memory / kRingFile, memory / kRingFile);
  const ReceiverService service(loop, folder.path);
  EXPECT_THAT(content_of(memory / kTroubleFile), HasSubstr("too long"));
  fs::remove(memory / kRingFile);
}

TEST_F(Stream, DamagedBookmarksDeleteNothing) {
  open();
  hear({0, 5000}, 2s);
  ASSERT_TRUE(comes_to_disk(set_of({{0, 5000}})));
  agent->close(id, kRun, 1);
  const fs::path marks = agent->places().disk(id) / BookmarkFile::kName;
  const fs::path memory = agent->places().memory();
  stop_service(), receiver.reset(), agent.reset();
  std::fstream(marks).seekp(26) << '9';
  fs::remove_all(memory);
  start_agent(), start_service();
  wait(700ms);
  EXPECT_EQ(read(), set_of({{0, 5000}}));
}

TEST_F(Stream, OnlyAReceiverWithAPulseSpeaksOfItsAntenna) {
  open();
  EXPECT_EQ(agent->look(id).reception, Reception::absent);
  receiver->tell({loop.now() + 1min, loop.now(), 7, true, opening()});
  EXPECT_EQ(agent->look(id).reception, Reception::hearing);
  EXPECT_EQ(agent->look(id).pid, getpid());
  const Time later = loop.now() + 1min;
  receiver->tell({later, later - 3s, 7, false});
  EXPECT_EQ(agent->look(id).reception, Reception::silent);
  EXPECT_EQ(agent->look(id).silent_for, 3s);
  receiver->tell({loop.now() - 1s, {}, 7, false});
  EXPECT_EQ(agent->look(id).reception, Reception::absent);
  receiver->tell({later, {}, 7, false});
  receiver.reset();
  EXPECT_EQ(agent->look(id).reception, Reception::absent);
}

// Bug: 2981
TEST_F(Stream, AReceiverThatIsToEndStillHearsButGivesNoPid) {
  open();
  const auto pid_after = [&](std::uint64_t its_opening) {
    receiver->tell({loop.now() + 1min, loop.now(), 7, true, its_opening});
    agent->tick();
    EXPECT_EQ(agent->look(id).reception, Reception::hearing);
    return agent->look(id).pid;
  };
  const std::uint64_t first = opening();
  EXPECT_EQ(pid_after(first), getpid());
  EXPECT_EQ(pid_after(0), 0);  // It has had a signal.

  agent->close(id, kRun, 1);
  agent->open(job, kRun, 1);
  EXPECT_EQ(pid_after(first), 0);  // The service has yet to send one.
  start_agent();
  EXPECT_EQ(pid_after(first), 0);
  EXPECT_EQ(pid_after(opening()), getpid());
}

TEST_F(Stream, ItIsClosedWhenNoRunHasItOpenAndGoesWithItsLastBookmark) {
  open();
  agent->open(job, kRun + 1, 0);
  hear({0, 5000});
  agent->close(id, kRun, 1);
  receiver.reset();
  wait(120ms);
  EXPECT_EQ(agent->look(id).reception, Reception::absent);
  agent->close(id, kRun + 1, 0);
  ASSERT_TRUE(run_until(loop, [&] { return agent->look(id).reception == Reception::closed; }));
  ASSERT_TRUE(comes_to_disk(set_of({{0, 5000}})));
  EXPECT_EQ(read(), set_of({{0, 5000}}));
  agent->unmark(id, kRun, 1);
  ASSERT_TRUE(run_until(loop, [&] { return agent->list().empty(); }));
  EXPECT_FALSE(fs::exists(places->disk(id)) || fs::exists(places->memory(id)));
}

TEST_F(Stream, TheOriginIsNoPartOfItsName) {
  StreamJob other = job;
  other.rehearsal_origin_s = 99;
  EXPECT_EQ(agent->name_of(other), id);
  other.start = 5;
  EXPECT_NE(agent->name_of(other), id);
}

TEST_F(Stream, ASecondWriterIsRefused) {
  open();
  EXPECT_THAT(error_of<Failure>([&] { SampleRingWriter(places->memory(id) / kRingFile, kRate, 2s); }),
              HasSubstr("another receiver"));
}

// Bug: 4112
TEST_F(Stream, AJobWithAnyFlippedBitStartsNoOtherStream) {
  const JobFile file{job, {{kRun, 1}}, {17}, 5};
  const std::string text = file.text();
  const std::string earlier = text.substr(text.find('\n') + 1);  // It had no checksum.
  for (const std::string& whole : {text, earlier}) {
    ASSERT_EQ(JobFile::parse(whole, id).text(), text);
    for (std::size_t bit = 0; bit < 8 * whole.size(); ++bit) {
      std::string damaged = whole;
      damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ (1 << bit % 8));
      const JobFile read = JobFile::parse(damaged, id);
      EXPECT_TRUE(read.feeds.empty() || (whole == text ? read.text() == text : agent->name_of(read.job) == id)) << bit;
    }
  }
}

// Bug: 4707
TEST_F(Stream, AFolderThatCannotBeLookedAtForAMomentHasNotGone) {
  const fs::path way = folder.path / "way";
  fs::create_directories(folder.path / "above" / "machine");
  fs::create_symlink("above", way);
  const StreamPlaces there(way / "machine");
  fs::remove(way);
  fs::create_symlink("way", way);  // A loop stops root too.
  EXPECT_FALSE(there.has_lost_its_disk());
  fs::remove(way);
  EXPECT_TRUE(there.has_lost_its_disk());
}

// Bug: 4709
TEST_F(Stream, MemoryWhoseNameIsTakenGetsAnotherThatAllItsUsersFind) {
  const fs::path usual = StreamPlaces(folder.path).memory();
  fs::create_directory_symlink(folder.path / "nowhere", usual);
  const std::string failure = attempt([&] { open(); });
  fs::remove(usual);
  ASSERT_EQ(failure, "");
  EXPECT_NE(places->memory(), usual);
  EXPECT_EQ(StreamPlaces(folder.path).memory(), places->memory());
  hear({0, 5000}, 2s);
  EXPECT_TRUE(comes_to_disk(set_of({{0, 5000}})));
}

// Bug: 4517
TEST_F(Stream, ARingThatIsDeletedGoesOnWithAllItsSamples) {
  open();
  hear({0, 5000});
  fs::remove_all(places->memory());
  receiver->renew_if_deleted();
  hear({5000, 6000});
  agent->tick();
  receiver->renew_if_deleted();
  hear({6000, 7000}, 2s);
  agent->tick();
  EXPECT_EQ(read(), set_of({{0, 7000}}));
  EXPECT_TRUE(comes_to_disk(set_of({{0, 7000}})));
}

TEST_F(Stream, MemoryThatWasLeftIsFreedOnceItsFolderHasGone) {
  open();
  stop_service();
  hear({0, 5000});
  const fs::path memory = agent->places().memory();
  receiver.reset(), agent.reset();
  const ScratchFolder other;
  places.emplace(other.path);
  EXPECT_TRUE(fs::exists(memory));
  fs::remove_all(folder.path);
  places.emplace(other.path);
  EXPECT_FALSE(fs::exists(memory));
}

TEST_F(Stream, MemoryThatWasLeftUnderOtherMountsIsKept) {
  open();
  stop_service();
  hear({0, 5000});
  const fs::path memory = agent->places().memory();
  receiver.reset(), agent.reset();
  fs::remove(memory / "mounts");
  fs::create_symlink("mnt:[1]", memory / "mounts");
  fs::remove_all(folder.path);
  const ScratchFolder other;
  places.emplace(other.path);
  EXPECT_TRUE(fs::exists(memory));
  fs::remove_all(memory);
}

TEST_F(Stream, AReaderNeverGetsBytesThatWereWrittenOver) {
  open();
  stop_service();
  const auto ring = SampleRing::find(agent->places().memory(id) / kRingFile);
  std::atomic<bool> is_over = false;
  const std::jthread writer([&] {
    for (Round end = 0; end < 100'000'000; end += receiver->add(end, samples_of({end, end + 3000}).view(), {})) {
      if (const auto all = ring->stretches(); all.size() > 3) ring->release_before(all.back().number - 1, false);
    }
    is_over = true;
  });
  for (std::size_t copied = 0; !is_over || copied == 0;) {
    for (const SampleSpan& each : ring->copy(set_of({{0, kForever}}))) {
      ASSERT_TRUE(each.values == samples_of({each.first, each.first + each.values.size()}));
      ++copied;
    }
  }
}

// As 0327ea23 wrote them.
void put_old_piece(const ScratchFolder& folder, const std::string& meaning, const ByteSet& bytes, int serial) {
  const Buffer index = encode(bytes);
  std::string rest = fmt::format("{:08x}{}", index.size(), index.text());
  for (const ByteSpan run : bytes.runs()) rest += samples_of(run).text();
  folder.put(fmt::format("{}/spools/3-77/{}-{}-{}-{}", run_folder(kRun), meaning, bytes.next(0), bytes.end(), serial),
             fmt::format("{:08x}{}", checksum(Buffer(rest).view()), rest));
}

TEST_F(Stream, AnOldSpoolBecomesAClosedStreamAndAnEarlierCommandsSamplesAreOnlyKept) {
  put_old_piece(folder, "ffffffffffffffff", set_of({{0, 900}}), 1);
  put_old_piece(folder, "1234567812345678", set_of({{1000, 2000}, {3000, 4000}}), 2);
  put_old_piece(folder, "1234567812345678", set_of({{4000, 9000}}), 10);
  start_agent();
  std::vector<StreamId> ids = agent->list();
  ASSERT_EQ(ids.size(), 2);
  if (agent->bookmarks(ids[0]).at(0).wanted.empty()) std::swap(ids[0], ids[1]);
  id = ids[0];
  EXPECT_EQ(agent->bookmarks(id), (std::vector<Bookmark>{{kRun, 3, {1000, 9000}}}));
  EXPECT_TRUE(run_until(loop, [&] { return agent->look(id).reception == Reception::closed; }));
  EXPECT_EQ(read(), set_of({{1000, 2000}, {3000, 9000}}));
  id = ids[1];
  EXPECT_EQ(agent->bookmarks(id), (std::vector<Bookmark>{{kRun, 3, {}, set_of({{0, 900}})}}));
  EXPECT_EQ(read(), set_of({{0, 900}}));
  EXPECT_TRUE(fs::is_empty(folder.path / run_folder(kRun) / "spools"));
}

// A folder is in the way of its bookmarks, which fails as a full disk does, and for any user.
TEST_F(Stream, AnOldSpoolThatCannotBeMovedIsReadWhereItIsAndMovedLater) {
  put_old_piece(folder, "1234567812345678", set_of({{1000, 2000}, {3000, 4000}}), 2);
  id = find_spools(folder.path).at(0).stream;
  const std::string obstacle = fmt::format("{}/{:016x}", kStreamsFolder, id);
  fs::create_directories(folder.path / obstacle / (BookmarkFile::kName + std::string(Folder::kDraftSuffix)) / "x");
  start_agent();
  wait(120ms);
  EXPECT_EQ(agent->bookmarks(id), (std::vector<Bookmark>{{kRun, 3, {1000, 4000}}}));
  EXPECT_EQ(agent->look(id).reception, Reception::closed);
  EXPECT_EQ(read(), set_of({{1000, 2000}, {3000, 4000}}));
  EXPECT_TRUE(on_disk().empty());
  fs::remove_all(folder.path / obstacle);
  ASSERT_TRUE(run_until(loop, [&] { return fs::is_empty(folder.path / run_folder(kRun) / "spools"); }));
  cut_power();
  EXPECT_EQ(read(), set_of({{1000, 2000}, {3000, 4000}}));
}

// The name, checksum and index are those of a file that 0327ea23 wrote. Its samples count their rounds.
TEST_F(Stream, APieceThatAnEarlierReleaseWroteIsReadWhole) {
  using namespace std::string_literals;
  std::string samples;
  for (std::uint32_t round = 5528; round < 5653; ++round) {
    const std::array word{static_cast<char>((round & 0x7fU) | 1U), static_cast<char>(round >> 8U), '\0', '\0'};
    for (int count = 0; count < 256; ++count) samples.append(word.data(), word.size());
  }
  folder.put(run_folder(kRun) + "/spools/0-1799545535172071/e4ddedaa48775366-5660672-5788672-30",
             "2c19df7f0000000d\x91\x91\x92\xce\x00\x56\x60\x00\xce\x00\x58\x54\x00"s + samples);
  start_agent();
  id = agent->list().at(0);
  EXPECT_EQ(agent->bookmarks(id), (std::vector<Bookmark>{{kRun, 0, {5'660'672, 5'788'672}}}));
  const auto spans = await<std::vector<SampleSpan>>(loop, [&](auto done) { agent->read(id, {0, kForever}, done); });
  ASSERT_EQ(spans.size(), 1);
  EXPECT_EQ(spans[0].first, 5'660'672);
  EXPECT_TRUE(spans[0].values.text() == samples);
}

}  // namespace
}  // namespace tidelock
