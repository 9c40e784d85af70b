#include "linux/disk/reserve.hpp"

#include <fcntl.h>
#include <unistd.h>

namespace tidelock {
namespace {
constexpr std::uint64_t kNearlyFullBytes = 1024 * kMiB;
constexpr std::uint64_t kLeastParts = 64;  // Of a tiny disk, which several agents may share, it takes one.
constexpr std::uint64_t kReservesLeft = 4;
}  // namespace

void Reserve::want(std::uint64_t free_bytes) {
  if (free_bytes + held_ >= kNearlyFullBytes) return void(wanted_ = 0);
  std::error_code unknown;
  const std::uint64_t capacity = std::filesystem::space(folder_.path(), unknown).capacity;
  if (!unknown) wanted_ = std::min(2 * kMiB, capacity / kLeastParts);
}

DiskResult Reserve::leave_to(const Write& write) {
  const std::shared_lock lock(lending_);
  return fill() ? write() : DiskResult::full;
}

// It looks afterwards too, since others may have been writing to the same disk.
DiskResult Reserve::leave_more_to(std::uint64_t bytes, const Write& write) {
  const std::uint64_t left = kReservesLeft * wanted_;
  const auto leaves = [&](std::uint64_t more) {
    return left == 0 || folder_.free_bytes() >= spare_bytes_ + left + more;
  };
  return leave_to([&] {
    const DiskResult result = leaves(bytes) ? write() : DiskResult::full;
    return result == DiskResult::ok && !leaves(0) ? DiskResult::full : result;
  });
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
