#include "linux/disk/reserve.hpp"

#include <fcntl.h>
#include <unistd.h>

namespace tidelock {

std::uint64_t Reserve::capacity_bytes() const {
  std::error_code unknown;
  return std::filesystem::space(folder_.path(), unknown).capacity;
}

Reserve::Allocation Reserve::allocate(std::uint64_t offset, std::uint64_t bytes) {
  if (!file_) file_ = Fd(open(folder_.path().c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, 0600));
  if (!file_) return Allocation::unsupported;
  if (fallocate(file_.get(), 0, static_cast<off_t>(offset), static_cast<off_t>(bytes)) == 0) return Allocation::done;
  return errno == ENOSPC || errno == EDQUOT ? Allocation::no_room : Allocation::unsupported;
}

bool Reserve::truncate(std::uint64_t bytes) { return file_ && ftruncate(file_.get(), static_cast<off_t>(bytes)) == 0; }

}  // namespace tidelock
