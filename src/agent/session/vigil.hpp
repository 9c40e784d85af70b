// An agent's wait for a record under which it may serve; see cluster/pause.hpp. It writes nothing.
#pragma once

#include "cluster/pause.hpp"
#include "core/loop.hpp"
#include "core/sessions.hpp"
#include "core/store.hpp"

namespace tidelock {

class Vigil {
 public:
  // It has the control lane for as long as it exists. `done` may destroy it.
  Vigil(Loop& loop, Network& network, Store& store, std::string machine, std::uint8_t wire_version, Task done);
  ~Vigil();

  bool is_barred() const { return !reason_.empty(); }  // Otherwise etcd has yet to answer.

 private:
  struct Caller {
    ConnectionPtr connection;
  };

  void poll();
  void answer(Caller& caller, const AskReady& asked);

  Loop& loop_;
  Network& network_;
  Store& store_;
  std::string machine_;
  std::uint8_t wire_version_;
  Task done_;
  Revision revision_ = kAbsent;  // Of the record that bars it,
  Position record_;              // and where that is in the cluster's history.
  std::string reason_;
  std::uint64_t polls_ = 0;
  Sessions<Caller> callers_;
  Lifetime life_;
};

}  // namespace tidelock
