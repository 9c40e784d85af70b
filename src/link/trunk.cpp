#include "link/trunk.hpp"

#include <cstring>

#include "core/bulk_copy.hpp"
#include "core/sample_coder.hpp"

namespace tidelock {
namespace {
constexpr std::uint8_t kBatch = 2;
constexpr LinkId kAnnouncement = UINT32_MAX;
constexpr LinkId kStamps = UINT32_MAX - 1;       // The round is the stamp, and the beacon the echo, if the count is 1.
constexpr LinkId kSilence = UINT32_MAX - 2;      // The count is the sender's longest, in ms.
constexpr LinkId kWantsCredit = UINT32_MAX - 3;  // At once, since a window is used up.
constexpr LinkId kPacked = UINT32_MAX - 4;       // So are the frames of the next entry.
constexpr std::size_t kLeastPackedBytes = 256;
constexpr int kRestFromPacking = 32;  // Times that a link's frames go as they are, after some that hardly shrank.
// The receiver sees nothing of a message until it has all of it, so long ones would make the round trip longer.
constexpr std::size_t kBatchBytes = 128 * kKiB;
constexpr std::size_t kEnoughBytes = 48 * kKiB;
constexpr std::size_t kAmpleBytes = 256 * kKiB;     // For a link so deep that it hardly notices the wait.
constexpr std::uint32_t kUnnoticedShare = 64;       // Of its lead.
constexpr std::size_t kThickFrameBytes = 4 * kKiB;  // A node's turn makes enough of these for a message of their own.
constexpr std::size_t kCachedRingBytes = 4 * kMiB;  // A slot of a larger ring has left the cache by its next turn.
constexpr std::size_t kWorthAnEntryBytes = 256;     // Each link in a message costs both ends several cache misses.
constexpr Duration kTimerSlack = 2500us;
constexpr double kShortestWindowS = 0.3;  // Far longer than a sound round trip.
constexpr Duration kBacklogStep =
    100ms;  // Of the schedule. A network that is twice as fast queues it for half as long.
constexpr Duration kDeepHold = 100ms;
constexpr int kLeastCatchUp = 3;  // Times the schedule's rate, however far away the peer is.

// News of a slow node ends only by its age. Clocks add a tick at each hop, but here it waits for a message, and would
// go round a corner turn for many seconds. With all of that wait it would not reach the far side.
std::uint64_t passed_on(Beacon beacon, const Trunk::Timing& timing) {
  const Duration wait = std::min<Duration>(timing.longest_hold / 4 - 10ms, 30ms);
  Beacon older = wait > 0ms ? beacon.aged(wait) : beacon;
  older.fill = beacon.fill;
  return older.pack();
}

// One for all the trunks of a thread, so that it stays in the cache. It is valid until the next call.
std::span<std::byte> scratch(std::size_t bytes) {
  thread_local std::vector<std::byte> memory;
  memory.resize(std::max(memory.size(), bytes));
  return std::span(memory).first(bytes);
}

}  // namespace

void Trunk::add(const Crossing& crossing) {
  TL_ASSERT(ends_.empty() || ends_.back().link < crossing.link);
  const std::uint32_t share = crossing.ring.frame_bytes < kThickFrameBytes ? 4 : kUnnoticedShare;
  const Round most_held = std::max(1U, std::min(crossing.lead / share, crossing.spare / 4));
  ends_.push_back(
      {crossing.link, Ring(*region_, crossing.ring), crossing.outbound(), crossing.lead, most_held, crossing.first});
  Ring& ring = ends_.back().ring;
  crossing.outbound() ? ring.wake_reader_at(0) : ring.wake_writer_at(0);  // An earlier trunk may have been gathering.
  // The last beacon of a cell that was replaced would never age, and would hold every clock to that cell's speed.
  crossing.outbound() ? ring.publish_read(ring.read()) : ring.publish_written(ring.written());
  if (crossing.outbound()) round_bytes_ += crossing.ring.frame_bytes;
  gathers_ |= most_held > 1;
}

void Trunk::set_timing(const Timing& timing) {
  const bool is_news = std::exchange(timing_, timing).longest_silence != timing.longest_silence;
  double hold_s = to_seconds(timing.longest_hold);
  for (const End& end : ends_) hold_s = std::min(hold_s, static_cast<double>(end.most_held) / timing.rounds_per_s);
  timing_.longest_hold = from_seconds(hold_s);
  for (End& end : ends_) {
    const Round window = end.lead / 4 * 3 / 2;  // Credit comes unasked for each quarter.
    if (timing.is_one_of_many && static_cast<double>(window) > kShortestWindowS * timing.rounds_per_s)
      end.window = window;
  }
  if (timing_.longest_hold < kKeepAlivePeriod) timing_.first_share = 1;
  if (!is_news || !connection_) return;
  entries_.push_back({kSilence, static_cast<std::uint32_t>(timing_.longest_silence / 1ms)});
  flush(true);
}

void Trunk::attach(ConnectionPtr connection) {
  connection_ = std::move(connection);
  connection_->on_message = [this](const Message& message) { receive(message); };
  connection_->on_progress = [this] { heard_at_ = loop_.now(); };
  connection_->on_close = [this](const std::string&) { connection_.reset(); };
  heard_at_ = loop_.now();
  answered_ = false;
  round_trip_.forget_least();
  announcement_sent_ = 0;
  for (End& end : ends_) {
    end.told = 0;
    end.credit.reset();
  }
  queue_all_credit();
  entries_.push_back({kSilence, static_cast<std::uint32_t>(timing_.longest_silence / 1ms)});
  flush(true);
}

void Trunk::flush(bool always) {
  if (!connection_) return;
  if (announcement_sent_ != announced_) entries_.push_back({kAnnouncement, 0, announcement_sent_ = announced_, 0});
  for (End& end : ends_) {
    if (!end.outbound && end.ring.read() != end.told) queue_credit(end);
  }
  for (End& end : ends_) {
    if (end.outbound) queue_frames(end);
  }
  if (always || !entries_.empty()) send_queued();
  if (gathers_) set_gathering(Gathering::since_after_beat);
}

void Trunk::keep_alive() {
  if (loop_.now() + kTimerSlack >= spoke_at_ + timing_.longest_silence) flush(true);
}

void Trunk::flush_if_enough() {
  const auto has_enough = [](const End& end) { return end.held() > 0 && end.count() >= end.enough; };
  if (announcement_sent_ != announced_ || std::ranges::any_of(ends_, has_enough)) flush();
}

void Trunk::beat() {
  if (gathering_ == Gathering::no) return;
  if (gathering_ == Gathering::since_before_beat && time_is_up()) {
    const bool has_any = std::ranges::any_of(ends_, [](const End& end) { return end.held() > 0; });
    has_any&& connection_ ? flush() : set_gathering(Gathering::no);
    flush_if_enough();
    if (gathering_ == Gathering::no) return;
  }
  gathering_ = Gathering::since_before_beat;
  on_gathering();
}

bool Trunk::is_deep_among_many() const { return timing_.is_one_of_many && timing_.longest_hold >= kDeepHold; }

// Its longest silence ends the wait in any case.
bool Trunk::time_is_up() {
  const Time now = loop_.now();
  if (!is_deep_among_many()) return now >= holds_until_;
  Round held = 0;
  for (const End& end : ends_) held = std::max(held, end.held());
  if (std::exchange(last_held_, held) < held) grew_at_ = now;
  const double expected = to_seconds(holds_until_ - holds_since_) * timing_.rounds_per_s;
  return now >= holds_until_ && (static_cast<double>(held) >= expected || now >= grew_at_ + timing_.longest_hold / 2);
}

bool Trunk::has_an_answer() const {
  const auto is_half_way = [](const End& end) { return end.held() > 0 && 2 * end.count() >= end.told + end.enough; };
  return is_deep_among_many() && std::ranges::any_of(ends_, is_half_way);
}

Round Trunk::frames_to_gather(const End& end) const {
  const Round ample = timing_.period_factor * std::min<Round>(kAmpleBytes / round_bytes_, end.lead / kUnnoticedShare);
  const Round enough = std::max(kEnoughBytes / round_bytes_, kWorthAnEntryBytes / end.ring.place().frame_bytes);
  return std::clamp<Round>(std::max(enough, ample), 1, end.most_held);
}

void Trunk::set_gathering(Gathering gathering) {
  const double share = std::exchange(gathering_, gathering) == Gathering::no ? timing_.first_share : 1;
  holds_since_ = loop_.now();
  holds_until_ = holds_since_ + from_seconds(share * to_seconds(timing_.longest_hold));
  last_held_ = 0;
  for (End& end : ends_) {
    const Round held = end.outbound ? frames_to_gather(end) : end.most_held;
    end.enough =
        end.told + (gathering == Gathering::no ? 1 : static_cast<Round>(std::ceil(share * static_cast<double>(held))));
    end.outbound ? end.ring.wake_reader_at(end.enough) : end.ring.wake_writer_at(end.enough);
  }
  if (gathering != Gathering::no) on_gathering();
}

void Trunk::queue_credit(End& end) {
  end.told = end.ring.read();
  const auto more = static_cast<std::uint32_t>(end.ring.written() - end.told);
  entries_.push_back({end.link, more, end.told, passed_on(end.ring.reader_beacon(), timing_)});
}

void Trunk::queue_all_credit() {
  for (End& end : ends_) {
    if (!end.outbound) queue_credit(end);
  }
}

// Says whether that was worth while. The plain coder is not, since one thread carries all of a machine's trunks.
bool Trunk::queue_packed(End& end, ByteView slots) {
  const SampleCoder& coder = SampleCoder::best();
  if (slots.size() < kLeastPackedBytes || coder.is_plain()) return false;
  if (end.unpacked_turns > 0) {
    --end.unpacked_turns;
    return false;
  }
  const std::span<std::byte> room = scratch(SampleCoder::room_to_pack(slots.size()));
  const std::size_t bytes = coder.pack(slots, room);
  if (bytes + sizeof(Entry) > slots.size() - slots.size() / 16) {
    end.unpacked_turns = kRestFromPacking;
    return false;
  }
  entries_.push_back({kPacked});
  body_.push_back(Buffer::copy_of(room.first(bytes)));
  return true;
}

// Slots that are not packed are sent without a copy. None is overwritten while it waits, since only this connection
// brings credit.
void Trunk::queue_frames(End& end) {
  const std::size_t frame_bytes = end.ring.place().frame_bytes;
  const std::size_t batch_bytes = timing_.period_factor * kBatchBytes;
  for (const Round written = end.count(); end.told < written;) {
    const Round most = std::max<Round>(1, (batch_bytes - body_bytes_) / frame_bytes);
    const ByteView slots = end.ring.run(end.told, std::min(written, end.told + most));
    const auto count = static_cast<std::uint32_t>(slots.size() / frame_bytes);
    if (!queue_packed(end, slots)) body_.emplace_back(region_, slots);
    entries_.push_back({end.link, count, end.told, passed_on(end.ring.writer_beacon(), timing_)});
    body_bytes_ += slots.size();
    end.told += count;
    if (end.told == end.window_end()) entries_.push_back({kWantsCredit});
    if (body_bytes_ >= batch_bytes) send_queued();
  }
  if (end.step && end.told >= end.ring.written()) end.step.reset();
}

// By the least round trip, since a longer one may be the backlog's own doing.
Round Trunk::backlog_step() const {
  const Duration time = std::max(kBacklogStep, kLeastCatchUp * round_trip_.least());
  return static_cast<Round>(std::ceil(to_seconds(time) * timing_.rounds_per_s));
}

void Trunk::send_queued() {
  const auto [sent_ns, echo_ns] = round_trip_.stamp(loop_.now());
  entries_.push_back({kStamps, echo_ns ? 1U : 0U, sent_ns, echo_ns.value_or(0)});
  spoke_at_ = loop_.now();
  connection_->send(kBatch, Buffer::copy_of(std::as_bytes(std::span(entries_))), std::exchange(body_, {}));
  entries_.clear();
  body_bytes_ = 0;
}

void Trunk::receive(const Message& message) {
  well_formed(message.type == kBatch && message.head.size() % sizeof(Entry) == 0, "not a batch of frames");
  heard_at_ = loop_.now();
  answered_ = true;
  ByteView body = message.body.view();
  bool may_send = false;
  bool owes_credit = false;
  bool is_packed = false;
  for (std::size_t offset = 0; offset < message.head.size(); offset += sizeof(Entry)) {
    Entry entry;
    std::memcpy(static_cast<void*>(&entry), message.head.data() + offset, sizeof entry);
    if (entry.link == kStamps) {
      take_stamps(entry);
      continue;
    }
    if (entry.link == kPacked) {
      is_packed = true;
      continue;
    }
    if (entry.link == kWantsCredit) {
      owes_credit = true;
      continue;
    }
    if (entry.link == kSilence) {
      if (gauge_ != nullptr) gauge_->longest_silence.store(entry.count * 1ms, std::memory_order_relaxed);
      continue;
    }
    if (entry.link == kAnnouncement) {
      peer_announced_ = std::max(peer_announced_, entry.round);
      if (on_announcement) on_announcement();
      continue;
    }
    const auto end = std::ranges::lower_bound(ends_, entry.link, {}, &End::link);
    well_formed(end != ends_.end() && end->link == entry.link, "a link that does not lead here");
    Ring& ring = end->ring;
    if (end->outbound) {
      may_send |= take_credit(*end, entry);
    } else if (std::exchange(is_packed, false)) {
      body = body.subspan(take_packed(ring, entry, body));
    } else {
      const std::size_t bytes = std::size_t{entry.count} * ring.place().frame_bytes;
      well_formed(bytes <= body.size(), "frames that are not there");
      take_frames(ring, entry, body.first(bytes));
      body = body.subspan(bytes);
    }
  }
  if (owes_credit) queue_all_credit();
  if (may_send || owes_credit || has_an_answer()) flush();
}

bool Trunk::take_credit(End& end, const Entry& entry) {
  Ring& ring = end.ring;
  const bool was_awaited = !end.credit || ring.written() > end.sendable_end();
  if (!end.credit) {
    well_formed(entry.round < kForever && entry.count <= ring.place().bound(), "an absurd credit");
    if (entry.round + entry.count < history_start(ring, end.first)) {
      if (gauge_ != nullptr) gauge_->lacks_history = true;
      return false;
    }
    end.told = entry.round + entry.count;
  }
  well_formed(entry.round <= end.told, "credit for frames that were never sent");
  if (end.credit ? end.step.has_value() : end.window != kNoWindow) end.step = backlog_step();
  end.credit = entry.round;
  end.arrived = entry.round + entry.count;
  ring.publish_read(std::max(entry.round, ring.read()), Beacon::unpack(entry.beacon));
  ring.notify_writer();
  return was_awaited;
}

void Trunk::take_stamps(const Entry& entry) {
  round_trip_.hear({entry.round, entry.count == 1 ? std::optional(entry.beacon) : std::nullopt}, heard_at_);
  if (gauge_ == nullptr) return;
  gauge_->round_trip.store(round_trip_.average(), std::memory_order_relaxed);
  gauge_->heard_at.store(heard_at_, std::memory_order_relaxed);
}

std::size_t Trunk::take_packed(Ring& ring, const Entry& entry, ByteView body) {
  well_formed(entry.count <= ring.place().bound(), "too many frames");
  const std::span<std::byte> frames = scratch(std::size_t{entry.count} * ring.place().frame_bytes);
  const std::optional<std::size_t> bytes = SampleCoder::best().unpack(body, frames);
  well_formed(bytes.has_value(), "frames that cannot be unpacked");
  take_frames(ring, entry, frames);
  return *bytes;
}

void Trunk::take_frames(Ring& ring, const Entry& entry, ByteView bytes) {
  Round next = ring.written();
  const Round end = entry.round + entry.count;
  well_formed(entry.round <= next && end <= ring.room_end(), "frames out of order, or beyond the credit");
  if (end <= next) return;
  while (next < end) {
    const std::span<std::byte> slots = ring.run(next, end);
    const BulkCopy copy(ring.place().bytes() > kCachedRingBytes ? slots.size() : 0);
    copy(bytes.subspan((next - entry.round) * ring.place().frame_bytes, slots.size()), slots.data());
    next += slots.size() / ring.place().frame_bytes;
  }
  ring.publish_written(end, Beacon::unpack(entry.beacon));
  ring.notify_reader();
}

}  // namespace tidelock
