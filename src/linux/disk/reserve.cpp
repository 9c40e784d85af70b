#include "linux/disk/reserve.hpp"

#include <fcntl.h>
#include <unistd.h>

namespace tidelock {
namespace {
constexpr std::uint64_t kSmallFilesBytes = 2 * kMiB;
constexpr std::uint64_t kLeastParts = 64;  // Of a tiny disk, which several agents may share, small files get one.
constexpr std::uint64_t kTimesLeft = 4;
constexpr std::uint64_t kStepBytes = 2 * kMiB;
}  // namespace

void Reserve::grant(const RoomRequests& requests) {
  std::error_code unknown;
  const std::uint64_t capacity = std::filesystem::space(folder_.path(), unknown).capacity;
  std::uint64_t kept = for_small_files_ = std::min(kSmallFilesBytes, capacity / kLeastParts);
  std::erase_if(granted_, [&](const auto& each) { return !requests.contains(each.first); });
  for (const auto& [run, request] : requests) {
    granted_[run] = std::min(granted_[run], request.bytes);
    kept += granted_[run];
  }
  wanted_ = kept;
  if (const std::shared_lock lock(lending_); !fill()) return;
  for (const auto& [run, request] : requests) {
    if (grow(request.bytes - granted_[run], request.leaving_bytes)) granted_[run] = request.bytes;
  }
}

// In steps, so that no write waits long, and agents that share the disk see each other before it is full. An agent that
// is restarted on a full disk finds a little less than it held, because of small files, and must get that back.
bool Reserve::grow(std::uint64_t bytes, std::uint64_t leaving_bytes) {
  for (std::uint64_t taken = 0; taken < bytes; taken += kStepBytes) {
    const std::shared_lock lock(lending_);
    const bool fits = free_bytes_() + for_small_files_ / 2 >= leaving_bytes + bytes - taken;
    wanted_ = fits ? wanted_ + std::min(kStepBytes, bytes - taken) : wanted_ - taken;
    fill();
    if (!fits) return false;
  }
  return true;
}

DiskResult Reserve::leave_to(std::uint64_t bytes, const Write& write) {
  const std::shared_lock lock(lending_);
  return fill() || take_from_margin(bytes) ? write() : DiskResult::full;
}

DiskResult Reserve::leave_more_to(std::uint64_t bytes, const Write& write) {
  const std::shared_lock lock(lending_);
  return fill() ? keep_margin(bytes, write) : DiskResult::full;
}

// The checkpoint may never be completed, for lack of room on some other machine. Then the loan is never paid back, so
// it must not have cost the logs anything. Only a small write may take their last room.
DiskResult Reserve::lend_to(std::uint64_t bytes, const Write& write) {
  const bool is_small = bytes <= kSmallFilesBytes;
  if (const DiskResult result = is_small ? write() : keep_margin(bytes, write); result != DiskResult::full)
    return result;
  const std::unique_lock lock(lending_);
  if (held_ < (is_small ? 1 : bytes)) return DiskResult::full;
  if (held_ >= wanted_) margin_ = std::min(free_bytes_(), margin_after(bytes));
  shrink_to(held_ - std::min<std::uint64_t>(held_, bytes + kSmallFilesBytes));
  const DiskResult result = write();
  fill();
  return result;
}

std::uint64_t Reserve::margin_after(std::uint64_t bytes) const {
  return kTimesLeft * std::min(bytes, for_small_files_.load());
}

// It looks afterwards too, since others may have been writing to the same disk.
DiskResult Reserve::keep_margin(std::uint64_t bytes, const Write& write) const {
  const std::uint64_t margin = margin_after(bytes);
  const auto leaves = [&](std::uint64_t more) { return margin == 0 || free_bytes_() >= margin + more; };
  const DiskResult result = leaves(bytes) ? write() : DiskResult::full;
  return result == DiskResult::ok && !leaves(0) ? DiskResult::full : result;
}

bool Reserve::take_from_margin(std::uint64_t bytes) {
  const std::lock_guard lock(filling_);
  if (margin_ < bytes) return false;
  margin_ -= bytes;
  return true;
}

// False if there is no room for all of it.
bool Reserve::fill() {
  if (held_ == wanted_) return true;
  const std::lock_guard lock(filling_);
  const std::uint64_t wanted = wanted_;
  const std::uint64_t free = free_bytes_();
  margin_ = std::min(margin_, free);
  if (held_ + free - margin_ >= wanted) margin_ = 0;
  if (held_ >= wanted) return shrink_to(wanted), true;
  if (!file_) file_ = Fd(open(folder_.path().c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, 0600));
  const std::uint64_t size = std::min(wanted, held_ + free - margin_);
  if (!file_ || size == held_) return size == wanted;
  if (fallocate(file_.get(), 0, static_cast<off_t>(held_), static_cast<off_t>(size - held_)) < 0)
    return errno != ENOSPC && errno != EDQUOT && size == wanted;
  held_ = size;
  return size == wanted;
}

void Reserve::shrink_to(std::uint64_t bytes) {
  if (file_ && ftruncate(file_.get(), static_cast<off_t>(bytes)) == 0) held_ = bytes;
}

}  // namespace tidelock
