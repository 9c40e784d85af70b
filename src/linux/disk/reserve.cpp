#include "linux/disk/reserve.hpp"

#include <fcntl.h>
#include <unistd.h>

namespace tidelock {
namespace {
constexpr std::uint64_t kNearlyFullBytes = 1024 * kMiB;
constexpr std::uint64_t kLeastBytes = 2 * kMiB;  // For plans, and for a run's first checkpoint.
constexpr int kCheckpoints = 2;                  // The last may be retained, and so not make way for the next.
}  // namespace

void Reserve::want(std::uint64_t checkpoint_bytes, std::uint64_t free_bytes) {
  if (free_bytes + held_ >= kNearlyFullBytes + 2 * checkpoint_bytes * kCheckpoints) return void(wanted_ = 0);
  std::error_code unknown;
  const std::uint64_t most = std::filesystem::space(folder_.path(), unknown).capacity / 8;
  if (unknown) return;
  std::uint64_t bytes = std::min(kLeastBytes, most);
  // Part of a checkpoint is of no use.
  for (int i = 0; i < kCheckpoints && bytes + checkpoint_bytes <= most; ++i) bytes += checkpoint_bytes;
  wanted_ = bytes;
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
