// Carries out an operator's orders: it puts corrections and scans into the control feed, and logs flagged frames for an
// antenna that is said to be missing.
//
// All of it goes through the input log, so a re-run repeats it. What is logged cannot be taken back, so it writes no
// further than it must: flags keep pace with the slowest antenna that is not missing.
#pragma once

#include <deque>

#include "radio/correlator/feeds.hpp"
#include "radio/correlator/order.hpp"

namespace tidelock::radio {

// What `now` means while the logs are behind the clock: they may be a live run's in an outage, or a recording's.
enum class Now { unstated, clock, logs };

struct Timekeeping {
  Now now = Now::unstated;
  bool was_submitted_in_time = false;  // Before a recording of it could have been finished.
  bool has_receivers = false;          // They keep a backlog, so logs that keep their pace may still be late.
};

class Controller {
 public:
  // `refuse` is told of each order that is dropped, since it could not hold when it says.
  Controller(const Correlator& correlator, OpenFeed open, Say say, Say refuse, Timekeeping timekeeping = {});

  void obey(const Order& order);  // Throws BadInput.
  void observe(Progress progress);
  void compare_with_clock(Duration unix_time);  // What it has just observed.
  // Whether the logs have been seen to keep up with that clock. The run is live then, however far they fall behind.
  bool has_kept_to_clock() const { return has_kept_to_clock_; }
  void advance();  // Call it after obey() or observe(), and when a writer has news.
  bool has_unlogged_orders() const { return !unconfirmed_.empty(); }
  Round logged_end() const { return logged_end_; }  // Of the control feed: the round after its last confirmed order.
  bool idle() const { return unconfirmed_.empty() && missing_.empty(); }

 private:
  struct StandIn {
    std::unique_ptr<FeedWriter> writer;
    std::optional<Round> back;
    Round first = 0;
  };
  struct Unconfirmed {
    ControlFrame frame;
    bool is_one_of_many = false;
    std::size_t untried = 0;  // Of the first of many: their number, until they are known to fit.
    std::optional<Order> completes;
    std::optional<Round> carrier;   // The control feed's round, once it has been sent.
    std::optional<Progress> given;  // When one for `now` had its turn,
    std::optional<Round> due;       // and what that came to.
  };

  enum class Sampling { not_yet_known, standing, in_real_time, otherwise };
  enum class Turn { send, wait, dropped };
  using Queue = std::deque<Unconfirmed>;

  void count_new_flags(const Progress& next);
  Round pace(Round first) const;
  void follow_array();
  Sampling sampling() const;
  Round rounds_in(double seconds) const { return static_cast<Round>(seconds / correlator_.round_seconds()); }
  Round due_by_the_array() const { return array_rounds_.back().second + rounds_in(correlator_.lead_s); }
  std::optional<Now> meaning_of_now(double behind_s) const;
  Turn try_file(const Queue::iterator& first);
  Turn try_now(const Queue::iterator& order);
  Turn drop(const Queue::iterator& first, std::size_t frames, const std::string& reason);
  bool must_wait(const Unconfirmed& order) const;
  std::optional<Round> present(const Progress& then) const;
  Round leap() const;
  void confirm_orders();
  void send_orders();
  bool advance_stand_in(const std::string& antenna, StandIn& stand_in);

  const Correlator& correlator_;
  OpenFeed open_;
  Say say_;
  Say refuse_;
  Timekeeping timekeeping_;
  Progress progress_;
  std::deque<std::pair<Time, Round>> array_rounds_;  // Of the median antenna, over the last second or so.
  std::unique_ptr<FeedWriter> control_;              // While there are orders to send.
  unsigned refusals_ = 0;                            // In a row, since the attendant got there first.
  bool has_kept_to_clock_ = false;
  Round first_carrier_ = 0;
  Round logged_end_ = 0;
  Queue unconfirmed_;
  std::map<std::string, StandIn> missing_;
  std::map<std::string, Round> new_flags_;  // By feed: how many it has been seen to get since its last sample.
};

}  // namespace tidelock::radio
