// A Measurement Set is many files, which fit each other only between two writes. So for the time of a write it is moved
// aside, and a stand-in takes its name: a copy of its headers, with links to its data, which is only ever added to.
// If the write is killed, or fills the disk, the stand-in is the set as it was. Each is synced before it takes the
// name, so that holds for a power cut too.
// Other programs are locked out of both while this lives. casacore's own lock would not do: it writes the count of rows
// into the file that it locks, so the two could not share that.
#pragma once

#include <filesystem>
#include <functional>

#include "linux/os/fd.hpp"

namespace tidelock::radio {

class StandIn {
 public:
  // For a set that is still to be made. On a file system that cannot link files, it is written in place.
  explicit StandIn(const std::filesystem::path& set);

  const std::filesystem::path& path_while_written() const { return aside_; }  // Which casacore must be given.
  void during(const std::function<void()>& write);                            // The first write must make the set.
  void expect_closing() { is_closing_ = true; }                               // By the next write.

 private:
  void lock();
  void take_its_place() const;

  std::filesystem::path set_;
  std::filesystem::path aside_;
  Fd lock_;
  bool is_closing_ = false;
};

}  // namespace tidelock::radio
