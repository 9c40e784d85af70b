#include "radio/vdif/vdif_converter.hpp"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <array>
#include <cmath>
#include <utility>

#include "radio/stages/frames.hpp"

namespace tidelock::radio {
namespace {

constexpr std::uint64_t kPatienceFrames = 16384;  // Many turns of the 1,024 threads that a stream can have.
// So many bad frames in a row are no accident: the recording has changed, or its time has jumped.
constexpr std::uint64_t kMostDamagedInARow = 64;
constexpr std::uint64_t kMostDamagedAtTheEnd = 4;
constexpr std::size_t kWitnesses = 4;      // So many frames in a row do not have damaged stamps.
constexpr Duration kLongestUnproven = 3s;  // A live stream has shown its rate by then.
constexpr std::size_t kMostGaps = 65536;
constexpr const char* kLacksRate = "these VDIF headers do not say how many samples make a second; give --sample-rate";

Rounds bytes_of(Position position, Position size) {
  return {static_cast<Round>(position), static_cast<Round>(position + size)};
}

bool are_flags(ByteView values) {
  return std::ranges::all_of(values, [](std::byte value) { return value == kFlagByte; });
}

}  // namespace

std::int64_t start_by_default(const VdifOptions& options, const VdifHeader& first) {
  if (!options.needs_start) return first.unix_time();
  throw BadInput(
      fmt::format("the feed has rounds already, so say when round 0 is, with --start; this stream begins at {:%FT%T}",
                  fmt::gmtime(static_cast<std::time_t>(first.unix_time()))));
}

std::string doubt_about_last_stamp(Position settled, Position end, std::size_t round_bytes) {
  return fmt::format(
      "the input's last frame follows a gap, and is left out since nothing bears out its stamp; if that is right, give "
      "--until {}, and if it is damaged, --until {}",
      divide_up(end, round_bytes), divide_up(settled, round_bytes));
}

VdifConverter::VdifConverter(const VdifOptions& options, Sink sink)
    : options_(options),
      decoder_(options.choice),
      sink_(std::move(sink)),
      first_(position_of_round(options.from, options.round_bytes)),
      next_(first_),
      end_(options.until ? position_of_round(*options.until, options.round_bytes) : kFar),
      input_at_(first_) {
  if (options.sample_rate > kMaxSampleRate) throw BadInput(kLacksRate);
  framer_.on_frame = [this](const VdifHeader& header, ByteView frame) { return see(header, frame), wants_more(); };
  framer_.on_damage = [this](const std::string& problem) {
    unproven_.push_back({.offset = framer_.offset(), .damage = problem});
    rate_.see_damage();
    take_proven(rate_, true);
  };
}

std::string VdifConverter::at_offset(const std::string& problem) const {
  return fmt::format("the VDIF frame at byte offset {}: {}", offset_, problem);
}

// It leaves a gap, which is flagged like any other.
void VdifConverter::note_damage(const std::string& problem) {
  if (done()) return;
  if (counts_.damaged++ == 0) first_damage_ = at_offset(problem);
  if (damaged_in_a_row_++ == 0) lasting_damage_ = at_offset(problem);
  if (damaged_in_a_row_ == kMostDamagedInARow) throw BadInput(lasting_damage_);
}

void VdifConverter::push(ByteView bytes) {
  if (wants_more()) pass_on_after([&] { framer_.push(bytes); }, kReorderFrames);
}

void VdifConverter::pause() {
  if (done()) return;
  pass_on_after([&] { framer_.pause(); }, kReorderFrames);
  pass_on_after([&] { take_in_a_pause(); }, 0);
}

void VdifConverter::tick(Duration since_last) {
  if (std::exchange(is_silent_, true)) pass_on_after([&] { take_in_a_pause(); }, kReorderFrames);
  const Position aged = std::exchange(next_at_tick_, next_);
  stood_for_ = aged == next_ ? stood_for_ + since_last : 0s;
  stuck_ticks_ = aged == next_ && !held_.empty() ? stuck_ticks_ + 1 : 0;
  if (!unproven_.empty()) unproven_for_ += since_last;
  // A stream that is read slowly must not be flagged while it waits for proof.
  const bool lacks_proof = !unproven_.empty() && unproven_for_ >= std::min(options_.flag_silent / 2, kLongestUnproven);
  const bool is_stuck = stuck_ticks_ > 1 && stood_for_ >= options_.flag_silent;
  if ((lacks_proof || is_stuck) && options_.flag_silent != kNever && !(options_.is_spared && options_.is_spared())) {
    if (lacks_proof) pass_on_after([&] { take_proven(rate_.ended(), false); }, 0);
    if (is_stuck) return pass_on_after([&] { give_up_gaps(); }, 0);
  }
  pass_on(std::ranges::count_if(placed_, [&](const Placed& placed) { return placed.end > aged; }));
}

void VdifConverter::finish() {
  if (!done()) pass_on_after([&] { place_the_rest(); }, 0);
}

void VdifConverter::vouch() const {
  if (options_.vouches_below && too_late_) {
    throw Failure(
        fmt::format("the input is out of order: frames came after their rounds had been flagged, the first "
                    "for round {}",
                    *too_late_));
  }
  if (const std::optional<Round> round = first_left_out(); round && round < options_.vouches_below) {
    throw Failure(fmt::format(
        "the input is out of order: frames came far from their time and were left out, the first for round {}",
        *round));
  }
  if (!options_.vouches_below && !done() && !held_.empty())
    refuse(doubt_about_last_stamp(next_, held_end(), options_.round_bytes));
  if (const Round last = next_ / options_.round_bytes;
      next_ % options_.round_bytes != 0 || (!done() && !held_.empty())) {
    throw BadInput(
        fmt::format("the input ends within round {0}, which is not logged since the next file may have the "
                    "rest; give the files together, or, if this is the last, give it again with --until {1}{2}",
                    last, divide_up(held_end(), options_.round_bytes),
                    held_.size() == 1 ? fmt::format("; or with --until {}, if its last frame's stamp is damaged",
                                                    divide_up(next_, options_.round_bytes))
                                      : ""));
  }
}

// What came before an error is sound.
void VdifConverter::pass_on_after(const std::function<void()>& step, std::size_t kept) {
  const bool was_done = done();
  try {
    step();
  } catch (const BadInput&) {
    pass_on(0);
    if (!was_done) throw;
    missing_ = {};
  }
  pass_on(done() ? 0 : kept);
}

Position VdifConverter::held_end() const {
  return held_.empty() ? next_ : held_.rbegin()->first + std::ssize(held_.rbegin()->second.values);
}

// That may have a frame that was overtaken, unless the user has said where the stream ends, or it is a source's. Even
// then, nothing bears out the stamp of a last frame that follows a gap, unless the user has named its very round.
bool VdifConverter::awaits_next_file() const {
  const auto& [position, first] = *held_.begin();
  const Round end = divide_up(held_end(), options_.round_bytes);
  if (end >= options_.vouches_below.value_or(kForever) || (next_ == first_ && !has_skipped_) || position <= next_)
    return false;
  if (options_.vouches_below && !options_.until) return true;
  return held_.size() == 1 && first.overtaken == 0 && end < options_.until.value_or(kForever);
}

void VdifConverter::place_the_rest() {
  framer_.finish();
  take_proven(rate_.ended(), true);
  offset_ = framer_.offset();
  drop_last_strays();
  while (!held_.empty() && !awaits_next_file()) release_first();
  if (!done() && damaged_in_a_row_ >= std::clamp<std::uint64_t>(counts_.frames, 1, kMostDamagedAtTheEnd))
    throw BadInput(lasting_damage_);
  if (!has_met_thread_) refuse_absent_thread();
  if (next_ == first_ && held_.empty() && !options_.until)
    refuse(fmt::format("the stream ends before round {}", options_.from));
  if (!held_.empty()) return;
  const Round end = divide_up(next_, options_.round_bytes);
  const bool is_open = end < options_.vouches_below.value_or(0) && divide_up(samples_end_, options_.round_bytes) == end;
  if (options_.until || !is_open) flag_up_to(options_.until ? end_ : position_of_round(end, options_.round_bytes));
}

void VdifConverter::see(VdifHeader header, ByteView frame) {
  if (header.thread != options_.choice.thread) {
    if (++frames_of_others_ == kPatienceFrames && !has_met_thread_) refuse_absent_thread();
    return;
  }
  has_met_thread_ = true;
  const VdifExtension extension(header.format, frame, options_.choice);
  header.invalid |= extension.marks_invalid(options_.choice.channel);
  if (!header.invalid) {
    is_silent_ = false;
    if (options_.sample_rate == 0) options_.sample_rate = extension.sample_rate();
    if (options_.sample_rate == 0 || options_.sample_rate > kMaxSampleRate) throw BadInput(kLacksRate);
    if (!options_.start) options_.start = start_by_default(options_, header);
  }
  if (!options_.trusts_rate && (header.invalid || misfit(header, extension).empty())) {
    rate_.see(header, extension, options_.sample_rate);
  } else {
    rate_.see_damage();
  }
  unproven_.push_back({framer_.offset(), header, {frame.begin(), frame.end()}, {}});
  const std::size_t waiting = unproven_.size();
  take_proven(rate_, true);
  if (unproven_.size() < waiting) unproven_for_ = {};
}

// Unless the proof is final, frames that it refuses go on waiting.
void VdifConverter::take_proven(const RateProof& proof, bool is_final) {
  while (!unproven_.empty()) {
    const bool is_judged = unproven_.front().damage.empty() && !done();
    const RateVerdict verdict =
        is_judged ? proof.verdict(unproven_.front().header.seconds_after(0)) : RateVerdict::proven;
    if (verdict == RateVerdict::waits || (verdict == RateVerdict::refused && !is_final)) return;
    const Unproven next = std::move(unproven_.front());
    unproven_.pop_front();
    offset_ = next.offset;
    if (!next.damage.empty()) {
      note_damage(next.damage);
    } else if (verdict == RateVerdict::refused) {
      refuse_rate(next.header, proof.misfit());
    } else {
      take(next.header, next.frame);
    }
  }
}

void VdifConverter::take_in_a_pause() {
  if (!unproven_.empty() && !rate_.may_be_lower()) take_proven(rate_.ended(), false);
}

// What came before that frame is sound, and may be all that is wanted.
void VdifConverter::refuse_rate(const VdifHeader& header, const std::string& misfit) {
  if (header.invalid || position_of(header) < first_) return;
  drop_last_strays();
  while (!held_.empty()) release_first();
  if (position_of(header) < end_) refuse(misfit);
}

void VdifConverter::take(const VdifHeader& header, ByteView frame) {
  if (done()) return look_beyond_the_end(header);
  const VdifExtension extension(header.format, frame, options_.choice);
  if (header.invalid) {
    ++counts_.invalid;
    // If it can be placed, the feed goes on through an outage. If not, the gap that it leaves is flagged later.
    const auto known = framer_.threads().find(header.thread);
    const bool sensible =
        known != framer_.threads().end() ? known->second == header.format : header.format.flaw().empty();
    if (sensible && options_.start && options_.sample_rate != 0 && decoder_.misfit(header.format).empty() &&
        header.misfit(options_.sample_rate).empty() && jump(header).empty() && follows_on(header)) {
      hold(position_of(header), std::vector(header.format.values(), kFlagByte));
    }
    return;
  }
  if (const std::string problem = misfit(header, extension); !problem.empty()) {
    return counts_.frames == 0 ? refuse(problem) : note_damage(problem);
  }
  if (const std::string problem = header.misfit(options_.sample_rate); !problem.empty()) {
    // A proven second that counts on had a late pulse, and the stream has not changed.
    const bool counts_on = header.frame * header.format.samples() < 2 * options_.sample_rate;
    if (counts_on && !options_.trusts_rate) damaged_in_a_row_ = 0;
    return note_damage(problem);
  }
  if (const std::string problem = jump(header); !problem.empty()) {
    note_left_out(position_of(header), {static_cast<Position>(header.format.values()), input_at_});
    return note_damage(problem);
  }
  if (counts_.frames++ == 0) advice_ = extension.advice();
  damaged_in_a_row_ = 0;
  std::vector<std::byte> values(header.format.values());
  if (!decoder_.decode(header.format, frame.subspan(header.format.header_bytes), position_of(header), values,
                       clipping_))
    ++counts_.clipped;
  if (extension.is_verbatim()) {
    std::ranges::transform(frame.last(values.size()), values.begin(), [](std::byte code) { return code ^ kFlagByte; });
  } else if (!decoder_.coding().misfit().empty()) {
    placed_.clear();
    refuse(decoder_.coding().misfit());
  }
  hold(position_of(header), std::move(values));
}

void VdifConverter::emit(ByteView values) {
  if (const std::optional<std::byte> half = std::exchange(half_pair_, {})) {
    std::array pair = {*half, values[0]};
    complete_flags(pair);
    sink_(pair);
    values = values.subspan(1);
  }
  if (values.size() % 2 != 0 && options_.round_bytes % 2 == 0) half_pair_ = values.back();
  sink_(values.first(values.size() - (half_pair_ ? 1 : 0)));
}

// Why a well-formed frame cannot go into this feed whatever its number, if it cannot.
std::string VdifConverter::misfit(const VdifHeader& header, const VdifExtension& extension) const {
  if (std::string problem = decoder_.misfit(header.format); !problem.empty()) return problem;
  if (std::string problem = extension.misfit(options_.sample_rate); !problem.empty()) return problem;
  if (options_.choice.lower_sideband == true && extension.says_upper_sideband())
    return VdifExtension::kDeniesLowerSideband;
  return options_.sample_rate % header.format.samples() == 0 ? "" : header.misfit(options_.sample_rate);
}

// Why its time cannot be believed, if it cannot.
std::string VdifConverter::jump(const VdifHeader& header) const {
  const VdifFormat& format = header.format;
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
         (damaged_in_a_row_ < kMostDamagedAtTheEnd &&
          options_.is_logged(position_of(header) - most));  // That takes time.
}

// The stamp of an invalid frame may be rubbish too. Believed, it would have true frames given up for lost.
bool VdifConverter::follows_on(const VdifHeader& header) const {
  const Position newest = held_.empty() ? next_ : held_.rbegin()->first;
  return position_of(header) - newest <= static_cast<Position>(kReorderFrames / 8 * header.format.values());
}

void VdifConverter::note_if_too_late(Position end) {
  const auto last = static_cast<Round>(end - 1);
  if (!too_late_ && end > 0 && missing_.covers({last, last + 1})) too_late_ = last / options_.round_bytes;
}

void VdifConverter::note_left_out(Position position, LeftOut frame) {
  const bool is_unfilled = position >= next_ || (position >= 0 && missing_.overlaps(bytes_of(position, frame.size)));
  if (is_unfilled && position < end_ && left_out_.size() < kMostGaps) left_out_.emplace(position, frame);
}

// A frame that left a gap where it came is no input that was passed over. Its stamp is damaged, and its round flagged.
std::optional<Round> VdifConverter::first_left_out() const {
  for (auto frame = left_out_.begin(); frame != left_out_.end();) {
    const auto [position, first] = *frame;
    std::size_t count = 0;
    for (Position end = position; frame != left_out_.end() && frame->first == end; ++count) end += frame++->second.size;
    const bool left_a_gap =
        first.came_at < first_ || first.came_at >= next_ || missing_.overlaps(bytes_of(first.came_at, first.size));
    if (count >= kWitnesses || !left_a_gap) return position / options_.round_bytes;
  }
  return {};
}

void VdifConverter::look_beyond_the_end(const VdifHeader& header) {
  if (header.invalid || !decoder_.misfit(header.format).empty() || !header.misfit(options_.sample_rate).empty()) return;
  note_if_too_late(position_of(header) + static_cast<Position>(header.format.values()));
}

void VdifConverter::hold(Position position, std::vector<std::byte> values) {
  const Position end = position + std::ssize(values);
  const Position came_at = std::exchange(input_at_, end);
  if (end <= first_) {
    has_skipped_ |= end > 0;
    if (options_.on_skipped && (end > 0 || !options_.is_live))
      options_.on_skipped(end / static_cast<Position>(options_.round_bytes));
    return;
  }
  if (rivalry_.contradicts(position, values, next_)) {
    const auto first = std::ranges::find(placed_, position, &Placed::position);
    if (first != placed_.end()) counts_.flagged_bytes += std::exchange(first->values, {}).size();
  }
  if (rivalry_.has_two_streams()) {
    placed_.clear();
    refuse(fmt::format("thread {} has two streams, with other samples for the same time", options_.choice.thread));
  }
  if (end <= next_) {
    if (!are_flags(values)) note_if_too_late(end);
    return void(++counts_.dropped);
  }
  if (const auto same = held_.find(position); same != held_.end()) {
    ++counts_.dropped;
    std::vector<std::byte>& first = same->second.values;
    if (are_flags(first)) {
      first = std::move(values);
    } else if (!are_flags(values) && values != first) {
      std::ranges::fill(first, kFlagByte);  // One of the two has a wrong stamp.
    }
    return;
  }
  auto later = std::next(held_.emplace(position, Held{std::move(values), 0, came_at}).first);
  // Left to wait until the stream came up to it, a frame with a damaged stamp would take a true one's place.
  while (later != held_.end()) {
    later = ++later->second.overtaken >= kReorderFrames ? drop_stray(later) : std::next(later);
  }
  // One that came too soon waits until the stream has passed it, since the true frame may be the very next.
  const auto is_due = [&](const auto& first) {
    return first.first <= next_ && (first.second.overtaken == 0 || first.first < position);
  };
  while (!held_.empty() && (is_due(*held_.begin()) || held_.size() > kReorderFrames)) release_first();
}

VdifConverter::HeldFrames::iterator VdifConverter::drop_stray(HeldFrames::iterator frame) {
  ++counts_.dropped;
  const Held& held = frame->second;
  if (!are_flags(held.values)) note_left_out(frame->first, {std::ssize(held.values), held.came_at});
  return held_.erase(frame);
}

// Too few have followed to count them out. But the stream has not come up to them, and is far behind, or left room for
// them where they came.
void VdifConverter::drop_last_strays() {
  Position reached = next_;
  for (auto frame = held_.begin(); frame != held_.end();) {
    const auto& [values, overtaken, came_at] = frame->second;
    const Position size = std::ssize(values);
    const bool is_far = frame->first - reached > static_cast<Position>(kReorderFrames) * size;
    const bool fits_where_it_came = came_at >= next_ && !held_.contains(came_at) && held_.contains(came_at + size) &&
                                    !held_.contains(frame->first + size);
    if (frame->first > std::max(reached, input_at_) &&
        overtaken > (is_far || fits_where_it_came ? 0 : kReorderFrames / 16)) {
      frame = drop_stray(frame);
    } else {
      reached = frame++->first + size;
    }
  }
}

// The stream may come back, so a long gap is not flagged on the word of a stamp or two.
void VdifConverter::give_up_gaps() {
  drop_last_strays();
  while (!held_.empty()) {
    const auto first = held_.begin();
    const auto reach = static_cast<Position>(kReorderFrames * first->second.values.size());
    const bool is_witnessed =
        held_.size() >= kWitnesses && std::next(first, kWitnesses - 1)->first - first->first <= reach;
    if (first->first - next_ > reach && !is_witnessed) break;
    release_first();
  }
  pass_on(0);
}

void VdifConverter::release_first() {
  auto frame = held_.extract(held_.begin());
  flag_up_to(frame.key());
  const Position end = std::min(frame.key() + std::ssize(frame.mapped().values), end_);
  if (end <= next_) return;
  std::vector<std::byte>& values = frame.mapped().values;
  if (are_flags(values)) counts_.flagged_bytes += end - next_;
  if (!are_flags(values)) samples_end_ = end;
  left_out_.erase(frame.key());
  values.erase(values.begin(), values.begin() + (next_ - frame.key()));
  values.resize(end - next_);
  placed_.push_back({std::exchange(next_, end), end, std::move(values)});
  pass_on(kReorderFrames);
}

void VdifConverter::flag_up_to(Position position) {
  position = std::min(position, end_);
  if (position <= next_) return;
  counts_.flagged_bytes += position - next_;
  if (missing_.runs().size() == kMostGaps) missing_.remove({0, missing_.runs()[kMostGaps / 2].first});
  missing_.add({static_cast<Round>(next_), static_cast<Round>(position)});
  placed_.push_back({std::exchange(next_, position), position, {}});
}

void VdifConverter::pass_on(std::size_t kept) {
  static constexpr auto kFlags = [] {
    std::array<std::byte, 16 * kKiB> flags{};
    flags.fill(kFlagByte);
    return flags;
  }();
  if (kept > 0 && decoder_.coding().awaits_more()) return;
  for (; placed_.size() > kept; placed_.pop_front()) {
    const auto& [position, end, values] = placed_.front();
    if (!values.empty()) emit(values);
    for (Position next = position; values.empty() && next < end; next += std::ssize(kFlags))
      emit(ByteView(kFlags).first(std::min(end - next, std::ssize(kFlags))));
  }
}

void VdifConverter::refuse_absent_thread() const {
  std::vector<std::uint32_t> seen;
  for (const auto& [thread, format] : framer_.threads()) seen.push_back(thread);
  throw BadInput(fmt::format("the VDIF frame at byte offset {}: {}", framer_.offset(),
                             seen.empty() ? "there is none"
                                          : fmt::format("none so far is of thread {}; give --thread, one of {}",
                                                        options_.choice.thread, fmt::join(seen, ", "))));
}

}  // namespace tidelock::radio
