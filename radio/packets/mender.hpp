// Gets from a feed's standby the few packets that the receiver at the head has missed. Each receiver that the cluster
// has started has one, which asks or answers according to where the head is. They also tell each other which
// stream they follow, and its rivals, so that one that starts while the antenna is silent does not take another for it.
#pragma once

#include "client/cluster_view.hpp"
#include "radio/packets/receiver.hpp"

namespace tidelock::radio {

class Mender {
 public:
  Mender(ClusterView& view, LogId log, Receiver& receiver);

  // Throws Failure if it has taken another stream than the feed has.
  void tick();
  bool has_compared_streams() const;  // Or has found nobody to do so with.
  void note_logged(Round count);      // So many rounds of its own samples have been acknowledged.
  std::string note() const;           // What it knows of the feed's stream, for receivers that start when it has gone.
  void ask(Rounds gap);
  // It is filled, or all who stand by have given what they have of it.
  bool is_settled(Rounds gap) const;

 private:
  // The station that the feed has, by its own knowledge or another's. Not its address, which may differ by path.
  struct Logged {
    std::uint64_t station = 0;
    Time since{};
  };

  void keep_connected();
  void answer();
  void compare_streams(const Buffer& stream);
  void take_note(const std::string& note);
  std::vector<Rival> rivals() const;
  void bar(const std::vector<Rival>& rivals);
  bool is_vouched_for() const { return unvouched_bytes_ <= 0; }
  void receive(const Message& message);
  Mend message_of(RoundSet rounds) const;

  ClusterView& view_;
  LogId log_;
  Sequencer& sequencer_;
  Backlog& backlog_;
  std::string command_;  // That started it. Another may well be meant for another stream.
  std::string mark_;     // Stands for that in a note.
  Time began_at_;
  std::optional<Logged> logged_;
  double unvouched_bytes_;  // That it has yet to log, before its station counts as the feed's. A stray must not.
  bool has_heard_ = false;
  bool is_astray_ = false;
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
