// Where a receiver that a user has started keeps its stream: a folder like a machine's, in $TMPDIR or /var/tmp.
// Its name has the run, the feed and the receiver's meaning, so only the same receiver takes it over.
#pragma once

#include "core/streams.hpp"
#include "linux/disk/folder.hpp"

namespace tidelock {

// Those of this user on this host, whether or not their receivers are running.
std::vector<std::filesystem::path> own_folders_of(RunId run, LogId feed);

class OwnFolder {
 public:
  // Takes over from a receiver that has ended, if there is one. `meaning` is all that decides which bytes the packets
  // give. Throws Failure.
  OwnFolder(RunId run, LogId feed, const std::string& meaning, std::uint64_t random);
  ~OwnFolder();

  const std::filesystem::path& path() const { return folder_->path(); }
  // Moves the pieces of an earlier release's spool into that stream, which has yet to be opened.
  void take_in_spool(StreamId stream) const;
  // The last call. What its users' threads are still writing goes when it is destroyed, so it must outlive them.
  void remove();

 private:
  RunId run_;
  LogId feed_;
  std::string meaning_;  // As pieces of spools have it in their names.
  bool is_new_ = false;
  bool is_spent_ = false;
  std::optional<Folder> folder_;
};

}  // namespace tidelock
