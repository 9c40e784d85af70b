#include "checkpoint/shelf.hpp"

#include <fmt/format.h>

namespace tidelock {
namespace {
constexpr Duration kFullDiskMemory = 1s;
}

Shelf::Shelf(Loop& loop, Disk& disk, RunId run, Task on_change)
    : loop_(loop), disk_(disk), run_(run), folder_(folder(run)), on_change_(std::move(on_change)) {
  for (const FileInfo& file : disk.list(folder_)) {
    ++unread_files_;
    const std::string path = folder_ + "/" + file.name;
    disk.read(path, 0, file.size, life_.guard([this, path](const Buffer& bundle) {
      std::vector<Key>& keys = files_[path];
      for (const Piece& piece : open_bundle(run_, bundle)) {
        add(piece);
        keys.emplace_back(piece.cut, piece.node);
      }
      mark(keys, OnDisk::yes);
      if (--unread_files_ == 0) on_change_();
    }));
  }
}

const Piece* Shelf::find(Round cut, NodeId node) const {
  const auto found = pieces_.find({cut, node});
  return found == pieces_.end() ? nullptr : &found->second.piece;
}

std::vector<Piece> Shelf::find(Round cut, const std::vector<NodeId>& nodes) const {
  std::vector<Piece> found;
  for (const NodeId node : nodes) {
    if (const Piece* piece = find(cut, node)) found.push_back(*piece);
  }
  return found;
}

std::vector<ShelvedCut> Shelf::inventory() const {
  std::map<std::pair<Round, bool>, std::vector<NodeId>> groups;
  for (const auto& [key, shelved] : pieces_) groups[{key.first, shelved.on_disk == OnDisk::yes}].push_back(key.second);
  std::vector<ShelvedCut> cuts;
  cuts.reserve(groups.size());
  for (auto& [group, nodes] : groups) cuts.push_back({group.first, group.second, std::move(nodes)});
  return cuts;
}

void Shelf::mark(const std::vector<Key>& keys, OnDisk on_disk) {
  for (const Key& key : keys) {
    if (const auto found = pieces_.find(key); found != pieces_.end()) found->second.on_disk = on_disk;
  }
}

void Shelf::persist(Round cut, const std::vector<NodeId>& nodes) {
  std::vector<Piece> pieces;
  std::vector<Key> keys;
  for (const NodeId node : nodes) {
    const auto found = pieces_.find({cut, node});
    if (found == pieces_.end() || found->second.on_disk != OnDisk::no) continue;
    pieces.push_back(found->second.piece);
    keys.push_back(found->first);
  }
  if (keys.empty()) return;
  mark(keys, OnDisk::writing);
  // A name is never used twice, so a torn file can only be one that nobody had counted on.
  const std::string path = fmt::format("{}/{}-{:016x}.cut", folder_, cut, loop_.random());
  disk_.write(path, 0, make_bundle(run_, pieces), life_.guard([this, path, keys](DiskResult result) {
    if (result == DiskResult::failed) {
      throw Failure(fmt::format("cannot write or sync {}; this machine stops, and others take its work", path));
    }
    const bool full = result == DiskResult::full;
    full_until_ = full ? loop_.now() + kFullDiskMemory : Time{};
    mark(keys, full ? OnDisk::no : OnDisk::yes);
    if (full) return disk_.remove(path);
    files_[path] = keys;
    on_change_();
  }));
}

void Shelf::drop(const std::function<bool(const Piece&)>& obsolete) {
  std::erase_if(pieces_, [&](const auto& entry) { return obsolete(entry.second.piece); });
  std::erase_if(files_, [&](const auto& file) {
    if (std::ranges::any_of(file.second, [&](const Key& key) { return pieces_.contains(key); })) return false;
    disk_.remove(file.first);
    return true;
  });
}

}  // namespace tidelock
