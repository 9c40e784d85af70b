#include "world/drive.hpp"

#include <utility>

namespace tidelock::sim {

std::vector<std::string> Drive::paths(std::string_view prefix) const {
  std::vector<std::string> found;
  for (auto it = names_.lower_bound(prefix); it != names_.end() && it->first.starts_with(prefix); ++it) {
    if (it->second.file) found.push_back(it->first);
  }
  return found;
}

Drive::FilePtr Drive::find(const std::string& path) const {
  const auto it = names_.find(path);
  return it == names_.end() ? nullptr : it->second.file;
}

std::optional<std::string_view> Drive::visible(const std::string& path) const {
  if (const FilePtr file = find(path)) return file->visible;
  return std::nullopt;
}

std::optional<std::string_view> Drive::durable(const std::string& path) const {
  const auto it = names_.find(path);
  if (it == names_.end()) return std::nullopt;
  const Name& name = it->second;
  if (!name.file || std::ranges::count(name.earlier, nullptr) > 0) return std::nullopt;
  return (name.earlier.empty() ? name.file : name.earlier.front())->durable;
}

void Drive::point(Name& name, FilePtr file) {
  if (name.file) {
    name.file->named = false;
    used_bytes_ -= name.file->visible.size();
  }
  if (file) {
    file->named = true;
    used_bytes_ += file->visible.size();
  }
  name.earlier.push_back(std::exchange(name.file, std::move(file)));
}

bool Drive::write(File& file, std::uint64_t offset, std::string_view bytes) {
  const std::uint64_t end = std::min(offset + bytes.size(), file.visible.size() + free_bytes());
  if (end <= offset) return bytes.empty();
  if (end > file.visible.size()) {
    if (file.named) used_bytes_ += end - file.visible.size();
    file.visible.resize(end);
  }
  bytes.copy(&file.visible[offset], end - offset);
  return end == offset + bytes.size();
}

bool Drive::sync_fails() {
  if (syncs_to_fail_ == 0) return false;
  const bool fails = sound_syncs_first_ == 0;
  --(fails ? syncs_to_fail_ : sound_syncs_first_);
  return fails;
}

// Only this range: the interface promises nothing about the file's other writes.
void Drive::sync(File& file, std::uint64_t offset, std::size_t size) {
  if (size == 0) return;
  file.durable.resize(std::max(file.durable.size(), offset + size));
  file.visible.copy(&file.durable[offset], size, offset);
}

void Drive::forget(File& file, std::uint64_t offset, std::size_t size) {
  for (std::uint64_t at = offset; at < offset + size; ++at) {
    file.visible[at] = at < file.durable.size() ? file.durable[at] : '\0';
  }
}

void Drive::tear(File& file) {
  if (file.visible == file.durable) return;
  static constexpr double kSurvivalChances[] = {0, 0.5, 0.9, 1};
  const double survival = random_.pick(kSurvivalChances);
  const std::uint64_t sizes[] = {file.durable.size(), random_.between(file.durable.size(), file.visible.size()),
                                 file.visible.size()};
  const std::uint64_t size = random_.pick(sizes);
  file.durable.resize(size);
  for (std::uint64_t at = 0; at < size; at += weather_.sector_bytes) {
    if (random_.chance(survival)) sync(file, at, std::min(weather_.sector_bytes, size - at));
  }
  file.visible = file.durable;
}

void Drive::cut_power() {
  for (auto& [path, name] : names_) {
    point(name, nullptr);
    const FilePtr survivor = random_.pick(name.earlier);
    if (survivor) tear(*survivor);
    point(name, survivor);
    name.earlier.clear();
  }
}

void Drive::flip_bit(const std::string& path, std::uint64_t bit) {
  const FilePtr file = find(path);
  TL_ASSERT(file && bit / 8 < file->visible.size());
  for (std::string* bytes : {&file->visible, &file->durable}) {
    if (bit / 8 < bytes->size()) (*bytes)[bit / 8] ^= static_cast<char>(1 << bit % 8);
  }
}

std::optional<std::string> Drive::flip_random_bit(std::string_view prefix) {
  std::vector<std::string> candidates = paths(prefix);
  std::erase_if(candidates, [&](const std::string& path) { return visible(path)->empty(); });
  if (candidates.empty()) return std::nullopt;
  const std::string& path = random_.pick(candidates);
  flip_bit(path, random_.below(8 * visible(path)->size()));
  return path;
}

void Drive::settle_removals() {
  for (auto& [path, name] : names_) {
    if (!name.file || name.removals > 0) std::ranges::fill(name.earlier, nullptr);
  }
}

Drive::Image Drive::snapshot() const {
  Image image;
  for (const std::string& path : paths()) {
    if (const auto bytes = durable(path)) image.emplace(path, *bytes);
  }
  return image;
}

void Drive::plant(const std::string& path, std::string_view bytes) {
  const auto file = std::make_shared<File>();
  file->durable = file->visible = bytes;
  point(names_[path], file);
  names_[path].earlier.clear();
}

void Drive::restore(const Image& image) {
  for (auto& [path, name] : names_) point(name, nullptr);
  for (const auto& [path, bytes] : image) point(names_[path], std::make_shared<File>(File{bytes, bytes}));
  for (auto& [path, name] : names_) name.earlier.clear();
}

}  // namespace tidelock::sim
