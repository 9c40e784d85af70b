// Logs that are written at a steady rate and trimmed behind: how long does a byte wait to be synced?
//
//     g++ -O2 -std=c++20 reuse.cpp -o reuse && ./reuse DIR MODE LOGS MB_PER_S_EACH
//
// keep       nothing is trimmed
// free       an old file is unlinked, and shortened by 4 MiB every 25 ms
// zero       an old file is zeroed with fallocate, which keeps its blocks, and becomes the next file
// overwrite  an old file becomes the next file as it is, stale records and all
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

namespace {

using namespace std::chrono_literals;
constexpr long kRecordBytes = 4104;
constexpr long kFileBytes = 16352 * kRecordBytes;
constexpr long kStepBytes = 4 << 20;
constexpr int kFilesKept = 2;
constexpr double kSeconds = 7;

void check(bool ok) {
  if (!ok) std::perror("reuse"), std::exit(1);
}

double seconds() {
  static const auto start = std::chrono::steady_clock::now();
  return std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count();
}

class Log {
 public:
  Log(std::string stem, std::string mode) : stem_(std::move(stem)), mode_(std::move(mode)) {}

  // Each record's wait, once trimming has begun.
  std::vector<double> run(double bytes_per_s) {
    const std::string batch(kStepBytes, 'x');
    std::vector<double> waits;
    for (long done = 0; seconds() < kSeconds; std::this_thread::sleep_for(1ms)) {
      const long due = static_cast<long>(seconds() * bytes_per_s) / kRecordBytes * kRecordBytes;
      const long size = std::min({due - done, 1000 * kRecordBytes, kFileBytes - done % kFileBytes});
      if (size == 0) continue;
      if (done % kFileBytes == 0) next_file(done / kFileBytes);
      check(pwrite(fd_, batch.data(), size, done % kFileBytes) == size && fdatasync(fd_) == 0);
      for (const long end = done + size; done < end; done += kRecordBytes) {
        if (done > kFilesKept * kFileBytes) waits.push_back(seconds() - done / bytes_per_s);
      }
    }
    return waits;
  }

  ~Log() {
    close(fd_);
    for (long file = 0; file <= latest_; ++file) unlink(path(file).c_str());
  }

 private:
  std::string path(long file) const { return stem_ + std::to_string(file); }

  void next_file(long file) {
    if (file > 0) posix_fadvise(fd_, 0, 0, POSIX_FADV_DONTNEED), close(fd_);
    latest_ = file;
    if (file >= kFilesKept && mode_ != "keep") retire(path(file - kFilesKept), path(file));
    fd_ = open(path(file).c_str(), O_WRONLY | O_CREAT, 0644);
  }

  void retire(const std::string& old, const std::string& next) {
    const int fd = open(old.c_str(), O_WRONLY);
    if (mode_ == "free") {
      unlink(old.c_str());
      remover_ = std::jthread([fd] {
        for (long size = kFileBytes; size > 0; std::this_thread::sleep_for(25ms)) {
          check(ftruncate(fd, size = std::max(0L, size - kStepBytes)) == 0);
        }
        close(fd);
      });
      return;
    }
    if (mode_ == "zero") check(fallocate(fd, FALLOC_FL_ZERO_RANGE, 0, kFileBytes) == 0 && fsync(fd) == 0);
    check(rename(old.c_str(), next.c_str()) == 0);
    close(fd);
  }

  std::string stem_;
  std::string mode_;
  int fd_ = -1;
  long latest_ = 0;
  std::jthread remover_;
};

}  // namespace

int main(int argc, char** argv) {
  if (argc != 5) return std::puts("usage: reuse DIR keep|free|zero|overwrite LOGS MB_PER_S_EACH"), 2;
  std::mutex mutex;
  std::vector<double> waits;
  std::vector<std::jthread> threads;
  for (int id = 0; id < std::atoi(argv[3]); ++id) {
    threads.emplace_back([&, id] {
      Log log(argv[1] + ("/reuse-" + std::to_string(id) + "-"), argv[2]);
      const std::vector<double> mine = log.run(std::atof(argv[4]) * 1e6);
      std::this_thread::sleep_for(500ms);  // Its files must not be freed while others still measure.
      const std::lock_guard lock(mutex);
      waits.insert(waits.end(), mine.begin(), mine.end());
    });
  }
  threads.clear();
  check(!waits.empty());
  std::ranges::sort(waits);
  std::printf("%s: median %.1f ms, 99%% %.1f ms, worst %.1f ms\n", argv[2], waits[waits.size() / 2] * 1e3,
              waits[waits.size() * 99 / 100] * 1e3, waits.back() * 1e3);
}
