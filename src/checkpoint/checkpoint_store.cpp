#include "checkpoint/checkpoint_store.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

namespace tidelock {
namespace {
constexpr Duration kFullDiskMemory = 1s;
constexpr std::size_t kPieceBytes = 4 * kMiB;
constexpr Duration kScrubPause = 2s;
constexpr double kScrubBytesPerS = 2e6;
constexpr std::size_t kVerifiedBytes = 4 * kMiB;  // In one turn of the loop.
}  // namespace

CheckpointStore::CheckpointStore(Loop& loop, Disk& disk, Throttle& throttle, RunId run, Task on_change)
    : loop_(loop), disk_(disk), throttle_(throttle), run_(run), folder_(folder(run)), on_change_(std::move(on_change)) {
  for (const FileInfo& file : disk.list(folder_)) {
    ++unread_files_;
    const std::string path = folder_ + "/" + file.name;
    const File unread{{}, file.size, std::strtoull(file.name.c_str(), nullptr, 10), true};
    disk.read(path, 0, file.size, life_.guard([this, path, unread](const Buffer& bundle) {
      take_in(files_[path] = unread, bundle);
      shed_waste(path, bundle);
      if (--unread_files_ == 0) on_change_();
    }));
  }
  loop.after(kScrubPause, life_.guard([this] { scrub_next(); }));
}

std::string CheckpointStore::path_for(RunId run, Round cut, std::uint64_t random) {
  return fmt::format("{}/{}-{:016x}.cut", folder(run), cut, random);
}

void CheckpointStore::take_in(File& file, const Buffer& bundle) {
  file.is_unread = bundle.size() < file.bytes;
  mark(std::exchange(file.keys, {}), OnDisk::no);
  for (const Snapshot& snapshot : open_bundle(run_, bundle)) {
    add(snapshot);
    file.keys.emplace_back(snapshot.cut, snapshot.node);
  }
  mark(file.keys, OnDisk::yes);
}

// What a file has lost counts as not on disk, and so is written again from memory.
void CheckpointStore::scrub_next() {
  auto file = files_.upper_bound(scrubbed_last_);
  if (file == files_.end()) file = files_.begin();
  if (file == files_.end()) return loop_.after(kScrubPause, life_.guard([this] { scrub_next(); }));
  const std::string& path = scrubbed_last_ = file->first;
  disk_.read_afresh(path, 0, file->second.bytes, life_.guard([this, path](const Buffer& bundle) {
    const Duration pause = kScrubPause + from_seconds(static_cast<double>(bundle.size()) / kScrubBytesPerS);
    loop_.after(pause, life_.guard([this] { scrub_next(); }));
    if (!files_.contains(path)) return;
    const bool is_whole = bundle.size() >= files_.at(path).bytes;
    if (std::exchange(files_.at(path).is_unread, !is_whole) && is_whole) take_in(files_.at(path), bundle);
    std::vector<Key> damaged = std::exchange(files_.at(path).keys, {});
    for (const Snapshot& snapshot : open_bundle(run_, bundle)) {
      if (std::erase(damaged, Key{snapshot.cut, snapshot.node}) > 0)
        files_.at(path).keys.emplace_back(snapshot.cut, snapshot.node);
    }
    mark(damaged, OnDisk::no);
    for (const auto& [cut, node] : damaged) verify(cut, node);
    shed_waste(path, bundle);
  }));
}

// A file that was torn within a large snapshot would keep its room for the sake of the small ones before that.
void CheckpointStore::shed_waste(const std::string& path, const Buffer& contents) {
  const File& file = files_.at(path);
  std::size_t used = 0;
  for (const auto& [cut, node] : file.keys) {
    const Snapshot* snapshot = find(cut, node);
    if (snapshot == nullptr) return;
    used += snapshot->bytes.size();
  }
  if (file.is_unread || file.keys.empty() || file.bytes < 2 * used + kMiB) return;
  const Buffers bundle = make_bundle(run_, open_bundle(run_, contents));  // Those in memory have not been checked.
  const File lean{file.keys, Buffer::total_size(bundle), file.cut};
  if (2 * lean.bytes > file.bytes) return;
  const std::string next = path_for(run_, file.cut, loop_.random());
  write(next, bundle, 0, true, [this, path, next, lean](DiskResult result) {
    if (result != DiskResult::ok || files_.erase(path) == 0) return disk_.remove(next);
    files_[next] = lean;
    disk_.remove(path);
  });
}

void CheckpointStore::add(const Snapshot& snapshot) {
  snapshots_.try_emplace({snapshot.cut, snapshot.node}, Kept{snapshot});
  if (!is_spoiled(snapshot.cut + 1, snapshot.node)) spoiled_.erase(snapshot.node);
}

void CheckpointStore::verify(Round cut, NodeId node) {
  const auto found = snapshots_.find({cut, node});
  if (found != snapshots_.end() && !std::exchange(found->second.verifying, true)) verify_from(found->first, 0, ~0U);
}

void CheckpointStore::verify_from(Key key, std::size_t offset, std::uint32_t sum) {
  const auto found = snapshots_.find(key);
  if (found == snapshots_.end()) return;
  const Snapshot& snapshot = found->second.snapshot;
  sum = checksum(snapshot.bytes.slice(offset, kVerifiedBytes).view(), sum);
  if (offset += kVerifiedBytes; offset < snapshot.bytes.size())
    return loop_.after(0ms, life_.guard([=, this] { verify_from(key, offset, sum); }));
  found->second.verifying = false;
  if (sum == snapshot.sum) return;
  spdlog::warn("the snapshot of node {} at cut {} does not match its checksum", key.second, key.first);
  spoiled_[key.second] = std::max(spoiled_[key.second], key.first);
  snapshots_.erase(found);
}

std::vector<NodeId> CheckpointStore::spoiled_nodes() const {
  std::vector<NodeId> nodes;
  for (const auto& [node, cut] : spoiled_) nodes.push_back(node);
  return nodes;
}

const Snapshot* CheckpointStore::find(Round cut, NodeId node) const {
  const auto found = snapshots_.find({cut, node});
  return found == snapshots_.end() ? nullptr : &found->second.snapshot;
}

std::vector<Snapshot> CheckpointStore::find(Round cut, const std::vector<NodeId>& nodes) const {
  std::vector<Snapshot> found;
  for (const NodeId node : nodes) {
    if (const Snapshot* snapshot = find(cut, node)) found.push_back(*snapshot);
  }
  return found;
}

std::vector<StoredCut> CheckpointStore::inventory() const {
  std::map<std::pair<Round, bool>, std::vector<NodeId>> groups;
  for (const auto& [key, stored] : snapshots_) groups[{key.first, stored.on_disk == OnDisk::yes}].push_back(key.second);
  std::vector<StoredCut> cuts;
  cuts.reserve(groups.size());
  for (auto& [group, nodes] : groups) cuts.push_back({group.first, group.second, std::move(nodes)});
  return cuts;
}

std::uint64_t CheckpointStore::bytes_on_disk() const {
  std::uint64_t bytes = 0;
  for (const auto& [path, file] : files_) bytes += file.bytes;
  return bytes;
}

bool CheckpointStore::is_writing() const {
  return std::ranges::any_of(snapshots_, [](const auto& kept) { return kept.second.on_disk == OnDisk::writing; });
}

void CheckpointStore::mark(const std::vector<Key>& keys, OnDisk on_disk) {
  for (const Key& key : keys) {
    if (const auto found = snapshots_.find(key); found != snapshots_.end()) found->second.on_disk = on_disk;
  }
}

void CheckpointStore::persist(Round cut, const std::vector<NodeId>& nodes, bool frees_room) {
  std::vector<Snapshot> snapshots;
  std::vector<Key> keys;
  for (const NodeId node : nodes) {
    const auto found = snapshots_.find({cut, node});
    if (found == snapshots_.end() || found->second.on_disk != OnDisk::no) continue;
    snapshots.push_back(found->second.snapshot);
    keys.push_back(found->first);
  }
  if (keys.empty()) return;
  std::uint64_t size = 0;
  for (const Snapshot& snapshot : snapshots) size += snapshot.bytes.size();
  const Booking booking = disk_.book(leaving_bytes_ > 0 ? size : 0, leaving_bytes_);
  if (!booking) return;
  mark(keys, OnDisk::writing);
  // A name is never used twice, so a torn file can only be one that nobody had counted on.
  const std::string path = path_for(run_, cut, loop_.random());
  const Buffers bundle = make_bundle(run_, snapshots);
  std::size_t bytes_of_cut = 0;
  for (auto kept = snapshots_.lower_bound({cut, 0}); kept != snapshots_.end() && kept->first.first == cut; ++kept)
    bytes_of_cut += kept->second.snapshot.bytes.size();
  most_bytes_of_a_cut_ = std::max(most_bytes_of_a_cut_, bytes_of_cut);
  write(path, bundle, 0, frees_room,
        [this, path, keys, booking, bytes = Buffer::total_size(bundle)](DiskResult result) {
          const bool full = result == DiskResult::full;
          full_until_ = full ? loop_.now() + kFullDiskMemory : Time{};
          mark(keys, full ? OnDisk::no : OnDisk::yes);
          if (full) return disk_.remove(path);
          files_[path] = {keys, bytes, keys.front().first};
          on_change_();
        });
}

// A large one goes in pieces, as background work. Synced all at once, it would hold up the logs' syncs.
// They are alike, so that the last does not pass for a small file, which may take the logs' last room.
void CheckpointStore::write(const std::string& path, Buffers rest, std::uint64_t offset, bool comes_first,
                            const Disk::Done& done) {
  const std::size_t left = Buffer::total_size(rest);
  const std::size_t size = left / ((left + kPieceBytes - 1) / kPieceBytes);
  const Buffers piece = Buffer::slice_of(rest, 0, size);
  rest = Buffer::slice_of(rest, size);
  if (offset > 0) throttle_.spend(size);
  const Disk::Done next = life_.guard([=, this](DiskResult result) {
    if (result != DiskResult::ok || rest.empty()) return done(result);
    throttle_.when_allowed(life_.guard([=, this] { write(path, rest, offset + size, comes_first, done); }));
  });
  if (comes_first) return disk_.write_in_kept_room(path, offset, piece, next);
  disk_.write_leaving_room(path, offset, piece, next);
}

void CheckpointStore::drop(const std::function<bool(const Snapshot&, bool on_disk)>& obsolete,
                           const std::function<bool(Round cut)>& is_wanted) {
  std::erase_if(snapshots_,
                [&](const auto& entry) { return obsolete(entry.second.snapshot, entry.second.on_disk != OnDisk::no); });
  std::erase_if(spoiled_, [&](const auto& entry) { return obsolete({entry.second, entry.first}, true); });
  std::erase_if(files_, [&](const auto& file) {
    if (std::ranges::any_of(file.second.keys, [&](const Key& key) { return snapshots_.contains(key); })) return false;
    if (file.second.is_unread && is_wanted(file.second.cut)) return false;
    disk_.remove(file.first);
    return true;
  });
}

}  // namespace tidelock
