#include "hunt/antennas.hpp"

#include <spdlog/spdlog.h>

#include <cstring>
#include <sstream>

#include "agent/sources/collector.hpp"
#include "client/feed_client.hpp"
#include "world/violation.hpp"

namespace tidelock::sim {
namespace {
// A frame's first word has its round in the lower half, and its maker in the upper.
constexpr std::uint32_t kGivenUp = 0xFFFF;
}  // namespace

void Antennas::add_sources(Scenario& scenario, Random& random) {
  // Every machine gets every antenna's packets, and any may be lost for good.
  static const Source kSources[] = {{"print {from}"},
                                    {"print"},
                                    {"send {from}"},
                                    {"listen --listen 239.0.0.1:7148 {node}", false, SourceKind::receiver},
                                    {"listen {node}", true, SourceKind::receiver},
                                    {"listen {node}", true, SourceKind::receiver}};
  scenario.rivals = scenario.erasure = false;  // Both need a client that sends the same bytes again.
  scenario.has_hosts = true;
  for (LogId feed = 0; scenario.graph.is_feed(feed); ++feed) {
    if (random.chance(0.6)) scenario.options.sources[feed] = random.pick(kSources);
  }
}

void Antennas::judge_frame(LogId feed, Round round, ByteView frame) {
  if (scenario_.options.sources.at(feed).kind == SourceKind::receiver) return sky_->judge_frame(feed, round, frame);
  std::uint32_t word = 0;
  std::memcpy(&word, frame.data(), sizeof word);
  check(word >> 16 != kGivenUp, "fenced", "round {} is from a source that its agent had given up", round);
  check((word & 0xFFFF) == round, "in-order", "round {} has what a source made for round {}", round, word & 0xFFFF);
}

Antennas::Antennas(SimCluster& cluster, const Scenario& scenario, Referee& referee, Tally& tally)
    : cluster_(cluster), scenario_(scenario), tally_(tally), random_(cluster.world().random()) {
  cluster.workload().run_source = std::bind_front(&Antennas::run, this);
  referee.on_sourced_frame = std::bind_front(&Antennas::judge_frame, this);
  for (const auto& [feed, source] : scenario.options.sources) {
    if (source.kind == SourceKind::receiver) add_antenna(scenario.graph.log(feed));
  }
  if (!sky_) return;
  sky_->is_saved = [&referee](LogId feed, Round round) {
    return round < referee.confirmed(feed) || referee.drives().was_saved(feed, round, std::nullopt);
  };
  if (random_.chance(0.3)) {
    for (SimMachine& machine : cluster.machines()) machine.streams().proof_time = random_.between(0s, 2s);
  }
  if (random_.chance(0.7)) strike_now_and_then();
}

void Antennas::add_antenna(const LogSpec& feed) {
  if (!sky_) sky_.emplace(cluster_);
  names_.push_back(feed.name);
  Sky::Antenna antenna{static_cast<double>(scenario_.options.rounds * feed.frame_bytes) / to_seconds(scenario_.storm)};
  antenna.packet_bytes = random_.between(1 + feed.frame_bytes / 4, 3 * feed.frame_bytes);
  if (random_.chance(0.2)) antenna.burst_period = random_.any_scale(20ms, 1s);
  const double loss = random_.chance(0.6) ? 1.0 / static_cast<double>(random_.any_scale(3, 200)) : 0;
  antenna.reaches = [this, loss](const SimMachine& machine, ByteSpan) {
    return cluster_.world().now() >= deaf_until_[&machine] && !random_.chance(loss);
  };
  sky_->add(feed.name, antenna);
}

void Antennas::strike_now_and_then() {
  World& world = cluster_.world();
  if (world.now() > scenario_.storm) return;
  world.after(random_.between(100ms, 2s), [this, &world] {
    SimMachine& machine = random_.pick(cluster_.machines());
    Sky::Antenna& antenna = sky_->antenna(random_.pick(names_));
    const Duration time = random_.any_scale(20ms, 12s);
    const auto note = [&](const std::string& fault) {
      spdlog::warn("FAULT {}: {}, for {} ms", fault, machine.computer().name(), time / 1ms);
      ++tally_["fault: " + fault];
    };
    switch (random_.below(5)) {
      case 0:
        note("kill receivers");
        machine.streams().kill_receivers(time);
        break;
      case 1:
        note("freeze receivers");
        machine.streams().freeze_receivers(time);
        break;
      case 2:
        note("lose a machine's packets");
        deaf_until_[&machine] = world.now() + time;
        break;
      case 3:
        note("outlast the wait for the only machine that heard");
        for (const SimMachine& other : cluster_.machines()) deaf_until_[&other] = world.now() + 100ms;
        deaf_until_.erase(&machine);
        machine.streams().freeze_receivers(CollectorOptions{}.hold + 500ms);
        break;
      default:
        note("silence an antenna");
        antenna.is_dead = true;
        world.after(time, [&antenna] { antenna.is_dead = false; });
    }
    strike_now_and_then();
  });
}

void Antennas::count_flags() {
  for (const std::string& name : names_) {
    ++tally_["feeds with receivers"];
    tally_["bytes flagged"] += sky_->flagged(name).count();
    tally_["bytes flagged that some receiver had heard"] += sky_->flagged(name).within(sky_->heard(name)).count();
  }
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
  source.be_a_client(
      [=, this, &process, wanted = source.escape()](ClusterView& view) { send(process, view, feed, first, wanted); });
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
void Antennas::send(Process& process, ClusterView& view, LogId feed, Round first, const std::weak_ptr<void>& wanted) {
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
