// Offers a receiver that no plan lists to a feed's head, through any failure, and answers that head's pulls.
// It sends no flags and decides nothing; see agent/sources/collector.hpp.
#pragma once

#include "agent/sources/pull.hpp"
#include "client/cluster_view.hpp"

namespace tidelock {

class Volunteer {
 public:
  using Answer = std::function<void(const Pull&, AnswerPull)>;

  // Throws, from the loop: BadInput if it is a source that has been replaced, and Failure if the run has gone.
  Volunteer(ClusterView& view, LogId feed, VolunteerId id, bool is_live, Answer answer);

  bool is_known() const { return epoch_.has_value(); }  // To some head.
  Round acked() const { return acked_; }
  const std::string& notice() const { return notice_; }  // See Acked.
  // The head has been told that every stream is closed, and so will not wait for it.
  bool has_taken_leave() const { return has_taken_leave_; }

 private:
  const LogLayout& layout() const { return view_.plan().logs[feed_]; }
  void keep_connected();
  void receive(const Message& message);

  ClusterView& view_;
  LogId feed_;
  Volunteering volunteering_;
  Answer answer_;
  ConnectionPtr connection_;
  Incarnation dialled_ = 0;  // The head.
  bool is_on_detour_ = false;
  std::size_t detours_ = 0;
  Time heard_at_;  // Or when the connection was made.
  Time pulled_at_;
  std::optional<Epoch> epoch_;  // Of the latest head that has pulled.
  Round acked_ = 0;
  std::string notice_;
  bool is_answering_ = false;
  bool has_said_closed_ = false;
  bool has_taken_leave_ = false;  // The head has pulled again since then.
  Ticker ticker_;
  Lifetime answering_;
};

}  // namespace tidelock
