#include "linux/disk/listing.hpp"

#include <fmt/format.h>

#include <thread>

#include "core/error.hpp"
#include "core/types.hpp"
#include "linux/os/spare_means.hpp"

namespace tidelock {
namespace {

constexpr Duration kShortagePause = 20ms;

}  // namespace

bool is_shortage(std::error_code error) {
  return error == std::errc::too_many_files_open || error == std::errc::too_many_files_open_in_system ||
         error == std::errc::not_enough_memory;
}

// To wait for a descriptor would not do, since it may be the caller that has to close one.
std::vector<std::filesystem::directory_entry> list_entries(const std::filesystem::path& folder) {
  std::vector<std::filesystem::directory_entry> entries;
  std::error_code error;
  const auto list = [&] {
    entries.clear();
    for (std::filesystem::directory_iterator entry(folder, error), end; entry != end; entry.increment(error))
      entries.push_back(*entry);
  };
  list();
  for (Duration pause{}; is_shortage(error); pause = kShortagePause) {
    std::this_thread::sleep_for(pause);
    try_with_own_descriptors(list);
  }
  if (error && error != std::errc::no_such_file_or_directory)
    throw Failure(fmt::format("cannot list {}: {}", folder.string(), error.message()));
  return entries;
}

}  // namespace tidelock
