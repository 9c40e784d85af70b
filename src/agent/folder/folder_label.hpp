// The file that says which disk an agent's folder is, and whose.
#pragma once

#include <optional>

#include "core/disk.hpp"
#include "core/loop.hpp"
#include "core/machine.hpp"

namespace tidelock {

struct FolderLabel {
  static constexpr std::uint32_t kFormat = 6;         // Of everything in the folder.
  static constexpr std::uint32_t kEarlierFormat = 3;  // The oldest that is read, if its plans can be.
  static constexpr const char* kPath = "label";
  std::uint32_t format = kFormat;
  DiskId disk = 0;
  std::string machine;
  TL_FIELDS(format, disk, machine)

  bool is_read() const { return format >= kEarlierFormat && format <= kFormat; }  // It is then labelled anew.
};

// Nothing if the file is empty or damaged.
std::optional<FolderLabel> decode_label(const Buffer& file);

// Gives the disk's identity: the one in its label, or `fresh`'s if it had none. Throws Failure, later, if the folder is
// not for `fresh.machine` to use. One of an earlier format keeps that until `await_leave` has called its task.
void claim_folder(Loop& loop, Disk& disk, const FolderLabel& fresh, Lifetime& life,
                  std::function<void(Task)> await_leave, std::function<void(DiskId)> done);

}  // namespace tidelock
