#include "checkpoint/stretch_store.hpp"

#include <fmt/format.h>

#include <charconv>

#include "checkpoint/bundle.hpp"

namespace tidelock {
namespace {

constexpr std::size_t kMostWrites = 32;
constexpr Duration kScrubPause = 2s;
constexpr double kScrubBytesPerS = 2e6;

std::vector<NodeId> nodes_of(const std::vector<Snapshot>& records) {
  std::vector<NodeId> nodes;
  nodes.reserve(records.size());
  for (const Snapshot& record : records) nodes.push_back(record.node);
  return nodes;
}

std::uint32_t group_of(const std::vector<NodeId>& nodes) { return checksum(std::as_bytes(std::span(nodes))); }

}  // namespace

StretchStore::StretchStore(Loop& loop, Disk& disk, RunId run, Task on_loaded)
    : loop_(loop), disk_(disk), run_(run), on_loaded_(std::move(on_loaded)) {
  std::map<Group, std::vector<File>> found;
  for (const auto& [name, size] : disk.list(folder(run))) {
    File file;
    const char* const end = name.data() + name.size();
    const char* const dash = std::from_chars(name.data(), end, file.first).ptr;
    std::from_chars(std::min(dash + 1, end), end, file.second, 16);
    if (folder(run) + "/" + name != path(file) || file.first >= kForever) continue;
    sizes_[file] = size;
    found[file.second].push_back(file);
  }
  unread_groups_ = found.size();
  for (auto& [group, files] : found) learn_group(std::move(files));
  // Each opening of a run starts somewhere else, or a long one's last files would never have their turn.
  if (!sizes_.empty()) scrubbed_last_ = std::next(sizes_.begin(), std::ptrdiff_t(loop.random() % sizes_.size()))->first;
  loop.after(kScrubPause, life_.guard([this] { scrub_next(); }));
}

std::string StretchStore::path(RunId run, File file) {
  return fmt::format("{}/{}-{:08x}.rec", folder(run), file.first, file.second);
}

std::string StretchStore::path_for(RunId run, const std::vector<Snapshot>& records) {
  return path(run, {stretch_of(records.front().cut), group_of(nodes_of(records))});
}

// One sound file shows which nodes all the others have. They are written whole or not at all.
void StretchStore::learn_group(std::vector<File> files) {
  if (files.empty()) return --unread_groups_ == 0 ? on_loaded_() : void();
  const File file = files.back();
  disk_.read(path(file), 0, sizes_[file], life_.guard([this, file, files](const Buffer& bundle) mutable {
    const std::vector<NodeId> nodes = nodes_of(open_bundle(run_, bundle));
    if (nodes.empty() || group_of(nodes) != file.second) {
      files.pop_back();
      return learn_group(std::move(files));
    }
    groups_[file.second] = nodes;
    RoundSet stretches;
    std::ranges::sort(files);
    for (const auto& [id, group] : files) stretches.add({id, id + 1});
    for (const NodeId node : nodes) sound_[node].add(stretches);
    learn_group({});
  }));
}

bool StretchStore::has(StretchId id, NodeId node) const {
  return writing_.contains({id, node}) || (sound_.contains(node) && sound_.at(node).covers({id, id + 1}));
}

std::vector<StoredStretches> StretchStore::inventory() const {
  std::vector<StoredStretches> all;
  for (const auto& [node, stretches] : sound_) {
    if (stretches.empty()) continue;
    const auto same = std::ranges::find(all, stretches, &StoredStretches::stretches);
    (same == all.end() ? all.emplace_back(StoredStretches{{}, stretches}) : *same).nodes.push_back(node);
  }
  return all;
}

void StretchStore::note(StretchId id, NodeId node, bool sound) {
  sound ? sound_[node].add({id, id + 1}) : sound_[node].remove({id, id + 1});
}

void StretchStore::add(std::vector<Snapshot> records) {
  std::erase_if(records, [&](const Snapshot& record) { return has(stretch_of(record.cut), record.node); });
  if (records.empty() || writes_ >= kMostWrites || !loaded()) return;
  std::ranges::sort(records, {}, &Snapshot::node);
  const std::vector<NodeId> nodes = nodes_of(records);
  const File file{stretch_of(records[0].cut), group_of(nodes)};
  if (groups_.try_emplace(file.second, nodes).first->second != nodes) return;
  const Buffers bundle = make_bundle(run_, records);
  last_bytes_ = Buffer::total_size(bundle);
  const Booking booking = disk_.book(leaving_bytes_ > 0 ? last_bytes_ : 0, leaving_bytes_);
  if (!booking) return;
  for (const NodeId node : nodes) writing_.emplace(file.first, node);
  ++writes_;
  disk_.replace(path(file), bundle, life_.guard([this, file, booking, size = last_bytes_](DiskResult result) {
    --writes_;
    for (const NodeId node : groups_.at(file.second)) writing_.erase({file.first, node});
    if (result != DiskResult::ok) return;
    sizes_[file] = size;
    for (const NodeId node : groups_.at(file.second)) note(file.first, node, true);
  }));
}

// What is damaged leaves the inventory, and so is fetched again.
void StretchStore::read_file(File file, bool afresh, std::function<void(std::vector<Snapshot>)> done) {
  const auto inspect = life_.guard([this, file, done = std::move(done)](const Buffer& bundle) {
    std::vector<Snapshot> records = open_bundle(run_, bundle);
    std::erase_if(records, [&](const Snapshot& record) { return record.cut != record_key(file.first); });
    // None of the group's files may have been readable at first.
    const std::vector<NodeId> nodes = nodes_of(records);
    if (!nodes.empty() && group_of(nodes) == file.second) groups_.try_emplace(file.second, nodes);
    if (sizes_.contains(file) && groups_.contains(file.second)) {
      for (const NodeId node : groups_.at(file.second))
        note(file.first, node, std::ranges::count(records, node, &Snapshot::node) > 0);
    }
    done(std::move(records));
  });
  afresh ? disk_.read_afresh(path(file), 0, sizes_.at(file), inspect)
         : disk_.read(path(file), 0, sizes_.at(file), inspect);
}

void StretchStore::read(StretchId id, const std::vector<NodeId>& nodes,
                        std::function<void(std::vector<Snapshot>)> done) {
  struct Reading {
    std::set<NodeId> wanted;
    std::vector<Snapshot> found;
    std::size_t files = 1;
  };
  const auto reading = std::make_shared<Reading>(Reading{{nodes.begin(), nodes.end()}});
  const auto take = [reading, done = std::move(done)](const std::vector<Snapshot>& records) {
    for (const Snapshot& record : records) {
      if (reading->wanted.erase(record.node) > 0) reading->found.push_back(record);
    }
    if (--reading->files == 0) done(std::move(reading->found));
  };
  const auto is_wanted = [&](NodeId node) { return reading->wanted.contains(node); };
  for (auto file = sizes_.lower_bound({id, 0}); file != sizes_.end() && file->first.first == id; ++file) {
    const auto group = groups_.find(file->first.second);
    if (group == groups_.end() || std::ranges::none_of(group->second, is_wanted)) continue;
    ++reading->files;
    read_file(file->first, false, take);
  }
  take({});
}

void StretchStore::keep_only(const RoundSet& stretches) {
  if (!loaded()) return;
  const RoundSet unwanted = stretches.missing({0, kForever});
  for (const Rounds run : unwanted.runs()) {
    auto file = sizes_.lower_bound({run.first, 0});
    for (; file != sizes_.end() && file->first.first < run.end; file = sizes_.erase(file))
      disk_.remove(path(file->first));
  }
  for (auto& [node, sound] : sound_) sound.remove(unwanted);
}

void StretchStore::scrub_next() {
  auto file = sizes_.upper_bound(scrubbed_last_);
  if (file == sizes_.end()) file = sizes_.begin();
  if (file == sizes_.end() || !loaded()) return loop_.after(kScrubPause, life_.guard([this] { scrub_next(); }));
  const Duration pause = kScrubPause + from_seconds(static_cast<double>(file->second) / kScrubBytesPerS);
  read_file(scrubbed_last_ = file->first, true,
            [this, pause](const auto&) { loop_.after(pause, life_.guard([this] { scrub_next(); })); });
}

}  // namespace tidelock
