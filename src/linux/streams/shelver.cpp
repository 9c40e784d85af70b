#include "linux/streams/shelver.hpp"

#include "linux/streams/stream_texts.hpp"

namespace tidelock {
namespace {

constexpr Duration kMoment = 1s;          // A failover is over by then, and so adds no load to the disks.
constexpr Duration kPiecePeriod = 100ms;  // While a feed waits. A power cut loses no more than this and one write.
constexpr Duration kDiskPeriod = 500ms;
constexpr int kMostWrites = 4;
constexpr std::uint64_t kMarginBytes = 256 * kMiB;

ByteSet first_piece_of(const ByteSet& bytes) {
  ByteSet piece;
  std::uint64_t room = kMostPieceBytes;
  for (auto run = bytes.runs().begin(); run != bytes.runs().end() && room > 0; ++run) {
    const std::uint64_t count = std::min(room, run->count());
    piece.add({run->first, run->first + count});
    room -= count;
  }
  return piece;
}

}  // namespace

Shelver::Shelver(Loop& loop, const StreamPlaces& places, StreamId stream)
    : loop_(loop),
      memory_(places.memory(stream)),
      shelf_(places.disk(stream)),
      patience_(kMoment),
      workers_(loop, "shelf", kMostWrites + 1) {
  needed_.add({0, kForever});
}

bool Shelver::is_done() const { return writes_ == 0 && (!has_samples_in_memory() || has_failed_finally_); }

void Shelver::tick() {
  if (auto found = !ring_ || ring_->is_deleted() ? SampleRing::find(memory_ / kRingFile) : nullptr)
    ring_ = std::move(found);
  // In this order: a ring with no writer does not grow, and a bookmark is set before the samples come.
  const bool has_writer = ring_ && ring_->writer() != 0;
  const std::vector<SampleRing::Stretch> all = ring_ ? ring_->stretches() : std::vector<SampleRing::Stretch>();
  read_bookmarks();
  tidy();
  if (!ring_) return;
  ByteSet in_ring;
  for (const SampleRing::Stretch& stretch : all) in_ring.add(stretch.span);
  const ByteSet saved = shelf_.bytes(hull_of(in_ring));
  std::span stretches(all);
  release(stretches, saved, has_writer);
  ring_->set_awaits_disk(!left_early_.empty());
  const bool is_idle = !has_writer && stretches.empty();
  if (!std::exchange(has_shed_, is_idle) && is_idle) ring_->shed_memory();

  const bool waits = !all.empty() && does_a_feed_wait(all.back().span.end);
  ByteSet unsaved;
  ByteSet old;
  for (const SampleRing::Stretch& stretch : stretches) {
    unsaved.add(stretch.span);
    if (loop_.now() - stretch.begun_at > (waits ? kPiecePeriod : patience_)) old.add(stretch.span);
  }
  unsaved = saved.missing(unsaved.within(needed_));
  unsaved.remove(writing_);
  // All that is there goes with the oldest, so that pieces are few.
  const bool is_due = !has_writer || !unsaved.within(old).empty() || ring_->is_nearly_full(stretches);
  due_ = is_due ? unsaved : due_.within(unsaved);
  const auto may_write = [&] {
    return trouble_.empty() ? writes_ < kMostWrites : writes_ == 0 && loop_.now() - wrote_at_ > kDiskPeriod;
  };
  while (is_listed_ && !due_.empty() && may_write()) write(first_piece_of(due_));
  if (unsaved.empty() && writes_ == 0) trouble_.clear();
}

// What cannot be read may want anything.
void Shelver::read_bookmarks() {
  std::optional<BookmarkFile> file;
  attempt([&] { file = BookmarkFile::parse(read_text(memory_ / BookmarkFile::kName).value_or("")); });
  if (file) needed_ = file->needed();
  if (file) bookmarks_ = std::move(file->bookmarks);
  if (!file) needed_.add({0, kForever});
}

// It still lacks samples that are older than the patience, and wants the next ones too.
bool Shelver::does_a_feed_wait(Round end) {
  const Time long_ago = loop_.now() - patience_;
  ends_.emplace_back(loop_.now(), end);
  while (ends_.size() > 1 && ends_[1].first < long_ago) ends_.pop_front();
  return ends_.front().first < long_ago && std::ranges::any_of(bookmarks_, [&](const Bookmark& mark) {
           return mark.wanted.end > end &&
                  shelf_.outline(mark.wanted.first).bytes.overlaps(mark.wanted.within({0, ends_.front().second}));
         });
}

void Shelver::release(std::span<const SampleRing::Stretch>& stretches, const ByteSet& saved, bool has_writer) {
  const bool disk_fails = !trouble_.empty() || (writes_ > 0 && loop_.now() - wrote_at_ > kMoment);
  for (; stretches.size() > (has_writer ? 1U : 0U); stretches = stretches.subspan(1)) {
    const ByteSet wanted = needed_.within(stretches.front().span);
    const std::uint64_t unsaved_bytes = saved.missing(wanted).count();
    if (unsaved_bytes > 0 && !(has_writer && disk_fails && ring_->is_nearly_full(stretches))) return;
    ring_->count_dropped(writing_.missing(saved.missing(wanted)).count());
    left_early_.add(writing_.within(saved.missing(wanted)));
    ring_->set_awaits_disk(!left_early_.empty());
    ring_->release_before(stretches.front().number + 1, !wanted.empty());
  }
}

void Shelver::write(const ByteSet& bytes) {
  const bool is_final = is_finishing_ && ring_->writer() == 0;
  const std::uint64_t claimed = std::strtoull(read_text(memory_ / ".." / kRoomFile).value_or("").c_str(), nullptr, 10);
  const std::uint64_t room = is_finishing_ ? 0 : claimed + kMarginBytes;
  std::vector<SampleSpan> copied = ring_->copy(bytes);  // It may throw, so nothing is noted before.
  due_.remove(bytes);
  writing_.add(bytes);
  if (writes_++ == 0) wrote_at_ = loop_.now();
  const auto work = [this, room, spans = std::move(copied)] { return attempt([&] { shelf_.write(spans, room); }); };
  workers_.submit(work, [this, bytes, is_final](const std::string& failure) {
    --writes_;
    has_failed_finally_ = is_final && !failure.empty();
    writing_.remove(bytes);
    wrote_at_ = loop_.now();
    trouble_ = failure.empty() ? "" : "cannot keep samples beyond --hold: " + failure;
    if (!failure.empty()) ring_->count_dropped(left_early_.within(bytes).within(needed_).count());
    left_early_.remove(bytes);
  });
}

void Shelver::tidy() {
  if (is_tidying_ || loop_.now() - tidied_at_ < kDiskPeriod || (is_listed_ && needed_.covers(shelf_.outline(0).bytes)))
    return;
  is_tidying_ = true;
  const auto work = [this, needed = needed_, is_listed = is_listed_] {
    return attempt([&] { is_listed ? shelf_.remove_all_but(needed) : shelf_.list(); });
  };
  workers_.submit(work, [this](const std::string& failure) {
    is_tidying_ = false;
    is_listed_ |= failure.empty();
    tidied_at_ = loop_.now();
    if (!failure.empty()) trouble_ = failure;
    has_failed_finally_ |= is_finishing_ && !is_listed_;
  });
}

}  // namespace tidelock
