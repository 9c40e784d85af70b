#include "linux/disk/reserve.hpp"

#include <fcntl.h>
#include <unistd.h>

namespace tidelock {
namespace {
constexpr std::uint64_t kNearlyFullBytes = 1024 * kMiB;
}

Reserve::Reserve(const Folder& folder, std::uint64_t spare_bytes) : folder_(folder), spare_bytes_(spare_bytes) {
  std::error_code unknown;
  const std::uintmax_t capacity = std::filesystem::space(folder.path(), unknown).capacity;
  if (!unknown) most_bytes_ = capacity / 8;
}

void Reserve::want(std::uint64_t bytes, std::uint64_t free_bytes) {
  bytes = std::min(bytes, most_bytes_);
  wanted_ = free_bytes + held_ < kNearlyFullBytes + 2 * bytes ? bytes : 0;
}

DiskResult Reserve::leave_to(const Write& write) {
  const std::shared_lock lock(lending_);
  return fill() ? write() : DiskResult::full;
}

DiskResult Reserve::lend_to(const Write& write) {
  if (const DiskResult result = write(); result != DiskResult::full || wanted_ + held_ == 0) return result;
  const std::unique_lock lock(lending_);
  if (held_ > 0 && ftruncate(file_.get(), 0) == 0) held_ = 0;
  const DiskResult result = write();
  fill();
  return result;
}

// False if there is no room for all of it.
bool Reserve::fill() {
  const std::uint64_t wanted = wanted_;
  if (held_ == wanted) return true;
  const std::lock_guard lock(filling_);
  if (!file_) file_ = Fd(open(folder_.path().c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, 0600));
  if (!file_) return true;
  if (held_ >= wanted) {
    if (ftruncate(file_.get(), static_cast<off_t>(wanted)) == 0) held_ = wanted;
    return true;
  }
  const std::uint64_t size = std::min(wanted, held_ + std::max(folder_.free_bytes(), spare_bytes_) - spare_bytes_);
  if (size > held_ && fallocate(file_.get(), 0, 0, static_cast<off_t>(size)) < 0) return errno != ENOSPC;
  held_ = size;
  return size == wanted;
}

}  // namespace tidelock
