// The array's controller writes the rounds that no antenna writes. Those are the control feed's, and the flagged
// frames that stand in for a missing antenna.
//
// Only an order ever flags an antenna, and all that the controller does goes through the input log, so a re-run repeats
// it. What is logged cannot be taken back, so the controller writes no further than it must: it keeps pace with the
// slowest antenna that is not missing.
#pragma once

#include <deque>
#include <functional>

#include "radio/correlator/order.hpp"

namespace tidelock::radio {

// Sends frames to one feed, and resends them until they are acknowledged.
class FeedWriter {
 public:
  virtual ~FeedWriter() = default;
  virtual Round end() const = 0;
  virtual Round acked() const = 0;
  virtual Round room() const = 0;    // How many frames the next push may have.
  virtual bool refused() const = 0;  // Another client has logged other bytes.
  virtual void push(Buffer frames) = 0;
};

class Controller {
 public:
  using Open = std::function<std::unique_ptr<FeedWriter>(const std::string& feed, Round from)>;
  using Say = std::function<void(const std::string&)>;

  struct Progress {
    std::map<std::string, Round> acked;  // By feed.
    Round filtered = 0;                  // By the slowest filter bank. It sets the pace if no antenna is a feed.
  };

  // The control feed is kept `lead` rounds ahead, so that it never holds the graph up.
  Controller(const Correlator& correlator, Round lead, Open open, Say say);

  void obey(const Order& order);  // Throws BadInput.
  void observe(Progress progress);
  void advance();  // Call it after either of those, and when a writer has news.

 private:
  struct StandIn {
    std::unique_ptr<FeedWriter> writer;
    std::optional<Round> back;
  };
  struct Unconfirmed {
    Order order;
    std::optional<Round> carrier;  // The control feed's round, once it has been sent.
  };

  Round pace() const;
  bool keep_open(std::unique_ptr<FeedWriter>& writer, const std::string& feed);
  void advance_control();
  bool advance_stand_in(const std::string& antenna, StandIn& stand_in);

  const Correlator& correlator_;
  const Round lead_;
  Open open_;
  Say say_;
  Buffer flags_;
  Progress progress_;
  std::unique_ptr<FeedWriter> control_;
  std::deque<Unconfirmed> corrections_;
  std::map<std::string, StandIn> missing_;
};

}  // namespace tidelock::radio
