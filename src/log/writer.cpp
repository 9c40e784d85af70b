#include "log/writer.hpp"

#include "core/wire.hpp"
#include "log/shifts.hpp"

namespace tidelock {
namespace {
constexpr Duration kCheckPeriod = 20ms;
constexpr Duration kOverdue = 750ms;  // A head repeats itself more often than this.
constexpr Duration kPatience = 5s;
constexpr std::size_t kWorthSendingBytes = kLogBatchBytes / 2;
constexpr std::size_t kMostGatheredBytes = 7 * kLogBatchBytes / 4;
constexpr std::size_t kWorthAMessageBytes = 32 * kKiB;
constexpr std::size_t kOpeningBytes = 6 * kLogBatchBytes;
constexpr std::size_t kUsuallyInFlight = 2;      // Messages.
constexpr Duration kShortestOutputPeriod = 8ms;  // Somebody waits for it, and a run has few.
constexpr Duration kClaimPeriod = 100ms;
}  // namespace

LogWriter::LogWriter(LogAccess access, LogId log, Round first, std::size_t window_bytes, Sender sender)
    : access_(access),
      log_(log),
      sender_(std::move(sender)),
      frame_bytes_(layout().frame_bytes),
      window_(std::max<Round>(1, std::min(window_bytes, kLogWindowBytes) / frame_bytes_)),
      acked_(first),
      end_(first),
      sent_(first),
      progress_at_(access.loop.now()),
      heard_at_(progress_at_),
      answered_at_(progress_at_),
      ticker_(access.loop, kCheckPeriod, [this] { keep_connected(); }) {
  keep_connected();
}

Round LogWriter::room() const {
  return std::min(window_ - (end_ - acked_), std::max<Round>(1, kLogBatchBytes / frame_bytes_));
}

bool LogWriter::stands_by() const {
  return !sender_.machine.empty() && access_.directory.machines[layout().tail.head()].name != sender_.machine;
}

bool LogWriter::has_lost_its_head() const {
  return layout().tail.is_being_sealed() || access_.loop.now() - answered_at_ > kOverdue;
}

void LogWriter::push_parts(Buffers parts) {
  const std::size_t bytes = Buffer::total_size(parts);
  const Round count = bytes / frame_bytes_;
  TL_ASSERT(count > 0 && count <= room() && bytes % frame_bytes_ == 0);
  if (settled()) progress_at_ = access_.loop.now();
  // A head that has enough to be going on with would gain nothing by getting a large push at once.
  const bool is_busy = layout().is_feed && unacked_.size() >= kUsuallyInFlight && acked_ > first_new_;
  const int factor = is_busy ? kMostPeriodFactor : layout().is_feed ? period_factor(clock_) : 1;
  const std::size_t worth_sending_bytes = factor * kWorthSendingBytes;
  if ((end_ - sent_) * frame_bytes_ + bytes > factor * kMostGatheredBytes) send_gathered();
  const bool is_first = gathered_.empty();
  std::ranges::move(parts, std::back_inserter(gathered_));
  end_ += count;
  const bool fills_window = (end_ - sent_) * frame_bytes_ >= std::max(worth_sending_bytes, window_ * frame_bytes_ / 4);
  if (room() == 0 || fills_window || bytes >= worth_sending_bytes) return send_gathered();
  if (is_first) send_in_time();
}

void LogWriter::send_in_time() {
  gathering_.renew();
  const Duration wait = time_to_gather();
  wait > 0ms ? access_.loop.after(wait, gathering_.guard([this] { send_gathered(); })) : send_gathered();
}

Duration LogWriter::time_to_gather() const {
  const int shifts = shifts_for(access_.directory, layout().tail.ensemble);
  const Duration period = layout().is_feed ? kShortestFeedPeriod * std::max(shifts, period_factor(clock_))
                                           : period_within(clock_, 32, kShortestOutputPeriod);
  // A head that is late may have more messages than it can handle, so it gets fewer, and fuller ones.
  const Duration interval = unacked_.size() <= kUsuallyInFlight       ? period
                            : unacked_.size() == kUsuallyInFlight + 1 ? 32ms
                                                                      : 96ms;
  const Duration wait = sent_at_ + std::max(period, interval) - access_.loop.now();
  if (wait <= 0ms || !layout().is_feed) return wait;
  // To its shift's nearest turn, by a clock that all senders share.
  const auto shift = static_cast<int>(std::size_t{log_} * shifts / access_.directory.logs.size());
  return wait + period / 2 - (access_.loop.unix_time() + period / shifts * shift + wait + period / 2) % period;
}

// A later recovery may never have heard of that epoch, and may go on with a lower one.
Epoch LogWriter::acked_in() const { return acked_under_ < access_.directory.fenced_at ? 0 : acked_in_; }

// What a later head has acknowledged says nothing about the plan's epochs, so it waits until the plan has caught up.
void LogWriter::note_told() const {
  if (accepted_ && acked_in() <= layout().tail.epoch) access_.note_told(log_, acked_);
}

Append LogWriter::append_of(Rounds rounds) const {
  Append append{access_.directory.run, log_, rounds.first, acked_, std::max(epoch_, acked_in()), sender_};
  append.flagged = flagged_.within(rounds);
  append.to = dialled_;
  append.claim = claim_;
  if (clock_lead_) append.echo_ms = static_cast<std::uint32_t>((access_.loop.now() + *clock_lead_) / 1ms);
  return append;
}

void LogWriter::claim(std::optional<Round> round) {
  claim_ = round;
  if (!claim_ || !connection_ || access_.loop.now() - claimed_at_ < kClaimPeriod) return;
  claimed_at_ = access_.loop.now();
  send(*connection_, append_of({transmitted_, transmitted_}));
}

void LogWriter::send_gathered() {
  if (gathered_.empty()) return;
  gathering_.renew();
  unacked_.push_back({{sent_, end_}, std::exchange(gathered_, {})});
  sent_ = end_;
  sent_at_ = access_.loop.now();
  transmit();
}

// A new head takes several round trips to compare the last rounds and to commit the next. A whole window would be in
// the way of each, so most of it waits for that.
void LogWriter::transmit() {
  const bool is_opening = layout().is_feed && acked_ <= first_new_;
  const auto is_sent = [&](const Batch& batch) { return batch.rounds.end <= transmitted_; };
  for (auto batch = std::ranges::partition_point(unacked_, is_sent); connection_ && batch != unacked_.end(); ++batch) {
    if (is_opening && (batch->rounds.first - acked_) * frame_bytes_ >= kOpeningBytes) return;
    transmit(*batch);
    transmitted_ = batch->rounds.end;
  }
}

// A message's parts are joined on the way. On the head's own machine nothing else copies them, so each goes by itself.
void LogWriter::transmit(const Batch& batch) {
  const bool is_near = layout().tail.head() == access_.self;
  Round first = batch.rounds.first;
  Buffers parts;
  std::size_t bytes = 0;
  for (const Buffer& part : batch.parts) {
    bytes += parts.emplace_back(part).size();
    const Rounds rounds{first, first + bytes / frame_bytes_};
    const bool has_more = rounds.end < batch.rounds.end;
    if (has_more && (!is_near || bytes < kWorthAMessageBytes || bytes % frame_bytes_ != 0)) continue;
    Append append = append_of(rounds);
    append.has_more = has_more;
    send(*connection_, append, std::exchange(parts, {}));
    first = rounds.end;
    bytes = 0;
  }
}

void LogWriter::keep_connected() {
  const Tail& tail = layout().tail;
  const Time now = access_.loop.now();
  note_told();
  if (epoch_ != tail.epoch || now - heard_at_ > kPatience) connection_.reset();
  // A tail that is being sealed mostly reopens under the same head, and sooner than this hears of it.
  if (connection_ || refused_ || tail.state == TailState::idle || stands_by()) return;

  if (std::exchange(epoch_, tail.epoch) != tail.epoch) answered_at_ = now;
  // A head that stays silent and is not replaced may be cut off from this writer alone. It tries both ways in turn.
  on_detour_ = !on_detour_ && sender_.token == 0 && now - answered_at_ > kPatience;
  clock_lead_.reset();
  heard_at_ = now - answered_at_ > kPatience ? now : answered_at_;  // Dialling again does not put off the detour.
  const std::vector<Member>& members = tail.ensemble.members;
  const std::size_t member = on_detour_ ? 1 + detours_++ % (members.size() - 1) : 0;
  const Machine& machine = access_.directory.machines[members[member].machine];
  // In a copy of a cluster, the address of a machine that is down leads to the original's.
  if (!machine.up || !access_.directory.machines[tail.head()].up) return;
  dialled_ = machine.incarnation;
  connection_ = access_.network.dial_wide(machine.address, Lane::log);
  connection_->on_message = [this](const Message& message) { receive(message); };
  connection_->on_progress = [this] { heard_at_ = answered_at_ = access_.loop.now(); };
  connection_->on_close = [this](const std::string&) { connection_.reset(); };
  if (on_detour_) send(*connection_, Detour{access_.directory.run, log_, dialled_});
  send(*connection_, append_of({acked_, acked_}));
  transmitted_ = acked_;
  first_new_ = std::max(acked_, tail.first);
  transmit();
}

void LogWriter::receive(const Message& message) {
  heard_at_ = answered_at_ = access_.loop.now();
  if (message.type == Refused::kType) {
    auto refused = expect<Refused>(message);
    refused.confirmed = accepted_ ? acked_ : 0;
    refused_ = true;
    connection_.reset();
    return on_refused(refused);
  }
  const auto acked = expect<Acked>(message);
  well_formed(acked.end <= transmitted_, "more was acknowledged than sent");
  clock_lead_ = acked.sent_ms * 1ms - heard_at_;
  acked_in_ = acked.epoch;
  acked_under_ = acked.fenced_at;
  accepted_ |= acked.end >= acked_;
  const bool was_late = unacked_.size() > kUsuallyInFlight;
  while (acked_ < acked.end) {
    Batch& oldest = unacked_.front();
    acked_ = std::min(acked.end, oldest.rounds.end);
    if (acked_ == oldest.rounds.end) {
      unacked_.pop_front();
    } else {
      oldest.parts = Buffer::slice_of(oldest.parts, (acked_ - oldest.rounds.first) * frame_bytes_);
      oldest.rounds.first = acked_;
    }
    progress_at_ = heard_at_;
  }
  flagged_.remove({0, acked_});
  transmit();
  if (was_late && !gathered_.empty()) send_in_time();
  note_told();
  on_acked({acked_, acked.read, acked.notice});
}

}  // namespace tidelock
