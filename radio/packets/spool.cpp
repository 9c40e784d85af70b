#include "radio/packets/spool.hpp"

#include <fmt/format.h>

#include <sstream>

#include "core/checksum.hpp"
#include "core/codec.hpp"

namespace tidelock::radio {
namespace {

constexpr std::size_t kMostPieceBytes = 8 * kMiB;
constexpr std::size_t kMostAheadBytes = 256 * kMiB;
constexpr int kMostWrites = 4;
constexpr Duration kRetry = 500ms;
constexpr std::size_t kDigits = 8;

// A file is a checksum of the rest and the size of an index, both in hexadecimal, that index, and the samples.
Buffers to_file(const Backlog::Stretches& stretches) {
  RoundSet index;
  Buffers parts(3);
  for (const Backlog::Stretch& stretch : stretches) index.add(stretch.span()), parts.push_back(stretch.values);
  parts[2] = encode(index);
  parts[1] = Buffer(fmt::format("{:08x}", parts[2].size()));
  std::uint32_t sum = checksum(parts[1].view());
  for (const Buffer& part : std::span(parts).subspan(2)) sum = checksum(part.view(), sum);
  parts[0] = Buffer(fmt::format("{:08x}", sum));
  return parts;
}

// None if it is damaged.
Backlog::Stretches from_file(const Buffer& file, Rounds span) {
  if (file.size() < 2 * kDigits ||
      !file.text().starts_with(fmt::format("{:08x}", checksum(file.slice(kDigits).view()))))
    return {};
  const std::size_t index_bytes = std::stoul(std::string(file.slice(kDigits, kDigits).text()), nullptr, 16);
  const auto index = decode<RoundSet>(file.slice(2 * kDigits, index_bytes));
  if (index.next(0) != span.first || index.end() != span.end) return {};
  Buffer rest = file.slice(2 * kDigits + index_bytes);
  Backlog::Stretches stretches;
  for (const Rounds run : index.runs()) {
    stretches.push_back({static_cast<Position>(run.first), rest.slice(0, run.count())});
    rest = rest.slice(run.count());
  }
  return stretches;
}

}  // namespace

Spool::Spool(SpoolFiles& files, Backlog& backlog, const SequencerOptions& options, const std::string& meaning)
    : files_(files),
      backlog_(backlog),
      prefix_(sha256(Buffer(meaning).view()).substr(0, 2 * kDigits)),
      piece_bytes_(
          std::min({options.hold_bytes() / 16, static_cast<std::size_t>(options.bytes_per_s), kMostPieceBytes})),
      ahead_bytes_(std::min(options.hold_bytes() / 4, kMostAheadBytes) + backlog.round_bytes()) {
  std::map<Round, Piece> found;
  for (const std::string& name : files.list()) {
    std::string words = name;
    std::ranges::replace(words, '-', ' ');
    Piece piece{.is_away = true};
    std::istringstream(words) >> words >> piece.span.first >> piece.span.end >> piece.serial;
    serial_ = std::max(serial_, piece.serial);
    if (!name.starts_with(prefix_)) {
      others_.emplace(piece.span.end, name);
      continue;
    }
    const bool fits = name == name_of(piece) && !piece.span.empty() && piece.span.end < kFar;
    if (!fits || !found.emplace(piece.span.first, piece).second) files.remove(name);
  }
  for (const auto& [first, piece] : found) {
    if (piece.span.end <= static_cast<Round>(backlog.end()) || (!pieces_.empty() && first < pieces_.back().span.end)) {
      files.remove(name_of(piece));
      continue;
    }
    backlog.append_away(piece.span);
    pieces_.push_back(piece);
  }
}

std::string Spool::name_of(const Piece& piece) const {
  return fmt::format("{}-{}-{}-{}", prefix_, piece.span.first, piece.span.end, piece.serial);
}

// Null if it has been logged meanwhile.
Spool::Piece* Spool::find(const Piece& piece) {
  const auto found =
      std::ranges::lower_bound(pieces_, piece.span.first, {}, [](const Piece& each) { return each.span.first; });
  return found != pieces_.end() && found->serial == piece.serial ? &*found : nullptr;
}

// The first may be all but logged, so it does not count.
Round Spool::needed_soon_end() const {
  std::size_t bytes = 0;
  for (std::size_t i = 1; i < pieces_.size(); bytes += pieces_[i++].span.count()) {
    if (bytes >= ahead_bytes_) return pieces_[i].span.first;
  }
  return kForever;
}

void Spool::tick(Time now) {
  for (; !pieces_.empty() && pieces_.front().span.end <= static_cast<Round>(backlog_.begin()); pieces_.pop_front())
    files_.remove(name_of(pieces_.front()));
  for (; !others_.empty() && others_.begin()->first <= static_cast<Round>(backlog_.begin());
       others_.erase(others_.begin()))
    files_.remove(others_.begin()->second);
  const Round end = needed_soon_end();
  for (auto piece = pieces_.begin(); piece != pieces_.end() && piece->span.first < end; ++piece) {
    if (piece->is_away && !piece->is_busy) read(*piece);
  }
  const bool may_write = has_failed_ ? writing_ == 0 && now - tried_at_ > kRetry : writing_ < kMostWrites;
  if (may_write && backlog_.is_half_full()) write(now);
}

// The first that no file has. One that failed may lie between two that did not.
void Spool::write(Time now) {
  auto next = pieces_.end();
  Rounds unwritten{pieces_.empty() ? 0 : pieces_.back().span.end, kForever};
  failed_.remove({0, static_cast<Round>(backlog_.begin())});
  if (!failed_.empty()) {
    unwritten = failed_.runs().front();
    next = std::ranges::lower_bound(pieces_, unwritten.end, {}, [](const Piece& each) { return each.span.first; });
  }
  if (failed_.empty() && static_cast<Round>(backlog_.end()) < unwritten.first + piece_bytes_) return;
  const Backlog::Stretches stretches = backlog_.settled(unwritten, piece_bytes_, kReachPackets);
  if (stretches.empty()) return failed_.remove(unwritten);
  if (failed_.empty() && stretches.back().span().end < unwritten.first + piece_bytes_ &&
      backlog_.settled({stretches.back().span().end, kForever}, 0, kReachPackets).empty())
    return;  // It is still growing.
  const Piece piece{{stretches.front().span().first, stretches.back().span().end}, ++serial_, false, true};
  failed_.remove({0, piece.span.end});
  pieces_.insert(next, piece);
  ++writing_;
  tried_at_ = now;
  // It leaves as much as it has, so that receivers which share a disk never fill it between them.
  files_.write(name_of(piece), to_file(stretches), backlog_.away_bytes(),
               life_.guard(std::bind_front(&Spool::note_written, this, piece, stretches.size())));
}

void Spool::note_written(const Piece& written, std::size_t stretches, const std::string& failure) {
  --writing_;
  if (std::exchange(has_failed_, !failure.empty()) || has_failed_) trouble_ = failure;
  Piece* piece = find(written);
  if (piece == nullptr) return files_.remove(name_of(written));
  piece->is_busy = false;
  const bool is_mended = backlog_.settled(written.span, SIZE_MAX, 0).size() > stretches;
  if (has_failed_ || is_mended) {
    files_.remove(name_of(written));
    failed_.add(written.span);
    std::erase_if(pieces_, [&](const Piece& each) { return each.serial == written.serial; });
  } else if (written.span.first >= needed_soon_end() && written.span.first >= static_cast<Round>(backlog_.begin())) {
    piece->is_away = true;
    backlog_.put_away(written.span);
  }
}

void Spool::read(Piece& piece) {
  piece.is_busy = true;
  files_.read(name_of(piece), life_.guard([this, asked = piece](const Buffer& file) {
    Piece* kept = find(asked);
    if (kept == nullptr) return;
    kept->is_busy = kept->is_away = false;
    const Backlog::Stretches stretches = from_file(file, asked.span);
    if (stretches.empty()) {
      trouble_ = fmt::format("the file that held rounds {} to {} is damaged or gone",
                             asked.span.first / backlog_.round_bytes(), (asked.span.end - 1) / backlog_.round_bytes());
    }
    backlog_.bring_back(asked.span, stretches);
  }));
}

}  // namespace tidelock::radio
