// append.cpp's pattern on the FileDisk of 66fdb0d, which had both modes. Build it there as stream.cpp says, adding
// -lspdlog.
//
//     ./file_disk DIR buffered|direct FILES BATCH_BYTES
#include "linux/disk/file_disk.hpp"

#include <fmt/format.h>

#include "linux/os/event_loop.hpp"

using namespace tidelock;

int main(int argc, char** argv) {
  if (argc != 5) return 2;
  EventLoop loop;
  FileDisk disk(loop, argv[1], argv[2] == std::string("direct") ? WriteMode::direct : WriteMode::buffered);
  const Buffer batch(std::string(std::stoul(argv[4]) + 24, 'x'));
  double total = 0;
  const std::function<void(std::string, std::uint64_t)> append = [&](const std::string& path, std::uint64_t offset) {
    disk.write(path, offset, {batch}, [&, path, offset](DiskResult result) {
      TL_ASSERT(result == DiskResult::ok);
      disk.read(path, offset, batch.size(), [&](const Buffer& bytes) { total += bytes.size(); });
      append(path, offset + batch.size());
    });
  };
  for (int file = 0; file < std::stoi(argv[3]); ++file) append(std::to_string(file), 0);
  loop.after(1s, [&] { loop.stop(); });
  loop.run();
  fmt::print("{:.0f} MB/s\n", total / 1e6);
}
