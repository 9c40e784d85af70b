// The records of past stretches that one machine has, its own nodes' and others'. There are thousands, so they are on
// the disk alone: a file for each stretch and group of nodes, whose name says which.
#pragma once

#include <map>
#include <set>

#include "checkpoint/stretch_record.hpp"
#include "core/disk.hpp"
#include "core/loop.hpp"
#include "core/machine.hpp"

namespace tidelock {

// What a machine tells the coordinator that it has: each of these stretches, of each of these nodes.
struct StoredStretches {
  std::vector<NodeId> nodes;
  RoundSet stretches;
  TL_FIELDS(nodes, stretches)
  bool operator==(const StoredStretches&) const = default;
};

class StretchStore {
 public:
  StretchStore(Loop& loop, Disk& disk, RunId run, Task on_loaded);

  static std::string folder(RunId run) { return run_folder(run) + "/stretches"; }
  static std::string path_for(RunId run, const std::vector<Snapshot>& records);  // Of one stretch, by node.
  bool loaded() const { return unread_groups_ == 0; }
  bool is_writing() const { return writes_ > 0; }
  bool has(StretchId id, NodeId node) const;  // Or is writing.
  std::vector<StoredStretches> inventory() const;

  // Writes those that it lacks, all of one stretch, as one file. A disk that is full or far behind goes without: an
  // audit then starts a stretch earlier.
  void add(std::vector<Snapshot> records);
  void leave_room(std::uint64_t bytes) { leaving_bytes_ = bytes; }  // To it, the disk is full when so much is free.
  // For another file like the last.
  bool has_room() const { return leaving_bytes_ == 0 || disk_.book(last_bytes_, leaving_bytes_); }
  // Gives those that it has and finds sound.
  void read(StretchId id, const std::vector<NodeId>& nodes, std::function<void(std::vector<Snapshot>)> done);
  void keep_only(const RoundSet& stretches);

 private:
  using Group = std::uint32_t;  // A checksum of the nodes' numbers.
  using File = std::pair<StretchId, Group>;

  static std::string path(RunId run, File file);
  std::string path(File file) const { return path(run_, file); }
  void learn_group(std::vector<File> files);
  void read_file(File file, bool afresh, std::function<void(std::vector<Snapshot>)> done);
  void note(StretchId id, NodeId node, bool sound);
  void scrub_next();

  Loop& loop_;
  Disk& disk_;
  RunId run_;
  Task on_loaded_;
  std::map<File, std::uint64_t> sizes_;
  std::map<Group, std::vector<NodeId>> groups_;
  std::map<NodeId, RoundSet> sound_;
  std::set<std::pair<StretchId, NodeId>> writing_;
  std::size_t writes_ = 0;
  std::uint64_t last_bytes_ = 0;
  std::uint64_t leaving_bytes_ = 0;
  std::size_t unread_groups_ = 0;
  File scrubbed_last_;
  Lifetime life_;
};

}  // namespace tidelock
