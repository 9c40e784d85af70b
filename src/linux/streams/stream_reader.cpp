#include "linux/streams/stream_reader.hpp"

#include "linux/streams/stream_places.hpp"
#include "linux/streams/stream_texts.hpp"

namespace tidelock {
namespace {

constexpr Duration kLongestPulse = 250ms;
constexpr Duration kListingPeriod = 500ms;
constexpr int kRestPerListing = 20;  // A long wait leaves so many pieces that a listing takes a while.
constexpr Duration kRetry = 20ms;

// In order, and with neighbours as one.
std::vector<SampleSpan> joined(std::vector<SampleSpan> spans) {
  std::ranges::sort(spans, {}, &SampleSpan::first);
  const ByteSet bytes = bytes_of(spans);
  std::vector<SampleSpan> runs;
  auto next = spans.begin();
  for (const ByteSpan run : bytes.runs()) {
    Buffers parts;
    for (; next != spans.end() && next->first < run.end; ++next) parts.push_back(next->values);
    runs.push_back({run.first, Buffer::join(parts)});
  }
  return runs;
}

}  // namespace

StreamReader::StreamReader(Loop& loop, WorkerPool& workers, std::filesystem::path memory,
                           const std::filesystem::path& disk)
    : loop_(loop), workers_(workers), memory_(std::move(memory)), shelf_(std::make_shared<StreamShelf>(disk)) {
  shelf_->list();
  listed_misses_ = misses_;
}

ByteSet StreamReader::look_at_ring() {
  ByteSet held;
  if (!ring_) return held;
  const std::uint64_t first = ring_->first();
  const std::vector<SampleRing::Stretch> stretches = ring_->stretches();
  for (const SampleRing::Stretch& stretch : stretches) held.add(stretch.span);
  const std::uint64_t shelved_end = ring_->shelved_end();
  const std::uint64_t first_seen = stretches.empty() ? ring_->first() : stretches.front().number;
  if (std::min(shelved_end, first_seen) > seen_end_) ++misses_;
  seen_end_ = stretches.empty() ? first : stretches.back().number;
  seen_.add(held);
  seen_lately_.add(held);
  if (shelved_end == listed_shelved_end_) seen_ = held;
  if (misses_ != listed_misses_) list();
  return held;
}

StreamState StreamReader::look(bool is_open, const ByteSet& needed) {
  // Its word is taken before its samples are, so that it vouches for none that have not been seen.
  const int pid = ring_ ? ring_->writer() : 0;
  const SampleRing::Pulse pulse = ring_ ? ring_->pulse() : SampleRing::Pulse{};
  StreamState state{.reception = Reception::absent, .pid = pid, .held = look_at_ring(), .trouble = shelf_->damage()};
  const ByteSet shelved = shelf_->bytes();
  state.held.add(seen_.within(needed));
  state.held.add(shelved);
  state.is_from_disk = !shelved.within(needed).empty();
  state.hold = ring_ ? ring_->hold() : 0s;
  state.dropped_bytes = ring_ ? ring_->dropped_bytes() : 0;
  if (state.trouble.empty()) state.trouble = trouble_;

  const bool has_seen_all = misses_ == listed_misses_;
  if (has_seen_all) settled_ = pulse.settled;
  state.settled = settled_;
  if (pid != 0 && loop_.now() - pulse.at < kLongestPulse) {
    state.reception = pulse.is_hearing || !has_seen_all ? Reception::hearing : Reception::silent;
    state.silent_for = std::max<Duration>(0s, pulse.at - pulse.heard_at);
  } else if (pid == 0 && !is_open && has_seen_all) {
    state.reception = Reception::closed;
  }
  return state;
}

void StreamReader::tick() {
  if (!ring_) ring_ = SampleRing::find(memory_ / kRingFile);
  trouble_ = read_text(memory_ / kTroubleFile).value_or("");
  if (trouble_.empty() && ring_ && ring_->writer() != 0) trouble_ = read_text(memory_ / kComplaintFile).value_or("");
  look_at_ring();
  const bool may_have_changed = (ring_ && ring_->shelved_end() != listed_shelved_end_) || !shelf_->bytes().empty();
  if (may_have_changed && loop_.now() >= list_at_) list();
  if (loop_.now() - read_at_ > kListingPeriod) shelf_->forget_read_pieces();
}

void StreamReader::list() {
  if (std::exchange(is_listing_, true)) return;
  const std::uint64_t shelved_end = ring_ ? ring_->shelved_end() : 0;
  seen_lately_ = {};
  look_at_ring();
  const auto work = [shelf = shelf_] {
    try {
      shelf->list();
      return true;
    } catch (const std::exception&) {
      return false;
    }
  };
  workers_.submit(work, life_.guard([this, shelved_end, misses = misses_, began = loop_.now()](bool has_listed) {
    is_listing_ = false;
    list_at_ = loop_.now() + std::max(kListingPeriod, kRestPerListing * std::min(loop_.now() - began, kListingPeriod));
    if (!has_listed) return;
    seen_ = seen_lately_;
    listed_misses_ = misses;
    listed_shelved_end_ = shelved_end;
  }));
}

void StreamReader::read(ByteSpan span, std::function<void(std::vector<SampleSpan>)> done) {
  ByteSet wanted;
  wanted.add(span);
  std::vector<SampleSpan> found = ring_ ? ring_->copy(wanted) : std::vector<SampleSpan>();
  wanted.remove(bytes_of(found));
  if (!wanted.empty()) {
    const ByteSet in_ring = look_at_ring();
    ByteSet elsewhere = in_ring.missing(seen_);
    elsewhere.add(shelf_->bytes());
    if (misses_ == listed_misses_) wanted = wanted.within(elsewhere);
  }
  if (!wanted.empty()) return read_shelf(wanted, std::move(found), std::move(done));
  loop_.post([found = std::move(found), done = std::move(done)]() mutable { done(std::move(found)); });
}

// A process that lacks descriptors or memory tries again, since to answer with less would be to deny the samples.
void StreamReader::read_shelf(const ByteSet& lacking, std::vector<SampleSpan> found,
                              std::function<void(std::vector<SampleSpan>)> done) {
  read_at_ = loop_.now();
  const auto work = [shelf = shelf_, lacking, found]() -> std::optional<std::vector<SampleSpan>> {
    try {
      if (!shelf->bytes().covers(lacking)) shelf->list();
      std::vector<SampleSpan> all = shelf->read(lacking);
      all.insert(all.end(), found.begin(), found.end());
      return joined(std::move(all));
    } catch (const std::exception&) {
      return std::nullopt;
    }
  };
  const auto again = life_.guard([this, lacking, found = std::move(found), done] { read_shelf(lacking, found, done); });
  workers_.submit(work, [&loop = loop_, again, done](std::optional<std::vector<SampleSpan>> all) {
    all ? done(std::move(*all)) : loop.after(kRetry, again);
  });
}

}  // namespace tidelock
