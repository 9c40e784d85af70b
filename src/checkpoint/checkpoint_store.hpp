// The snapshots that one machine has, its own nodes' and others'. They stay in memory, so that a rewind never waits for
// a disk; the files are for when the machine restarts.
#pragma once

#include <map>

#include "checkpoint/bundle.hpp"
#include "core/disk.hpp"
#include "core/throttle.hpp"

namespace tidelock {

// What a machine tells the coordinator that it has of one cut.
struct StoredCut {
  Round cut = 0;
  bool durable = false;
  std::vector<NodeId> nodes;
  TL_FIELDS(cut, durable, nodes)
};

class CheckpointStore {
 public:
  // `on_change` runs when it has loaded, and when snapshots have become durable.
  CheckpointStore(Loop& loop, Disk& disk, Throttle& throttle, RunId run, Task on_change);

  static std::string folder(RunId run) { return run_folder(run) + "/checkpoints"; }
  static std::string path_for(RunId run, Round cut, std::uint64_t random);

  bool loaded() const { return unread_files_ == 0; }
  bool is_writing() const;
  // It lapses, since nothing may ever ask for another try.
  bool disk_full() const { return loop_.now() < full_until_; }
  const Snapshot* find(Round cut, NodeId node) const;
  // Those of `nodes` that it has.
  std::vector<Snapshot> find(Round cut, const std::vector<NodeId>& nodes) const;
  std::vector<StoredCut> inventory() const;
  std::uint64_t most_bytes_of_a_cut() const { return most_bytes_of_a_cut_; }  // Among those that it was to persist.
  std::uint64_t bytes_on_disk() const;

  // Whether it has thrown away that node's snapshot of this cut or a later one, and has had none since.
  bool is_spoiled(Round cut, NodeId node) const { return spoiled_.contains(node) && cut <= spoiled_.at(node); }
  std::vector<NodeId> spoiled_nodes() const;

  void add(const Snapshot& snapshot);
  // Throws it away if it does not match its checksum. No other machine would take it, so its cut would never be safe.
  void verify(Round cut, NodeId node);
  // Writes those of them that are not on disk yet, as one file. If the disk is full, ask again later.
  // Only a cut that `frees_room` once it is safe may take what is set aside, or the last room of the logs.
  void persist(Round cut, const std::vector<NodeId>& nodes, bool frees_room);
  // It persists nothing that would leave less free. That does not count as a full disk.
  void leave_room(std::uint64_t bytes) { leaving_bytes_ = bytes; }
  // Drops the snapshots for which `obsolete` holds, and the files that had no others. One that cannot be read just
  // now stays for as long as its cut `is_wanted` of any node.
  void drop(const std::function<bool(const Snapshot&, bool on_disk)>& obsolete,
            const std::function<bool(Round cut)>& is_wanted);

 private:
  enum class OnDisk : std::uint8_t { no, writing, yes };
  struct Kept {
    Snapshot snapshot;
    OnDisk on_disk = OnDisk::no;
    bool verifying = false;
  };
  using Key = std::pair<Round, NodeId>;
  struct File {
    std::vector<Key> keys;
    std::size_t bytes = 0;
    Round cut = 0;
    bool is_unread = false;  // In part, at the last try. A disk can fail a read and pass the next.
  };

  void write(const std::string& path, Buffers rest, std::uint64_t offset, bool comes_first, const Disk::Done& done);
  void take_in(File& file, const Buffer& bundle);
  void verify_from(Key key, std::size_t offset, std::uint32_t sum);
  void scrub_next();
  void shed_waste(const std::string& path, const Buffer& contents);
  void mark(const std::vector<Key>& keys, OnDisk on_disk);

  Loop& loop_;
  Disk& disk_;
  Throttle& throttle_;
  RunId run_;
  std::string folder_;
  Task on_change_;
  std::map<Key, Kept> snapshots_;
  std::map<NodeId, Round> spoiled_;
  std::map<std::string, File> files_;
  std::string scrubbed_last_;
  std::size_t unread_files_ = 0;
  std::uint64_t most_bytes_of_a_cut_ = 0;
  std::uint64_t leaving_bytes_ = 0;
  Time full_until_{};
  Lifetime life_;
};

}  // namespace tidelock
