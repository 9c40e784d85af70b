#include "hunt/antennas.hpp"

#include <cstring>
#include <sstream>

#include "client/feed_client.hpp"
#include "cluster/live_receiver.hpp"
#include "world/violation.hpp"

namespace tidelock::sim {
namespace {
// A frame's first word has its round in the lower half, and its maker in the upper.
constexpr std::uint32_t kGivenUp = 0xFFFF;
}  // namespace

void Antennas::add_sources(Scenario& scenario, Random& random) {
  static constexpr const char* kCommands[] = {"print {from}", "print", "receive {from}", "receive --listen"};
  scenario.rivals = scenario.erasure = false;  // Both need a client that sends the same bytes again.
  scenario.has_hosts = true;
  for (LogId feed = 0; scenario.graph.is_feed(feed); ++feed) {
    if (random.chance(0.6)) scenario.options.sources[feed] = {random.pick(kCommands), random.chance(0.5)};
  }
}

void Antennas::check_frame(Round round, ByteView frame) {
  std::uint32_t word = 0;
  std::memcpy(&word, frame.data(), sizeof word);
  check(word >> 16 != kGivenUp, "fenced", "round {} is from a source that its agent had given up", round);
  check((word & 0xFFFF) == round, "in-order", "round {} has what a source made for round {}", round, word & 0xFFFF);
}

Antennas::Antennas(SimCluster& cluster, const Scenario& scenario, Tally& tally)
    : cluster_(cluster), scenario_(scenario), tally_(tally), random_(cluster.world().random()) {
  cluster.workload().run_source = std::bind_front(&Antennas::run, this);
}

void Antennas::run(const SourceJob& job, SimSource& source) {
  ++tally_["sources started"];
  const std::vector<LogSpec>& feeds = scenario_.graph.feeds;
  const auto feed = static_cast<LogId>(std::ranges::find(feeds, job.feeds.at(0), &LogSpec::name) - feeds.begin());
  std::string verb;
  Round first = 0;
  std::istringstream(job.command) >> verb >> first;
  Process& process = source.process();
  if (random_.chance(0.3)) process.after(random_.any_scale(1ms, 4s), [&process] { process.kill(); });
  // One that is not told where to begin plays a recording, which is compared with the log.
  if (verb == "print") return generate(source, feed, first, job.command == verb ? 0 : ++starts_);
  const bool listens = is_live_receiver(job.command);
  source.be_a_client([=, this, &process, wanted = source.escape()](ClusterView& view) {
    // One that listens is started while its feed is closed too, and is told no round.
    receive(process, view, feed, listens ? view.plan().logs[feed].tail.first : first, wanted);
  });
}

// In pieces that need not end with a frame.
void Antennas::generate(SimSource& source, LogId feed, Round first, std::uint32_t maker) {
  source.print([=, this, rest = Buffer()]() mutable {
    if (rest.empty()) rest = frames(feed, {first, first + 8}, maker), first += 8;
    const Buffer piece = rest.slice(0, random_.between(1, rest.size()));
    rest = rest.slice(piece.size());
    return piece;
  });
}

// It outlives its agent's wish, and goes on trying to write until it is fenced.
void Antennas::receive(Process& process, ClusterView& view, LogId feed, Round first,
                       const std::weak_ptr<void>& wanted) {
  auto& client = process.emplace<std::optional<FeedClient>>();
  auto& from = process.emplace<std::optional<Round>>(first);
  process.emplace<Ticker>(process.loop(), 20ms, [=, this, &process, &view, &client, &from, maker = ++starts_] {
    if (from) {
      client.emplace(view, feed, *std::exchange(from, std::nullopt));
      client->on_acked = [](const Acked&) {};
      client->on_refused = [=, this, &process, &from](const Refused& refused) {
        from = refused.round + (refused.reason == Refusal::conflict ? 1 : 0);
        if (refused.reason != Refusal::fenced) return;
        check(wanted.expired(), "refusal", "a source was fenced that its agent still wants");
        ++tally_["sources fenced"];
        process.kill();
      };
    }
    const Round rounds = scenario_.options.rounds;
    const Round due =
        std::min({rounds, cluster_.world().now() * rounds / scenario_.storm, client->end() + client->room()});
    if (due > client->end()) client->push(frames(feed, {client->end(), due}, wanted.expired() ? kGivenUp : maker));
  });
}

Buffer Antennas::frames(LogId feed, Rounds rounds, std::uint32_t maker) const {
  const std::size_t frame_bytes = scenario_.graph.log(feed).frame_bytes;
  return Buffer::build(rounds.count() * frame_bytes, [&](std::span<std::byte> to) {
    for (std::size_t at = 0; at < to.size(); at += sizeof maker) {
      const auto word = static_cast<std::uint32_t>(maker << 16 | (rounds.first + at / frame_bytes));
      std::memcpy(&to[at], &word, sizeof word);
    }
  });
}

}  // namespace tidelock::sim
