#include "agent/sources/receivers.hpp"

#include "agent/sources/placeholders.hpp"
#include "cluster/stream_home.hpp"
#include "core/wire.hpp"

namespace tidelock {
namespace {

constexpr Duration kLookPeriod = 100ms;
constexpr Duration kUsualClosure = 1s;                               // A failover is over by then.
constexpr std::string_view kPortIsTaken = "Address already in use";  // What a receiver says of EADDRINUSE.

bool takes_input(const Plan& plan, LogId feed) {
  return is_logging(plan.state) && !plan.unproven && plan.logs[feed].tail.state == TailState::open;
}

std::string command_of(const Plan& plan, LogId feed) {
  std::string command = plan.options.sources.at(feed).command;
  fill_in(command, "{node}", plan.logs[feed].name);
  fill_in(command, "{run}", plan.name);
  return command;
}

std::int64_t first_submitted_s(const Plan& plan) {
  const std::chrono::microseconds time(plan.first_submitted_at != 0 ? plan.first_submitted_at : plan.submitted_at);
  return time / 1s;
}

}  // namespace

Receivers::Receivers(LogAccess access, Streams* streams, const Plan& plan, LogService& logs)
    : access_(access), streams_(streams), plan_(plan), logs_(logs) {
  if (streams_ == nullptr) return;
  for (const StreamId stream : streams_->list()) {
    for (const Bookmark& mark : streams_->bookmarks(stream)) {
      if (mark.run == plan_.run && mark.feed < plan_.logs.size()) feed_of(mark.feed);
    }
  }
}

Receivers::Feed& Receivers::feed_of(LogId id) {
  if (!ticker_) ticker_.emplace(access_.loop, kLookPeriod, [this] { look(); });
  return feeds_.try_emplace(id, access_, *streams_, id).first->second;
}

FeedList Receivers::list_of(LogId id) const {
  FeedList list{plan_.version.sequence};
  if (!plan_.listed.contains(id)) return list;
  for (const auto& [machine, listing] : plan_.listed.at(id)) list.machines.push_back(machine);
  return list;
}

// A machine that another run lists for the same command may have samples, and have yet to report them to this run.
FeedList Receivers::suppliers_of(LogId id) const {
  FeedList list = list_of(id);
  if (listed_by_others_.empty() || !plan_.has_receiver(id)) return list;
  std::set<MachineId> machines(list.machines.begin(), list.machines.end());
  const StreamHome home(plan_, *graph_, id);
  for (auto [next, end] = listed_by_others_.equal_range(command_of(plan_, id)); next != end; ++next) {
    if (next->second < plan_.machines.size() && home.admits(next->second)) machines.insert(next->second);
  }
  list.machines.assign(machines.begin(), machines.end());
  return list;
}

StreamJob Receivers::job_of(LogId id) const {
  return {command_of(plan_, id), plan_.logs[id].frame_bytes, graph_->rate, start_,
          sampling_->real,       first_submitted_s(plan_)};
}

void Receivers::follow(const std::shared_ptr<const Graph>& graph) {
  if (streams_ == nullptr) return;
  for (const auto& [id, source] : plan_.options.sources) {
    if (id >= plan_.logs.size() || !plan_.has_receiver(id) || plan_.logs[id].borrowed) continue;
    if (plan_.listing(id, access_.self) || plan_.logs[id].tail.head() == access_.self) feed_of(id);
  }
  if (!graph_) graph_ = graph;
  if (!plan_.options.sources.empty() && (!feeds_.empty() || !streams_->list().empty())) learn_sampling();
  for (LogId id = 0; graph_ && graph_->is_feed(id); ++id) {
    if (leads(id) && !plan_.logs[id].borrowed) learn_sampling();
  }
  look();
}

void Receivers::learn_sampling() {
  if (!graph_ || std::exchange(needs_sampling_, true)) return;
  start_ = start_time_of(*graph_);
  access_.loop.offload([graph = graph_] { return sampling_of(*graph); }, life_.guard([this](const Sampling& sampling) {
    sampling_ = sampling;
    look();
  }));
}

void Receivers::note_other_runs(const ClusterMap& map) {
  rivals_.clear();
  listed_by_others_.clear();
  if (plan_.options.sources.empty()) return;
  set_aside_.clear();
  for (const auto& [id, straggler] : map.stragglers) {
    if (straggler.incarnation == map.machines[id].incarnation) set_aside_.insert(id);
  }
  for (const auto& [run, other] : map.runs) {
    if (run == plan_.run) continue;
    for (const auto& [feed, list] : other.listed) {
      if (!other.has_receiver(feed)) continue;
      const std::string command = command_of(other, feed);
      for (const auto& [machine, listing] : list) listed_by_others_.emplace(command, machine);
      const auto listens_here = [&](const auto& entry) {
        return entry.second == Listing::listening && map.machines[entry.first].host == map.machines[access_.self].host;
      };
      if (!other.options.sources.at(feed).standby && takes_input(other, feed) &&
          std::ranges::any_of(list, listens_here))
        rivals_.push_back({run, feed, other.logs[feed].name, command});
    }
  }
}

// What an earlier run has kept can so be logged to a new one. The report of it gets this machine listed.
void Receivers::take_up_streams() {
  if (!sampling_ || !plan_.under_way() || std::exchange(taken_up_for_, plan_.submission) == plan_.submission) return;
  const std::vector<StreamId> streams = streams_->list();
  for (const auto& [id, source] : plan_.options.sources) {
    if (id >= plan_.logs.size() || !plan_.has_receiver(id) || plan_.logs[id].borrowed) continue;
    const StreamJob job = job_of(id);
    if (std::ranges::count(streams, streams_->name_of(job)) > 0 && StreamHome(plan_, *graph_, id).admits(access_.self))
      feed_of(id).own.take_up(job, plan_.options.rounds);
  }
}

void Receivers::take_up_antennas() {
  if (!sampling_ || sampling_->flag_silent == 0s || !plan_.options.is_original()) return;
  for (const LogId id : sampling_->antennas) {
    if (leads(id) && !plan_.logs[id].borrowed) feed_of(id);
  }
}

void Receivers::look() {
  take_up_streams();
  take_up_antennas();
  for (auto next = feeds_.begin(); next != feeds_.end();) {
    auto& [id, feed] = *next++;
    feed.closed_since = takes_input(plan_, id) ? kNever : std::min(feed.closed_since, access_.loop.now());
    feed.own.follow(list_of(id));
    steer_stream(id, feed);
    steer_collector(id, feed);
    steer_stand_in(id, feed);
  }
}

void Receivers::steer_stream(LogId id, Feed& feed) {
  if (!plan_.under_way() || !plan_.has_receiver(id) || plan_.listing(id, access_.self) != Listing::listening)
    return feed.own.stop_listening();
  if (!sampling_) return;
  feed.yielded_to = rival_of(id, feed);
  if (feed.yielded_to != 0) return feed.own.stop_listening();
  feed.own.listen(job_of(id), plan_.options.rounds, plan_.options.sources.at(id).standby);
}

// A feed that waits must not keep a port from one that is open. The two need the same port if they have the same
// command, or are the same antenna and the other's receiver finds its port taken. With equal jobs they share the
// stream.
RunId Receivers::rival_of(LogId id, const Feed& feed) const {
  if (feed.closed_since > access_.loop.now() - kUsualClosure || plan_.options.sources.at(id).standby) return 0;
  const StreamJob job = job_of(id);
  for (const Rival& rival : rivals_) {
    if (rival.command != job.command && rival.feed_name != plan_.logs[id].name) continue;
    bool is_shared = false;
    bool fails = false;
    for (const StreamId stream : streams_->list()) {
      const auto is_rivals = [&](const Bookmark& mark) { return mark.run == rival.run && mark.feed == rival.feed; };
      if (std::ranges::none_of(streams_->bookmarks(stream), is_rivals)) continue;
      const StreamState state = streams_->look(stream);
      is_shared |= stream == streams_->name_of(job);
      fails |= state.reception == Reception::absent && state.trouble.find(kPortIsTaken) != std::string::npos;
    }
    if (!is_shared && (rival.command == job.command || fails || rival.run == feed.yielded_to)) return rival.run;
  }
  return 0;
}

void Receivers::start_collector(LogId id, Feed& feed) {
  feed.token = plan_.has_receiver(id) ? access_.loop.random() | 1 : 0;
  feed.collector.emplace(
      access_, id, feed.own,
      CollectorOptions{.sender = {feed.token}, .rate = graph_->rate, .flag_silent = sampling_->flag_silent});
}

void Receivers::steer_collector(LogId id, Feed& feed) {
  const bool has_receiver = plan_.has_receiver(id);
  if (!leads(id) || !sampling_ || has_receiver != (feed.token != 0)) feed.collector.reset();
  if (!feed.collector && leads(id) && sampling_ && has_receiver) start_collector(id, feed);
  if (!feed.collector) return;
  if (has_receiver) logs_.admit_source(id, feed.token);
  feed.collector->dismiss_sources_but(logs_.admitted_source(id));
  if (!has_receiver && !feed.collector->has_volunteers()) return feed.collector.reset();
  feed.collector->follow(suppliers_of(id));
  feed.collector->follow(plan_.options.clock);
  feed.collector->note_set_aside(set_aside_);
  feed.collector->note_backlogs(plan_.backlog_s);
  feed.collector->end_at(plan_.options.rounds);
  // Stamps follow UTC, or in a rehearsal the time since the submission.
  const std::int64_t origin_s = std::min(start_.value_or(INT64_MAX), first_submitted_s(plan_));
  const double sampled = (to_seconds(access_.loop.unix_time()) - static_cast<double>(origin_s)) * graph_->rate;
  feed.collector->note_sampled(static_cast<Round>(std::clamp(sampled, 0.0, static_cast<double>(kForever))));
}

void Receivers::steer_stand_in(LogId id, Feed& feed) {
  const bool is_collected =
      plan_.has_receiver(id) || (feed.collector && feed.collector->reception_of_volunteers() != Reception::closed);
  if (is_collected || !leads(id) || !sampling_ || sampling_->flag_silent == 0s || !sampling_->antennas.contains(id))
    return feed.stand_in.reset();
  if (!feed.stand_in) feed.stand_in.emplace(access_, id, sampling_->flag_silent, graph_->rate);
  feed.stand_in->look(takes_input(plan_, id) ? logs_.head(id) : nullptr);
}

void Receivers::obey(const RunDirective& directive) {
  if (!feeds_.empty() && directive.room_to_leave && is_logging(plan_.state))
    streams_->leave_room(directive.room_to_leave->by_receivers);
  for (auto& [id, feed] : feeds_) {
    if (feed.stand_in) {
      feed.stand_in->note_array({.round = std::min(directive.array_round, plan_.options.rounds),
                                 .heard_at = access_.loop.now() - directive.array_quiet_ms * 1ms,
                                 .awaits_feed = std::ranges::count(directive.awaited_feeds, id) > 0});
    }
    if (!feed.collector) continue;
    const auto limit = directive.feed_limits.find(id);
    const Round end = std::min(plan_.options.rounds, limit != directive.feed_limits.end() ? limit->second : kForever);
    feed.collector->note_array(directive.array_round, directive.array_round >= end);
  }
}

void Receivers::adopt(ConnectionPtr connection, const Message& first) {
  if (!connection->may_write()) return;
  if (first.type == Volunteering::kType) return welcome(std::move(connection), expect<Volunteering>(first));
  Session& session = sessions_.add(std::move(connection));
  session.connection->on_message = [this, &session](const Message& message) { answer(session, message); };
  answer(session, first);
}

// One that is turned away dials again.
void Receivers::welcome(ConnectionPtr connection, const Volunteering& volunteering) {
  const LogId id = volunteering.feed;
  if (streams_ == nullptr || id >= plan_.logs.size() || !plan_.logs[id].is_feed || plan_.logs[id].borrowed) return;
  if (!leads(id)) return;
  const std::uint64_t token = volunteering.sender.token;
  if (token != 0 && token != logs_.admitted_source(id)) {
    Connection& fenced = *sessions_.add(std::move(connection)).connection;
    fenced.on_message = [](const Message&) {};
    return send(fenced, Refused{Refusal::fenced});
  }
  learn_sampling();
  if (!sampling_) return;
  Feed& feed = feed_of(id);
  if (!feed.collector) start_collector(id, feed);
  feed.collector->welcome(std::move(connection), volunteering);
  steer_collector(id, feed);
}

void Receivers::answer(Session& session, const Message& message) {
  const auto pull = expect<Pull>(message);
  check_pull(pull, plan_);
  well_formed(!session.is_busy && session.connection->queued_bytes() <= kMaxMessageBytes,
              "a collector that does not wait for its answer");
  // Until it has taken up the streams of other runs, it must deny nothing.
  const bool has_none = !feeds_.contains(pull.feed) || feeds_.at(pull.feed).own.empty();
  if (has_none && !sampling_ && plan_.has_receiver(pull.feed) && streams_ != nullptr && !streams_->list().empty()) {
    learn_sampling();
    return send(*session.connection, Pulled{.streams = {{.reception = Reception::absent}}, .list = list_of(pull.feed)});
  }
  if (!feeds_.contains(pull.feed)) return send(*session.connection, Pulled{.list = list_of(pull.feed)});
  session.is_busy = true;
  const auto reply = [&session](const Pulled& pulled, const std::vector<SampleSpan>& samples) {
    session.is_busy = false;
    send_pulled(*session.connection, pulled, samples);
  };
  feeds_.at(pull.feed).own.answer(pull, session.life.guard(reply));
}

void Receivers::report(RunReport& report) const {
  for (const auto& [id, feed] : feeds_) {
    const bool speaks_for_volunteers = feed.collector && !plan_.has_receiver(id);
    const Reception volunteers = speaks_for_volunteers ? feed.collector->reception_of_volunteers() : Reception::closed;
    if (!feed.own.empty() || plan_.listing(id, access_.self) || volunteers != Reception::closed) {
      ReceiverReport& receiver = report.receivers.emplace_back(feed.own.report());
      receiver.reception = std::max(receiver.reception, volunteers);
    }
    if ((feed.collector && feed.collector->is_flagging_silence()) || (feed.stand_in && feed.stand_in->has_given_up()))
      report.silent_feeds.push_back(id);
  }
}

void retire_streams(Streams& streams, const ClusterMap& map) {
  for (const StreamId stream : streams.list()) {
    for (Bookmark mark : streams.bookmarks(stream)) {
      const Plan* plan = map.find(mark.run);
      if (plan != nullptr && plan->state != RunState::deleted) continue;
      streams.close(stream, mark.run, mark.feed);
      if (plan != nullptr) {
        streams.unmark(stream, mark.run, mark.feed);
      } else if (const Round end = streams.look(stream).held.end(); end < mark.wanted.end) {
        mark.wanted.end = end;
        streams.mark(stream, mark);
      }
    }
  }
}

}  // namespace tidelock
