// Stands in for a campaign's `input` nodes when its output is checked: the bytes that antenna.py sent, from a file.
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <tidelock/stage.hpp>

struct Pool : tidelock::Stage {
  explicit Pool(const tidelock::Setup& setup) : first(setup.get("first")) {
    const int file = open(setup.get<std::string>("file").c_str(), O_RDONLY | O_CLOEXEC);
    size = lseek(file, 0, SEEK_END);
    bytes = static_cast<const std::byte*>(mmap(nullptr, size, PROT_READ, MAP_SHARED, file, 0));
    close(file);
    tidelock::require(bytes != MAP_FAILED, "name a file that can be read");
  }

  void step(const tidelock::Step& step) override {
    for (const tidelock::PortFrame& port : step.ports) {
      const std::size_t offset = (first + step.round * port.size) % size;
      const std::size_t before_end = std::min(port.size, size - offset);
      std::memcpy(port.data, bytes + offset, before_end);
      std::memcpy(port.data + before_end, bytes, port.size - before_end);
    }
  }

  std::size_t first;
  std::size_t size = 0;
  const std::byte* bytes = nullptr;
};

TIDELOCK_PLUGIN({.name = "pool",
                 .inputs = {0, 0},
                 .params = {{.name = "file", .kind = tidelock::Kind::text}, {.name = "first", .min = 0}},
                 .make = tidelock::make<Pool>})
