#include "cluster/sim_streams.hpp"

namespace tidelock::sim {
namespace {
constexpr Duration kStartTime = 60ms;
constexpr Duration kPatience = 50ms;  // With a late packet.
constexpr Duration kLately = 200ms;
constexpr Duration kSyncPeriod = 700ms;
constexpr std::size_t kSimulatedExactRuns = 32;  // So that lost packets are enough to make an outline.

bool lacks_port(const SimStreams& streams, const std::string& command) {
  return command.starts_with("alone") && streams.count_running("alone") > 0;
}

}  // namespace

StreamId SimStreams::name_of(const StreamJob& job) const {
  StreamId name = scramble(job.frame_bytes + job.start.value_or(0));
  for (const char letter : job.command) name = scramble(name + letter);
  return name;
}

std::vector<StreamId> SimStreams::list() {
  std::vector<StreamId> names;
  names.reserve(streams_.size());
  for (const auto& [name, stream] : streams_) names.push_back(name);
  return names;
}

void SimStreams::open(const StreamJob& job, RunId run, LogId feed) {
  Stream& stream = streams_[name_of(job)];
  stream.command = job.command;
  if (stream.users.empty() && !stream.is_running) stream.starts_at = now() + kStartTime;
  stream.users.emplace(run, feed);
}

void SimStreams::close(StreamId stream, RunId run, LogId feed) {
  if (streams_.contains(stream)) streams_.at(stream).users.erase({run, feed});
}

StreamState SimStreams::look_from(StreamId name, Round byte) {
  if (!streams_.contains(name)) return {};
  const Stream& stream = streams_.at(name);
  StreamState state = stream.state;
  if (!stream.is_running || now() - stream.wrote_at > kLately) state.reception = Reception::absent;
  if (!stream.is_running && stream.users.empty()) state.reception = Reception::closed;
  if (stream.command.starts_with("broken") || !can_listen) state.trouble = "exited with code 2";
  if (!stream.is_running && lacks_port(*this, stream.command)) state.trouble = "Address already in use";
  state.pid = stream.is_running && stream.ends_at == kNever ? stream.starts : 0;
  state.fails_to_start = !stream.is_running && !state.trouble.empty() && state.settled == 0;
  Outline outline = outline_of(state.held, byte, kSimulatedExactRuns);
  state.held = std::move(outline.bytes);
  state.exact_end = outline.exact_end;
  return state;
}

void SimStreams::read(StreamId name, ByteSpan span, std::function<void(std::vector<SampleSpan>)> done) {
  reads_end_at_ = std::max(reads_end_at_, now()) + read_time;
  const Duration delay = reads_end_at_ - now() + computer_.world().random().any_scale(10us, 5ms);
  agent_->after(delay, [this, name, span, done = std::move(done)] {
    const ByteSet held = streams_.contains(name) ? streams_.at(name).state.held.within(span) : ByteSet();
    std::vector<SampleSpan> samples;
    for (const ByteSpan run : held.runs()) {
      samples.push_back({run.first, Buffer::build(run.count(), [&](std::span<std::byte> to) {
                           for (std::size_t at = 0; at < to.size(); ++at) to[at] = sample_at(run.first + at);
                         })});
    }
    bytes_read_ += held.count();
    done(std::move(samples));
  });
}

// Only its moves may be undone by a power cut.
void SimStreams::mark(StreamId name, const Bookmark& bookmark) {
  Stream& stream = streams_[name];
  const User user{bookmark.run, bookmark.feed};
  stream.marks[user] = bookmark;
  Bookmark& durable = stream.durable_marks.try_emplace(user, bookmark).first->second;
  if (durable.wanted.end != bookmark.wanted.end) durable = bookmark;
}

void SimStreams::unmark(StreamId name, RunId run, LogId feed) {
  if (!streams_.contains(name)) return;
  streams_.at(name).marks.erase({run, feed});
  streams_.at(name).durable_marks.erase({run, feed});
}

std::vector<Bookmark> SimStreams::bookmarks(StreamId name) {
  std::vector<Bookmark> marks;
  if (!streams_.contains(name)) return marks;
  for (const auto& [user, mark] : streams_.at(name).marks) marks.push_back(mark);
  return marks;
}

bool SimStreams::deliver(const std::string& antenna, ByteSpan packet) {
  bool is_taken = false;
  for (auto& [name, stream] : streams_) {
    if (!stream.is_running || stream.antenna() != antenna || stream.command.starts_with("deaf")) continue;
    stream.queued.emplace_back(now(), packet);
    is_taken = true;
  }
  return is_taken;
}

void SimStreams::kill_receivers(Duration time) {
  for (auto& [name, stream] : streams_) end_receiver(stream, time);
}

bool SimStreams::is_absent(const std::string& antenna) const {
  return std::ranges::any_of(streams_, [&](const auto& entry) {
    const Stream& stream = entry.second;
    return stream.antenna() == antenna && !stream.users.empty() && (!stream.is_running || now() < frozen_until_);
  });
}

std::size_t SimStreams::count_running(const std::string& command) const {
  return std::ranges::count_if(streams_, [&](const auto& entry) {
    return entry.second.is_running && entry.second.command.starts_with(command);
  });
}

void SimStreams::tick() {
  const bool has_lost_power = std::exchange(power_cuts_, computer_.power_cuts()) != computer_.power_cuts();
  const bool is_frozen = now() < frozen_until_ || (agent_ != nullptr && agent_->alive() && agent_->paused());
  const bool syncs = now() - synced_at_ > kSyncPeriod;
  if (syncs) synced_at_ = now();
  for (auto& [name, stream] : streams_) {
    if (has_lost_power) lose_memory(stream);
    if (!computer_.powered()) continue;
    if (stream.is_running && !is_frozen) run_receiver(stream);
    if (stream.users.empty() && stream.is_running) stream.ends_at = std::min(stream.ends_at, now() + ending_time);
    if (now() >= stream.ends_at) end_receiver(stream, 0s);
    if (!stream.is_running && !stream.users.empty() && now() >= stream.starts_at && can_listen &&
        !stream.command.starts_with("broken") && !lacks_port(*this, stream.command)) {
      stream.is_running = true;
      ++stream.starts;
      stream.heard_at = stream.wrote_at = now();
      stream.trusts_at = now() + proof_time;
      stream.state.reception = Reception::silent;
      stream.state.silent_for = 0s;
    }
    if (syncs) stream.durable_marks = stream.marks;
    if (syncs) stream.durable_end = std::exchange(stream.next_durable_end, stream.state.settled);
    delete_unwanted(stream);
  }
  std::erase_if(streams_, [](const auto& entry) {
    return entry.second.marks.empty() && entry.second.users.empty() && !entry.second.is_running;
  });
}

void SimStreams::run_receiver(Stream& stream) {
  StreamState& state = stream.state;
  if (!stream.queued.empty()) stream.heard_at = now();
  for (; !stream.queued.empty(); stream.queued.pop_front()) {
    const auto [came_at, packet] = stream.queued.front();
    const bool is_doubted = now() < stream.trusts_at || (packet.first > state.settled && now() - came_at < kPatience);
    if (is_doubted && !stream.users.empty()) break;
    state.held.add(packet);
    state.settled = std::max(state.settled, packet.end);
  }
  const bool has_heard = stream.heard_at == now() || state.reception == Reception::hearing;
  state.silent_for = now() - stream.heard_at;
  state.reception = has_heard && state.silent_for < kLately ? Reception::hearing : Reception::silent;
  stream.wrote_at = now();
}

void SimStreams::end_receiver(Stream& stream, Duration pause) {
  ByteSet lost;
  for (const auto& [came_at, packet] : std::exchange(stream.queued, {})) lost.add(packet);
  on_lost(stream.antenna(), lost);
  stream.is_running = false;
  stream.ends_at = kNever;
  stream.starts_at = now() + pause + kStartTime;
}

void SimStreams::lose_memory(Stream& stream) {
  end_receiver(stream, 0s);
  const ByteSet lost = stream.state.held.within(ByteSpan{stream.durable_end, kForever});
  stream.state.held.remove(lost);
  stream.state.settled = stream.next_durable_end = stream.durable_end;
  stream.marks = stream.durable_marks;
  on_lost(stream.antenna(), lost);
}

void SimStreams::delete_unwanted(Stream& stream) {
  ByteSet unwanted = stream.state.held;
  for (const auto& [user, mark] : stream.marks) {
    unwanted.remove(mark.wanted);
    unwanted.remove(mark.kept);
  }
  if (unwanted.empty()) return;
  stream.state.held.remove(unwanted);
  on_deleted(stream.antenna(), unwanted);
}

}  // namespace tidelock::sim
