#include "radio/vdif/vdif_framer.hpp"

#include <fmt/format.h>

#include <bit>
#include <cstring>
#include <utility>

#include "core/types.hpp"

namespace tidelock::radio {
namespace {

constexpr std::size_t kHeaderBytes = VdifHeader::kLegacyBytes;
constexpr std::uint32_t kLongestUsualFrame = 64 * kKiB;  // Most have been datagrams.
constexpr std::uint64_t kMostSearchedAtTheStart = kMiB;
constexpr std::int64_t kFamiliarSeconds = 60;
constexpr std::uint64_t kFill = 0x1122334411223344;  // What Mark 5 and FlexBuff recorders write for what they lack.

bool begins_with_fill(ByteView bytes) { return std::memcmp(bytes.data(), &kFill, sizeof kFill) == 0; }

// Any 15 bytes of it hold one of these words.
bool has_fill(ByteView payload) {
  bool found = false;
  for (std::size_t at = 0; at < payload.size(); at += sizeof kFill) {
    std::uint64_t word = 0;
    std::memcpy(&word, &payload[at], sizeof word);
    if (word != std::rotl(word, 32)) continue;
    for (int bits = 0; bits < 32; bits += 8) found |= word == std::rotl(kFill, bits);
  }
  return found;
}

bool are_close_in_time(const VdifHeader& one, const VdifHeader& other) {
  return one.epoch == other.epoch && std::abs(std::int64_t{one.seconds} - other.seconds) <= kFamiliarSeconds;
}

bool has_a_usual_length(const VdifFormat& format) {
  return format.frame_bytes > format.header_bytes && format.frame_bytes <= kLongestUsualFrame;
}

// What is mistaken for VDIF often has a magic number.
const char* other_format(std::uint32_t first_word) {
  switch (first_word) {
    case 0xA1B2C3D4:
    case 0xA1B23C4D:
    case 0x0A0D0D0A: return "but a packet capture; give it to `tidelock receive` or `tidelock unpack` with --pcap";
    case 0xABADDEED: return "but Mark 5B";
    default: return nullptr;
  }
}

}  // namespace

void VdifFramer::push(ByteView bytes) {
  if (is_wanted_) uncut_.insert(uncut_.end(), bytes.begin(), bytes.end());
  cut(Input::flowing);
}

void VdifFramer::pause() { cut(Input::paused); }

void VdifFramer::finish() {
  cut(Input::ended);
  if (!is_wanted_) return;
  if (!damage_ && !uncut_.empty()) note_damage(fmt::format("it is cut short, after {} bytes", uncut_.size()));
  if (damage_ && !is_recognised_) refuse();
}

void VdifFramer::cut(Input input) {
  ByteView rest = uncut_;
  while (is_wanted_ && rest.size() >= kHeaderBytes) {
    if (offset_ == 0) std::memcpy(&first_word_, rest.data(), sizeof first_word_);
    const std::optional<std::size_t> used = damage_ ? search(rest, input == Input::ended) : take_frame(rest, input);
    if (!used) break;
    rest = rest.subspan(*used);
    offset_ += *used;
  }
  uncut_.erase(uncut_.begin(), uncut_.end() - std::ssize(rest));
}

std::optional<std::size_t> VdifFramer::take_frame(ByteView rest, Input input) {
  VdifHeader header = VdifHeader::parse(rest);
  const VdifFormat& format = header.format;
  is_recognised_ |= last_length_ != 0 && format.frame_bytes == last_length_;
  if (const std::string problem = begins_with_fill(rest) ? "it is a fill pattern" : objection(header); !problem.empty())
    return note_damage(problem), last_valid_ ? 1 : 0;
  const std::size_t wanted = format.frame_bytes + kHeaderBytes;
  const bool is_all = input == Input::ended || (input == Input::paused && rest.size() == format.frame_bytes);
  if (rest.size() < wanted && !is_all) return {};
  if (const std::size_t bytes = next_header_in(rest.first(std::min(rest.size(), wanted))); bytes < format.frame_bytes)
    return note_damage(fmt::format("it is cut short, after {} bytes", bytes)), bytes;
  const ByteView frame = rest.first(format.frame_bytes);
  if (!header.invalid && rest.size() >= wanted && !ends_there(header, frame, rest.subspan(frame.size())))
    return note_damage("no header follows it, so it may be cut short"), 1;
  if (!header.invalid) threads_.emplace(header.thread, format), last_valid_ = header;
  last_length_ = format.frame_bytes;
  header.invalid |= has_fill(frame.subspan(format.header_bytes));
  is_wanted_ = on_frame(header, frame);
  return frame.size();
}

std::optional<std::size_t> VdifFramer::search(ByteView rest, bool has_ended) {
  if (begins_with_fill(rest)) return sizeof kFill / 2;
  const VdifHeader header = VdifHeader::parse(rest);
  const VdifFormat& format = header.format;
  bool is_found = is_familiar(header);
  if (!last_valid_ && !header.invalid && has_a_usual_length(format)) {
    if (rest.size() >= format.frame_bytes + kHeaderBytes) {
      const VdifHeader next = VdifHeader::parse(rest.subspan(format.frame_bytes));
      is_found = next.format == format && are_close_in_time(header, next) &&
                 (next.frame != header.frame || next.thread != header.thread);
    } else if (!has_ended) {
      return {};
    }
    if (is_found && !format.flaw().empty())
      throw BadInput(fmt::format("the VDIF frame at byte offset {}: {}{}", offset_, format.flaw(),
                                 format.bits % 16 == 0 ? "" : "; the headers may be damaged"));
  }
  if (is_found) {
    if (!std::exchange(is_recognised_, true)) on_damage(damage_->problem);
    return damage_.reset(), 0;
  }
  if (!is_recognised_ && (++damage_->searched_bytes > kMostSearchedAtTheStart || other_format(first_word_) != nullptr))
    refuse();
  return 1;
}

// Recorders leave rubbish in the header of an invalid frame, so only its length has to make sense.
std::string VdifFramer::objection(const VdifHeader& header) const {
  const VdifFormat& format = header.format;
  if (format.frame_bytes <= format.header_bytes)
    return fmt::format("its length, {} bytes, leaves no room for data", format.frame_bytes);
  if (header.invalid) {
    if (threads_.empty() ? has_a_usual_length(format) || format.flaw().empty() : is_a_threads_length(format)) return {};
    return fmt::format("its length, {} bytes, is that of no thread", format.frame_bytes);
  }
  if (std::string flaw = format.flaw(); !flaw.empty()) return flaw;
  if (const auto known = threads_.find(header.thread); known != threads_.end()) {
    if (known->second == format) return {};
    return fmt::format("its length, station or kind of sample is not that of thread {} so far", header.thread);
  }
  return !last_valid_ || is_familiar(header) ? "" : "its header is like none before it";
}

bool VdifFramer::is_familiar(const VdifHeader& header) const {
  if (!last_valid_) return false;
  const VdifFormat& format = header.format;
  return format == last_valid_->format || (!header.invalid && are_close_in_time(header, *last_valid_) &&
                                           has_a_usual_length(format) && format.flaw().empty());
}

// Damage that begins just after a frame is told from damage that begins within it only if it is a pattern.
bool VdifFramer::ends_there(const VdifHeader& header, ByteView frame, ByteView after) const {
  if (begins_with_fill(after)) return !std::ranges::equal(frame.last(sizeof kFill / 2), after.first(sizeof kFill / 2));
  const VdifHeader next = VdifHeader::parse(after);
  const bool has_length = next.format.frame_bytes == frame.size() || is_a_threads_length(next.format);
  const bool has_time = are_close_in_time(header, next);
  if (has_length && has_time) return true;
  if (std::ranges::count(after.first(sizeof kFill), after[0]) == sizeof kFill) return frame.back() != after[0];
  return has_length || has_time;
}

bool VdifFramer::is_a_threads_length(const VdifFormat& format) const {
  return std::ranges::any_of(threads_,
                             [&](const auto& thread) { return thread.second.frame_bytes == format.frame_bytes; });
}

// A frame that was cut short has the next one's header among what would pass for its samples. The size, if it has none.
std::size_t VdifFramer::next_header_in(ByteView frame) const {
  constexpr std::size_t kLengthAt = 8;
  const VdifHeader own = VdifHeader::parse(frame);
  for (std::size_t at = 1; at + kHeaderBytes <= frame.size(); ++at) {
    const ByteView lengths = frame.subspan(at + kLengthAt, frame.size() - at - kHeaderBytes + 4);
    const void* found = memmem(lengths.data(), lengths.size(), &frame[kLengthAt], 4);
    if (found == nullptr) break;
    at += static_cast<const std::byte*>(found) - lengths.data();
    const VdifHeader next = VdifHeader::parse(frame.subspan(at));
    if (next.format == own.format && next.epoch == own.epoch) return at;
  }
  return frame.size();
}

void VdifFramer::note_damage(const std::string& problem) {
  damage_ = {offset_, problem};
  if (is_recognised_) on_damage(problem);
}

void VdifFramer::refuse() const {
  const char* other = other_format(first_word_);
  throw BadInput(fmt::format("this is not VDIF, {} (read as a frame at byte offset {}: {})",
                             other != nullptr ? other : "or it is damaged at its start", damage_->offset,
                             damage_->problem));
}

}  // namespace tidelock::radio
