// Real clients that feed and read any run, whatever its state, and enter what they are told in its account.
#pragma once

#include "client/read_client.hpp"
#include "operators/amnesia.hpp"
#include "operators/ledger.hpp"

namespace tidelock::sim {

class Traffic {
 public:
  Traffic(Ledger& ledger, const Amnesia& amnesia, std::vector<Computer*> computers, Tally& tally)
      : world_(computers[0]->world()),
        ledger_(ledger),
        amnesia_(amnesia),
        computers_(std::move(computers)),
        tally_(tally) {}

  // Each process ends by itself once it has finished or failed.
  // For rounds that nobody has seen, it picks one of two sets of bytes, so that a feed that forks is noticed.
  Process& feed(Account& account, LogId log, Round end, Duration pause);
  // `on_end` runs only if it reaches the end.
  Process& read(
      Account& account, LogId log, Round first, bool follow, Task on_end = [] {});
  // No output has gone on beyond where its follower ended, unless the run has been resumed.
  void check_followers();

 private:
  struct Ending {
    const Account* account;
    LogId log;
    Round end;
    Time began_at;
    std::uint64_t strikes;
  };

  Process& start(const std::string& name, Account& account, std::function<void(Process&, ClusterView&)> main);
  void read_on(ReadClient& client, Account& account, LogId log, const Task& on_end);

  World& world_;
  Ledger& ledger_;
  const Amnesia& amnesia_;
  std::vector<Computer*> computers_;
  Tally& tally_;
  std::vector<Ending> endings_;
};

}  // namespace tidelock::sim
