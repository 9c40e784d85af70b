#include "operators/traffic.hpp"

#include <spdlog/spdlog.h>

#include "client/feed_client.hpp"
#include "reference/reference.hpp"
#include "world/violation.hpp"

namespace tidelock::sim {

// `main` runs once the run has its logs.
Process& Traffic::start(const std::string& name, Account& account, std::function<void(Process&, ClusterView&)> main) {
  Process& process = world_.random().pick(computers_)->spawn(name);
  auto& view = process.emplace<ClusterView>(process.loop(), process.network(), process.store(),
                                            RunChoice{account.name, account.run()});
  auto& waiting = process.emplace<std::optional<Ticker>>();
  waiting.emplace(process.loop(), 10ms, [&process, &view, &waiting, main = std::move(main)] {
    view.check_run_exists();
    if (view.plan().logs.empty()) return;
    waiting.reset();
    main(process, view);
  });
  process.on_failure = [&account, name](const std::string& message) {
    spdlog::info("a {} of {} gave up: {}", name, account.name, message);
    const bool fair = message.ends_with("has been deleted") ? account.doomed
                      : message.starts_with("the disks disagree")
                          ? account.has_had_fork
                          : message.ends_with("were trimmed") || message.find("may have more") != std::string::npos;
    check(fair, "readable", "{}: {}", account.name, message);
  };
  return process;
}

Process& Traffic::feed(Account& account, LogId log, Round end, Duration pause) {
  return start("feed", account, [=, this, &account](Process& process, ClusterView& view) {
    const Account::Log& known = account.logs[log];
    const Round unseen = account.first_unseen(log);
    const Round first = unseen - world_.random().between(0, std::min<Round>(unseen, 3));
    auto& client = process.emplace<FeedClient>(view, log, first);
    auto& sent = process.emplace<Buffers>(kMostRounds);
    auto& heard = process.emplace<Round>(first);
    client.on_acked = [=, this, &account, &sent, &heard, &process, &view](const Acked& acked) {
      if (view.plan().ended() && heard < acked.end) ++tally_["acknowledgements by runs that had ended"];
      for (; heard < acked.end; ++heard) account.confirm(log, heard, sent[heard].view(), "a feed's client");
      if (heard >= end) process.kill();
    };
    client.on_refused = [=, &account, &known, &process](const Refused& refused) {
      const bool fair = refused.reason == Refusal::conflict
                            ? refused.round >= unseen
                            : refused.reason == Refusal::trimmed && refused.round <= known.trim_ordered;
      check(fair || account.doomed, "refusal", "{}: {}", account.title(log), explain(refused));
      process.kill();
    };
    const auto seed = static_cast<std::uint32_t>(account.run() + 2 * log + world_.random().below(2));
    process.emplace<Ticker>(process.loop(), pause, [=, &account, &known, &client, &sent] {
      const Round round = client.end();
      if (round >= end) return;
      account.logs[log].sent = std::max(known.sent, round + 1);
      const auto fill = [&](std::span<std::byte> to) { reference::fill_noise(seed, round, to); };
      const Buffer& seen = known.frames[round];
      client.push(sent[round] = seen.empty() ? Buffer::build(account.graph()->log(log).frame_bytes, fill) : seen);
    });
  });
}

void Traffic::read_on(ReadClient& client, Account& account, LogId log, const Task& on_end) {
  client.next([=, this, &client, &account, position = client.position()](const std::optional<Frames>& frames) {
    if (!frames) return on_end();
    check(frames->first == position, "in-order", "a reader at round {} was given round {}", position, frames->first);
    for (Round round = position; round < frames->end(); ++round)
      account.confirm(log, round, frames->at(round), "a reader");
    read_on(client, account, log, on_end);
  });
}

Process& Traffic::read(Account& account, LogId log, Round first, bool follow, Task on_end) {
  const Ending owed{&account, log, account.logs[log].confirmed, world_.now(), amnesia_.strikes()};
  return start(follow ? "follower" : "reader", account,
               [=, this, &account, misled = amnesia_.may_mislead()](Process& process, ClusterView& view) {
                 auto& client = process.emplace<ReadClient>(view, log, Rounds{first, kForever}, follow);
                 read_on(client, account, log, [=, this, &account, &client, &process] {
                   const bool excused =
                       misled || (amnesia_.may_mislead() && amnesia_.strikes() != owed.strikes) || account.doomed;
                   check(client.position() >= owed.end || excused, "readable",
                         "a {} of {} ended at {} with {} confirmed", process.name(), account.title(log),
                         client.position(), owed.end);
                   if (follow && !account.graph()->is_feed(log) && !amnesia_.lasts() && !excused) {
                     endings_.emplace_back(owed).end = client.position();
                     ++tally_["followers that ended"];
                   }
                   on_end();
                   process.kill();
                 });
               });
}

// The loss of etcd may undo a stop that had yet to be confirmed.
void Traffic::check_followers() {
  std::erase_if(endings_, [&](const Ending& ending) {
    return ending.strikes != amnesia_.strikes() || ledger_.may_have_resumed(*ending.account, ending.began_at);
  });
  for (const auto& [account, log, end, began_at, strikes] : endings_) {
    check(account->logs[log].confirmed <= end, "in-order", "a follower of {} ended at {}, and it went on to {}",
          account->title(log), end, account->logs[log].confirmed);
  }
}

}  // namespace tidelock::sim
