// Gets from a feed's standby the few packets that the receiver at the head has missed. Each receiver that the cluster
// has started has one, which asks or answers according to where the head is.
#pragma once

#include "client/cluster_view.hpp"
#include "radio/packets/backlog.hpp"

namespace tidelock::radio {

class Mender {
 public:
  Mender(ClusterView& view, LogId log, Backlog& backlog) : view_(view), log_(log), backlog_(backlog) {}

  void tick();
  void ask(Rounds gap);
  // It is filled, or all who stand by have given what they have of it.
  bool is_settled(Rounds gap) const;

 private:
  void keep_connected();
  void answer();
  void receive(const Message& message);
  Mend message_of(RoundSet rounds) const;

  ClusterView& view_;
  LogId log_;
  Backlog& backlog_;
  ConnectionPtr connection_;
  Incarnation dialled_ = 0;
  Time dialled_at_ = -kNever;
  Time heard_at_{};
  MachineId standby_ = kNoMachine;  // Its own machine, while that is not the head's.
  RoundSet gaps_;                   // Its own,
  RoundSet fresh_;                  // and those of them that it has yet to ask for.
  RoundSet asked_;                  // Of it, as a standby.
  Time repeated_at_{};
  std::map<MachineId, RoundSet> answered_;
};

}  // namespace tidelock::radio
