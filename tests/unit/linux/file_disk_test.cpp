#include "linux/disk/file_disk.hpp"

#include <fcntl.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include "linux/disk/file_io.hpp"
#include "linux/os/process.hpp"
#include "support.hpp"

namespace tidelock {
namespace {

using testing::HasSubstr;

constexpr std::size_t kSlack = 596;

struct RealDisk : testing::Test {
  DiskResult write(const std::string& path, std::uint64_t offset, const Buffers& bytes) {
    return await<DiskResult>(loop, [&](auto done) { disk->write(path, offset, bytes, done); });
  }
  DiskResult write_uncached(const std::string& path, std::uint64_t offset, const Buffers& bytes,
                            std::size_t slack = kSlack) {
    return await<DiskResult>(loop, [&](auto done) { disk->write_uncached(path, offset, bytes, slack, done); });
  }
  Buffer read(const std::string& path, std::uint64_t offset = 0, std::size_t size = SIZE_MAX) {
    return await<Buffer>(loop, [&](auto done) { disk->read(path, offset, size, done); });
  }
  std::string listing(const std::string& path) {
    std::string text;
    for (const FileInfo& file : disk->list(path)) text += file.name + "=" + std::to_string(file.size) + " ";
    return text;
  }

  ScratchFolder folder;
  EventLoop loop;
  std::optional<FileDisk> disk{std::in_place, loop, folder.path};
};

TEST_F(RealDisk, AWriteIntoAFolderThatIsBeingRemovedWaitsForThat) {
  ASSERT_EQ(write("run/logs/old", 0, {patterned(16 * kMiB)}), DiskResult::ok);
  disk->pace_removals(4 * kMiB);
  disk->remove_folder("run");
  ASSERT_EQ(write("run/logs/new", 0, {patterned(10)}), DiskResult::ok);
  while (std::filesystem::exists(folder.path / "run/logs/old")) std::this_thread::sleep_for(1ms);
  disk.emplace(loop, folder.path);  // Which waits for the removal.
  EXPECT_EQ(listing("run/logs"), "new=10 ");
}

TEST_F(RealDisk, AReadOnTheLoopsThreadLeavesTheJournalAlone) {
  ASSERT_EQ(write("a", 0, {patterned(100)}), DiskResult::ok);
  const std::array<timespec, 2> long_ago{{{.tv_sec = 1}, {.tv_sec = 2}}};
  ASSERT_EQ(utimensat(AT_FDCWD, (folder.path / "a").c_str(), long_ago.data(), 0), 0);
  if (!Folder(folder.path).read_cached("a", 0, 100)) GTEST_SKIP() << "this file system cannot read without waiting";
  struct stat status {};
  ASSERT_EQ(stat((folder.path / "a").c_str(), &status), 0);
  EXPECT_EQ(status.st_atim.tv_sec, 1);
}

TEST_F(RealDisk, ReadsGiveWhatWasWrittenAndFewerBytesAtTheEnd) {
  const Buffer bytes = patterned(3'000'003);
  Buffers parts;  // More than one system call takes.
  for (std::size_t at = 3; at < bytes.size(); at += 1000) parts.push_back(bytes.slice(at, 1000));
  ASSERT_EQ(write("a/b/c", 0, {bytes.slice(0, 3)}), DiskResult::ok);
  ASSERT_EQ(write("a/b/c", 3, parts), DiskResult::ok);
  EXPECT_TRUE(read("a/b/c") == bytes);
  EXPECT_EQ(read("a/b/c", 3'000'000, 10), bytes.slice(3'000'000));
  EXPECT_TRUE(read("a/b/c", 4'000'000, 10).empty());
  EXPECT_TRUE(read("missing", 0, 10).empty());
  EXPECT_GT(disk->free_bytes(), 0U);
}

// Bug: 1911
TEST_F(RealDisk, IsNotFullForWantOfADescriptor) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "a sanitizer needs descriptors itself, and knows of only one table";
#endif
  ASSERT_EQ(write("log/first", 0, {patterned(10)}), DiskResult::ok);
  rlimit usual{};
  getrlimit(RLIMIT_NOFILE, &usual);
  const rlimit few{256, usual.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &few), 0);
  std::vector<Fd> taken;
  while (Fd next{dup(STDERR_FILENO)}) taken.push_back(std::move(next));
  const DiskResult result = write("log/next", 0, {patterned(10)});
  taken.clear();
  setrlimit(RLIMIT_NOFILE, &usual);
  EXPECT_EQ(result, DiskResult::ok);
  EXPECT_EQ(read("log/next"), patterned(10));
}

TEST_F(RealDisk, OneWriteThatHangsIsNoticedThoughOthersFinish) {
  ASSERT_EQ(mkfifo((folder.path / "pipe").c_str(), 0600), 0);  // Opening it blocks until it has a reader.
  disk->write("pipe", 0, {patterned(10)}, nullptr);
  EXPECT_TRUE(run_until(loop, [&] { return disk->longest_wait() > 50ms; }));
  EXPECT_EQ(write("other", 0, {patterned(10)}), DiskResult::ok);
  EXPECT_GT(disk->longest_wait(), 50ms);

  const Fd reader(open((folder.path / "pipe").c_str(), O_RDONLY | O_NONBLOCK));
  ASSERT_THROW(std::ignore = run_until(loop, [] { return false; }), Failure);  // A pipe has no offsets.
  EXPECT_EQ(disk->longest_wait(), 0s);
}

TEST_F(RealDisk, RandomWritesAndReadsAgreeWithAStringInMemory) {
  std::mt19937 random(1);
  std::string model;
  for (int step = 0; step < 60; ++step) {
    const std::size_t offset = step % 3 == 2 ? random() % model.size() : model.size();
    const Buffer bytes = patterned(step == 7 ? 9 * kMiB : 1 + random() % (step % 2 == 0 ? 600'000 : 5000), step);
    model.replace(offset, bytes.size(), bytes.text());
    ASSERT_EQ(write("f", offset, {bytes.slice(0, bytes.size() / 3), bytes.slice(bytes.size() / 3)}), DiskResult::ok);
    for (int i = 0; i < 5; ++i) {
      const std::size_t from = random() % model.size();
      const std::size_t size = random() % 700'000;
      ASSERT_TRUE(read("f", from, size).text() == model.substr(from, size)) << step;
    }
  }
  EXPECT_TRUE(content_of(folder.path / "f") == model);
}

TEST_F(RealDisk, UncachedWritesAmongOthersChangeNoByteAndAddOnlyTheirSlack) {
  std::mt19937 random(2);
  std::string model;
  for (int step = 0; step < 120; ++step) {
    const std::size_t offset = step % 5 == 4 ? random() % model.size() : model.size();
    const Buffer bytes = patterned(1 + random() % (step % 4 == 0 ? 200'000 : 5000), step);
    model.replace(offset, bytes.size(), bytes.text());
    const Buffers parts{bytes.slice(0, bytes.size() / 3), bytes.slice(bytes.size() / 3)};
    ASSERT_EQ(write_uncached("f", offset, parts, random() % 4 == 0 ? 0 : kSlack), DiskResult::ok);
    const Buffer found = read("f");
    ASSERT_LT(found.size() - model.size(), kSlack) << step;
    ASSERT_TRUE(found.text() == model + std::string(found.size() - model.size(), '\0')) << step;
  }
  ASSERT_EQ(write_uncached("f", model.size(), {patterned(kSlack)}, 0), DiskResult::ok);
  EXPECT_EQ(read("f").size(), model.size() + kSlack);
}

TEST_F(RealDisk, ZerosNeverPassForARecordThatIsSmallerThanASector) {
  constexpr std::size_t kRecordBytes = 164;
  std::string model;
  for (int step = 0; step < 60; ++step) {
    const Buffer bytes = patterned((1 + step % 7) * kRecordBytes, step);
    ASSERT_EQ(write_uncached("f", model.size(), {bytes}, kRecordBytes), DiskResult::ok);
    model += bytes.text();
    const Buffer found = read("f");
    ASSERT_LT(found.size() - model.size(), kRecordBytes) << step;
    ASSERT_TRUE(found.text() == model + std::string(found.size() - model.size(), '\0')) << step;
  }
}

TEST_F(RealDisk, AnUncachedWriteDoesNotHideThatItsFileWasDeleted) {
  ASSERT_EQ(write_uncached("f", 0, {patterned(1000)}), DiskResult::ok);
  std::filesystem::remove(folder.path / "f");
  ASSERT_EQ(write_uncached("f", 1000, {patterned(1000)}), DiskResult::ok);
  EXPECT_EQ(read("f", 0, 1000).text(), std::string(1000, '\0'));
}

TEST_F(RealDisk, AFileGetsASecondNameOnlyOnceNoZerosAreOnTheirWay) {
  int written = 0;
  disk->write_uncached("f", 0, {patterned(4 * kMiB + 1)}, kSlack, [&](DiskResult) { ++written; });
  ASSERT_EQ(await<DiskResult>(loop, [&](auto done) { disk->link("f", "g", done); }), DiskResult::ok);
  EXPECT_EQ(written, 1);
  ASSERT_EQ(write_uncached("f", 4 * kMiB + 1, {patterned(1000)}), DiskResult::ok);
  EXPECT_EQ(read("g").size(), 4 * kMiB + 1001);
}

TEST_F(RealDisk, ManyWritesAtOnceAllLandAndAreAllReported) {
  int reported = 0;
  for (std::size_t offset = 0; offset < 1000; offset += 100) {
    for (int file = 0; file < 40; ++file) {
      disk->write("logs/" + std::to_string(file), offset, {patterned(100, offset + file)},
                  [&](DiskResult result) { reported += result == DiskResult::ok ? 1 : 0; });
    }
  }
  ASSERT_TRUE(run_until(loop, [&] { return reported == 400; }));
  for (int file = 0; file < 40; ++file) EXPECT_EQ(read("logs/" + std::to_string(file)), patterned(1000, file));
}

TEST_F(RealDisk, CallsAfterARemoveSeeTheFileGoneEvenWithAWriteUnderWay) {
  ASSERT_EQ(write("f", 0, {patterned(50)}), DiskResult::ok);
  disk->write("f", 50, {patterned(50)}, [](DiskResult) {});
  disk->remove("f");
  EXPECT_EQ(listing(""), "");
  EXPECT_TRUE(read("f", 0, 10).empty());
  ASSERT_EQ(write("f", 0, {patterned(5)}), DiskResult::ok);
  EXPECT_EQ(read("f", 0, 50), patterned(5));
  EXPECT_TRUE(read("f", 50, 10).empty());
}

TEST_F(RealDisk, EvictedBytesCanStillBeRead) {
  ASSERT_EQ(write("f", 0, {patterned(kMiB)}), DiskResult::ok);
  disk->evict("f", kMiB);
  disk->evict("missing", kMiB);
  EXPECT_EQ(write("f", kMiB, {patterned(5)}), DiskResult::ok);
  EXPECT_TRUE(read("f", 0, kMiB) == patterned(kMiB));
}

TEST_F(RealDisk, RemovingALargeFileSparesItsOtherNamesAndItsSuccessor) {
  const Buffer large = patterned(9 * kMiB);
  for (const char* name : {"linked", "alone"}) ASSERT_EQ(write(name, 0, {large}), DiskResult::ok);
  std::filesystem::create_hard_link(folder.path / "linked", folder.path / "backup");
  for (const char* name : {"linked", "alone"}) {
    disk->remove(name);
    ASSERT_EQ(write(name, 0, {patterned(5)}), DiskResult::ok);
    EXPECT_EQ(read(name), patterned(5));
  }
  EXPECT_TRUE(read("backup") == large);
}

TEST_F(RealDisk, ReplaceLeavesOnlyTheNewContent) {
  ASSERT_EQ(write("d/f", 0, {patterned(50)}), DiskResult::ok);
  ASSERT_EQ(await<DiskResult>(loop, [&](auto done) { disk->replace("d/f", {patterned(4, 9)}, done); }), DiskResult::ok);
  EXPECT_EQ(read("d/f"), patterned(4, 9));
  EXPECT_EQ(read("d/f", 0, 4), patterned(4, 9));
}

TEST_F(RealDisk, AFileThatIsOftenReplacedIsOverwrittenOnlyIfThatCannotTear) {
  const auto is_overwritten_by = [&](const Buffer& bytes) {
    const Fd before(open((folder.path / "d/f").c_str(), O_RDONLY));
    const Buffers parts{bytes.slice(0, 4), bytes.slice(4)};
    EXPECT_EQ(await<DiskResult>(loop, [&](auto done) { disk->replace_often("d/f", parts, done); }), DiskResult::ok);
    EXPECT_EQ(read("d/f"), bytes);
    return read_up_to(before, 0, bytes.size(), 0) == bytes;
  };
  EXPECT_FALSE(is_overwritten_by(patterned(50, 1)));
  EXPECT_TRUE(is_overwritten_by(patterned(50, 2)));
  EXPECT_FALSE(is_overwritten_by(patterned(51, 3)));
  EXPECT_FALSE(is_overwritten_by(patterned(50, 4)));
  std::filesystem::create_hard_link(folder.path / "d/f", folder.path / "backup");
  EXPECT_FALSE(is_overwritten_by(patterned(50, 5)));
  EXPECT_FALSE(is_overwritten_by(patterned(513, 6)));
  EXPECT_FALSE(is_overwritten_by(patterned(513, 7)));
}

TEST_F(RealDisk, AFreshReadGivesTheRightBytesAtAnyOffset) {
  const Buffer bytes = patterned(300'007);
  ASSERT_EQ(write("f", 0, {bytes}), DiskResult::ok);
  for (const std::size_t offset : {0, 1, 4096, 70'001, 299'999, 300'007}) {
    for (const std::size_t size : {std::size_t{8}, 64 * kKiB, std::size_t{100'003}, kMiB}) {
      const auto got = await<Buffer>(loop, [&](auto done) { disk->read_afresh("f", offset, size, done); });
      EXPECT_TRUE(got == bytes.slice(offset, size)) << offset << " " << size;
    }
  }
}

TEST_F(RealDisk, AListIsSortedAndLeavesOutFoldersAndUnfinishedReplacements) {
  for (const char* name : {"d/b", "d/a", "d/sub/c", "d/a.replacing"}) folder.put(name, "xy");
  EXPECT_EQ(listing("d"), "a=2 b=2 ");
  EXPECT_EQ(listing("none"), "");
  EXPECT_FALSE(exists(folder.path / "d/a.replacing"));
}

TEST_F(RealDisk, AWriteWithNoRoomIsFullAndCanBeTriedAgain) {
  rlimit limit{};
  getrlimit(RLIMIT_FSIZE, &limit);
  const rlimit small{kMiB, limit.rlim_max};
  setrlimit(RLIMIT_FSIZE, &small);
  const DiskResult first = write("f", 0, {patterned(2 * kMiB)});
  const DiskResult uncached = write_uncached("g", 0, {patterned(2 * kMiB)});
  setrlimit(RLIMIT_FSIZE, &limit);
  EXPECT_EQ(uncached, DiskResult::full);
  EXPECT_EQ(write_uncached("g", 0, {patterned(2 * kMiB)}), DiskResult::ok);
  EXPECT_TRUE(read("g") == patterned(2 * kMiB));
  EXPECT_EQ(first, DiskResult::full);
  EXPECT_EQ(write("f", 0, {patterned(2 * kMiB)}), DiskResult::ok);
  EXPECT_TRUE(read("f") == patterned(2 * kMiB));
}

TEST_F(RealDisk, AFailedSyncEndsTheLoop) {
  std::filesystem::create_symlink("/dev/null", folder.path / "f");  // It takes writes, and refuses to sync.
  EXPECT_THAT(error_of<Failure>([&] { write("f", 0, {patterned(10)}); }), HasSubstr("cannot write or sync f"));
}

TEST_F(RealDisk, AFailedSyncOfAReplacementEndsTheLoopThoughNobodyWaitsForIt) {
  std::filesystem::create_symlink("/dev/null", folder.path / ("f" + std::string(Folder::kDraftSuffix)));
  disk->replace("f", {patterned(10)}, nullptr);
  EXPECT_THAT(error_of<Failure>([&] { write("f", 0, {patterned(10)}); }), HasSubstr("cannot write or sync f"));
}

TEST_F(RealDisk, AFolderServesOneAgentAndItsChildrenDoNotKeepTheLock) {
  EXPECT_THAT(error_of<Failure>([&] { FileDisk(loop, folder.path); }), HasSubstr("in use by another agent"));
  const Process child(loop, {.argv = {"sleep", "600"}}, {});
  disk.reset();
  EXPECT_NO_THROW(FileDisk(loop, folder.path));
}

}  // namespace
}  // namespace tidelock
