// etcd by way of an agent that reaches it, for a process that does not. Its own way is always tried first, and is taken
// again as soon as it works. While etcd is down for all, this costs one question a second and changes nothing.
#pragma once

#include "core/loop.hpp"
#include "core/machine.hpp"
#include "core/sessions.hpp"
#include "core/store.hpp"

namespace tidelock {

// Opens a bypass, on an agent's checkpoint lane. A copy of etcd names the original's agents, but has terms of its own.
struct AskBypass {
  static constexpr std::uint8_t kType = 200;
  RunId run = 0;  // Of no use, but every first message on that lane has one.
  Incarnation to = 0;
  std::uint64_t term = 0;  // That agent must know it. 0 from its own sources.
  TL_FIELDS(run, to, term)
};

class StoreBypass final : public Store {
 public:
  struct Way {
    Address address;
    AskBypass opening;
  };
  using Choose = std::function<std::optional<Way>()>;  // The next to try, if there is any.

  StoreBypass(Loop& loop, Network& network, Store& own, Choose choose)
      : loop_(loop), network_(network), own_(own), choose_(std::move(choose)) {}

  void get(const std::string& key, Revision known, std::function<void(std::optional<Stored>)> done) override;
  void scan(const Scan& scan, std::function<void(std::optional<Page>)> done) override;
  void commit(const std::string& key, Buffer value, Revision expected, std::vector<Change> also, Written done) override;
  bool is_overgrown() const override { return own_.is_overgrown(); }

  struct Call;
  struct Reply;

 private:
  using Done = std::function<void(const Reply&)>;

  void note_own(bool answered);
  void try_a_way();
  void check_own();
  void ask(Call call, Done done);
  void hear(Reply reply);
  void hang_up();

  Loop& loop_;
  Network& network_;
  Store& own_;
  Choose choose_;
  ConnectionPtr connection_;
  bool is_taken_ = false;
  int silences_ = 0;  // Of etcd, in a row, to that agent.
  Time try_at_{};
  std::uint64_t last_id_ = 0;
  std::map<std::uint64_t, Done> pending_;
  Lifetime way_life_;  // Ends with the connection.
  Lifetime life_;
};

class BypassServer {
 public:
  void adopt(ConnectionPtr connection, Store& store);  // After its AskBypass. One under the read-only key is dropped.

 private:
  struct Session {
    ConnectionPtr connection;
    Lifetime life;
  };
  static void serve(Session& session, Store& store, const StoreBypass::Call& call);

  Sessions<Session> sessions_;
};

}  // namespace tidelock
