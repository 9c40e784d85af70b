#include "linux/streams/shelf.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <charconv>
#include <sstream>

#include "core/checksum.hpp"
#include "core/codec.hpp"
#include "linux/disk/folder.hpp"
#include "linux/disk/listing.hpp"

namespace tidelock {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kDigits = 8;
constexpr std::string_view kDamaged = ".damaged";
constexpr std::size_t kPiecesInMemory = 3;

bool is_piece(const std::string& name) {
  return std::ranges::count(name, '-') >= 2 && name.find_first_not_of("0123456789abcdef-") == std::string::npos;
}

bool have_any_in_common(const ByteSet& bytes, const ByteSet& piece) {
  return bytes.overlaps(hull_of(piece)) &&
         std::ranges::any_of(piece.runs(), [&](ByteSpan run) { return bytes.overlaps(run); });
}

std::string name_for(const ByteSet& bytes) {
  return fmt::format("{}-{}-{}", bytes.next(0), bytes.end(), bytes.count());
}

std::size_t index_size_in(const Buffer& file) {
  std::size_t size = 0;
  if (file.size() >= 2 * kDigits) std::from_chars(&file.text()[kDigits], &file.text()[kDigits] + kDigits, size, 16);
  return size;
}

// Only a piece with gaps has to be opened for that. Its name bears the index out. Nothing if it is damaged.
ByteSet index_of(const Folder& folder, const std::string& name) {
  ByteSet whole;
  ByteSpan span;
  char dash = 0;
  if (std::istringstream(name) >> span.first >> dash >> span.end) whole.add(span);
  if (name == name_for(whole)) return whole;
  const Buffer index = folder.read(name, 2 * kDigits, index_size_in(folder.read(name, 0, 2 * kDigits)));
  try {
    const auto bytes = decode<ByteSet>(index);
    const bool is_of_a_spool = name.find(fmt::format("-{}-{}-", bytes.next(0), bytes.end())) != std::string::npos;
    return name == name_for(bytes) || is_of_a_spool ? bytes : ByteSet();
  } catch (const std::runtime_error&) {
    return {};
  }
}

// None if it is damaged.
std::vector<SampleSpan> samples_in(const Buffer& file) {
  if (file.size() < 2 * kDigits ||
      !file.text().starts_with(fmt::format("{:08x}", checksum(file.slice(kDigits).view()))))
    return {};
  const auto index = decode<ByteSet>(file.slice(2 * kDigits, index_size_in(file)));
  Buffer rest = file.slice(2 * kDigits + index_size_in(file));
  std::vector<SampleSpan> spans;
  for (const ByteSpan run : index.runs()) {
    spans.push_back({run.first, rest.slice(0, run.count())});
    rest = rest.slice(run.count());
  }
  return spans;
}

}  // namespace

ByteSet bytes_of(const std::vector<SampleSpan>& spans) {
  ByteSet bytes;
  for (const SampleSpan& span : spans) bytes.add({span.first, span.first + span.values.size()});
  return bytes;
}

ByteSet StreamShelf::bytes(ByteSpan within) const {
  const std::lock_guard lock(mutex_);
  return bytes_.within(within);
}

Outline StreamShelf::outline(Round from) const {
  const std::lock_guard lock(mutex_);
  return outline_of(bytes_, from);
}

std::string StreamShelf::damage() const {
  const std::lock_guard lock(mutex_);
  return damage_;
}

StreamShelf::Pieces StreamShelf::pieces_if(const std::function<bool(const ByteSet&)>& test) const {
  const std::lock_guard lock(mutex_);
  Pieces found;
  for (const auto& piece : pieces_) {
    if (test(*piece.second)) found.insert(piece);
  }
  return found;
}

void StreamShelf::change(const Pieces& added, const Pieces& removed) {
  const std::lock_guard lock(mutex_);
  ByteSet touched;  // Other pieces may have some of these bytes too.
  for (const auto& [name, bytes] : removed) {
    pieces_.erase(name);
    touched.add(hull_of(*bytes));
  }
  pieces_.insert(added.begin(), added.end());
  std::vector<ByteSpan> runs;
  for (const auto& [name, bytes] : touched.empty() ? added : pieces_) {
    if (added.contains(name) || touched.overlaps(hull_of(*bytes)))
      runs.insert(runs.end(), bytes->runs().begin(), bytes->runs().end());
  }
  std::ranges::sort(runs, {}, &ByteSpan::first);
  ByteSet more;
  for (const ByteSpan run : runs) more.add(run);
  if (!touched.empty()) bytes_.remove(touched);
  bytes_.add(more);
}

void StreamShelf::list() {
  const std::lock_guard lock(reading_);
  Pieces gone = pieces_if([](const ByteSet&) { return true; });
  Pieces found;
  std::optional<Folder> folder;
  const std::vector<fs::directory_entry> entries = list_entries(folder_);
  damaged_.clear();
  for (const fs::directory_entry& entry : entries) {
    const std::string name = entry.path().filename();
    if (!name.starts_with(prefix_)) continue;
    if (name.ends_with(kDamaged)) damaged_.insert(name.substr(0, name.size() - kDamaged.size()));
    if (!is_piece(name) || gone.erase(name) > 0) continue;
    if (!folder) folder.emplace(folder_);
    if (ByteSet bytes = index_of(*folder, name); !bytes.empty()) {
      found[name] = std::make_shared<const ByteSet>(std::move(bytes));
    } else {
      set_aside(name);
    }
  }
  change(found, gone);
  describe_damage();
}

// A piece that has gone was spent.
void StreamShelf::set_aside(const std::string& name) {
  const std::string path = folder_ / name;
  if (rename(path.c_str(), (path + std::string(kDamaged)).c_str()) == 0) {
    spdlog::error("the file {} of a receiver's samples is damaged, and has been set aside", path);
  } else if (errno == ENOENT) {
    return;
  }
  damaged_.insert(name);
}

void StreamShelf::describe_damage() {
  const std::lock_guard lock(mutex_);
  damage_.clear();
  if (damaged_.empty()) return;
  damage_ = fmt::format("the file {} of its samples is damaged", (folder_ / *damaged_.begin()).string());
  if (damaged_.size() > 1) damage_ += fmt::format(", and so are {} more", damaged_.size() - 1);
}

const std::vector<SampleSpan>& StreamShelf::load(const std::string& name) {
  for (const auto& [each, spans] : read_pieces_) {
    if (each == name) return spans;
  }
  if (read_pieces_.size() == kPiecesInMemory) read_pieces_.pop_front();
  const Buffer file = fs::exists(folder_) ? Folder(folder_).read(name, 0, SIZE_MAX) : Buffer();
  return read_pieces_.emplace_back(name, samples_in(file)).second;
}

std::vector<SampleSpan> StreamShelf::read(const ByteSet& wanted) {
  const std::lock_guard lock(reading_);
  std::vector<SampleSpan> found;
  ByteSet lacking = wanted;
  for (const auto& [name, bytes] : pieces_if([&](const ByteSet& each) { return have_any_in_common(wanted, each); })) {
    const std::vector<SampleSpan>& spans = load(name);
    for (const SampleSpan& span : spans) {
      const ByteSet parts = lacking.within({span.first, span.first + span.values.size()});
      for (const ByteSpan part : parts.runs())
        found.push_back({part.first, span.values.slice(part.first - span.first, part.count())});
    }
    const ByteSet loaded = bytes_of(spans);
    lacking.remove(loaded);
    if (loaded == *bytes) continue;
    change({}, {{name, bytes}});
    std::erase_if(read_pieces_, [&, &damaged = name](const auto& each) { return each.first == damaged; });
    set_aside(name);
    describe_damage();
  }
  return found;
}

void StreamShelf::forget_read_pieces() {
  if (const std::unique_lock lock(reading_, std::try_to_lock); lock) read_pieces_.clear();
}

void StreamShelf::write(const std::vector<SampleSpan>& spans, std::uint64_t leaving_bytes) {
  const ByteSet bytes = bytes_of(spans);
  Buffers parts{{}, {}, encode(bytes)};
  parts[1] = Buffer(fmt::format("{:08x}", parts[2].size()));
  for (const SampleSpan& span : spans) parts.push_back(span.values);
  std::uint32_t sum = checksum(parts[1].view());
  for (const Buffer& part : std::span(parts).subspan(2)) sum = checksum(part.view(), sum);
  parts[0] = Buffer(fmt::format("{:08x}", sum));

  if (!fs::exists(folder_.parent_path())) throw Failure(folder_.parent_path().string() + " has gone");
  Folder folder(folder_);
  const std::string name = name_for(bytes);
  const bool fits = folder.free_bytes() >= Buffer::total_size(parts) + leaving_bytes;
  const DiskResult result = fits ? folder.replace(name, parts) : DiskResult::full;
  if (result != DiskResult::ok)
    throw Failure(folder_.string() + (result == DiskResult::full ? " has no room to spare" : " cannot be written"));
  folder.evict(name, Buffer::total_size(parts));
  change({{name, std::make_shared<const ByteSet>(bytes)}}, {});
}

void StreamShelf::remove_all_but(const ByteSet& needed) {
  const Pieces spent = pieces_if([&](const ByteSet& bytes) { return !have_any_in_common(needed, bytes); });
  change({}, spent);
  for (const auto& [name, bytes] : spent) unlink((folder_ / name).c_str());
}

}  // namespace tidelock
