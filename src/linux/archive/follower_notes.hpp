// Makes an `export --follow` the only one of its run and kind in a folder, and tells its pins from those of any other.
// The notes lie beside the archives, in a hidden folder, until the follower has ended.
#pragma once

#include "core/fields.hpp"
#include "core/types.hpp"
#include "linux/disk/folder.hpp"

namespace tidelock {

class FollowerNotes {
 public:
  struct Start {
    std::string pin_prefix;
    Round first = 0;
    Round whole_from = 0;  // Before this round, some logs had been trimmed already.
    TL_FIELDS(pin_prefix, first, whole_from)
  };

  // Throws BadInput if another process has them.
  explicit FollowerNotes(const std::filesystem::path& path);

  std::optional<Start> start() const;
  void note(const Start& start);
  void discard();

 private:
  Folder folder_;
};

}  // namespace tidelock
