// Ways to make one machine's shards durable, with what each costs to write, sync and trim. Ten logs are one antenna.
// See journal/frames/group-commit.md.
//
// g++ -O2 -std=c++20 group_commit.cpp -luring; a.out FOLDER WAY LOGS ROUNDS_IN_A_BATCH [spread] [reopen] [allocate]
//
// cached     a thread for each file writes and syncs it
// uncached   the same, and the page cache drops each page once it is written
// ragged     whole blocks go around the page cache, and the end through it
// padded     all goes around the page cache, with zeros up to the next sector
// grouped    one thread writes all files, starts their write-back, and then syncs each
// ring       one thread writes all files, and io_uring syncs them side by side
// padring    padded, and all files in one submission to io_uring
// journal    one direct write to a small journal that is used again and again; each file is written once a lap
// only       the journal alone, as if it were the store and needed no index or compaction
//
// spread     the logs' batches come one after another, and not together
// reopen     a file is opened for each write
// allocate   its blocks are allocated ahead, without changing its size
#include <fcntl.h>
#include <liburing.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <mutex>
#include <set>
#include <string>
#include <thread>
#include <vector>

namespace {

constexpr std::size_t kBlock = 4096;
constexpr std::size_t kRecordBytes = 596;
constexpr std::size_t kFileBytes = (64 << 20) / 7;
constexpr std::size_t kJournalBytes = 24 << 20;
constexpr int kDontCache = 0x80;  // RWF_DONTCACHE, since Linux 6.14.
constexpr double kRate = 20'000;
constexpr double kSeconds = 2;

std::string folder, way;
std::set<std::string> flags;
io_uring ring;

bool is_padded() { return way == "padded" || way == "padring"; }
void check(bool ok) {
  if (!ok) std::perror("group_commit"), std::exit(1);
}
double now(clockid_t clock = CLOCK_MONOTONIC) {
  timespec time{};
  clock_gettime(clock, &time);
  return time.tv_sec + time.tv_nsec * 1e-9;
}
void sleep_until(double time) { usleep(std::max(0.0, time - now()) * 1e6); }
std::size_t whole_blocks(std::size_t bytes) { return (bytes + kBlock - 1) / kBlock * kBlock; }
char* aligned(std::size_t bytes) {
  return static_cast<char*>(std::memset(std::aligned_alloc(kBlock, whole_blocks(bytes)), 'x', whole_blocks(bytes)));
}

// A file that is deleted and begun again whenever it is full.
struct Log {
  std::string path;
  int fd = -1;
  std::size_t size = 0;
  char* bounce = nullptr;

  void append(const char* bytes, std::size_t count) {
    if (size >= kFileBytes) remove();
    if (fd < 0) check((fd = open(path.c_str(), O_CREAT | O_WRONLY | (is_padded() ? O_DIRECT : 0), 0600)) >= 0);
    if (size == 0 && flags.contains("allocate")) check(fallocate(fd, FALLOC_FL_KEEP_SIZE, 0, kFileBytes) == 0);
    std::size_t from = size;
    size += count;
    if (is_padded() || way == "ragged") {
      const std::size_t unit = is_padded() ? 512 : kBlock;
      if (bounce == nullptr) bounce = aligned(count + 2 * unit);
      std::memcpy(bounce + from % unit, bytes, count);
      from -= from % unit;
      const std::size_t end = (is_padded() ? size + unit - 1 : size) / unit * unit;
      if (way == "padring") {
        io_uring_sqe* write = io_uring_get_sqe(&ring);
        io_uring_prep_write(write, fd, bounce, end - from, from);
        return void(write->rw_flags = RWF_DSYNC);
      }
      if (way == "ragged") fcntl(fd, F_SETFL, O_DIRECT);
      check(pwrite(fd, bounce, end - from, from) > 0);
      if (way == "padded") return;
      fcntl(fd, F_SETFL, 0);
      from = end;
    }
    const iovec part{const_cast<char*>(bytes), size - from};
    check(pwritev2(fd, &part, 1, from, way == "uncached" ? kDontCache : 0) >= 0);
  }
  void sync() {
    check(fdatasync(fd) == 0);
    if (flags.contains("reopen")) close(fd), fd = -1;
  }
  void remove() { close(fd), unlink(path.c_str()), fd = -1, size = 0; }
};

}  // namespace

int main(int argc, char** argv) {
  if (argc < 5) return 2;
  flags = {argv + 5, argv + argc};
  folder = argv[1], way = argv[2];
  std::vector<Log> logs(std::atoi(argv[3]));
  for (std::size_t i = 0; i < logs.size(); ++i) logs[i].path = folder + "/" + std::to_string(i);
  const std::size_t batch = std::atoi(argv[4]) * kRecordBytes;
  const double period = std::atoi(argv[4]) / kRate;
  const int batches = kSeconds / period;
  const char* const bytes = aligned(kJournalBytes);
  const std::size_t commit = whole_blocks(batch * logs.size());
  char* const gathered = aligned(commit);
  const int journal = open(folder.c_str(), O_TMPFILE | O_WRONLY | O_DIRECT, 0600);
  check(pwrite(journal, bytes, kJournalBytes, 0) > 0 && fsync(journal) == 0);
  if (way.ends_with("ring")) check((errno = -io_uring_queue_init(1024, &ring, 0)) == 0);

  std::mutex mutex;
  std::vector<double> waits;
  const double began = now(), cpu = now(CLOCK_PROCESS_CPUTIME_ID);
  const auto each_batch = [&](double phase, auto make_durable) {
    for (int i = 0; i < batches; ++i) {
      const double due = began + (i + phase) * period;
      sleep_until(due);
      make_durable(i);
      const std::lock_guard lock(mutex);
      waits.push_back(now() - due);
    }
  };
  if (way == "grouped") {
    each_batch(0, [&](int) {
      for (Log& log : logs) log.append(bytes, batch), sync_file_range(log.fd, 0, 0, SYNC_FILE_RANGE_WRITE);
      for (Log& log : logs) sync_file_range(log.fd, 0, 0, SYNC_FILE_RANGE_WAIT_BEFORE);
      for (Log& log : logs) log.sync();
    });
  } else if (way.ends_with("ring")) {
    each_batch(0, [&](int) {
      for (Log& log : logs) {
        log.append(bytes, batch);
        if (way == "ring") io_uring_prep_fsync(io_uring_get_sqe(&ring), log.fd, IORING_FSYNC_DATASYNC);
      }
      io_uring_submit_and_wait(&ring, logs.size());
      for (std::size_t i = 0; i < logs.size(); ++i) {
        io_uring_cqe* done = nullptr;
        check(io_uring_wait_cqe(&ring, &done) == 0 && done->res >= 0);
        io_uring_cqe_seen(&ring, done);
      }
    });
  } else if (way == "journal" || way == "only") {
    const int half_a_lap = std::max<int>(1, kJournalBytes / commit / 2);
    std::jthread emptier;
    each_batch(0, [&](int i) {
      for (std::size_t log = 0; log < logs.size(); ++log) std::memcpy(gathered + log * batch, bytes, batch);
      check(pwrite(journal, gathered, commit, i % (2 * half_a_lap) * commit) > 0 && fdatasync(journal) == 0);
      if (way == "only" || (i + 1) % half_a_lap != 0) return;
      if (emptier.joinable()) emptier.join();
      emptier = std::jthread([&] {
        for (Log& log : logs)
          log.append(bytes, batch * half_a_lap), sync_file_range(log.fd, 0, 0, SYNC_FILE_RANGE_WRITE);
        for (Log& log : logs) log.sync();
      });
    });
  } else {
    std::vector<std::jthread> threads;
    for (std::size_t i = 0; i < logs.size(); ++i) {
      threads.emplace_back([&, i] {
        each_batch(flags.contains("spread") ? 1.0 * i / logs.size() : 0,
                   [&](int) { logs[i].append(bytes, batch), logs[i].sync(); });
      });
    }
  }
  for (Log& log : logs) log.remove();
  std::ranges::sort(waits);
  std::printf("%-9s %3zu logs, %s rounds: %.3f cores an antenna; waits %.1f ms, and %.1f at the 99th percentile\n",
              way.c_str(), logs.size(), argv[4],
              (now(CLOCK_PROCESS_CPUTIME_ID) - cpu) / (batches * period * logs.size() / 10),
              1e3 * waits[waits.size() / 2], 1e3 * waits[waits.size() * 99 / 100]);
}
