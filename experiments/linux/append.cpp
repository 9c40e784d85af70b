// Durable appends at unaligned offsets, each read back at once, as a log does: buffered against direct I/O.
//
//     g++ -O2 -std=c++20 append.cpp -o append && ./append DIR MODE FILES BATCH_BYTES
//
// buffered   pwrite and fdatasync; the read comes from the page cache
// direct     a copy into an aligned buffer, behind the last partial block; the read is left out, as if cached by us
// reread     as direct, with the read, which has to go to the disk
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <string>
#include <thread>
#include <vector>

namespace {

constexpr std::size_t kBlock = 4096;
constexpr int kMaxThreads = 16;

void check(bool ok) {
  if (!ok) std::perror("append"), std::exit(1);
}

void append(const std::string& path, const std::string& mode, std::size_t offset, std::string& batch, char* bounce) {
  const bool direct = mode != "buffered";
  const int fd = open(path.c_str(), O_RDWR | O_CREAT | (direct ? O_DIRECT : 0), 0644);
  const std::size_t lead = offset % kBlock;
  const std::size_t padded = (lead + batch.size() + kBlock - 1) / kBlock * kBlock;
  if (direct) {
    std::memcpy(bounce + lead, batch.data(), batch.size());  // A real one would remember the `lead` bytes.
    check(pwrite(fd, bounce, padded, offset - lead) > 0);
  } else {
    check(pwrite(fd, batch.data(), batch.size(), offset) > 0);
  }
  check(fdatasync(fd) == 0);
  if (mode == "buffered") check(pread(fd, bounce, batch.size(), offset) > 0);
  if (mode == "reread") check(pread(fd, bounce, padded, offset - lead) > 0);
  close(fd);
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 5) return std::puts("usage: append DIR buffered|direct|reread FILES BATCH_BYTES"), 2;
  const int files = std::atoi(argv[3]);
  const std::size_t size = std::atol(argv[4]) + 24;  // A record's header puts it out of alignment.
  const auto path = [&](int file) { return argv[1] + ("/append-" + std::to_string(file)); };
  const auto start = std::chrono::steady_clock::now();
  const auto seconds = [&] { return std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count(); };
  std::atomic<std::size_t> total = 0;
  std::vector<std::jthread> threads;
  for (int first = 0; first < std::min(files, kMaxThreads); ++first) {
    threads.emplace_back([&, first] {
      std::string batch(size, 'x');
      auto* bounce = static_cast<char*>(std::aligned_alloc(kBlock, (size / kBlock + 2) * kBlock));
      for (std::size_t offset = 0; seconds() < 1; offset += size) {
        for (int file = first; file < files; file += kMaxThreads) {
          append(path(file), argv[2], offset, batch, bounce);
          total += size;
        }
      }
      std::free(bounce);
    });
  }
  threads.clear();
  std::printf("%.0f MB/s\n", total / seconds() / 1e6);
  for (int file = 0; file < files; ++file) unlink(path(file).c_str());
}
