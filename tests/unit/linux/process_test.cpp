#include "linux/os/process.hpp"

#include <fcntl.h>

#include <csignal>
#include <fstream>

#include "linux/os/limits.hpp"
#include "linux/os/thread.hpp"
#include "support.hpp"

namespace tidelock {
namespace {

using testing::HasSubstr;

ExitStatus run_to_end(EventLoop& loop, const ProcessOptions& options) {
  std::optional<Process> process;
  return await<ExitStatus>(loop, [&](auto done) { process.emplace(loop, options, done); });
}

TEST(Process, ItsTableOfDescriptorsCanBeGrownInAdvance) {
  grow_descriptor_table();
  std::ifstream status("/proc/self/status");
  std::string word;
  while (status >> word && word != "FDSize:") {
  }
  std::size_t size = 0;
  status >> size;
  EXPECT_GE(size, std::min<std::size_t>(16384, descriptor_limit()));
}

TEST(Process, GetsTheDescriptorsGivenAndNoOthers) {
  const ScratchFolder folder;
  folder.put("a", "first ");
  folder.put("b", "second ");
  const Fd a(open((folder.path / "a").c_str(), O_RDONLY));
  const Fd b(open((folder.path / "b").c_str(), O_RDONLY));
  const Fd stray(fcntl(a.get(), F_DUPFD, 50));
  EventLoop loop;
  const ExitStatus status = run_to_end(loop, {.argv = {"sh", "-c", "cat <&3; cat <&4; test -e /dev/fd/50 || exit 7"},
                                              .fds = {b.get(), a.get()},
                                              .log = folder.path / "log"});
  EXPECT_EQ(status.text(), "exited with code 7");
  EXPECT_EQ(content_of(folder.path / "log"), "second first ");
}

TEST(Process, DoesNotInheritBlockedSignals) {
  EventLoop loop;
  loop.on_signal(SIGUSR2, [] {});
  std::optional<Process> process;
  const auto status = await<ExitStatus>(loop, [&](auto done) {
    process.emplace(loop, ProcessOptions{.argv = {"sleep", "600"}}, done).signal(SIGUSR2);
  });
  EXPECT_EQ(status.signal, SIGUSR2);
}

TEST(Process, DiesWithWhoeverStartedIt) {
  EventLoop loop;
  std::optional<Process> process;
  const auto status = await<ExitStatus>(loop, [&](auto done) {
    start_thread("parent", [&] { process.emplace(loop, ProcessOptions{.argv = {"sleep", "600"}}, done); }).join();
  });
  EXPECT_EQ(status.signal, SIGKILL);
}

TEST(Process, AMissingProgramIsOneClearLine) {
  EventLoop loop;
  EXPECT_THAT(error_of<Failure>([&] { Process(loop, {.argv = {"no-such-program"}}, {}); }),
              HasSubstr("cannot start no-such-program"));
}

TEST(Limits, TheTightestControlGroupBoundsMemory) {
  const ScratchFolder root;
  root.put("proc/meminfo", "MemTotal: 99 kB\nMemAvailable: 8 kB\n");
  EXPECT_EQ(available_memory(root.path), 8192U);
  root.put("proc/self/cgroup", "0::/outer/inner\n");
  root.put("sys/fs/cgroup/outer/inner/memory.max", "max\n");
  root.put("sys/fs/cgroup/outer/memory.max", "5000\n");
  root.put("sys/fs/cgroup/outer/memory.stat", "anon 1000\nfile 4000\n");
  EXPECT_EQ(available_memory(root.path), 4000U);
  root.put("sys/fs/cgroup/outer/memory.stat", "anon 1000\nfile 4000\nshmem 2500\n");
  EXPECT_EQ(available_memory(root.path), 1500U);
}

TEST(Limits, AskingForTooMuchSaysWhatToDo) {
  require_descriptors(10);
  require_memory(kMiB);
  EXPECT_THAT(error_of<Failure>([] { require_descriptors(1UL << 40); }), HasSubstr("ulimit -n"));
  EXPECT_THAT(error_of<Failure>([] { require_memory(1UL << 60); }), HasSubstr("MiB of memory"));
}

}  // namespace
}  // namespace tidelock
