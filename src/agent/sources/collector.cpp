#include "agent/sources/collector.hpp"

#include <spdlog/spdlog.h>

#include "log/frame_joiner.hpp"

namespace tidelock {
namespace {

constexpr Duration kTickPeriod = 4ms;
constexpr Duration kLongestTick = 100ms;  // Beyond that this process stood still, and awaited nobody.
constexpr Duration kTellPeriod = 100ms;
constexpr Duration kPressingPeriod = 12ms;
constexpr Duration kFindPeriod = 250ms;
constexpr Duration kOwnPatience = 250ms;
constexpr Duration kOthersPatience = 1500ms;
constexpr Duration kLeastHold = 10s;  // For a machine that restarts. Its disk may have far more than --hold.
constexpr std::size_t kWindowBytes = 16 * kMiB;

}  // namespace

Collector::Collector(LogAccess access, LogId feed, FeedStreams& own, CollectorOptions options)
    : access_(access),
      feed_(feed),
      own_(own),
      options_(std::move(options)),
      silence_(options_.flag_silent, options_.hold, options_.rate),
      acked_(layout().tail.first),
      next_(acked_),
      lacks_end_(options_.sender.token == 0),
      last_round_(access, feed),
      finder_(access, feed),
      heard_at_(access.loop.now()),
      ticked_at_(heard_at_),
      ticker_(access.loop, kTickPeriod, [this] { tick(); }) {
  add_supplier(access_.self);
  access_.loop.post(life_.guard([this] { tick(); }));
}

// Or the antennas that died one by one would pass for half of the array that has stopped together.
void Collector::look_for_old_flags() {
  last_round_.read({next_ - 1, next_}, [this, end = next_](const Frames& frames) {
    if (frames.end() == end && is_flagged(frames.at(end - 1)) && heard_end_.value_or(0) <= byte_of(end))
      silence_.note_flagged_before();
  });
}

Supplier& Collector::add_supplier(SupplierId id) {
  const MachineId machine = id < kFirstVolunteer ? static_cast<MachineId>(id) : kNoMachine;
  const auto take_samples = [this, id](StreamId stream, const std::vector<SampleSpan>& samples) {
    return take({id, stream}, samples);
  };
  FeedStreams* own = id == access_.self ? &own_ : nullptr;
  return suppliers_.try_emplace(id, access_, machine, own, options_.hold, take_samples, [this] { advance(); })
      .first->second;
}

void Collector::follow(const FeedList& list) {
  list_ = list;
  std::erase_if(suppliers_, [&](const auto& known) {
    const auto& [id, supplier] = known;
    return !supplier.is_own() && !supplier.is_volunteer() && !std::ranges::binary_search(list.machines, id);
  });
  for (const MachineId machine : list.machines) add_supplier(machine);
}

void Collector::welcome(ConnectionPtr connection, const Volunteering& volunteering) {
  const auto has_room_for = [&](VolunteerId id) {
    const auto count = std::distance(suppliers_.lower_bound(kFirstVolunteer), suppliers_.end());
    return suppliers_.contains(id | kFirstVolunteer) || std::cmp_less(count, kMostVolunteers);
  };
  if (!has_room_for(volunteering.id)) return;
  add_supplier(volunteering.id | kFirstVolunteer).attach(std::move(connection), volunteering);
  for (const VolunteerId id : volunteering.others) {
    if (has_room_for(id)) add_supplier(id | kFirstVolunteer);
  }
  follow_volunteers();
}

// A capture can be given again. So what it had offered is no sign of a gap, once it has gone.
void Collector::dismiss(const std::function<bool(const Supplier&)>& is_dismissed) {
  std::erase_if(suppliers_, [&](const auto& known) {
    if (!is_dismissed(known.second)) return false;
    if (known.second.is_capture()) heard_end_.reset();
    return true;
  });
}

void Collector::dismiss_sources_but(std::uint64_t token) {
  dismiss([&](const Supplier& supplier) { return supplier.sender().token != 0 && supplier.sender().token != token; });
}

Reception Collector::reception_of_volunteers() const {
  Reception best = Reception::closed;
  for (const auto& [id, supplier] : suppliers_) {
    if (supplier.is_live_volunteer()) best = std::max(best, supplier.reception());
  }
  return best;
}

// It writes in the name of a volunteer's host, so that the head is drawn there unless it has one beside it.
void Collector::follow_volunteers() {
  dismiss(&Supplier::has_left);
  HostId host = 0;
  for (const auto& [id, supplier] : suppliers_) {
    const HostId its_host = supplier.is_in_touch() ? supplier.sender().host : 0;
    if (its_host != 0 && (host == 0 || its_host == access_.directory.machines[access_.self].host)) host = its_host;
  }
  if (options_.sender.token != 0 || host == 0) return;
  if (std::exchange(options_.sender.host, host) != host && writer_) go_on_from(acked_);
}

void Collector::follow(const ClockSettings& clock) {
  if (std::exchange(clock_, clock) == clock) return;
  ticker_.set_period(period_factor(clock) * kTickPeriod);
  if (writer_) writer_->follow(clock);
}

void Collector::note_set_aside(const std::set<MachineId>& machines) {
  for (auto& [id, supplier] : suppliers_)
    supplier.note_set_aside(!supplier.is_volunteer() && machines.contains(static_cast<MachineId>(id)));
}

void Collector::note_backlogs(const std::map<MachineId, std::uint32_t>& seconds) {
  for (auto& [id, supplier] : suppliers_) {
    const auto found = supplier.is_volunteer() ? seconds.end() : seconds.find(static_cast<MachineId>(id));
    supplier.note_backlog(found != seconds.end() ? found->second * 1s : 0s);
  }
}

void Collector::tick() {
  const Time now = access_.loop.now();
  const Duration elapsed = std::min(now - std::exchange(ticked_at_, now), kLongestTick);
  const bool is_open = layout().tail.state == TailState::open && !access_.directory.unproven;
  follow_volunteers();
  // Flags that were never committed are decided again, since a machine may return while the feed is closed.
  if (!is_open && writer_) go_on_from(acked_);
  if (layout().tail.first > next_) go_on_from(layout().tail.first);
  if (is_open && !writer_ && !lacks_end_) open();
  if (is_open && now - found_at_ > kFindPeriod) find_end();
  if (is_open) unheard_for_ += elapsed;

  const bool is_pressing =
      writer_ && next_ < end_ && (own_end() == kForever || heard_end_ > got_.reach(byte_of(next_)));
  for (auto& [machine, supplier] : suppliers_) {
    if (is_open) supplier.wait(elapsed);
    supplier.check_connection();
    const Duration period = supplier.is_own() || (supplier.is_reading() && supplier.is_in_touch()) ? 0ms
                            : is_pressing && !supplier.is_awaited()                                ? kPressingPeriod
                                                                                                   : kTellPeriod;
    if (!supplier.is_busy() && now - supplier.asked_at() >= period) ask(supplier);
  }
  follow_hold();
  advance();
  if (writer_) claim();
}

void Collector::follow_hold() {
  std::uint32_t hold_ms = 0;
  for (const auto& [machine, supplier] : suppliers_) {
    for (const auto& [id, stream] : supplier.streams()) hold_ms = std::max(hold_ms, stream.hold_ms);
  }
  if (hold_ms > 0) options_.hold = std::max<Duration>(hold_ms * 1ms, kLeastHold);
}

void Collector::find_end() {
  if (std::exchange(is_finding_, true)) return;
  finder_.ask_end([this](std::optional<LogReader::End> end) {
    is_finding_ = false;
    found_at_ = access_.loop.now();
    if (!end || (end->committed <= next_ && !lacks_end_)) return;
    if (end->committed > next_) other_wrote_at_ = found_at_;
    lacks_end_ = false;
    go_on_from(std::max(acked_, end->committed));
  });
}

void Collector::go_on_from(Round round) {
  writer_.reset();
  samples_.clear();
  got_ = pushed_ = {};
  claim_.reset();
  acked_ = next_ = round;
}

void Collector::open() {
  if (!std::exchange(has_opened_, true)) {
    // Another writer may be at work, or machines with an earlier run's samples may be about to be listed.
    if (options_.sender.token == 0 || next_ == 0) other_wrote_at_ = access_.loop.now();
    if (options_.flag_silent > 0s && next_ > 0) look_for_old_flags();
  }
  writer_.emplace(access_, feed_, next_, period_factor(clock_) * kWindowBytes, options_.sender);
  writer_->follow(clock_);
  writer_->on_acked = [this](const Acked& acked) { note_acked(acked); };
  writer_->on_refused = [this](const Refused& refused) {
    access_.loop.post(life_.guard([this, refused] { note_refused(refused); }));
  };
}

void Collector::note_acked(const Acked& acked) {
  notice_ = acked.notice;
  if (acked.end <= acked_) return;
  acked_ = acked.end;
  const ByteSet sound = pushed_.within(ByteSpan{0, byte_of(acked_)});
  pushed_.remove({0, byte_of(acked_)});
  for (auto& [machine, supplier] : suppliers_) supplier.note_sound(sound);
  advance();
}

void Collector::note_refused(const Refused& refused) {
  go_on_from(refused.reason == Refusal::gap ? std::min(refused.round, acked_) : acked_);
  lacks_end_ = true;
  if (refused.reason != Refusal::conflict && refused.reason != Refusal::trimmed) return on_refused(refused);
  other_wrote_at_ = access_.loop.now();
  find_end();
}

void Collector::advance() {
  note_heard();
  if (!writer_) return;
  push();
  fetch();
}

// One receiver with a wrong clock may believe a stray packet. So a long jump needs a clock's word, or every receiver's.
Round Collector::believed_end() const {
  if (options_.rate <= 0) return kForever;
  std::optional<Round> agreed;
  for (const auto& [machine, supplier] : suppliers_) {
    for (const auto& [id, stream] : supplier.streams()) {
      if (stream.reception != Reception::closed) agreed = std::min(agreed.value_or(kForever), stream.reached);
    }
  }
  const auto most_rounds = static_cast<Round>(std::min(to_seconds(options_.max_gap) * options_.rate, 1e18));
  const Round sure = std::max({byte_of(std::max(next_, sampled_)), heard_end_.value_or(0), agreed.value_or(0)});
  return sure + byte_of(most_rounds);
}

void Collector::note_heard() {
  const Round believed = believed_end();
  const Round before = heard_end_.value_or(0);
  Round first = kForever;
  Round end = before;
  for (const auto& [machine, supplier] : suppliers_) {
    for (const auto& [id, stream] : supplier.streams()) {
      const Round reached =
          stream.reached <= believed ? stream.reached : stream.held.within(ByteSpan{0, believed}).end();
      end = std::max(end, reached);
      first = std::min(first, stream.held.next(before));
      if (stream.reached == 0 && stream.reception == Reception::silent) heard_end_ = before;
    }
  }
  if (end == before) return;
  heard_at_ = access_.loop.now();
  unheard_for_ = 0s;
  silence_.note_broken();
  // What had gathered before this collector began says nothing of how the stream comes.
  if (heard_end_) silence_.note_heard(std::min(first, end) / frame_bytes(), end / frame_bytes(), heard_at_);
  heard_end_ = end;
}

// From this byte on, this machine's receiver is about to have the samples, and so no other is asked for them.
Round Collector::own_end() const {
  Round end = kForever;
  for (const auto& [id, stream] : suppliers_.at(access_.self).streams()) {
    if (stream.reception == Reception::hearing && stream.unchanged_for < kOwnPatience)
      end = std::min(end, stream.settled);
  }
  return end;
}

void Collector::fetch() {
  const Rounds ahead{next_, std::min(end_, next_ + std::max<Round>(1, kPullBytes / frame_bytes()))};
  ByteSet lacking = got_.missing(bytes_of(ahead, frame_bytes()));
  for (const auto& [machine, supplier] : suppliers_) lacking.remove(supplier.coming());
  const auto ask_for_offer = [&](SupplierId machine, Supplier& supplier) {
    for (const auto& [id, stream] : supplier.streams()) {
      if (supplier.is_busy() || supplier.is_reading()) return;
      // Beyond its exact news, it might be asked to read only for the gaps that every stream has.
      const ByteSpan known{0, std::max(stream.exact_end, byte_of(next_ + 1))};
      ByteSpan wanted = hull_of(stream.offers(lacking).within(known));
      if (wanted.empty()) continue;
      // Whole rounds, so that it can be seen whether the two streams agree.
      if (last_origin_ != Origin{machine, id}) wanted = bytes_of(rounds_of(wanted, frame_bytes()), frame_bytes());
      lacking.remove(wanted);
      return ask(supplier, id, wanted);
    }
  };
  Supplier& own = suppliers_.at(access_.self);
  ask_for_offer(access_.self, own);
  if (!own.is_awaited() && !own.is_stalled()) {
    for (const auto& [id, stream] : own.streams()) lacking.remove(stream.offers(lacking));
  }
  lacking.remove({own_end(), kForever});
  for (auto& [machine, supplier] : suppliers_) {
    if (!supplier.is_own() && supplier.is_in_touch()) ask_for_offer(machine, supplier);
  }
}

void Collector::ask(Supplier& supplier, StreamId stream, ByteSpan wanted) {
  if (lacks_end_ && !has_opened_) return;  // It would say that the log had gone back.
  const Round heard_end = heard_end_.value_or(0);
  const Round from = heard_end > 0 ? std::min(byte_of(next_), heard_end) : byte_of(next_);
  Pull pull{access_.directory.run, 0, feed_, layout().tail.epoch, acked_, {}, from, stream, wanted};
  for (const auto& [id, other] : suppliers_) {
    for (const auto& [name, news] : other.streams())
      pull.is_heard |= news.is_open && news.reception == Reception::hearing && news.settled > 0;
  }
  if (supplier.is_volunteer()) {
    pull.notice = notice_;
    for (const auto& [id, other] : suppliers_) {
      if (other.is_live_volunteer() && other.reception() != Reception::closed) pull.volunteers.push_back(id);
    }
  }
  supplier.ask(std::move(pull), heard_end);
}

// If two streams differ in a round, nothing of that round is taken from the second.
ByteSet Collector::take(Origin origin, const std::vector<SampleSpan>& samples) {
  last_origin_ = origin;
  ByteSet rejected;
  for (const auto& [first, values] : samples) {
    const ByteSet shared = got_.within(ByteSpan{first, first + values.size()});
    for (const ByteSpan span : shared.runs()) {
      const Rounds rounds = rounds_of(span, frame_bytes());
      for (Round round = rounds.first; round < rounds.end; ++round) {
        const ByteSpan whole = bytes_of({round, round + 1}, frame_bytes());
        const ByteSpan part = span.within(whole);
        if (Buffer::join(parts_of(part)) != values.slice(part.first - first, part.count())) rejected.add(whole);
      }
    }
  }
  for (const auto& [first, values] : samples) {
    const ByteSet fresh =
        rejected.missing(got_.missing(ByteSpan{std::max(first, byte_of(next_)), first + values.size()}));
    for (const ByteSpan span : fresh.runs())
      samples_.emplace(span.first, values.slice(span.first - first, span.count()));
    got_.add(fresh);
  }
  return rejected;
}

// With flags for the bytes that it has not got.
Buffers Collector::parts_of(ByteSpan span) const {
  Buffers parts;
  auto piece = samples_.upper_bound(span.first);
  if (piece != samples_.begin()) --piece;
  for (; piece != samples_.end() && piece->first < span.end; ++piece) {
    const ByteSpan part = span.within({piece->first, piece->first + piece->second.size()});
    if (part.empty()) continue;
    add_flags(parts, part.first - span.first);
    parts.push_back(piece->second.slice(part.first - piece->first, part.count()));
    span.first = part.end;
  }
  add_flags(parts, span.count());
  return parts;
}

// Below this byte, what it has not got is lost.
Round Collector::flag_end() {
  const Time now = access_.loop.now();
  if (now - other_wrote_at_ < kOthersPatience) return 0;
  const ByteSet lacking = got_.missing(ByteSpan{byte_of(next_), kForever});
  Round denied = heard_end_.value_or(0);
  Round offered = kForever;
  Duration silent_for = kNever;
  for (const auto& [machine, supplier] : suppliers_) {
    // Its receiver may have been closed in favour of one that this does not know of.
    const FeedList& list = supplier.list();
    if (list.sequence > list_.sequence && !std::ranges::includes(list_.machines, list.machines)) return 0;
    if (!supplier.is_known_from(byte_of(next_))) return 0;  // This has gone back since it asked.
    denied = std::min(denied, supplier.denied_end());
    offered = std::min(offered, supplier.first_offered(lacking));
    silent_for = std::min(silent_for, supplier.silent_for());
  }
  // An antenna to which nobody can listen is as good as silent. Without a receiver, that is for the stand-in to say.
  if (silent_for == kNever)
    silent_for = options_.sender.token != 0 && unheard_for_ >= options_.hold ? unheard_for_ : 0s;
  const bool was_flagging = silence_.is_flagging();
  const Round silent_end = silence_.flag_end(silent_for, next_, now);
  if (!was_flagging && silence_.is_flagging())
    spdlog::warn("{} is silent, and is flagged from round {}", layout().title(), next_);
  return std::min(offered, std::max(denied, byte_of(silent_end)));
}

// A flag is a pair of bytes, from an even place. Half of one would pass for a sample, so its partner is given up too.
void Collector::flag_halves(ByteSpan span) {
  if (frame_bytes() % 2 != 0) return;
  const ByteSet sound = got_.within(span);
  for (const ByteSpan run : sound.runs()) {
    if (run.end % 2 != 0) {
      Buffer& last = std::prev(samples_.lower_bound(run.end))->second;
      last = last.slice(0, last.size() - 1);
    }
    if (run.first % 2 != 0) {
      const Buffer rest = samples_.extract(run.first).mapped().slice(1);
      if (!rest.empty()) samples_.emplace(run.first + 1, rest);
    }
  }
}

void Collector::push() {
  const Round ready = std::min(end_, got_.reach(std::max(flag_end(), byte_of(next_))) / frame_bytes());
  while (next_ < ready && writer_->room() > 0) {
    const Rounds rounds{next_, std::min(ready, next_ + writer_->room())};
    const ByteSpan span = bytes_of(rounds, frame_bytes());
    const ByteSet gaps = got_.missing(span);
    RoundSet flagged;
    for (const ByteSpan gap : gaps.runs()) flagged.add(rounds_of(gap, frame_bytes()));
    writer_->flag(flagged);
    flag_halves(span);
    writer_->push_parts(parts_of(span));
    pushed_.add(got_.within(span));
    got_.remove(span);
    next_ = rounds.end;
  }
  while (!samples_.empty() && samples_.begin()->first + samples_.begin()->second.size() <= byte_of(next_))
    samples_.erase(samples_.begin());
}

// A claim never moves on until the log has passed it, since the head would take the old one for another writer's.
void Collector::claim() {
  const Time now = access_.loop.now();
  const Round next_byte = byte_of(next_);
  const bool has_stopped = now - heard_at_ > kOthersPatience;
  const bool has_rival = now - other_wrote_at_ < kOthersPatience;
  Round first = kForever;
  for (const auto& [machine, supplier] : suppliers_) {
    if (supplier.is_awaited()) first = next_byte;
    for (const auto& [id, stream] : supplier.streams()) {
      // The round in which the antenna fell silent may never become whole.
      if (stream.reached >= byte_of(next_ + 1)) first = std::min(first, stream.held.next(next_byte));
      // Another's flags would stay ahead of a late stream for good.
      const bool is_late = stream.reception == Reception::hearing && stream.reached < next_byte;
      if (is_late && !has_stopped && (has_rival || claim_ == next_)) first = next_byte;
    }
  }
  if (claim_ < acked_) claim_.reset();
  if (first >= byte_of(end_) && claim_) return;  // It lapses at the head, unless this sends something.
  if (first < byte_of(end_)) claim_ = std::min(claim_.value_or(kForever), first / frame_bytes());
  writer_->claim(claim_);
}

}  // namespace tidelock
