#include "linux/streams/sample_ring.hpp"

#include <sys/mman.h>
#include <sys/stat.h>

#include <bit>
#include <cmath>

namespace tidelock {
namespace {

constexpr std::uint64_t kFormat = 0x31'67'6e'69'72'6c'74;  // "tlring1"
constexpr std::uint64_t kPageBytes = 4096;
constexpr double kBlocksPerSecond = 64;
constexpr double kLeastSeconds = 2;  // For which samples stay while they are being written to the disk.
constexpr double kSlackSeconds = 1;  // For the service to make room.
constexpr double kMostBytes = 64e9;
constexpr std::uint64_t kBytesPerEntry = 8192;

// 0 unless the folder above it is this user's too, since anybody may take a name in /dev/shm that has become free.
ino_t own_folder_of(const std::filesystem::path& ring) {
  struct stat status {};
  if (lstat(ring.parent_path().parent_path().c_str(), &status) < 0 || status.st_uid != geteuid()) return 0;
  return lstat(ring.parent_path().c_str(), &status) == 0 ? status.st_ino : 0;
}

struct flock whole_file() {
  return {.l_type = F_WRLCK, .l_whence = SEEK_SET};
}

}  // namespace

struct SampleRing::Header {
  struct Shape {
    std::uint64_t format = kFormat;
    std::uint64_t entries = 0;
    std::uint64_t blocks_at = 0;  // In the file.
    std::uint64_t block_bytes = 0;
    std::uint64_t blocks = 0;
    std::uint64_t warm_blocks = 0;  // The memory of later ones is given back after each use.
    std::uint64_t slack_blocks = 0;
  } shape;
  std::atomic<std::uint64_t> first, end, shelved_end, dropped_bytes, settled;
  std::atomic<Time> pulse_at, heard_at;
  std::atomic<int> pid;
  std::atomic<bool> is_hearing;
  std::atomic<Duration> hold;
  std::atomic<bool> awaits_disk;
  std::atomic<std::uint64_t> opening;
};

struct SampleRing::Entry {
  std::atomic<std::uint64_t> first, end, offset;
  std::atomic<Time> begun_at;
};

std::unique_ptr<SampleRing> SampleRing::find(const std::filesystem::path& path) {
  Fd file(open(path.c_str(), O_RDWR | O_CLOEXEC));
  if (!file && errno == ENOENT) return nullptr;
  or_fail(file.get(), "open " + path.string());
  std::uint64_t format = 0;
  if (pread(file.get(), &format, sizeof format, 0) < 0 || format != kFormat)
    throw Failure(path.string() + " was made by another release; stop `tidelock receivers` and the agent together");
  return std::unique_ptr<SampleRing>(new SampleRing(std::move(file)));
}

SampleRing::SampleRing(Fd file) : file_(std::move(file)) {
  const auto size = static_cast<std::size_t>(or_fail(lseek(file_.get(), 0, SEEK_END), "measure a stream's ring"));
  void* start = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, file_.get(), 0);
  if (start == MAP_FAILED) or_fail(-1, "map a stream's ring");
  madvise(start, size, MADV_DONTDUMP);
  memory_ = {static_cast<std::byte*>(start), size};
  header_ = static_cast<Header*>(start);
}

SampleRing::~SampleRing() { munmap(memory_.data(), memory_.size()); }

SampleRing::Entry& SampleRing::entry(std::uint64_t number) const {
  return reinterpret_cast<Entry*>(&memory_[kPageBytes])[number % header_->shape.entries];
}

bool SampleRing::is_deleted() const {
  struct stat status {};
  return fstat(file_.get(), &status) == 0 && status.st_nlink == 0;
}

bool SampleRing::try_lock() const {
  struct flock lock = whole_file();
  return fcntl(file_.get(), F_OFD_SETLK, &lock) == 0;
}

int SampleRing::writer() const {
  struct flock lock = whole_file();
  return fcntl(file_.get(), F_OFD_GETLK, &lock) == 0 && lock.l_type == F_UNLCK ? 0 : header_->pid.load();
}

// In the opposite order to that in which they are written, so that `at` vouches for the rest.
Duration SampleRing::hold() const { return header_->hold; }

SampleRing::Pulse SampleRing::pulse() const {
  return {header_->pulse_at, header_->heard_at, header_->settled, header_->is_hearing, header_->opening};
}

std::uint64_t SampleRing::first() const { return header_->first; }
std::uint64_t SampleRing::shelved_end() const { return header_->shelved_end; }
bool SampleRing::awaits_disk() const { return header_->awaits_disk; }
void SampleRing::set_awaits_disk(bool awaits) { header_->awaits_disk = awaits; }
std::uint64_t SampleRing::dropped_bytes() const { return header_->dropped_bytes; }
void SampleRing::count_dropped(std::uint64_t bytes) { header_->dropped_bytes += bytes; }

std::vector<SampleRing::Stretch> SampleRing::stretches() const {
  std::vector<Stretch> found;
  for (std::uint64_t number = header_->first, end = header_->end; number < end; ++number) {
    const Entry& each = entry(number);
    found.push_back({number, {each.first, each.end}, each.offset, each.begun_at});
  }
  found.erase(found.begin(), std::ranges::lower_bound(found, first(), {}, &Stretch::number));
  return found;
}

std::vector<SampleSpan> SampleRing::copy(const ByteSet& wanted) const {
  for (;;) {
    std::vector<Stretch> all = stretches();
    std::erase_if(all, [&](const Stretch& stretch) { return !wanted.overlaps(stretch.span); });
    ByteSet held;
    for (const Stretch& stretch : all) held.add(stretch.span);
    held = held.within(wanted);
    std::vector<std::vector<const Stretch*>> sources(held.runs().size());  // By run.
    for (const Stretch& stretch : all) {
      auto run = std::ranges::upper_bound(held.runs(), stretch.span.first, {}, &ByteSpan::end);
      for (; run != held.runs().end() && run->first < stretch.span.end; ++run)
        sources[run - held.runs().begin()].push_back(&stretch);
    }
    std::vector<SampleSpan> spans;
    for (const ByteSpan run : held.runs()) {
      const auto fill = [&](std::span<std::byte> to) {
        for (const Stretch* stretch : sources[spans.size()]) {
          const ByteSpan part = stretch->span.within(run);
          const std::uint64_t from = header_->shape.blocks_at + stretch->offset + (part.first - stretch->span.first);
          // Through the mapping, each reader would fault every page of a backlog in, and be charged for it again.
          const ssize_t got = pread(file_.get(), &to[part.first - run.first], part.count(), static_cast<off_t>(from));
          if (std::cmp_not_equal(or_fail(got, "read a stream's ring"), part.count()))
            throw Failure("a stream's ring has been cut short");
        }
      };
      spans.push_back({run.first, Buffer::build(run.count(), fill)});
    }
    // An update, so that no read of the samples can be moved past it.
    if (all.empty() || header_->first.fetch_add(0) <= all.front().number) return spans;
  }
}

bool SampleRing::is_nearly_full(std::span<const Stretch> kept) const {
  const Header::Shape& shape = header_->shape;
  const auto blocks = static_cast<std::uint64_t>(
      std::ranges::count_if(kept, [&](const Stretch& stretch) { return stretch.offset % shape.block_bytes == 0; }));
  return blocks + shape.slack_blocks / 2 > shape.blocks || kept.size() > shape.entries / 8 * 7;
}

void SampleRing::release_before(std::uint64_t number, bool any_is_shelved) {
  if (any_is_shelved) header_->shelved_end = number;
  header_->first = number;
}

void SampleRing::free_blocks(std::uint64_t first, std::uint64_t count) const {
  const Header::Shape& shape = header_->shape;
  fallocate(file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
            static_cast<off_t>(shape.blocks_at + first * shape.block_bytes),
            static_cast<off_t>(count * shape.block_bytes));
}

void SampleRing::shed_memory() {
  if (!try_lock()) return;
  header_->pid = 0;
  if (header_->first == header_->end) free_blocks(0, header_->shape.blocks);
  struct flock lock = whole_file();
  lock.l_type = F_UNLCK;
  fcntl(file_.get(), F_OFD_SETLK, &lock);
}

SampleRingWriter::SampleRingWriter(const std::filesystem::path& path, double bytes_per_s, Duration hold)
    : path_(path), bytes_per_s_(bytes_per_s), folder_(own_folder_of(path)), ring_(SampleRing::find(path)) {
  if (!ring_) {
    SampleRing::Header::Shape shape;
    shape.block_bytes = std::clamp<std::uint64_t>(
        std::bit_floor(static_cast<std::uint64_t>(bytes_per_s / kBlocksPerSecond)), kPageBytes, 2 * kMiB);
    const auto blocks_in = [&](double seconds) {
      const double bytes = std::min(seconds * bytes_per_s, kMostBytes);
      return 2 + static_cast<std::uint64_t>(bytes / static_cast<double>(shape.block_bytes));
    };
    shape.warm_blocks = blocks_in(kLeastSeconds);
    shape.slack_blocks = blocks_in(kSlackSeconds);
    shape.blocks = blocks_in(std::max(to_seconds(hold), kLeastSeconds)) + shape.slack_blocks;
    shape.entries = 1024 + 2 * shape.blocks + shape.blocks * shape.block_bytes / kBytesPerEntry;
    shape.blocks_at = (2 + shape.entries * sizeof(SampleRing::Entry) / kPageBytes) * kPageBytes;
    const std::string action = "make " + path.string();
    const Fd file(or_fail(open(path.parent_path().c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0600), action));
    or_fail(ftruncate(file.get(), static_cast<off_t>(shape.blocks_at + shape.blocks * shape.block_bytes)), action);
    or_fail(fallocate(file.get(), 0, 0, static_cast<off_t>(shape.blocks_at)), action);
    or_fail(pwrite(file.get(), &shape, sizeof shape, 0), action);
    const std::string name = "/proc/self/fd/" + std::to_string(file.get());
    or_fail(linkat(AT_FDCWD, name.c_str(), AT_FDCWD, path.c_str(), AT_SYMLINK_FOLLOW), action);
    ring_ = SampleRing::find(path);
  }
  if (!ring_ || !ring_->try_lock()) throw Failure("another receiver is writing this stream");
  SampleRing::Header& header = *ring_->header_;
  header.pulse_at = Time{};
  header.hold = hold;
  header.pid = getpid();
  reclaimed_end_ = header.first;
  std::set<std::uint64_t> used;
  for (std::uint64_t number = reclaimed_end_; number < header.end; ++number)
    used.insert(ring_->entry(number).offset / header.shape.block_bytes);
  for (; !used.empty() && first_unused_ <= *used.rbegin(); ++first_unused_) {
    if (!used.contains(first_unused_)) free_.insert(first_unused_);
  }
}

void SampleRingWriter::renew_if_deleted() {
  if (!ring_->is_deleted()) return;
  if (const ino_t folder = own_folder_of(path_); folder == 0 || folder == folder_) return;
  try {
    SampleRingWriter next(path_, bytes_per_s_, ring_->hold());
    for (const SampleRing::Stretch& stretch : ring_->stretches()) {
      const ByteView values =
          ring_->memory_.subspan(ring_->header_->shape.blocks_at + stretch.offset, stretch.span.count());
      next.ring_->count_dropped(values.size() - next.add(stretch.span.first, values, stretch.begun_at));
    }
    next.ring_->count_dropped(ring_->dropped_bytes());
    *this = std::move(next);
  } catch (const Failure&) {  // NOLINT(*empty-catch): the old ring serves until the next try.
  }
}

// A block is free once the last stretch in it has been released. The newest is not, while the ring has a writer.
void SampleRingWriter::reclaim() {
  const SampleRing::Header& header = *ring_->header_;
  const auto block_of = [&](std::uint64_t number) { return ring_->entry(number).offset / header.shape.block_bytes; };
  for (const std::uint64_t first = header.first; reclaimed_end_ < first; ++reclaimed_end_) {
    const std::uint64_t block = block_of(reclaimed_end_);
    if (reclaimed_end_ + 1 < header.end && block_of(reclaimed_end_ + 1) == block) continue;
    free_.insert(block);
    if (block >= header.shape.warm_blocks) ring_->free_blocks(block, 1);
  }
}

// Its memory is asked for first, since a write to a full /dev/shm would be SIGBUS.
bool SampleRingWriter::take_block() {
  const SampleRing::Header::Shape& shape = ring_->header_->shape;
  const std::uint64_t block = free_.empty() ? first_unused_ : *free_.begin();
  const auto at = static_cast<off_t>(shape.blocks_at + block * shape.block_bytes);
  if (block == shape.blocks || fallocate(ring_->file_.get(), 0, at, static_cast<off_t>(shape.block_bytes)) < 0)
    return false;
  if (free_.erase(block) == 0) ++first_unused_;
  offset_ = block * shape.block_bytes;
  room_ = shape.block_bytes;
  return true;
}

std::size_t SampleRingWriter::add(Round first, ByteView values, Time now) {
  SampleRing::Header& header = *ring_->header_;
  std::size_t added = 0;
  while (added < values.size()) {
    const std::uint64_t end = header.end;
    const bool follows_on = room_ > 0 && ring_->entry(end - 1).end == first + added;
    if (!follows_on) reclaim();
    if (!follows_on && (end - reclaimed_end_ == header.shape.entries || (room_ == 0 && !take_block()))) break;
    const ByteView part = values.subspan(added, std::min<std::size_t>(room_, values.size() - added));
    copy_bytes(part, &ring_->memory_[header.shape.blocks_at + offset_]);
    SampleRing::Entry& entry = ring_->entry(follows_on ? end - 1 : end);
    entry.end.store(first + added + part.size(), std::memory_order_release);
    if (!follows_on) {
      entry.first = first + added;
      entry.offset = offset_;
      entry.begun_at = now;
      header.end = end + 1;
    }
    added += part.size();
    offset_ += part.size();
    room_ -= part.size();
  }
  return added;
}

void SampleRingWriter::tell(const SampleRing::Pulse& pulse) {
  SampleRing::Header& header = *ring_->header_;
  header.opening = pulse.opening;
  header.is_hearing = pulse.is_hearing;
  header.settled = pulse.settled;
  header.heard_at = pulse.heard_at;
  header.pulse_at = pulse.at;
}

}  // namespace tidelock
