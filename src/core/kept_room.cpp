#include "core/kept_room.hpp"

namespace tidelock {
namespace {

constexpr std::uint64_t kSmallFilesBytes = 2 * kMiB;
constexpr std::uint64_t kLeastParts = 64;  // Of a tiny disk, which several agents may share, small files get one.
constexpr std::uint64_t kTimesLeft = 4;
constexpr std::uint64_t kGrowthBytes = 2 * kMiB;
constexpr std::uint64_t kStepBytes = 64 * kKiB;

// Of the room that is to be had. Many agents may take that much at once, and together overshoot by little.
std::uint64_t step_within(std::uint64_t bytes) { return std::min(bytes, std::max(kStepBytes, bytes / kLeastParts)); }

std::uint64_t beyond(std::uint64_t bytes, std::uint64_t mark) { return bytes - std::min(bytes, mark); }

}  // namespace

void KeptRoom::note_use(const RoomRequests& requests) {
  recount([&] { latest_ = requests; });
}

void KeptRoom::grant(const RoomRequests& requests) {
  for_small_files_ = std::min(kSmallFilesBytes, capacity_bytes() / kLeastParts);
  std::map<RunId, std::uint64_t> lacking;
  recount([&] {
    std::erase_if(granted_, [&](const auto& each) { return !requests.contains(each.first); });
    for (const auto& [run, request] : requests) {
      const std::uint64_t granted = granted_[run] = std::min(granted_[run], request.bytes);
      lacking[run] = unused_of(run, request.bytes) - unused_of(run, granted);
    }
  });
  const std::uint64_t most_margin = margin_after(wanted_ - for_small_files_);
  if (const std::lock_guard lock(filling_); margin_ > most_margin) margin_ = most_margin;
  if (const std::shared_lock lock(lending_); !fill()) return;
  for (const auto& each : requests) {
    const RoomRequest& request = each.second;
    const std::uint64_t more = lacking[each.first];
    const std::uint64_t margin = std::min(lacking_margin(more), request.leaving_bytes);
    // An agent that is restarted during a loan is granted it again, or the logs would take the room when it is freed.
    if (more > 0 && free_bytes_() + for_small_files_ / 2 < request.leaving_bytes) continue;
    grow(beyond(more, request.lent_bytes), margin, request.leaving_bytes - margin,
         [&] { granted_[each.first] = request.bytes; });
  }
  grow(0, lacking_margin(0), margin_after(kSmallFilesBytes) + for_small_files_, [] {});
}

std::uint64_t KeptRoom::unused_of(RunId run, std::uint64_t bytes) const {
  return latest_.contains(run) ? beyond(bytes, latest_.at(run).used_bytes) : bytes;
}

void KeptRoom::recount(const Task& change) {
  const std::lock_guard lock(counting_);
  change();
  std::uint64_t bytes = for_small_files_ + growing_;
  for (const auto& [run, granted] : granted_) bytes += unused_of(run, granted);
  wanted_ = bytes;
}

// In steps, so that no write waits long, and agents that share the disk see each other before it is full. An agent that
// is restarted on a full disk finds a little less than it held, because of small files, and must get that back.
void KeptRoom::grow(std::uint64_t bytes, std::uint64_t margin_bytes, std::uint64_t leaving_bytes,
                    const Task& on_granted) {
  bytes += margin_bytes;
  for (std::uint64_t taken = 0; taken < bytes; taken += kGrowthBytes) {
    const std::shared_lock lock(lending_);
    const bool fits = free_bytes_() + for_small_files_ / 2 >= leaving_bytes + bytes - taken;
    recount([&] { growing_ = fits ? std::min(taken + kGrowthBytes, bytes) : 0; });
    fill();
    if (!fits) return;
  }
  const std::lock_guard lock(filling_);
  margin_ += margin_bytes;
  recount([&] {
    growing_ = 0;
    on_granted();
  });
}

DiskResult KeptRoom::leave_to(std::uint64_t bytes, const Write& write) {
  const std::shared_lock lock(lending_);
  return fill() ? write() : write_in_margin(bytes, write);
}

DiskResult KeptRoom::leave_more_to(std::uint64_t bytes, const Write& write, const Claim& claim) {
  const std::shared_lock lock(lending_);
  return fill() ? keep_margin(bytes, write, claim) : DiskResult::full;
}

// The room goes from the one file to the other in steps, or another agent could see it free and take it.
DiskResult KeptRoom::lend_to(std::uint64_t bytes, const Write& write, const Claim& claim) {
  if (const DiskResult result = keep_margin(bytes, write, claim); result != DiskResult::full) return result;
  const std::unique_lock lock(lending_);
  if (held_ < bytes) return bytes <= kSmallFilesBytes ? write_in_small_files_room(write) : DiskResult::full;
  for (std::uint64_t moved = 0; moved < bytes;) {
    const std::uint64_t step = std::min(kStepBytes, bytes - moved);
    shrink_by(step);
    moved += step;
    if (claim) claim(moved);
  }
  const DiskResult result = write();
  return result == DiskResult::full ? write_in_small_files_room(write) : result;  // The file system needs some too.
}

DiskResult KeptRoom::lend_to_small_file(const Write& write) {
  if (const DiskResult result = write(); result != DiskResult::full) return result;
  const std::unique_lock lock(lending_);
  return write_in_small_files_room(write);
}

std::uint64_t KeptRoom::margin_after(std::uint64_t bytes) const {
  return kTimesLeft * std::min(bytes, for_small_files_.load());
}

// Once so much more has been granted.
std::uint64_t KeptRoom::lacking_margin(std::uint64_t more_bytes) const {
  return beyond(margin_after(wanted_ - for_small_files_ + more_bytes), margin_);
}

DiskResult KeptRoom::keep_margin(std::uint64_t bytes, const Write& write, const Claim& claim) const {
  const std::uint64_t margin = margin_after(bytes);
  for (std::uint64_t claimed = 0; claimed < bytes;) {
    const std::uint64_t room = beyond(free_bytes_(), margin);
    if (room < bytes - claimed) return DiskResult::full;
    claimed += claim ? step_within(room) : bytes;
    if (claimed < bytes) claim(claimed);
  }
  return write();
}

DiskResult KeptRoom::write_in_margin(std::uint64_t bytes, const Write& write) {
  std::unique_lock lock(filling_);
  if (std::min(margin_.load(), free_bytes_()) < entering_margin_ + bytes) return DiskResult::full;
  entering_margin_ += bytes;
  lock.unlock();
  const DiskResult result = write();
  lock.lock();
  entering_margin_ -= bytes;
  if (result == DiskResult::ok) margin_ = beyond(margin_, bytes);
  return result;
}

// What the write leaves of that room is taken back at once, so that none of it goes to the logs.
DiskResult KeptRoom::write_in_small_files_room(const Write& write) {
  const std::uint64_t size = held_;
  shrink_by(kSmallFilesBytes);
  const DiskResult result = write();
  take_up_to(size, 0);
  return result;
}

// False if there is no room for all of it.
bool KeptRoom::fill() {
  if (held_ == wanted_ + margin_) return true;
  const std::lock_guard lock(filling_);
  const std::uint64_t size = wanted_ + margin_;
  if (held_ > size) shrink_by(held_ - size);
  return take_up_to(size, margin_);
}

bool KeptRoom::take_up_to(std::uint64_t size, std::uint64_t leaving_bytes) {
  while (held_ < size) {
    const std::uint64_t room = beyond(free_bytes_(), leaving_bytes);
    const std::uint64_t step = std::min(size - held_, step_within(room));
    const bool fits = held_ + room >= size;
    if (step == 0) return fits;
    if (const Allocation result = allocate(held_, step); result != Allocation::done)
      return result == Allocation::unsupported && fits;
    held_ += step;
  }
  return true;
}

void KeptRoom::shrink_by(std::uint64_t bytes) {
  const std::uint64_t size = beyond(held_, bytes);
  if (truncate(size)) held_ = size;
}

}  // namespace tidelock
