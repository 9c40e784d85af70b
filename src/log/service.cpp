#include "log/service.hpp"

namespace tidelock {
namespace {
constexpr Duration kTickPeriod = 500ms;
constexpr Duration kUseMemory = 5s;
// A batch of this size goes by itself, which spares a copy. Smaller ones go together: an answer takes several turns of
// the loop, so where those are long, a reader that got one batch each time would never catch up.
constexpr std::size_t kWorthAnAnswerBytes = kLogBatchBytes / 2;

// Such a file is a stray, and must not decide the size of the records in the others.
bool contradicts(const LogFileName& name, const LogLayout& log) {
  if (name.shard == kWhole) return false;
  if (const Segment* segment = log.find_segment(name.epoch)) return name.k != segment->code.k;
  return name.epoch == log.tail.epoch && log.tail.state != TailState::idle && name.k != log.tail.ensemble.code.k;
}

}  // namespace

LogService::LogService(LogHost host)
    : host_(std::move(host)),
      witness_(host_.access.loop, host_.disk, host_.access.directory.run,
               [this](LogId log) {
                 if (logs_.contains(log)) logs_.at(log).on_change();
               }),
      repairer_(host_, logs_),
      scrubber_(logs_, *host_.throttle),
      read_backs_(host_, logs_),
      file_watch_(host_, logs_),
      ticker_(host_.access.loop, kTickPeriod, [this] {
        for (auto& [log, held] : logs_) held.tick();
        read_backs_.tick();
      }) {
  const Directory& directory = host_.access.directory;
  host_.saved.resize(directory.logs.size());
  std::map<LogId, FoundFiles> found;
  for (const FileInfo& file : host_.disk.list(LogFileName::folder(directory.run))) {
    const auto name = LogFileName::parse(file.name);
    if (!name || name->log >= directory.logs.size() || contradicts(*name, directory.logs[name->log])) continue;
    FoundCopy& copy = found[name->log][{name->epoch, name->shard}];
    copy.k = name->k;
    // A power cut can bring back a deleted file, beside one with another slot that was made in its place.
    const std::uint32_t frame_bytes = directory.logs[name->log].frame_bytes;
    const auto [kept, is_new] = copy.files.try_emplace(name->first);
    LogFileName rival = *name;
    rival.slot = kept->second.slot;
    if (is_new || name->count(file.size, frame_bytes) > rival.count(kept->second.bytes, frame_bytes))
      kept->second = {file.size, name->slot, name->after};
  }
  for (const auto& [log, epochs] : found) logs_.try_emplace(log, host_, witness_, log, epochs);
  follow_directory();
}

void LogService::adopt(ConnectionPtr connection, const Message& first) {
  Session& session = sessions_.add(std::move(connection));
  session.connection->on_message = [this, &session](const Message& message) { receive(session, message); };
  receive(session, first);
}

void LogService::note_saved(const Directory& version, bool durable) {
  for (LogId log = 0; log < std::min(version.logs.size(), host_.saved.size()); ++log) {
    // It may be of a version that was not followed here.
    host_.saved[log].trimmed = std::min(version.logs[log].trimmed, host_.access.directory.logs[log].trimmed);
    host_.saved[log].pinned = version.logs[log].pinned;
    host_.saved[log].pinned.add(host_.access.directory.logs[log].pinned);
    host_.saved[log].disk_full = !durable;
    if (durable) host_.saved[log].tail = version.logs[log].tail;
  }
  follow_directory();
}

void LogService::release(LogId log, CopyId id) {
  if (logs_.contains(log)) logs_.at(log).release(id);
}

void LogService::admit_source(LogId feed, std::uint64_t token) {
  host_.source_tokens[feed] = token;
  if (logs_.contains(feed)) logs_.at(feed).fence_old_sources();
}

std::uint64_t LogService::admitted_source(LogId feed) const {
  return host_.source_tokens.contains(feed) ? host_.source_tokens.at(feed) : 0;
}

void LogService::follow_directory() {
  const auto& layouts = host_.access.directory.logs;
  const auto was_mine = [&](const Abandoned& tail) { return tail.ensemble.includes(host_.access.self); };
  for (LogId log = 0; log < layouts.size(); ++log) {
    if (layouts[log].is_held_by(host_.access.self) || std::ranges::any_of(layouts[log].abandoned, was_mine)) {
      logs_.try_emplace(log, host_, witness_, log, FoundFiles{});
    }
  }
  for (auto& [log, held] : logs_) held.follow_layout();
  repairer_.look();
}

HeldLog* LogService::find(RunId run, LogId log) {
  const auto found = logs_.find(log);
  return run == host_.access.directory.run && found != logs_.end() ? &found->second : nullptr;
}

void LogService::receive(Session& session, const Message& message) {
  if (session.head) {
    well_formed(session.head->queued_bytes() <= kLogWindowBytes + kMaxMessageBytes, "frames beyond the window");
    if (message.type != Append::kType) return session.head->send(message.type, message.head, {message.body});
    auto append = expect<Append>(message);
    append.to = session.head_is;
    return send(*session.head, append, {message.body});
  }
  if (message.type == Detour::kType) return lead_to_head(session, expect<Detour>(message));
  if (message.type == Fetch::kType) {
    well_formed(session.connection->queued_bytes() <= kMaxMessageBytes, "a reader that does not read");
    well_formed(!std::exchange(session.busy, true), "a reader that does not wait for its answer");
    return serve(session, expect<Fetch>(message), true);
  }
  const bool from_writer = message.type == Append::kType;
  HeldLog* held = from_writer ? find(expect<Append>(message).run, expect<Append>(message).log)
                              : find(expect<Replicate>(message).run, expect<Replicate>(message).log);
  ConnectionPtr connection = std::move(session.connection);
  sessions_.close(session);
  if (held == nullptr) return;
  from_writer ? held->adopt_writer(std::move(connection), message) : held->adopt_head(std::move(connection), message);
}

// The head will take the writer to have this machine's key.
void LogService::lead_to_head(Session& session, const Detour& detour) {
  if (!session.connection->may_write() || find(detour.run, detour.log) == nullptr) return sessions_.close(session);
  const Directory& directory = host_.access.directory;
  const Machine& head = directory.machines[directory.logs[detour.log].tail.head()];
  session.head_is = head.incarnation;
  session.head = host_.access.network.dial(head.address, Lane::log);
  session.head->on_close = [this, &session](const std::string&) { sessions_.close(session); };
  session.head->on_message = [&writer = *session.connection](const Message& answer) {
    well_formed(writer.queued_bytes() <= kMaxMessageBytes, "a writer that does not read");
    writer.send(answer.type, answer.head, {answer.body});
  };
}

// For a reader that the head does not answer. An epoch has only one head, so the question is passed on only once.
void LogService::ask_head(Session& session, const Fetch& request, MachineId head) {
  if (!session.asker) session.asker = std::make_unique<Fetcher>(host_.access);
  session.asker->fetch(request, {head}, [&session](const Fetched& answer, const Frames&) { session.reply(answer); });
}

void LogService::Session::reply(const Fetched& answer, Buffers records) {
  busy = false;
  send(*connection, answer, std::move(records));
}

void LogService::serve(Session& session, const Fetch& request, bool may_wait, bool has_turn) {
  in_use_until_ = host_.access.loop.now() + kUseMemory;
  if (const Directory& directory = host_.access.directory;
      request.run == directory.run && request.log < directory.logs.size()) {
    const Tail& tail = directory.logs[request.log].tail;
    if (tail.is_final() && tail.epoch == request.epoch && request.rounds.empty()) {
      return session.reply({.from_head = true, .committed = tail.first, .last = true});
    }
    const bool asks_for_end = request.follow && request.rounds.empty() && request.shard == kWhole;
    if (asks_for_end && tail.epoch == request.epoch && tail.state == TailState::open &&
        tail.head() != host_.access.self)
      return ask_head(session, request, tail.head());
  }
  HeldLog* held = find(request.run, request.log);
  if (held == nullptr) return session.reply({});
  Replica* replica = held->replica({request.epoch, request.shard});
  Head* head = request.shard == kWhole ? held->head(request.epoch) : nullptr;
  Fetched answer;
  if (replica != nullptr) answer.next_held = replica->durable().next(std::min(request.rounds.first, kForever) + 1);
  // Or a repairer would skip, with a gap's lost beginning, the rest of it that is still in memory.
  if (head != nullptr && head->in_memory_from() > request.rounds.first)
    answer.next_held = std::min(answer.next_held, head->in_memory_from());
  Rounds rounds = request.rounds.within({0, kForever});
  if (request.follow) {
    if (head == nullptr) return session.reply({});
    if (may_wait && !rounds.empty() && head->committed() <= rounds.first) {
      return held->await_commit(session.request.guard([this, &session, request] { serve(session, request, false); }));
    }
    answer.from_head = true;
    answer.committed = head->committed();
    rounds.end = std::min(rounds.end, answer.committed);
  }
  const bool spectator = !session.connection->may_write();
  if (!spectator && request.shard == kWhole) held->note_read(rounds.first);
  if (head != nullptr && spectator) head->note_audience();
  Buffers recent =
      request.shard == kWhole && (head != nullptr || replica == nullptr) ? held->recent(rounds) : Buffers{};
  if (request.is_near && !recent.empty() && recent[0].size() >= kWorthAnAnswerBytes) recent.resize(1);
  if (replica == nullptr || (!recent.empty() && (request.follow || spectator)))
    return session.reply(answer, std::move(recent));
  const Rounds batch = replica->readable(rounds);
  // A reader that keeps up with a log gets whole frames, so shards are for background work however new they are.
  const bool is_old = !held->is_fresh(batch.first);
  if (!batch.empty() && !(request.urgent && !spectator) && (is_old || request.shard != kWhole)) {
    Throttle& throttle = *host_.throttle;
    if (!has_turn) {
      const Task go_on = session.request.guard([this, &session, request] { serve(session, request, false, true); });
      const Task send = [&throttle, go_on] { throttle.sending.when_allowed(go_on); };
      return is_old ? throttle.when_allowed(send) : send();
    }
    const std::uint64_t bytes = batch.count() * replica->format().record_bytes();
    if (is_old) throttle.spend(bytes);
    if (!request.is_near) throttle.sending.spend(bytes);
  }
  // A repairer gets what is on the disk, so that damage to one copy has the others looked at. If those are damaged
  // too, memory may have the last copy.
  const auto reply = session.request.guard([&session, answer, recent](const Buffer& records) {
    session.reply(answer, records.empty() ? recent : Buffers{records});
  });
  request.suspects_damage ? replica->read(rounds, reply) : replica->read_unverified(rounds, reply);
}

std::vector<FileInfo> LogService::files() {
  std::vector<FileInfo> files;
  for (auto& [log, held] : logs_) {
    for (const auto& [id, replica] : held.replicas()) {
      for (KeptFile& file : replica.kept_files(0, SIZE_MAX)) files.push_back(std::move(file.expected));
    }
  }
  return files;
}

std::vector<Holding> LogService::holdings() const {
  std::vector<Holding> holdings;
  for (const auto& [log, held] : logs_) {
    if (held.empty()) continue;
    for (EpochCopy& copy : holdings.emplace_back(held.holding()).copies)
      copy.read_back_end = read_backs_.end(log, {copy.epoch, copy.shard});
  }
  return holdings;
}

Duration LogService::write_latency() const {
  Duration worst{};
  for (const auto& [log, held] : logs_) worst = std::max(worst, held.write_latency());
  return worst;
}

std::vector<MemberLag> LogService::member_lags() const {
  std::vector<MemberLag> lags;
  for (const auto& [log, held] : logs_) {
    if (held.head() != nullptr) held.head()->add_member_lags(lags);
  }
  return lags;
}

std::optional<std::uint32_t> LogService::commit_wait_ms() const {
  std::optional<Duration> least;
  for (const auto& [log, held] : logs_) {
    if (held.head() != nullptr && host_.access.directory.logs[log].is_feed)
      least = std::min(least.value_or(kNever), held.head()->commit_wait());
  }
  return least ? std::optional(static_cast<std::uint32_t>(*least / 1ms)) : std::nullopt;
}

bool LogService::loading() const {
  return !witness_.loaded() || std::ranges::any_of(logs_, [](const auto& entry) { return entry.second.loading(); });
}

bool LogService::disk_full() const {
  return std::ranges::any_of(logs_, [](const auto& entry) { return entry.second.disk_full(); });
}

}  // namespace tidelock
