// Holds a disk's kept room in a file with no name, which goes with the process.
#pragma once

#include "core/kept_room.hpp"
#include "linux/disk/folder.hpp"

namespace tidelock {

class Reserve final : public KeptRoom {
 public:
  Reserve(const Folder& folder, FreeBytes free_bytes) : KeptRoom(std::move(free_bytes)), folder_(folder) {}

 private:
  std::uint64_t capacity_bytes() const override;
  Allocation allocate(std::uint64_t offset, std::uint64_t bytes) override;
  bool truncate(std::uint64_t bytes) override;

  const Folder& folder_;
  Fd file_;
};

}  // namespace tidelock
