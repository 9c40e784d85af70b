#include "agent/sources/feed_streams.hpp"

namespace tidelock {
namespace {

constexpr Duration kLookPeriod = 50ms;
constexpr Duration kLongestClosing = 3s;  // A receiver may go on to the end of a second, to prove its rate.
constexpr Duration kLossPeriod = 2s;
constexpr std::uint64_t kBytesForEachLost = 100;

LogAccess in_the_background(LogAccess access) {
  access.urgent = false;
  return access;
}

Round reach_of(const StreamState& state) { return std::max(state.settled, state.held.end()); }

}  // namespace

FeedStreams::FeedStreams(LogAccess access, Streams& streams, LogId feed)
    : access_(access),
      streams_(streams),
      feed_(feed),
      reader_(in_the_background(access), feed),
      changed_at_(access.loop.now()),
      ticker_(access.loop, kLookPeriod, [this] { look(); }) {
  for (const StreamId stream : streams_.list()) {
    for (const Bookmark& mark : streams_.bookmarks(stream)) {
      if (mark.run != access_.directory.run || mark.feed != feed_) continue;
      Entry& entry = entries_[stream] = {mark};
      const StreamState state = streams_.look(stream);
      if (state.reception == Reception::closed || mark.wanted.end <= reach_of(state)) close(stream, entry);
    }
  }
}

void FeedStreams::listen(const StreamJob& job, Round end, bool can_share_its_port) {
  const StreamId stream = streams_.name_of(job);
  for (auto& [other, entry] : entries_) {
    if (other != stream && !can_share_its_port) close(other, entry);
  }
  const auto [found, is_new] = entries_.try_emplace(stream, Entry{{access_.directory.run, feed_, {logged_end(), 0}}});
  Entry& entry = found->second;
  const Round end_byte = first_byte_of(end, layout().frame_bytes);
  if (!is_new && present_ == stream && entry.mark.wanted.end == end_byte) return;
  entry.mark.wanted.end = end_byte;
  entry.use = Use::open;
  present_ = stream;
  streams_.mark(stream, entry.mark);
  streams_.open(job, access_.directory.run, feed_);
  look();
}

void FeedStreams::take_up(const StreamJob& job, Round end) {
  const StreamId stream = streams_.name_of(job);
  const ByteSpan wanted{logged_end(), first_byte_of(end, layout().frame_bytes)};
  if (streams_.look(stream).held.within(wanted).empty() || entries_.contains(stream)) return;
  entries_[stream] = {{access_.directory.run, feed_, wanted}, Use::closing, access_.loop.now()};
  entries_.at(stream).awaits_successor = true;
  streams_.mark(stream, entries_.at(stream).mark);
  look();
}

void FeedStreams::stop_listening() {
  present_.reset();
  for (auto& [stream, entry] : entries_) close(stream, entry);
}

void FeedStreams::close(StreamId stream, Entry& entry) {
  if (entry.use != Use::open) return;
  entry.use = Use::closing;
  entry.closed_at = access_.loop.now();
  streams_.close(stream, access_.directory.run, feed_);
}

Round FeedStreams::logged_end() const {
  return first_byte_of(std::max(committed_.value_or(0), layout().tail.first), layout().frame_bytes);
}

void FeedStreams::answer(const Pull& pull, AnswerPull done) {
  if (!pull.only_reads && pull.epoch >= layout().tail.epoch) committed_ = pull.committed;
  sound_.add(pull.sound);
  forget_oldest_runs(sound_);
  for (auto& [stream, entry] : entries_) {
    if (pull.is_heard && std::exchange(entry.awaits_successor, false)) entry.closed_at = access_.loop.now();
  }
  if (pull.wanted.empty() || !entries_.contains(pull.stream)) return done(news_from(pull.from), {});
  if (pull.only_reads)
    return streams_.read(pull.stream, pull.wanted, life_.guard(std::bind_front(std::move(done), news_from(pull.from))));
  reads_.answer(pull, [this, from = pull.from, done = std::move(done)](const LastingReads::Samples& samples) {
    Pulled pulled = news_from(from);
    pulled.is_reading = !samples;
    samples ? done(pulled, *samples) : done(pulled, {});
  });
}

Pulled FeedStreams::news_from(Round byte) const {
  Pulled pulled{.list = list_};
  for (const auto& [stream, entry] : entries_) {
    StreamState state = streams_.look_from(stream, byte);
    if (entry.use == Use::ended) state.held.remove({entry.mark.wanted.end, kForever});  // Another run may delete these.
    // A receiver that cannot start will never have what was sent before now, and so is not to be awaited.
    if (entry.use == Use::ended || state.fails_to_start) state.reception = Reception::closed;
    state.held.remove({0, byte});
    Outline held = outline_of(state.held, byte);
    pulled.streams.push_back({stream, state.reception, std::move(held.bytes), state.settled,
                              static_cast<std::uint32_t>(state.silent_for / 1ms),
                              static_cast<std::uint32_t>(std::min<Duration>(state.hold, 24h) / 1ms),
                              std::min(held.exact_end, state.exact_end), entry.use == Use::open});
  }
  return pulled;
}

void FeedStreams::look() {
  const Time now = access_.loop.now();
  const StreamState present = present_ ? streams_.look(*present_) : StreamState{};
  const bool has_heard = present.reception == Reception::hearing && reach_of(present) > logged_end();
  const Round heard_from = std::min(present.held.next(0), present.settled);
  Reception best = Reception::closed;
  std::map<Reception, int> pids;
  Round least_wanted = kForever;
  for (auto next = entries_.begin(); next != entries_.end();) {
    auto& [stream, entry] = *next++;
    const StreamState state = stream == present_ ? present : streams_.look(stream);
    const bool is_relieved = has_heard && (state.reception != Reception::hearing || state.settled >= heard_from);
    if (stream != present_ && is_relieved) close(stream, entry);
    const Bookmark before = entry.mark;
    // A stream that another feed wants goes on. Any other is awaited, since its last samples may be nowhere else.
    const auto goes_on = [&, id = stream] {
      return std::ranges::any_of(streams_.bookmarks(id), [&](const Bookmark& other) {
        return (other.run != before.run || other.feed != feed_) && other.wanted.end > reach_of(state);
      });
    };
    const bool may_end =
        now > entry.closed_at + kLongestClosing && !(entry.awaits_successor && access_.directory.under_way());
    if (entry.use == Use::closing && (state.reception == Reception::closed || (may_end && goes_on()))) {
      entry.use = Use::ended;
      entry.mark.wanted.end = std::min(entry.mark.wanted.end, state.held.end());
    }
    const bool has_stopped = entry.use == Use::ended && !access_.directory.under_way() && layout().tail.is_final();
    // The round in which a stream ends never becomes whole.
    if (has_stopped && entry.mark.wanted.end < logged_end() + layout().frame_bytes)
      entry.mark.wanted.end = std::min(entry.mark.wanted.end, logged_end());
    if (!access_.directory.unproven) pass(stream, entry);
    if (entry.use != Use::ended) best = std::max(best, state.reception);
    if (entry.use == Use::open && state.pid != 0) pids[state.reception] = state.pid;
    const Bookmark& mark = entry.mark;
    if (entry.use == Use::ended && state.held.within(mark.wanted).empty() && state.held.within(mark.kept).empty()) {
      streams_.unmark(stream, mark.run, feed_);
      entries_.erase(StreamId{stream});
      continue;
    }
    if (mark != before) streams_.mark(stream, mark);
    if (!mark.wanted.empty()) least_wanted = std::min(least_wanted, mark.wanted.first);
  }
  sound_.remove({0, least_wanted});
  // What one process has heard proves nothing of the next.
  if (best != reception_ || (best == Reception::hearing && pids[best] != pid_)) changed_at_ = now;
  reception_ = best;
  pid_ = pids[best];
  if (now - losses_.since > kLossPeriod)
    losses_ = {.since = now, .were_many = losses_.lacked * kBytesForEachLost > losses_.logged};
}

// The bookmark stays behind the receiver too, since a late stream brings samples for rounds that have been flagged.
void FeedStreams::pass(StreamId stream, Entry& entry) {
  Bookmark& mark = entry.mark;
  if (committed_ && logged_end() < mark.wanted.first) {  // A forced seal has taken the log back.
    mark.wanted.first = logged_end();
    mark.kept.remove(mark.wanted);
  }
  for (bool has_more = true; has_more;) {
    const StreamState state = streams_.look_from(stream, mark.wanted.first);
    const Round end = std::min({logged_end(), reach_of(state), mark.wanted.end, state.exact_end});
    if (end <= mark.wanted.first) return;
    const ByteSet doubtful = mark.kept.missing(sound_.missing(state.held.within(ByteSpan{mark.wanted.first, end})));
    const ByteSpan passed{mark.wanted.first, std::min(end, doubtful.next(0))};
    if (stream == present_) count_losses(entry, state, passed);
    mark.wanted.first = passed.end;
    if (!doubtful.empty() && !is_checking_)
      check(stream, doubtful.within(ByteSpan{passed.end, passed.end + kPullBytes}));
    has_more = passed.end == state.exact_end;
  }
}

void FeedStreams::count_losses(Entry& entry, const StreamState& state, ByteSpan passed) {
  if (!entry.has_begun) passed.first = state.held.next(passed.first);
  if (passed.empty()) return;
  entry.has_begun = true;
  const ByteSet logged = sound_.within(passed);
  losses_.logged += logged.count();
  losses_.lacked += state.held.missing(logged).count();
}

void FeedStreams::check(StreamId stream, const ByteSet& doubtful) {
  const ByteSpan span = hull_of(doubtful);
  const std::size_t frame_bytes = layout().frame_bytes;
  const Rounds rounds = rounds_of(span, frame_bytes);
  is_checking_ = true;
  reader_.note_committed(rounds.end);
  reader_.read(rounds, [this, stream, doubtful, span, rounds, frame_bytes](const Frames& logged) {
    if (logged.end() > rounds.first) {
      const ByteSpan part = span.within(bytes_of({rounds.first, logged.end()}, frame_bytes));
      return streams_.read(stream, part,
                           life_.guard([this, stream, bytes = doubtful.within(part), logged](const auto& samples) {
                             compare(stream, bytes, logged, samples);
                           }));
    }
    // Rounds that were lost may have their last copy here. So may those that were trimmed, unless they had no flags.
    const Round kept_from = layout().kept(rounds).next(rounds.first);
    const Round lost_end = std::max(rounds.first + 1, layout().lost.reach(rounds.first));
    const Rounds gone{rounds.first, kept_from == rounds.first ? lost_end : kept_from};
    if (kept_from > rounds.first) sound_.add(span.within(bytes_of(gone.within(layout().unflagged), frame_bytes)));
    if (entries_.contains(stream)) {
      Bookmark& mark = entries_.at(stream).mark;
      mark.kept.add(sound_.missing(span.within(bytes_of(gone, frame_bytes))));
      streams_.mark(stream, mark);
    }
    is_checking_ = false;
  });
}

void FeedStreams::compare(StreamId stream, const ByteSet& doubtful, const Frames& logged,
                          const std::vector<SampleSpan>& samples) {
  is_checking_ = false;
  if (!entries_.contains(stream)) return;
  const std::size_t frame_bytes = layout().frame_bytes;
  ByteSet same;
  for (const auto& [first, values] : samples) {
    const ByteSpan bytes{first, first + values.size()};
    const Rounds rounds = rounds_of(bytes, frame_bytes);
    for (Round round = rounds.first; round < rounds.end; ++round) {
      const ByteSpan part = bytes.within(bytes_of({round, round + 1}, frame_bytes));
      const Buffer in_log({}, logged.at(round).subspan(part.first % frame_bytes, part.count()));
      if (values.slice(part.first - first, part.count()) == in_log) same.add(part);
    }
  }
  sound_.add(same);
  Bookmark& mark = entries_.at(stream).mark;
  mark.kept.add(same.missing(doubtful));
  streams_.mark(stream, mark);
  look();
}

ReceiverReport FeedStreams::report() const {
  const auto unchanged_ms = std::min<Duration>(access_.loop.now() - changed_at_, 24h) / 1ms;
  ReceiverReport report{feed_, reception_, static_cast<std::uint32_t>(unchanged_ms)};
  report.is_lossy = losses_.were_many;
  ByteSet unlogged;
  ByteSet kept;
  for (const auto& [stream, entry] : entries_) {
    const StreamState state = streams_.look(stream);
    unlogged.add(state.held.within(entry.mark.wanted.within({logged_end(), kForever})));
    kept.add(state.held.within(entry.mark.kept));
    report.dropped_bytes += state.dropped_bytes;
    if (entry.use != Use::open) continue;
    report.is_outdated |= present_ && stream != present_;
    if (state.pid == pid_) report.pid = pid_;
    if (stream == present_) report.trouble = state.trouble;
  }
  report.unlogged = rounds_of(hull_of(unlogged), layout().frame_bytes);
  report.unlogged_bytes = unlogged.count();
  report.kept = rounds_of(hull_of(kept), layout().frame_bytes);
  report.kept_bytes = kept.count();
  return report;
}

}  // namespace tidelock
