// A file for each log, against one journal that all of a machine's logs share. Records arrive at a steady rate, and
// whatever has gathered is written and synced. Only the write path is here: a journal would need an index as well.
//
//     g++ -O2 -std=c++20 shared_journal.cpp -o shared_journal && ./shared_journal DIR MODE LOGS ROUNDS_PER_S
//
// files    16 threads take the logs in turn, as FileDisk does
// journal  one thread writes a batch from every log to one file, and syncs once
// striped  4 such journals, each with a quarter of the logs
#include <fcntl.h>
#include <sys/resource.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <climits>
#include <cmath>
#include <cstdio>
#include <cstdlib>
#include <string>
#include <thread>
#include <vector>

namespace {

using namespace std::chrono_literals;
constexpr long kRecordBytes = 4104;
constexpr long kMostRecordsPerWrite = 2000;
constexpr long kMostRecordsPerJournalWrite = 8000;
constexpr double kGatherS = 0.008;  // As in LogWriter.
constexpr double kSeconds = 1.5;

void check(bool ok) {
  if (!ok) std::perror("shared_journal"), std::exit(1);
}

double seconds() {
  static const auto start = std::chrono::steady_clock::now();
  return std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count();
}

double cpu_seconds() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return usage.ru_utime.tv_sec + usage.ru_stime.tv_sec + (usage.ru_utime.tv_usec + usage.ru_stime.tv_usec) / 1e6;
}

struct File {
  int fd = -1;
  long logs = 0;
  long rounds = 0;  // Of each of its logs.
  long syncs = 0;
  double waited_s = 0;  // By all of its rounds together.

  // False if nothing was due.
  bool append(double rate, const std::string& source) {
    const long due = static_cast<long>(static_cast<long>(seconds() / kGatherS) * kGatherS * rate);
    const long count = std::min({due - rounds, kMostRecordsPerWrite, kMostRecordsPerJournalWrite / logs});
    if (count <= 0) return false;
    const std::vector<iovec> parts(logs, {const_cast<char*>(source.data()), std::size_t(count * kRecordBytes)});
    check(writev(fd, parts.data(), logs) == logs * count * kRecordBytes && fdatasync(fd) == 0);
    waited_s += count * (seconds() - (rounds + count / 2.0) / rate);
    rounds += count;
    ++syncs;
    return true;
  }
};

void write_all(std::vector<File>& files, double rate) {
  const std::string source(kMostRecordsPerWrite * kRecordBytes, 'x');
  const std::size_t count = std::min<std::size_t>(files.size(), 16);
  std::vector<std::jthread> threads;
  for (std::size_t first = 0; first < count; ++first) {
    threads.emplace_back([&, first] {
      while (seconds() < kSeconds) {
        bool busy = false;
        for (std::size_t i = first; i < files.size() && seconds() < kSeconds; i += count)
          busy |= files[i].append(rate, source);
        if (!busy)
          std::this_thread::sleep_for(std::chrono::duration<double>(kGatherS - std::fmod(seconds(), kGatherS)));
      }
    });
  }
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 5) return std::puts("usage: shared_journal DIR files|journal|striped LOGS ROUNDS_PER_S"), 2;
  const std::string mode = argv[2];
  const long logs = std::atol(argv[3]);
  std::vector<File> files(mode == "files" ? logs : mode == "striped" ? 4 : 1);
  check(logs % files.size() == 0 && logs <= IOV_MAX);
  const auto path = [&](const File& file) { return argv[1] + ("/journal-" + std::to_string(&file - files.data())); };
  for (File& file : files)
    file = {open(path(file).c_str(), O_WRONLY | O_CREAT | O_TRUNC, 0644), logs / long(files.size())};

  write_all(files, std::atof(argv[4]));
  double records = 0;
  double syncs = 0;
  double waited_s = 0;
  for (const File& file : files)
    records += file.rounds * file.logs, syncs += file.syncs, waited_s += file.waited_s * file.logs;
  std::printf("%s, %ld logs at %s: %.0f MB/s, %.0f syncs/s, mean wait %.1f ms, %.2f cores\n", argv[2], logs, argv[4],
              records * kRecordBytes / seconds() / 1e6, syncs / seconds(), waited_s / records * 1e3,
              cpu_seconds() / seconds());
  for (const File& file : files) unlink(path(file).c_str());
}
