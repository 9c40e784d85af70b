#include "agent/sources/supplier.hpp"

#include "core/wire.hpp"

namespace tidelock {
namespace {
constexpr Duration kOverdue = 400ms;
constexpr Duration kConnectionPatience = 2s;
constexpr Duration kLongestProof = 3s;      // Of a stream's rate and sender.
constexpr std::uint32_t kMostSkewMs = 100;  // Between the arrivals of one packet at two machines.
}  // namespace

Supplier::Supplier(LogAccess access, MachineId machine, FeedStreams* own, const Duration& hold, Take take,
                   Task on_answer)
    : access_(access),
      machine_(machine),
      own_(own),
      hold_(hold),
      take_(std::move(take)),
      on_answer_(std::move(on_answer)) {}

ByteSpan Supplier::coming() const {
  return read_ && unanswered_for_ < kOverdue && !is_stalled() ? read_->wanted : ByteSpan{};
}

void Supplier::note_sound(const ByteSet& bytes) {
  untold_.add(bytes);
  forget_oldest_runs(untold_);
}

void Supplier::wait(Duration time) {
  unanswered_for_ += time;
  if (read_) read_->lasted += time;
  for (auto& [id, stream] : streams_) {
    stream.unchanged_for += time;
    if (stream.reception == Reception::hearing) stream.chased_for += time;
  }
}

void Supplier::ask(Pull pull, Round heard_end) {
  asked_at_ = heard_at_ = access_.loop.now();
  if (!is_own() && !connect()) return;
  pull.to = dialled_;
  pull.sound = untold_;
  if (!read_ && !pull.wanted.empty())
    read_ = {access_.loop.random(), pull.stream, pull.wanted, streams_.at(pull.stream).held.within(pull.wanted)};
  if (read_) std::tie(pull.read, pull.stream, pull.wanted) = std::tie(read_->name, read_->stream, read_->wanted);
  question_ = {pull.from, heard_end, untold_.end()};
  if (!is_own()) return send(*connection_, pull);
  own_->answer(pull, life_.guard([this](const Pulled& pulled, const std::vector<SampleSpan>& samples) {
    take(pulled, samples);
    if (!samples.empty()) on_answer_();
  }));
}

void Supplier::attach(ConnectionPtr connection, const Volunteering& volunteering) {
  hang_up();
  connection_ = std::move(connection);
  sender_ = volunteering.sender;
  is_live_ = volunteering.is_live;
  listen();
  // It may be a new process, which has yet to say what it has.
  streams_.clear();
  read_.reset();
  answered_after_.reset();
  unanswered_for_ = 0s;
  asked_at_ = -kNever;
}

bool Supplier::has_left() const {
  if (!is_volunteer() || connection_) return false;
  const auto is_closed = [](const auto& known) { return known.second.reception == Reception::closed; };
  return !is_live_ || is_excused() || (answered_after_ && std::ranges::all_of(streams_, is_closed));
}

Reception Supplier::reception() const {
  if (is_excused()) return Reception::closed;
  Reception best = answered_after_ ? Reception::closed : Reception::absent;
  for (const auto& [id, stream] : streams_) {
    if (!is_given_up(stream)) best = std::max(best, stream.reception);
  }
  return best;
}

bool Supplier::connect() {
  if (is_volunteer()) return connection_ != nullptr;
  const Machine& machine = access_.directory.machines[machine_];
  // In a copy of a cluster, the address of a machine that is down leads to the original's.
  if (connection_ || !(machine.up || is_set_aside_)) return connection_ != nullptr;
  dialled_ = machine.incarnation;
  connection_ = access_.network.dial(machine.address, Lane::log);
  listen();
  return true;
}

void Supplier::listen() {
  connection_->on_message = [this](const Message& message) { receive(message); };
  // Over a slow path one answer may take longer than a machine is awaited.
  connection_->on_progress = [this] {
    heard_at_ = access_.loop.now();
    unanswered_for_ = 0s;
  };
  connection_->on_close = [this](const std::string&) { hang_up(); };
}

void Supplier::check_connection() {
  if (!connection_) return;
  const bool is_stuck = question_ && access_.loop.now() - heard_at_ > kConnectionPatience;
  if (is_stuck || (!is_volunteer() && access_.directory.machines[machine_].incarnation != dialled_)) hang_up();
}

void Supplier::hang_up() {
  connection_.reset();
  question_.reset();
}

void Supplier::receive(const Message& message) {
  const auto pulled = expect<Pulled>(message);
  well_formed(question_.has_value(), "an answer to no question");
  take(pulled, samples_of(pulled, message.body, read_ ? read_->wanted : ByteSpan{}));
  on_answer_();
}

void Supplier::take(const Pulled& pulled, const std::vector<SampleSpan>& samples) {
  const Question question = *std::exchange(question_, std::nullopt);
  heard_at_ = access_.loop.now();
  // A disk that has hung gets its machine taken for down, and the samples there are then out of reach.
  if (!pulled.is_reading || is_volunteer() || access_.directory.machines[machine_].up) unanswered_for_ = 0s;
  answered_after_ = question.heard_end;
  known_from_ = question.from;
  untold_.remove({0, question.sound_end});
  list_ = pulled.list;
  std::erase_if(streams_, [&](const auto& known) {
    return std::ranges::count(pulled.streams, known.first, &StreamNews::stream) == 0;
  });
  for (const StreamNews& news : pulled.streams) {
    Stream& stream = streams_[news.stream];
    update(stream, news, question.heard_end);
    stream.useless.remove({0, question.from});
  }
  if (read_ && !pulled.is_reading) finish_read(samples);
}

void Supplier::finish_read(const std::vector<SampleSpan>& samples) {
  const Read read = *std::exchange(read_, std::nullopt);
  if (!streams_.contains(read.stream)) return;
  Stream& stream = streams_.at(read.stream);
  ByteSet given;
  for (const SampleSpan& span : samples) given.add({span.first, span.first + span.values.size()});
  stream.useless.add(given.missing(read.offered).within(stream.held));
  stream.useless.add(take_(read.stream, samples));
}

void Supplier::update(Stream& stream, const StreamNews& news, Round heard_end) const {
  const bool is_silent = news.reception == Reception::silent;
  const bool has_listened = is_silent && news.silent_ms != stream.silent_ms;
  if (has_listened || news.settled != stream.settled || news.reception == Reception::closed) stream.unchanged_for = 0s;
  stream.held_back_for =
      std::min(stream.unchanged_for, news.reception == Reception::hearing ? kLongestProof : stream.held_back_for);
  // Packets that are marked invalid leave nothing to hold.
  const bool has_got_there = news.reception == Reception::hearing || (is_volunteer() && news.settled > known_from_);
  stream.reached = std::max({stream.reached, news.held.end(), has_got_there ? news.settled : 0});
  if (!is_silent || news.silent_ms < stream.silent_ms) stream.silent_after.reset();
  if (news.settled >= stream.chased || (is_silent && news.silent_ms * 1ms >= hold_ / 2)) {
    stream.chased = heard_end;
    stream.chased_for = 0s;
  }
  const bool may_have_halted = stream.chased_for > kOverdue;
  if (stream.silent_after && !may_have_halted && news.silent_ms >= stream.silent_after->second + kMostSkewMs) {
    stream.denied = std::max(stream.denied, stream.silent_after->first);
    stream.silent_after.reset();
  }
  if (is_silent && !stream.silent_after) stream.silent_after = {heard_end, news.silent_ms};
  stream.denied = std::max({stream.denied, news.settled, news.reception == Reception::closed ? heard_end : 0});
  static_cast<StreamNews&>(stream) = news;
}

bool Supplier::is_awaited() const {
  const auto stands_still = [&](const auto& known) {
    return known.second.unchanged_for > kOverdue && !is_given_up(known.second);
  };
  return !is_excused() &&
         (!answered_after_ || unanswered_for_ > kOverdue || std::ranges::any_of(streams_, stands_still));
}

Round Supplier::denied_end() const {
  if (is_excused()) return kForever;
  Round end = streams_.empty() ? answered_after_.value_or(0) : kForever;
  for (const auto& [id, stream] : streams_) end = std::min(end, is_given_up(stream) ? kForever : stream.denied);
  return end;
}

Round Supplier::first_offered(const ByteSet& lacking) const {
  Round first = kForever;
  for (const auto& [id, stream] : streams_) first = std::min(first, stream.offers(lacking).next(0));
  return is_excused() ? kForever : first;
}

Duration Supplier::silent_for() const {
  if (is_excused()) return kNever;
  if (is_awaited()) return 0s;
  Duration least = kNever;
  for (const auto& [id, stream] : streams_) {
    if (stream.reception == Reception::closed || is_given_up(stream)) continue;
    least = std::min<Duration>(least, stream.reception == Reception::silent ? stream.silent_ms * 1ms : 0ms);
  }
  return least;
}

}  // namespace tidelock
