#include "radio/vdif/vdif_converter.hpp"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <array>
#include <cmath>
#include <cstring>

#include "radio/stages/frames.hpp"

namespace tidelock::radio {
namespace {

constexpr std::uint64_t kPatienceFrames = 16384;  // Many turns of the 1,024 threads that a stream can have.

// VDIF has no magic number, but what is mistaken for it often has.
const char* guess(std::uint32_t first_word) {
  switch (first_word) {
    case 0xA1B2C3D4:
    case 0xA1B23C4D:
    case 0x0A0D0D0A: return "but a packet capture; give it to `tidelock receive` or `tidelock unpack` with --pcap";
    case 0xABADDEED: return "but Mark 5B";
    default: return "or it is damaged at its start";
  }
}

}  // namespace

std::int64_t start_by_default(const VdifOptions& options, const VdifHeader& first) {
  if (!options.needs_start) return first.unix_time();
  throw BadInput(
      fmt::format("the feed has rounds already, so say when round 0 is, with --start; this stream begins at {:%FT%T}",
                  fmt::gmtime(static_cast<std::time_t>(first.unix_time()))));
}

VdifConverter::VdifConverter(const VdifOptions& options, Sink sink)
    : options_(options),
      decoder_(options.choice),
      sink_(std::move(sink)),
      first_(position_of_round(options.from, options.round_bytes)),
      next_(first_),
      end_(options.until ? position_of_round(*options.until, options.round_bytes) : kFar) {
  if (options.sample_rate == 0 || options.sample_rate > kMaxSampleRate) {
    throw BadInput("VDIF headers do not say how many samples make a second; give --sample-rate");
  }
}

void VdifConverter::refuse(const std::string& problem) const {
  throw BadInput(fmt::format("the VDIF frame at byte offset {}: {}", offset_, problem));
}

void VdifConverter::refuse_damage(const std::string& problem) const {
  if (recognised_) refuse(problem);
  throw BadInput(fmt::format("this is not VDIF, {} (read as a frame at byte offset {}: {})", guess(first_word_),
                             offset_, problem));
}

void VdifConverter::push(ByteView bytes) {
  unparsed_.insert(unparsed_.end(), bytes.begin(), bytes.end());
  ByteView rest = unparsed_;
  while (!done() && rest.size() >= VdifHeader::kLegacyBytes) {
    const VdifHeader header = VdifHeader::parse(rest);
    const std::size_t frame_bytes = header.format.frame_bytes;
    if (offset_ == 0) std::memcpy(&first_word_, rest.data(), sizeof first_word_);
    recognised_ |= offset_ > 0 && frame_bytes == last_length_;
    check_format(header);
    if (rest.size() < frame_bytes) break;
    take(header, rest.first(frame_bytes).subspan(header.format.header_bytes));
    rest = rest.subspan(frame_bytes);
    offset_ += frame_bytes;
    last_length_ = frame_bytes;
  }
  unparsed_.erase(unparsed_.begin(), unparsed_.end() - std::ssize(done() ? ByteView() : rest));
}

void VdifConverter::finish() {
  if (done()) return;
  drop_strays_at_the_end();
  while (!held_.empty()) release_first();
  if (!done() && !unparsed_.empty()) refuse_damage(fmt::format("it is cut short, after {} bytes", unparsed_.size()));
  if (counts_.frames + counts_.invalid == 0) refuse_absent_thread();
  if (next_ == first_ && !options_.until) refuse(fmt::format("the stream ends before round {}", options_.from));
  flag_up_to(options_.until ? end_ : position_of_round(divide_up(next_, options_.round_bytes), options_.round_bytes));
}

// Recorders leave rubbish in the header of an invalid frame, so only its length has to make sense.
void VdifConverter::check_format(const VdifHeader& header) {
  const VdifFormat& format = header.format;
  if (format.frame_bytes <= format.header_bytes)
    refuse_damage(fmt::format("its length, {} bytes, leaves no room for data", format.frame_bytes));
  if (header.invalid) {
    const auto same_length = [&](const auto& thread) { return thread.second.frame_bytes == format.frame_bytes; };
    if (threads_.empty() || std::ranges::any_of(threads_, same_length)) return;
    refuse_damage(fmt::format("its length, {} bytes, is that of no thread", format.frame_bytes));
  }
  if (const std::string flaw = format.flaw(); !flaw.empty()) refuse_damage(flaw);
  if (threads_.try_emplace(header.thread, format).first->second != format) {
    refuse_damage(fmt::format("its length, station or kind of sample is not that of thread {} so far", header.thread));
  }
}

void VdifConverter::take(const VdifHeader& header, ByteView payload) {
  if (header.thread != options_.choice.thread) {
    if (++frames_of_others_ == kPatienceFrames && counts_.frames + counts_.invalid == 0) refuse_absent_thread();
    return;
  }
  if (header.invalid) {
    ++counts_.invalid;
    // If it can be placed, the feed goes on through an outage. If not, the gap that it leaves is flagged later.
    const auto known = threads_.find(header.thread);
    const bool sensible = known != threads_.end() ? known->second == header.format : header.format.flaw().empty();
    if (sensible && options_.start && misfit(header).empty() && follows_on(header)) {
      hold(position_of(header), std::vector(header.format.values(), kFlagByte));
    }
    return;
  }
  if (!options_.start) options_.start = start_by_default(options_, header);
  if (const std::string problem = misfit(header); !problem.empty()) refuse(problem);
  ++counts_.frames;
  std::vector<std::byte> values(header.format.values());
  if (!decoder_.decode(header.format, payload, values, clipping_)) ++counts_.clipped;
  hold(position_of(header), std::move(values));
}

// Why a well-formed frame cannot go into this feed, if it cannot.
std::string VdifConverter::misfit(const VdifHeader& header) const {
  const VdifFormat& format = header.format;
  if (std::string problem = decoder_.misfit(format); !problem.empty()) return problem;
  if (std::string problem = header.misfit(options_.sample_rate); !problem.empty()) return problem;
  const double gap_s =
      static_cast<double>(position_of(header) - next_) / static_cast<double>(options_.sample_rate * format.parts);
  const bool before_the_feed = next_ == first_ && gap_s < 0;
  if (std::abs(gap_s) > options_.max_gap_s && !before_the_feed && !is_after_an_outage(header, gap_s)) {
    return fmt::format(
        "its time, {} s since 1970, is {:+.0f} s from that of round {}; if that is right, raise --max-gap",
        header.unix_time(), gap_s, next_ / options_.round_bytes);
  }
  return {};
}

// At round 0 UTC proves nothing, since the start may be wrong.
bool VdifConverter::is_after_an_outage(const VdifHeader& header, double gap_s) const {
  if (!options_.is_logged || header.invalid || gap_s < 0 || gap_s > kLongestOutageSeconds) return false;
  const std::int64_t now = std::chrono::system_clock::to_time_t(std::chrono::system_clock::now());
  const auto most = static_cast<Position>(options_.max_gap_s * options_.sample_rate * header.format.parts);
  return (next_ > 0 && std::abs(header.unix_time() - now) <= options_.max_gap_s) ||
         options_.is_logged(position_of(header) - most);
}

// The stamp of an invalid frame may be rubbish too. Believed, it would have true frames given up for lost.
bool VdifConverter::follows_on(const VdifHeader& header) const {
  const Position newest = held_.empty() ? next_ : held_.rbegin()->first;
  return position_of(header) - newest <= static_cast<Position>(kReorderFrames / 8 * header.format.values());
}

void VdifConverter::hold(Position position, std::vector<std::byte> values) {
  const Position end = position + std::ssize(values);
  if (end <= first_) {
    if (options_.on_skipped && end > 0) options_.on_skipped(end / options_.round_bytes);
    return;
  }
  if (end <= next_) return void(++counts_.dropped);
  if (const auto same = held_.find(position); same != held_.end()) {
    ++counts_.dropped;
    std::vector<std::byte>& first = same->second.values;
    if (first.front() == kFlagByte) {
      first = std::move(values);
    } else if (values.front() != kFlagByte && values != first) {
      std::ranges::fill(first, kFlagByte);  // One of the two has a wrong stamp.
    }
    return;
  }
  // Left to wait until the stream came up to it, a frame with a damaged stamp would take a true one's place.
  for (auto later = std::next(held_.emplace(position, Held{std::move(values)}).first); later != held_.end();) {
    const bool is_stray = ++later->second.overtaken >= kReorderFrames;
    counts_.dropped += is_stray ? 1 : 0;
    later = is_stray ? held_.erase(later) : std::next(later);
  }
  // One that came too soon waits until the stream has passed it, since the true frame may be the very next.
  const auto is_due = [&](const auto& first) {
    return first.first <= next_ && (first.second.overtaken == 0 || first.first < position);
  };
  while (!held_.empty() && (is_due(*held_.begin()) || held_.size() > kReorderFrames)) release_first();
}

// Too few have followed to count them out, but those that did are far behind.
void VdifConverter::drop_strays_at_the_end() {
  Position reached = next_;
  for (auto frame = held_.begin(); frame != held_.end();) {
    const Position size = std::ssize(frame->second.values);
    const bool is_far = frame->first - reached > static_cast<Position>(kReorderFrames) * size;
    if (frame->first > reached && frame->second.overtaken > (is_far ? 0 : kReorderFrames / 16)) {
      ++counts_.dropped;
      frame = held_.erase(frame);
    } else {
      reached = frame++->first + size;
    }
  }
}

void VdifConverter::release_first() {
  const auto frame = held_.extract(held_.begin());
  flag_up_to(frame.key());
  const Position end = std::min(frame.key() + std::ssize(frame.mapped().values), end_);
  if (end <= next_) return;
  if (frame.mapped().values.front() == kFlagByte) counts_.flagged_bytes += end - next_;
  sink_(ByteView(frame.mapped().values).subspan(next_ - frame.key(), end - next_));
  next_ = end;
}

void VdifConverter::flag_up_to(Position position) {
  static constexpr auto kFlags = [] {
    std::array<std::byte, 16 * kKiB> flags{};
    flags.fill(kFlagByte);
    return flags;
  }();
  for (position = std::min(position, end_); next_ < position;) {
    const Position count = std::min(position - next_, std::ssize(kFlags));
    sink_(ByteView(kFlags).first(count));
    counts_.flagged_bytes += count;
    next_ += count;
  }
}

void VdifConverter::refuse_absent_thread() const {
  std::vector<std::uint32_t> seen;
  for (const auto& [thread, format] : threads_) seen.push_back(thread);
  refuse(seen.empty() ? "there is none"
                      : fmt::format("none so far is of thread {}; give --thread, one of {}", options_.choice.thread,
                                    fmt::join(seen, ", ")));
}

}  // namespace tidelock::radio
