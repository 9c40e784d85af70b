#include "hunt/clients.hpp"

#include <spdlog/spdlog.h>

#include "client/feed_client.hpp"
#include "reference/reference.hpp"
#include "world/violation.hpp"

namespace tidelock::sim {
namespace {

// Keeps from eight bits of each sample down to one, or only flags. It changes every few rounds.
void quieten(Round round, std::span<std::byte> frame) {
  const Round stretch = round / 7;
  const auto lost_bits = static_cast<int>((stretch * stretch + round / 50) % 11);
  for (std::byte& sample : frame)
    sample = static_cast<std::byte>(lost_bits > 7 ? 0x80 : static_cast<std::int8_t>(sample) >> lost_bits);
}

}  // namespace

Clients::Clients(SimCluster& cluster, const Scenario& scenario, Referee& referee)
    : cluster_(cluster),
      scenario_(scenario),
      referee_(referee),
      random_(cluster.world().random()),
      computers_{&cluster.world().add_computer("c0"), &cluster.world().add_computer("c1")},
      posts_(scenario.graph.log_count()) {
  start("watch", std::bind_front(&Clients::watch, this));
  keep_posts_manned();
}

// `main` runs once the observation has its logs.
Process& Clients::start(const std::string& name, std::function<void(Process&, ClusterView&)> main) {
  Process& process = random_.pick(computers_)->spawn(name);
  auto& view = process.emplace<ClusterView>(process.loop(), process.network(), process.store());
  auto& waiting = process.emplace<std::optional<Ticker>>();
  waiting.emplace(process.loop(), 10ms, [&process, &view, &waiting, main = std::move(main)] {
    if (view.plan().logs.empty()) return;
    waiting.reset();
    main(process, view);
  });
  return process;
}

void Clients::keep_posts_manned() {
  cluster_.world().after(100ms, [this] { keep_posts_manned(); });
  for (LogId log = 0; log < posts_.size(); ++log) {
    Post& post = posts_[log];
    post.finished |= scenario_.options.sources.contains(log);
    if (post.finished || (post.process != nullptr && post.process->alive())) continue;
    if (!scenario_.graph.is_feed(log)) {
      follow(log);
      continue;
    }
    // It resends some of what it knows to be there, as a client that has lost its place would.
    Round first = post.position;
    while (first > 0 && !scenario_.erasure && !referee_.frame(log, first - 1).empty() && random_.chance(0.8)) --first;
    post.process =
        &start("feed", [this, log, first](Process& process, ClusterView& view) { feed(process, view, log, first, 0); });
  }
}

void Clients::on_new_plan() {
  for (Post& post : posts_) post.has_met_failure |= cluster_.plan().failed();
}

void Clients::kill_one() {
  Process* process = random_.pick(posts_).process;
  if (process != nullptr) process->kill();
}

void Clients::start_rival() {
  if (scenario_.graph.feeds.empty()) return;
  const auto log = static_cast<LogId>(random_.below(scenario_.graph.feeds.size()));
  Process& rival = start("rival", [this, log](Process& process, ClusterView& view) {
    const Round first = referee_.confirmed(log) + random_.between(0, 4);
    feed(process, view, log, std::clamp<Round>(first, 2, scenario_.options.rounds) - 2, ++rivals_);
  });
  cluster_.world().after(random_.any_scale(50ms, 16s), [&rival] { rival.kill(); });
}

void Clients::start_reader() {
  const auto log = static_cast<LogId>(random_.below(posts_.size()));
  const Round confirmed = referee_.confirmed(log);
  Process& reader = start("read", [=, this](Process& process, ClusterView& view) {
    auto& position = process.emplace<Round>(confirmed - random_.between(0, std::min<Round>(confirmed, 20)));
    const bool follows = random_.chance(0.7);
    read(process.emplace<ReadClient>(view, log, Rounds{position, kForever}, follows), log, position, [=, &position] {
      check(position >= confirmed, "readable", "a reader ended at {} with {} confirmed", position, confirmed);
    });
  });
  cluster_.world().after(random_.between(1s, 12s), [&reader] { reader.kill(); });
}

void Clients::request(const Request& request) {
  Process& client = start("operator", [request](Process& process, ClusterView& view) {
    process.emplace<ControlCall>(view, request, [&process](const Answer&) { process.kill(); });
  });
  cluster_.world().after(2s, [&client] { client.kill(); });
}

void Clients::feed(Process& process, ClusterView& view, LogId log, Round first, std::uint32_t rival) {
  const std::size_t frame_bytes = scenario_.graph.log(log).frame_bytes;
  if (scenario_.has_hosts) view.send_as(log, {.host = random_.between(1, scenario_.options.machines)});
  auto& client = process.emplace<FeedClient>(view, log, first, frame_bytes * random_.any_scale(4, 256));
  auto& unacked = process.emplace<std::deque<Buffer>>();
  client.on_acked = [=, this, &unacked, &client](const Acked& acked) {
    for (Round round = client.end() - unacked.size(); round < acked.end; ++round, unacked.pop_front()) {
      referee_.confirm(log, round, unacked.front().view(), "a feed's client");
    }
    if (rival != 0) return;
    posts_[log].position = std::max(posts_[log].position, acked.end);
    posts_[log].heard = std::max(posts_[log].heard, acked.end);
    posts_[log].finished = client.settled() && acked.end == scenario_.options.rounds;
  };
  client.on_refused = [=, this, &process, confirmed = referee_.confirmed(log),
                       heard = posts_[log].heard](const Refused& refused) {
    spdlog::info("refused from {}, having heard {}: {}", first, heard, explain(refused));
    // One that merely missed an acknowledgement must never be refused; one that went back of its own accord may be.
    const bool went_back = refused.reason == Refusal::trimmed && first < heard;
    const bool fair = refused.reason == Refusal::gap ? refused.round >= confirmed : rivals_ > 0 || went_back;
    check(fair, "refusal", "with {} rounds confirmed: {}", confirmed, explain(refused));
    if (rival == 0) posts_[log].position = refused.round + (refused.reason == Refusal::conflict ? 1 : 0);
    process.kill();
  };
  process.emplace<Ticker>(process.loop(), random_.any_scale(10ms, 80ms), [=, this, &client, &unacked] {
    const Round rounds = scenario_.options.rounds;
    const Round due = std::min(rounds, cluster_.world().now() * rounds / scenario_.storm + (rival != 0 ? 8 : 0));
    Buffers batch;
    for (Round round = client.end(); round < due && batch.size() < client.room(); ++round) {
      const auto fill = [&](std::span<std::byte> to) {
        reference::fill_noise(rival << 8 | log, round, to);
        if (scenario_.has_samples) quieten(round, to);
      };
      const bool known = rival == 0 && !referee_.frame(log, round).empty();
      batch.push_back(unacked.emplace_back(known ? referee_.frame(log, round) : Buffer::build(frame_bytes, fill)));
    }
    if (!batch.empty()) client.push(Buffer::join(batch));
  });
}

void Clients::read(ReadClient& client, LogId log, Round& position, const Task& on_end) {
  client.next([=, this, &client, &position](const std::optional<Frames>& frames) {
    if (!frames) return on_end();
    check(frames->first == position, "in-order", "a reader at round {} was given round {}", position, frames->first);
    for (; position < frames->end(); ++position) referee_.confirm(log, position, frames->at(position), "a reader");
    read(client, log, position, on_end);
  });
}

void Clients::follow(LogId log) {
  Post& post = posts_[log];
  post.position -= random_.between(0, std::min<Round>(post.position, 20));
  post.has_met_failure = cluster_.plan().failed();
  post.process = &start("follow", [this, log, &post](Process& process, ClusterView& view) {
    post.position = std::max(post.position, view.plan().logs[log].trimmed);
    auto& client = process.emplace<ReadClient>(view, log, Rounds{post.position, kForever}, true);
    read(client, log, post.position, [this, &post, &process] {
      post.finished = post.position == scenario_.options.rounds;
      check(post.finished || post.has_met_failure, "in-order", "a follower ended at round {}", post.position);
      process.kill();
    });
  });
  post.process->on_failure = [this, log, &post](const std::string& message) {
    spdlog::info("a follower gave up: {}", message);
    const bool trimmed = post.position < cluster_.plan().logs[log].trimmed;
    check(trimmed || scenario_.erasure, "readable", "at round {}: {}", post.position, message);
    post.finished = !trimmed;
  };
}

std::pair<Round, std::string> Clients::read_back(LogId log, Round from) {
  std::optional<std::string> outcome;
  Round position = from;
  Process& reader = start("read", [&](Process& process, ClusterView& view) {
    read(process.emplace<ReadClient>(view, log, Rounds{from, kForever}, false), log, position, [&] { outcome = ""; });
  });
  reader.on_failure = [&](const std::string& message) { outcome = message; };
  cluster_.world().run_until([&] { return outcome.has_value(); }, cluster_.world().now() + 60s);
  reader.kill();
  return {position, outcome.value_or("it never ended")};
}

void Clients::watch(Process& process, ClusterView& view) {
  auto& call = process.emplace<std::optional<ControlCall>>();
  process.emplace<Ticker>(process.loop(), 200ms, [this, &view, &call] {
    if (call) return;
    call.emplace(view, Request{}, [this, &call](Answer answer) {
      status_ = std::move(answer.status);
      referee_.confirm_status(status_);
      call.reset();
    });
  });
}

bool Clients::finished() const { return std::ranges::all_of(posts_, &Post::finished); }

}  // namespace tidelock::sim
