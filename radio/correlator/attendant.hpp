// What the cluster itself does for a correlator with a control feed, so that nobody need be awake: it keeps that feed
// ahead of the antennas, and, if the graph asks for it, logs flagged frames for an antenna that has fallen silent.
// That is only for senders and commands: while a feed has a receiver, of either kind, only its head flags it.
//
// It keeps nothing but a note of whom it is flagging, so it can be started again anywhere. All that it does goes
// through the input log, so a re-run repeats it.
//
// A feed that stands still proves nothing, since the cluster may be the cause. So an antenna counts as silent only
// while the head of its own log keeps answering that nothing more has arrived, and half the array is being heard.
#pragma once

#include <algorithm>
#include <deque>

#include "radio/correlator/feeds.hpp"

namespace tidelock::radio {

class Attendant {
 public:
  // A head is asked this often, and flags are logged this often, up to where the array was so long before. That leaves
  // an antenna that returns both the time and the room to get in front, even if it is a little late.
  static constexpr Duration kPeriod = 250ms;
  static constexpr Duration kTrail = 2s;
  // With no answer from a log for this long, the cluster is in doubt, and the wait for its antenna begins again.
  static constexpr Duration kPatience = 1s;

  Attendant(const Correlator& correlator, OpenFeed open, Say say);

  void observe(Progress progress);
  std::string note() const;  // A hexadecimal digit for each four inputs. Empty if it has nothing to say.
  void take_note(std::string note) { note_ = std::move(note); }  // Its predecessor's.
  void advance();                                                // Call it after that, and when a writer has news.

  // One of the correlator's inputs. Without a note, any of them may have been flagged.
  static bool is_noted(std::size_t place, std::size_t feeds, std::string_view note);

 private:
  struct Antenna {
    Round acked = 0;
    Round first_acked = 0;          // When this attendant began,
    Round first_flagged = 0;        // and how many of those were flags.
    bool may_be_inherited = false;  // Its log has flags, and has had next to nothing else since then.
    Time heard_at = -kNever;        // When its own sender last added to its log.
    Time answered_at{};             // When its log last answered the probe, or acknowledged flags.
    Time due_at{};                  // The next probe, or the next flags.
    std::optional<Time> silent_since;
    std::unique_ptr<FeedWriter> probe;
    std::unique_ptr<FeedWriter> stand_in;
    std::map<Round, std::unique_ptr<FeedWriter>> last_flags;  // Each sends flags, which are taken if it has them there.
    Round flag_up_to = 0;
    std::deque<Round> array_rounds;  // Beyond that, a period apart.

    bool is_dead() const {
      return stand_in || (!last_flags.empty() && std::ranges::all_of(last_flags, [](const auto& each) {
               return each.second->acked() > each.first || each.second->met_trim();
             }));
    }
  };

  Round least_run() const;
  void find_the_dead();
  bool array_is_heard() const;
  Round array_round() const;
  void watch(const std::string& name, Antenna& antenna, bool suspect);
  void stand_in_for(const std::string& name, Antenna& antenna, Round array_round);

  const Correlator& correlator_;
  const Duration limit_;
  OpenFeed open_;
  Say say_;
  std::string note_;
  Progress progress_;
  std::unique_ptr<FeedWriter> control_;
  std::map<std::string, Antenna> antennas_;  // Those that are feeds.
};

}  // namespace tidelock::radio
