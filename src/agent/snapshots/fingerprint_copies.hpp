// A node records a stretch only at its end, and what it has of the present one dies with its machine. So where an
// output follows from a plugin, the fingerprints of its frames go to two more machines before the frames go to the log.
// Those keep the last few stretches' in memory, and write them as partial records when the cell is over.
// An agent that is asked to end does so too, with all that it has sent or been sent.
// journal/bugs/1400-recomputation-replaces-saved-rounds.md has the reasons.
#pragma once

#include "checkpoint/stretch_store.hpp"
#include "cluster/plan.hpp"
#include "core/sessions.hpp"
#include "node/fingerprint_ring.hpp"

namespace tidelock {

// The body is the fingerprints of some rounds of one stretch.
struct KeepFingerprints {
  static constexpr std::uint8_t kType = 4;
  RunId run = 0;
  Incarnation to = 0;
  Sequence era = 0;     // The plan's `fenced_at`,
  Generation cell = 0;  // and its generation, when the cell began.
  NodeId node = 0;
  StretchId stretch = 0;
  Round first = 0;
  TL_FIELDS(run, to, era, cell, node, stretch, first)
};

// Of one node.
class RecentFingerprints {
 public:
  struct Piece {
    Round first = 0;
    std::vector<std::uint32_t> sums;

    Rounds rounds() const { return {first, first + sums.size()}; }
  };

  void add(StretchId stretch, Round first, ByteView sums);
  const std::map<StretchId, Piece>& pieces() const { return pieces_; }

 private:
  std::map<StretchId, Piece> pieces_;
};

// Of one output, in one cell. Nothing waits for it.
class FingerprintSender {
 public:
  struct Subject {
    LogId log = 0;
    NodeId node = 0;
    Stretches stretches;
    FingerprintRing ring;
  };

  FingerprintSender(Loop& loop, Network& network, const Plan& plan, MachineId self, Subject subject);

  // Those are about to be logged.
  void send(Rounds rounds);
  const KeepFingerprints& heading() const { return heading_; }
  const RecentFingerprints& sent() const { return sent_; }

 private:
  std::vector<MachineId> choose_keepers() const;
  void tend();
  void send_to(Incarnation keeper, StretchId stretch, Round first, const Buffer& sums);

  Network& network_;
  const Plan& plan_;
  MachineId self_;
  Subject subject_;
  KeepFingerprints heading_;
  RecentFingerprints sent_;
  std::map<Incarnation, ConnectionPtr> keepers_;
  Ticker tender_;
};

using FingerprintSenders = std::map<LogId, FingerprintSender>;

// Of all that send to this machine.
class FingerprintKeeper {
 public:
  FingerprintKeeper(const Plan& plan, StretchStore& store);

  void adopt(ConnectionPtr connection, const Message& first);
  void follow_plan();
  // What the present cells have sent, or will, may be of another history's input.
  void forget();
  void write(const KeepFingerprints& heading, const RecentFingerprints& fingerprints);
  void write_all();

 private:
  struct Session {
    ConnectionPtr connection;
    KeepFingerprints heading;
    RecentFingerprints kept;
  };

  bool is_over(const KeepFingerprints& heading) const;

  const Plan& plan_;
  StretchStore& store_;
  std::pair<Sequence, Generation> forgotten_;  // The cells up to this one.
  Sessions<Session> sessions_;
};

}  // namespace tidelock
